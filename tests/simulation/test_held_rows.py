"""No row enters twice if an image from a long wait returns just after the wait has ended."""

import random

import pytest

from meshwell.privacy import deferred_rows
from meshwell.privacy.warm_up import WarmUp
from meshwell_testbed.faults import Crash, DiskRollback, create_partition
from meshwell_testbed.simulation import SimulationSettings, run_simulation

SLOTS, HEAL_ROUND = range(4), 450


def count_repeated_rows(seed, max_round_count=120):
    """Member 0 is isolated. With an odd seed, it also restarts without a neighbor."""
    rng = random.Random(seed)
    round_count = rng.randrange(max_round_count - 15, max_round_count)
    rollback_round = HEAL_ROUND + round_count
    faults = [
        *create_partition([[0], SLOTS[1:]], 60, HEAL_ROUND - 60, is_reset=True),
        *[Crash(members=[0], start_round=80, duration_rounds=rng.choice([2, 100]))] * (seed % 2),
        Crash(
            members=SLOTS[1:], start_round=rollback_round, duration_rounds=1
        ),  # No summary stays.
        DiskRollback(
            members=[0], start_round=rollback_round, duration_rounds=1, age_rounds=round_count + 1
        ),
    ]
    settings = SimulationSettings(len(SLOTS), rollback_round + 250, seed, "small", share_delay_s=17)
    violations = run_simulation(settings, faults=faults).violations
    return sum("entered the mechanism again" in item.message for item in violations)


@pytest.fixture(autouse=True)
def block_watermarks_early(monkeypatch):
    monkeypatch.setattr(deferred_rows, "MAX_DEFERRED_CYCLE_COUNT", 3)


@pytest.mark.parametrize("max_round_count", [55, 120])
@pytest.mark.parametrize("seed", range(4))
def test_image_from_a_long_wait_repeats_no_row(seed, max_round_count):
    assert count_repeated_rows(seed, max_round_count) == 0


@pytest.mark.parametrize("seed", range(2))
def test_checker_reports_a_process_that_ignores_its_hold(monkeypatch, seed):
    hold_rows = WarmUp.hold_rows

    def log_without_waiting(warm_up, *arguments):
        is_held = hold_rows(warm_up, *arguments)
        warm_up._hold_monotonic_s = 0.0
        return is_held

    monkeypatch.setattr(WarmUp, "hold_rows", log_without_waiting)
    assert count_repeated_rows(seed, 55) > 0
