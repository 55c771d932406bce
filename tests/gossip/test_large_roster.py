"""The work of a search for neighbors does not grow with the roster."""

import pytest

from meshwell.gossip import Frame, Overlay
from meshwell.gossip.overlay import MAX_SEARCH_DEPTH

MEMBER_IDS = {slot: f"member-{slot}" for slot in range(5_000)}


def run_search(running_slots, tick_count, failure_ticks=0):
    """Dials of other members are refused at once, or time out after `failure_ticks`."""
    overlay, dial_slots = Overlay(0), [[]] * failure_ticks
    overlay.set_roster("alliance", 3, MEMBER_IDS)
    for tick in range(1, tick_count + 1):
        dial_slots.append(overlay.advance_tick(tick).dial_slots)
        for slot in running_slots.intersection(dial_slots[-1]):
            overlay.open_link(slot, tick)
        for slot in set(dial_slots[-1 - failure_ticks]) - running_slots:
            overlay.close_link(slot, tick, is_refused=not failure_ticks)
        for slot in overlay.links:
            overlay.accept_frame(slot, Frame(tick, 0, 0, 0, is_contributor=True), tick, 0)
    return overlay, dial_slots


def test_isolated_learner_tracks_few_members_and_dials_all_in_turn():
    overlay, dial_slots = run_search(set(), 2_600)
    assert len(overlay.list_failed_slots()) <= 6 * MAX_SEARCH_DEPTH
    assert sum(map(len, dial_slots[100:])) <= 4 * 2_500
    assert set().union(*dial_slots) == MEMBER_IDS.keys() - {0}


def test_probes_continue_while_redials_time_out():
    overlay, dial_slots = run_search(set(), 4_000, failure_ticks=20)
    assert set().union(*dial_slots[-500:]) - set(overlay.list_failed_slots())


@pytest.mark.parametrize("running_count", [1, 8])
def test_members_beyond_the_search_depth_become_neighbors(running_count):
    near_slots = run_search(set(), 100)[0].list_failed_slots()
    running_slots = set(sorted(MEMBER_IDS.keys() - {0, *near_slots})[:running_count])
    overlay, _ = run_search(running_slots, 2_600)
    assert len(overlay.neighbor_slots) >= min(4, running_count)
