"""The contents of the ledger, the batch log and checkpoints: a version byte, then MessagePack."""

from typing import Annotated, TypeVar

import msgspec
import numpy as np

from meshwell.core._packing import unpack_indexes
from meshwell.errors import MeshwellError
from meshwell.features import EncodedBatch
from meshwell.privacy import compute_mu_limit

RECORD_VERSION = 1
# On `mu_squared`: covers the different rounding of one projection and of repeated charges.
RESERVATION_FACTOR = 1 + 1e-9

Record = TypeVar("Record")
# Checked on decoding. The upper bounds leave room for arithmetic, and exclude NaN and infinity.
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Magnitude = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class RecordError(MeshwellError):
    """A record has a valid checksum but cannot be used by this learner."""


class LedgerRecord(msgspec.Struct, frozen=True, array_like=True):
    """A reservation. Each record restates the whole state, so recovery reads only the last."""

    # Counts the records that admitted rows to the residuals. See SpendLedger.
    epoch: Count = 0
    # No release or snapshot with a later round, and no spend above `mu_squared`, leaves the learner
    # before a further record is durable. Neither value ever decreases.
    reserved_round: Count = 0
    mu_squared: Magnitude = 0.0
    # The limit of `mu_squared` that refused a release, or 0 while the learner is not exhausted.
    exhausted_mu_squared: Magnitude = 0.0
    # A random value that changes whenever the disk is found to be restored or wiped; 0 if never.
    rollback_id: int = 0
    last_release_round: int | None = None
    # SHA-256 of the releases since the previous record of the same process; empty if none.
    release_digest: bytes = b""
    wall_s: int = 0
    epsilon_cap: Magnitude = 0.0
    delta: Magnitude = 0.0
    noise_multiplier: Magnitude = 0.0


class BatchRecord(msgspec.Struct, frozen=True, array_like=True, tag=0):
    producer_id: str
    sequence: int
    cursor: str | None
    digest: bytes
    packed_indexes: bytes  # `_packing.c` describes the encoding
    labels: bytes

    def decode_batch(self, field_count: int) -> EncodedBatch:
        """Raises ValueError if the record does not have `field_count` indexes per row."""
        indexes = np.empty((len(self.labels), field_count), np.uint16)
        unpack_indexes(indexes, self.packed_indexes, len(self.labels))
        return EncodedBatch(indexes, np.frombuffer(self.labels, np.uint8))


class FenceRecord(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """Bounds what one producer, or with None every producer, may be resending."""

    producer_id: str | None
    # Sequences below this value train the local model only. 0 removes the fence.
    fenced_below_sequence: int
    rollback_id: int  # the rollback that this bound accounts for
    # The fence also stays until a batch with this digest is accepted. A producer may resend rows
    # in smaller batches, so its sequence alone does not show that it is past them.
    awaited_digest: bytes = b""


class ProducerState(msgspec.Struct, array_like=True):
    next_sequence: int = 0
    cursor: str | None = None
    digests: bytearray = msgspec.field(default_factory=bytearray)  # of the newest batches, in order
    fenced_below_sequence: int = 0
    awaited_digest: bytes = b""
    bounded_rollback_id: int = 0


class ProducersState(msgspec.Struct, array_like=True):
    producers: dict[str, ProducerState] = msgspec.field(default_factory=dict)
    transaction_count: int = 0
    bounded_rollback_id: int = 0


class Identity(msgspec.Struct, frozen=True, array_like=True):
    member_id: str
    alliance_id: str
    feature_spec_hash: str


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    identity: Identity
    producers: ProducersState
    local_model: bytes
    snapshot: bytes  # little-endian float32
    last_mixed_round: int | None  # the schedule round at which the snapshot last heard a neighbor
    peer_evidence: dict[int, bytes]
    shared_model: bytes = b""  # from `SharedModel.encode_checkpoint`


LogRecord = BatchRecord | FenceRecord
LEDGER_DECODER = msgspec.msgpack.Decoder(LedgerRecord)
LOG_DECODER: msgspec.msgpack.Decoder[LogRecord] = msgspec.msgpack.Decoder(LogRecord)
CHECKPOINT_DECODER = msgspec.msgpack.Decoder(Checkpoint)
_VERSION_PREFIX = bytes([RECORD_VERSION])
_encode_msgpack = msgspec.msgpack.Encoder().encode


def encode_record(record: LedgerRecord | LogRecord | Checkpoint) -> bytes:
    return _VERSION_PREFIX + _encode_msgpack(record)


def decode_record(data: bytes, decoder: "msgspec.msgpack.Decoder[Record]") -> Record:
    if data and data[0] != RECORD_VERSION:
        raise RecordError(
            f"a stored record has format version {data[0]}, "
            f"but this release reads version {RECORD_VERSION}"
        )
    try:
        return decoder.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RecordError(f"a stored record is malformed: {error}") from error


def decode_ledger_record(data: bytes) -> LedgerRecord:
    record = decode_record(data, LEDGER_DECODER)
    # Only the record of a restore onto an empty ledger has no settings.
    if record.noise_multiplier and not (
        record.noise_multiplier > 1e-6 and record.epsilon_cap > 1e-6 and 0 < record.delta < 1
    ):
        raise RecordError(
            f"a ledger record has invalid settings: noise_multiplier={record.noise_multiplier}, "
            f"epsilon_cap={record.epsilon_cap}, delta={record.delta}"
        )
    return record


def charge_rollback(record: LedgerRecord, rollback_id: int) -> LedgerRecord:
    """Return `record` with the most that a lost process could have spent under its settings."""
    record = msgspec.structs.replace(record, rollback_id=rollback_id)
    if record.noise_multiplier == 0:  # an empty ledger
        return record
    cap = compute_mu_limit(record.epsilon_cap, record.delta) ** 2
    limit = 1 / record.noise_multiplier**2
    return msgspec.structs.replace(
        record,
        mu_squared=max(record.mu_squared, min(limit * RESERVATION_FACTOR, cap)),
        exhausted_mu_squared=cap if limit > cap else record.exhausted_mu_squared,
    )
