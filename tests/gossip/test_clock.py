import pytest

from meshwell.gossip import Instant, RoundClock

GENESIS_S, YEAR_S = 1.8e9, 3.15e7


def run_clock(boot_error_s, own_error_s, neighbor_errors_s, round_count=10):
    """Return the schedule's error in seconds after `round_count` rounds of votes."""
    clock = RoundClock(GENESIS_S, 0.2, Instant(0, GENESIS_S + boot_error_s))
    for index in range(round_count):
        now = Instant(index * 0.2, GENESIS_S + index * 0.2 + own_error_s)
        clock.apply_votes(
            now, [(GENESIS_S + error_s, None) for error_s in neighbor_errors_s], False
        )
    return clock.locate_round(Instant(0, GENESIS_S))[0] * 0.2


@pytest.mark.parametrize("error_s", [YEAR_S, -YEAR_S, 3_600, -3_600, 30, 1e308])
class TestWrongClock:
    def test_wrong_at_boot_is_corrected_by_two_neighbors(self, error_s):
        assert run_clock(error_s, error_s, [0, 0]) == 0

    @pytest.mark.parametrize("neighbor_count", [0, 1, 6])
    def test_own_step_is_ignored(self, error_s, neighbor_count):
        assert run_clock(0, error_s, [0] * neighbor_count) == 0

    @pytest.mark.parametrize("honest_count", [0, 1, 5])
    def test_one_neighbor_is_ignored(self, error_s, honest_count):
        assert run_clock(0, 0, [error_s] + [0] * honest_count) == 0

    def test_neighbors_schedules_are_not_votes(self, error_s):
        now = Instant(0, GENESIS_S)
        clock = RoundClock(GENESIS_S, 0.2, now)
        clock.apply_votes(now, [(GENESIS_S, int(min(error_s, YEAR_S) / 0.2))] * 6, True)
        assert clock.locate_round(now)[0] == 0

    def test_repairing_every_wall_clock_repairs_the_schedule(self, error_s):
        assert run_clock(error_s, 0, [0]) == 0


def test_link_delay_and_old_frames_do_not_move_the_clock():
    assert run_clock(0, 0, [-0.7] * 6, 1_000) == 0
    assert run_clock(0, 0, [-60] * 6, 3) == 0


@pytest.mark.parametrize(
    ("time_s", "schedule_round", "next_start_s"),
    [(10.05, 50, 10.2), (10.2, 51, 10.4), (-0.1, -1, 0)],
)
def test_late_rounds_are_skipped(time_s, schedule_round, next_start_s):
    clock = RoundClock(GENESIS_S, 0.2, Instant(0, GENESIS_S))
    expected = schedule_round, GENESIS_S + next_start_s - 0.2, next_start_s
    times = clock.locate_round(Instant(time_s, GENESIS_S + time_s))
    assert times == pytest.approx(expected, abs=1e-6)
