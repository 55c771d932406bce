"""Start, crash, stop and reload of real learner processes."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import pytest

from meshwell.client import ClientError
from meshwell.config.member_edits import update_member_file
from meshwell.core import LearnerStore
from meshwell.node.counters import ON_TIME_LIMIT_S
from meshwell.storage import LocalFileSystem
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import (
    compute_own_lateness_s,
    encode_rows,
    expect_rounds_on_time,
    generate_rows,
    get_status,
    read_events,
    run_cluster,
    sample_learner,
    send_request,
)
from tests.waiting import wait_until

ROW_COUNT = 20


@pytest.fixture
def stopped_member(tmp_path):
    with Cluster(tmp_path, ClusterSettings(declared_rates=(1500.0,) * 2)) as cluster:
        yield cluster.members[0]


@contextlib.contextmanager
def run_command(member):
    arguments = [sys.executable, "-m", "meshwell", "run", "--config", str(member.config)]
    with member.log_path.open("ab") as log_file:
        process = subprocess.Popen(arguments, stderr=log_file)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def try_put_batch(client, sequence):
    try:
        return client.put_batch("p", sequence, generate_rows(ROW_COUNT, sequence), str(sequence))
    except ClientError:
        return None


def get_neighbor_slots(member):
    return {neighbor["slot"] for neighbor in get_status(member)["neighbors"]}


def test_simultaneous_start_forms_one_network(tmp_path):
    with run_cluster(tmp_path, 24) as cluster:

        def is_one_network():
            statuses = [get_status(member) for member in cluster.members]
            edges = {
                (index, neighbor["slot"])
                for index, status in enumerate(statuses)
                for neighbor in status["neighbors"]
            }
            return edges == {(second, first) for first, second in edges} and all(
                status["state"] == "active"
                and status["reachable_member_count"] == 24
                and 4 <= len(status["neighbors"]) <= 8
                for status in statuses
            )

        wait_until(is_one_network)
        for member in cluster.members:
            assert get_status(member)["transport"]["dropped_link_count"] == 0
            assert not read_events(member, "callback_failed")


def test_kill_under_load_loses_nothing_acknowledged(tmp_path):
    with run_cluster(tmp_path, 3) as cluster:
        member = cluster.members[0]
        client = member.create_client()
        sequence = 0
        for delay_s in (0.05, 0.31, 0.73, 1.1):
            before = get_status(member)
            threading.Timer(delay_s, os.kill, (cluster.get_pid(0), signal.SIGKILL)).start()
            while try_put_batch(client, sequence):
                sequence += 1
            wait_until(lambda: cluster.get_pid(0) is None)
            cluster.start([0])
            wait_until(lambda sequence=sequence: try_put_batch(client, sequence))
            sequence += 1
            after = get_status(member)
            assert after["transaction_count"] == sequence * ROW_COUNT
            assert after["epsilon_spent"] >= before["epsilon_spent"]
            assert after["round"] >= before["round"]
            assert client.get_producer("p").cursor == str(sequence - 1)
        wait_until(lambda: get_status(member)["release_count"] > 0)
        wait_until(lambda: get_neighbor_slots(member) == {1, 2})
        assert not client.get_producer("p").is_fenced


@pytest.mark.parametrize("changes", [{"epsilon_cap": 2.0}, {"noise_multiplier": 1.45}])
def test_learner_at_its_cap_sends_no_more_parameters(tmp_path, changes):
    with run_cluster(tmp_path, 3) as cluster:
        member = cluster.members[0]
        wait_until(lambda: get_status(member)["release_count"] > 0)
        cap = get_status(member)["epsilon_cap"]
        update_member_file(member.config, changes)
        if "noise_multiplier" in changes:  # It applies at a start.
            cluster.kill([0])
            cluster.start([0])
            cluster.wait_until_ready([0])
        wait_until(lambda: get_status(member)["state"] == "exhausted", timeout_s=90)
        for _ in range(2):
            before = get_status(member)
            with expect_rounds_on_time(member):
                assert try_put_batch(member.create_client(), 0)
            after = get_status(member)
            assert after["state"] == "exhausted"
            assert after["last_release_round"] == before["last_release_round"]
            assert after["epsilon_spent"] == before["epsilon_spent"] <= cap
            assert after["release_count"] == before["release_count"]
            for other in cluster.members[1:]:
                neighbors = get_status(other)["neighbors"]
                assert not any(item["is_mixed"] for item in neighbors if item["id"] == member.id)
            assert len(member.create_client().score(generate_rows(2)).probabilities) == 2
            cluster.kill([0])
            cluster.start([0])
            cluster.wait_until_ready([0])


def check_pause_counts(cluster):
    """Return how long the learner computed or waited between the end of a pause and its round."""
    member = cluster.members[0]
    before = get_status(member)

    # The round after a pause waits for a read of the settings, and a request does not.
    def find_round_after_pause():
        events = read_events(member, "round_late")[event_count:]
        return next((event for event in events if event["skipped_count"] >= 8), None)

    event_count = len(read_events(member, "round_late"))
    with sample_learner(member) as sampling:
        cluster.pause([0])
        time.sleep(2)
        resume_time_s = time.time()
        cluster.resume([0])
        event = wait_until(find_round_after_pause)
    after = get_status(member)
    counts = {name: value - before["transport"][name] for name, value in after["transport"].items()}
    elapsed_count = after["schedule_round"] - before["schedule_round"]
    assert counts["skipped_round_count"] >= 8
    assert counts["round_count"] + counts["skipped_round_count"] == elapsed_count
    assert counts["on_time_round_count"] < counts["round_count"]
    samples = [sample for sample in sampling.result() if sample.time_s >= resume_time_s]
    return compute_own_lateness_s(event, samples)


def test_rounds_missed_in_a_pause_are_counted_as_skipped(tmp_path):
    with run_cluster(tmp_path, 2) as cluster:
        # A delay in the learner follows every pause, and a delay in the scheduler does not.
        assert any(check_pause_counts(cluster) < ON_TIME_LIMIT_S for _ in range(3))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_writes_a_checkpoint_and_exits_with_zero(stopped_member, signal_number):
    with run_command(stopped_member) as process:
        wait_until(lambda: try_put_batch(stopped_member.create_client(), 0))
        process.send_signal(signal_number)
        assert process.wait(30) == 0
    assert read_events(stopped_member, "stopped")
    with contextlib.closing(
        LearnerStore(LocalFileSystem(), stopped_member.data_directory)
    ) as store:
        assert list(store.recover_state().log_records) == []
    with run_command(stopped_member):
        assert wait_until(lambda: try_put_batch(stopped_member.create_client(), 0)).is_duplicate


def test_used_port_is_a_one_line_error(stopped_member):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        update_member_file(stopped_member.config, {"api_listen_address": address})
        with run_command(stopped_member) as process:
            assert process.wait(30) == 1
    (line,) = stopped_member.log_path.read_text().splitlines()
    assert f"cannot listen on api_listen_address {address}" in line


def test_reload_applies_valid_files_and_keeps_settings_on_error(tmp_path):
    with run_cluster(tmp_path, 3) as cluster:
        member = cluster.members[0]
        wait_until(lambda: get_neighbor_slots(member) == {1, 2})
        update_member_file(member.config, {"blocked_members": [cluster.members[1].id]})
        wait_until(lambda: get_neighbor_slots(member) == {2})
        wait_until(lambda: get_neighbor_slots(cluster.members[1]) == {2})

        valid_text = member.config.read_text()
        member.config.write_text("not TOML")
        wait_until(lambda: read_events(member, "reload_failed"))
        assert get_neighbor_slots(member) == {2}

        member.config.write_text(valid_text.replace(member.tokens.score, "n" * 32))
        update_member_file(member.config, {"blocked_members": []})
        wait_until(lambda: get_neighbor_slots(member) == {1, 2})
        for token, status in (("n" * 32, 200), (member.tokens.score, 401)):
            assert send_request(member, "POST", "/v1/score", token, encode_rows(1)).status == status


def test_forked_learner_imports_no_module(tmp_path, monkeypatch):
    """A module that is imported after the fork is not shared, and NumPy's are megabytes."""
    monkeypatch.setenv("PYTHONPROFILEIMPORTTIME", "1")  # Logs each import.
    with run_cluster(tmp_path, 2) as cluster:
        member = cluster.members[0]
        client = member.create_client()
        assert try_put_batch(client, 0)
        client.score(generate_rows(1))
        client.get_metrics()
        wait_until(lambda: get_status(member)["release_count"] > 10)
    lines = member.log_path.read_text().splitlines()
    names = {line.split()[-1] for line in lines if line.startswith("import time")}
    assert names <= {"encodings.utf_8_sig", "encodings.idna", "stringprep"}  # Small codecs.


def test_peer_address_may_be_a_host_name(tmp_path):
    with Cluster(tmp_path, ClusterSettings(declared_rates=(1500.0,) * 2)) as cluster:
        for member, other in (cluster.members, cluster.members[::-1]):
            overrides = {other.id: f"localhost:{other.ports.peer}"}
            update_member_file(member.config, {"peer_address_overrides": overrides})
        cluster.start()
        cluster.wait_until_ready()
        wait_until(lambda: get_neighbor_slots(cluster.members[0]) == {1})
