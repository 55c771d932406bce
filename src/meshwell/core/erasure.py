"""Removes transactions from a checkpoint, and copies the segments that have them without them.

The id memory and the ledger stay as they are. They alone keep a row from being shared twice.
"""

from collections.abc import Callable, Iterator
from itertools import chain
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from meshwell.core.records import Checkpoint
from meshwell.core.report_join import JoinState
from meshwell.features import LabelCode
from meshwell.local_features import LocalFeatureState
from meshwell.local_features.card_index import HISTORY_DTYPE
from meshwell.local_features.labels import STATEMENT_DTYPE
from meshwell.local_features.rows import CARD_MASK
from meshwell.local_model import formats, sample
from meshwell.privacy import SchedulerState, retractions
from meshwell.privacy.id_memory import MAX_DAY
from meshwell.privacy.id_table import remove_ids
from meshwell.privacy.row_buffer import RowBuffer, RowBufferState, create_row_dtype
from meshwell.privacy.scheduler import LABEL_CODES
from meshwell.storage.key_segments import KeyArray
from meshwell.storage.segments import SegmentDirectory
from meshwell.storage.transaction_segments import Rows
from meshwell.storage.transaction_store import TransactionStore

T = TypeVar("T")
MAX_TIME_S = 1e21  # as in `UnixTime`


class Erasure(NamedTuple):
    checkpoint: Checkpoint
    found_card_count: int
    found_transaction_count: int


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
        self._ids = np.empty(0, np.uint64)
        self._found_ids, self._found_cards = set[int](), set[int]()

    def erase_rows(
        self, checkpoint: Checkpoint, id_hashes: KeyArray, card_hashes: KeyArray
    ) -> Erasure:
        """`card_hashes` are the results of `compute_keyed_hashes`."""
        self._ids, quality = id_hashes, checkpoint.quality
        cards = card_hashes & np.uint64(CARD_MASK)
        local_features = self._erase_card_history(checkpoint.local_features, cards)  # adds ids
        days = {
            start_s: replace(day, statements=_remove_keys(day.statements, self._ids))
            for start_s, day in quality.days.items()
        }
        checkpoint = replace(
            checkpoint,
            local_features=local_features,
            join=self._erase_join(checkpoint.join),
            scheduler=self._erase_schedule(checkpoint.scheduler),
            local_model=checkpoint.local_model and self._erase_sample(checkpoint.local_model),
            quality=replace(quality, days=days),
        )
        return Erasure(checkpoint, len(self._found_cards), len(self._found_ids))

    def _find_ids(self, id_hashes: KeyArray) -> Rows:
        is_found = np.isin(id_hashes, self._ids)
        self._found_ids.update(id_hashes[is_found].tolist())
        return is_found

    def _find_cards(self, rows: Rows, cards: KeyArray) -> Rows:
        is_found = np.isin(owners := rows["key"] & np.uint64(CARD_MASK), cards)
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
            store.erase_rows(lambda rows: self._find_ids(rows["id"]))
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
        store.erase_rows(lambda stored: np.isin(stored["key"], rows["key"]), self._ids)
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
        return replace(
            state,
            buffers={kind: self._erase_buffer(item, dtype) for kind, item in state.buffers.items()},
            backlog=backlog,
            deferred_counts=deferred_counts,
            withdrawals=remove_ids(state.withdrawals, retractions.WITHDRAWAL_DTYPE, self._ids),
            statements=remove_ids(state.statements, retractions.STATEMENT_DTYPE, self._ids),
            unconfirmed_reports=_remove_keys(state.unconfirmed_reports, self._ids),
        )

    def _keep_rows(self, rows: Rows) -> Rows:
        return np.asarray(rows[~self._find_ids(rows["id"])])

    def _erase_buffer(self, state: RowBufferState, dtype: np.dtype[np.void]) -> RowBufferState:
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
            arrays = list(map(self._keep_rows, source.take_rows(-MAX_TIME_S, MAX_TIME_S)))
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
            table = getattr(state, name)
            self._find_ids(self._ids[np.isin(keys, np.frombuffer(table, dtype)["key"])])
            tables[name] = _remove_rows(table, dtype, "key", keys)
        unjoined_keys = np.setdiff1d(np.frombuffer(state.unjoined_keys, "<u8"), keys).tobytes()
        state = replace(state, unjoined_keys=unjoined_keys, **tables)
        return formats.pack_state(state, self._field_count)
