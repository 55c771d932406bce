"""Version 3, which release 0.4.0 stored."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.features import LabelCode
from meshwell.local_model.inherited import MAX_INHERITED_FRAUD_COUNT, InheritedModel
from meshwell.local_model.sample import (
    JOINED,
    MIN_LARGE_FIELD_SIZE,
    RESTATED,
    UNMATCHED,
    UNTIMED,
    compute_spreads,
    create_row_dtype,
    find_controls,
    merge_rows,
)
from meshwell.migrations.matching.absences import find_reports_of_absent_values
from meshwell.migrations.version_4 import LocalState
from meshwell.privacy import ALL_PRODUCERS, LedgerRecord

MAX_ROUNDING_S = 86_400  # by which a `reported_at` can precede its real `event_time`
MIN_STORED_FRAUD_COUNT = 300.0  # It stored this for an inherited model with fewer frauds.
# An inherited weight changed by over this if a row had its value, and if a fraud had.
MIN_ROW_CHANGE, MIN_FRAUD_CHANGE = 1e-5, 0.005
MAX_ARRIVAL_S = 1e12  # A later one is from false neighbors.
BATCH_TAGS, ARRIVAL_FIELD_INDEX = (0, 2), 10


def convert_ledger_record(payload: bytes) -> bytes:
    """The id "*" stood for all producers."""
    record = msgspec.msgpack.decode(payload, type=LedgerRecord)
    ids = tuple(ALL_PRODUCERS if item == "*" else item for item in record.unfenced_producers)
    return msgspec.msgpack.encode(replace(record, unfenced_producers=ids))


def convert_log_record(payload: bytes, ledger_time_s: float) -> bytes:
    fields = msgspec.msgpack.decode(payload, type=list)
    has_arrival = len(fields) > ARRIVAL_FIELD_INDEX and fields[0] in BATCH_TAGS
    if not has_arrival or fields[ARRIVAL_FIELD_INDEX] <= MAX_ARRIVAL_S:
        return payload
    fields[ARRIVAL_FIELD_INDEX] = ledger_time_s
    return msgspec.msgpack.encode(fields)


def convert_local_state(state: LocalState, field_sizes: Sequence[int]) -> LocalState:
    """Version 3 has only the first two flags, and RESTATED also on rows that replaced another."""
    sample, new_rows = (
        np.frombuffer(data, create_row_dtype(len(field_sizes))).copy()
        for data in (state.sample, state.new_rows)
    )
    for rows in (sample, new_rows):
        # The rows of one batch without times have the same arrival, before their spread.
        spreads = compute_spreads(rows)
        order = (arrival_times := rows["time_s"] + spreads).argsort()
        is_equal = np.diff(arrival_times[order]) < 1e-6
        is_untimed = (rows["delay_s"] < -MAX_ROUNDING_S) | (abs(rows["delay_s"] - spreads) < 1e-3)
        is_untimed[order[1:][is_equal]] = is_untimed[order[:-1][is_equal]] = True
        is_statement = (rows["code"] > LabelCode.TRANSACTION.value) | (rows["flags"] & RESTATED > 0)
        rows["flags"] = rows["flags"] | is_untimed * (UNTIMED | is_statement * UNMATCHED)
    sample["flags"] &= ~np.uint8(RESTATED)
    # A statement may have met its transaction, unless none of its period had one of its values.
    is_small = np.array(field_sizes) < MIN_LARGE_FIELD_SIZE
    is_sent = np.frombuffer(state.row_counts, "<u4")[sample["indexes"][:, is_small]].all(1)
    is_sent[find_reports_of_absent_values(sample, field_sizes, has_joins=False)] = False
    sample["flags"][~find_controls(sample["code"]) & (is_sent | bool(state.inherited))] |= JOINED
    if inherited := state.inherited:
        for rows in (sample, new_rows):
            rows["flags"][rows["code"] == LabelCode.RETRACTION.value] |= RESTATED
        inherited = _estimate_fraud_count(inherited, field_sizes)
    if len(sample) and not len(new_rows):  # Version 3 put the frauds last among equal times.
        sample = merge_rows(sample, [], state.row_count, field_sizes)
    parts = {"sample": sample.tobytes(), "new_rows": new_rows.tobytes()}
    return replace(
        state, version=4, inherited=inherited, has_lost_rows=bool(state.inherited), **parts
    )


def _estimate_fraud_count(
    model: InheritedModel, field_sizes: Sequence[int]
) -> InheritedModel | None:
    """Undo the clipping of `fraud_count` in version 3. Return None for an untrained model."""
    if model.fraud_count >= MAX_INHERITED_FRAUD_COUNT:
        return replace(model, fraud_count=math.inf)
    if model.fraud_count > MIN_STORED_FRAUD_COUNT or max(field_sizes) < MIN_LARGE_FIELD_SIZE:
        return model
    weights, snapshot = (
        np.split(np.frombuffer(data, "<f4"), np.cumsum(field_sizes))[np.argmax(field_sizes)]
        for data in (model.weights, model.snapshot)
    )
    # Without rows, a weight is a linear function of the snapshot's.
    inputs = np.stack([snapshot, np.ones(len(snapshot))], axis=1)
    is_typical = np.ones(len(weights), bool)
    for _ in range(8):
        changes = weights - inputs @ np.linalg.lstsq(inputs[is_typical], weights[is_typical])[0]
        is_typical = np.abs(changes) <= np.sort(np.abs(changes))[len(changes) // 2]
    used_count, fraud_count = (
        (abs(changes) > MIN_ROW_CHANGE).sum(),
        (changes > MIN_FRAUD_CHANGE).sum(),
    )
    if used_count == 0:
        return None
    if used_count < 10 * fraud_count:  # Then a value can have many frauds.
        return model
    return replace(model, fraud_count=min(model.fraud_count, 2.0 * int(fraud_count)))
