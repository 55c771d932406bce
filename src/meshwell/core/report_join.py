"""Joins each fraud report and retraction with the transaction that has its id.

A report that has no transaction waits here. Like the store, the waiting reports follow from the
batch log. Whether a report is shared, and with which features, depends only on rows with its id,
the clocks and the settings.
"""

import math
from collections.abc import Callable, Sequence
from itertools import chain, compress, islice, repeat
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.arrays import BoolArray, IntArray
from meshwell.core.copy_sources import UNLABELLED, ControlCounts
from meshwell.features import EncodedBatch, LabelCode, PackedBatch
from meshwell.features.batch import EarlierIdHash
from meshwell.native._rows import find_time_range
from meshwell.privacy.id_memory import DAY_S, MAX_DAY
from meshwell.privacy.id_retention import LONG_RETENTION_S, SHORT_RETENTION_S
from meshwell.privacy.id_rules import CLAIMS_LOST, NOT_TRAINED, TRANSACTION_CLAIMED, RowGroup
from meshwell.privacy.later_instants import (
    compute_instant_offsets_s,
    count_missed_instants,
    select_instants,
)
from meshwell.privacy.ledger_record import MAX_FUTURE_S
from meshwell.privacy.scheduler import TimedBatch
from meshwell.storage.key_segments import KeyArray
from meshwell.storage.records import Count, UnixTime
from meshwell.storage.segments import SegmentDirectory, SegmentTask
from meshwell.storage.transaction_segments import Rows
from meshwell.storage.transaction_store import Search, TransactionStore, TransactionStoreState

MAX_WAITING_REPORT_COUNT = 200_000  # Beyond it, batches are refused. No report is evicted.
MAX_RELEASED_ID_COUNT = 10_000  # of one commit, whose records are made on the event loop
MISSED_TIME_S = 1.0  # The scheduler fences a report of so old a transaction, even if unfenced.
# The `instant_index` of a transaction that was unfenced, and of one that was late or fenced.
RANDOM_INSTANT, NO_INSTANT = 254, 255
TRANSACTION = LabelCode.TRANSACTION.value


