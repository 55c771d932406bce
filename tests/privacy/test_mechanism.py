import math

import numpy as np
import pytest
from scipy import stats

from meshwell.features import LabelCode
from meshwell.privacy import GROUP_COUNT, NO_GROUP, RowWeighting, WindowMechanism, assign_groups
from meshwell.privacy.gaussian import SAMPLER_RADIUS
from meshwell.privacy.mechanism import draw_normals
from tests.core.network import SeededSource
from tests.privacy.mechanism_twin import compute_sums, release_sums

SIZES = (1, 3, 30, 500)
ALL_INDEXES = np.arange(sum(SIZES) + 1)
ALL_GROUPS = np.arange(GROUP_COUNT)
EXTREME_VALUES = [np.nan, np.inf, -np.inf, 3e38, -3e38, 1e-45, 0.0, -0.0]
# The grid scales with the noise, so with this multiplier the outputs are the sums in float32.
NEGLIGIBLE_MULTIPLIER = 1e-12
CASE_COUNT = 1_000


class FixedSource:
    def __init__(self, words):
        self._words = np.array(words, "<u8")

    def fill_bytes(self, buffer):
        buffer[:] = self._words.ravel().view(np.uint8)


def create_mechanism(noise_multiplier=NEGLIGIBLE_MULTIPLIER, sizes=SIZES):
    return WindowMechanism(sizes, noise_multiplier, SeededSource(0))


def create_rows(rng, row_count, sizes=SIZES):
    indexes = rng.integers(0, sizes, (row_count, len(sizes))) + np.cumsum(sizes) - sizes
    return indexes.astype(np.uint16), rng.integers(0, 4, row_count, np.uint8)


def create_weighting(rng, sizes=SIZES, extreme_share=0.0):
    count = sum(sizes) + 1
    weights = rng.normal(0, 4 / math.sqrt(len(sizes)), count)
    factors = rng.choice([1, 1, 1, -1], (2, count)) * 10 ** rng.normal(1, 3, (2, count))
    values = np.vstack([weights, factors])
    is_extreme = rng.random(values.shape) < extreme_share
    return RowWeighting(
        *np.float32(np.where(is_extreme, rng.choice(EXTREME_VALUES, values.shape), values)),
        rng.random(count) < rng.choice([0, 0.5, 1]),
        np.zeros(count, np.float32),
    )


def close_windows(mechanism, indexes=ALL_INDEXES):
    return np.float64(mechanism.close_windows(indexes))


@pytest.mark.parametrize("seed", range(5))
def test_sums_equal_those_of_the_twin(seed):
    sizes = (1, 3, 30, 200, 300) if seed % 2 else SIZES  # the same number of parameters
    rng, mechanism = np.random.default_rng(seed), create_mechanism(sizes=sizes)
    weighting, rows = create_weighting(rng), create_rows(rng, 2_000, sizes)
    weighting.is_grouped[::3] = True
    mechanism.add_rows(weighting, *rows)
    expected, expected_groups = compute_sums(weighting, *rows, assign_groups(sizes))
    np.testing.assert_allclose(mechanism.close_groups(ALL_GROUPS), expected_groups, 1e-6, 1e-7)
    np.testing.assert_allclose(close_windows(mechanism), expected, rtol=1e-6, atol=1e-7)


