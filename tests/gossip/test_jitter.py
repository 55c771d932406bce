import numpy as np
import pytest

from meshwell.gossip import SendJitter
from meshwell.testbed.audit.replay import LatenessTrace, compare_replays
from tests.core.network import SeededSource

ROUND_INTERVAL_S = 0.2


class UniformJitter(SendJitter):
    """The control: independent uniform offsets, and no feedback."""

    def draw_offset_s(self):
        self._fill_bytes(self._buffer)
        return 0.14 * int.from_bytes(self._buffer[:4]) / 2**32


def create_trace(mean_ms, deviation_ms, unmeasured_ms=0.0):
    shape = (mean_ms / deviation_ms) ** 2
    measured_s = np.random.default_rng(3).gamma(shape, mean_ms / shape / 1e3, 50_000)
    return LatenessTrace(measured_s, measured_s + unmeasured_ms / 1e3)


def draw_send_times_s(jitter, lateness_s, round_count):
    times_s = []
    for _ in range(round_count):
        times_s.append(jitter.draw_offset_s() + lateness_s)
        jitter.record_lateness(lateness_s)
    return np.array(times_s)


@pytest.mark.parametrize(
    "busy_trace",
    [create_trace(1.8, 0.9), create_trace(7.0, 0.7), create_trace(3.0, 1.0, unmeasured_ms=0.15)],
    ids=["earlier", "later", "partly unmeasured"],
)
def test_a_minute_of_send_times_does_not_reveal_the_lateness(busy_trace):
    arguments = create_trace(3.7, 0.7), busy_trace, 300
    assert max(compare_replays(*arguments, 1_500).aucs.values()) < 0.55
    assert max(compare_replays(*arguments, 200, UniformJitter).aucs.values()) > 0.7


@pytest.mark.parametrize("lateness_s", [0.001, 0.004, 0.008])
def test_an_hour_of_send_times_has_the_same_mean_at_any_lateness(lateness_s):
    expected, actual = (
        draw_send_times_s(SendJitter(ROUND_INTERVAL_S, SeededSource(3).fill_bytes), value, 18_000)
        for value in (0.0, lateness_s)
    )
    assert actual.mean() == pytest.approx(expected.mean(), abs=1e-5)


@pytest.mark.parametrize("round_interval_s", [0.01, ROUND_INTERVAL_S, 60])
@pytest.mark.parametrize("lateness_s", [-1.0, 0.0, 0.005, 1e6])
def test_deadlines_leave_time_for_transit(round_interval_s, lateness_s):
    jitter = SendJitter(round_interval_s, SeededSource(4).fill_bytes)
    offsets_s = draw_send_times_s(jitter, lateness_s, 5_000) - lateness_s
    assert -1e-9 <= offsets_s.min() < offsets_s.max() <= 0.72 * round_interval_s


def test_a_pause_is_forgotten_within_ten_rounds():
    expected, paused = (SendJitter(ROUND_INTERVAL_S, SeededSource(5).fill_bytes) for _ in range(2))
    paused.record_lateness(60.0)
    differences_s = draw_send_times_s(expected, 0.0, 20) - draw_send_times_s(paused, 0.0, 20)
    assert differences_s[0] > 0
    assert np.abs(differences_s[10:]).max() < 0.002


def test_the_sends_of_many_learners_are_spread_over_the_round():
    fill_bytes = SeededSource(6).fill_bytes
    jitters = [SendJitter(ROUND_INTERVAL_S, fill_bytes) for _ in range(1_000)]
    offsets_s = [jitter.draw_offset_s() for _ in range(20) for jitter in jitters]
    counts, _ = np.histogram(offsets_s, 20, (0, ROUND_INTERVAL_S))
    assert counts.max() < 0.1 * len(offsets_s)


def test_the_ends_of_the_window_drift_between_minutes():
    jitter = SendJitter(ROUND_INTERVAL_S, SeededSource(7).fill_bytes)
    minutes_s = np.sort(draw_send_times_s(jitter, 0.0, 300 * 200).reshape(200, 300))
    # Sampling alone moves the mean of the 15 extreme values by 1.2 ms.
    assert minutes_s[:, :15].mean(1).std() > 0.002
    assert minutes_s[:, -15:].mean(1).std() > 0.002
