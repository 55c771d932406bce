"""Version 2, which release 0.3.0 stored."""

import math
from collections.abc import Sequence
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float32Array, Float64Array, IndexArray
from meshwell.features import LabelCode, compute_probabilities
from meshwell.learning.fields import INTERCEPTS
from meshwell.learning.information import (
    MAX_HALF_LIFE_TIME_SCALES,
    RESIDUAL_INFORMATION,
    encode_estimated_record,
)
from meshwell.learning.rule import InformationFilter
from meshwell.local_model.inherited import InheritedModel, hash_contents
from meshwell.local_model.sample import (
    INHERITED,
    RESTATED,
    UNDATED,
    UNMATCHED,
    UNTIMED,
    Rows,
    compute_flood_factors,
    create_row_dtype,
    find_controls,
    get_merchants,
)
from meshwell.migrations.version_2_ids import convert_values
from meshwell.migrations.version_4 import LocalState
from meshwell.privacy.id_memory import STORED_VALUES_SUFFIX

SCHEDULER_FIELD_INDEX, ID_VALUES_FIELD_INDEX = 7, 12  # in a checkpoint; in a batch, after its tag
JUMP_FACTORS = (13.0, 4_000.0)
JUMP_SWEEP_COUNT = 3
GAIN_PER_EXPOSURE = 1 / 2
# A state of 0.2.0 has no exposures. This value, at the medium half-life, only dates it: it leads
# states that stopped training earlier, and trails any that has learned since its upgrade.
DATING_INFORMATION = 100.0


class _Counts(msgspec.Struct, frozen=True):
    transaction_count: int = 0
    report_count: int = 0


class _Sample(msgspec.Struct):
    counts: _Counts = _Counts()
    rows: bytes = b""
    waiting_reports: bytes = b""


class _LocalState(msgspec.Struct):
    version: Literal[2]
    arrays: dict[str, bytes]
    fraud_count: float
    sample: _Sample | None


def convert_checkpoint(payload: bytes) -> bytes:
    """Convert the tables of ids. `version_2_ids.rewrite_segments` converts their segments."""
    fields = msgspec.msgpack.decode(payload, type=list)
    if not (scheduler := fields[SCHEDULER_FIELD_INDEX]):  # in a checkpoint of version 1
        return payload
    segments, tables = scheduler[0]
    tables = [(keys, _convert_id_values(values)) for keys, values in tables]
    scheduler[0] = segments, [], [], tables
    return msgspec.msgpack.encode(fields)


def convert_log_record(payload: bytes) -> bytes:
    fields = msgspec.msgpack.decode(payload, type=list)
    if len(fields) <= ID_VALUES_FIELD_INDEX or not (values := fields[ID_VALUES_FIELD_INDEX]):
        return payload
    fields[ID_VALUES_FIELD_INDEX] = _convert_id_values(values) + STORED_VALUES_SUFFIX
    return msgspec.msgpack.encode(fields)


def _convert_id_values(data: bytes) -> bytes:
    return convert_values(np.frombuffer(data, "<u4")).tobytes()


def convert_local_state(
    data: bytes, snapshot: Float32Array, field_sizes: Sequence[int]
) -> LocalState:
    old = msgspec.msgpack.decode(data, type=_LocalState)
    arrays = {name: np.frombuffer(value, "<f4") for name, value in old.arrays.items()}
    odds = arrays["jump_odds"].reshape(len(snapshot), 2, 2)
    means, sample = arrays["means"].reshape(len(snapshot), 2), old.sample or _Sample()
    rows = _convert_rows(sample, len(field_sizes))
    controls, missing_count = rows[find_controls(rows["code"])], 0.0
    if means[1:].any():
        means = means + _fit_jump_terms(odds, means, snapshot, controls["indexes"])
    state = inherit_filters(snapshot, means, arrays["blend_means"], old.fraud_count)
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
        factors = np.reshape(JUMP_FACTORS, (2, 1))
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


def _convert_rows(sample: _Sample, field_count: int) -> Rows:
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


def inherit_filters(
    snapshot: Float32Array, means: Any, blend: Any, fraud_count: float
) -> LocalState:
    """`means` has a correction to the snapshot and a model trained alone, by parameter."""
    weights = ((1 - blend[1]) * snapshot + means @ blend).astype("<f4").tobytes()
    inherited = InheritedModel(weights, snapshot.astype("<f4").tobytes(), fraud_count)
    state = LocalState(4, b"", b"", bytes(4 * len(means)), 0, None)
    return replace(state, inherited=inherited, has_lost_rows=True) if means[1:].any() else state


def encode_dating_summary(last_cycle: int) -> bytes:
    """Return the summary of a trained state without exposures, as of `last_cycle`."""
    return encode_estimated_record(last_cycle, RESIDUAL_INFORMATION, DATING_INFORMATION)


def estimate_summary(rule: InformationFilter, last_cycle: int) -> bytes:
    """Return the summary of the trained state in `rule`, which last changed in `last_cycle`.

    It was stored without its information, which decides whose model survives a rolling upgrade.
    journal/upgraded-information.md has the measurements.
    """
    exposures = np.exp(rule.state.log_exposures[INTERCEPTS])
    if exposures[0] == exposures[1]:  # Neither has been measured.
        return encode_dating_summary(last_cycle)
    half_life = MAX_HALF_LIFE_TIME_SCALES * rule.compute_time_scale_cycles(last_cycle)
    cycle_count = half_life / math.log(2) * (1 - 0.5 ** (last_cycle / half_life))
    gain = GAIN_PER_EXPOSURE * float(exposures.sum())
    return encode_estimated_record(last_cycle, max(RESIDUAL_INFORMATION, gain * cycle_count))
