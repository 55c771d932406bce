"""A start yields to other processes on its core, for a bounded time."""

import itertools
import os
import signal
import subprocess
import sys
import time

import pytest

from meshwell.node import start_throttle
from meshwell.node.start_throttle import MAX_THROTTLE_S, read_run_queue_wait_s, throttle_start


class SimulatedSleeps:
    """Replaces the `time` module. Only sleeps advance its clock."""

    total_s = 0.0

    def monotonic(self):
        return self.total_s

    def sleep(self, duration_s):
        self.total_s += duration_s


@pytest.fixture
def sleeps(monkeypatch):
    monkeypatch.setattr(start_throttle, "time", SimulatedSleeps())
    return start_throttle.time


def consume_cpu(duration_s):
    end_time_s = time.thread_time() + duration_s
    while time.thread_time() < end_time_s:
        sum(range(10_000))


def test_a_saturated_host_delays_a_start_by_the_limit(monkeypatch, sleeps):
    monkeypatch.setattr(start_throttle, "read_run_queue_wait_s", itertools.count().__next__)
    with throttle_start():
        consume_cpu(1.0)
    assert sleeps.total_s == pytest.approx(MAX_THROTTLE_S)


@pytest.mark.parametrize("statistics", [b"9000000 5000000000 7\n", None])
def test_a_start_without_a_known_wait_never_sleeps(monkeypatch, sleeps, tmp_path, statistics):
    monkeypatch.setattr(start_throttle, "SCHEDULER_STATISTICS_PATH", tmp_path / "schedstat")
    if statistics is not None:
        (tmp_path / "schedstat").write_bytes(statistics)
    with throttle_start():
        consume_cpu(0.1)
    assert sleeps.total_s == 0


def test_nothing_sleeps_after_a_failed_start(monkeypatch, sleeps):
    monkeypatch.setattr(start_throttle, "read_run_queue_wait_s", itertools.count().__next__)
    with pytest.raises(KeyError), throttle_start():
        raise KeyError
    total_s = sleeps.total_s
    signal.raise_signal(signal.SIGVTALRM)
    assert sleeps.total_s == total_s
    assert signal.getitimer(signal.ITIMER_VIRTUAL) == (0, 0)


def test_the_kernel_reports_the_wait_for_a_shared_core():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    command = [sys.executable, "-c", "print(flush=True)\nwhile True: pass"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            start_time_s, start_wait_s = time.monotonic(), read_run_queue_wait_s()
            consume_cpu(0.2)
            assert 0.1 < read_run_queue_wait_s() - start_wait_s < time.monotonic() - start_time_s
        finally:
            process.kill()
            os.sched_setaffinity(0, cores)
