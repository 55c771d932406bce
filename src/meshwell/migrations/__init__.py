"""Converts what earlier releases stored, so that the other packages know one version only.

Each module reads one version. A start converts in memory, and its first checkpoint replaces the old
one and its batch log atomically, so a crash or a full disk only repeats the conversion. The ledger
is a hash chain that is never rewritten, so its records are converted whenever they are read.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from meshwell.arrays import Float32Array
from meshwell.features import LabelCode
from meshwell.local_model.upgrade_checks import IncompleteHistory
from meshwell.migrations import version_1, version_2, version_3, version_4
from meshwell.storage.records import RecordError


class _Header(msgspec.Struct):
    version: int


def migrate_local_model(
    data: bytes,
    snapshot: Float32Array,
    field_sizes: Sequence[int],
    wall_s: float,
    is_snapshot_stale: bool = False,
) -> bytes:
    """Return `data` for `LocalModel`. `is_snapshot_stale` applies to version 1 only."""
    try:
        is_headerless = len(data) == 16 * (len(snapshot) + 1)
        version = 1 if is_headerless else msgspec.msgpack.decode(data, type=_Header).version
        check = None
        match version:
            case 1:
                arguments = data, snapshot, field_sizes, is_snapshot_stale
                old, check = version_1.convert_local_state(*arguments)
            case 2:
                old = version_2.convert_local_state(data, snapshot, field_sizes)
            case 3:
                old = version_3.convert_local_state(version_4.decode_local_state(data), field_sizes)
            case 4:
                old = version_4.decode_local_state(data)
            case _:
                return data
        state = replace(
            version_4.convert_local_state(old, field_sizes, wall_s), snapshot_check=check
        )
    except (msgspec.DecodeError, KeyError, ValueError) as error:
        raise RecordError(f"the stored local model is invalid: {error}") from error
    if version == 2:  # Its batch log has no `reported_at` for a fenced report.
        state = replace(state, incomplete_history=IncompleteHistory(LabelCode.FRAUD_REPORT))
    return msgspec.msgpack.encode(state)
