"""Each exemption applies to its own faults, and not to the nearest ones that leave evidence."""

import pytest

from meshwell_testbed.faults import ClockFault, Crash, DiskWipe, create_partition
from meshwell_testbed.simulation import SimulationSettings
from meshwell_testbed.simulation.timeline import FaultTimeline

ISOLATION = create_partition([[0], [1, 2, 3, 4]], 0, 400)


def offset_clocks(members, offset_s, start_round):
    return ClockFault(
        members=members, start_round=start_round, duration_rounds=20, offset_s=offset_s
    )


@pytest.mark.parametrize(
    ("faults", "is_lost"),
    [
        ([offset_clocks([0, 1, 2], 60, 50)], True),
        ([offset_clocks([0, 1, 2], -60, 100)], True),
        ([offset_clocks([0, 1], 60, 50), Crash(members=[2, 3], duration_rounds=80)], True),
        ([offset_clocks([0, 1], 60, 50)], False),
        ([offset_clocks([0, 1, 2], 4, 50)], False),
        ([offset_clocks([0, 1, 2], -4, 300)], False),
        ([offset_clocks([1, 2, 3, 4], 60, 50)], False),
        ([offset_clocks([0, 1, 2], -60, 50)], False),
        ([offset_clocks([0, 1, 2], 60, 100)], False),
        ([offset_clocks([0], 60, 50), *ISOLATION], False),
    ],
)
def test_time_is_lost_only_if_the_neighbors_share_the_error(faults, is_lost):
    assert FaultTimeline(SimulationSettings(5), faults).is_time_lost(0, 100) == is_lost


@pytest.mark.parametrize(
    ("offset_s", "start_round", "is_lost"),
    [(60, 50, True), (3_600, 0, True), (-3_600, 0, True), (4, 50, False), (3_600, 100, False)],
)
def test_offset_is_lost_only_after_a_large_shared_error(offset_s, start_round, is_lost):
    timeline = FaultTimeline(
        SimulationSettings(5), [offset_clocks([0, 1, 2], offset_s, start_round)]
    )
    assert timeline.may_lose_offset(0, 100) == is_lost


@pytest.mark.parametrize(
    ("faults", "is_lost"),
    [
        ([*ISOLATION, offset_clocks([0], -4, 300)], True),
        ([*ISOLATION, offset_clocks([0], 4, 270)], True),
        ([*ISOLATION, offset_clocks([0], 3_600, 270)], True),
        ([], False),
        (ISOLATION, False),
        ([offset_clocks([0], 4, 270)], False),
        ([*ISOLATION, offset_clocks([0], 4, 200)], False),
        ([*ISOLATION, offset_clocks([0], 3_600, 20)], False),
    ],
)
def test_a_snapshot_round_is_lost_only_in_isolation_with_a_wrong_clock(faults, is_lost):
    assert FaultTimeline(SimulationSettings(5), faults).may_lose_round(0, 300) == is_lost


@pytest.mark.parametrize(("start_round", "is_confirmed"), [(0, True), (1, False)])
def test_error_from_the_boot_lasts_longer_than_its_rounds(start_round, is_confirmed):
    timeline = FaultTimeline(SimulationSettings(3), [offset_clocks([0, 1, 2], 3_600, start_round)])
    assert bool(timeline.find_confirmed_round(0)) == is_confirmed


def test_only_the_wiped_member_has_a_later_fence():
    wipe = DiskWipe(members=[0], start_round=50, duration_rounds=5)
    timeline = FaultTimeline(SimulationSettings(3), [wipe])
    assert (timeline.find_fence_round(0), timeline.find_fence_round(1)) == (55, float("-inf"))
