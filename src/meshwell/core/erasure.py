"""Removes transactions from a checkpoint, and copies the segments that have them without them.

The id memory and the ledger stay as they are. They alone keep a row from being shared twice.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import chain
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from meshwell.core.records import Checkpoint
from meshwell.core.report_join import JoinState
from meshwell.features import LabelCode, RowKind
from meshwell.local_features import LocalFeatureState
from meshwell.local_features.card_index import HISTORY_DTYPE
from meshwell.local_features.labels import STATEMENT_DTYPE, find_members
from meshwell.local_features.rows import CARD_MASK
from meshwell.local_model import formats, sample
from meshwell.privacy import SchedulerState, retractions
from meshwell.privacy.id_memory import MAX_DAY
from meshwell.privacy.id_table import remove_ids
from meshwell.privacy.row_buffer import RowBuffer, RowBufferState, create_row_dtype
from meshwell.privacy.scheduler import LABEL_CODES
from meshwell.storage.key_segments import KeyArray
from meshwell.storage.segments import SegmentDirectory
from meshwell.storage.stripes import scan_stripes
from meshwell.storage.transaction_segments import BLOCK_ROW_COUNT, Rows
from meshwell.storage.transaction_store import TransactionStore, TransactionStoreState

T = TypeVar("T")
MAX_TIME_S = 1e21  # as in `UnixTime`


class Erasure(NamedTuple):
    checkpoint: Checkpoint
    found_card_count: int
    found_transaction_count: int
    parameter_indexes: dict[int, set[tuple[int, ...]]]  # of each erased row, by card
    # The rows of damaged blocks that no parity restores. The first two are upper bounds.
    lost_transaction_count: int
    lost_history_row_count: int
    lost_waiting_counts: Counter[RowKind]
    is_model_history_damaged: bool = False


def _remove_rows(data: bytes, dtype: np.dtype[np.void], column: str, values: KeyArray) -> bytes:
    rows = np.frombuffer(data, dtype)
    return rows[~np.isin(rows[column], values)].tobytes()


def _remove_keys(items: dict[int, T], keys: KeyArray) -> dict[int, T]:
    removed_keys = set(keys.tolist())
    return {key: item for key, item in items.items() if key not in removed_keys}


class Eraser:
    """Erases once. It only adds files, so the stored checkpoint stays valid."""

    def __init__(
        self, directory: SegmentDirectory, field_count: int, segment_ids: Iterator[int]
    ) -> None:
        self._directory, self._field_count = directory, field_count
        self._create_id: Callable[[], int] = segment_ids.__next__
        self._ids = np.empty(0, np.uint64)  # sorted
        self._indexes_by_card = defaultdict[int, set[tuple[int, ...]]](set)  # 0 if it is unknown
        self._lost_counts = Counter[RowKind]()
        self._found_ids, self._found_cards = set[int](), set[int]()

    def erase_rows(
        self, checkpoint: Checkpoint, id_hashes: KeyArray, card_hashes: KeyArray
    ) -> Erasure:
        """`card_hashes` are the results of `compute_keyed_hashes`."""
        self._ids, quality = np.unique(id_hashes), checkpoint.quality
        cards = np.unique(card_hashes & np.uint64(CARD_MASK))
        local_features = self._erase_card_history(checkpoint.local_features, cards)  # adds ids
        days = {
            start_s: replace(day, statements=_remove_keys(day.statements, self._ids))
            for start_s, day in quality.days.items()
        }
        erased = replace(
            checkpoint,
            local_features=local_features,
            join=self._erase_join(checkpoint.join),
            scheduler=self._erase_schedule(checkpoint.scheduler),
            local_model=checkpoint.local_model and self._erase_sample(checkpoint.local_model),
            quality=replace(quality, days=days),
        )
        return Erasure(
            erased,
            len(self._found_cards),
            len(self._found_ids),
            self._indexes_by_card,
            self._count_lost_rows(checkpoint.join.store),
            sum(self._count_lost_rows(store) for _, store in checkpoint.local_features.stores),
            self._lost_counts,
        )

    def _count_lost_rows(self, store: TransactionStoreState) -> int:
        """Only the segments in which the erasure found damage are read again."""
        return BLOCK_ROW_COUNT * sum(
            blocks.count(None)
            for segment in store.segments
            if any(self._directory.is_faulty(shape.segment_id) for shape in segment.list_shapes())
            for blocks in scan_stripes(
                self._directory, segment.list_shapes(), 0, segment.count_blocks()
            )
        )

    def _collect_indexes(self, rows: Rows, is_erased: Rows) -> Rows:
        """Return `is_erased`."""
        rows, cards = rows[is_erased], np.zeros(is_erased.sum(), np.uint64)
        if "has_card" in (rows.dtype.names or ()):
            cards = (rows["key"] & np.uint64(CARD_MASK)) * rows["has_card"]
        for card, indexes in zip(cards.tolist(), rows["indexes"].tolist(), strict=True):
            self._indexes_by_card[card].add(tuple(indexes))
        return is_erased

    def _find_rows(self, rows: Rows) -> Rows:
        return self._collect_indexes(rows, self._find_ids(rows["id"]))

    def _find_ids(self, id_hashes: KeyArray) -> Rows:
        is_found = find_members(self._ids, id_hashes)
        self._found_ids.update(id_hashes[is_found].tolist())
        return is_found

    def _find_cards(self, rows: Rows, cards: KeyArray) -> Rows:
        is_found = find_members(cards, owners := rows["key"] & np.uint64(CARD_MASK))
        if rows.dtype != HISTORY_DTYPE:  # The key of a row without a card has the hash of its id.
            is_found &= rows["has_card"]
        self._found_cards.update(owners[is_found].tolist())
        return is_found

    def _erase_card_history(self, state: LocalFeatureState, cards: KeyArray) -> LocalFeatureState:
        stores = {
            layout: TransactionStore(store, self._directory, layout.create_dtype(), self._create_id)
            for layout, store in state.stores
        }
        for store in stores.values() if len(cards) else ():
            for reader in store.create_readers(0):
                ids = [rows["id"][self._find_cards(rows, cards)] for rows in reader]
                self._ids = np.unique(np.concatenate([self._ids, *ids]))
        for store in stores.values():
            store.erase_rows(self._find_rows)
        states = [
            (x, store.create_checkpoint()[0]) for x, store in stores.items() if not store.is_empty
        ]
        scored = np.frombuffer(state.scored_rows, HISTORY_DTYPE)
        # A scored row has only these bits of its id.
        id_bits = self._ids >> 42 << 16 | self._ids % 2**16
        is_erased = np.isin(scored["key"] % 2**24 >> 2 << 16 | scored["tag"], id_bits)
        return replace(
            state,
            stores=states,
            statements=_remove_rows(state.statements, STATEMENT_DTYPE, "id", self._ids),
            scored_rows=scored[~(is_erased | self._find_cards(scored, cards))].tobytes(),
            fit=state.fit if states else None,
            # These counts make the next start fit the trees again.
            change_counts=(sum(x.count_rows() for x in stores.values()), state.change_counts[1]),
        )

    def _erase_join(self, state: JoinState) -> JoinState:
        store = TransactionStore(state.store, self._directory, self._field_count, self._create_id)
        rows, reports = store.find_rows(self._ids, MAX_DAY), state.waiting_reports
        self._find_ids(self._ids[rows["day"] > 0])
        keys = np.sort(rows["key"])
        store.erase_rows(
            lambda x: self._collect_indexes(x, find_members(keys, x["key"])), self._ids
        )
        is_erased = self._find_ids(np.array([report.id_hash for report in reports], np.uint64))
        return replace(
            state,
            store=store.create_checkpoint()[0],
            waiting_reports=[reports[index] for index in np.flatnonzero(~is_erased)],
            arrived_transactions=_remove_keys(state.arrived_transactions, self._ids),
        )

    def _erase_schedule(self, state: SchedulerState) -> SchedulerState:
        dtype, deferred_counts = create_row_dtype(self._field_count), dict(state.deferred_counts)
        if backlog := state.backlog:
            cycles = [list(map(self._keep_rows, cycle)) for cycle in backlog.decode_cycles(dtype)]
            backlog = replace(backlog, cycles=[[x.tobytes() for x in y if len(x)] for y in cycles])
            deferred_counts = dict.fromkeys(deferred_counts, 0)
            for rows in filter(len, chain.from_iterable(cycles)):
                label = min(rows["label"].item(0), LabelCode.FRAUD_REPORT)
                kind = next(kind for kind, codes in LABEL_CODES.items() if label in codes)
                deferred_counts[kind] += len(rows)
        buffers = {kind: self._erase_buffer(kind, x, dtype) for kind, x in state.buffers.items()}
        if not backlog:  # The next start then counts `deferred_counts` as skipped.
            deferred_counts = dict(Counter(deferred_counts) + self._lost_counts)
        return replace(
            state,
            buffers=buffers,
            backlog=backlog,
            deferred_counts=deferred_counts,
            withdrawals=remove_ids(state.withdrawals, retractions.WITHDRAWAL_DTYPE, self._ids),
            statements=remove_ids(state.statements, retractions.STATEMENT_DTYPE, self._ids),
            pending_reports=state.pending_reports.remove_ids(self._ids),
            unconfirmed_reports=_remove_keys(state.unconfirmed_reports, self._ids),
        )

    def _keep_rows(self, rows: Rows) -> Rows:
        return np.asarray(rows[~self._find_rows(rows)])

    def _erase_buffer(
        self, kind: RowKind, state: RowBufferState, dtype: np.dtype[np.void]
    ) -> RowBufferState:
        """The other rows keep their times, so they fall due as before."""

        def open_buffer(state: RowBufferState, read_ahead_s: float) -> RowBuffer:
            return RowBuffer(
                state, dtype, -MAX_TIME_S, read_ahead_s, self._directory, self._create_id
            )

        target, kept_segments = open_buffer(RowBufferState(), 0), []
        for part in replace(state, segments=[]), *(RowBufferState([x]) for x in state.segments):
            source = open_buffer(part, 2 * MAX_TIME_S)
            row_count = source.row_count
            source.take_rows(-MAX_TIME_S, -MAX_TIME_S)  # which lets it read ahead
            if read_blocks := source.create_read_task():
                read_blocks()()
            arrays = list(source.take_rows(-MAX_TIME_S, MAX_TIME_S))
            self._lost_counts[kind] += row_count - sum(map(len, arrays))
            arrays = list(map(self._keep_rows, arrays))
            if part.segments and sum(map(len, arrays)) == row_count:
                kept_segments += part.segments
                continue
            target.add_rows(b"".join(rows.tobytes() for rows in arrays))
            if write_segment := target.create_write_task():
                write_segment()()
        state = target.get_state().pack_rows(self._field_count)
        return replace(
            state, segments=sorted(kept_segments + state.segments, key=lambda x: x.times_s[0])
        )

    def _erase_sample(self, data: bytes) -> bytes:
        state, dtype = formats.decode_state(data), sample.create_row_dtype(self._field_count)
        keys, tables = sample.compute_keys(self._ids), {}
        for name in "sample", "new_rows", "replaced_rows":
            rows = np.frombuffer(getattr(state, name), dtype)
            self._find_ids(self._ids[np.isin(keys, rows["key"])])
            tables[name] = rows[~self._collect_indexes(rows, np.isin(rows["key"], keys))].tobytes()
        unjoined_keys = np.setdiff1d(np.frombuffer(state.unjoined_keys, "<u8"), keys).tobytes()
        state = replace(state, unjoined_keys=unjoined_keys, **tables)
        return formats.pack_state(state, self._field_count)
