"""Floods close their windows early, and false levels close only a bounded number."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.alarms import BATCH_COUNT, BATCH_SIZE, GroupAlarms, count_batch_cycles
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
