"""`meshwell cluster up` as a user runs it."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from meshwell.client import Client
from meshwell_testbed.commands.cluster import _resolve_settings
from meshwell_testbed.workload import StandardWorkload
from tests.testbed.ports import reserve_consecutive_ports
from tests.waiting import wait_until

COMMAND = [sys.executable, "-m", "meshwell", "cluster", "up", "--directory"]


@contextlib.contextmanager
def run_cluster(directory, *options):
    """Yield the command's process and the members listed in cluster.json."""
    process = subprocess.Popen([*COMMAND, directory, *options], stdout=subprocess.PIPE, text=True)
    try:
        assert "learners are ready" in process.stdout.readline()
        yield process, json.loads((directory / "cluster.json").read_text())["members"]
    finally:
        process.terminate()
        process.communicate()


def create_client(member):
    tokens = {f"{scope}_token": token for scope, token in member["tokens"].items()}
    return Client(member["api_url"], **tokens)


def is_running(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def get_error(directory, *options):
    result = subprocess.run([*COMMAND, directory, *options], capture_output=True, text=True)
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_command(tmp_path, signal_number):
    with run_cluster(tmp_path, "--members=2", "--share-delay=1", "--load") as (process, members):
        with create_client(members[0]) as client:
            wait_until(lambda: client.get_status()["shared_row_count"] > 0)
        descendants = psutil.Process(process.pid).children(recursive=True)
        assert {member["pid"] for member in members} < {child.pid for child in descendants}
        os.kill(members[1]["pid"], signal.SIGSTOP)
        process.send_signal(signal_number)
        assert process.wait() == (-signal.SIGKILL if signal_number == signal.SIGKILL else 0)
        wait_until(lambda: not any(map(is_running, descendants)))


@pytest.fixture
def first_port():
    with reserve_consecutive_ports(6) as port:
        yield port


def test_a_second_run_resumes_and_a_dead_learner_is_not_restarted(tmp_path, first_port):
    columns = StandardWorkload(3).generate_member_round(0, 0)
    options = ["--members", "3", "--epsilon", "2", "--first-port", str(first_port)]
    with run_cluster(tmp_path, *options) as (process, members):
        assert set(members[0]) == {"id", "pid", "api_url", "config", "data_directory", "tokens"}
        assert (tmp_path / "cluster.json").stat().st_mode & 0o077 == 0
        assert str(tmp_path) in get_error(tmp_path)
        with create_client(members[0]) as client:
            wait_until(lambda: len(client.get_status()["neighbors"]) == 2)
            assert client.get_status()["transaction_count"] == 0
            client.put_batch("test", 0, columns)
            os.kill(members[0]["pid"], signal.SIGKILL)
            wait_until(lambda: not psutil.pid_exists(members[0]["pid"]))
            time.sleep(2)
            assert not client.is_ready()
        assert process.poll() is None
    assert not (tmp_path / "cluster.json").exists()
    assert "member_count = 3, not 4" in get_error(tmp_path, "--members", "4")
    assert "epsilon = 2.0, not 1.0" in get_error(tmp_path, "--epsilon", "1")
    with run_cluster(tmp_path), create_client(members[0]) as client:
        status = client.get_status()
        assert (status["transaction_count"], status["epsilon_cap"]) == (len(columns["mcc"]), 2)


def test_an_invalid_epsilon_is_named_and_the_directory_stays_usable(tmp_path):
    assert "epsilon_cap" in get_error(tmp_path, "--members", "2", "--epsilon", "-1")
    with run_cluster(tmp_path, "--members", "2") as (_, members):
        assert len(members) == 2


def test_new_cluster_stores_labelled_rows_for_their_reports(tmp_path):
    assert _resolve_settings(tmp_path, 1, {}).has_late_reports
