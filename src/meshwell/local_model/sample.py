"""A bounded sample of a member's rows, which depends on their set and not on their order.

A row is kept while a hash of its id is below its `rate`, which falls with the number of newer rows.
Frauds and retractions are sampled apart from the other rows, the *controls*.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray, Float32Array, Float64Array
from meshwell.features import LabelCode

CONTROL_BYTES, MIN_CONTROL_COUNT, FRAUD_COUNT = 900_000, 12_000, 6_144
# The rate of controls halves within this share of all rows, or within this many.
FLAT_SHARE, MAX_FLAT_ROW_COUNT = 1 / 4, 2**20
# Ranks count only this share of the frauds, which hardly depends on the order of their arrival.
COUNTED_FRAUD_RATE = 1 / 8

# A row's flags: its id was seen before, and the last label for its id was 1.
RESTATED, LABELLED_FRAUD = 1, 2

Rows = NDArray[Any]


class _Statement(NamedTuple):
    row_index: int
    code: int
    reported_at_s: float
    flags: int


def create_row_dtype(field_count: int) -> np.dtype[Any]:
    """The lowest bit of `key` says if the row has an id. `delay_s` runs until its report."""
    numbers = [("key", "<u8"), ("time_s", "<f8"), ("delay_s", "<f4"), ("rate", "<f4")]
    flags = [("code", "u1"), ("flags", "u1")]
    return np.dtype([*numbers, *flags, ("indexes", "<u2", (field_count,))])


def find_frauds(codes: NDArray[np.uint8]) -> BoolArray:
    return np.asarray((codes == LabelCode.FRAUD.value) | (codes == LabelCode.FRAUD_REPORT.value))


def compute_uniforms(rows: Rows) -> Float32Array:
    return np.asarray((rows["key"] >> 40).astype(np.float32) / 2**24)


def compute_control_rates(ranks: Float64Array, row_count: int, row_bytes: int) -> Float64Array:
    """Return the rates of controls after which `ranks` of all `row_count` rows follow."""
    capacity, offset = _compute_capacity_and_offset(row_count, row_bytes)
    return np.minimum(1, _compute_scale(row_count, capacity, offset) / (ranks + offset))


def compute_newest_control_rate(row_count: int, row_bytes: int) -> float:
    """Return the rate at rank 0, which bounds every control's rate from `row_count` rows on."""
    capacity, offset = _compute_capacity_and_offset(row_count, row_bytes)
    return capacity / max(capacity, offset * math.log1p(row_count / offset))


