"""Each exemption applies to its own faults, and not to the nearest ones that leave evidence."""

import pytest

from meshwell.testbed.faults import ClockFault, Crash, create_partition
from meshwell.testbed.simulation import SimulationSettings
from meshwell.testbed.simulation.timeline import FaultTimeline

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
        ([offset_clocks([1, 2, 3, 4], 60, 50)], False),
        ([offset_clocks([0, 1, 2], -60, 50)], False),
        ([offset_clocks([0, 1, 2], 60, 100)], False),
        ([offset_clocks([0], 60, 50), *ISOLATION], False),
    ],
)
def test_time_is_lost_only_if_the_neighbors_share_the_error(faults, is_lost):
    assert FaultTimeline(SimulationSettings(5), faults).is_time_lost(0, 100) == is_lost


@pytest.mark.parametrize(
    ("faults", "image_round", "is_lost"),
    [
        (ISOLATION, 0, True),
        ([*ISOLATION, offset_clocks([0], -4, 300)], 200, True),
        ([*ISOLATION, offset_clocks([0], 4, 270)], 200, True),
        ([], 0, False),
        (ISOLATION, 200, False),
        (ISOLATION, None, False),
        ([*ISOLATION, offset_clocks([0], 4, 200)], 200, False),
        ([*ISOLATION, offset_clocks([0], 3_600, 270)], 200, False),
    ],
)
def test_a_snapshot_round_is_lost_only_in_isolation(faults, image_round, is_lost):
    timeline = FaultTimeline(SimulationSettings(5), faults)
    assert timeline.may_lose_round(0, 300, image_round) == is_lost
