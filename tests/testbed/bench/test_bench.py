"""Short runs of `meshwell bench` on real processes."""

import contextlib
import json
import subprocess
import sys

import pytest

from meshwell_testbed import records
from meshwell_testbed.workload import StandardWorkload
from tests.testbed.ports import reserve_consecutive_ports
from tests.waiting import wait_until

COMMAND = [sys.executable, "-m", "meshwell", "bench"]
MEMBER_COUNT = 4
ROUND_COUNT = 90
SIZE_OPTIONS = ["--members", str(MEMBER_COUNT), "--rounds", str(ROUND_COUNT), "--seed", "5"]
MEASURED_KEYS = """gain_share_p1 gain_share_median gain_share_alone disagreement_max
    cpu_ms_per_round rounds_on_time ack_p99_ms sent_bytes_per_round pss_mb average_precision
    recall_at_alert_rate score_p99_ms scoring_cpu_ms_per_round start_s gain_share_min
    worst_10s_ack_p99_ms calibration local_per_snapshot_loss local_per_alone_loss local_excess_p99
    local_calibration_p1 step_0_cpu_ms peak_step_cpu_ratio"""


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_bench(*arguments):
    result = subprocess.run([*COMMAND, *arguments, "--json"], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def select_entries(entries, entry_type):
    return [entry for entry in entries if isinstance(entry, entry_type)]


def count_stream_rows():
    workload = StandardWorkload(MEMBER_COUNT, 5)
    return sum(workload.count_rows(index).sum() for index in range(ROUND_COUNT))


def test_a_run_ingests_the_whole_stream_and_reports_every_figure(tmp_path):
    figures = run_bench(*SIZE_OPTIONS, "--share-delay", "5")
    assert figures["shared_row_count"] == figures["scheduled_row_count"] == count_stream_rows()
    assert figures["violations"] == 0
    assert figures["transaction_count"] == count_stream_rows()
    assert all(isinstance(figures[key], float) for key in MEASURED_KEYS.split())
    report = (tmp_path / "meshwell-bench.html").read_text()
    assert "gain_share_p1" in report
    assert "</h1>\n<p>Passed: " in report


@pytest.mark.parametrize("faults", ["kill-all", "combined", "disk-rollback-all"])
def test_promises_hold_under_faults_and_a_falsified_record_is_rejected(tmp_path, faults):
    figures = run_bench(*SIZE_OPTIONS, "--faults", faults, "--directory", tmp_path)
    assert figures["violations"] == 0
    assert (figures["transaction_count"] == count_stream_rows()) == ("disk" not in faults)
    assert figures["checked_id_count"] > 0
    assert figures["retry_count"] > 0
    assert figures["restart_ack_max_s"] > 0
    member_directory = tmp_path / "record" / "member-0001"
    entries = records.read_entries(member_directory)
    with contextlib.closing(records.EntryWriter(member_directory)) as writer:
        for entry_type in (records.ReleaseSent, records.RowsShared):
            writer.add_entry(select_entries(entries, entry_type)[0])
    result = subprocess.run([*COMMAND, "check", tmp_path], capture_output=True, text=True)
    assert result.returncode == 1
    assert "member 1: sent new bytes" in result.stderr
    assert "entered the mechanism again" in result.stderr


def test_fraud_reports_follow_their_transactions():
    figures = run_bench(*SIZE_OPTIONS, "--label-delay=1", "--share-delay=5", "--faults=none")
    assert figures["violations"] == 0
    assert figures["checked_id_count"] == figures["transaction_count"] > count_stream_rows()


def test_learners_that_reach_their_cap_stop_sending(tmp_path):
    options = ["--faults", "kill-all", "--noise-multiplier", "1.0", "--directory", tmp_path]
    figures = run_bench(*SIZE_OPTIONS, *options)
    assert figures["violations"] == 0
    entries = records.read_entries(tmp_path / "record" / "member-0000")
    assert select_entries(entries, records.StatusReceived)[-1].status.state == "exhausted"
    assert figures["recorded_release_count"] == 0


def test_a_run_on_two_hosts_continues_after_one_is_killed(tmp_path):
    summary_paths = [tmp_path / f"summary-{index}" for index in range(2)]
    with contextlib.ExitStack() as resources:
        first_port = resources.enter_context(reserve_consecutive_ports(2 * MEMBER_COUNT))
        host_options = ["--hosts", "127.0.0.1,127.0.0.1", "--listen-host", "127.0.0.1"]
        options = [*host_options, "--first-port", str(first_port), "--start-delay", "5"]
        subprocess.run([*COMMAND, "prepare", tmp_path, *SIZE_OPTIONS, *options], check=True)

        def start_host(index):
            options = ["--host-index", str(index), "--summary", summary_paths[index]]
            process = subprocess.Popen([*COMMAND, "host", tmp_path, *options])
            resources.enter_context(process)
            resources.callback(process.kill)
            return process

        hosts = [start_host(0), start_host(1)]
        member_directory = tmp_path / "record" / "member-0001"
        path = member_directory / records.ENTRIES_FILE_NAME
        wait_until(lambda: path.exists() and path.read_bytes().count(b"BatchAcknowledged") >= 5)
        hosts[1].kill()
        hosts[1] = start_host(1)
        assert [host.wait() for host in hosts] == [0, 0]
    figures = run_bench("check", tmp_path)
    assert (figures["violations"], figures["missing_member_count"]) == (0, 0)
    entries = records.read_entries(member_directory)
    assert len(select_entries(entries, records.ProcessStarted)) == 2
    assert select_entries(entries, records.PositionReported)[1].next_sequence >= 5
    assert figures["transaction_count"] <= count_stream_rows()
    assert figures["restart_ack_median_s"] > 0

    summary_figures = run_bench("check", tmp_path, *summary_paths)
    for key in ("gain_share_p1", "gain_share_min", "ack_p99_ms", "local_excess_p99", "violations"):
        assert summary_figures[key] == pytest.approx(figures[key])
    assert summary_figures["disagreement_peak"] == pytest.approx(
        figures["disagreement_peak"], rel=0.2, abs=0.003
    )
    assert run_bench("check", tmp_path, summary_paths[0])["missing_member_count"] == 2
    for paths, message in [(summary_paths[:1] * 2, "same member"), ([path], "not a summary")]:
        result = subprocess.run([*COMMAND, "check", tmp_path, *paths], capture_output=True)
        assert result.returncode == 1
        assert message.encode() in result.stderr
