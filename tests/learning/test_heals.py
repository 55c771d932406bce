"""Every side of a long partition plans the same short windows during the catch-up."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.heals import CATCH_UP_CYCLE_COUNT, HealDetector
from meshwell.learning.quorum import PAUSE_TIMEOUT_CYCLES
from meshwell.learning.rule import InformationFilter
from meshwell_testbed.faults import Crash, create_partition
from tests.simulation.support import start_simulation


@pytest.mark.parametrize(
    ("member_counts", "is_heal"),
    [
        pytest.param([32] + [16] * 100, True, id="halves"),
        pytest.param([32] + [4] * 100, True, id="islands"),
        pytest.param([32] + [30] * 100, False, id="two members"),
        pytest.param([32] + [16] * 10, False, id="short"),
        pytest.param([1] + [16] * 100, False, id="late joiners"),
        pytest.param([32] + [16] * (PAUSE_TIMEOUT_CYCLES + 1), False, id="after the timeout"),
        pytest.param([64] + [32] * 300 + [16] * 100, True, id="after a lasting loss"),
    ],
)
def test_only_a_large_side_with_a_backlog_starts_a_catch_up(member_counts, is_heal):
    detector, recent_count = HealDetector(), 0
    for cycle, member_count in enumerate(member_counts + [32] * 100, 1):
        for _ in range(7):  # A paused learner records in every round.
            detector.record_member_count(cycle, member_count)
        recent_count += detector.is_heal_recent
    assert recent_count == is_heal * CATCH_UP_CYCLE_COUNT


@pytest.mark.parametrize("backlog_cycle_count", [0, 3])
@pytest.mark.parametrize(("age_share", "max_cycle_count"), [(0.7, 32), (1, 128)])
def test_windows_after_a_heal_do_not_depend_on_the_own_backlog(
    backlog_cycle_count, age_share, max_cycle_count
):
    rule = InformationFilter(ScheduleSettings(0.2, 3_000), (1, 16_000))
    rule.set_declared_snr(1_000)
    rule.catch_up_cycle_count, rule.is_heal_recent = backlog_cycle_count, True
    rule.plan_cycle(200, age_share)
    assert rule.windows.count_remaining_cycles(200)[1:-1].max() == max_cycle_count


@pytest.mark.parametrize(
    ("faults", "is_heal"),
    [
        (create_partition([range(3), range(3, 6)], 30, 300), True),
        (
            [Crash(members=range(3), start_round=30, duration_rounds=300, is_power_loss=False)],
            False,
        ),
    ],
    ids=["partition", "outage"],
)
def test_all_members_agree_on_whether_a_catch_up_has_begun(faults, is_heal):
    with start_simulation(6, faults) as simulation:
        simulation.run_rounds(390)
        rules = simulation.call_machines(lambda machine: machine.get_learner()._shared.rule)
    assert np.all([rule.is_heal_recent == is_heal for rule in rules])
