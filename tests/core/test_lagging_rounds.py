"""Learners that wait for a core at each wake-up, as on an overloaded host."""

import random
from collections import Counter
from unittest.mock import Mock

import numpy as np
import pytest

from meshwell.core import BatchRequest, Instant
from meshwell.core.round_timer import MAX_LAG_S, RoundTimer
from meshwell.gossip import RoundClock, decode_frame
from meshwell.gossip.link import MAX_STATE_BURST_COUNT, STATE_INTERVAL_FRAMES
from meshwell.learning import CYCLE_ROUND_COUNT, SharedModel
from meshwell.learning.averaging import Averager
from tests.core.network import ROUND_INTERVAL_S, Network

MEMBER_COUNT = 10
SEEDS = range(3)


class OverloadedHost:
    """Drives a settled `Network` as `RoundDriver` does. A round's frames leave after `wait_s`."""

    def __init__(self, directory, seed=0):
        self.network, self.rng = Network(directory, MEMBER_COUNT), random.Random(seed)
        self.network.run_rounds(60)
        learners = self.network.learners
        self._timers = {
            slot: RoundTimer(learner, ROUND_INTERVAL_S, self.rng.random)
            for slot, learner in learners.items()
        }
        self._wake_times_s = {slot: timer.due_s for slot, timer in self._timers.items()}
        self._unsent_messages = {}
        self.counts, self.lags_s = Counter(), {slot: [] for slot in learners}

    def run_until(self, duration_s, draw_wait_s):
        """`draw_wait_s(slot)` is the time for which a learner waits for a core."""
        network, end_time_s = self.network, self.network.time_s + duration_s
        while network.time_s < end_time_s:
            slot = min(self._wake_times_s, key=self._wake_times_s.get)
            network.time_s, timer = self._wake_times_s[slot], self._timers[slot]
            if slot in self._unsent_messages:
                network._interfaces[slot]._outbox += self._unsent_messages.pop(slot)
                network._deliver_messages()
                network.execute_writes(slot)
                timer.finish_round(network.time_s)
            elif self._attempt_round(slot):
                self._wake_times_s[slot] += draw_wait_s(slot)  # It is preempted once.
                continue
            self._wake_times_s[slot] = timer.due_s + draw_wait_s(slot)

    def _attempt_round(self, slot):
        network, timer = self.network, self._timers[slot]
        learner, interface = network.learners[slot], network._interfaces[slot]
        instant = timer.start_attempt(network.now)
        interface.deliver_frames(learner, instant)
        if timer.postpone_round(network.time_s):
            self.counts["postponed"] += 1
            return False
        self.lags_s[slot].append(network.time_s - learner.next_deadline_s)
        next_round = learner.schedule_round + 1
        frames = interface.run_round(learner, instant).frames
        self._unsent_messages[slot] = interface.take_sent_messages()
        self.counts["skipped"] += learner.schedule_round - next_round
        self.counts["states"] += sum(bool(decode_frame(data).state) for _, data in frames)
        return True


@pytest.mark.parametrize("seed", SEEDS)
def test_rounds_that_wait_for_a_core_mix_every_neighbor(tmp_path, monkeypatch, seed):
    host, mixed_counts, mix_step = OverloadedHost(tmp_path, seed), [], Averager.mix_step

    def count_codes(averager, step, codes):
        mixed_counts.append(len(codes))
        return mix_step(averager, step, codes)

    monkeypatch.setattr(Averager, "mix_step", count_codes)
    start_rounds = [learner.schedule_round for learner in host.network.learners.values()]
    host.run_until(30, lambda _: host.rng.uniform(0, 0.1))
    link_count = sum(
        (learner.schedule_round - start_round) * len(learner._peers.overlay.neighbor_slots)
        for learner, start_round in zip(host.network.learners.values(), start_rounds, strict=True)
    )
    assert host.counts["skipped"] == 0
    assert sum(mixed_counts) > 0.99 * link_count


