"""The heartbeat continues while only the learner is stopped, and shows any gap of its own."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path
from unittest import mock

import psutil
import pytest

from meshwell.node import heartbeat
from tests.node.support import connect_api, find_learner_pid, read_events, run_cluster

PROGRAM = """
import contextlib, sys
from meshwell.native._system import read_heartbeat
from meshwell.node import heartbeat

heartbeat.HEARTBEAT_INTERVAL_S, heartbeat.compute_max_gap_s = 0.01, float
with contextlib.closing(heartbeat.Heartbeat(sys.argv[1])) as process:
    print(process.pid, flush=True)
    for line in sys.stdin:
        process.restart_process(heartbeat.EventLog("member"))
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


def test_restarted_heartbeat_covers_no_earlier_time(start_program):
    process, pid = start_program(60)
    read_new_heartbeat(process)
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: read_status(pid, "State") in (None, "Z"))
    kill_s = time.monotonic()
    assert read_new_heartbeat(process)[0] > kill_s


def test_failed_restart_is_logged_and_repeated():
    log = mock.Mock()
    with contextlib.closing(heartbeat.Heartbeat(0.2)) as process:
        os.kill(process.pid, signal.SIGKILL)
        wait_until(lambda: read_status(process.pid, "State") == "Z")
        with mock.patch.object(heartbeat, "start_heartbeat", side_effect=BlockingIOError):
            process.restart_process(log)
        for _ in range(2):
            process.restart_process(log)
    names = [call.args[1] for call in log.write_event.call_args_list]
    assert names == ["heartbeat_failed", "heartbeat_restarted"]


def test_learner_restarts_its_killed_heartbeat(tmp_path):
    with run_cluster(tmp_path, 2) as cluster:
        member = cluster.members[0]
        learner = psutil.Process(find_learner_pid(member))
        with connect_api(member) as connection:
            for count in 1, 2:
                (child,) = learner.children()
                child.kill()
                wait_until(lambda n=count: len(read_events(member, "heartbeat_restarted")) == n)
            connection.sendall(b"invalid\r\n\r\n")
            while connection.recv(4_096):  # It times out if the child has a copy of the socket.
                pass
        (child,) = learner.children()
        assert child.status() != psutil.STATUS_ZOMBIE
        learner.kill()
        wait_until(lambda: read_status(child.pid, "State") in (None, "Z"))
