"""Counts rows and frauds by period and by the score that each row got on its arrival.

The batch log has the scores, so it defines these counts. No value here may reach a peer.
"""

import math
from bisect import bisect

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from meshwell.arrays import ByteArray, Float64Array
from meshwell.features import EncodedBatch, LabelCode
from meshwell.features.transactions import remove_date_spread
from meshwell.privacy.id_memory import DAY_S
from meshwell.privacy.id_retention import SHORT_RETENTION_S

# A score code is a logit in steps of 1/16, from -12 to about 4. A row that is not evaluated has 0.
CODE_COUNT, CODES_PER_LOGIT, ZERO_LOGIT_CODE = 256, 16, 193
MAX_ROW_AGE_S = SHORT_RETENTION_S - DAY_S  # An older row may be a copy whose id has expired.
PERIOD_COUNTS = {60: 60, 3_600: 48, DAY_S: 200}  # by length in seconds; in the past, and ahead
MAX_STATEMENT_COUNT = 60_000  # Beyond it, the day with the most keeps a sample of half.
# The evaluated rows of a feed whose labels are final, and of one with card history.
MAX_UNSTORED_ROWS_PER_S, MAX_CARD_ROWS_PER_S = 15, 25
LABEL_DELAYS_UNTIL_MATURE = 3
ROWS, FRAUDS = 0, 1
LABEL_TIME_S = -1.0  # so that every report and retraction outranks a label
FRAUD_CODES = LabelCode.FRAUD, LabelCode.FRAUD_REPORT

Counts = NDArray[np.int64]  # indexed by ROWS or FRAUDS, and then by score code
Statement = tuple[float, int, int, int]  # its time and label code; the row's time and score code


class DayStatements(msgspec.Struct, array_like=True):
    """The standing statement about each id of one day that was ever fraudulent or retracted."""

    statements: dict[int, Statement] = {}
    id_interval: int = 1  # Only id hashes that it divides are kept, with this weight.


class QualityState(msgspec.Struct, frozen=True, array_like=True):
    periods: dict[int, dict[int, list[list[int]]]] = {}  # by length and by start
    days: dict[int, DayStatements] = {}  # by start
    has_late_labels: bool = False


def is_batch_sampled(producer_id: str, sequence: int, interval: int) -> bool:
    """Select one of each `interval` sequences, at an offset that no period of a feed can match."""
    block_index, offset = divmod(sequence, interval)
    return xxh3_64_intdigest(producer_id.encode(), block_index) % interval == offset


def find_evaluated_rows(rows: EncodedBatch, wall_s: float) -> NDArray[np.bool_]:
    """Return which rows the learner would recognize if it had already trained on them."""
    ages_s = wall_s - rows.transaction_times
    return np.asarray((ages_s <= MAX_ROW_AGE_S) & (ages_s >= -DAY_S) & (rows.id_hashes != 0))


def encode_scores(logits: Float64Array) -> ByteArray:
    codes = logits * CODES_PER_LOGIT + ZERO_LOGIT_CODE
    return codes.clip(1, CODE_COUNT - 1).astype(np.uint8)


