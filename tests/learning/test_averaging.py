"""The alliance's sums, and what one member can change in them."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, limits
from meshwell.learning.averaging import (
    FIXED_COLUMN_COUNT,
    PROBE_COLUMN_COUNT,
    Averager,
    list_columns,
)
from meshwell.learning.flows import MAX_RECORDED_LINK_COUNT, FlowArguments, LinkFlows
from meshwell.learning.limits import MemberLimits
from meshwell.learning.payload import CODE_FORMAT, decode_values, encode_values
from meshwell.learning.state import CODE_FORMAT as STATE_FORMAT
from meshwell.learning.state import CODES_PER_UNIT, SharedState
from meshwell.native import _averaging, _states
from tests.learning import averaging_twin

MEMBER_COUNT, PARAMETER_COUNT, CYCLE_COUNT = 20, 100, 40
COLUMNS = list_columns(np.arange(PARAMETER_COUNT), PARAMETER_COUNT)
MAX_VARIANCE_EXCESS = 0.25  # Without its own energy limit, it is 0.29 to 0.67.
ONES = np.ones(PARAMETER_COUNT + 1, np.float32)
MEMBER_LIMITS = MemberLimits(np.ones(MEMBER_COUNT), np.ones(MEMBER_COUNT))
NEIGHBOR_SLOTS = (np.add.outer(range(MEMBER_COUNT), [1, -1, 4, -4, 7, -7]) % MEMBER_COUNT).tolist()


def mix_all(averagers, neighbor_slots, step, sent):
    return [
        averager.mix_step(step, {slot: (COLUMNS, sent[slot]) for slot in slots})
        for averager, slots in zip(averagers, neighbor_slots, strict=True)
    ]


def run_cycles(offsets=0.0, member_limits=MEMBER_LIMITS):
    """Return the mean sums by cycle, when slot 0 adds `offsets`. Honest scores have variance 1."""
    rng, results = np.random.default_rng(0), []
    averagers = [Averager(member_limits, slot, PARAMETER_COUNT) for slot in range(MEMBER_COUNT)]
    for _ in range(CYCLE_COUNT):
        sums = np.full((MEMBER_COUNT, 3, len(ONES)), 1 / MEMBER_COUNT, np.float32)
        sums[:, 0] = rng.normal(0, MEMBER_COUNT**-0.5, sums[:, 0].shape)
        sent = [
            averager.start_cycle(COLUMNS, own_sums, ONES, ONES / 400)
            for averager, own_sums in zip(averagers, sums, strict=True)
        ]
        for step in range(CYCLE_ROUND_COUNT):
            sent[0] = encode_values(decode_values(sent[0]) + offsets)
            sent = mix_all(averagers, NEIGHBOR_SLOTS, step, sent)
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
    offsets[2, FIXED_COLUMN_COUNT] = -1e6
    assert run_cycles(offsets)[:, 2, 0].min() > 0.5 * run_cycles()[:, 2, 0].min()


@pytest.mark.parametrize(("curvature", "variance"), [(-1, 0), (0, 1), (-1, 1)])
def test_large_declaration_does_not_excuse_variance_without_curvature(curvature, variance):
    member_limits = MemberLimits(
        np.where(np.arange(MEMBER_COUNT) % 10, 1.0, 3.0), np.ones(MEMBER_COUNT)
    )
    offsets = 1e6 * np.outer([0, curvature, variance], COLUMNS >= 0)
    _, *changes = (run_cycles(offsets, member_limits) - run_cycles(0, member_limits)).mean((0, 2))
    assert 0 < changes[1] - changes[0] < MAX_VARIANCE_EXCESS


def test_flows_survive_an_absence_and_only_the_oldest_link_is_forgotten():
    averager = Averager(MEMBER_LIMITS, MEMBER_COUNT - 1, PARAMETER_COUNT)
    zeros, offsets = (
        (COLUMNS, encode_values(np.outer([size, 0, 0], COLUMNS >= 0))) for size in (0, 100)
    )

    def admit_offset(slot):
        averager.start_cycle(COLUMNS, np.zeros((3, len(ONES)), np.float32), ONES, 0 * ONES)
        averager.mix_step(0, {slot: offsets, 1: zeros, 2: zeros})
        return averager.get_sums().scores.mean()

    first_score = admit_offset(0)
    admit_offset(3)
    assert admit_offset(0) == pytest.approx((3**0.5 - 1) * first_score, rel=1e-3)
    for slot in range(3, MAX_RECORDED_LINK_COUNT + 1):
        admit_offset(slot)
    assert admit_offset(0) == pytest.approx(first_score)


@pytest.mark.parametrize(("covered_count", "expected"), [(600, 1), (300, 2), (20, 30), (1, 600)])
def test_inflation_is_the_member_count_over_the_members_covered(covered_count, expected):
    rng, member_limits = np.random.default_rng(0), MemberLimits(np.ones(600), np.ones(600))
    rings = [rng.permutation(covered_count) for _ in range(3)]
    neighbors = [np.roll(ring, shift)[ring.argsort()] for ring in rings for shift in (1, -1)]
    averagers = [Averager(member_limits, slot, PARAMETER_COUNT) for slot in range(covered_count)]
    zeros = np.zeros((3, len(ONES)), np.float32)
    sent = [averager.start_cycle(COLUMNS, zeros, ONES, ONES) for averager in averagers]
    for step in range(CYCLE_ROUND_COUNT):
        sent = mix_all(averagers, np.transpose(neighbors).tolist(), step, sent)
    inflation = np.median([averager.get_sums().inflation for averager in averagers])
    # The excess is the mean of 24 squares. The rounding of the codes adds a little.
    assert 0.3 * (expected - 1) <= inflation - 1 <= 2.2 * (expected - 1) + 0.15


@pytest.mark.parametrize("seed", range(30))
def test_kernel_equals_its_twin(seed):
    rng = np.random.default_rng(seed)
    link_count, sources = rng.integers(1, 9), []
    size, share = (3 * seed, 0.9) if seed % 5 else (25 * seed, rng.choice([0.5, 0.99, 1]))
    for _ in range(1 + link_count):
        columns = list_columns(np.flatnonzero(rng.random(size) < share), size)
        values = rng.normal(0, rng.lognormal(), (3, len(columns)))
        sources.append((columns, encode_values(values)))
    count, rows = len(sources[0][0]), rng.permutation(10)[:link_count]
    mixed, earlier, scales = rng.random((3, 3, count), "f")
    arguments = earlier, scales, sources, PROBE_COLUMN_COUNT, FIXED_COLUMN_COUNT, 7, 0.2
    level_energies = rng.random(1 + link_count, "f") / 20
    step_limits = limits.StepLimits(
        rng.random((2, 3, 1 + link_count), "f"), level_energies, 1.5, 1.1
    )
    flow_arguments = FlowArguments(
        *(rng.standard_normal((10, 4, count), "f"), np.zeros((10, 2), "f"), bytes(rows.tolist())),
        *(rng.random((4, count), "f") / count, 9 * rng.random(count, "f")),
        *(rng.random((5, link_count), "f") / 3, rng.random(link_count, "f") / 3),
    )
    expected = averaging_twin.mix_step(*arguments, step_limits, flow_arguments)
    codes = _averaging.mix_step(mixed, *arguments, *CODE_FORMAT, *step_limits, *flow_arguments)
    for actual, values in zip((mixed, earlier, flow_arguments.flows[rows]), expected, strict=True):
        np.testing.assert_allclose(actual, values, atol=3e-3 * np.abs(values).max())
    low, high = (
        decode_values(averaging_twin.encode_values(mixed + error * abs(mixed)))
        for error in (-1e-4, 1e-4)
    )
    assert np.all((low <= decode_values(codes)) & (decode_values(codes) <= high))


def list_limits(rates, noise_multipliers):
    """Return every limit that depends on the declarations. A larger value admits more."""
    member_limits, slots = MemberLimits(rates, noise_multipliers), tuple(range(len(rates)))
    values = (
        member_limits.declared_snr,
        *(member_limits.get_step_limits(step, slots).deviations for step in (0, 1)),
        *(member_limits.get_step_limits(step, slots).level_energies for step in (0, 1)),
        *member_limits.compute_flow_limits(slots),
        1 / member_limits.compute_energy_weights(ONES),
        1 / member_limits.compute_min_variances(ONES),
    )
    return np.concatenate([np.ravel(item) for item in values])


@pytest.mark.parametrize(("rate", "noise_multiplier"), [(1e7, 1e-3), (1e7, 1.5), (1_500, 1e-3)])
@pytest.mark.parametrize(
    ("member_count", "extreme_count", "factor"), [(2, 1, 1), (64, 1, 1), (600, 1, 1), (600, 6, 2)]
)
@pytest.mark.parametrize("deviation", [0, 0.4, 1.8])
def test_extreme_declarations_are_capped_by_the_largest_other_one(
    deviation, member_count, extreme_count, factor, rate, noise_multiplier
):
    rates = 1_500 * np.random.default_rng(0).lognormal(0, deviation, member_count)
    noise_multipliers = np.full(member_count, 1.5)
    rates[:extreme_count] = factor * rates[extreme_count:].max()
    expected = list_limits(rates, noise_multipliers)
    rates[:extreme_count], noise_multipliers[:extreme_count] = rate, noise_multiplier
    np.testing.assert_allclose(list_limits(rates, noise_multipliers), expected, rtol=1e-6)


@pytest.mark.parametrize(("rate", "noise_multiplier"), [(0, 1e6), (1e7, 1e-3), (1e7, 1.5)])
def test_one_declaration_leaves_the_limits_of_equal_members_unchanged(rate, noise_multiplier):
    rates, noise_multipliers = np.full(600, 1_500.0), np.full(600, 1.5)
    expected = list_limits(rates, noise_multipliers)
    rates[0], noise_multipliers[0] = rate, noise_multiplier
    np.testing.assert_allclose(list_limits(rates, noise_multipliers), expected, rtol=0.01)


def test_local_member_of_a_large_alliance_keeps_its_weight():
    member_limits = MemberLimits(np.ones(600), np.ones(600))
    sums = np.zeros((3, 400), np.float32)
    sums[:, 0] = expected = 0.3, 0.15, 0.15
    member_limits.fit_own_sums(sums, limits.compute_scales(np.ones(400, np.float32)), 0)
    np.testing.assert_allclose(sums[:, 0], expected, rtol=1e-6)


@pytest.mark.parametrize("has_vote", [False, True])
@pytest.mark.parametrize("part_count", [1, 2, 3, 6, 15])
def test_merge_equals_that_of_the_twin(part_count, has_vote):
    rng, vote_count = np.random.default_rng(part_count), part_count + has_vote
    part_columns = (np.flatnonzero(rng.random(200) < 0.8) for _ in range(part_count))
    parts = [
        (item, rng.integers(-(2**15), 2**15, (3, len(item)), np.int16)) for item in part_columns
    ]
    table = rng.uniform(-20, 20, (3, 200)).astype(np.float32)
    arguments = parts, part_count // 2 + 1, vote_count, vote_count // 3, *STATE_FORMAT
    expected, expected_changes = averaging_twin.merge_parts(table, *arguments)
    changes = _states.merge_parts(table, *arguments)
    np.testing.assert_array_equal(table, expected)
    np.testing.assert_array_equal(np.frombuffer(changes, np.float32), expected_changes)


@pytest.mark.parametrize("column", [-1, 200])
def test_merge_refuses_a_column_outside_the_table(column):
    table, part = np.zeros((3, 200), np.float32), (np.array([column]), np.ones((3, 1), np.int16))
    with pytest.raises(ValueError, match="column_count"):
        _states.merge_parts(table, [part], 1, 1, 0, *STATE_FORMAT)


def test_flows_start_as_those_of_the_twin():
    rng, slots = np.random.default_rng(0), (4, 2, 9)
    flows, history = LinkFlows(MEMBER_LIMITS, PARAMETER_COUNT, 2), np.zeros((len(ONES), 4))
    for _ in range(20):
        indexes = np.flatnonzero(rng.random(len(ONES)) < 0.5)
        scales = 0.1 + rng.random((3, 5 + len(indexes)), "f")
        snrs, durations = rng.random((2, len(indexes)), "f")
        flows.start_cycle(indexes, scales, snrs, durations)
        actual, weights = flows.get_arguments(slots), MEMBER_LIMITS.compute_energy_weights(snrs)
        expected = averaging_twin.start_flows(
            history, indexes, scales[:, 5:], snrs, durations, weights
        )
        arrays = actual.flows[:, -1], actual.energy_weights, actual.peaks
        for values, expected_values, fixed_value in zip(
            arrays, expected, (0, 0, np.inf), strict=True
        ):
            np.testing.assert_allclose(values[..., 5:], expected_values, rtol=1e-5)
            assert (values[..., :5] == fixed_value).all()
        assert not actual.flows[:, :-1].any()
        actual.flows[:] = rng.normal(size=actual.flows.shape)
        history[indexes, 1:] = actual.flows[:, -1, 5:].T


@pytest.mark.parametrize("max_count", [5, 10_000])
def test_parts_and_disputes_equal_those_of_the_twin(max_count):
    rng, state, parts = np.random.default_rng(0), SharedState(PARAMETER_COUNT), []
    for share in (0, 0.3, 0.9, 1):
        state._table[:] = rng.normal(0, 15, state._table.shape)
        indexes = np.flatnonzero(rng.random(PARAMETER_COUNT) < share)
        data = state.encode_part(indexes)
        assert data == averaging_twin.encode_part(state._table, indexes, CODES_PER_UNIT)
        parts.append(state.decode_part(data))
    expected = averaging_twin.list_disputed_indexes(
        state.weights, parts, CODES_PER_UNIT, 9, max_count
    )
    assert sorted(state.list_disputed_indexes(parts, 9, max_count)) == sorted(expected) != []
    with pytest.raises(ValueError, match="are_indexes_below"):
        state.encode_part(np.array([-1]))
