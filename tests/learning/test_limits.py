"""What one neighbor can change in a learner's sums."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, limits
from meshwell.learning.averaging import PROBE_COLUMN_COUNT, Averager, Codes, list_columns
from meshwell.learning.flows import MAX_LINK_COUNT, LinkFlows
from meshwell.learning.limits import MemberLimits
from meshwell.learning.payload import decode_values, encode_values
from meshwell.native import _flows
from tests.learning import flows_twin

MEMBER_COUNT, PARAMETER_COUNT, CYCLE_COUNT = 20, 100, 40
COLUMNS = list_columns(np.arange(PARAMETER_COUNT), PARAMETER_COUNT)
ONES = np.ones(PARAMETER_COUNT + 1, np.float32)
MEMBER_LIMITS = MemberLimits(np.ones(MEMBER_COUNT), np.ones(MEMBER_COUNT))
NEIGHBOR_SLOTS = (np.add.outer(range(MEMBER_COUNT), [1, -1, 4, -4, 7, -7]) % MEMBER_COUNT).tolist()


def run_cycles(offsets=0.0):
    """Return the mean sums by cycle, when slot 0 adds `offsets`. Honest scores have variance 1."""
    rng, results = np.random.default_rng(0), []
    averagers = [Averager(MEMBER_LIMITS, slot, PARAMETER_COUNT) for slot in range(MEMBER_COUNT)]
    for _ in range(CYCLE_COUNT):
        sums = np.full((MEMBER_COUNT, 3, len(ONES)), 1 / MEMBER_COUNT, np.float32)
        sums[:, 0] = rng.normal(0, MEMBER_COUNT**-0.5, sums[:, 0].shape)
        sent = [
            averager.start_cycle(COLUMNS, own_sums, ONES, ONES / 400)
            for averager, own_sums in zip(averagers, sums, strict=True)
        ]
        for step in range(CYCLE_ROUND_COUNT):
            sent[0] = encode_values(decode_values(sent[0]) + offsets)
            sent = [
                averager.mix_step(step, {slot: Codes(COLUMNS, sent[slot]) for slot in slots})
                for averager, slots in zip(averagers, NEIGHBOR_SLOTS, strict=True)
            ]
        results.append(np.mean([averager.get_sums()[:3] for averager in averagers[1:]], axis=0))
    return np.array(results)


def test_honest_sums_pass_the_limits():
    scores, curvatures, variances = run_cycles().swapaxes(0, 1)
    weight = curvatures.mean()  # All members lower their weights alike, which changes no step.
    assert scores.std() == pytest.approx(weight, rel=0.1)
    np.testing.assert_allclose([curvatures, np.sqrt(variances)], weight, rtol=0.14)  # one code


@pytest.mark.parametrize("offset", [10, 100, 1e6])
@pytest.mark.parametrize(("count", "max_bias"), [(1, 0.55), (PARAMETER_COUNT, 0.2)])
def test_persistent_offset_is_limited_by_the_long_flow(monkeypatch, offset, count, max_bias):
    offsets = np.outer([offset, 0, 0], np.isin(COLUMNS, range(count)))
    expected = run_cycles()
    assert (run_cycles(offsets) - expected)[:, 0, :count].mean() < max_bias
    monkeypatch.setattr(limits, "LONG_FLOW_TIME_SCALES", 1e-6)
    assert (run_cycles(offsets) - expected)[:, 0, :count].mean() > 1.5 * max_bias


def test_negative_variance_counts_as_zero():
    offsets = np.zeros((3, len(COLUMNS)))
    offsets[2, PROBE_COLUMN_COUNT] = -1e6
    assert run_cycles(offsets)[:, 2, 0].min() > 0.5 * run_cycles()[:, 2, 0].min()


def test_flows_survive_an_absence_and_only_the_oldest_link_is_forgotten():
    flows = LinkFlows(MEMBER_LIMITS, PARAMETER_COUNT)

    def admit_offset(*slots):
        """Return the admitted part of the first slot's offset, in a new cycle."""
        flows.start_cycle(np.arange(len(ONES)), np.tile(ONES, (3, 1)), ONES, 0 * ONES)
        deviations = np.zeros((1 + len(slots), 3, len(ONES)), np.float32)
        deviations[1, 0] = 1
        return flows.admit_pulls(deviations, slots, 0)[0, 0]

    first_factor = admit_offset(0, 1, 2)
    admit_offset(3, 1, 2)
    assert admit_offset(0, 1, 2) == pytest.approx((3**0.5 - 1) * first_factor, rel=1e-3)
    for slot in range(3, MAX_LINK_COUNT + 1):
        admit_offset(slot, 1, 2)
    assert admit_offset(0, 1, 2) == pytest.approx(first_factor)


@pytest.mark.parametrize("seed", range(40))
def test_kernel_equals_its_twin(seed):
    rng = np.random.default_rng(seed)
    link_count, count = rng.integers(1, 9), rng.integers(1, 70)
    deviations = np.float32(
        rng.normal(0, rng.lognormal(size=(1 + link_count, 1, 1)), (1 + link_count, 3, count))
    )
    flows, rows = rng.standard_normal((10, 4, count), "f"), rng.permutation(10)[:link_count]
    weights, peaks = rng.random((4, count), "f") / np.float32(count), 9 * rng.random(count, "f")
    arguments = weights, peaks, rng.random((2, link_count), "f"), 1.1
    pulls, expected_factors, expected_flows = flows_twin.admit_pulls(
        deviations, flows[rows], *arguments
    )
    factors = np.empty((2, link_count), np.float32)
    _flows.admit_pulls(deviations, factors, flows, bytes(rows.tolist()), *arguments)
    np.testing.assert_allclose(deviations[1:], pulls, atol=1e-5)
    np.testing.assert_allclose(factors[0], expected_factors, atol=1.1e-3)
    np.testing.assert_allclose(flows[rows], expected_flows, atol=1.1e-3 * np.abs(pulls).max())
