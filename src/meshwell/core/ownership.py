"""Tells whose data a directory holds, without writing to it."""

from pathlib import Path

import msgspec

from meshwell.core.logged_state import check_identity
from meshwell.core.records import Identity
from meshwell.features import FeatureSpec
from meshwell.migrations import migrate_checkpoint
from meshwell.storage import BATCH_LOG_FORMAT, FileSystem
from meshwell.storage.batch_log import read_checkpoint
from meshwell.storage.log_file import LogFile
from meshwell.storage.records import decode_record


class _CheckpointPrefix(msgspec.Struct, array_like=True):
    identity: Identity


_DECODER = msgspec.msgpack.Decoder(_CheckpointPrefix)


def check_stored_identity(
    file_system: FileSystem, directory: Path, identity: Identity, spec: FeatureSpec
) -> None:
    """Raise if `directory` has a checkpoint that is damaged, or is not that of `identity`."""
    if not LogFile(file_system, directory, BATCH_LOG_FORMAT).was_created():
        return
    if (data := read_checkpoint(file_system, directory)) is not None:
        check_identity(decode_record(migrate_checkpoint(data), _DECODER).identity, identity, spec)
