import numpy as np
import pytest

from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, RowEncoder
from meshwell.privacy import calibrate_noise_multiplier
from meshwell_testbed.evaluation import compute_base_loss, create_holdout, evaluate_models
from meshwell_testbed.textbook import (
    TextbookNetwork,
    TextbookNoise,
    compute_noise_scale,
    compute_rates,
)
from meshwell_testbed.workload import STANDARD_SCHEDULE, StandardWorkload

FIELD_SIZES = BENCHMARK_FEATURES.field_sizes
FIELD_COUNT = len(FIELD_SIZES)
NO_ROWS = EncodedBatch(np.zeros((0, FIELD_COUNT), np.uint16), np.zeros(0, np.uint8))


@pytest.mark.parametrize("first_round", [0, 500, 10_000])
@pytest.mark.parametrize(("noise", "norm"), [("laplace", 1), ("gaussian", 2)])
def test_a_row_costs_the_whole_budget_and_little_more(noise, norm, first_round):
    noise = TextbookNoise(noise)
    difference, cost = compute_rates(noise, first_round)[0], 0.0
    for index in range(first_round, first_round + 2_000):
        cost += FIELD_COUNT * (difference / compute_noise_scale(noise, index, FIELD_COUNT)) ** norm
        difference *= 1 - compute_rates(noise, index)[1]
    assert 1 <= cost < 1.01


@pytest.mark.parametrize(
    ("noise", "deviation"),
    [
        (TextbookNoise.LAPLACE, 2**0.5 / 4),
        (TextbookNoise.GAUSSIAN, calibrate_noise_multiplier(4, 1e-9)),
    ],
)
def test_a_neighbor_receives_the_calibrated_noise_and_an_isolated_member_none(noise, deviation):
    network = TextbookNetwork(noise, [4.0] * 3, FIELD_SIZES, STANDARD_SCHEDULE, 3)
    network.run_round(0, [NO_ROWS] * 3, np.array([[1, -1], [0, -1], [-1, -1]]))
    expected = compute_rates(noise, 0)[1] * deviation * compute_noise_scale(noise, 0, FIELD_COUNT)
    expected *= network.step_factor
    assert network.models[0, 1:].std() == pytest.approx(expected, rel=0.04)
    assert not network.models[2, 1:].any()


@pytest.mark.parametrize("noise", TextbookNoise)
def test_learns_when_the_noise_is_small(noise):
    workload, encoder = StandardWorkload(2, 3), RowEncoder(BENCHMARK_FEATURES)
    network = TextbookNetwork(noise, [500.0] * 2, FIELD_SIZES, STANDARD_SCHEDULE, 3)
    for index in range(400):
        batches = [workload.encode_member_round(member, index, encoder) for member in range(2)]
        network.run_round(index, batches, np.array([[1], [0]]))
    holdout = create_holdout(workload, 400, 50_000)
    assert evaluate_models(network.models, holdout)[0].max() < 0.97 * compute_base_loss(
        holdout.targets
    )
