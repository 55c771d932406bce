"""Fits the trees to the stored rows. The fit depends on their set and on the local weights."""

from collections.abc import Generator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray, Float32Array, Float64Array, IndexArray, IntArray
from meshwell.features import FeatureSpec, compute_probabilities
from meshwell.local_features.history import MerchantFrauds, compute_history, count_covered_days
from meshwell.local_features.labels import find_members
from meshwell.local_features.rows import (
    DAY_S,
    Layout,
    compute_event_days,
    find_resent_rows,
    has_local_values,
    select_copies,
)
from meshwell.local_features.trees import TREE_DTYPE, add_trees, boost_trees, find_bins, find_edges
from meshwell.storage.transaction_segments import Rows

MAX_CONTROL_COUNT, MAX_FRAUD_COUNT, MIN_FRAUD_COUNT = 300_000, 30_000, 30
FOLD_COUNT = 3  # of the cards. Each is held out from one sequence of trees.
MAX_CLUSTER_FRAUD_COUNT = 20  # The frauds of one card, or of one merchant's day, weigh no more.
PERIOD_COUNT, OFFSET_STEP_COUNT = 32, 12
MIN_CATEGORY_ROW_COUNT, PRIOR_FRAUD_COUNT = 100, 5.0
PROBE_ROW_COUNT, MERCHANT_FEATURE_COUNT = 200, 5
MIN_CARD_SHARE = 0.25  # of the rows, which may also have an earlier copy without their card
MIN_MISSING_SHARE = 0.001  # of the rows. A column that is missing in fewer is needed for a score.


def find_merchant_field(spec: FeatureSpec) -> int:
    """Return the index of the largest open categorical field, or 0 if none has 100 parameters."""
    sizes = [x.parameter_count * (len(x.columns) == 1 and not x.codes) for x in spec.fields]
    return int(np.argmax([99, *sizes]))


class Sample(NamedTuple):
    rows: Rows
    history: Float32Array
    labels: BoolArray
    weights: Float64Array


class Fit(msgspec.Struct, frozen=True, array_like=True):
    """Arrays are little-endian bytes."""

    layout: Layout
    min_covered_day_count: float | None  # None if the trees need no card
    row_count: int
    fraud_count: int
    category_keys: bytes  # of `FeatureTable.create_columns`, sorted
    category_ratios: bytes
    merchant_shares: bytes  # of the rows, by parameter
    edges: bytes
    trees: bytes
    probe_indexes: bytes  # of some rows
    probe_offsets: bytes  # their `sum_offsets`
    is_required: bytes  # for each local column


class FeatureTable:
    """Turns rows into the trees' features, for training and for scoring."""

    def __init__(self, spec: FeatureSpec, layout: Layout) -> None:
        self.layout, self.merchant_field = layout, find_merchant_field(spec)
        fields = dict(enumerate(spec.fields, 1))
        self._fields = [
            i for i, x in fields.items() if len(x.columns) == 1 and i != self.merchant_field
        ]
        is_category = [not (fields[i].edges or fields[i].format == "hour") for i in self._fields]
        is_category += [column_type == "category" for _, column_type in layout.columns]
        self.category_indexes = np.flatnonzero(is_category)

    def create_columns(
        self,
        rows: Rows,
        history: Float32Array,
        day_counts: Float64Array,
        frauds: MerchantFrauds,
        merchant_shares: Float32Array,
    ) -> tuple[Float32Array, IntArray]:
        """Return the features, and a key for each value of a categorical one."""
        times_s, merchants = rows["time_s"], rows["indexes"][:, self.merchant_field]
        daily_counts = history[:, 1] / np.maximum(1, day_counts)
        velocities = (history[:, 0] + 0.5) / (daily_counts + 0.5)
        shares = merchant_shares[merchants]
        counts = frauds.count_frauds(merchants, times_s)
        columns = rows["indexes"][:, self._fields], rows["values"], rows["amount"], history
        merchant_columns = shares, *counts, *(count / shares for count in counts)
        values = np.column_stack([*columns, velocities, *merchant_columns]).astype(np.float32)
        keys = np.nan_to_num(values[:, self.category_indexes], nan=2**24).astype(np.int64)
        return values, keys + (self.category_indexes << 32)

    def set_category_ratios(
        self, values: Float32Array, keys: IntArray, known_keys: IntArray, ratios: Float32Array
    ) -> None:
        """`known_keys` ends with one that no value has."""
        indexes = known_keys.searchsorted(keys)
        values[:, self.category_indexes] = np.where(known_keys[indexes] == keys, ratios[indexes], 1)

    def sum_offsets(self, parameters: Float32Array, indexes: IndexArray) -> Float64Array:
        return np.asarray(np.delete(parameters[indexes], self.merchant_field, 1).sum(1, np.float64))

    def compute_terms(
        self,
        fit: Fit,
        rows: Rows,
        history: Float32Array,
        day_counts: Float64Array,
        frauds: MerchantFrauds,
    ) -> Float64Array:
        """Return NaN for a row that lacks something which the training rows had."""
        shares = np.frombuffer(fit.merchant_shares, "<f4")
        values, keys = self.create_columns(rows, history, day_counts, frauds, shares)
        ratios = np.frombuffer(fit.category_ratios, "<f4")
        self.set_category_ratios(values, keys, np.frombuffer(fit.category_keys, "<i8"), ratios)
        bins = find_bins(values, np.frombuffer(fit.edges, "<f4").reshape(values.shape[1], -1))
        is_absent = np.isnan(rows["values"]) & np.frombuffer(fit.is_required, bool)
        is_complete = has_local_values(rows) & ~is_absent.any(1)
        if fit.min_covered_day_count is not None:
            is_complete &= rows["has_card"] & (day_counts >= fit.min_covered_day_count)
        terms = np.where(is_complete, 0, np.nan)
        return add_trees(bins, np.frombuffer(fit.trees, TREE_DTYPE), terms)


