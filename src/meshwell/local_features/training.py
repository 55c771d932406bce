"""Fits the trees to the stored rows. The fit depends only on their set and their labels."""

from collections.abc import Generator, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from meshwell.arrays import BoolArray, Float32Array, Float64Array, IntArray
from meshwell.features import FeatureSpec, Field, compute_probabilities
from meshwell.local_features.coverage import HISTORY_DAY_COUNT, count_covered_days
from meshwell.local_features.history import MerchantFrauds, compute_history
from meshwell.local_features.labels import LabelTable
from meshwell.local_features.rows import (
    Layout,
    compute_event_days,
    find_resent_rows,
    has_local_values,
    select_copies,
)
from meshwell.local_features.trees import TREE_DTYPE, add_trees, boost_trees, find_bins, find_edges
from meshwell.storage.transaction_segments import Rows

MAX_CONTROL_COUNT, MAX_FRAUD_COUNT, MIN_FRAUD_COUNT = 300_000, 30_000, 30
MAX_TRAINED_CARD_ROW_COUNT = 10_000  # the latest. A read has three copies of their history.
FOLD_COUNT = 3  # of the cards. Each is held out from one sequence of trees.
MAX_CLUSTER_FRAUD_COUNT = 20  # The frauds of one card, or of one merchant's day, weigh no more.
PERIOD_COUNT, OFFSET_STEP_COUNT = 32, 12
OFFSET_RIDGE, FIELD_RIDGE = 0.1, 10.0
STATISTICS_GROWTH = 1 / 16  # of the earlier rows, after which their statistics are updated
MIN_CATEGORY_ROW_COUNT, PRIOR_FRAUD_COUNT = 100, 5.0
MERCHANT_FEATURE_COUNT = 5
MIN_CARD_SHARE = 0.25  # of the rows, which may also have an earlier copy without their card
MIN_MISSING_SHARE = 0.001  # of the rows. A column that is missing in fewer is needed for a score.


def find_merchant_field(fields: Sequence[Field]) -> int:
    """Return the index of the largest open categorical field, or 0 if none has 100 parameters."""
    sizes = [x.parameter_count * (len(x.columns) == 1 and not x.codes) for x in fields]
    return int(np.argmax([99, *sizes]))


Statistics = tuple[IntArray, Float32Array, Float32Array]  # the three arrays of `Fit`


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
    is_required: bytes  # for each local column


