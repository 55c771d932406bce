"""The native functions of the trees, against their statements in NumPy."""

import numpy as np
import pytest

from meshwell.local_features import trees
from meshwell.local_features.trees import BIN_COUNT, LEAF_COUNT, RIDGE, TREE_DTYPE
from meshwell.native import _trees

FEATURE_COUNT = 7


def create_rows(row_count, seed=0):
    """Return bins, logits, labels and weights. The labels depend on a cross of two features."""
    rng = np.random.default_rng(seed)
    bins = rng.integers(BIN_COUNT, size=(FEATURE_COUNT, row_count), dtype=np.uint8)
    bins[0], bins[1] = 5, bins[1] // 16
    labels = rng.random(row_count) < 0.05 + 0.5 * ((bins[1] == 2) & (bins[2] > 40))
    logits, weights = rng.normal(-2, 1, row_count), rng.uniform(1, 9, row_count)
    return bins, np.float32(logits), labels, np.float32(weights)


def compute_derivatives(logits, labels, weights):
    probabilities = 1 / (1 + np.exp(-logits.astype(float)))
    return weights * np.array([labels - probabilities, probabilities * (1 - probabilities)])


def find_nodes(bins, tree, depth=5):
    nodes = np.ones(bins.shape[1], int)
    for _ in range(depth):
        nodes = 2 * nodes + (bins[tree["feature"][nodes], range(len(nodes))] > tree["bin"][nodes])
    return nodes


def grow_tree(bins, logits, labels, weights, is_allowed, sample_size, phase=0):
    tree, row_bins = np.zeros(1, TREE_DTYPE), np.ascontiguousarray(bins.T)
    _trees.grow_tree(row_bins, logits, labels, weights, is_allowed, sample_size, phase, RIDGE, tree)
    return tree[0]


@pytest.mark.parametrize("row_count", [1, 63, 64, 2_500])
def test_bins_and_leaves(row_count):
    rng = np.random.default_rng(row_count)
    choices = np.float32([np.nan, np.inf, -np.inf, *rng.normal(size=99)])
    values = rng.choice(choices, (row_count, FEATURE_COUNT))
    edges = np.sort(rng.choice(choices[1:], (FEATURE_COUNT, BIN_COUNT - 1)))
    bins, forest = trees.find_bins(values, edges), np.zeros(9, TREE_DTYPE)
    np.testing.assert_array_equal(bins.T, (values[:, :, None] > edges).sum(2))
    for name, limit in ("feature", FEATURE_COUNT), ("bin", BIN_COUNT), ("leaf", 1_000):
        forest[name] = rng.integers(limit, size=(9, LEAF_COUNT))
    expected = 1 + sum(x["leaf"][find_nodes(bins, x) - LEAF_COUNT] for x in forest)
    assert (trees.add_trees(bins, forest, np.ones(row_count, np.float32)) == expected).all()
    forest["feature"][3, 3] = FEATURE_COUNT
    with pytest.raises(ValueError, match="max_feature"):
        trees.add_trees(bins, forest, np.ones(row_count, np.float32))


def test_loss_and_derivatives():
    (bins, *rows), sums = create_rows(2_500), np.zeros((BIN_COUNT, 2))
    logits, labels, weights = rows
    logits[:4], labels[:4] = [-40, 40, -40, 40], [0, 0, 1, 1]
    expected = weights @ (np.logaddexp(0, logits.astype(float)) - labels * logits)
    assert _trees.compute_loss(*rows) == pytest.approx(expected, rel=1e-5)
    _trees.add_derivatives(*rows, bins[2].astype(np.uint16), sums)
    expected = [np.bincount(bins[2], x) for x in compute_derivatives(*rows)]
    np.testing.assert_allclose(sums.T, expected, atol=1e-3)


@pytest.mark.parametrize("row_count", [3, 40, 2_500])
@pytest.mark.parametrize("seed", range(3))
def test_tree_of_all_rows_has_the_best_splits(row_count, seed):
    bins, *rows = create_rows(row_count, seed)
    is_allowed = np.random.default_rng(seed).random((LEAF_COUNT, FEATURE_COUNT)) < 0.5
    tree, derivatives = grow_tree(bins, *rows, is_allowed, 10**9), compute_derivatives(*rows)
    for node in range(1, LEAF_COUNT):
        is_in_node = find_nodes(bins, tree, node.bit_length() - 1) == node
        is_left = bins[:, None] <= np.arange(BIN_COUNT)[:, None]
        sides = (is_left & is_in_node) @ derivatives.T, (~is_left & is_in_node) @ derivatives.T
        gains = sum(x[..., 0] ** 2 / (x[..., 1] + RIDGE) for x in sides)
        expected = gains[is_allowed[node]].max(initial=gains[0, -1])
        assert gains[tree["feature"][node], tree["bin"][node]] == pytest.approx(expected, rel=1e-4)
        if expected == gains[0, -1]:
            assert tree["bin"][node] == BIN_COUNT - 1
    leaves = find_nodes(bins, tree) - LEAF_COUNT
    errors, curvatures = (np.bincount(leaves, x, LEAF_COUNT) for x in derivatives)
    np.testing.assert_allclose(tree["leaf"], errors / (curvatures + RIDGE), atol=1e-4)


def test_sampled_rows_estimate_the_step_of_all_rows():
    (bins, *rows), rng = create_rows(20_000), np.random.default_rng(0)
    is_allowed = np.zeros((LEAF_COUNT, FEATURE_COUNT), bool)
    steps = [
        grow_tree(bins, *rows, is_allowed, 500, x)["leaf"][0] for x in rng.integers(2**30, size=200)
    ]
    error, curvature = compute_derivatives(*rows).sum(1)
    assert np.std(steps) > 0.01
    assert np.mean(steps) == pytest.approx(error / (curvature + RIDGE), abs=0.03)