class Sampler:
    """Selects rows by a hash of their ids."""

    def __init__(
        self, row_count: int, fraud_ids: NDArray[np.uint64], resent_days: list[int]
    ) -> None:
        intervals = row_count / MAX_CONTROL_COUNT, len(fraud_ids) / MAX_FRAUD_COUNT
        self._rates, self._fraud_ids = 1 / np.maximum(1, intervals), fraud_ids
        self._resent_days = resent_days
        self._parts: list[Sample] = []
        self.days: set[float] = set()  # on which there are rows with cards

    def add_cards(self, rows: Rows, history: Rows) -> None:
        """`rows` has all rows of its cards. Only a day's resent rows train, or only the others."""
        labels = find_members(self._fraud_ids, rows["id"])
        rates, card_rows = self._rates[labels.view(np.uint8)], history[rows["has_card"]]
        is_kept = rows["id"] % 2**32 < rates * 2**32
        is_kept &= find_resent_rows(rows) == np.isin(compute_event_days(rows), self._resent_days)
        features = compute_history(history[is_kept], card_rows)
        self._parts.append(Sample(rows[is_kept], features, labels[is_kept], 1 / rates[is_kept]))
        self.days.update(np.unique(card_rows["time_s"] // DAY_S).tolist())

    def take_sample(self) -> Sample:
        parts, self._parts = self._parts, []
        sample = Sample._make(map(np.concatenate, zip(*parts, strict=True)))
        indexes = select_copies(sample.rows, self._resent_days)  # Copies can have other cards.
        return Sample._make(column[indexes] for column in sample)


def _limit_clusters(sample: Sample, merchant_field: int) -> Float64Array:
    """Return weights under which no flood decides the trees."""
    weights, frauds = sample.weights.copy(), sample.rows[sample.labels]
    days, sizes = compute_event_days(frauds), np.ones(len(frauds))
    for clusters in frauds["key"] >> 24, days * 2**16 + frauds["indexes"][:, merchant_field]:
        _, indexes, counts = np.unique(clusters, return_inverse=True, return_counts=True)
        sizes = np.maximum(sizes, counts[indexes] / MAX_CLUSTER_FRAUD_COUNT)
    weights[sample.labels] /= sizes
    return weights


def _fit_offsets(
    logits: Float64Array, groupings: list[IntArray], labels: BoolArray, weights: Float64Array
) -> Float64Array:
    """Add to `logits` a term for each group of each grouping."""
    terms = [np.zeros(groups.max() + 1) for groups in groupings]
    for groups, group_terms in OFFSET_STEP_COUNT * list(zip(groupings, terms, strict=True)):
        probabilities = compute_probabilities(logits)
        errors = np.bincount(groups, weights * (labels - probabilities)) - 0.1 * group_terms
        curvatures = np.bincount(groups, weights * probabilities * (1 - probabilities)) + 0.1
        group_terms += (steps := (errors / curvatures).clip(-1, 1))
        logits += steps[groups]
    return logits


def fit_trees(
    sampler: Sampler, table: FeatureTable, parameters: Float32Array, frauds: MerchantFrauds
) -> Generator[None, None, Fit | None]:
    """Fit what the local weights `parameters` leave unexplained. Return None if rows are too few.

    Their merchant terms contain the rows' own labels, and their level is today's. So the offsets
    have terms for the frauds that were known at each row's time, and for its period, instead.
    """
    sample = sampler.take_sample()
    if has_cards := bool(sample.rows["has_card"].sum() > MIN_CARD_SHARE * len(sample.rows)):
        sample = Sample._make(column[sample.rows["has_card"]] for column in sample)
    else:
        sample.history[:] = np.nan
    rows, labels, merchant_field = sample.rows, sample.labels, table.merchant_field
    folds = (rows["key"] >> 24).astype(np.int64) % FOLD_COUNT
    is_balanced = np.bincount(2 * folds + labels, minlength=2 * FOLD_COUNT).all()
    if not is_balanced or min(labels.sum(), (~labels).sum()) < MIN_FRAUD_COUNT:
        return None
    weights, indexes = _limit_clusters(sample, merchant_field), rows["indexes"]
    counts = np.bincount(indexes[:, merchant_field], weights * ~labels, len(parameters))
    shares = ((counts + counts.sum() / np.count_nonzero(counts)) / counts.sum()).astype("<f4")
    day_counts = count_covered_days(rows["time_s"], sampler.days)
    values, keys = table.create_columns(rows, sample.history, day_counts, frauds, shares)
    yield
    known_keys, key_indexes, key_counts = np.unique(keys, return_inverse=True, return_counts=True)
    rate, width = weights @ labels / weights.sum(), keys.shape[1]
    observed, expected = (
        PRIOR_FRAUD_COUNT + np.bincount(key_indexes.ravel(), (weights * x).repeat(width))
        for x in (labels, rate)
    )
    is_common = key_counts >= MIN_CATEGORY_ROW_COUNT
    known_keys = np.append(known_keys[is_common], 2**62).astype("<i8")
    ratios = np.append((observed / expected)[is_common], 1).astype("<f4")
    table.set_category_ratios(values, keys, known_keys, ratios)
    edges = find_edges(values, np.where(labels, 1 / labels.sum(), 1 / (~labels).sum()))
    yield
    bins = find_bins(values, edges)
    offsets = table.sum_offsets(parameters, indexes)
    probes = indexes[:PROBE_ROW_COUNT], offsets[:PROBE_ROW_COUNT].copy()
    periods = rows["time_s"].argsort(kind="stable").argsort() * PERIOD_COUNT // len(rows)
    groupings = [2 * periods + find_resent_rows(rows), *bins[:, -MERCHANT_FEATURE_COUNT:].T // 4]
    offsets -= np.log(weights @ np.exp(offsets) / (weights @ labels))
    offsets = _fit_offsets(offsets, groupings, labels, weights)
    held_logits, parts = offsets.copy(), []
    for is_held in (folds == fold for fold in range(FOLD_COUNT)):
        parts.append((yield from boost_trees(bins, labels, weights, offsets, is_held)))
        held_logits[is_held] = add_trees(bins[is_held], parts[-1], offsets[is_held])
    trees = np.concatenate(parts)
    trees["leaf"] /= FOLD_COUNT
    yield
    # The trees rate new frauds lower than their own, so those that were held out set the level.
    logits = np.where(labels, held_logits, add_trees(bins, trees, offsets))
    trees["leaf"][:1] += _fit_offsets(logits.copy(), [0 * periods], labels, weights)[0] - logits[0]
    is_required = np.isnan(rows["values"]).mean(0) < MIN_MISSING_SHARE
    return Fit(
        table.layout,
        float(np.sort(day_counts)[len(rows) // 2]) / 2 if has_cards else None,
        round(sample.weights.sum()),
        round(sample.weights[labels].sum()),
        *(x.tobytes() for x in (known_keys, ratios, shares, edges, trees, *probes, is_required)),
    )
