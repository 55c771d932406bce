"""Rows with local columns on disk, sorted by card. Each layout has its own store."""

from collections.abc import Callable, Iterator

import numpy as np

from meshwell.local_features.rows import SOURCE_MASK, UNUSED_SOURCE, Layout, select_latest_rows
from meshwell.storage.segments import SegmentDirectory, SegmentTask
from meshwell.storage.transaction_segments import Rows, merge_rows
from meshwell.storage.transaction_store import TransactionStore, TransactionStoreState

StoreStates = list[tuple[Layout, TransactionStoreState]]
PART_ROW_COUNT = 16_000
MAX_READ_CARD_ROW_COUNT = 32_768  # A read yields only a card's latest rows, with their copies.


def _limit_cards(parts: list[Rows], dtype: np.dtype[np.void]) -> Rows:
    rows = np.frombuffer(b"".join(part.view(np.uint8).data for part in parts), dtype)
    cards, count = rows["key"] >> 24, MAX_READ_CARD_ROW_COUNT
    return select_latest_rows(rows, count) if (cards[count:] == cards[:-count]).any() else rows


def _group_cards(parts: Iterator[Rows], dtype: np.dtype[np.void]) -> Iterator[Rows]:
    """Yield `parts` again, so that no card is split between two. Each yield takes bounded work."""
    group: list[Rows] = []
    row_count = 0
    step = PART_ROW_COUNT // 2
    for part in (x[start : start + step] for x in parts for start in range(0, len(x), step)):
        group.append(part)
        if (row_count := row_count + len(part)) >= PART_ROW_COUNT:
            rows = _limit_cards(group, dtype)
            cards = rows["key"] >> 24
            yield rows[: (end := cards.searchsorted(cards[-1]))]
            group, row_count = [rows[end:]], 0
    yield _limit_cards(group, dtype)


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

    def create_reader(self, layout: Layout, first_day: int) -> Callable[[], Iterator[Rows]]:
        """The result yields the rows in use that arrived from `first_day` until now, by cards.

        Any thread may call it, also repeatedly. No segment may be deleted meanwhile.
        """
        dtype = layout.create_dtype()
        stores = {
            source: self._open_store(source, store.get_state())
            for source, store in self.stores.items()
            if source.key_digest == layout.key_digest
        }

        def select_used_rows(rows: Rows) -> Rows:
            is_used = (rows["day"] >= first_day) & (rows["key"] & SOURCE_MASK != UNUSED_SOURCE)
            return rows if is_used.all() else rows.compress(is_used)

        def read_cards() -> Iterator[Rows]:
            readers = [
                reader if source == layout else layout.convert_rows(reader, source)
                for source, store in stores.items()
                for reader in store.create_readers(first_day)
            ]
            return _group_cards(map(select_used_rows, merge_rows(readers, dtype)), dtype)

        return read_cards

    def create_write_task(self, first_day: int) -> SegmentTask | None:
        return next(
            filter(None, (x.create_write_task(first_day) for x in self.stores.values())), None
        )

    def create_checkpoint(self) -> tuple[StoreStates, list[int]]:
        """Return the state, and the ids of the segments that only earlier states refer to."""
        results = {layout: store.create_checkpoint() for layout, store in self.stores.items()}
        states = [(x, state) for x, (state, _) in results.items() if not self.stores[x].is_empty]
        return states, [segment_id for _, ids in results.values() for segment_id in ids]
