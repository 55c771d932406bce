"""The stored state, and the migration of the filters that releases 0.2.0 and 0.3.0 stored."""

import math
from collections.abc import Sequence
from typing import Any, Final, Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float32Array, Float64Array, IndexArray
from meshwell.features import LabelCode, compute_probabilities
from meshwell.local_model.absences import find_reports_of_absent_values
from meshwell.local_model.inherited import (
    MAX_INHERITED_FRAUD_COUNT,
    InheritedModel,
    hash_contents,
)
from meshwell.local_model.sample import (
    INHERITED,
    JOINED,
    MIN_LARGE_FIELD_SIZE,
    RESTATED,
    UNDATED,
    UNMATCHED,
    UNTIMED,
    Rows,
    compute_flood_factors,
    compute_spreads,
    create_row_dtype,
    find_controls,
    get_merchants,
    merge_rows,
)
from meshwell.native._storage import pack_table, unpack_table
from meshwell.storage.records import get_column_sizes

VERSION: Final = 4
NO_ARRIVALS = math.inf, -math.inf
VERSION_1_VARIANCE = 0.3  # of a parameter of the filter that trains alone, before any row
VERSION_2_JUMP_FACTORS = (13.0, 4_000.0)
JUMP_SWEEP_COUNT = 3
MAX_ROUNDING_S = 86_400  # by which a `reported_at` can precede its real `event_time`
VERSION_3_MIN_FRAUD_COUNT = 300.0  # It stored this for an inherited model with fewer frauds.
# An inherited weight changed by over this if a row had its value, and if a fraud had.
MIN_ROW_CHANGE, MIN_FRAUD_CHANGE = 1e-5, 0.005


class State(msgspec.Struct, frozen=True):
    version: Literal[3, 4]  # `decode_state` converts version 3
    sample: bytes
    new_rows: bytes
    row_counts: bytes  # uint32
    row_count: int  # in `sample`, before sampling
    inherited: InheritedModel | None
    arrival_period_s: tuple[float, float] = NO_ARRIVALS  # of the first and the newest transaction
    is_packed: bool = False  # whether `sample` and `new_rows` are results of `pack_table`
    # The reports of the inherited rows that release 0.3.0 trained on, and did not store.
    missing_report_count: float = 0.0
    newest_time_s: float = -math.inf  # of any transaction
    has_lost_rows: bool = False  # An earlier release acknowledged rows that it did not store.
    replaced_rows: bytes = b""  # the result of `select_replaced_rows`
    upgrade_time_s: float = math.inf  # from an earlier version; -inf if there was none


class _Version(msgspec.Struct):
    version: int


class _Version2Counts(msgspec.Struct, frozen=True):
    transaction_count: int = 0
    report_count: int = 0


class _Version2Sample(msgspec.Struct):
    counts: _Version2Counts = _Version2Counts()
    rows: bytes = b""
    waiting_reports: bytes = b""


class _Version2(msgspec.Struct):
    version: Literal[2]
    arrays: dict[str, bytes]
    fraud_count: float
    sample: _Version2Sample | None


def pack_state(state: State, field_count: int) -> bytes:
    """Encode `state` at about half its size. Any thread may call it."""
    sizes = get_column_sizes(create_row_dtype(field_count))
    sample, new_rows = pack_table(state.sample, sizes), pack_table(state.new_rows, sizes)
    return msgspec.msgpack.encode(replace(state, sample=sample, new_rows=new_rows, is_packed=True))


def decode_state(data: bytes, snapshot: Float32Array, field_sizes: Sequence[int]) -> State:
    if len(data) == 16 * (len(snapshot) + 1):  # Version 1 had no header.
        return _convert_version_1(data, snapshot, field_sizes)
    if msgspec.msgpack.decode(data, type=_Version).version == 2:
        return _convert_version_2(data, snapshot, field_sizes)
    state = msgspec.msgpack.decode(data, type=State)
    if state.is_packed:
        sample, new_rows = unpack_table(state.sample), unpack_table(state.new_rows)
        state = replace(state, sample=sample, new_rows=new_rows, is_packed=False)
    return state if state.version == VERSION else _convert_version_3(state, field_sizes)


def _convert_version_1(data: bytes, snapshot: Float32Array, field_sizes: Sequence[int]) -> State:
    means, variances = np.hsplit(np.frombuffer(data, "<f4").reshape(-1, 4).copy(), 2)
    means[0, 1] += snapshot[0]
    # Each expected fraud added about 1 to the precision of one parameter of each field.
    precisions = (1 / variances[:-1, 1].clip(1e-9) - 1 / VERSION_1_VARIANCE).clip(0)
    fraud_count = np.add.reduceat(precisions, np.cumsum(field_sizes) - field_sizes).max()
    return _inherit_filters(snapshot, means[:-1], means[-1], float(fraud_count))


