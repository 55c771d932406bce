import numpy as np
import pytest

from meshwell.learning import SnapshotAverage
from meshwell.learning import snapshot as constants

BLOCK = constants.BLOCK_SAMPLE_COUNT


def test_native_average_matches_its_twin():
    rng = np.random.default_rng(0)
    expected = previous_mean = rng.standard_normal(101, "f")
    average, variance = SnapshotAverage(expected), 0.0
    for index in range(200):
        samples = np.float32(index // 100 + rng.normal(0, np.linspace(0, 1, 101), (BLOCK, 101)))
        increment = rng.standard_normal(101, "f")
        for sample in samples:
            average.add_sample(sample, increment if index % 2 else None)
        mean = samples.mean(0) - index % 2 * constants.OWN_INCREMENT_SHARE * increment
        jump_variance = constants.JUMP_VARIANCE + constants.JUMP_PER_NOISE * variance
        rate = constants.SMOOTHING * BLOCK * (1 + (mean - expected) ** 2 / jump_variance)
        expected = expected + rate / (1 + rate) * (mean - expected)
        variance += constants.NOISE_SMOOTHING * ((mean - previous_mean) ** 2 / 2 - variance)
        previous_mean = mean
        np.testing.assert_allclose(average.parameters, expected, atol=1e-4)


@pytest.mark.parametrize("deviation", [0.05, 0.2, 1.0])
def test_noise_of_any_size_is_averaged_and_a_larger_jump_is_followed(deviation):
    rng, average = np.random.default_rng(1), SnapshotAverage(np.zeros(500, np.float32))
    for _ in range(1_000):
        average.add_sample(deviation * rng.standard_normal(500, "f"))
    assert average.parameters.std() < 1.2 * deviation * np.sqrt(constants.SMOOTHING / 2)
    for _ in range(2 * BLOCK):
        average.add_sample(np.full(500, 20 * deviation, np.float32))
    assert np.all(average.parameters > 12 * deviation)


@pytest.mark.parametrize("block_count", [1, 2, 3])
@pytest.mark.parametrize("deviation", [0.1, 0.3, 1.0])
def test_noise_burst_is_not_followed_like_a_jump(deviation, block_count):
    """One draw's noise lasts a block. Among 1,000 members, some have bursts of five deviations."""
    rng, average = np.random.default_rng(2), SnapshotAverage(np.zeros(500, np.float32))
    burst = np.full((block_count, 500), 5, np.float32)
    for sample in np.vstack([rng.standard_normal((200, 500), "f"), burst]).repeat(BLOCK, 0):
        average.add_sample(deviation * sample)
    linear_response = 5 * deviation * (1 - (1 + constants.SMOOTHING * BLOCK) ** -block_count)
    assert average.parameters.mean() < 1.7 * linear_response


def test_restart_keeps_the_old_value_until_it_has_a_new_average():
    average = SnapshotAverage(np.ones(3, np.float32))
    average.add_sample(np.full(3, 100, np.float32))
    average.restart()
    for _ in range(constants.WARM_UP_SAMPLE_COUNT):
        assert average.is_warming_up
        assert np.all(average.parameters == 1)
        average.add_sample(np.full(3, 1.125, np.float32))
    assert not average.is_warming_up
    np.testing.assert_allclose(average.parameters, 1.125)
