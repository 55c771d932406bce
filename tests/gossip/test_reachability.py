import msgspec
import pytest

from meshwell.gossip.reachability import EPOCH_ROUND_COUNT
from tests.gossip.mesh import Mesh


def get_counts(mesh):
    running_slots = set(mesh.peers) - mesh.stopped_slots
    return {mesh.peers[slot].reachability.count_members() for slot in running_slots}


@pytest.mark.parametrize("slot_count", [20, 1_000, 10_000])
def test_count_is_exact_within_two_epochs_whatever_the_roster(slot_count):
    slots = range(0, slot_count, slot_count // 20)
    mesh = Mesh([0] * 20, slots=slots)
    mesh.run_rounds(2 * EPOCH_ROUND_COUNT + 1)
    for _ in range(2 * EPOCH_ROUND_COUNT):
        mesh.run_rounds(1)
        assert get_counts(mesh) == {20}
    mesh.stopped_slots = set(slots[::7])
    mesh.run_rounds(2 * EPOCH_ROUND_COUNT + 1)
    assert get_counts(mesh) == {17}
    bitmap_bytes = slots[-1] // 8 + 1
    assert mesh.frame_sizes <= {32, 52, 32 + bitmap_bytes, 52 + bitmap_bytes}


def test_large_bitmap_is_rarely_sent_once_its_flood_has_ended():
    mesh, sizes = Mesh([0] * 20, slots=range(0, 5_000, 250)), []
    mesh.run_rounds(2 * EPOCH_ROUND_COUNT)
    mesh.frame_changes[0] = lambda frame: sizes.append(len(frame.reachability)) or frame
    mesh.run_rounds(10 * EPOCH_ROUND_COUNT)
    assert max(sizes) == 594
    assert sum(sizes) / len(sizes) < 594 / 4


def test_neighbor_cannot_raise_the_count_above_the_roster():
    mesh = Mesh([0] * 5)
    mesh.frame_changes[1] = lambda frame: msgspec.structs.replace(frame, reachability=b"\xff")
    mesh.frame_changes[2] = lambda frame: msgspec.structs.replace(
        frame, reachability=b"\xff" * 2_048
    )
    mesh.run_rounds(3 * EPOCH_ROUND_COUNT)
    assert get_counts(mesh) == {5}
