"""Members whose sums differ slightly take similar steps, and publish none that a merge undoes."""

import numpy as np
import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.rule import InformationFilter
from tests.learning.lockstep import LockstepAlliance

MAX_LOGITS_PER_DEVIATION = 5.0
MIN_UNDONE_LOGITS, UNDO_CYCLE_COUNT = 0.4, 10


@pytest.mark.parametrize("intercept_index", [0, -1], ids=["labelled", "late-labels"])
@pytest.mark.parametrize("curvature", [-0.1, 0, 0.1, 0.3, 1, 5])
@pytest.mark.parametrize("weight", [0, 1.6, 3])
def test_step_is_continuous_in_the_score(weight, curvature, intercept_index):
    rule = InformationFilter(ScheduleSettings(0.2, 3_000), (1, 16_000))
    rule.set_declared_snr(30_000)
    rule.state.weights[1:-1], rule.state.log_variances[intercept_index] = weight, -6
    rule.plan_cycle(0)
    for _ in range(16):
        rule.windows.end_cycle()
    windows = rule.windows.close_windows(0)
    windows = windows.select_windows(windows.is_due & ~windows.is_intercept)
    scores = np.linspace(-8, 8, len(windows.indexes), dtype=np.float32)  # in deviations
    ones = np.ones_like(scores)
    rule.end_cycle(windows, AllianceSums(scores, curvature * ones, ones, 1.0))
    steps = rule.state.weights[windows.indexes] - weight
    assert len(steps) > 400
    assert steps.max() > 0.3
    assert np.abs(np.diff(steps) / np.diff(scores)).max() < MAX_LOGITS_PER_DEVIATION


def count_undone_steps(snapshots):
    """Count the moves that a member takes back, and that the median member never made."""
    medians, count = np.median(snapshots, axis=1), 0
    for cycle in range(1, len(snapshots) - 1):
        moves = np.abs(snapshots[cycle] - snapshots[cycle - 1])
        for slot, index in np.argwhere(moves > MIN_UNDONE_LOGITS):
            start, later = snapshots[cycle - 1, slot, index], slice(cycle, cycle + UNDO_CYCLE_COUNT)
            is_undone = np.abs(snapshots[later, slot, index] - start).min() < moves[slot, index] / 4
            count += (
                is_undone and np.abs(medians[later, index] - start).max() < moves[slot, index] / 2
            )
    return count


@pytest.mark.parametrize(
    ("loss_probability", "skip_probability"), [(0, 0), (0.05, 0.02)], ids=["exact", "lossy"]
)
def test_no_member_publishes_a_step_that_is_undone(loss_probability, skip_probability):
    alliance = LockstepAlliance(24, 0, loss_probability, skip_probability)
    snapshots = alliance.run_cycles(70)
    assert np.count_nonzero(np.median(snapshots[-1], axis=0) > 1) > 20
    assert count_undone_steps(snapshots) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/agreed-closings.md")
def test_no_step_is_undone_on_any_of_many_seeds():
    for seed in range(24, 120):
        for probabilities in (0.05, 0.02), (0, 0):
            snapshots = LockstepAlliance(24, seed, *probabilities).run_cycles(70)
            assert count_undone_steps(snapshots) == 0


def test_members_plan_from_the_merged_state():
    """A member that planned from its own step would close other windows than its neighbors."""
    alliance = LockstepAlliance(12, 0, loss_probability=0.1)
    alliance.run_cycles(2)
    for _ in range(20):
        alliance.run_cycles(1)
        for model in alliance.models:
            np.testing.assert_array_equal(model.weighting.weights, model.rule.state.weights)


def test_members_that_are_split_on_a_rare_weight_come_to_agree():
    alliance, indexes = LockstepAlliance(24, 0), np.arange(5_000, 5_640, 32)
    alliance.run_cycles(30)
    for slot, index in enumerate(indexes):
        for neighbor in {slot, *alliance.neighbor_slots[slot], *alliance.neighbor_slots[slot + 1]}:
            alliance.models[neighbor].rule.state.weights[index] -= 1

    def compute_state_spreads():
        return np.ptp([model.rule.state.weights[indexes] for model in alliance.models], axis=0)

    alliance.run_cycles(1)
    assert np.median(compute_state_spreads()) > 0.9  # The snapshots hold such a step back.
    snapshots = alliance.run_cycles(59)[-1]
    assert np.ptp(snapshots[:, indexes], axis=0).max() < 0.25
    assert compute_state_spreads().max() < 0.25


def test_members_publish_in_the_same_round_whichever_votes_are_lost():
    alliance, steps = LockstepAlliance(12, 0, loss_probability=0.1), set()
    alliance.run_cycles(20)  # Early on, a member can fall behind and publish an adopted state.
    for round_index in range(10 * CYCLE_ROUND_COUNT):
        counts = [model.update_count for model in alliance.models]
        alliance.run_round()
        if counts != [model.update_count for model in alliance.models]:
            steps.add(round_index % CYCLE_ROUND_COUNT)
    assert len(steps) == 1
