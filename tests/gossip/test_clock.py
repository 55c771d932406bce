import random

import msgspec
import pytest

from meshwell.gossip import Instant, RoundClock
from meshwell.gossip.clock import MAX_HOLD_S, PeerClock
from tests.gossip.mesh import Mesh

GENESIS_S, YEAR_S = 1.8e9, 3.15e7
MEMBER_COUNT = 30
DELAYS = {
    "none": lambda *_: 0.001,
    "every link": lambda *_: 0.5,
    "some links": lambda first, second: 0.04 if (first + second) % 3 else 0.5,
}


def run_clock(boot_error_s, own_error_s, neighbor_errors_s, round_count=10, is_joining=False):
    """Return the clock and the last instant of `round_count` rounds that end at genesis."""
    boot_s = (1 - round_count) * 0.2
    clock = RoundClock(GENESIS_S, 0.2, Instant(boot_s, GENESIS_S + boot_s + boot_error_s))
    for index in range(1 - round_count, 1):
        now = Instant(index * 0.2, GENESIS_S + index * 0.2 + own_error_s)
        neighbors = [
            PeerClock(GENESIS_S + error_s, index - 1 + 5 * int(min(error_s, YEAR_S)))
            for error_s in neighbor_errors_s
        ]
        clock.advance_round(now, neighbors, is_joining)
    return clock, now


def get_error_rounds(*arguments):
    return run_clock(*arguments)[0].schedule_round


@pytest.mark.parametrize("error_s", [YEAR_S, -YEAR_S, 3_600, -3_600, 30, 1e308])
class TestWrongClock:
    def test_wrong_at_boot_is_corrected_by_two_neighbors(self, error_s):
        assert get_error_rounds(error_s, error_s, [0, 0], 1, True) in (-1, 0)

    def test_wrong_at_boot_is_also_corrected_after_the_join(self, error_s):
        assert get_error_rounds(error_s, error_s, [0, 0], 10 if error_s > 0 else 50) in (-1, 0)

    @pytest.mark.parametrize("neighbor_count", [0, 1, 6])
    def test_own_step_is_ignored(self, error_s, neighbor_count):
        clock, now = run_clock(0, error_s, [0] * neighbor_count)
        assert clock.schedule_round == 0
        assert clock.get_wall_error_s(now) == pytest.approx(error_s)

    @pytest.mark.parametrize("honest_count", [0, 1, 5])
    def test_one_neighbor_is_ignored(self, error_s, honest_count):
        clock, now = run_clock(0, 0, [error_s] + [0] * honest_count)
        assert (clock.schedule_round, clock.get_wall_error_s(now)) == (0, 0)

    def test_neighbors_schedules_are_not_votes(self, error_s):
        now, schedule_round = Instant(0, GENESIS_S), int(min(error_s, YEAR_S) / 0.2)
        clock = RoundClock(GENESIS_S, 0.2, now)
        neighbor = PeerClock(GENESIS_S, schedule_round, [(0, schedule_round, 0)])
        clock.advance_round(now, [neighbor] * 6, True)
        assert (clock.schedule_round, clock.next_start_s) == (0, 0.2)

    def test_repairing_every_wall_clock_repairs_the_schedule(self, error_s):
        assert get_error_rounds(error_s, 0, [0] if error_s > 0 else [0, 0]) == 0

    def test_repair_with_one_neighbor_takes_effect_after_the_hold(self, error_s):
        hold_s = min(max(0, -error_s), MAX_HOLD_S)
        assert get_error_rounds(error_s, 0, [0], round(hold_s / 0.2) + 10) == 0


def test_repaired_clock_that_one_neighbor_confirms_corrects_the_schedule_within_ten_rounds():
    assert get_error_rounds(-3_600, 0, [0], 10) in (-1, 0)


def test_link_delay_and_old_frames_do_not_move_the_clock():
    assert get_error_rounds(0, 0, [-0.7] * 6, 1_000) == 0
    assert get_error_rounds(0, 0, [-60] * 6, 3) == 0


