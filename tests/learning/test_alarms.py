"""Floods close their windows early, and false levels close only a bounded number."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings
from meshwell.learning.alarms import (
    ALARM_LEVEL,
    BATCH_COUNT,
    BATCH_SIZE,
    LEVEL_DRIFT,
    Alarm,
    GroupAlarms,
    count_batch_cycles,
)
from meshwell.learning.averaging import (
    FIXED_COLUMN_COUNT,
    PROBE_COLUMN_COUNT,
    AllianceSums,
    Averager,
    list_columns,
)
from meshwell.learning.limits import MemberLimits
from meshwell.learning.payload import decode_values, encode_values
from meshwell.learning.rule import InformationFilter
from meshwell.privacy import GROUP_COUNT, assign_groups

SIZES = (1, 30, 4_800)
GROUPS = assign_groups(SIZES)
IS_GROUPED = np.ones(len(GROUPS), bool)
TIME_SCALES = [430, 61_714, 740_000]  # the benchmark's, and the defaults' with each kind of label


def run_batches(compute_scores, batch_count, time_scale=TIME_SCALES[0]):
    """Return (cycle, parameters) for each alarm that makes windows due in that cycle."""
    alarms, closed = GroupAlarms(SIZES), []
    for cycle in range(batch_count * count_batch_cycles(time_scale)):
        if (alarm := alarms.take_alarm()) and (alarm.levels >= 1).any():
            closed.append((cycle, alarm.indexes[alarm.levels >= 1]))
        groups, levels = alarms.start_batch(cycle, time_scale)
        if len(groups):
            alarms.end_batch(levels + compute_scores(groups), IS_GROUPED)
    return closed


@pytest.mark.parametrize(("score", "window_count"), [(4, 1), (1.5, 4)])
def test_flood_closes_the_windows_of_its_group(score, window_count):
    closed = run_batches(lambda groups: score * (groups == 77), window_count * BATCH_COUNT)
    assert [indexes.tolist() for _, indexes in closed] == [np.flatnonzero(GROUPS == 77).tolist()]


def average_levels(flood_scores, false_offsets, declared_factor):
    """Return the honest members' mean levels in 20 batches, of which slot 0 offsets its own.

    `flood_scores` has each member's part of group 0's score. The noise of the sum has variance 1.
    """
    count, rng, results = len(flood_scores), np.random.default_rng(0), []
    rates = rng.lognormal(0, 0.4, count)
    rates[0] *= declared_factor
    member_limits = MemberLimits(rates, np.full(count, 1.5))
    averagers = [Averager(member_limits, slot, 1) for slot in range(count)]
    rings = [rng.permutation(count) for _ in range(3)]
    neighbors = np.transpose([np.roll(r, shift)[r.argsort()] for r in rings for shift in (1, -1)])
    columns, ones = list_columns(np.zeros(0, np.int64), 1), np.ones(1, np.float32)
    offsets = np.zeros((3, len(columns)))
    offsets[:, PROBE_COLUMN_COUNT:FIXED_COLUMN_COUNT] = np.reshape(false_offsets, (3, -1))
    for _ in range(20):
        levels = rng.normal(0, 1.5 * member_limits.prior_weights, (BATCH_SIZE, count))
        levels[0] += flood_scores
        sent = [
            averager.start_cycle(columns, np.zeros((3, 1), np.float32), ones, ones, own_levels)
            for averager, own_levels in zip(averagers, count * levels.T, strict=True)
        ]
        for step in range(CYCLE_ROUND_COUNT):
            sent[0] = encode_values(decode_values(sent[0]) + offsets)
            sent = [
                averager.mix_step(step, {slot: (columns, sent[slot]) for slot in slots})
                for averager, slots in zip(averagers, neighbors.tolist(), strict=True)
            ]
        levels = np.mean([averager.get_group_levels() for averager in averagers[1:]], axis=0)
        results.append(levels)
    return np.mean(results, axis=0)


@pytest.mark.parametrize("declared_factor", [1, 100])
@pytest.mark.parametrize("flooded_count", [6, 63])
def test_one_member_cannot_hide_floods_by_lowering_all_levels(flooded_count, declared_factor):
    scores = 4 / flooded_count * (np.arange(64) >= 64 - flooded_count)
    expected, levels = (
        average_levels(scores, np.full(BATCH_SIZE, offset), declared_factor) for offset in (0, -1e6)
    )
    assert expected[0] == pytest.approx(4, abs=0.6)
    assert abs(expected[1:].mean()) < 0.1
    assert (expected - levels).mean() < LEVEL_DRIFT
    assert levels[0] > ALARM_LEVEL


def test_flood_gets_the_alarm_while_false_levels_hold_all_groups_at_the_maximum():
    rng = np.random.default_rng(0)
    closed = run_batches(
        lambda groups: 20 + rng.standard_normal(len(groups)) + 6 * (groups == 77), BATCH_COUNT
    )
    assert 77 in {GROUPS[indexes[0]] for _, indexes in closed}


def test_noise_rarely_raises_an_alarm():
    rng = np.random.default_rng(0)
    assert len(run_batches(lambda groups: rng.standard_normal(len(groups)), 2_000)) < 0.2 * 2_000


@pytest.mark.parametrize("deviation", [0, 1, 1e6])
def test_false_levels_close_at_most_one_group_per_batch(deviation):
    rng = np.random.default_rng(0)
    closed = run_batches(lambda _: 1e6 + rng.normal(0, deviation, BATCH_SIZE), 100)
    assert {len(indexes) for _, indexes in closed} == {SIZES[-1] // GROUP_COUNT}


@pytest.mark.parametrize("time_scale", TIME_SCALES)
@pytest.mark.parametrize("cycle", [0, 1, 5])
def test_hold_ends_when_an_alarm_can_next_close_the_window(time_scale, cycle):
    counts = np.full(len(GROUPS), 10**9)
    GroupAlarms(SIZES).limit_holds(counts, IS_GROUPED, cycle, time_scale, is_stopping=False)
    closed = run_batches(lambda groups: 5 * (groups == 14), BATCH_COUNT, time_scale)
    ((closing_cycle, indexes),) = closed
    assert (counts[indexes] == closing_cycle - cycle).all()
    assert (counts[: sum(SIZES[:-1])] == 10**9).all()


def test_alarm_makes_only_long_windows_due():
    rule, alarms = (
        InformationFilter(ScheduleSettings(drift_horizon=3_000), SIZES),
        GroupAlarms(SIZES),
    )
    rule.state.log_exposures[1:-1] = -15
    rule.plan_cycle(1_000)
    rule.windows.end_cycle()
    groups, levels = alarms.start_batch(1_000, rule.time_scale_cycles)
    is_grouped = rule.planner.weighting.is_grouped & (np.arange(len(GROUPS)) < 2_000)
    alarms.end_batch(levels + 9 * (groups == groups[3]), is_grouped)
    windows = rule.windows.close_windows(1_001, None, alarms.take_alarm())
    is_due = np.isin(np.flatnonzero(groups[3] == GROUPS), windows.indexes[windows.is_due])
    assert is_due[:9].all()
    assert is_due[9:].mean() < 0.2


@pytest.mark.parametrize(
    ("alarmed_index", "deviations", "is_learned"), [(1, 2, False), (1, 3.7, True), (2, 3.7, False)]
)
@pytest.mark.parametrize("field_count", [1, 15])
def test_alarm_counts_as_evidence_of_a_flood(field_count, alarmed_index, deviations, is_learned):
    rule = InformationFilter(ScheduleSettings(0.2, 3_000), (1, 16_000, *[8] * field_count))
    rule.set_declared_snr(1_000)
    rule.state.log_variances[0] = -6
    rule.plan_cycle(0)
    for _ in range(BATCH_COUNT):
        rule.windows.end_cycle()
    alarm = Alarm(np.array([1]), np.float32([1]), np.array([alarmed_index]))
    windows = rule.windows.close_windows(0, None, alarm)
    sums = AllianceSums(*np.float32([[-deviations], [0.01], [1]]), 1.0)
    rule.end_cycle(windows.select_windows(windows.indexes == 1), sums)
    assert (rule.state.weights[1] > 2) == is_learned