@pytest.mark.parametrize("sizes", [(1,), (1, 2), SIZES, (1, *[2] * 127), (1, 65, 65, 70, 200)])
@pytest.mark.parametrize(
    "labels",
    [
        [LabelCode.LEGITIMATE],
        [LabelCode.FRAUD],
        [LabelCode.TRANSACTION, LabelCode.FRAUD_REPORT],
        [LabelCode.FRAUD_REPORT, LabelCode.TRANSACTION],
    ],
)
def test_largest_norm_of_one_transaction_is_one_at_any_weighting(labels, sizes):
    """Peers choose each row's weighting and which windows close. A report's columns may differ."""
    rng, mechanism = np.random.default_rng(0), create_mechanism(sizes=sizes)
    all_indexes, norms = np.arange(sum(sizes) + 1), []
    for _ in range(CASE_COUNT):
        outputs = []
        for label in labels:
            weighting = create_weighting(rng, sizes, rng.choice([0, 0.1, 1], (3, 1)))
            if rng.random() < 0.5:
                weighting.curvature_gains.fill(np.inf)
            mechanism.add_rows(weighting, create_rows(rng, 1, sizes)[0], np.uint8([label]))
            is_closed = rng.random(len(all_indexes)) < rng.choice([0, 0.5, 1])
            outputs.append(close_windows(mechanism, all_indexes[is_closed]))
            outputs.append(mechanism.close_groups(ALL_GROUPS[rng.random(GROUP_COUNT) < 0.5]))
        outputs += [close_windows(mechanism, all_indexes) for _ in range(2)]
        outputs += [mechanism.close_groups(ALL_GROUPS) for _ in range(2)]
        norms.append(np.linalg.norm(np.concatenate(outputs, axis=None)))
    assert np.max(norms) == pytest.approx(1, abs=2e-7)  # also fails for a NaN


@pytest.mark.parametrize("seed", range(20))
def test_no_group_spans_two_fields(seed):
    rng = np.random.default_rng(seed)
    sizes = [1, *np.int64(np.exp(rng.uniform(0, 9, rng.integers(1, 40))))]
    groups, fields = assign_groups(sizes), np.repeat(range(len(sizes) + 1), [*sizes, 1])
    pairs = np.unique([groups[groups != NO_GROUP], fields[groups != NO_GROUP]], axis=1)
    assert len(set(pairs[0])) == pairs.shape[1]
    assert groups[0] == groups[-1] == NO_GROUP
    assert groups.max() < GROUP_COUNT


def test_group_sums_do_not_survive_a_resume():
    rng, mechanism = np.random.default_rng(0), create_mechanism()
    weighting = create_weighting(rng)
    weighting.is_grouped[:] = True
    mechanism.add_rows(weighting, *create_rows(rng, 100))
    mechanism.retain_windows(0.0)
    assert np.abs(mechanism.close_groups(ALL_GROUPS)).max() < 1e-10


@pytest.mark.parametrize("extreme_share", [0, 0.1])
def test_an_added_row_does_not_change_what_other_rows_add(extreme_share):
    rng, mechanism = np.random.default_rng(4), create_mechanism()
    weighting, (indexes, labels) = create_weighting(rng, SIZES, extreme_share), create_rows(rng, 70)

    def sum_rows(selection):
        mechanism.add_rows(weighting, indexes[selection], labels[selection])
        return np.append(close_windows(mechanism), mechanism.close_groups(ALL_GROUPS))

    expected = sum_rows(slice(None))
    for is_added in np.eye(len(labels), dtype=bool):
        np.testing.assert_allclose(sum_rows(is_added) + sum_rows(~is_added), expected, atol=1e-5)


def test_discarded_rows_are_never_released():
    rng, mechanism = np.random.default_rng(0), create_mechanism()
    mechanism.add_rows(create_weighting(rng), *create_rows(rng, 100))
    mechanism.discard_rows()
    assert np.abs(close_windows(mechanism)).max() < 1e-10


@pytest.mark.parametrize(
    ("row", "label"),
    [([0, 1, 1, 34], 0), ([0, 1, 4, 534], 2), ([1, 1, 4, 34], 0), ([0, 1, 4, 34], 4)],
)
def test_batch_with_a_row_outside_the_sensitivity_bound_is_refused(row, label):
    mechanism, weighting = create_mechanism(), create_weighting(np.random.default_rng(0))
    with pytest.raises(ValueError, match="are_rows_valid"):
        mechanism.add_rows(weighting, np.uint16([[0, 1, 4, 34], row]), np.uint8([1, label]))
    assert np.abs(close_windows(mechanism)).max() < 1e-10


