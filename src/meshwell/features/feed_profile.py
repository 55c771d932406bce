"""Counts of the values in a member's recent transactions, to compare fraud reports with.

Fraud differs from the feed by nature. So only the marks of another export format are findings:
missing values, refunds, unused codes and coarse times in excess, and amounts in another unit.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from meshwell.features.batch import EVENT_TIME_COLUMN, EncodedBatch, PackedBatch
from meshwell.features.schema import get_row_schema
from meshwell.features.spec import FeatureSpec, Field
from meshwell.native._encoder import count_indexes, count_time_defects

MAX_SAMPLE_ROW_COUNT = 4_096  # of one batch
MAX_WHOLE_BATCH_ROW_COUNT = 1_024  # Up to it, batches are sampled, which is faster than rows.
MAX_ROW_COUNT = 2**16 - 1 - MAX_SAMPLE_ROW_COUNT  # Above it, every count is halved.
MAX_ODDS_RATIO = 30  # by which fraud may favor a missing value, a refund or an unused code
MAX_P_VALUE = 1e-3
MIN_REPORT_SHARE = 0.2
MIN_UNIT_RATIO = 25  # Minor units give 100 times the natural ratio of the amounts.
MIN_UNIT_ROW_COUNT = 10
TIME_DEFECTS = ("is missing", "is a date without a time of day", "is a whole hour")

Counts = NDArray[np.int64]


def _is_excessive(report_share: float, feed_share: float, report_count: int) -> bool:
    """Test by the Chernoff bound whether `report_share` is beyond what MAX_ODDS_RATIO allows."""
    limit = MAX_ODDS_RATIO * feed_share / (1 + (MAX_ODDS_RATIO - 1) * feed_share)
    if report_share <= max(limit, MIN_REPORT_SHARE):
        return False
    pairs = (report_share, limit), (1 - report_share, 1 - limit)
    divergence = sum(share * math.log(share / expected) for share, expected in pairs if share)
    return math.exp(-report_count * divergence) < MAX_P_VALUE


def _compute_amount(field: Field, counts: Counts, quantile: float) -> float:
    """Return the geometric center of the bucket with the quantile, or NaN for too few amounts."""
    edges = np.array(field.edges)
    totals = counts[: len(edges) + 1].cumsum()
    if totals[-1] < MIN_UNIT_ROW_COUNT:
        return math.nan
    edges = np.maximum(np.r_[edges[0] / 2, edges, 2 * edges[-1]], 0.01)
    index = np.searchsorted(totals, quantile * totals[-1])
    return math.sqrt(edges[index] * edges[index + 1])


def compute_missing_indexes(spec: FeatureSpec) -> tuple[int, ...]:
    """Return the parameters of a row in which every value is missing, without the bias."""
    schema = get_row_schema(spec, None)
    codes = np.array([[rule.compute_code(None)] for rule in schema.rules], np.uint64)
    return tuple(schema.create_batch(codes, 0, 1).indexes[0, 1:].tolist())


def _find_missing_indexes(spec: FeatureSpec) -> dict[str, int]:
    """Return, by field, the index among its parameters that a missing value has."""
    starts = np.cumsum([1, *(field.parameter_count for field in spec.fields[:-1])])
    indexes = np.array(compute_missing_indexes(spec)) - starts
    return dict(zip((field.name for field in spec.fields), indexes.tolist(), strict=True))


class FeedProfile:
    """One count per parameter, then one per time defect. The bias counts the rows."""

    def __init__(self, parameter_count: int, state: bytes = b"") -> None:
        empty_state = bytes(2 * (parameter_count + len(TIME_DEFECTS)))
        self._counts = np.frombuffer(state or empty_state, "<u2").copy()
        self._count_view = self._counts.data.cast("B").cast("H")  # cheaper to index

    @property
    def row_count(self) -> int:
        return self._count_view[0]

    def encode_state(self) -> bytes:
        return self._counts.tobytes()

    def add_rows(self, rows: PackedBatch, seed: int) -> None:
        """Count a sample of `rows` that `seed` selects. Its rate falls as the counts grow."""
        counts = self._count_view
        step = 1 + max(counts[0], rows.row_count) // MAX_SAMPLE_ROW_COUNT
        if rows.row_count > MAX_WHOLE_BATCH_ROW_COUNT:
            rows = rows.unpack_columns().select_rows(slice(seed % step, None, step)).pack_columns()
        elif seed % step:
            return
        count_indexes(counts, rows.indexes)
        defect_counts = count_time_defects(rows.transaction_times, rows.id_hashes)
        for index, count in enumerate(defect_counts, -len(TIME_DEFECTS)):
            counts[index] += count
        if counts[0] > MAX_ROW_COUNT:
            self._counts >>= 1

    def compare_times(self, reports: EncodedBatch) -> dict[str, str]:
        """Map the time's column to how it differs. An empty feed is taken to have exact times."""
        feed_counts = self._counts[-len(TIME_DEFECTS) :].tolist()
        columns = reports.transaction_times.tobytes(), reports.id_hashes.tobytes()
        counts = zip(TIME_DEFECTS, count_time_defects(*columns), feed_counts, strict=True)
        for defect, count, feed_count in counts:
            is_natural = defect == TIME_DEFECTS[-1]
            if reason := self._compare(defect, count, reports.row_count, feed_count, is_natural):
                return {EVENT_TIME_COLUMN: reason}
        return {}

    def compare_features(self, spec: FeatureSpec, reports: EncodedBatch) -> dict[str, str]:
        """Map each column that has a mark of another export format to a description of it."""
        missing_indexes, differences = _find_missing_indexes(spec), {}
        for field, counts, feed_counts in self._list_counts(spec, reports):
            reasons = self._compare_field(field, counts, feed_counts, missing_indexes[field.name])
            if reason := next(filter(None, reasons), None):
                differences[field.name] = reason
        return differences

    def _list_counts(
        self, spec: FeatureSpec, reports: EncodedBatch
    ) -> Iterator[tuple[Field, Counts, Counts]]:
        """Skip each cross whose columns all have their own fields."""
        counts, stop = np.bincount(reports.indexes.ravel(), minlength=spec.parameter_count), 1
        for field in spec.fields:
            start, stop = stop, stop + field.parameter_count
            if len(field.columns) == 1 or not set(field.columns) <= set(spec.field_names):
                yield field, counts[start:stop], self._counts[start:stop].astype(np.int64)

    def _compare_field(
        self, field: Field, counts: Counts, feed_counts: Counts, missing_index: int
    ) -> Iterator[str | None]:
        row_count = int(counts.sum())
        if field.format == "amount":
            yield self._compare("is negative", counts[-1], row_count, feed_counts[-1], False)
            median, feed_median = (_compute_amount(field, x, 0.5) for x in (counts, feed_counts))
            high, feed_high = (_compute_amount(field, x, 0.9) for x in (counts, feed_counts))
            if median > MIN_UNIT_RATIO * feed_median or feed_high > MIN_UNIT_RATIO * high:
                yield (
                    f"seems to have another unit: its median is about {median:.3g} in the reports "
                    f"and {feed_median:.3g} in the feed"
                )
        count, feed_count = counts[missing_index], feed_counts[missing_index]
        yield self._compare("is missing", count, row_count, feed_count)
        yield self._compare(
            "has a value", row_count - count, row_count, self.row_count - feed_count
        )
        if not field.edges and field.format != "hour":  # A young feed has not had every hour.
            is_unused = feed_counts == 0
            share = counts[is_unused].sum() / row_count
            # Good and Turing's estimate. The reports of one new merchant count as one observation.
            feed_share = (np.count_nonzero(feed_counts == 1) + 1) / (self.row_count + 1)
            if _is_excessive(share, feed_share, int(np.count_nonzero(counts))):
                yield f"has a value that the feed never had in {share:.0%} of the reports"

    def _compare(
        self, defect: str, count: int, row_count: int, feed_count: int, is_natural: bool = True
    ) -> str | None:
        """A defect that is not natural is also a finding if most reports, and few rows, have it."""
        share, feed_share = count / row_count, feed_count / max(self.row_count, 1)
        if _is_excessive(share, (feed_count + 1) / (self.row_count + 1), row_count) or (
            not is_natural and share > 0.5 > feed_share
        ):
            return f"{defect} in {share:.0%} of the reports and {feed_share:.0%} of the feed"
        return None