class QualityCounts:
    def __init__(self, state: QualityState) -> None:
        self.periods: dict[int, dict[int, Counts]] = {
            length_s: {
                start_s: np.array(x) for start_s, x in state.periods.get(length_s, {}).items()
            }
            for length_s in PERIOD_COUNTS
        }
        self.days, self.has_late_labels = dict(state.days), state.has_late_labels

    def add_rows(
        self,
        rows: EncodedBatch,
        training_labels: bytes,
        logged_codes: bytes,
        stored_codes: bytes,
        arrival_s: float = math.inf,
    ) -> None:
        """A new row has its logged score code. Its label is final if the join stores no code."""
        labels, scores, stored_scores = (
            np.frombuffer(data or bytes(rows.row_count), np.uint8)
            for data in (training_labels, logged_codes, stored_codes)
        )
        scores = scores * (labels <= LabelCode.TRANSACTION)
        times_s = rows.transaction_times
        if len(indexes := scores.nonzero()[0]):
            self._add_counts(ROWS, times_s[indexes].astype(int), scores[indexes], 1, arrival_s)
            self.has_late_labels |= bool(rows.labels[0] == LabelCode.TRANSACTION)
        if len(
            indexes := ((rows.labels == LabelCode.FRAUD) & (scores > stored_scores)).nonzero()[0]
        ):
            self._add_counts(FRAUDS, times_s[indexes].astype(int), scores[indexes], 1)
        is_stated = (stored_scores > 0) & (rows.labels != LabelCode.TRANSACTION)
        is_stated &= (rows.labels != LabelCode.LEGITIMATE) | (scores == 0)
        if is_stated.any():
            self._add_statements(rows.select_rows(is_stated), stored_scores[is_stated])

    def create_checkpoint(self) -> QualityState:
        periods = {
            length_s: {start_s: counts.tolist() for start_s, counts in periods.items()}
            for length_s, periods in self.periods.items()
        }
        days = {x: DayStatements(y.statements.copy(), y.id_interval) for x, y in self.days.items()}
        return QualityState(periods, days, self.has_late_labels)

    def _add_statements(self, rows: EncodedBatch, scores: ByteArray) -> None:
        """Of reports and retractions, the later stands, and on a tie the retraction."""
        is_report = bool(rows.labels[0] >= LabelCode.FRAUD_REPORT)
        self.has_late_labels |= is_report
        stated_s = np.full(rows.row_count, LABEL_TIME_S)
        if is_report:
            stated_s = np.fmax(remove_date_spread(rows.event_times, rows.id_hashes), 0)
        columns = stated_s, rows.labels, rows.transaction_times.astype(int), scores
        changes: list[tuple[Statement, int]] = []
        for id_hash, new in zip(
            rows.id_hashes.tolist(), zip(*(x.tolist() for x in columns), strict=True), strict=True
        ):
            day = self.days.get(new[2] // DAY_S * DAY_S)
            if day is None or id_hash % day.id_interval:
                continue
            if old := day.statements.get(id_hash):
                if old[0] != LABEL_TIME_S and new[:2] <= old[:2]:
                    continue
                changes.append((old, -day.id_interval))
            if old or new[1] != LabelCode.LEGITIMATE:
                day.statements[id_hash] = new
                changes.append((new, day.id_interval))
        while sum(len(day.statements) for day in self.days.values()) > MAX_STATEMENT_COUNT:
            day = max(self.days.values(), key=lambda day: len(day.statements))
            weight, old_statements = day.id_interval, day.statements
            day.id_interval *= 2
            day.statements = {x: y for x, y in old_statements.items() if not x % day.id_interval}
            changes += [
                (statement, weight if id_hash in day.statements else -weight)
                for id_hash, statement in old_statements.items()
            ]
        if frauds := [(*x[2:], weight) for x, weight in changes if x[1] in FRAUD_CODES]:
            self._add_counts(FRAUDS, *np.array(frauds).T)

    def _add_counts(
        self,
        kind: int,
        times_s: Counts,
        scores: ByteArray | Counts,
        weights: Counts | int,
        now_s: float = math.inf,
    ) -> None:
        for length_s, periods in self.periods.items():
            starts_s = times_s // length_s * length_s
            unique_starts_s = set(starts_s.tolist())
            if kind == ROWS and not unique_starts_s <= periods.keys():
                self._keep_newest_periods(length_s, unique_starts_s, now_s)
            for start_s in unique_starts_s & periods.keys():
                counts = np.bincount(scores, (starts_s == start_s) * weights, CODE_COUNT)
                periods[start_s][kind] += counts.astype(int)

    def _keep_newest_periods(self, length_s: int, starts_s: set[int], now_s: float) -> None:
        """Periods that start after `now_s` have their own limit, and displace no others."""
        periods, count = self.periods[length_s], PERIOD_COUNTS[length_s]
        end = bisect(sorted_starts_s := sorted(starts_s.union(periods)), now_s)
        kept_starts_s = set(sorted_starts_s[max(0, end - count) : end + count])
        for start_s in periods.keys() - kept_starts_s:
            del periods[start_s]
        for start_s in sorted(kept_starts_s - periods.keys()):
            periods[start_s] = np.zeros((2, CODE_COUNT), int)
        if length_s == DAY_S:
            self.days = {x: self.days.get(x) or DayStatements() for x in periods}