class Report(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A report or retraction, without the columns that its transaction supplies."""

    id_hash: int
    reported_at_s: UnixTime | None
    label: int
    is_local_only: bool
    arrival_day: Count
    earlier_id_hash: int = 0  # as in `EarlierIdHash`
    declaration_id: str = ""  # that covered it on arrival. It ends with the process.
    is_resent: bool = False  # whether its producer declared it a copy

    @property
    def content(self) -> tuple[float | None, int, bool]:
        """Equal for a report and its resent copy."""
        return self.reported_at_s, self.label, self.is_local_only


class JoinState(msgspec.Struct, frozen=True, array_like=True):
    # Earlier transactions may have been shared without being stored. None means now, as in the
    # checkpoint of a release that had no store.
    store_start_s: UnixTime | None = None
    store: TransactionStoreState = TransactionStoreState()
    waiting_reports: list[Report] = []
    arrived_transactions: dict[int, bytes] = {}  # by id hash, stored rows that reports wait for
    control_counts: dict[int, int] = {}  # of `ControlCounts`


NEW_JOIN_STATE = JoinState(store_start_s=0.0)


class JoinResult(NamedTuple):
    """`rows` has the indexes and times of its transactions. An untimed one's is -`arrival_s`."""

    rows: PackedBatch
    own_times: bytes  # the transactions' times for the scheduler, in which a missing one is NaN
    transaction_instants: bytes  # as in `TimedBatch`
    # For a producer's batch, the reports that have no transaction. Otherwise, those of `rows`.
    reports: list[Report]
    scores: bytes  # of the transactions of `rows`


class StoredRows(NamedTuple):
    rows: PackedBatch  # with the features and times that stand for their ids
    training_labels: bytes  # NOT_TRAINED also for a stored row whose id has expired
    # Those that entered the store, and whose ids the local model may have with other features.
    replacements: EncodedBatch | None
    scores: bytes = b""  # that the store has for these ids


def get_day(time_s: float) -> int:
    return int(min(max(time_s / DAY_S, 1), MAX_DAY))


def _join_rows(
    statements: EncodedBatch,
    transactions: Rows,
    earlier_id_hashes: Sequence[int],
    reports: list[Report],
) -> JoinResult:
    """`transactions` has the stored row of each of `statements`, or its own without an id."""
    times_s, counts = transactions["time_s"], transactions["instant_index"]
    has_instant = (counts < RANDOM_INSTANT) & (times_s >= 0) & (statements.id_hashes != 0)
    offsets_s = compute_instant_offsets_s(counts, statements.id_hashes)
    rows = EncodedBatch(
        transactions["indexes"],
        statements.labels,
        statements.id_hashes,
        statements.event_times,
        times_s,
    )
    hashes = {i: EarlierIdHash(value, False) for i, value in enumerate(earlier_id_hashes) if value}
    return JoinResult(
        replace(rows.pack_columns(), earlier_id_hashes=hashes),
        np.select([counts == NO_INSTANT, times_s >= 0], [MISSED_TIME_S, times_s], np.nan).tobytes(),
        np.where(has_instant, times_s + offsets_s, np.nan).tobytes(),
        reports,
        transactions["score"].tobytes(),
    )


def _list_earlier_id_hashes(reports: PackedBatch) -> list[int]:
    hashes = reports.earlier_id_hashes or {}
    return [hashes[index].value if index in hashes else 0 for index in range(reports.row_count)]


def _copy_first_rows(batch: EncodedBatch, first_rows: Rows, is_repeated: BoolArray) -> EncodedBatch:
    indexes = np.where(is_repeated[:, None], first_rows["indexes"], batch.indexes)
    is_timed = is_repeated & (first_rows["time_s"] >= 0)
    times_s = np.where(is_timed, first_rows["time_s"], batch.transaction_times)
    return EncodedBatch(indexes, batch.labels, batch.id_hashes, times_s, times_s)


class ReportJoin:
    def __init__(
        self,
        state: JoinState,
        directory: SegmentDirectory,
        field_count: int,
        create_segment_id: Callable[[], int],
        horizon_day_count: int,
        has_late_reports: bool,
        wall_s: float,
    ) -> None:
        self.store = TransactionStore(state.store, directory, field_count, create_segment_id)
        self._horizon_day_count, self._has_late_reports = horizon_day_count, has_late_reports
        self._store_start_s = wall_s if state.store_start_s is None else state.store_start_s
        self.dtype = self.store.dtype
        self._first_day = 1  # Rows that arrived earlier have expired.
        self._waiting: dict[int, dict[object, Report]] = {}  # by id hash and by content
        self._waiting_count = 0
        self._arrived_transactions = dict(state.arrived_transactions)
        self._control_counts = ControlCounts(state.control_counts)
        self.add_waiting_reports(state.waiting_reports)

    @property
    def unmatched_id_count(self) -> int:
        return len(self._waiting)

    @property
    def has_released_reports(self) -> bool:
        return bool(self._arrived_transactions)

    @property
    def is_release_split(self) -> bool:
        """Whether `list_released_reports` omits some. No batch may overtake those."""
        return len(self._arrived_transactions) > MAX_RELEASED_ID_COUNT

    def advance_time(self, expiry_limit_s: float) -> None:
        """Expire the transactions and reports that arrived a horizon before `expiry_limit_s`."""
        if (first_day := get_day(expiry_limit_s) - self._horizon_day_count) > self._first_day:
            self._first_day = first_day
            self.remove_waiting_reports(
                [
                    report
                    for report in self._list_waiting_reports()
                    if report.arrival_day < first_day
                    and report.id_hash not in self._arrived_transactions
                ]
            )

    def is_stored(self, rows: PackedBatch) -> bool:
        return self._count_stored_days(rows) > 0

    def compute_id_times(self, rows: PackedBatch, share_times: bytes, arrival_s: float) -> bytes:
        """Return `TimedBatch.id_times`, so that a resend counts once until the horizon.

        A search of the store does that for a row with a time, but for no report.
        """
        _, latest_s, has_nan = find_time_range(rows.transaction_times)
        is_reports = rows.labels[:1] > bytes([TRANSACTION])
        has_untimed_rows = has_nan or latest_s > arrival_s + MAX_FUTURE_S
        if not ((is_reports or has_untimed_rows) and any(rows.id_hashes)):
            return b""
        is_long = is_reports or (self._has_late_reports and rows.labels[0] != TRANSACTION)
        retention_s = LONG_RETENTION_S if is_long else SHORT_RETENTION_S
        start_s = arrival_s + self._count_stored_days(rows) * DAY_S - retention_s
        is_timed = np.frombuffer(rows.transaction_times) <= arrival_s + MAX_FUTURE_S
        times_s = np.frombuffer(share_times)
        return np.where(is_reports | ~is_timed, np.fmax(times_s, start_s), times_s).tobytes()

    def _count_stored_days(self, rows: PackedBatch) -> int:
        if self._has_late_reports or rows.labels[0] >= TRANSACTION:
            return self._horizon_day_count
        # Without a store, reports had counted for as long as the ids were remembered.
        return min(self._horizon_day_count, SHORT_RETENTION_S // DAY_S) * (self._store_start_s > 0)

    def is_lookup_needed(self, rows: PackedBatch) -> bool:
        return self.is_stored(rows) or not self.store.is_empty

    def create_rows(self, rows: PackedBatch, arrival_s: float, scores: bytes = b"") -> Rows:
        """Return transactions or labelled rows in the form of the store."""
        batch = rows.unpack_columns()
        times_s = batch.transaction_times
        times_s = np.where(times_s <= arrival_s + MAX_FUTURE_S, times_s, -arrival_s)
        day = get_day(arrival_s)
        if day_count := self._count_stored_days(rows):  # An earlier day expires sooner.
            day = max(1, day + day_count - self._horizon_day_count)
        stored = self.store.create_rows(batch.id_hashes, times_s, batch.indexes, day)
        stored["source"] = batch.labels != TRANSACTION  # UNLABELLED or LABELLED
        if scores and self.is_stored(rows):
            stored["score"] = np.frombuffer(scores, np.uint8)
        return stored

    def find_rows(self, id_hashes: KeyArray, last_day: int) -> Rows:
        """As `TransactionStore.find_rows`, with the day 0 for an expired row."""
        rows = self.store.find_rows(id_hashes, last_day)
        rows["day"] *= rows["day"] >= self._first_day
        return rows

    def start_batch(self, rows: PackedBatch, arrival_s: float, copy_indexes: IntArray) -> None:
        """Call with a whole batch that `is_stored`, before `add_transactions` gets any part.

        The store has the ids of the rows at `copy_indexes`.
        """
        labels, times_s = (
            np.frombuffer(rows.labels, np.uint8),
            np.frombuffer(rows.transaction_times),
        )
        self._control_counts.add_batch(labels, times_s, arrival_s + MAX_FUTURE_S, copy_indexes)

    def add_transactions(
        self,
        rows: PackedBatch,
        training_labels: bytes,
        groups: bytes,
        record: TimedBatch,
        first_rows: Rows | None,
        scores: bytes = b"",
        flags: bytes = b"",
    ) -> StoredRows:
        """Store the rows of a durable batch of transactions or labelled rows that the store lacks.

        `groups` has each row's `RowGroup`, and `first_rows` the stored row with its id or day 0.
        `flags` are those that the ids had. Without `first_rows`, only the rows whose
        `training_labels` show a new id are stored.
        """
        if first_rows is None and not (self.is_stored(rows) or self._waiting):
            return StoredRows(rows, training_labels, None)
        batch, stored_rows = rows.unpack_columns(), self.create_rows(rows, record.arrival_s, scores)
        times_s = stored_rows["time_s"]
        # Unless this disk schedules the id, another disk may share it as a labelled row.
        share_times_s, passed_times_s = np.frombuffer(record.share_times), record.passed_times_s
        is_timely = share_times_s > passed_times_s[1]
        if not (is_timely & (is_own_time := share_times_s == times_s)).all():
            instants_s = select_instants(share_times_s, batch.id_hashes, passed_times_s)
            is_timely = instants_s > passed_times_s[1]
            counts = count_missed_instants(instants_s - share_times_s, batch.id_hashes)
            # Only its claim shows that a release without a store has scheduled a transaction.
            claims = np.frombuffer(flags or bytes(rows.row_count), np.uint8)
            was_claimed = claims & (TRANSACTION_CLAIMED | CLAIMS_LOST) == TRANSACTION_CLAIMED
            was_claimed &= (times_s >= 0) & (times_s <= self._store_start_s)
            stored_rows["instant_index"] = np.select(
                [was_claimed & (batch.labels == TRANSACTION), ~is_timely, is_own_time],
                [0, NO_INSTANT, counts],
                RANDOM_INSTANT,
            )
        is_new = np.frombuffer(training_labels, np.uint8) <= TRANSACTION
        stored_rows["score"] *= is_new
        if first_rows is not None:  # A copy that replaces a row keeps its score.
            np.copyto(stored_rows["score"], first_rows["score"], where=first_rows["day"] > 0)
        scores = stored_rows["score"].tobytes()
        self._control_counts.mark_rows_without_controls(stored_rows)
        is_absent = is_new if first_rows is None else first_rows["day"] == 0
        # A fenced row gives way to the copy that is shared, whose report is shared too.
        is_first_claim = is_timely & (np.frombuffer(groups, np.uint8) <= RowGroup.LATE)
        is_absent = is_absent | (is_first_claim & (batch.labels == TRANSACTION))
        if first_rows is not None and not is_absent.all():
            is_absent |= self._prefer_copies(stored_rows, first_rows, ~is_absent)
        is_kept = is_absent & (batch.id_hashes != 0) & self.is_stored(rows)
        if self._waiting:
            indexes = self._release_reports(batch.id_hashes.tolist(), stored_rows)
            is_kept[indexes] = is_absent[indexes] | (first_rows is None)
        self.store.add_rows(stored_rows if is_kept.all() else stored_rows.compress(is_kept))
        if first_rows is None:
            return StoredRows(rows, training_labels, None, scores)
        if not is_absent.all():
            rows = _copy_first_rows(batch, first_rows, ~is_absent).pack_columns()
        expiry_s = record.expiry_limit_s - SHORT_RETENTION_S  # Ids of earlier rows may be unknown.
        if (is_trained := (first_rows["day"] > 0) & is_new & (batch.id_hashes != 0)).any():
            labels = np.frombuffer(training_labels, np.uint8)
            training_labels = np.where(is_trained, NOT_TRAINED, labels).tobytes()
        is_kept &= ~is_new | (times_s < expiry_s)
        replacements = batch.select_rows(is_kept) if is_kept.any() else None
        return StoredRows(rows, training_labels, replacements, scores)

    def _prefer_copies(self, rows: Rows, first_rows: Rows, is_copy: BoolArray) -> BoolArray:
        """Return the copies that replace their `first_rows`, whose reports are never shared.

        A labelled row has either claimed its report or no instant. The copy keeps the stored row's
        day and gets no instant, so the choice changes neither its expiry nor what is shared.
        """
        is_local = (first_rows["instant_index"] == NO_INSTANT) | (
            first_rows["source"] != UNLABELLED
        )
        is_copy = is_copy & is_local & self._control_counts.find_preferred_copies(rows, first_rows)
        rows["day"][is_copy], rows["instant_index"][is_copy] = (
            first_rows["day"][is_copy],
            NO_INSTANT,
        )
        return np.asarray(is_copy)

    def add_waiting_reports(self, reports: Sequence[Report]) -> None:
        for report in reports:
            id_reports = self._waiting.setdefault(report.id_hash, {})
            self._waiting_count += (content := report.content) not in id_reports
            id_reports[content] = report

    def remove_waiting_reports(self, reports: Sequence[Report]) -> None:
        for report in reports:
            id_reports = self._waiting.get(report.id_hash, {})
            self._waiting_count -= id_reports.pop(report.content, None) is not None
            if not id_reports:
                self._waiting.pop(report.id_hash, None)
                self._arrived_transactions.pop(report.id_hash, None)

    def end_declarations(self) -> None:
        """Call after the replay."""
        reports = [report for report in self._list_waiting_reports() if report.declaration_id]
        self.add_waiting_reports([replace(report, declaration_id="") for report in reports])

    def count_free_entries(self) -> int:
        return MAX_WAITING_REPORT_COUNT - self._waiting_count

    def count_new_entries(self, reports: Sequence[Report]) -> int:
        waiting = self._waiting
        return len(reports) - sum(
            item.content in waiting[item.id_hash] for item in reports if item.id_hash in waiting
        )

    def start_search(self, reports: PackedBatch) -> Search:
        """A transaction may be stored under the hash that an earlier release gave to its id."""
        earlier_hashes = [item.value for item in (reports.earlier_id_hashes or {}).values()]
        id_hashes = np.frombuffer(reports.id_hashes, np.uint64)
        return self.store.start_search(np.append(id_hashes, np.array(earlier_hashes, np.uint64)))

    def join_reports(
        self,
        reports: PackedBatch,
        search: Search,
        is_local_only: bool,
        declaration_id: str,
        arrival_s: float,
        is_resent: bool = False,
    ) -> JoinResult:
        """Call with a complete `search`. No transaction may be logged before the result is."""
        batch, row_count = reports.unpack_columns(), reports.row_count
        found_rows, earlier_hashes = (
            self.store.finish_search(search),
            _list_earlier_id_hashes(reports),
        )
        for offset, index in enumerate(reports.earlier_id_hashes or (), row_count):
            if found_rows["day"][offset] > found_rows["day"][index]:
                found_rows[index] = found_rows[offset]
        found_rows = found_rows[:row_count]
        is_found = found_rows["day"] >= self._first_day
        is_unmatched = ~is_found & (batch.id_hashes != 0)
        is_joined = ~is_unmatched
        found_rows[~is_found] = self.store.create_rows(
            batch.id_hashes, batch.transaction_times, batch.indexes, 0
        )[~is_found]
        unmatched = batch.select_rows(is_unmatched)
        unmatched_reports = map(
            Report,
            unmatched.id_hashes.tolist(),
            [None if math.isnan(time_s) else time_s for time_s in unmatched.event_times.tolist()],
            unmatched.labels.tolist(),
            repeat(is_local_only),
            repeat(get_day(arrival_s)),
            compress(earlier_hashes, is_unmatched),
            repeat(declaration_id),
            repeat(is_resent),
        )
        return _join_rows(
            batch.select_rows(is_joined),
            found_rows[is_joined],
            list(compress(earlier_hashes, is_joined)),
            list(unmatched_reports),
        )

    def list_released_reports(self) -> list[JoinResult]:
        """Return the waiting reports whose transactions have arrived.

        The reports of one result have the same `is_local_only`, `declaration_id` and `is_resent`.
        The results are sorted by those, because the first copy claims an id, and no other id may
        decide which.
        """
        groups: dict[tuple[bool, str, bool], list[Report]] = {}
        for id_hash in islice(self._arrived_transactions, MAX_RELEASED_ID_COUNT):
            for report in self._waiting[id_hash].values():
                key = report.is_local_only, report.declaration_id, report.is_resent
                groups.setdefault(key, []).append(report)
        return [self._join_released_reports(groups[key]) for key in sorted(groups)]

    def create_write_task(self) -> SegmentTask | None:
        return self.store.create_write_task(self._first_day)

    def create_checkpoint(self) -> tuple[JoinState, list[int]]:
        """Return the state, and the ids of the segments that only earlier states refer to."""
        store, obsolete_ids = self.store.create_checkpoint()
        reports, transactions = self._list_waiting_reports(), self._arrived_transactions.copy()
        counts = dict(self._control_counts.counts)
        return JoinState(self._store_start_s, store, reports, transactions, counts), obsolete_ids

    def _list_waiting_reports(self) -> list[Report]:
        return list(chain.from_iterable(map(dict.values, self._waiting.values())))

    def _release_reports(self, id_hashes: list[int], stored_rows: Rows) -> list[int]:
        """Return the indexes of the rows that reports wait for."""
        if self._waiting.keys().isdisjoint(id_hashes):
            return []
        indexes = [index for index, id_hash in enumerate(id_hashes) if id_hash in self._waiting]
        for index in indexes:
            self._arrived_transactions.setdefault(id_hashes[index], stored_rows[index].tobytes())
        return indexes

    def _join_released_reports(self, reports: list[Report]) -> JoinResult:
        data = b"".join(self._arrived_transactions[report.id_hash] for report in reports)
        transactions = np.frombuffer(data, self.store.dtype)
        statements = EncodedBatch(
            transactions["indexes"],
            np.array([report.label for report in reports], np.uint8),
            np.array([report.id_hash for report in reports], np.uint64),
            np.array([report.reported_at_s for report in reports], np.float64),  # None is NaN.
        )
        return _join_rows(statements, transactions, [x.earlier_id_hash for x in reports], reports)