def _compute_capacity_and_offset(row_count: int, row_bytes: int) -> tuple[int, float]:
    capacity = max(MIN_CONTROL_COUNT, CONTROL_BYTES // row_bytes)
    return capacity, min(FLAT_SHARE * max(row_count, 1), MAX_FLAT_ROW_COUNT)


def _compute_fraud_rates(uniforms: Float32Array, rates: Float32Array) -> Float64Array:
    """Return new rates for frauds and retractions in order of time, from their earlier `rates`."""
    if (1 / rates).sum() <= FRAUD_COUNT:
        return np.ones(len(rates))
    counted_rates = np.minimum(rates, COUNTED_FRAUD_RATE)
    ranks = compute_ranks((uniforms < counted_rates) / counted_rates) + 1
    return _compute_scale(ranks[0], FRAUD_COUNT, 0) / ranks


def _compute_scale(row_count: float, capacity: int, offset: float) -> float:
    """Return the scale at which rates of min(1, scale / (rank + offset)) keep `capacity` rows."""
    if row_count <= capacity:
        return math.inf
    scale = capacity / 2
    for _ in range(30):
        start = max(scale, offset)
        scale *= capacity / (start - offset + scale * math.log((row_count + offset) / start))
        scale = min(scale, row_count + offset)
    return scale


def compute_ranks(row_counts: NDArray[Any]) -> Float64Array:
    """Return how many rows follow each sampled row, which stands for `row_counts` rows."""
    return np.asarray(np.cumsum(row_counts[::-1], dtype=np.float64)[::-1] - row_counts)


def merge_rows(sample: Rows, new_rows: Sequence[bytes], row_count: int) -> Rows:
    """Return the sample with `new_rows`, which are in order of arrival, in order of time."""
    data = bytearray().join((sample.view(np.uint8).data, *new_rows))
    rows: Rows = np.frombuffer(data, sample.dtype)
    kept = np.flatnonzero(_apply_statements(rows))
    times = rows["time_s"][kept]
    kept = kept[order := times.argsort()]
    if not (is_later := np.diff(times[order], prepend=-np.inf) > 0).all():  # Keys break ties.
        kept = kept[(is_later.cumsum(dtype=np.uint64) << 40 | rows["key"][kept] >> 24).argsort()]
    codes, rates, uniforms = rows["code"][kept], rows["rate"][kept], compute_uniforms(rows)[kept]
    is_statement = find_frauds(codes) | (codes == LabelCode.RETRACTION.value)
    # Rows below the oldest row's rate were kept in any order of arrival, so they give the ranks.
    oldest_rate = compute_control_rates(np.full(1, row_count, float), row_count, rows.itemsize)
    ranks = compute_ranks(uniforms < oldest_rate.item())
    ranks *= row_count / (ranks[:1].sum() + 1)
    limits = compute_control_rates(ranks, row_count, rows.itemsize)
    limits[is_statement] = _compute_fraud_rates(uniforms[is_statement], rates[is_statement])
    rates = np.minimum(rates, limits, dtype=np.float32)
    merged: Rows = rows.take(kept[is_kept := uniforms < rates])
    merged["rate"] = rates[is_kept]
    return merged


def _apply_statements(rows: Rows) -> BoolArray:
    """Return the row that stands for each transaction, and update its code and flags."""
    is_kept, keys = np.ones(len(rows), bool), rows["key"].copy()
    ordered = np.sort(keys)
    repeated_keys = ordered[1:][ordered[1:] == ordered[:-1]]
    if len(repeated_keys) == 0:
        return is_kept
    # A filter on a few bits is far faster than a search for every key.
    is_candidate = np.zeros(2**16, bool)
    is_candidate[repeated_keys.astype(np.uint16)] = True
    indexes = np.flatnonzero(is_candidate[keys.astype(np.uint16)])
    candidates = rows[["key", "time_s", "delay_s", "code", "flags"]][indexes].tolist()
    standing: dict[int, _Statement] = {}
    for index, (key, time_s, delay_s, code, flags) in zip(
        indexes.tolist(), candidates, strict=True
    ):
        new = _Statement(index, code, time_s + delay_s, flags)
        if (old := standing.setdefault(key, new)) is new:
            continue
        if not key & 1 and (code == old.code or max(code, old.code) <= LabelCode.TRANSACTION):
            continue  # Without ids, equal rows are different transactions.
        result = standing[key] = _combine_statements(old, new)
        is_kept[old.row_index if result.row_index == index else index] = False
        rows["code"][result.row_index], rows["flags"][result.row_index] = result.code, result.flags
    return is_kept


def _combine_statements(old: _Statement, new: _Statement) -> _Statement:
    """A label has no date, so it overrides a report or retraction only if it has changed."""
    if new.code > LabelCode.TRANSACTION:
        is_later = (new.reported_at_s, new.code) > (old.reported_at_s, old.code)
        is_superseding = is_later or old.code <= LabelCode.TRANSACTION
        return new._replace(flags=old.flags) if is_superseding else old
    if not new.flags & RESTATED:
        return old
    if old.code <= LabelCode.TRANSACTION:
        return new
    if not (old.flags ^ new.flags) & LABELLED_FRAUD:
        return old
    if new.code == LabelCode.LEGITIMATE:  # As a retraction, it also overrides a resent report.
        return old._replace(code=LabelCode.RETRACTION, flags=new.flags)
    has_delay = old.code == LabelCode.FRAUD_REPORT and old.reported_at_s > new.reported_at_s
    return old._replace(flags=new.flags) if has_delay else new
