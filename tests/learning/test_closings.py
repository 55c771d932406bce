"""Members close the same windows, although their plans and alarm levels differ slightly."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.learning.alarms import ALARM_LEVEL, BATCH_SIZE, LEVEL_DRIFT, GroupAlarms
from meshwell.learning.closings import ClosingAgreement
from meshwell.learning.planning import WindowPlanner
from meshwell.learning.windows import DUE_THRESHOLD, RELAY_THRESHOLD
from tests.learning.lockstep import FIELD_SIZES, LockstepAlliance

MEMBER_COUNT = 16


def start_alliance(monkeypatch, couplings):
    """Return an alliance in which each slot plans all windows at its element of `couplings`."""
    alliance, plan_cycle = LockstepAlliance(MEMBER_COUNT, 0), WindowPlanner.plan_cycle
    planners = [model.rule.planner for model in alliance.models]

    def plan_fixed_couplings(planner, *arguments):
        plan_cycle(planner, *arguments)
        planner.couplings[1:-1] = couplings[planners.index(planner)]
        planner.weighting.is_grouped[1:-1] = planner.couplings[1:-1] < 0.02

    monkeypatch.setattr(WindowPlanner, "plan_cycle", plan_fixed_couplings)
    alliance.run_cycles(5)
    return alliance


def count_closing_members(alliance):
    """Run a cycle, and return the number of members that closed each weight's window."""
    alliance.run_cycles(1)
    all_windows = [model._windows for model in alliance.models if model._windows]
    indexes = [[0], *(windows.indexes[windows.is_due] for windows in all_windows)]
    return np.bincount(np.concatenate(indexes), minlength=sum(FIELD_SIZES) + 1)[1:-1]


@pytest.mark.parametrize("due_count", [1, 8, 15])
def test_members_with_nearly_equal_plans_close_the_same_windows(monkeypatch, due_count):
    factors = np.where(np.arange(MEMBER_COUNT) < due_count, 1.001, 0.999)
    counts = count_closing_members(start_alliance(monkeypatch, factors * DUE_THRESHOLD / 4))
    assert set(counts.tolist()) == {0, MEMBER_COUNT}


@pytest.mark.parametrize("due_count", [1, 8, 15])
@pytest.mark.parametrize("other_coupling", [0.019, 0.021], ids=["long", "nearly-long"])
def test_alarm_of_some_members_closes_the_windows_of_all(monkeypatch, due_count, other_coupling):
    is_due, end_batch = np.arange(MEMBER_COUNT) < due_count, GroupAlarms.end_batch
    alliance = start_alliance(monkeypatch, np.where(is_due, 0.019, other_coupling))
    all_alarms = [model.alarms for model in alliance.models]

    def end_marginal_batch(alarms, _, is_grouped):
        levels = np.zeros(BATCH_SIZE, np.float32)
        levels[3] = LEVEL_DRIFT + ALARM_LEVEL * (1.02 if is_due[all_alarms.index(alarms)] else 0.98)
        end_batch(alarms, levels, is_grouped)

    monkeypatch.setattr(GroupAlarms, "end_batch", end_marginal_batch)
    alliance.run_cycles(1)
    counts = count_closing_members(alliance)
    assert set(counts.tolist()) == {0, MEMBER_COUNT}
    assert np.count_nonzero(counts) > len(counts) / 64 + 10


def test_alarm_closes_its_windows_once_in_the_next_cycle(monkeypatch):
    alliance, end_batch = start_alliance(monkeypatch, [1e-6] * MEMBER_COUNT), GroupAlarms.end_batch
    levels = np.zeros(BATCH_SIZE, np.float32)
    monkeypatch.setattr(
        GroupAlarms, "end_batch", lambda alarms, _, mask: end_batch(alarms, levels, mask)
    )
    alliance.run_cycles(2)
    levels[3] = 9
    counts = [count_closing_members(alliance).max()]
    levels[3] = 0
    counts += [count_closing_members(alliance).max() for _ in range(3)]
    assert counts == [0, MEMBER_COUNT, 0, 0]


@pytest.mark.parametrize("seed", range(3))
def test_hardly_any_window_is_closed_by_only_some_members(seed):
    alliance = LockstepAlliance(24, seed)
    counts = np.array([count_closing_members(alliance) for _ in range(60)])
    assert np.mean(counts[counts > 0] < 24) < 0.005


def test_false_proposals_close_only_windows_that_are_nearly_due(monkeypatch):
    alliance = start_alliance(monkeypatch, np.full(MEMBER_COUNT, 0.99 * RELAY_THRESHOLD / 4))
    monkeypatch.setattr(ClosingAgreement, "take_proposal", lambda _: np.arange(sum(FIELD_SIZES)))
    monkeypatch.setattr(GroupAlarms, "take_alarm", lambda _: None)
    alliance.run_cycles(1)
    assert np.count_nonzero(count_closing_members(alliance)) == FIELD_SIZES[1] / 8


@pytest.mark.parametrize("step", range(CYCLE_ROUND_COUNT))
def test_no_hold_outlasts_the_closing_by_an_alarm(monkeypatch, step):
    alliance, end_batch = start_alliance(monkeypatch, [1e-6] * MEMBER_COUNT), GroupAlarms.end_batch
    levels, model = np.float32(9) * (np.arange(BATCH_SIZE) == 3), alliance.models[0]
    monkeypatch.setattr(
        GroupAlarms, "end_batch", lambda alarms, _, mask: end_batch(alarms, levels, mask)
    )
    for _ in range(step + 1):
        alliance.run_round()
    hold_round_counts = model.count_hold_rounds(1)
    for _ in range(CYCLE_ROUND_COUNT - step):
        alliance.run_round()
    windows = model._windows
    indexes = windows.indexes[windows.is_due & ~windows.is_intercept]
    assert set(hold_round_counts[indexes].tolist()) == {CYCLE_ROUND_COUNT - step}
