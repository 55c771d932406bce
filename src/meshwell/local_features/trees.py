"""Gradient-boosted trees on binned features. They learn edges and crosses."""

from collections.abc import Generator, Iterator

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float32Array
from meshwell.native import _trees
from meshwell.storage.transaction_segments import Rows

LEAF_COUNT, BIN_COUNT = 32, 64  # as in _trees.c
TREE_DTYPE = np.dtype(
    [(name, code, LEAF_COUNT) for name, code in (("feature", "u1"), ("bin", "u1"), ("leaf", "<f4"))]
)
LEARNING_RATE, RIDGE, FEATURE_SHARE, MAX_STEP = 0.1, 2.0, 0.5, 3.0
MAX_TREE_COUNT, MAX_STALLED_TREE_COUNT = 300, 15
SAMPLED_ROW_COUNT = 20_000  # per tree, in proportion to their errors
EDGE_ROW_COUNT = 8_192  # of each label
MAX_OFFSET_STEP_COUNT, MIN_OFFSET_GAIN = 12, 1.0  # The gain is in nats per grouping and step.


def find_edges(values: Float32Array, labels: BoolArray) -> Float32Array:
    """Return quantiles of a feature, with equal weight for both labels.

    The first edge separates the missing values.
    """
    edges, steps = np.full(BIN_COUNT - 1, -np.inf, np.float32), np.arange(EDGE_ROW_COUNT)
    classes = values[labels], values[~labels]
    ordered = np.sort(np.concatenate([x[steps * len(x) // EDGE_ROW_COUNT] for x in classes]))
    if count := np.count_nonzero(~np.isnan(ordered)):
        edges[1:] = ordered[np.arange(1, BIN_COUNT - 1) * count // (BIN_COUNT - 1)]
    return edges


def find_bins(values: Float32Array, edges: Float32Array) -> ByteArray:
    """The result is indexed by feature and row."""
    bins = np.empty(values.T.shape, np.uint8)
    _trees.find_bins(np.ascontiguousarray(values.T), edges, bins)
    return bins


def add_trees(bins: ByteArray, trees: Rows, logits: Float32Array) -> Float32Array:
    _trees.add_trees(bins, trees, logits)
    return logits


def fit_offsets(
    logits: Float32Array,
    groupings: list[tuple[Rows, float]],
    labels: BoolArray,
    weights: Float32Array,
) -> Iterator[None]:
    """Add to `logits` a term for each group of each grouping, which comes with its ridge."""
    groupings = [((x - x.min()).astype(np.uint16), ridge) for x, ridge in groupings]
    all_terms = [np.zeros(int(groups.max()) + 1) for groups, _ in groupings]
    for _ in range(MAX_OFFSET_STEP_COUNT):
        gains = []
        for (groups, ridge), terms in zip(groupings, all_terms, strict=True):
            _trees.add_derivatives(
                logits, labels, weights, groups, sums := np.zeros((len(terms), 2))
            )
            errors = sums[:, 0] - ridge * terms
            terms += (steps := (errors / (sums[:, 1] + ridge)).clip(-1, 1))
            logits += steps.astype(np.float32).take(groups)
            gains.append(errors @ steps / 2)
        if np.mean(gains) < MIN_OFFSET_GAIN:
            return
        yield


def boost_trees(
    bins: ByteArray,
    labels: BoolArray,
    weights: Float32Array,
    offsets: Float32Array,
    is_held_out: BoolArray,
) -> Generator[None, None, tuple[Rows, Float32Array]]:
    """Return as many trees as minimize the loss on the rows that are held out, and their logits."""
    order, count = is_held_out.argsort(kind="stable"), np.count_nonzero(~is_held_out)
    bins, labels = bins.take(order, 1), labels[order]
    logits, weights = offsets[order], weights[order]
    training = logits[:count], labels[:count], weights[:count]
    held = logits[count:], labels[count:], weights[count:]
    row_bins, rng = np.ascontiguousarray(bins[:, :count].T), np.random.default_rng(0)
    trees = np.zeros(MAX_TREE_COUNT, TREE_DTYPE)
    best_loss, best_count, best_logits = _trees.compute_loss(*held), 0, logits.copy()
    for index, tree in enumerate(trees[:, None]):
        if index >= best_count + MAX_STALLED_TREE_COUNT:
            break
        is_allowed = rng.random((LEAF_COUNT, len(bins))) < FEATURE_SHARE
        phase = int(rng.integers(2**30))
        _trees.grow_tree(row_bins, *training, is_allowed, SAMPLED_ROW_COUNT, phase, RIDGE, tree)
        tree["leaf"] = LEARNING_RATE * tree["leaf"].clip(-MAX_STEP, MAX_STEP)
        add_trees(bins, tree, logits)
        if (loss := _trees.compute_loss(*held)) < best_loss:
            best_loss, best_count, best_logits[:] = loss, index + 1, logits
        yield
    logits[order] = best_logits
    return trees[:best_count], logits