class FeatureTable:
    """Turns rows into the trees' features, for training and for scoring."""

    def __init__(self, spec: FeatureSpec, layout: Layout) -> None:
        """Ignore the fields of `spec` that were appended after `layout`."""
        fields = dict(enumerate(spec.fields[: layout.field_count - 1], 1))
        self.layout, self.merchant_field = layout, find_merchant_field(list(fields.values()))
        self._parameter_count = spec.parameter_count
        self._fields = [
            i for i, x in fields.items() if len(x.columns) == 1 and i != self.merchant_field
        ]
        self.field_count = len(self._fields)  # The first features are those of the fields.
        is_category = [not (fields[i].edges or fields[i].format == "hour") for i in self._fields]
        is_category += [column_type == "category" for _, column_type in layout.columns]
        self.category_indexes = np.flatnonzero(is_category)

    def create_columns(
        self,
        rows: Rows,
        history: Float32Array,
        covered_days: IntArray,
        frauds: MerchantFrauds,
        shares: Float32Array,
    ) -> tuple[Float32Array, IntArray]:
        """Return the features, and a key for each value of a categorical one.

        `shares` has, by row, its merchant's share of the earlier rows.
        """
        times_s, merchants = rows["time_s"], rows["indexes"][:, self.merchant_field]
        day_counts = covered_days.searchsorted(compute_event_days(rows)).clip(1, HISTORY_DAY_COUNT)
        daily_counts = history[:, 1] / day_counts
        velocities = (history[:, 0] + 0.5) / (daily_counts + 0.5)
        counts = frauds.count_frauds(merchants, times_s)
        columns = rows["indexes"][:, self._fields], rows["values"], rows["amount"], history
        merchant_columns = shares, *counts, *(count / shares for count in counts)
        values = np.column_stack([*columns, velocities, *merchant_columns]).astype(np.float32)
        keys = np.nan_to_num(values[:, self.category_indexes], nan=2**24).astype(np.int64)
        return values, keys + (self.category_indexes << 32)

    def create_training_columns(
        self, sample: Sample, covered_days: IntArray, frauds: MerchantFrauds
    ) -> tuple[Float32Array, Statistics]:
        """Return the features, and the statistics of all rows, which a scored row reads.

        No feature of a row depends on its own label, or on a later row.
        """
        rows, weights = sample.rows, sample.weights
        merchants = rows["indexes"][:, self.merchant_field]
        shares, counts = np.empty(len(rows), "<f4"), np.zeros(self._parameter_count)
        for part in (parts := _split_by_time(rows)):
            merchant_shares = counts / max(1, counts.sum()) + 1 / (counts > 0).sum().clip(1)
            shares[part] = merchant_shares[merchants[part]]
            np.add.at(counts, merchants[part], weights[part])
        values, keys = self.create_columns(rows, sample.history, covered_days, frauds, shares)
        known_keys, key_counts = np.unique(keys, return_counts=True)
        known_keys = np.append(known_keys[key_counts >= MIN_CATEGORY_ROW_COUNT], 2**62)
        categories = _find_categories(known_keys, keys)
        weights = weights * (
            _rank_in_clusters(sample, self.merchant_field) < MAX_CLUSTER_FRAUD_COUNT
        )
        terms = np.stack([np.ones(len(rows)), weights, weights * sample.labels])
        sums, totals = np.zeros((3, len(known_keys))), np.zeros(3)
        for part in parts:
            expected = sums[1] * totals[2] / max(1, totals[1])
            ratios = (PRIOR_FRAUD_COUNT + sums[2]) / (PRIOR_FRAUD_COUNT + expected)
            ratios[sums[0] < MIN_CATEGORY_ROW_COUNT] = ratios[-1] = 1
            values[part[:, None], self.category_indexes] = ratios[categories[part]]
            totals += terms[:, part].sum(1)
            for category_sums, row_terms in zip(sums, terms[:, part], strict=True):
                np.add.at(category_sums, categories[part].ravel(), row_terms.repeat(keys.shape[1]))
        return values, (
            known_keys.astype("<i8"),
            ratios.astype("<f4"),
            merchant_shares.astype("<f4"),
        )

    def compute_terms(
        self,
        fit: Fit,
        rows: Rows,
        history: Float32Array,
        covered_days: IntArray,
        frauds: MerchantFrauds,
    ) -> Float64Array:
        """Return NaN for a row that lacks something which the training rows had."""
        shares = np.frombuffer(fit.merchant_shares, "<f4")[rows["indexes"][:, self.merchant_field]]
        values, keys = self.create_columns(rows, history, covered_days, frauds, shares)
        categories = _find_categories(np.frombuffer(fit.category_keys, "<i8"), keys)
        values[:, self.category_indexes] = np.frombuffer(fit.category_ratios, "<f4")[categories]
        bins = find_bins(values, np.frombuffer(fit.edges, "<f4").reshape(values.shape[1], -1))
        is_absent = np.isnan(rows["values"]) & np.frombuffer(fit.is_required, bool)
        is_complete = has_local_values(rows) & ~is_absent.any(1)
        if fit.min_covered_day_count is not None:
            is_complete &= rows["has_card"] & ~np.isnan(history[:, 0])
            is_complete &= count_covered_days(rows, covered_days) >= fit.min_covered_day_count
        terms = np.where(is_complete, 0, np.nan)
        return add_trees(bins, np.frombuffer(fit.trees, TREE_DTYPE), terms)


