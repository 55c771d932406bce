"""An overloaded learner adds no handshakes for peers that are only slow, but repairs its links."""

import pytest

from meshwell.gossip import Frame
from meshwell.gossip.link import SILENCE_TIMEOUT_TICKS
from meshwell.gossip.overlay import LISTENER_REDIAL_INTERVAL_TICKS, OVERLOAD_TIMEOUT_FACTOR
from tests.gossip.test_overlay import OverlayNetwork, SingleOverlay


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_slow_dials_cause_substitutes_only_without_overload(is_overloaded):
    neighbor_slots = SingleOverlay(0).run_ticks(10)
    member = SingleOverlay(0)
    member.overlay.is_overloaded, member.delay_ticks = is_overloaded, dict.fromkeys(range(200), 15)
    assert (sorted(member.run_ticks(150)) == sorted(neighbor_slots)) == is_overloaded
    assert member.overlay.neighbor_slots == sorted(neighbor_slots)


def test_silent_links_are_kept_longer():
    member = SingleOverlay(0)
    member.run_ticks(10)
    overlay = member.overlay
    overlay.is_overloaded, neighbor_slots = True, overlay.neighbor_slots
    last_tick = 10 + OVERLOAD_TIMEOUT_FACTOR * SILENCE_TIMEOUT_TICKS
    assert not any(overlay.advance_tick(tick).close_slots for tick in range(11, last_tick + 1))
    assert sorted(overlay.advance_tick(last_tick + 1).close_slots) == neighbor_slots


def test_partition_is_repaired_and_healed_during_a_lasting_overload():
    network = OverlayNetwork(60)
    network.run_ticks(20)
    original_edges = network.get_edges()
    for overlay in network.overlays:
        overlay.is_overloaded = True
    network.sides[:20] = 1
    network.run_ticks(400)
    assert network.count_components() == 2
    network.sides[:] = 0
    network.run_ticks(200)
    assert network.get_edges() == original_edges


@pytest.mark.parametrize(("is_overloaded", "max_count"), [(False, 700), (True, 55)])
def test_handshakes_stay_within_a_budget_whatever_closes_the_links(is_overloaded, max_count):
    overlay, link_count = SingleOverlay(0).overlay, 0
    overlay.is_overloaded = is_overloaded
    for tick in range(1, 1_001):
        for slot in overlay.advance_tick(tick).dial_slots:
            link_count += overlay.open_link(slot, tick)
            overlay.close_link(slot, tick)
    assert max_count / 2 < link_count <= max_count


def test_members_that_share_nothing_are_rarely_redialed():
    overlay, dial_counts = SingleOverlay(0).overlay, []
    for tick in range(1, 1_001):
        dial_counts.append(len(dial_slots := overlay.advance_tick(tick).dial_slots))
        for slot in dial_slots:
            overlay.open_link(slot, tick)
        for slot in overlay.links:
            overlay.accept_frame(slot, Frame(tick, 0, 0, 0), tick, 0)
    assert 0 < sum(dial_counts[-500:]) <= 3 * 500 / LISTENER_REDIAL_INTERVAL_TICKS
