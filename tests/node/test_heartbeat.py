"""The heartbeat continues while only the learner is stopped, and shows any gap of its own."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

PROGRAM = """
import os, sys
from meshwell.native._system import read_heartbeat
from meshwell.node import heartbeat

heartbeat.HEARTBEAT_INTERVAL_S, heartbeat.compute_max_gap_s = 0.01, float
with heartbeat.run_heartbeat(sys.argv[1]) as pid:
    print(pid, flush=True)
    for line in sys.stdin:
        print(*read_heartbeat(), flush=True)
"""


@pytest.fixture
def start_program():
    processes = []

    def start(max_gap_s):
        command, pipe = [sys.executable, "-c", PROGRAM, str(max_gap_s)], subprocess.PIPE
        processes.append(process := subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True))
        return process, int(process.stdout.readline())

    yield start
    for process in processes:
        with process:
            process.kill()


def wait_until(is_reached):
    deadline_s = time.monotonic() + 60
    while not is_reached():
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


def read_heartbeat(process):
    print(file=process.stdin, flush=True)
    return tuple(map(float, process.stdout.readline().split()))


def read_new_heartbeat(process):
    start_s = time.monotonic()
    wait_until(lambda: read_heartbeat(process)[1] > start_s)
    return read_heartbeat(process)


def read_status(pid, name):
    try:
        return Path(f"/proc/{pid}/status").read_text().split(f"\n{name}:")[1].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return None


def test_heartbeat_continues_while_the_learner_is_stopped(start_program):
    process, pid = start_program(60)
    first_s, _ = read_new_heartbeat(process)
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: read_status(process.pid, "State") == "T")
    count = int(read_status(pid, "voluntary_ctxt_switches"))
    wait_until(lambda: int(read_status(pid, "voluntary_ctxt_switches")) > count + 10)
    process.send_signal(signal.SIGCONT)
    assert read_new_heartbeat(process)[0] == first_s


def test_gap_of_the_heartbeat_starts_a_new_period(start_program):
    process, pid = start_program(0.2)
    read_new_heartbeat(process)
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: read_status(pid, "State") == "T")
    time.sleep(0.3)
    resume_s = time.monotonic()
    assert read_heartbeat(process)[1] < resume_s - 0.2
    os.kill(pid, signal.SIGCONT)
    assert read_new_heartbeat(process)[0] > resume_s


@pytest.mark.parametrize("is_killed", [False, True])
def test_heartbeat_ends_with_the_learner(start_program, is_killed):
    process, pid = start_program(60)
    process.kill() if is_killed else process.stdin.close()
    assert process.wait() == -signal.SIGKILL * is_killed
    wait_until(lambda: read_status(pid, "State") in (None, "Z"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing restarts the heartbeat")
def test_heartbeat_continues_after_its_process_was_killed(start_program):
    process, pid = start_program(60)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: read_status(pid, "State") in (None, "Z"))
    kill_s = time.monotonic()
    time.sleep(2)
    assert read_heartbeat(process)[1] > kill_s