@pytest.mark.parametrize(
    ("time_s", "schedule_round", "next_start_s"),
    [(10.05, 50, 10.2), (10.2, 51, 10.4), (-0.1, -1, 0)],
)
def test_late_rounds_are_skipped(time_s, schedule_round, next_start_s):
    clock = RoundClock(GENESIS_S, 0.2, Instant(0, GENESIS_S))
    clock.advance_round(Instant(time_s, GENESIS_S + time_s), [], False)
    expected = schedule_round, GENESIS_S + next_start_s - 0.2, next_start_s
    times = clock.schedule_round, clock.vote_s, clock.next_start_s
    assert times == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize("round_interval_s", [0.01, 0.2, 5, 60])
def test_votes_read_a_round_late_do_not_move_the_clock(round_interval_s):
    clock = RoundClock(0, round_interval_s, Instant(0, 0))
    for index in range(1, 20):
        time_s = (index + 0.69) * round_interval_s
        neighbors = [PeerClock(clock.vote_s - time_s, 2**63 - 1)] * 6
        clock.advance_round(Instant(time_s, time_s), neighbors, False)
    assert clock.get_wall_error_s(Instant(0, 0)) == 0


def get_max_neighbor_difference_rounds(mesh):
    return max(
        abs(mesh.get_schedule_error_rounds(slot) - mesh.get_schedule_error_rounds(other_slot))
        for slot, peers in mesh.peers.items()
        for other_slot in peers.overlay.neighbor_slots
    )


@pytest.mark.parametrize("delay_name", DELAYS)
def test_correct_clocks_are_not_shifted_by_link_delay(delay_name):
    mesh = Mesh([0] * MEMBER_COUNT, get_delay_s=DELAYS[delay_name])
    mesh.run_rounds(100)
    assert max(abs(mesh.get_schedule_error_rounds(slot)) for slot in mesh.peers) < 0.01


@pytest.mark.parametrize("delay_name", DELAYS)
@pytest.mark.parametrize("member_count", [2, 3, MEMBER_COUNT])
def test_rounds_align_and_return_to_true_time_after_a_repair(delay_name, member_count):
    errors_s = [1.9 * index / (member_count - 1) for index in range(member_count)]
    mesh = Mesh(errors_s, get_delay_s=DELAYS[delay_name])
    mesh.run_rounds(100)
    for _ in range(20):
        mesh.run_rounds(5)
        assert get_max_neighbor_difference_rounds(mesh) < 1.5
    mesh.wall_errors_s = dict.fromkeys(mesh.peers, 0)
    mesh.run_rounds(500)
    assert max(abs(mesh.get_schedule_error_rounds(slot)) for slot in mesh.peers) < 0.01


def test_small_step_of_a_wall_clock_repeats_and_skips_no_round():
    mesh = Mesh([0] * 8)
    mesh.run_rounds(30)
    for error_s in (-1.0, 0.5):
        mesh.wall_errors_s[0] = error_s
        mesh.run_rounds(50)
    receiver = mesh.models[mesh.peers[0].overlay.neighbor_slots[0]]
    rounds = [schedule_round for slot, _, schedule_round in receiver.payloads if slot == 0]
    assert rounds == list(range(rounds[0], rounds[0] + len(rounds)))


@pytest.mark.parametrize("shift_rounds", [-(2**60), -(2**38), -8, -2, 2, 8, 2**38, 2**60])
@pytest.mark.parametrize("max_error_s", [0, 0.5])
def test_dishonest_minority_keeps_schedules_within_the_honest_clocks(shift_rounds, max_error_s):
    rng = random.Random(shift_rounds)
    mesh = Mesh([rng.uniform(-max_error_s, max_error_s) for _ in range(MEMBER_COUNT)])
    mesh.run_rounds(20)
    for slot in mesh.peers[0].overlay.neighbor_slots[:2]:
        mesh.frame_changes[slot] = lambda frame: msgspec.structs.replace(
            frame,
            schedule_round=frame.schedule_round + shift_rounds,
            wall_s=frame.wall_s + 0.2 * shift_rounds,
        )
    mesh.run_rounds(400)
    errors_rounds = [
        abs(mesh.get_schedule_error_rounds(slot))
        for slot, peers in mesh.peers.items()
        if len(peers.overlay.neighbor_slots) > 4
    ]
    assert max(errors_rounds) < max_error_s / 0.2 + 0.01