def _convert_version_2(data: bytes, snapshot: Float32Array, field_sizes: Sequence[int]) -> State:
    old = msgspec.msgpack.decode(data, type=_Version2)
    arrays = {name: np.frombuffer(value, "<f4") for name, value in old.arrays.items()}
    odds = arrays["jump_odds"].reshape(len(snapshot), 2, 2)
    means, sample = arrays["means"].reshape(len(snapshot), 2), old.sample or _Version2Sample()
    rows = _convert_version_2_rows(sample, len(field_sizes))
    controls, missing_count = rows[find_controls(rows["code"])], 0.0
    if means[1:].any():
        means = means + _fit_jump_terms(odds, means, snapshot, controls["indexes"])
    state = _inherit_filters(snapshot, means, arrays["blend_means"], old.fraud_count)
    if state.inherited and len(controls):
        logits = np.frombuffer(state.inherited.weights, "<f4")[controls["indexes"]].sum(1, float)
        counts, totals = 1 / controls["rate"], sample.counts
        frauds = counts * compute_probabilities(logits)
        frauds *= totals.report_count * counts.sum() / totals.transaction_count / frauds.sum()
        merchants = get_merchants(controls, field_sizes)
        missing_count = float(frauds @ compute_flood_factors(merchants, frauds, counts))
    return replace(state, new_rows=rows.tobytes(), missing_report_count=missing_count)


def _fit_jump_terms(
    odds: Float32Array, means: Float32Array, snapshot: Float32Array, indexes: IndexArray
) -> Float64Array:
    """Return terms by parameter and filter whose sums are near the effect of a row's jumps.

    A row has at most one jump, so its parameters' effects overlap. `indexes` are typical rows.
    """

    def compute_effects(jump_odds: Any, logits: Any) -> Float64Array:
        factors = np.reshape(VERSION_2_JUMP_FACTORS, (2, 1))
        probabilities = compute_probabilities(np.asarray(logits, float))[:, None]
        shares = jump_odds / (1 + probabilities * (factors - 1))
        return np.asarray(np.log((1 + (shares * factors).sum(1)) / (1 + shares.sum(1))))

    terms = compute_effects(odds, np.full((1, 2), snapshot[0]))
    logits = (means + np.outer(snapshot, [1, 0]))[indexes].sum(1)
    errors = compute_effects(odds[indexes].sum(1), logits) - terms[indexes].sum(1)
    for column in [*indexes.T] * JUMP_SWEEP_COUNT:
        sums = np.stack([np.bincount(column, item, len(terms)) for item in errors.T], axis=1)
        steps = sums / (np.bincount(column, minlength=len(terms))[:, None] + 1)
        terms += steps
        errors -= steps[column]
    return terms


def _convert_version_2_rows(sample: _Version2Sample, field_count: int) -> Rows:
    """Return the sampled transactions, and the reports that waited for their transactions."""
    common = [("indexes", "<u2", (field_count,)), ("time", "<f8")]
    sampled = [("position", "<i8"), ("weight", "<f4"), ("importance", "<f4")]
    controls = np.frombuffer(sample.rows, np.dtype([*common, *sampled], align=True))
    reports = np.frombuffer(sample.waiting_reports, np.dtype([*common, ("label", "u1")]))
    hashes = hash_contents(reports["indexes"], reports["time"])
    is_retraction = reports["label"] == LabelCode.RETRACTION.value
    is_cancelled = np.isin(hashes, hashes[is_retraction]) & np.isin(hashes, hashes[~is_retraction])
    reports = reports[~is_cancelled]
    rows = np.zeros(len(controls) + len(reports), create_row_dtype(field_count))
    rows["indexes"] = np.concatenate([controls["indexes"], reports["indexes"]])
    rows["code"] = np.append(np.full(len(controls), LabelCode.TRANSACTION), reports["label"])
    rows["rate"] = 1 / np.append(controls["weight"], np.ones(len(reports)))
    # The high bits of a sampled row's key are uniform below its rate. The lowest bit is 0.
    high, low, spread = np.random.default_rng(0).random((3, len(rows)))
    rows["key"] = (high * rows["rate"] * 2**24).astype(np.uint64) << 40
    rows["key"] |= (low * 2**39).astype(np.uint64) << 1
    times, is_statement = np.append(controls["time"], reports["time"]), ~find_controls(rows["code"])
    rows["time_s"] = np.where(times > 0, times, -1 - 3_600 * spread)
    rows["flags"] = INHERITED | (times <= 0) * (UNTIMED | is_statement * UNMATCHED)
    rows["flags"][rows["code"] == LabelCode.FRAUD_REPORT.value] |= UNDATED
    rows["flags"][rows["code"] == LabelCode.RETRACTION.value] |= RESTATED
    return rows


def _convert_version_3(state: State, field_sizes: Sequence[int]) -> State:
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
        state, version=VERSION, inherited=inherited, has_lost_rows=bool(state.inherited), **parts
    )


def _estimate_fraud_count(
    model: InheritedModel, field_sizes: Sequence[int]
) -> InheritedModel | None:
    """Undo the clipping of `fraud_count` in version 3. Return None for an untrained model."""
    if model.fraud_count >= MAX_INHERITED_FRAUD_COUNT:
        return replace(model, fraud_count=math.inf)
    if model.fraud_count > VERSION_3_MIN_FRAUD_COUNT or max(field_sizes) < MIN_LARGE_FIELD_SIZE:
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


def _inherit_filters(snapshot: Float32Array, means: Any, blend: Any, fraud_count: float) -> State:
    """`means` has a correction to the snapshot and a model trained alone, by parameter."""
    weights = ((1 - blend[1]) * snapshot + means @ blend).astype("<f4").tobytes()
    inherited = InheritedModel(weights, snapshot.astype("<f4").tobytes(), fraud_count)
    state = State(VERSION, b"", b"", bytes(4 * len(means)), 0, None)
    return replace(state, inherited=inherited, has_lost_rows=True) if means[1:].any() else state