class Sampler:
    """Selects rows by a hash of their ids."""

    def __init__(
        self,
        row_count: int,
        labels: LabelTable,
        resent_days: list[int],
        covered_days: IntArray,
    ) -> None:
        intervals = row_count / MAX_CONTROL_COUNT, len(labels.fraud_ids) / MAX_FRAUD_COUNT
        self._rates, self._labels = 1 / np.maximum(1, intervals), labels
        self._resent_days, self.covered_days = resent_days, covered_days
        self._parts: list[Sample] = []

    def add_cards(self, rows: Rows, history: Rows) -> None:
        """`rows` has all rows of its cards. Only a day's resent rows train, or only the others."""
        labels = self._labels.find_frauds(rows)
        rates, card_rows = self._rates[labels.view(np.uint8)], history[rows["has_card"]]
        is_kept = rows["id"] % 2**32 < rates * 2**32
        is_kept &= find_resent_rows(rows) == np.isin(compute_event_days(rows), self._resent_days)
        arguments = card_rows, self.covered_days, MAX_TRAINED_CARD_ROW_COUNT
        features = compute_history(history[is_kept], *arguments)
        indexes = np.flatnonzero(is_kept)[is_complete := ~np.isnan(features[:, 0])]
        part = rows[indexes], features[is_complete], labels[indexes], 1 / rates[indexes]
        self._parts.append(Sample(*part))

    def take_sample(self) -> Sample:
        parts, self._parts = self._parts, []
        sample = Sample._make(map(np.concatenate, zip(*parts, strict=True)))
        indexes = select_copies(sample.rows, self._resent_days, is_by_card=False)
        return Sample._make(column[indexes] for column in sample)


def _find_categories(known_keys: IntArray, keys: IntArray) -> IntArray:
    """Return indexes into `known_keys`, whose last entry stands for all keys that it lacks."""
    indexes = known_keys.searchsorted(keys)
    return np.where(known_keys[indexes] == keys, indexes, len(known_keys) - 1)


def _split_by_time(rows: Rows) -> list[IntArray]:
    """Return the indexes of consecutive parts, whose starts depend on no later row.

    The last part is empty, so that all rows precede it.
    """
    ends = [MIN_CATEGORY_ROW_COUNT]
    while ends[-1] < len(rows):
        ends.append(ends[-1] + round(STATISTICS_GROWTH * ends[-1]))
    return np.split(rows["time_s"].argsort(kind="stable"), ends)


def _list_clusters(frauds: Rows, merchant_field: int) -> list[IntArray]:
    merchant_days = compute_event_days(frauds) * 2**16 + frauds["indexes"][:, merchant_field]
    return [(frauds["key"] >> 24).astype(np.int64), merchant_days]


def _rank_in_clusters(sample: Sample, merchant_field: int) -> IntArray:
    """Return for each fraud the number of earlier ones in its card or merchant's day, else 0."""
    ranks, indexes = np.zeros(len(sample.rows), int), np.flatnonzero(sample.labels)
    for clusters in _list_clusters(frauds := sample.rows[indexes], merchant_field):
        clusters = clusters[order := np.lexsort((frauds["time_s"], clusters))]
        np.maximum.at(
            ranks, indexes[order], np.arange(len(order)) - clusters.searchsorted(clusters)
        )
    return ranks


def _limit_clusters(sample: Sample, merchant_field: int) -> Float64Array:
    """Return weights under which no flood decides the trees."""
    weights, sizes = sample.weights.copy(), np.ones(sample.labels.sum())
    for clusters in _list_clusters(sample.rows[sample.labels], merchant_field):
        _, indexes, counts = np.unique(clusters, return_inverse=True, return_counts=True)
        sizes = np.maximum(sizes, counts[indexes] / MAX_CLUSTER_FRAUD_COUNT)
    weights[sample.labels] /= sizes
    return weights


