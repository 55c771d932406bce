"""Turns transactions and fraud reports into weighted labelled rows, by case-control sampling.

Transactions enter a sample of fixed size. Each report is trained on together with *controls*:
sampled transactions from about the time of its own, weighted to stand for as many transactions as
hold one fraud. So neither the delay, the arrival pattern nor the completeness of the reports moves
the scores, and no transaction is ever looked up. Positions and delays are counted in transactions.
"""

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray, ByteArray, Float32Array, Float64Array, IndexArray
from meshwell.features import LabelCode

SAMPLE_CAPACITY, THINNED_COUNT = 32_768, 24_576
CONTROL_COUNT = 48  # per report
MIN_WINDOW_RADIUS, MAX_WINDOW_RADIUS = 256, 12_288  # in sampled rows
# The sample thins with age, by a factor of e in this many mean delays of the reports.
RETENTION_DELAYS = 2.0
DELAY_WINDOW_REPORTS, EXPOSURE_WINDOW_REPORTS = 1_000, 30
RATE_WINDOW_RETENTIONS = 5.0
# The share of the frauds in that window whose reports have arrived, in the steady state.
MATURE_SHARE = 1 / (1 + 1 / (RATE_WINDOW_RETENTIONS * RETENTION_DELAYS))
# Reports wait for transactions to contrast them with, as when a report file is loaded first.
MIN_TRANSACTIONS_PER_REPORT, MAX_WAITING_REPORT_COUNT = 4, 100_000
MAX_REPORT_LEAD_S = 60.0
# A control may itself be a fraud, so its weight is reduced by its score, down to this share.
MIN_LEGITIMATE_SHARE = 0.2
CLOCK_CHANGE_RATIO = 0.1  # of a field's changes between consecutive rows, and between distant rows
MIN_CLOCK_CHANGES, MAX_REPORTS_PER_CLOCK_CHANGE, CLOCK_CHECK_GROWTH = 72, 5, 1.25

# Returns the local model's and the snapshot's probability for each row.
ScoreRows = Callable[[IndexArray], Float64Array]


class WeightedRows(NamedTuple):
    indexes: IndexArray
    labels: ByteArray
    weights: Float32Array
    loss_weights: Float32Array


class SampleCounts(msgspec.Struct):
    transaction_count: int = 0
    report_count: int = 0
    mean_delay: float = 0.0
    delay_count: int = 0
    clock_check_position: int = 0
    clock_change_counts: list[float] = []  # by field; infinite unless it follows the clock


class ReportedRate(msgspec.Struct):
    """Sums over recent transactions and their reports. They decay with the transaction's age."""

    transaction_count: float = 0.0
    report_count: float = 0.0
    labelled_fraud_count: float = 0.0
    # A report's exposure is the number of transactions in which the snapshot expects one fraud.
    exposure_sum: float = 0.0
    latest_exposure: float = 0.0

    def add_transactions(self, count: float, labelled_fraud_count: float, window: float) -> None:
        retention = math.exp(-count / window)
        self.transaction_count = retention * self.transaction_count + count
        self.labelled_fraud_count = retention * self.labelled_fraud_count + labelled_fraud_count
        self.report_count *= retention
        self.exposure_sum *= retention

    def add_report(self, weight: float, exposure: float) -> None:
        window = min(self.report_count + 1, EXPOSURE_WINDOW_REPORTS)
        self.latest_exposure += (exposure - self.latest_exposure) / window
        self.report_count = max(0.0, self.report_count + weight)
        self.exposure_sum += weight * exposure

    def estimate_excess(self) -> float:
        """Return a lower bound on the reported fraud rate over the snapshot's, and at least 1.

        Fewer reports than the snapshot expects are taken to be late or incomplete. `exposure_sum`
        is too high if the snapshot has risen, and `latest_exposure` if fraud has fallen.
        """
        exposure = min(self.exposure_sum, self.report_count * self.latest_exposure)
        exposure += self.labelled_fraud_count * self.latest_exposure * MATURE_SHARE
        confidence = 1 - 1 / math.sqrt(self.report_count + self.labelled_fraud_count + 1)
        return max(1.0, confidence * exposure / (MATURE_SHARE * self.transaction_count))


class SampleState(msgspec.Struct, frozen=True):
    field_count: int
    counts: SampleCounts = msgspec.field(default_factory=SampleCounts)
    rate: ReportedRate = msgspec.field(default_factory=ReportedRate)
    rows: bytes = b""
    waiting_reports: bytes = b""


