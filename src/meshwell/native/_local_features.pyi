from typing import Any

from numpy.typing import NDArray

_Array = NDArray[Any]

def sort_cards(history: _Array, card_mask: int, /) -> None:
    """Sort each card's rows by time, in place. `history` is sorted by card."""

def compute_history(
    queries: _Array,
    history: _Array,
    covered_days: _Array,
    card_mask: int,
    max_later_count: int,
    features: _Array,
    /,
) -> None:
    """Write the float32 `HISTORY_FEATURES` of each query. `history` is from `sort_cards`.

    A query is skipped if its card has over `max_later_count` rows from its time on.
    """
