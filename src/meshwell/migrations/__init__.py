"""Converts what earlier releases stored, so that the other packages know one version only.

Each module reads one version. A start converts in memory, and its first checkpoint replaces the old
one and its batch log atomically, so a crash or a full disk only repeats the conversion. The ledger
is a hash chain that is never rewritten, so its records are converted whenever they are read.
"""

from collections.abc import Callable, Mapping, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from meshwell.arrays import Float32Array
from meshwell.features import LabelCode
from meshwell.local_model.model import EarlierFit
from meshwell.local_model.upgrade_checks import IncompleteHistory
from meshwell.migrations import version_1, version_2, version_3, version_4, version_5
from meshwell.migrations.ridge import fit_earlier_weights
from meshwell.privacy.ledger_record import LedgerRecord, decode_current_record
from meshwell.storage.records import RECORD_VERSION, RecordError


class _Header(msgspec.Struct):
    version: int


def _apply_steps(data: bytes, steps: Mapping[int, Callable[[bytes], bytes]]) -> bytes:
    """Each of `steps` converts a payload from its version to the next, or returns none to drop it.

    A version without a step only appended fields. An unknown version is left for the decoder.
    """
    if not (data and 1 <= data[0] < RECORD_VERSION):
        return data
    payload = data[1:]
    try:
        for version, convert in steps.items():
            if version >= data[0] and not (payload := convert(payload)):
                return b""
    except (msgspec.DecodeError, IndexError, TypeError, ValueError) as error:
        raise RecordError(f"a stored record of version {data[0]} is malformed: {error}") from error
    return bytes([RECORD_VERSION]) + payload


def decode_ledger_record(data: bytes) -> LedgerRecord:
    steps = {1: version_1.convert_ledger_record, 3: version_3.convert_ledger_record}
    return decode_current_record(_apply_steps(data, steps))


def migrate_checkpoint(data: bytes) -> bytes:
    """Its local model needs the features, so `migrate_local_model` converts that."""
    steps = {1: version_1.convert_checkpoint, 2: version_2.convert_checkpoint}
    return _apply_steps(data, {**steps, 5: version_5.convert_checkpoint})


def migrate_log_record(data: bytes, ledger_time_s: float) -> bytes:
    """Return no bytes if the record has no counterpart."""
    convert_version_3 = partial(version_3.convert_log_record, ledger_time_s=ledger_time_s)
    steps = {1: version_1.convert_log_record, 2: version_2.convert_log_record}
    return _apply_steps(data, {**steps, 3: convert_version_3})


def _read_local_version(data: bytes, parameter_count: int) -> int:
    is_headerless = len(data) == 16 * (parameter_count + 1)
    return 1 if is_headerless else msgspec.msgpack.decode(data, type=_Header).version


def select_earlier_fit(
    data: bytes, stored_parameter_count: int, field_sizes: Sequence[int], base_rate: float
) -> EarlierFit | None:
    """Return the fit that gave the weights of the local model `data`, unless it has them."""
    version = _read_local_version(data, stored_parameter_count)
    return partial(fit_earlier_weights, version, field_sizes, base_rate) if version > 2 else None


def migrate_local_model(
    data: bytes,
    snapshot: Float32Array,
    field_sizes: Sequence[int],
    wall_s: float,
    is_snapshot_stale: bool = False,
) -> bytes:
    """Return `data` for `LocalModel`. `is_snapshot_stale` applies to version 1 only."""
    try:
        version, check = _read_local_version(data, len(snapshot)), None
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
