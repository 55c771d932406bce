"""Reads version 1 of the batch log's records. Their fences are dropped: all such rows are fenced.

A batch's indexes are packed. Each field has its smallest index (2 bytes), a bit width (1 byte), and
each row's difference from the smallest, least significant bit first, padded to a whole byte.
"""

import struct
from collections.abc import Sequence
from hashlib import sha256

import msgspec
import numpy as np
from msgspec.structs import astuple

from meshwell.config import Alliance
from meshwell.core.records import BatchRecord, Checkpoint, Identity, ProducerEntry
from meshwell.features import EncodedBatch
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.migrations.version_2 import encode_dating_summary
from meshwell.privacy import LedgerRecord

MAX_ROUNDS_PER_S = 1_000  # Release 0.2.0's restore continued from this multiple of the Unix time.
_FIELD_HEADER = struct.Struct("<HB")


# Decoding ignores the fields after those that a class names.
class _Batch(msgspec.Struct, array_like=True, tag=0):
    producer_id: str
    sequence: int
    cursor: str | None
    digest: bytes
    packed_indexes: bytes
    labels: bytes


class _Fence(msgspec.Struct, array_like=True, tag=1):
    pass


class _Producer(msgspec.Struct, array_like=True):
    next_sequence: int
    cursor: str | None
    digests: bytearray


class _Producers(msgspec.Struct, array_like=True):
    entries: dict[str, _Producer]
    transaction_count: int


class _Checkpoint(msgspec.Struct, array_like=True):
    identity: Identity
    producers: _Producers
    local_model: bytes
    snapshot: bytes
    last_mixed_round: int | None  # the schedule round of `snapshot`


def decode_checkpoint(payload: memoryview) -> Checkpoint:
    old = msgspec.msgpack.decode(payload, type=_Checkpoint)
    summary = b""
    # After a kill, the snapshot is up to 600 rounds older than the ledger's last release.
    if old.last_mixed_round is not None and np.frombuffer(old.snapshot, "<f4")[1:].any():
        summary = encode_dating_summary(old.last_mixed_round // CYCLE_ROUND_COUNT)
    return Checkpoint(
        old.identity,
        {key: ProducerEntry(*astuple(entry)) for key, entry in old.producers.entries.items()},
        old.producers.transaction_count,
        local_model=old.local_model,
        snapshot=old.snapshot,
        snapshot_summary=summary,
    )


def decode_log_record(payload: memoryview) -> BatchRecord | None:
    old = msgspec.msgpack.decode(payload, type=_Batch | _Fence)
    if isinstance(old, _Fence):
        return None
    row_count = len(old.labels)
    return BatchRecord(
        old.producer_id,
        old.sequence,
        old.cursor,
        old.digest,
        _unpack_indexes(old.packed_indexes, row_count),
        old.labels,
        id_hashes=bytes(8 * row_count),
        share_times=np.full(row_count, np.nan).tobytes(),
    )


def add_round_offset(record: LedgerRecord, alliance: Alliance, min_offset: int = 0) -> LedgerRecord:
    """Give a version 1 ledger record its lead over the schedule, if that exceeds `min_offset`.

    Each restart of release 0.2.0 skipped the reserved rounds, and no field kept their sum. No
    upgrade that starts from `record` takes a larger offset than this one.
    """
    if not _is_version_1(record):
        return record
    age_s = max(0.0, record.wall_s - alliance.genesis_time_s)
    offset = record.reserved_round - int(age_s / alliance.schedule.round_interval_s)
    return msgspec.structs.replace(record, round_offset=offset) if offset > min_offset else record


def list_lost_records(records: Sequence[LedgerRecord], wall_s: float) -> list[LedgerRecord]:
    """Return a bound of what release 0.2.0 may have reserved after `records`, until `wall_s`."""
    if not all(map(_is_version_1, records)):
        return []
    return [LedgerRecord(reserved_round=int(wall_s * MAX_ROUNDS_PER_S), wall_s=int(wall_s))]


def _is_version_1(record: LedgerRecord) -> bool:
    later_fields = record.used_watermarks_s, record.agreed_time_s, record.is_state_lost
    return not any((*later_fields, record.round_offset, *record.share_delays_s))


def compute_digest(rows: EncodedBatch) -> bytes:
    """Return the hash that starts with the batch's version 1 digest, to recognize its retry."""
    digest = sha256()
    for column in rows.indexes.T if rows.row_count else ():
        differences = column - column.min()
        width = int(differences.max()).bit_length()
        bits = np.packbits(differences[:, None] >> np.arange(width) & 1, bitorder="little")
        digest.update(_FIELD_HEADER.pack(column.min(), width) + bits.tobytes())
    digest.update(rows.labels.tobytes())
    return digest.digest()


def _unpack_indexes(packed: bytes, row_count: int) -> bytes:
    columns, offset = [], 0
    while offset + _FIELD_HEADER.size <= len(packed):
        smallest, width = _FIELD_HEADER.unpack_from(packed, offset)
        offset += _FIELD_HEADER.size
        data = np.frombuffer(packed, np.uint8, (row_count * width + 7) // 8, offset)
        offset += len(data)
        bits = np.unpackbits(data, bitorder="little")[: row_count * width].reshape(row_count, width)
        columns.append(smallest + bits @ (1 << np.arange(width)))
    return np.array(columns).T.astype("<u2").tobytes()
