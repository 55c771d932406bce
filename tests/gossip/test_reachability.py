import random
import zlib

import msgspec
import pytest

from meshwell.config.alliance import MAX_SLOT_COUNT
from meshwell.gossip import Frame, Reachability, decode_frame, encode_frame
from meshwell.gossip.link import Link
from meshwell.gossip.reachability import EPOCH_ROUND_COUNT, decode_bitmap, encode_bitmap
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
    assert max(mesh.frame_sizes) <= 52 + 129


def test_large_bitmap_is_rarely_sent_once_its_flood_has_ended():
    link, reachability = Link(0), Reachability(0)
    reachability.set_roster(list(range(5_000)))
    sizes, bitmap = [], encode_bitmap(random.Random(0).getrandbits(5_000))
    for schedule_round in range(10 * EPOCH_ROUND_COUNT):
        link.frame = Frame(1, 0, schedule_round, 0, reachability=bitmap)
        sizes.append(len(reachability.advance_round(schedule_round, True, [link])))
    assert max(sizes) > 600
    assert sum(sizes) / len(sizes) < 100


@pytest.mark.parametrize("slot_count", [0, 9, 1_024, 1_025, MAX_SLOT_COUNT])
def test_every_bitmap_fits_in_a_frame_and_decodes(slot_count):
    for bitmap in (2**slot_count - 1, 2**slot_count // 2, random.Random(0).getrandbits(slot_count)):
        frame = decode_frame(encode_frame(Frame(1, 0, 0, 0, reachability=encode_bitmap(bitmap))))
        assert decode_bitmap(frame.reachability) == bitmap


def test_compressed_bitmap_is_decoded_within_the_roster_limit():
    assert decode_bitmap(b"\1" + zlib.compress(b"\xff" * 10**6)) == 2**MAX_SLOT_COUNT - 1
    assert decode_bitmap(b"\1not zlib") == 0


def test_neighbor_cannot_raise_the_count_above_the_roster():
    mesh = Mesh([0] * 5)
    mesh.frame_changes[1] = lambda frame: msgspec.structs.replace(frame, reachability=b"\0\xff")
    mesh.frame_changes[2] = lambda frame: msgspec.structs.replace(
        frame, reachability=b"\xff" * 2_048
    )
    mesh.run_rounds(3 * EPOCH_ROUND_COUNT)
    assert get_counts(mesh) == {5}
