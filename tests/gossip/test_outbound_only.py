"""Members that accept no dial have as many mutual links as the others."""

import numpy as np
import pytest

from meshwell.gossip import Overlay
from tests.gossip.test_overlay import OverlayNetwork


def start_network(member_count, stride):
    network = OverlayNetwork(member_count, frozenset(range(1, member_count, stride)))
    network.run_ticks(40)
    return network


@pytest.mark.parametrize("stride", [2, 3])
@pytest.mark.parametrize("member_count", [2, 3, 6, 9, 16, 40, 200])
def test_links_are_mutual_with_up_to_half_of_the_members_outbound_only(member_count, stride):
    network = start_network(member_count, stride)
    edges, dialable_count = network.get_edges(), member_count - len(network.outbound_slots)
    assert network.count_components() == 1
    for slot, overlay in enumerate(network.overlays):
        mutual_count = sum((other, slot) in edges for other in overlay.neighbor_slots)
        assert mutual_count >= min(3, dialable_count - (slot not in network.outbound_slots))
        assert len(overlay.neighbor_slots) <= 8
        assert overlay.is_settled
        assert not overlay.list_failed_slots()
    if member_count > 16:
        assert edges == {(b, a) for a, b in edges}


@pytest.mark.parametrize("island_size", [12, 50, 100])
def test_each_side_of_a_partition_mixes_every_member_and_the_rings_return(island_size):
    network = start_network(200, 3)
    original_edges = network.get_edges()
    network.sides[:island_size] = 1
    network.run_ticks(75)
    assert network.count_components() == 2
    network.sides[:] = 0
    network.run_ticks(60)
    assert network.get_edges() == original_edges


@pytest.mark.parametrize("member_count", [9, 16, 40])
def test_survivors_stay_connected_whichever_half_fails(member_count):
    network, rng = start_network(member_count, 3), np.random.default_rng(member_count)
    for _ in range(10):
        failed_slots = rng.permutation(member_count)[: member_count // 2]
        network.sides[failed_slots] = 1 + failed_slots
        network.run_ticks(100)
        assert network.count_components() == 1 + len(failed_slots)
        network.sides[:] = 0
        network.run_ticks(100)
        assert network.count_components() == 1


def test_a_block_moves_no_other_member_on_the_rings():
    member_ids, outbound_slots = {slot: str(slot) for slot in range(60)}, frozenset(range(1, 60, 2))

    def list_first_dials(blocked_slots):
        overlay = Overlay(1)
        overlay.set_roster("alliance", 3, member_ids, outbound_slots, blocked_slots)
        return overlay.advance_tick(1).dial_slots

    dial_slots = list_first_dials(frozenset())
    assert list_first_dials(frozenset(member_ids.keys() - dial_slots)) == dial_slots