def _fit_offsets(
    logits: Float64Array,
    groupings: list[tuple[IntArray, float]],
    labels: BoolArray,
    weights: Float64Array,
) -> Iterator[None]:
    """Add to `logits` a term for each group of each grouping, which comes with its ridge."""
    terms = [np.zeros(groups.max() + 1) for groups, _ in groupings]
    for (groups, ridge), group_terms in OFFSET_STEP_COUNT * list(
        zip(groupings, terms, strict=True)
    ):
        probabilities = compute_probabilities(logits)
        errors = np.bincount(groups, weights * (labels - probabilities)) - ridge * group_terms
        curvatures = np.bincount(groups, weights * probabilities * (1 - probabilities)) + ridge
        group_terms += (steps := (errors / curvatures).clip(-1, 1))
        logits += steps[groups]
        yield


def fit_trees(
    sampler: Sampler, table: FeatureTable, frauds: MerchantFrauds
) -> Generator[None, None, Fit | None]:
    """Fit what the fields' own terms leave unexplained. Return None if rows are too few.

    The offsets stand in for the local model, whose weights depend on the time of the fit. In place
    of its merchant terms and its level, they have terms for the frauds that were known at each
    row's time, and for its period. The bins of each field's feature get terms with only
    OFFSET_RIDGE, since the trees would add again whatever the local model shrinks less.
    """
    sample = sampler.take_sample()
    if has_cards := bool(sample.rows["has_card"].sum() > MIN_CARD_SHARE * len(sample.rows)):
        sample = Sample._make(column[sample.rows["has_card"]] for column in sample)
    else:
        sample.history[:] = np.nan
    rows, labels, merchant_field = sample.rows, sample.labels, table.merchant_field
    periods = rows["time_s"].argsort(kind="stable").argsort() * PERIOD_COUNT // max(1, len(rows))
    # The frauds of one card must share a fold. Without card ids, only their times group them.
    folds = ((rows["key"] >> 24).astype(np.int64) if has_cards else periods) % FOLD_COUNT
    is_balanced = np.bincount(2 * folds + labels, minlength=2 * FOLD_COUNT).all()
    if not is_balanced or min(labels.sum(), (~labels).sum()) < MIN_FRAUD_COUNT:
        return None
    weights, indexes = _limit_clusters(sample, merchant_field), rows["indexes"]
    yield
    values, statistics = table.create_training_columns(sample, sampler.covered_days, frauds)
    yield
    edges = find_edges(values, np.where(labels, 1 / labels.sum(), 1 / (~labels).sum()))
    yield
    bins = find_bins(values, edges)
    offset_bins = np.delete(bins, np.s_[table.field_count : -MERCHANT_FEATURE_COUNT], 1)
    context = 2 * periods + find_resent_rows(rows), *offset_bins.T // 4
    fields = np.delete(indexes, [0, merchant_field], 1).T.astype(int)
    groupings = [*((x, OFFSET_RIDGE) for x in context), *((x, FIELD_RIDGE) for x in fields)]
    offsets = np.full(len(rows), np.log(weights @ labels / weights.sum()))
    yield from _fit_offsets(offsets, groupings, labels, weights)
    held_logits, parts = offsets.copy(), []
    for is_held in (folds == fold for fold in range(FOLD_COUNT)):
        parts.append((yield from boost_trees(bins, labels, weights, offsets, is_held)))
        held_logits[is_held] = add_trees(bins[is_held], parts[-1], offsets[is_held])
    trees = np.concatenate(parts)
    trees["leaf"] /= FOLD_COUNT
    yield
    # The trees rate new frauds lower than their own, so those that were held out set the level.
    logits = np.where(labels, held_logits, add_trees(bins, trees, offsets))
    first_logit = logits[0]
    yield from _fit_offsets(logits, [(0 * periods, OFFSET_RIDGE)], labels, weights)
    trees["leaf"][:1] += logits[0] - first_logit
    is_required = np.isnan(rows["values"]).mean(0) < MIN_MISSING_SHARE
    day_counts = count_covered_days(rows, sampler.covered_days)
    return Fit(
        table.layout,
        float(np.sort(day_counts)[len(rows) // 2]) / 2 if has_cards else None,
        round(sample.weights.sum()),
        round(sample.weights[labels].sum()),
        *(x.tobytes() for x in (*statistics, edges, trees, is_required)),
    )
