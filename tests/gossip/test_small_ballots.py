"""Ballots in which few members take part."""

from functools import cache
from unittest.mock import Mock

import msgspec
import pytest

from meshwell.gossip.signed_votes import MAX_FAILURE_COUNT, SignedVotes, encode_vote
from meshwell.gossip.wire import Ballot, Tally, Vote
from meshwell_testbed.member_keys import derive_private_key
from tests.gossip.mesh import Mesh
from tests.gossip.test_shared_clock_errors import YEAR_S, list_slots_off_schedule, set_wall_errors


@pytest.mark.parametrize("errors_s", [[-3_600], [-3_600, -YEAR_S], [30, -YEAR_S], [-3_600, YEAR_S]])
def test_repair_onto_the_schedule_of_the_only_neighbor_is_not_held(errors_s):
    mesh = Mesh([0, errors_s[0]])
    for error_s in (*errors_s, 0):
        mesh.wall_errors_s[1] = error_s
        mesh.run_rounds(60)
    assert list_slots_off_schedule(mesh) == []


def test_step_of_both_clocks_stays_held_although_the_neighbor_restarts():
    mesh = Mesh([0, 0])
    mesh.run_rounds(30)
    set_wall_errors(mesh, YEAR_S)
    mesh.run_rounds(30)
    mesh.restart_member(1)
    mesh.run_rounds(200)
    assert 0 not in list_slots_off_schedule(mesh)


@pytest.mark.parametrize(("member_count", "running_count"), [(7, 5), (60, 20), (200, 60)])
def test_two_liars_cannot_claim_the_absent_members(member_count, running_count):
    def falsify_frame(frame):
        round_number, bitmap = int(mesh.time_s / 0.2) + 18_000, 2**member_count - 1
        ballot = Ballot(True, 255, (Tally(round_number, bitmap, bitmap),))
        return msgspec.structs.replace(frame, schedule_round=round_number, ballot=ballot)

    mesh = Mesh([0] * member_count)
    mesh.stopped_slots = set(range(running_count, member_count))
    mesh.run_rounds(40)
    mesh.frame_changes = dict.fromkeys(mesh.peers[0].overlay.neighbor_slots[:2], falsify_frame)
    mesh.run_rounds(100)
    assert 0 not in list_slots_off_schedule(mesh)


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/small-ballots.md")


@cache
def sign_vote(slot, number, serial=None):
    """Return the vote that the member gave, or would have given, when its clock showed `number`."""
    serial = serial or number
    signature = derive_private_key(str(slot)).sign(encode_vote("alliance-0", number, serial))
    return Vote(slot, number, serial, signature)


@pytest.mark.parametrize("has_seen_votes", [True, pytest.param(False, marks=UNSEEN)])
def test_two_liars_cannot_replay_the_votes_of_members_that_have_left(has_seen_votes):
    def open_ballot(frame):
        return msgspec.structs.replace(frame, ballot=Ballot(False, 255))

    def falsify_frame(frame):
        number, bitmap = int(mesh.time_s / 0.2) - 160, 2**60 - 1
        votes = tuple(sign_vote(slot, number - number % 20) for slot in range(20, 60))
        ballot = Ballot(True, 255, (Tally(number, bitmap, bitmap),), votes)
        return msgspec.structs.replace(frame, schedule_round=number, ballot=ballot)

    mesh = Mesh([0] * 60)
    mesh.frame_changes = {1: open_ballot} if has_seen_votes else {}
    mesh.run_rounds(140)
    mesh.frame_changes, mesh.stopped_slots = {}, set(range(20, 60))
    mesh.run_rounds(40)
    mesh.frame_changes = dict.fromkeys(mesh.peers[0].overlay.neighbor_slots[:2], falsify_frame)
    mesh.run_rounds(80)
    assert 0 not in list_slots_off_schedule(mesh)


@pytest.mark.parametrize("delay_s", [0.001, 0.5])
def test_liars_cannot_replay_recent_votes_of_present_members(delay_s):
    def falsify_frame(frame):
        number = int(mesh.time_s / 0.2) - 100
        votes = tuple(sign_vote(slot, max(0, number)) for slot in range(30))
        ballot = Ballot(True, 255, (Tally(number, 2**30 - 1, 2**30 - 1),), votes)
        return msgspec.structs.replace(frame, schedule_round=number, ballot=ballot)

    mesh = Mesh([0] * 30, get_delay_s=lambda *_: delay_s)
    mesh.run_rounds(40)
    mesh.frame_changes = dict.fromkeys(mesh.peers[0].overlay.neighbor_slots[:2], falsify_frame)
    for _ in range(60):
        mesh.run_rounds(1)
        assert list_slots_off_schedule(mesh) == []


@pytest.mark.parametrize("delay_s", [0.001, 0.5])
@pytest.mark.parametrize("member_count", [8, 30, 60])
def test_two_liars_cannot_replay_votes_for_a_later_time(member_count, delay_s):
    """Most clocks once showed that time. All are correct again, and all members run."""

    def falsify_frame(frame):
        number = 18_000 + int((mesh.time_s - start_s) / 0.2)
        ballot = Ballot(True, 255, (Tally(number, 0, 0),), votes)
        return msgspec.structs.replace(frame, schedule_round=number, ballot=ballot)

    votes = tuple(sign_vote(slot, 18_000, serial=1) for slot in range(1, member_count))
    mesh = Mesh([0] * member_count, get_delay_s=lambda *_: delay_s)
    mesh.run_rounds(60)
    start_s = mesh.time_s
    mesh.frame_changes = dict.fromkeys(mesh.peers[0].overlay.neighbor_slots[:2], falsify_frame)
    for _ in range(60):
        mesh.run_rounds(1)
        assert list_slots_off_schedule(mesh) == []


def test_invalid_votes_cause_bounded_work():
    votes, verify = SignedVotes(0, 10, 20), Mock(return_value=False)
    votes.set_voters("alliance", range(64), None, verify)
    for now_rounds in range(40):
        votes.add_votes(1, [Vote(slot, 0, 0, bytes(64)) for slot in range(255)], now_rounds, 0)
    assert verify.call_count == 2 * MAX_FAILURE_COUNT
    verify.return_value, verify.call_count = True, 0
    for number in range(2_000):  # One voter signs ever new times.
        votes.add_votes(2, [Vote(2, number, number, bytes(64))], 40 + number // 100, 0)
    assert verify.call_count <= 4


@pytest.mark.parametrize("member_count", [3, 8, 30])
def test_schedule_that_is_behind_is_corrected_within_ten_rounds_of_the_first_link(member_count):
    mesh = Mesh([-3_600] + [0] * (member_count - 1))
    mesh.separated_slots = {0}
    mesh.run_rounds(30)
    mesh.separated_slots = set()
    while not mesh.peers[0].overlay.neighbor_slots:
        mesh.run_rounds(1)
    mesh.run_rounds(10)
    assert list_slots_off_schedule(mesh) == []
