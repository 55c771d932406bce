"""Gradient-boosted trees on binned features. They learn edges and crosses."""

from collections.abc import Generator

import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float32Array, Float64Array
from meshwell.features import compute_probabilities
from meshwell.native import _local_features
from meshwell.storage.transaction_segments import Rows

DEPTH, LEAF_COUNT, BIN_COUNT = 5, 32, 64  # as in _local_features.c
TREE_DTYPE = np.dtype(
    [(name, code, LEAF_COUNT) for name, code in (("feature", "u1"), ("bin", "u1"), ("leaf", "<f4"))]
)
LEARNING_RATE, RIDGE, FEATURE_SHARE, MAX_STEP = 0.1, 2.0, 0.5, 3.0
MAX_TREE_COUNT, MAX_STALLED_TREE_COUNT = 300, 15
SAMPLED_ROW_COUNT = 20_000  # per tree, in proportion to their errors


def find_edges(values: Float32Array, weights: Float64Array) -> Float32Array:
    """Return weighted quantiles of each column. The first edge separates the missing values."""
    edges = np.full((values.shape[1], BIN_COUNT - 1), -np.inf, np.float32)
    shares = np.arange(1, BIN_COUNT - 1) / (BIN_COUNT - 1)
    for column, column_edges in zip(values.T, edges, strict=True):
        if len(order := column.argsort()[: np.count_nonzero(~np.isnan(column))]):
            sums = weights[order].cumsum()
            column_edges[1:] = column[order[sums.searchsorted(shares * sums[-1])]]
    return edges


def find_bins(values: Float32Array, edges: Float32Array) -> ByteArray:
    parts = np.split(values, range(1_024, len(values), 1_024))
    return np.concatenate([(part[:, :, None] > edges).sum(2, np.uint8) for part in parts])


def add_trees(bins: ByteArray, trees: Rows, logits: Float64Array) -> Float64Array:
    _local_features.add_trees(bins, bins.shape[1], trees, logits)
    return logits


def _grow_tree(bins: ByteArray, derivatives: Float64Array, rng: np.random.Generator) -> Rows:
    tree, nodes = np.zeros(1, TREE_DTYPE), np.zeros(len(bins), np.uint8)
    for node_count in 2 ** np.arange(DEPTH):
        sums = np.zeros((node_count, bins.shape[1], BIN_COUNT, 2))
        _local_features.add_histograms(bins, nodes, derivatives, sums)
        left = sums.cumsum(2)
        gains = sum(x[..., 0] ** 2 / (x[..., 1] + RIDGE) for x in (left, left[:, :, -1:] - left))
        gains *= rng.random((node_count, bins.shape[1], 1)) < FEATURE_SHARE
        gains[..., -1] *= 1 + 1e-9  # On a tie, no split sends unseen values to an empty leaf.
        features, thresholds = np.divmod(np.reshape(gains, (node_count, -1)).argmax(1), BIN_COUNT)
        tree["feature"][0, node_count : 2 * node_count] = features
        tree["bin"][0, node_count : 2 * node_count] = thresholds
        nodes = 2 * nodes + (bins[np.arange(len(bins)), features[nodes]] > thresholds[nodes])
    errors, curvatures = (np.bincount(nodes, column, LEAF_COUNT) for column in derivatives.T)
    tree["leaf"] = LEARNING_RATE * (errors / (curvatures + RIDGE)).clip(-MAX_STEP, MAX_STEP)
    return tree


def boost_trees(
    bins: ByteArray,
    labels: BoolArray,
    weights: Float64Array,
    offsets: Float64Array,
    is_held_out: BoolArray,
) -> Generator[None, None, Rows]:
    """Yield after each tree. Return as many as minimize the loss on the rows that are held out."""
    rng, logits, trees = np.random.default_rng(0), offsets.copy(), [np.zeros(0, TREE_DTYPE)]
    training_weights, held_rows = weights * ~is_held_out, np.flatnonzero(is_held_out)
    losses: list[float] = []
    while True:
        probabilities = compute_probabilities(logits)
        errors = labels - probabilities
        losses.append(-np.sum(weights[held_rows] * np.log1p(-abs(errors[held_rows]))))
        best_count = int(np.argmin(losses))
        if len(trees) > min(MAX_TREE_COUNT, best_count + MAX_STALLED_TREE_COUNT):
            return np.concatenate(trees[: best_count + 1])
        sizes = training_weights * np.sqrt(abs(errors))
        rates = np.minimum(1, SAMPLED_ROW_COUNT / sizes.sum() * sizes)
        rows = np.flatnonzero(rng.random(len(rates)) < rates)
        curvatures = probabilities[rows] * (1 - probabilities[rows])
        derivatives = (
            np.stack([errors[rows], curvatures], 1) * (weights[rows] / rates[rows])[:, None]
        )
        trees.append(_grow_tree(bins[rows], derivatives, rng))
        add_trees(bins, trees[-1], logits)
        yield
