from typing import Any

from numpy.typing import NDArray

_Array = NDArray[Any]

def compute_history(
    queries: _Array,
    history: _Array,
    covered_days: _Array,
    card_mask: int,
    max_later_count: int,
    features: _Array,
    /,
) -> None:
    """Write the float32 `HISTORY_FEATURES` of each query. `history` is sorted by card and time.

    A query is skipped if its card has over `max_later_count` rows from its time on.
    """

def add_histograms(bins: _Array, nodes: _Array, derivatives: _Array, sums: _Array, /) -> None:
    """Add each row's two derivatives to `sums[node, feature, bin]` for each of its features."""

def add_trees(bins: _Array, feature_count: int, trees: _Array, logits: _Array, /) -> None:
    """Add to each row's logit its leaf of each tree."""
