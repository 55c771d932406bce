import msgspec
import pytest

from meshwell.gossip.reachability import EPOCH_ROUND_COUNT, PAGE_SLOT_COUNT
from tests.gossip.mesh import Mesh


def get_counts(mesh):
    running_slots = set(mesh.peers) - mesh.stopped_slots
    return {mesh.peers[slot].reachability.count_members() for slot in running_slots}


@pytest.mark.parametrize("slot_count", [20, 1_000, 10_000])
def test_count_is_exact_and_frame_sizes_do_not_depend_on_the_roster(slot_count):
    slots = range(0, slot_count, slot_count // 20)
    mesh = Mesh([0] * 20, slots=slots)
    refresh_round_count = (slot_count // PAGE_SLOT_COUNT + 2) * EPOCH_ROUND_COUNT + 1
    mesh.run_rounds(refresh_round_count)
    for _ in range(2 * EPOCH_ROUND_COUNT):
        mesh.run_rounds(1)
        assert get_counts(mesh) == {20}
    mesh.stopped_slots = set(slots[::7])
    mesh.run_rounds(refresh_round_count)
    assert get_counts(mesh) == {17}
    assert mesh.frame_sizes == {95, 115}


def test_neighbor_cannot_raise_the_count_above_the_roster():
    mesh = Mesh([0] * 5)
    mesh.frame_changes[1] = lambda frame: msgspec.structs.replace(
        frame, reachability=b"\0" + b"\xff" * 64
    )
    mesh.frame_changes[2] = lambda frame: msgspec.structs.replace(frame, reachability=b"\xff" * 65)
    mesh.run_rounds(3 * EPOCH_ROUND_COUNT)
    assert get_counts(mesh) == {5}
