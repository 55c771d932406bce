"""Version 1, which release 0.2.0 stored. Its fences are dropped: all such rows are fenced.

A batch's indexes are packed. Each field has its smallest index (2 bytes), a bit width (1 byte), and
each row's difference from the smallest, least significant bit first, padded to a whole byte.
"""

import math
import struct
from collections.abc import Sequence
from hashlib import sha256

import msgspec
import numpy as np
from msgspec.structs import asdict, astuple

from meshwell.arrays import Float32Array
from meshwell.config import Alliance
from meshwell.features import EncodedBatch
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.local_model.inherited import MIN_REFUTING_COUNT
from meshwell.local_model.upgrade_checks import SnapshotCheck
from meshwell.migrations.version_2 import encode_dating_summary, inherit_filters
from meshwell.migrations.version_4 import LocalState
from meshwell.privacy import LedgerRecord
from meshwell.privacy.ledger_record import VERSION_1_FENCE_LEAD_S
from meshwell.storage.records import Count, Magnitude

INITIAL_VARIANCE = 0.3  # of a parameter of the filter that trains alone
MAX_SNAPSHOT_ODDS_RATIO = 4.0  # to that filter, on the member's frauds
ALONE_BLEND = np.array([0, 1], np.float32)  # scores with that filter only
MAX_STOP_DURATION_S = 5.0  # from the last mixed round to the ledger's last record
MAX_ROUNDS_PER_S = 1_000  # Release 0.2.0's restore continued from this multiple of the Unix time.
_FIELD_HEADER = struct.Struct("<HB")


# Decoding ignores the fields after those that a class names.
class _LedgerRecord(msgspec.Struct, array_like=True):
    epoch: Count
    reserved_round: Count
    mu_squared: Magnitude
    exhausted_mu_squared: Magnitude
    rollback_id: int
    last_release_round: int | None
    release_digest: bytes
    wall_s: int
    epsilon_cap: Magnitude
    delta: Magnitude
    noise_multiplier: Magnitude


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
    identity: tuple[str, str, str]
    producers: _Producers
    local_model: bytes
    snapshot: bytes
    last_mixed_round: int | None  # the schedule round of `snapshot`


def convert_ledger_record(payload: bytes) -> bytes:
    fields = asdict(msgspec.msgpack.decode(payload, type=_LedgerRecord))
    del fields["epoch"]
    if fields["mu_squared"]:
        fields["min_fence_s"] = fields["wall_s"] + VERSION_1_FENCE_LEAD_S
    is_exhausted = fields.pop("exhausted_mu_squared") > 0
    return msgspec.msgpack.encode(LedgerRecord(is_exhausted=is_exhausted, **fields))


def convert_checkpoint(payload: bytes) -> bytes:
    old = msgspec.msgpack.decode(payload, type=_Checkpoint)
    summary = b""
    # After a kill, the snapshot is up to 600 rounds older than the ledger's last release.
    if old.last_mixed_round is not None and np.frombuffer(old.snapshot, "<f4")[1:].any():
        summary = encode_dating_summary(old.last_mixed_round // CYCLE_ROUND_COUNT)
    fields = old.identity, *astuple(old.producers), 0, old.local_model, old.snapshot
    shared_model, scheduler, windows, window_plan = b"", (), (), b""
    return msgspec.msgpack.encode((*fields, shared_model, scheduler, windows, window_plan, summary))


def convert_log_record(payload: bytes) -> bytes:
    """Return no bytes for a fence."""
    old = msgspec.msgpack.decode(payload, type=_Batch | _Fence)
    if isinstance(old, _Fence):
        return b""
    row_count = len(old.labels)
    indexes = _unpack_indexes(old.packed_indexes, row_count)
    id_hashes, share_times = bytes(8 * row_count), np.full(row_count, np.nan).tobytes()
    return msgspec.msgpack.encode(
        (0, *astuple(old)[:4], indexes, old.labels, id_hashes, share_times)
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


def is_snapshot_stale(summary: bytes, record: LedgerRecord, alliance: Alliance) -> bool:
    """Return whether the process was killed. Its checkpoint is then up to 600 rounds old."""
    if not summary:
        return record.last_release_round is not None
    (cycle,) = struct.unpack_from("<d", summary)
    mixed_age_s = (cycle + 0.5) * CYCLE_ROUND_COUNT * alliance.schedule.round_interval_s
    return bool(abs(record.wall_s - alliance.genesis_time_s - mixed_age_s) > MAX_STOP_DURATION_S)


def convert_local_state(
    data: bytes, snapshot: Float32Array, field_sizes: Sequence[int], is_stale: bool
) -> tuple[LocalState, SnapshotCheck | None]:
    """A large file could make the snapshot diverge, which the filter that trained alone shows."""
    means, variances = np.hsplit(np.frombuffer(data, "<f4").reshape(-1, 4).copy(), 2)
    means[0, 1] += snapshot[0]
    # Each expected fraud added about 1 to the precision of one parameter of each field.
    precisions = (1 / variances[:-1, 1].clip(1e-9) - 1 / INITIAL_VARIANCE).clip(0)
    fraud_counts = np.add.reduceat(precisions, np.cumsum(field_sizes) - field_sizes)
    shares = (precisions / fraud_counts.clip(1e-9).repeat(field_sizes)).astype("<f4")
    max_logit = float(shares @ means[:-1, 1]) + math.log(MAX_SNAPSHOT_ODDS_RATIO)
    max_logit = max_logit if fraud_counts.min() >= MIN_REFUTING_COUNT else math.inf
    stale_snapshot = snapshot.astype("<f4").tobytes() if is_stale else None
    check = SnapshotCheck(stale_snapshot, shares.tobytes(), max_logit)
    # The stored blend of the two filters followed a diverged snapshot.
    blend = ALONE_BLEND if shares @ snapshot > max_logit else means[-1]
    state = inherit_filters(snapshot, means[:-1], blend, float(fraud_counts.max()))
    return state, None if check.accepts_snapshot(snapshot) else check
