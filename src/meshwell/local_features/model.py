"""The state of the local features. Apart from scored rows and the fit, the batch log defines it."""

import math
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import suppress
from copy import copy
from functools import partial
from itertools import chain, islice

import msgspec
import numpy as np

from meshwell.arrays import Float64Array, IntArray
from meshwell.features import EncodedBatch, FeatureSpec, LabelCode, PackedBatch
from meshwell.features.local_columns import LocalColumns
from meshwell.local_features.card_index import (
    BUCKET_COUNT,
    MAX_INDEXED_ROW_COUNT,
    CardIndex,
    join_rows,
    select_history,
)
from meshwell.local_features.coverage import count_cards, find_covered_days
from meshwell.local_features.history import ArrivingRows, CardHistory
from meshwell.local_features.labels import STATEMENT_DTYPE, LabelTable
from meshwell.local_features.rows import (
    DAY_LIMIT,
    DAY_S,
    REPLACING_SOURCE,
    RESENT_SOURCE,
    UNUSED_SOURCE,
    Layout,
    LocalRows,
    compute_event_days,
    compute_keyed_hashes,
    create_rows,
    find_resent_rows,
    has_local_values,
    select_copies,
)
from meshwell.local_features.sampling import StoreSummary, draw_sample
from meshwell.local_features.schedule import FitSchedule
from meshwell.local_features.store import LocalRowStore, StoreStates
from meshwell.local_features.training import FeatureTable, Fit, fit_trees
from meshwell.local_features.trees import TREE_DTYPE
from meshwell.storage import StorageError
from meshwell.storage.segments import SegmentDirectory, SegmentShape, SegmentTask
from meshwell.storage.transaction_segments import Rows

# Memory has the rows of this many covered days, or all rows if they are few.
INDEXED_DAY_COUNT, MAX_FULLY_INDEXED_ROW_COUNT = 45, 2_000_000
INDEX_GROWTH_FACTOR = 1.1  # of the stored rows, after which an index at its limit is built again
MAX_START_ROW_COUNT = 200_000  # A start indexes so few rows itself, and others after it serves.
MERGED_STATEMENTS_PER_S = 20_000
MIN_MERGE_INTERVAL_S, BULK_INTERVAL_S = 1.0, 2.0
STEPS_PER_TASK = 16  # so that a fit delays no refit of the local model
RECENT_SCORE_COUNT = 20_000
ROWS_PER_STEP = 100  # of a request for scores; a few milliseconds
MAX_ARRIVAL_COUNT = 5_000  # of a batch, which is acknowledged only after they are scored
FitSteps = Iterator[Callable[[], None] | None]  # A step may have a result for the event loop.


class LocalFeatureState(msgspec.Struct, frozen=True, array_like=True):
    stores: StoreStates = []
    statements: bytes = b""
    scored_rows: bytes = b""
    newest_time_s: float = 0.0  # of an ingested row with a card
    fit: Fit | None = None
    change_counts: tuple[int, int] = (0, 0)  # the rows and statements that no fit has seen
    resent_days: list[int] = []  # of `find_resent_days`
    card_counts: dict[int, int] = {}  # by day, of `count_cards`
    has_original_rows: bool = True  # in `stores`, as opposed to only resent ones

    def list_segments(self) -> list[SegmentShape]:
        return [shape for _, store in self.stores for shape in store.list_segments()]


class LocalFeatureStatus(msgspec.Struct, frozen=True):
    tree_count: int  # 0 until the local features lower the loss on rows that are held out
    fitted_row_count: int
    fitted_fraud_count: int
    pending_row_count: int  # rows and labels that no fit has seen
    history_row_count: int  # in memory
    indexed_card_share: float
    # Rows that were scored while there were trees; those without them; those without earlier rows.
    recent_score_count: int
    base_score_count: int
    new_card_score_count: int


class IndexScope(msgspec.Struct, frozen=True):
    """Arriving rows keep an index up to date until one of these changes."""

    start_s: float
    first_day: int
    resent_days: list[int]
    size_class: int  # Rows before `start_s` may have displaced cards.


