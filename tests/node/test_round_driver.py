"""Postponed, late and skipped rounds, on a manual clock."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

import pytest

from meshwell.core import Instant, RoundOutput
from meshwell.node import round_driver
from meshwell.node.counters import TransportCounters

ROUND_INTERVAL_S = 0.2
DEADLINE_OFFSET_S = 0.05
MAX_RETRY_DELAY_S = 0.005


class ManualDriver:
    """A driver whose learner has run round 0."""

    def __init__(self, monkeypatch):
        self.time_s = self.timer_expiry_s = 0.0
        self.has_current_settings = True
        self.counters, self.log = TransportCounters(), mock.Mock()
        self.learner = mock.Mock(run_round=self._run_round, is_awaiting_frames=False)
        self.learner.row_steps.is_pending = False
        self._run_round(Instant(0, 0))
        self.network, loop = mock.Mock(), mock.Mock()
        clock = SimpleNamespace(monotonic=lambda: self.time_s, time=lambda: self.time_s)
        monkeypatch.setattr(round_driver, "time", clock)
        monkeypatch.setattr(round_driver, "create_timer", lambda: -1)
        monkeypatch.setattr(round_driver, "set_timer", self._set_timer)
        monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
        round_driver.RoundDriver(
            self.learner,
            ROUND_INTERVAL_S,
            self.network,
            writer=mock.Mock(),
            metrics=mock.Mock(),
            counters=self.counters,
            log=self.log,
            report_failure=lambda error: pytest.fail(repr(error)),
            has_current_settings=lambda _: self.has_current_settings,
        )
        _, self._handle_timer = loop.add_reader.call_args.args

    def advance_clock(self, duration_s):
        self.time_s += duration_s
        if self.time_s >= self.timer_expiry_s:
            self.timer_expiry_s = math.inf
            self._handle_timer()

    def _set_timer(self, _, delay_s):
        self.timer_expiry_s = self.time_s + delay_s

    def _run_round(self, now):
        schedule_round = self.learner.schedule_round = int(now.monotonic_s / ROUND_INTERVAL_S)
        self.learner.next_deadline_s = (schedule_round + 1) * ROUND_INTERVAL_S + DEADLINE_OFFSET_S
        return RoundOutput([], [], [], [])


@pytest.mark.parametrize(
    ("lateness_s", "on_time_count", "skipped_count"),
    [(0.001, 1, 0), (0.099, 1, 0), (0.101, 0, 0), (0.16, 0, 0), (1.01, 0, 5), (2.0, 0, 10)],
)
def test_a_round_counts_its_own_lateness_and_the_rounds_that_it_skips(
    monkeypatch, lateness_s, on_time_count, skipped_count
):
    driver = ManualDriver(monkeypatch)
    driver.advance_clock(driver.learner.next_deadline_s + lateness_s)
    assert driver.counters == TransportCounters(1, on_time_count, skipped_count)
    driver.advance_clock(driver.learner.next_deadline_s + 0.001 - driver.time_s)
    assert driver.counters == TransportCounters(2, on_time_count + 1, skipped_count)
    logged_counts = [call.kwargs["skipped_count"] for call in driver.log.write_event.mock_calls]
    assert logged_counts == ([] if on_time_count else [skipped_count])


@pytest.mark.parametrize("lateness_s", [0.3, 0.95])
def test_a_lagging_learner_runs_every_round_and_catches_up(monkeypatch, lateness_s):
    driver = ManualDriver(monkeypatch)
    driver.advance_clock(driver.learner.next_deadline_s + lateness_s)
    while driver.time_s < 4.1:
        driver.advance_clock(0.001)
    assert driver.learner.schedule_round == driver.counters.round_count == 20
    assert driver.counters.skipped_round_count == 0


def test_a_late_round_waits_for_frames_only_until_its_timeout(monkeypatch):
    driver = ManualDriver(monkeypatch)
    driver.learner.is_awaiting_frames, deadline_s = True, driver.learner.next_deadline_s
    driver.advance_clock(deadline_s + 0.06)
    while not driver.counters.round_count:
        driver.advance_clock(0.001)
    assert 0.8 <= driver.time_s - deadline_s < 1
    assert driver.counters == TransportCounters(round_count=1)
    first, *others = (call.args[1] for call in driver.network.deliver_frames.mock_calls)
    assert (first, set(others)) == (False, {True})


def test_a_postponed_round_runs_as_soon_as_the_settings_are_current(monkeypatch):
    driver = ManualDriver(monkeypatch)
    driver.has_current_settings = False
    driver.advance_clock(driver.learner.next_deadline_s + 2.0)
    assert driver.counters == TransportCounters()
    driver.has_current_settings = True
    driver.advance_clock(MAX_RETRY_DELAY_S)
    assert driver.counters == TransportCounters(round_count=1, skipped_round_count=10)


def test_round_waits_for_the_steps_of_an_admission(monkeypatch):
    driver = ManualDriver(monkeypatch)
    row_steps = driver.learner.row_steps
    row_steps.is_pending = True
    for step_count in range(1, 30):
        driver.advance_clock(0.02)
        assert (row_steps.run_step.call_count, driver.counters.round_count) == (step_count, 0)
    row_steps.is_pending = False
    driver.advance_clock(0)
    assert driver.counters.round_count == 1
