"""Any ballot, bitmap, summary or update frame is used, ignored or refused as a protocol error."""

import random
import struct
import zlib
from contextlib import suppress

import pytest
from msgspec.structs import replace

from meshwell.gossip import PeerProtocolError, decode_frame, encode_frame
from meshwell.gossip.reachability import ZLIB_PREFIX, decode_bitmap, encode_bitmap
from meshwell.gossip.update_exchange import (
    CHUNK_BYTES,
    MAX_BATCH_BYTES,
    UPDATE_FRAME_PREFIX,
    UpdateExchange,
)
from meshwell.gossip.wire import MAX_BITMAP_BYTES, MAX_SCHEDULE_ROUND, Ballot, Tally, Vote
from meshwell.node.summary_exchange import SummaryExchange, split_summary
from meshwell.privacy.ledger_summary import LedgerSummary
from tests.gossip.mesh import Mesh
from tests.simulation.test_fuzzing import mutate_bytes

MEMBER_COUNT = 8


def create_bitmap(rng):
    bit_count = rng.choice([0, MEMBER_COUNT, 1_100, 8 * MAX_BITMAP_BYTES])
    return rng.choice([rng.getrandbits(bit_count), 2**bit_count - 1, 2**bit_count >> 1])


def create_ballot(frame, rng):
    """Return random tallies, and copies of the valid votes of `frame` with other values."""

    def select_round(limit):
        return rng.choice([frame.schedule_round + rng.randrange(-200, 200), 0, limit, -limit])

    tallies = [
        Tally(select_round(MAX_SCHEDULE_ROUND), create_bitmap(rng), create_bitmap(rng))
        for _ in range(rng.randrange(4))
    ]
    votes = [
        Vote(
            rng.choice([vote.slot, rng.randrange(MEMBER_COUNT + 1), 2**16 - 1]),
            rng.choice([vote.round, select_round(2**63 - 1)]),
            rng.choice([vote.serial, 0, 2**64 - 1]),
            rng.choice([vote.signature, rng.randbytes(64)]),
        )
        for vote in (*frame.ballot.votes[:20], Vote(0, 0, 0, bytes(64)))
    ]
    return Ballot(rng.random() < 0.5, rng.randrange(256), tuple(tallies), tuple(votes))


@pytest.mark.parametrize("seed", range(4))
def test_random_ballots_and_bitmaps_of_one_member_move_no_schedule(seed):
    mesh, rng, vote_counts = Mesh([0.0] * MEMBER_COUNT, seed), random.Random(seed), []

    def change_frame(frame):
        vote_counts.append(len(frame.ballot.votes))
        bitmap = mutate_bytes(encode_bitmap(create_bitmap(rng)), rng)[:MAX_BITMAP_BYTES]
        changed = replace(frame, ballot=create_ballot(frame, rng), reachability=bitmap)
        with suppress(PeerProtocolError):
            changed = decode_frame(mutate_bytes(encode_frame(changed), rng))
        return replace(changed, sequence=frame.sequence)  # The sender checks its acknowledgement.

    mesh.run_rounds(20)
    mesh.frame_changes[0] = change_frame
    for _ in range(150):
        mesh.run_rounds(1)
        for slot in range(1, MEMBER_COUNT):
            assert abs(mesh.get_schedule_error_rounds(slot)) < 1
            assert 1 <= mesh.peers[slot].reachability.count_members() <= MEMBER_COUNT
    assert any(vote_counts)


def test_mutated_bitmap_is_decoded_within_the_roster_limit():
    rng = random.Random(0)
    oversized = ZLIB_PREFIX + zlib.compress(b"\xff" * 1_000_000)
    for _ in range(3_000):
        data = mutate_bytes(rng.choice([encode_bitmap(create_bitmap(rng)), oversized]), rng)
        assert decode_bitmap(data[: 1 + MAX_BITMAP_BYTES]).bit_length() <= 8 * MAX_BITMAP_BYTES


def test_only_an_unchanged_summary_is_accepted():
    rng, echoes, frames = random.Random(0), [], [(1, bytes(40))]
    summary = LedgerSummary._make((1.0, 2.0, 3.0, 4.0, 5, (6.0, 7.0, 8.0), 2**127 + 9))
    exchange = SummaryExchange([bytes(32)], echoes.append)
    exchange.append_summary(frames, summary, 1_000)
    valid_echo = split_summary(frames[0][1])[1]
    for _ in range(3_000):
        echo = split_summary(mutate_bytes(frames[0][1], rng))[1]
        echo = rng.choice([echo, mutate_bytes(valid_echo, rng)])
        exchange.receive_echo(echo)
        assert echoes == [summary] * (echo == valid_echo)
        echoes.clear()


@pytest.mark.parametrize("seed", range(4))
def test_any_sequence_of_update_frames_has_one_task_of_each_kind_per_slot(seed):
    rng, loads, applications, applied_sizes = random.Random(seed), [], {}, []

    def apply_batch(slot, batch, on_done):
        assert slot not in applications
        applications[slot] = on_done
        applied_sizes.append(len(batch))

    exchange = UpdateExchange(lambda *arguments: loads.append(arguments[-1]), apply_batch)
    exchange.announce_version(2)
    for slot in (slots := range(3)):
        exchange.open_link(slot)
    for _ in range(5_000):
        slot, version = rng.choice(slots), rng.choice([0, 1, 2**32 - 1, exchange.version + 1])
        frame = UPDATE_FRAME_PREFIX + struct.pack("<BI", rng.randrange(4), version)
        frame += bytes(rng.choice([0, 1, CHUNK_BYTES]))
        try:
            exchange.receive_frame(slot, mutate_bytes(frame, rng) if rng.random() < 0.1 else frame)
        except PeerProtocolError:
            exchange.close_link(slot)
            exchange.open_link(slot)
        assert len(loads) <= len(slots)
        if loads and rng.random() < 0.3:
            loads.pop(rng.randrange(len(loads)))(bytes(rng.choice([0, 1, 3 * CHUNK_BYTES])))
        if slot in applications and rng.random() < 0.3:
            exchange.announce_version(exchange.version + rng.randrange(2))
            applications.pop(slot)()
        frames = exchange.create_frames()
        assert len(frames) == len(dict(frames))
    assert 0 < max(applied_sizes) <= MAX_BATCH_BYTES
