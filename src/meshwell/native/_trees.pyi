"""Values, edges, logits and weights are float32. Labels are bool, and bins uint8."""

from typing import Any

from numpy.typing import NDArray

_Array = NDArray[Any]

def find_bins(values: _Array, edges: _Array, bins: _Array, /) -> None:
    """Write to `bins[feature, row]` how many of `edges[feature]` are below that value."""

def add_trees(bins: _Array, trees: _Array, logits: _Array, /) -> None:
    """Add to each row's logit its leaf of each tree. `bins` is indexed by feature and row."""

def compute_loss(logits: _Array, labels: _Array, weights: _Array, /) -> float:
    """Return the weighted sum of the logistic losses."""

def add_derivatives(
    logits: _Array, labels: _Array, weights: _Array, groups: _Array, sums: _Array, /
) -> None:
    """Add each row's weighted error and curvature to the float64 `sums` of its uint16 group."""

def grow_tree(
    bins: _Array,
    logits: _Array,
    labels: _Array,
    weights: _Array,
    is_allowed: _Array,
    sample_size: int,
    phase: int,
    ridge: float,
    tree: _Array,
    /,
) -> None:
    """Write the greedy `tree`, with Newton steps as leaves. `bins` is indexed by row and feature.

    It reads up to about `sample_size` rows, in proportion to their weights and the roots of their
    errors. The random 30 bits of `phase` select them. A split needs `is_allowed[node, feature]`.
    """
