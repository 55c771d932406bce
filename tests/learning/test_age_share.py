"""A state counts as younger than the alliance only after a clear rise of the gain."""

import pytest

from meshwell.learning import ScheduleSettings
from meshwell.learning.information import Information
from meshwell.learning.rule import InformationFilter


def compute_age_share(gains):
    information = Information()
    for cycle, gain in enumerate(gains, 1):
        information.set_cycle(cycle, 430)
        information.add_gain(gain, is_alliance_split=False)
    return information.age_share


@pytest.mark.parametrize(
    "gains",
    [[10] * 200, [0] * 200, [10] * 100 + [1] * 100, [0] * 190 + [0, 1] * 5],
    ids=["steady", "idle", "falling", "sparse"],
)
def test_age_is_the_alliances_without_a_clear_rise(gains):
    assert compute_age_share(gains) == 1


@pytest.mark.parametrize("earlier_gain", [0, 5])
def test_age_falls_after_a_rise_and_then_recovers(earlier_gain):
    assert compute_age_share([earlier_gain] * 150 + [20] * 30) < 0.6
    assert compute_age_share([earlier_gain] * 150 + [20] * 600) == 1


@pytest.mark.parametrize(
    ("catch_up_cycle_count", "age_share", "max_cycle_count"),
    [(3, 0.3, 32), (0, 0.3, 128), (3, 1, 128)],
)
def test_windows_are_short_only_while_most_members_catch_up(
    catch_up_cycle_count, age_share, max_cycle_count
):
    rule = InformationFilter(ScheduleSettings(0.2, 3_000), (1, 16_000))
    rule.set_declared_snr(1_000)
    rule.catch_up_cycle_count = catch_up_cycle_count
    rule.plan_cycle(200, age_share)
    assert rule.windows.count_remaining_cycles(200)[1:-1].max() == max_cycle_count