@pytest.mark.parametrize("count", [0, 1, 2, 333])
def test_noised_sums_equal_those_of_the_twin(count):
    rng, mechanism, twin_source = (
        np.random.default_rng(count),
        create_mechanism(1.5),
        SeededSource(0),
    )
    weighting, rows = create_weighting(rng), create_rows(rng, 2_000)
    mechanism.add_rows(weighting, *rows)
    sums, group_sums = compute_sums(weighting, *rows, assign_groups(SIZES))
    indexes, groups = np.sort(rng.permutation(ALL_INDEXES)[:count]), ALL_GROUPS[:count]
    expected = release_sums(sums[:, indexes], twin_source, 1.5)
    np.testing.assert_array_equal(mechanism.close_windows(indexes), expected)
    expected = release_sums(group_sums[groups], twin_source, 1.5)
    np.testing.assert_array_equal(mechanism.close_groups(groups), expected)


def test_a_group_that_does_not_exist_is_refused():
    with pytest.raises(ValueError, match=f"below {GROUP_COUNT}"):
        create_mechanism().close_groups(np.array([0, GROUP_COUNT]))


@pytest.mark.parametrize("indexes", [[3, 3], [3, 4, 3], [-1, sum(SIZES)]])
def test_a_window_cannot_be_released_twice_in_one_call(indexes):
    with pytest.raises(ValueError, match="must increase"):
        close_windows(create_mechanism(), np.array(indexes))
    with pytest.raises(ValueError, match="must increase"):
        create_mechanism().close_groups(np.array(indexes))


@pytest.mark.parametrize("noise_multiplier", [0.3, 1.5, 1e4])
@pytest.mark.parametrize("window_count", [1, 2, 7])
def test_noise_is_independent_normal_with_the_stated_deviation(noise_multiplier, window_count):
    mechanism, draw_count = create_mechanism(noise_multiplier), 10_000
    indexes = np.arange(window_count)
    draws = [
        np.append(close_windows(mechanism, indexes), mechanism.close_groups(indexes))
        for _ in range(draw_count)
    ]
    normals = np.array(draws) / noise_multiplier
    assert normals.std() == pytest.approx(1, abs=4 / math.sqrt(normals.size))
    unrounded = normals.ravel() + np.random.default_rng(0).uniform(-1, 1, normals.size) / 32
    assert stats.kstest(unrounded, "norm").pvalue > 1e-6
    consecutive = np.hstack([normals[1:], normals[:-1]])
    correlations = np.corrcoef(np.hstack([consecutive, consecutive**2]).T)
    assert np.abs(np.triu(correlations, 1)).max() < 7 / math.sqrt(draw_count)


@pytest.mark.parametrize("bit_count", [0, 1, 20, 63, 64, 65, 100, 127, 128])
def test_sampler_inverts_the_radius_distribution_into_the_tails(bit_count):
    integer = 2**bit_count - 1
    first, second = draw_normals(FixedSource([*divmod(integer, 2**64), 2**61]), 2)
    assert first == pytest.approx(second)
    tail_probability = stats.chi2.sf(first**2 + second**2, 2)
    assert tail_probability == pytest.approx((integer + 1) / 2**128, rel=1e-9, abs=0)


def test_sampler_reaches_the_radius_that_delta_assumes():
    assert draw_normals(FixedSource([0, 0, 0]), 1) == pytest.approx([SAMPLER_RADIUS])


@pytest.mark.parametrize("noise_multiplier", [0.3, 1.5, 1e4])
def test_outputs_are_multiples_of_a_sixteenth_of_the_deviation(noise_multiplier):
    rng, mechanism = np.random.default_rng(0), create_mechanism(noise_multiplier)
    mechanism.add_rows(create_weighting(rng), *create_rows(rng, 100))
    steps = 16 * close_windows(mechanism) / noise_multiplier
    np.testing.assert_allclose(steps, np.rint(steps), atol=1e-3)
