"""Clock errors that neighbors share, forward steps of every clock, and false tallies."""

import random

import msgspec
import pytest

from meshwell.gossip.clock import MAX_HOLD_S
from meshwell.gossip.wire import NO_BALLOT, Ballot, Tally
from tests.gossip.mesh import ROUND_INTERVAL_S, Mesh

DAY_S, YEAR_S = 86_400, 3.15e7


def select_slots(member_count, wrong_count, is_clustered, seed):
    """A cluster grows by the member that has the most neighbors in it."""
    rng = random.Random(seed)
    if not is_clustered:
        return rng.sample(range(member_count), wrong_count)
    mesh = Mesh([0] * member_count, seed)
    mesh.run_rounds(12)
    neighbors = {slot: set(peers.overlay.neighbor_slots) for slot, peers in mesh.peers.items()}
    cluster = {rng.randrange(member_count)}
    while len(cluster) < wrong_count:
        cluster.add(max(neighbors.keys() - cluster, key=lambda s: len(neighbors[s] & cluster)))
    return sorted(cluster)


def run_shared_error(member_count, share, is_clustered, error_s, onset, seed=3, **options):
    slots = select_slots(member_count, int(share * member_count), is_clustered, seed)
    errors_s = [error_s * (slot in slots) for slot in range(member_count)]
    mesh = Mesh([0] * member_count if onset == "step" else errors_s, seed, **options)
    if onset != "start":
        mesh.separated_slots = set(slots) if onset == "heal" else set()
        mesh.run_rounds(60)
        mesh.separated_slots, mesh.wall_errors_s = set(), dict(enumerate(errors_s))
    return mesh


def list_slots_off_schedule(mesh, expected_error_s=0, max_error_rounds=1.5):
    expected_rounds = expected_error_s / ROUND_INTERVAL_S
    return [
        slot
        for slot in mesh.peers
        if abs(mesh.get_schedule_error_rounds(slot) - expected_rounds) > max_error_rounds
    ]


def set_wall_errors(mesh, error_s):
    mesh.wall_errors_s = dict.fromkeys(mesh.peers, error_s)


@pytest.mark.parametrize("onset", ["start", "step", "heal"])
@pytest.mark.parametrize("error_s", [4, -4, -3_600, YEAR_S])
@pytest.mark.parametrize(
    ("member_count", "share", "is_clustered"), [(6, 0.45, True), (20, 0.45, True), (40, 0.4, False)]
)
def test_most_clocks_decide_the_schedule(member_count, share, is_clustered, error_s, onset):
    mesh = run_shared_error(member_count, share, is_clustered, error_s, onset)
    mesh.run_rounds(150)
    assert list_slots_off_schedule(mesh) == []
    for slot, peers in mesh.peers.items():
        reported_s = peers.clock.get_wall_error_s(mesh.read_clock(slot))
        assert reported_s == pytest.approx(mesh.wall_errors_s[slot], abs=0.3)


def test_ballot_ends_when_few_clocks_are_wrong():
    mesh = run_shared_error(20, 0.45, True, 3_600, "start")
    mesh.run_rounds(100)
    mesh.wall_errors_s = dict.fromkeys(mesh.peers, 0) | {0: YEAR_S}
    mesh.run_rounds(60)
    assert list_slots_off_schedule(mesh) == []
    assert all(peers.clock.ballot.tallies == () for peers in mesh.peers.values())


def test_repairing_most_clocks_repairs_every_schedule():
    mesh = Mesh([YEAR_S] * 20)
    mesh.run_rounds(30)
    mesh.wall_errors_s |= dict.fromkeys(range(11), 0)
    mesh.run_rounds(100)
    assert list_slots_off_schedule(mesh) == []


@pytest.mark.parametrize("shift_rounds", [-(10**8), -20, 20, 10**8])
@pytest.mark.parametrize(("member_count", "liar_count"), [(6, 1), (7, 2), (30, 2)])
def test_false_tallies_do_not_move_a_correct_learner(member_count, liar_count, shift_rounds):
    def falsify_frame(frame):
        round_number, bitmap = frame.schedule_round + shift_rounds, 2**200 - 1
        return msgspec.structs.replace(
            frame,
            schedule_round=round_number,
            wall_s=frame.wall_s + ROUND_INTERVAL_S * shift_rounds,
            ballot=Ballot(False, 255, (Tally(round_number, bitmap, bitmap),)),
        )

    mesh = Mesh([0] * member_count)
    mesh.run_rounds(20)
    liars = mesh.peers[0].overlay.neighbor_slots[:liar_count]
    mesh.frame_changes = dict.fromkeys(liars, falsify_frame)
    mesh.restart_member(0)
    for _ in range(150):
        mesh.run_rounds(1)
        assert list_slots_off_schedule(mesh) == []


def test_false_tally_does_not_keep_a_wrong_clock_on_its_own_schedule():
    def falsify_frame(frame):
        tally = Tally(frame.schedule_round + 18_000, 255, 255)
        return msgspec.structs.replace(frame, ballot=Ballot(False, 255, (tally,)))

    mesh = Mesh([3_600] + [0] * 7)
    mesh.frame_changes[1] = falsify_frame
    mesh.run_rounds(30)
    assert list_slots_off_schedule(mesh) == []


@pytest.mark.parametrize("step_s", [3_600, 100 * DAY_S])
def test_forward_step_of_minutes_is_not_followed_through_a_rolling_restart(step_s):
    mesh = Mesh([0] * 6)
    mesh.run_rounds(30)
    set_wall_errors(mesh, step_s)
    for slot in mesh.peers:
        mesh.run_rounds(150)
        mesh.restart_member(slot)
        mesh.run_rounds(12)
        assert list_slots_off_schedule(mesh) == []
    set_wall_errors(mesh, 0)
    mesh.run_rounds(30)
    assert list_slots_off_schedule(mesh) == []
    assert all(peers.clock.ballot is NO_BALLOT for peers in mesh.peers.values())


@pytest.mark.parametrize(("step_s", "hold_s"), [(4, 4), (60, 60), (YEAR_S, MAX_HOLD_S)])
def test_forward_step_is_followed_once_it_has_lasted(step_s, hold_s):
    mesh = Mesh([0] * 2)
    mesh.run_rounds(30)
    set_wall_errors(mesh, step_s)
    mesh.run_rounds(hold_s / ROUND_INTERVAL_S)
    assert list_slots_off_schedule(mesh) == []
    mesh.run_rounds(100)
    assert list_slots_off_schedule(mesh, step_s) == []


def test_backward_step_and_its_repair_are_not_held():
    mesh = Mesh([0] * 8)
    mesh.run_rounds(30)
    for error_s, round_count in ((-YEAR_S, 20), (0, 100)):
        set_wall_errors(mesh, error_s)
        mesh.run_rounds(round_count)
        assert list_slots_off_schedule(mesh, error_s) == []


@pytest.mark.parametrize("suspension_s", [5, 100 * DAY_S])
def test_suspended_machine_rejoins_its_neighbors(suspension_s):
    """To its monotonic clock, the own wall clock and the neighbors' schedules step together."""
    mesh = Mesh([-suspension_s] + [0] * 7)
    mesh.separated_slots = {0}
    mesh.run_rounds(30)
    mesh.separated_slots, mesh.wall_errors_s[0] = set(), 0
    mesh.run_rounds(25)
    assert list_slots_off_schedule(mesh) == []