def test_a_learner_that_gets_its_core_never_waits_for_a_neighbor(tmp_path):
    host = OverloadedHost(tmp_path)
    host.run_until(20, lambda slot: host.rng.uniform(0, 0.5) * (slot < 6))
    assert max(max(host.lags_s[slot]) for slot in range(6, MEMBER_COUNT)) == 0


def test_a_minority_cannot_hold_a_learner_behind_the_others(tmp_path):
    host = OverloadedHost(tmp_path)
    late_slot = host.network.learners[0]._peers.overlay.neighbor_slots[0]
    host.run_until(20, lambda slot: {0: 0.051, late_slot: 0.3}.get(slot, 0))
    assert host.counts["postponed"] > 0
    assert max(host.lags_s[0]) < 2 * ROUND_INTERVAL_S


@pytest.mark.parametrize("lag_s", [0.01, 0.5, MAX_LAG_S + 0.01, 3_600])
def test_a_lagging_round_sees_a_step_of_the_wall_clock_and_no_pause_is_hidden(tmp_path, lag_s):
    learner = Network(tmp_path, 1).learners[0]
    time_s = learner.next_deadline_s + lag_s
    instant = RoundTimer(learner, ROUND_INTERVAL_S).start_attempt(Instant(time_s, time_s + 1e6))
    assert instant.wall_s - instant.monotonic_s == pytest.approx(1e6, abs=1e-6)
    assert time_s - instant.monotonic_s == pytest.approx(lag_s * (lag_s <= MAX_LAG_S))


@pytest.mark.parametrize("seed", SEEDS)
def test_rows_that_arrive_while_rounds_are_skipped_wait(tmp_path, seed):
    host, row_count = OverloadedHost(tmp_path, seed), 0
    network = host.network
    host.run_until(5, lambda _: host.rng.uniform(0, 0.6))
    for _ in range(60):
        host.run_until(1, lambda _: host.rng.uniform(0, 0.6))
        rows = network.create_rows(range(row_count + 1, row_count + 11))
        sequence, row_count = row_count // 10, row_count + 10
        network.learners[0].submit_batch(BatchRequest("p", sequence, None, rows), id)
    assert host.counts["skipped"] > 100 * MEMBER_COUNT
    assert len(network.shared_rows) < 0.1 * row_count
    host.run_until(40, lambda _: 0)
    assert sorted(row_id for row_id, _ in network.shared_rows) == list(range(1, row_count + 1))


@pytest.mark.parametrize("duration_s", [5, 15, 25])
def test_a_learner_that_skips_rounds_catches_up_at_once(tmp_path, duration_s):
    host = OverloadedHost(tmp_path)
    host.run_until(duration_s, lambda slot: 0.4 * (slot == 0))
    model = host.network.learners[0]._shared
    assert model.is_skipping_rounds
    model._exchange.is_behind = model._exchange.needs_state = True
    host.run_until(4, lambda slot: 0.4 * (slot == 0))
    assert not model.is_outdated


def test_a_learner_that_skips_rounds_gets_few_states(tmp_path, monkeypatch):
    host = OverloadedHost(tmp_path)
    host.run_until(5, lambda slot: 0.4 * (slot == 0))
    learner = host.network.learners[0]
    monkeypatch.setattr(SharedModel, "needs_state", property(lambda item: item is learner._shared))
    monkeypatch.setattr(SharedModel, "answered_slots", ())
    host.counts.clear()
    host.run_until(120, lambda slot: 0.4 * (slot == 0))
    max_count = MAX_STATE_BURST_COUNT + 120 / ROUND_INTERVAL_S / STATE_INTERVAL_FRAMES
    assert 0 < host.counts["states"] <= max_count * len(learner._peers.overlay.neighbor_slots)


@pytest.mark.parametrize("max_wait_s", [0.6, 1.0, 1.5])
def test_skipped_rounds_move_no_schedule(tmp_path, max_wait_s):
    host = OverloadedHost(tmp_path)
    for _ in range(20):
        host.run_until(10, lambda _: host.rng.uniform(0, max_wait_s))
        assert all(abs(item._clock._phase_rounds) < 1 for item in host.network.learners.values())


