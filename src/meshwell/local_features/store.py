"""Rows with local columns on disk, sorted by card. Each layout has its own store."""

from collections.abc import Callable, Iterator

import numpy as np

from meshwell.local_features.rows import SOURCE_MASK, UNUSED_SOURCE, Layout, select_latest_rows
from meshwell.storage.segments import SegmentDirectory, SegmentTask
from meshwell.storage.transaction_segments import Rows, merge_rows
from meshwell.storage.transaction_store import TransactionStore, TransactionStoreState

StoreStates = list[tuple[Layout, TransactionStoreState]]
PART_ROW_COUNT = 50_000
MAX_READ_CARD_ROW_COUNT = 32_768  # A read yields only a card's latest rows, with their copies.


def _limit_cards(data: bytearray, dtype: np.dtype[np.void]) -> Rows:
    rows, count = np.frombuffer(data, dtype), MAX_READ_CARD_ROW_COUNT
    cards = rows["key"] >> 24
    return select_latest_rows(rows, count) if (cards[count:] == cards[:-count]).any() else rows


def _group_cards(parts: Iterator[Rows], dtype: np.dtype[np.void]) -> Iterator[Rows]:
    """Yield `parts` again, so that no card is split between two. Each yield takes bounded work."""
    data, kept_bytes = bytearray(), 0
    for part in parts:
        data += part.tobytes()
        if len(data) - kept_bytes >= PART_ROW_COUNT * dtype.itemsize:
            rows = _limit_cards(data, dtype)
            cards = rows["key"] >> 24
            yield rows[: (end := cards.searchsorted(cards[-1]))]
            kept_bytes = len(data := bytearray(rows[end:].tobytes()))
    yield _limit_cards(data, dtype)


class LocalRowStore:
    def __init__(
        self, states: StoreStates, directory: SegmentDirectory, create_id: Callable[[], int]
    ) -> None:
        self._directory, self._create_id = directory, create_id
        self.stores = {layout: self._open_store(layout, state) for layout, state in states}

    def _open_store(self, layout: Layout, state: TransactionStoreState) -> TransactionStore:
        return TransactionStore(state, self._directory, layout.create_dtype(), self._create_id)

    def add_rows(self, layout: Layout, rows: Rows) -> None:
        store = self.stores.pop(layout, None) or self._open_store(layout, TransactionStoreState())
        self.stores[layout] = store  # The last one's copy of a row stands.
        store.add_rows(rows)

    def count_rows(self) -> int:
        """Copies count too, until a merge removes them."""
        return sum(store.count_rows() for store in self.stores.values())

    def read_cards(self, layout: Layout, first_day: int) -> Iterator[Rows]:
        """Return the used rows that arrived from `first_day` on, in parts with whole cards.

        Any thread may iterate, and no segment may be deleted meanwhile.
        """
        readers = [
            reader if source == layout else layout.convert_rows(reader, source)
            for source, store in self.stores.items()
            if source.key_digest == layout.key_digest
            for reader in store.create_readers(first_day)
        ]
        dtype = layout.create_dtype()
        parts = (
            rows.compress((rows["day"] >= first_day) & (rows["key"] & SOURCE_MASK != UNUSED_SOURCE))
            for rows in merge_rows(readers, dtype)
        )
        return _group_cards(parts, dtype)

    def create_write_task(self, first_day: int) -> SegmentTask | None:
        return next(
            filter(None, (x.create_write_task(first_day) for x in self.stores.values())), None
        )

    def create_checkpoint(self) -> tuple[StoreStates, list[int]]:
        """Return the state, and the ids of the segments that only earlier states refer to."""
        results = {layout: store.create_checkpoint() for layout, store in self.stores.items()}
        states = [(x, state) for x, (state, _) in results.items() if not self.stores[x].is_empty]
        return states, [segment_id for _, ids in results.values() for segment_id in ids]