class ControlSampler:
    def __init__(self, state: SampleState) -> None:
        self._counts, self._rate = state.counts, state.rate
        common = [("indexes", "<u2", (state.field_count,)), ("time", "<f8")]
        sampled = [("position", "<i8"), ("weight", "<f4"), ("importance", "<f4")]
        rows = np.frombuffer(state.rows, np.dtype([*common, *sampled], align=True))
        self._buffer = np.zeros(SAMPLE_CAPACITY, rows.dtype)
        self._buffer[: len(rows)] = rows
        self._rows = self._buffer[: len(rows)]
        self._sorted_count = 0
        self._waiting = np.frombuffer(state.waiting_reports, [*common, ("label", "u1")])

    @property
    def is_empty(self) -> bool:
        return len(self._rows) == 0

    def get_state(self) -> SampleState:
        field_count = self._rows["indexes"].shape[1]
        return SampleState(
            field_count, self._counts, self._rate, self._rows.tobytes(), self._waiting.tobytes()
        )

    def count_rows(self, row_count: float, labelled_fraud_count: float) -> None:
        """Add rows to the member's own fraud rate."""
        window = RATE_WINDOW_RETENTIONS * self._get_retention()
        self._rate.add_transactions(row_count, labelled_fraud_count, window)

    def add_transactions(self, indexes: IndexArray, times: Float64Array, score: ScoreRows) -> None:
        counts = self._counts
        self.count_rows(len(indexes), 0)
        while len(indexes):
            added = self._buffer[len(self._rows) :][: len(indexes)]
            added["indexes"], indexes = indexes[: len(added)], indexes[len(added) :]
            added["time"], times = times[: len(added)], times[len(added) :]
            added["position"], added["weight"] = counts.transaction_count, 1
            counts.transaction_count += len(added)
            self._rows = self._buffer[: len(self._rows) + len(added)]
            if len(self._rows) == SAMPLE_CAPACITY:
                self._thin_sample(score)

    def add_reports(self, indexes: IndexArray, times: Float64Array, labels: ByteArray) -> None:
        reports = np.empty(len(labels), self._waiting.dtype)
        reports["indexes"], reports["time"], reports["label"] = indexes, times, labels
        self._waiting = np.concatenate([self._waiting, reports])[-MAX_WAITING_REPORT_COUNT:]

    def take_rows(self, max_report_count: int, score: ScoreRows) -> WeightedRows | None:
        """Return the oldest waiting reports, each in the middle of its controls."""
        reports = self._take_reports(max_report_count)
        if (count := len(reports)) == 0:
            return None
        is_retraction = reports["label"] == LabelCode.RETRACTION
        signs = np.where(is_retraction, -1, 1)
        times = self._rows["time"]
        is_inside = (times[0] <= reports["time"]) & (reports["time"] <= times[-1])
        controls = self._draw_controls(reports, is_inside)
        scores = score(controls["indexes"].reshape(controls.size, -1))
        local_scores, snapshot_scores = scores.reshape(2, *controls.shape)
        expected_counts = np.sum(controls["weight"] * snapshot_scores, axis=1)
        exposures = controls["weight"].sum(axis=1) / expected_counts
        self._count_reports(reports["time"], signs * is_inside, exposures)
        weights = controls["weight"] / (self._rate.estimate_excess() * expected_counts[:, None])
        # The controls of a retraction count as frauds, which undoes their gradient. With negative
        # weights, a long run of retractions would diverge.
        legitimate_shares = np.maximum(MIN_LEGITIMATE_SHARE, 1 - local_scores)
        weights *= np.where(is_retraction[:, None], local_scores, legitimate_shares)
        weights[is_retraction] /= weights[is_retraction].sum(axis=1, keepdims=True)
        labels = np.broadcast_to(is_retraction[:, None], controls.shape).astype(np.uint8)
        weights = _insert_reports(weights, signs).astype(np.float32)
        return WeightedRows(
            _insert_reports(controls["indexes"], reports["indexes"]),
            _insert_reports(labels, np.ones(count, np.uint8)),
            weights,
            weights * np.repeat(~is_retraction, CONTROL_COUNT + 1),
        )

    def _take_reports(self, max_count: int) -> NDArray[Any]:
        counts, waiting = self._counts, self._waiting
        allowed_count = (
            counts.transaction_count // MIN_TRANSACTIONS_PER_REPORT - counts.report_count
        )
        if len(waiting) == 0 or allowed_count == 0:
            return waiting[:0]
        self._sort_rows()
        is_ready = waiting["time"] <= self._rows["time"][-1] + MAX_REPORT_LEAD_S
        is_ready[np.flatnonzero(is_ready)[min(max_count, allowed_count) :]] = False
        reports, self._waiting = waiting.compress(is_ready), waiting.compress(~is_ready)
        counts.report_count += len(reports)
        return reports

    def _sort_rows(self) -> None:
        """Merge the rows that were added since the last call into the order of time."""
        times = self._rows["time"]
        if self._sorted_count < len(times):
            start = times[: self._sorted_count].searchsorted(
                times[self._sorted_count :].min(), "right"
            )
            rows = self._rows[start:]
            rows[:] = rows.take(rows["time"].argsort(kind="stable"))
            self._sorted_count = len(times)

    def _draw_controls(self, reports: NDArray[Any], is_inside: BoolArray) -> NDArray[Any]:
        """Return rows from a window around each report's time, by report and control."""
        rows, times, counts = self._rows, self._rows["time"], self._counts
        starts, ends = (
            times.searchsorted(reports["time"]),
            times.searchsorted(reports["time"], "right"),
        )
        radii = np.minimum(starts, len(rows) - ends).clip(MIN_WINDOW_RADIUS, MAX_WINDOW_RADIUS)
        radii[~is_inside] = len(rows)
        lows, highs = np.maximum(starts - radii, 0), np.minimum(ends + radii, len(rows))
        uniforms = np.random.default_rng(counts.report_count).random((CONTROL_COUNT, len(reports)))
        controls: NDArray[Any] = rows.take((lows + uniforms * (highs - lows)).astype(int).T)
        is_clock = self._find_clock_fields((highs - lows) / len(rows))
        np.copyto(controls["indexes"], reports["indexes"][:, None], where=is_clock[:, None])
        return controls

    def _count_reports(
        self, times: Float64Array, signs: NDArray[Any], exposures: Float64Array
    ) -> None:
        """A sign is 0 if the report's transaction is outside the sample's period."""
        counts, rows = self._counts, self._rows
        delays = counts.transaction_count - rows["position"][rows["time"][:-1].searchsorted(times)]
        for delay, sign, exposure in np.transpose([delays, signs, exposures]).tolist():
            window = RATE_WINDOW_RETENTIONS * self._get_retention()
            self._rate.add_report(sign * math.exp(-delay / window), exposure)
            if sign:
                counts.delay_count = min(counts.delay_count + 1, DELAY_WINDOW_REPORTS)
                counts.mean_delay += (delay - counts.mean_delay) / counts.delay_count

    def _find_clock_fields(self, window_shares: Float64Array) -> BoolArray:
        """Return by report the fields, such as the hour, that follow the clock too slowly to learn.

        Consecutive reports then share a value that their controls lack. Unless the controls take
        it over, whichever hour is being reported seems to be all fraud.
        """
        counts, indexes = self._counts, self._rows["indexes"]
        if counts.transaction_count >= CLOCK_CHECK_GROWTH * counts.clock_check_position:
            near_changes = np.count_nonzero(indexes[1:] != indexes[:-1], axis=0)
            far_changes = np.count_nonzero(indexes != indexes[::-1], axis=0)
            is_clock = near_changes <= CLOCK_CHANGE_RATIO * far_changes
            counts.clock_change_counts = np.where(is_clock, near_changes, np.inf).tolist()
            counts.clock_check_position = counts.transaction_count
        change_counts = np.array(counts.clock_change_counts)
        has_many_reports = self._rate.report_count > MAX_REPORTS_PER_CLOCK_CHANGE * change_counts
        is_narrow = window_shares[:, None] * change_counts < MIN_CLOCK_CHANGES
        return np.asarray(has_many_reports | is_narrow)

    def _get_retention(self) -> float:
        if self._counts.delay_count == 0:
            return math.inf
        return RETENTION_DELAYS * self._counts.mean_delay + SAMPLE_CAPACITY

    def _thin_sample(self, score: ScoreRows) -> None:
        """Priority sampling, which favors new rows and high scores and keeps sums unbiased."""
        self._sort_rows()
        rows = self._rows
        is_new = rows["importance"] == 0
        scores = score(rows["indexes"][is_new])
        rows["importance"][is_new] = 1 + np.sum(scores / scores.mean(axis=1, keepdims=True), axis=0)
        ages = (self._counts.transaction_count - rows["position"]) / self._get_retention()
        sizes = rows["importance"] * rows["weight"] * np.exp(-ages)
        rng = np.random.default_rng(self._counts.transaction_count)
        priorities = sizes / (1 - rng.random(len(rows)))
        threshold = np.partition(priorities, ~THINNED_COUNT)[~THINNED_COUNT]
        is_kept = priorities > threshold
        kept = rows.compress(is_kept)
        kept["weight"] *= np.maximum(1, threshold / sizes[is_kept])
        self._rows = self._buffer[: len(kept)]
        self._rows[:], self._sorted_count = kept, len(kept)
        self._buffer["importance"][len(kept) :] = 0


def _insert_reports(controls: NDArray[Any], reports: NDArray[Any]) -> NDArray[Any]:
    middle = CONTROL_COUNT // 2
    rows = np.concatenate([controls[:, :middle], reports[:, None], controls[:, middle:]], axis=1)
    return rows.reshape(-1, *reports.shape[1:])