def _finish_steps(steps: FitSteps) -> None:
    for apply_result in filter(None, steps):
        apply_result()


class LocalFeatureModel:
    """Trained without noise. No value of this class may reach the shared model or a peer.

    Without `key` it stores no new row, but keeps its rows until they expire.
    """

    def __init__(
        self,
        state: LocalFeatureState,
        spec: FeatureSpec,
        columns: LocalColumns,
        key: bytes,
        horizon_day_count: int,
        directory: SegmentDirectory,
        create_segment_id: Callable[[], int],
    ) -> None:
        self._key, self._horizon_day_count = key, max(horizon_day_count, INDEXED_DAY_COUNT)
        key_digest = key and compute_keyed_hashes(np.zeros(1, np.uint64), key).tobytes()
        self._layout = Layout(key_digest, columns[1:], len(spec.field_sizes))
        self._table, self._labels = FeatureTable(spec, self._layout), LabelTable(state.statements)
        self._store = LocalRowStore(state.stores, directory, create_segment_id)
        self._obsolete_segment_ids: list[int] = []
        self._resent_days = state.resent_days
        self._has_original_rows = bool(state.stores) and state.has_original_rows
        self._fit, self._change_counts = state.fit, np.array(state.change_counts)
        self._fit_table = self._table
        if state.fit and (layout := state.fit.layout) != self._layout:
            self._fit_table = FeatureTable(spec, layout)  # The trees outlast appended fields.
            has_same_merchant = self._fit_table.merchant_field == self._table.merchant_field
            if not has_same_merchant or (layout.key_digest, layout.columns) != (
                key_digest,
                columns[1:],
            ):
                self._fit = None
            self._change_counts[0] = self._store.count_rows()
        self._fit_steps: FitSteps | None = None
        self._is_step_running, self._score_counts = False, np.zeros(3, int)
        self._first_day, self._merge_time_s, self._check_time_s = 0, 0.0, 0.0
        self._schedule = FitSchedule()
        self._copy_count = 0  # the stored rows that the last fit did not count
        self._index_scope: IndexScope | None = None
        scored_rows = join_rows([state.scored_rows])
        self._history = CardHistory(scored_rows, state.newest_time_s, state.card_counts)
        if self._store.count_rows() <= MAX_START_ROW_COUNT:
            with suppress(StorageError):  # `create_refit_task` tries again.
                _finish_steps(self._start_load())

    @property
    def is_full(self) -> bool:
        return any(store.is_full for store in self._store.stores.values())

    @property
    def is_active(self) -> bool:
        return bool(self._store.stores or self._labels.new)

    @property
    def is_used(self) -> bool:
        return bool(self._key and self._store.stores)

    @property
    def has_trees(self) -> bool:
        return bool(self._fit and self._fit.trees)

    def create_rows(self, batch: PackedBatch, arrival_s: float) -> LocalRows | None:
        """Return what the batch log stores, in which a card is only a keyed hash."""
        if not (self._key and batch.local_codes):
            return None
        rows = create_rows(batch, self._layout, self._key, arrival_s)
        return LocalRows(self._layout, rows.tobytes()) if has_local_values(rows).any() else None

    def add_batch(
        self,
        batch: PackedBatch,
        local: LocalRows | None,
        start: int,
        labels: bytes,
        arrival_s: float,
        is_resent: bool = False,
        replacements: EncodedBatch | None = None,
    ) -> None:
        """`batch` has the rows of `local` from `start` on, with their stored features and times.

        A row whose entry in `labels` differs from its own is a copy. Unless it `is_resent` or among
        the join's `replacements`, it only states a label: its values could predict that label.
        """
        is_reports = batch.row_count and batch.labels[0] >= LabelCode.FRAUD_REPORT
        if not (local or self._store.stores or (is_reports and self._key)):
            return
        encoded, merchant_field = batch.unpack_columns(), self._table.merchant_field
        is_replacement = np.zeros(batch.row_count, bool)
        if replacements:
            is_replacement = np.isin(encoded.id_hashes, replacements.id_hashes)
        if local:
            rows = np.frombuffer(local.data, local.layout.create_dtype())[start:][: batch.row_count]
            rows, ids = np.frombuffer(bytearray(rows.tobytes()), rows.dtype), encoded.id_hashes
            rows["id"] = encoded.id_hashes = np.where(ids, ids, rows["id"])
            rows["indexes"], times_s = encoded.indexes, encoded.transaction_times
            rows["time_s"] = np.where(times_s <= arrival_s, times_s, rows["time_s"])
            is_stored = is_used = has_local_values(rows) & (not is_reports)
            if has_copies := labels != batch.labels:
                is_copy = np.frombuffer(labels, np.uint8) != encoded.labels
                is_unused = is_copy & ~(is_resent | is_replacement)
                rows["key"][is_copy] |= RESENT_SOURCE if is_resent else REPLACING_SOURCE
                rows["key"][is_unused] |= UNUSED_SOURCE
                is_stored, is_used = (
                    is_stored & (rows["has_card"] | ~is_unused),
                    is_used & ~is_unused,
                )
            if is_stored.any():
                self._store.add_rows(local.layout, rows.compress(is_stored))
            rows = rows.compress(is_used)
            self._change_counts[0] += len(rows)
            is_backfilled = (rows["time_s"] < self._history.newest_time_s - DAY_S) | is_resent
            self._schedule.backfilled_count += int(np.count_nonzero(is_backfilled))
            self._has_original_rows = self._has_original_rows or not find_resent_rows(rows).all()
            if not self._has_original_rows:  # Then `find_resent_days` would return every day.
                self._resent_days = sorted({*self._resent_days, *compute_event_days(rows).tolist()})
            if local.layout.key_digest == self._layout.key_digest:
                rows = rows[select_copies(rows, self._resent_days)] if has_copies else rows
                self._history.add_rows(self._select_card_rows(rows), arrival_s)
        if replacements or batch.labels.count(LabelCode.TRANSACTION) < batch.row_count:
            day = int(min(arrival_s / DAY_S, DAY_LIMIT - 1))
            self._change_counts[1] += self._labels.add_statements(
                encoded, is_replacement, merchant_field, day
            )

    def score_rows(self, batch: PackedBatch, wall_s: float) -> Generator[None, None, Float64Array]:
        """Return each row's term, or NaN if it lacks what the trees need. Later scores see it."""
        terms, new_card_count = np.full(batch.row_count, np.nan), 0
        if batch.local_codes:
            rows, is_recorded = self._create_queries(batch, wall_s), True
            card_rows = self._select_card_rows(rows)
            for part in self._split_queries(card_rows):
                if part.start:
                    yield
                is_recorded &= self._history.add_scored_rows(card_rows[part])
            if is_recorded:
                terms, new_card_count = yield from self._compute_terms(rows)
        if self.has_trees:
            self._score_counts += len(terms), np.isnan(terms).sum(), new_card_count
            self._score_counts //= 1 + self._score_counts[0] // RECENT_SCORE_COUNT
        return terms

    def score_arrivals(
        self, batch: PackedBatch, wall_s: float, indexes: IntArray
    ) -> Generator[None, None, tuple[IntArray, Float64Array]]:
        """Return up to MAX_ARRIVAL_COUNT of the row `indexes`, and their terms. No row stays.

        They are those with the lowest keys: a sample of the cards that no label affects.
        """
        rows = self._create_queries(batch, wall_s)
        indexes = indexes[rows["key"][indexes].argsort()[:MAX_ARRIVAL_COUNT]]
        history = self._select_card_rows(rows)
        arriving = ArrivingRows(CardIndex(), count_cards(history))
        arriving.card_index.add_rows(
            history[history["key"] >> 24 <= rows["key"][indexes[-1]] >> 24]
        )
        return indexes, (yield from self._compute_terms(rows[indexes], arriving))[0]

    def _select_card_rows(self, rows: Rows) -> Rows:
        return select_history(rows, self._table.merchant_field).compress(rows["has_card"])

    def _split_queries(self, queries: Rows) -> Iterator[slice]:
        end = 0
        while (start := end) < len(queries):
            end += self._history.count_step_rows(queries[start : start + ROWS_PER_STEP])
            yield slice(start, end)

    def _create_queries(self, batch: PackedBatch, wall_s: float) -> Rows:
        self._history.limit_newest_time(wall_s)
        rows = create_rows(batch, self._layout, self._key, wall_s)
        rows["time_s"][np.isnan(rows["time_s"])] = wall_s  # for the merchant's frauds
        return rows

    def _compute_terms(
        self, rows: Rows, *batch: ArrivingRows
    ) -> Generator[None, None, tuple[Float64Array, int]]:
        """Also return the number of rows whose card has no earlier row."""
        terms, new_card_count, order = np.full(len(rows), np.nan), 0, rows["key"].argsort()
        rows = rows.take(order)  # So a step has few cards.
        for step in self._split_queries(rows):
            if step.start:
                yield
            if (fit := self._fit) and fit.trees:
                queries = select_history(part := rows[step], self._table.merchant_field)
                history, days = self._history.compute_features(queries, *batch)
                frauds = self._labels.merchant_frauds
                terms[order[step]] = self._fit_table.compute_terms(fit, part, history, days, frauds)
                new_card_count += int((part["has_card"] & (history[:, :2] == 0).all(1)).sum())
        return terms, new_card_count

    def advance_time(self, expiry_limit_s: float) -> None:
        first_day = int(expiry_limit_s / DAY_S) - self._horizon_day_count
        self._first_day = max(self._first_day, first_day)

    def create_write_task(self) -> SegmentTask | None:
        return self._store.create_write_task(self._first_day)

    def create_refit_task(self, wall_s: float) -> SegmentTask | None:
        """Call only while no such task is running."""
        labels = self._labels
        if self._is_step_running:  # A read failed.
            self._fit_steps, self._is_step_running = None, False
            self._check_time_s = wall_s
        merge_interval_s = len(labels.merged) / STATEMENT_DTYPE.itemsize / MERGED_STATEMENTS_PER_S
        merge_interval_s = max(merge_interval_s, MIN_MERGE_INTERVAL_S)
        if labels.new and abs(wall_s - self._merge_time_s) >= merge_interval_s:
            self._merge_time_s = wall_s
            first_day = self._first_day - self._horizon_day_count  # A resent row expires later.
            return partial(labels.merge_statements, bytes(labels.new), first_day)
        if self._fit_steps is None:
            if not self.is_used or abs(wall_s - self._check_time_s) < BULK_INTERVAL_S:
                return None
            self._check_time_s = wall_s
            sizes = np.array([self._store.count_rows(), len(labels.fraud_ids)])
            if not self._history.indexes[0].bucket_limit:
                self._fit_steps = self._start_load()
            elif self._schedule.is_due(wall_s, self._change_counts, sizes):
                self._schedule.start_fit(wall_s)
                self._fit_steps = self._start_fit()
                self._merge_time_s = 0.0  # Scores get the fit's labels before its trees.
            else:
                return None
        self._is_step_running, self._check_time_s = True, wall_s
        return partial(self._run_steps, self._fit_steps)

    def merge_labels(self) -> None:
        """For replays: apply the labels on this thread."""
        self._labels.merge_statements(bytes(self._labels.new), 0)()

    def update_model(self) -> None:
        """For replays: apply the labels and fit the trees on this thread."""
        self.merge_labels()
        _finish_steps(self._start_fit())

    def create_checkpoint(self) -> tuple[LocalFeatureState, list[int]]:
        """Return the state, and the ids of the segments that no state or fit needs any more."""
        stores, obsolete_ids = self._store.create_checkpoint()
        self._obsolete_segment_ids += obsolete_ids
        obsolete_ids = [] if self._fit_steps else self._obsolete_segment_ids.copy()
        del self._obsolete_segment_ids[: len(obsolete_ids)]
        state = LocalFeatureState(
            stores,
            self._labels.merged + self._labels.new,
            self._history.encode_scored_rows(),
            self._history.newest_time_s,
            self._fit,
            tuple(self._change_counts.tolist()),
            self._resent_days,
            dict(self._history.card_counts),
            self._has_original_rows or not stores,
        )
        return state, obsolete_ids

    def get_status(self) -> LocalFeatureStatus | None:
        if not self.is_used:
            return None
        fit = self._fit
        sizes = fit and (len(fit.trees) // TREE_DTYPE.itemsize, fit.row_count, fit.fraud_count)
        return LocalFeatureStatus(
            *(sizes or (0, 0, 0)),
            int(self._change_counts.sum()),
            self._history.row_count,
            self._history.bucket_limit / BUCKET_COUNT,
            *self._score_counts.tolist(),
        )

    def _get_index_scope(self) -> IndexScope:
        days, start_s = find_covered_days(self._history.card_counts), -math.inf
        row_count = self._store.count_rows() - self._copy_count
        if row_count > MAX_FULLY_INDEXED_ROW_COUNT and len(days) > INDEXED_DAY_COUNT:
            start_s = float(days[-INDEXED_DAY_COUNT] * DAY_S)
        size_class = round(math.log(max(row_count, MAX_INDEXED_ROW_COUNT), INDEX_GROWTH_FACTOR))
        return IndexScope(start_s, self._first_day, self._resent_days, size_class)

    def _start_load(self) -> FitSteps:
        """Index the stored rows. Until the first load ends, no card gets a term."""
        self._history.start_index()
        index = CardIndex((scope := self._get_index_scope()).start_s)
        first_day = int(max(self._first_day, index.start_s / DAY_S - 1))  # It may be a day early.
        cards = self._store.create_reader(self._layout, first_day)()

        def apply_load() -> None:
            self._history.replace_index(index)
            self._index_scope = scope

        def generate_steps() -> FitSteps:
            for rows in cards:
                index.add_cards(
                    self._select_card_rows(rows.take(select_copies(rows, scope.resent_days)))
                )
                if index.bucket_limit < BUCKET_COUNT:
                    break
                yield None
            old_indexes = self._history.indexes[:-1]
            yield apply_load
            for old_index in old_indexes:  # On the event loop, this would take time for each row.
                old_index.remove_rows()

        return generate_steps()

    def _start_fit(self) -> FitSteps:
        read_cards = self._store.create_reader(self._layout, self._first_day)
        old_card_counts, stored_count = self._history.card_counts.copy(), self._store.count_rows()
        guess = StoreSummary(stored_count - self._copy_count, self._resent_days, old_card_counts)
        labels, table, change_counts = copy(self._labels), self._table, self._change_counts.copy()
        statements, loads = bytes(labels.new), list[FitSteps]()

        def apply_summary(summary: StoreSummary) -> None:
            self._history.card_counts -= old_card_counts
            self._history.card_counts += summary.card_counts
            self._copy_count = stored_count - summary.row_count
            if self._has_original_rows:
                self._resent_days = summary.resent_days
            # Once no row is pending, the index is that of a start, whatever the order of arrival.
            is_idle = (self._change_counts == change_counts).all()
            if is_idle or self._index_scope != self._get_index_scope():
                loads.append(self._start_load())

        def apply_fit(fit: Fit | None) -> None:
            self._fit, self._fit_table = fit, table
            self._change_counts -= change_counts

        def generate_steps() -> FitSteps:
            labels.merge_statements(statements, 0)()
            sample, summary = yield from draw_sample(
                read_cards, labels, table.merchant_field, guess
            )
            days = find_covered_days(summary.card_counts)
            fit = yield from fit_trees(sample, days, table, labels.merchant_frauds)
            del sample
            yield partial(apply_summary, summary)
            yield from chain(*loads)
            yield partial(apply_fit, fit)

        return generate_steps()

    def _run_steps(self, steps: FitSteps) -> Callable[[], None]:
        step_count, result, start_s = 0, None, time.thread_time()
        try:
            for result in islice(steps, STEPS_PER_TASK):
                step_count += 1
                if result:
                    break
        finally:
            self._schedule.cpu_s += time.thread_time() - start_s

        def apply_result() -> None:
            self._is_step_running = False
            if result:
                result()
            elif step_count < STEPS_PER_TASK:
                self._fit_steps = None

        return apply_result