def test_a_learner_that_skips_rounds_applies_no_sums(tmp_path, monkeypatch):
    host, apply_sums = OverloadedHost(tmp_path), Mock()
    host.run_until(10, lambda _: host.rng.uniform(0, 0.6))
    monkeypatch.setattr(SharedModel, "_apply_sums", apply_sums)
    host.run_until(30, lambda _: host.rng.uniform(0, 0.6))
    assert not apply_sums.called
    host.run_until(10, lambda _: 0)
    assert apply_sums.called


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="A host that keeps skipping rounds learns nothing."
)
def test_a_host_that_keeps_skipping_rounds_still_shares_rows(tmp_path):
    host = OverloadedHost(tmp_path)
    host.run_until(10, lambda _: host.rng.uniform(0, 0.6))
    rows = host.network.create_rows(range(1, 11))
    host.network.learners[0].submit_batch(BatchRequest("p", 0, None, rows), id)
    host.run_until(60, lambda _: host.rng.uniform(0, 0.6))
    assert len(host.network.shared_rows) == 10


def test_no_window_closes_while_its_sums_would_be_refused(tmp_path, monkeypatch):
    host, release_sums = OverloadedHost(tmp_path), SharedModel._release_sums
    host.run_until(10, lambda _: host.rng.uniform(0, 0.6))

    def check_release(model, windows):
        assert not model.is_skipping_rounds or windows.is_intercept.all()
        return release_sums(model, windows)

    monkeypatch.setattr(SharedModel, "_release_sums", check_release)
    host.run_until(30, lambda _: host.rng.uniform(0, 0.6))


@pytest.mark.parametrize("seed", SEEDS)
def test_merges_among_learners_that_skip_rounds_undo_no_served_update(tmp_path, monkeypatch, seed):
    """Seven of 16 apply one update. The other states are no newer, so they must not replace it."""
    network, rng = Network(tmp_path, 16), np.random.default_rng(seed)
    learners, apply_sums, step = network.learners, SharedModel._apply_sums, rng.normal(0, 0.01, 24)
    applying_clocks = []

    def apply_step(model, windows, sums):
        apply_sums(model, windows, sums)
        model.rule.state.weights[1:25] += step

    monkeypatch.setattr(SharedModel, "_apply_sums", apply_step)
    is_skipping = property(lambda clock: clock not in applying_clocks)
    monkeypatch.setattr(RoundClock, "is_skipping_rounds", is_skipping)
    network.run_rounds(5 * CYCLE_ROUND_COUNT)
    applying_clocks += [learners[slot]._clock for slot in rng.permutation(16)[:7]]
    network.run_rounds(CYCLE_ROUND_COUNT)
    applying_clocks.clear()
    shares = []  # of the step, by cycle and member
    for _ in range(10):
        network.run_rounds(CYCLE_ROUND_COUNT)
        weights = [learner.get_snapshot().parameters[1:25] for learner in learners.values()]
        shares.append(np.array(weights) @ step / (step @ step))
    assert np.max(shares) > 0.1
    assert np.diff(shares, axis=0).min() >= 0


@pytest.mark.parametrize("inflation", [3.0, 8.0])
def test_late_rounds_do_not_discard_the_unevenly_mixed_sums_of_slow_links(
    tmp_path, monkeypatch, inflation
):
    network, get_sums, apply_sums = Network(tmp_path, MEMBER_COUNT), Averager.get_sums, Mock()
    network.run_rounds(60)
    monkeypatch.setattr(
        Averager, "get_sums", lambda averager: get_sums(averager)._replace(inflation=inflation)
    )
    for learner in network.learners.values():
        learner.set_overloaded(True)
    network.run_rounds(2 * CYCLE_ROUND_COUNT)
    monkeypatch.setattr(SharedModel, "_apply_sums", apply_sums)
    network.run_rounds(3 * CYCLE_ROUND_COUNT)
    assert apply_sums.call_count == 3 * MEMBER_COUNT
