"""Runs one host's members: each one's learner, clients and scheduled faults.

After a power loss, run the same command again. It continues from the record, which must be on a
disk that keeps its contents.
"""

import argparse
import json
import multiprocessing
import os
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from subprocess import PIPE

import clients
import numpy as np
from record import (
    CANARY_MERCHANT_ID,
    UNANNOUNCED_LOSS_METHODS,
    VERSION_POLICIES,
    Record,
    read_events,
)

from meshwell.config import get_start_marker_path, load_member_config, update_member_file
from meshwell.core import get_witness_path
from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.testbed.workload import MERCHANT_COUNT, StandardWorkload

HOLDOUT_ROW_COUNT = 1_000
DRAIN_TIMEOUT_S = 20
REFERENCE_CANDIDATE_IDS = 10**7 + np.arange(1_000)


class ForkServer:
    """A `recorded_learner.py` process of one version, which runs one learner at a time."""

    def __init__(self, arguments, log_path, source_directory, preload_path):
        self.environment = dict(os.environ, LD_PRELOAD=str(preload_path))
        if source_directory:
            self.environment["PYTHONPATH"] = os.pathsep.join([source_directory, *sys.path])
        command = [sys.executable, Path(__file__).with_name("recorded_learner.py"), *arguments]
        with log_path.open("ab") as log_file:
            self._server = subprocess.Popen(
                command, 0, stdin=PIPE, stdout=PIPE, stderr=log_file, env=self.environment
            )
        self._pid = None

    def fork_learner(self):
        self._server.stdin.write(b"\n")
        self._pid = int(self._server.stdout.readline())

    def is_running(self):
        return self._pid is not None and not select.select([self._server.stdout], [], [], 0)[0]

    def send_signal(self, signal_number):
        if self.is_running():
            os.kill(self._pid, signal_number)

    def wait_for_exit(self):
        self._pid = None
        return int(self._server.stdout.readline())


class Member:
    """Each method that a plan can name is one fault or one action of the member's operator."""

    def __init__(self, run_directory, plan, index, member_directory, record):
        self._run_directory, self._index, self._record = run_directory, index, record
        self._member_path = member_directory / "member.toml"
        self._data_directory = member_directory / "data"
        self._backup_directory = run_directory / "backups" / str(index)
        self._process = None
        self._is_released_by_start = VERSION_POLICIES[plan["members"][index]["versions"]]
        self._start_count = sum(event["kind"] == "start" for event in read_events(record.directory))
        arguments = run_directory / "plan.json", str(index), self._member_path, record.directory
        has_slow_links = plan["members"][index]["has_slow_links"]
        self._servers = {
            is_released: ForkServer(
                arguments,
                record.directory / "learner.log",
                plan["released_source"] if is_released else None,
                run_directory.resolve() / "short_sends.so" if has_slow_links else "",
            )
            for is_released in set(map(self._is_released_by_start, (0, 1)))
        }

    def start_learner(self):
        self.copy_ledger()
        self._record.write_event("start")
        self._process = self._servers[self._is_released_by_start(self._start_count)]
        self._process.fork_learner()
        self._start_count += 1

    def stop_learner(self, signal_number=signal.SIGKILL):
        has_exited = not self._process.is_running()
        self._process.send_signal(signal_number)
        status = self._process.wait_for_exit()
        self._record.write_event("exit", status=status, is_unexpected=has_exited)
        time.sleep(0.5)  # The clients record their last responses.
        self.copy_ledger()

    def copy_ledger(self):
        if (source := self._data_directory / "ledger.log").exists():
            name = f"ledger-{len(list(self._record.directory.glob('ledger-*')))}"
            shutil.copy(source, self._record.directory / name)
            self._record.write_event("ledger_copy", name=name)

    def crash_learner(self):
        self.stop_learner()
        self.start_learner()

    def restart_learner(self):
        self.stop_learner(signal.SIGTERM)
        self.start_learner()

    def pause_learner(self, duration_s):
        self._process.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self._process.send_signal(signal.SIGCONT)

    def create_backup(self):
        self._record.write_event("backup")
        self._run_command("backup", self._backup_directory)

    def copy_disk(self):
        self._process.send_signal(signal.SIGSTOP)
        self._record.write_event("backup")
        time.sleep(0.1)
        shutil.copytree(self._data_directory, self._backup_directory)
        self._process.send_signal(signal.SIGCONT)

    def lose_disk(self, method):
        """`method` is "wipe", "wipe_with_marker", "roll_back", "roll_back_with_witness", "restore"
        or "restore_over_logs".
        """
        self.stop_learner()
        # The released version neither writes nor reads a witness.
        has_witness = not any(
            map(self._is_released_by_start, (self._start_count - 1, self._start_count))
        )
        is_unannounced = method in UNANNOUNCED_LOSS_METHODS or (
            method == "roll_back" and not has_witness
        )
        self._record.write_event("disk_loss", method=method, is_unannounced=is_unannounced)
        if method != "restore_over_logs":
            shutil.rmtree(self._data_directory)
        marker_path = get_start_marker_path(self._member_path)
        if method in UNANNOUNCED_LOSS_METHODS:
            get_witness_path(marker_path).unlink(missing_ok=True)
        if method == "wipe_with_marker":
            marker_path.unlink()
        elif method.startswith("roll_back"):
            shutil.copytree(self._backup_directory, self._data_directory)
        elif method.startswith("restore"):
            self._run_command("restore", self._backup_directory)
        self.start_learner()

    def set_cap(self, epsilon_cap):
        """A higher cap counts from before the write, and a lower one from after it."""
        if epsilon_cap > load_member_config(self._member_path).epsilon_cap:
            self._record.write_event("cap", epsilon_cap=epsilon_cap)
        update_member_file(self._member_path, {"epsilon_cap": epsilon_cap})
        self._record.write_event("cap", epsilon_cap=epsilon_cap)

    def apply_roster(self, fingerprint):
        path = self._run_directory / "alliance-2.json"
        self._run_command("alliance", "apply", path, "--fingerprint", fingerprint)
        self._record.write_event("roster")

    def _run_command(self, *arguments):
        command = [sys.executable, "-m", "meshwell", *arguments, "--config", self._member_path]
        start_index = self._start_count - self._process.is_running()
        environment = self._servers[self._is_released_by_start(start_index)].environment
        result = subprocess.run(
            command, capture_output=True, text=True, check=False, env=environment
        )
        fields = {"name": arguments[0], "status": result.returncode, "error": result.stderr}
        self._record.write_event("command", **fields)


def find_reference_id(template_row, max_probe_count):
    """Return a merchant id whose parameter no workload, canary or probe row activates."""
    probe_ids = clients.FIRST_PROBE_MERCHANT_ID + np.arange(max_probe_count)
    used_ids = np.concatenate([np.arange(MERCHANT_COUNT), [CANARY_MERCHANT_ID], probe_ids])
    merchant_ids = np.concatenate([used_ids, REFERENCE_CANDIDATE_IDS])
    columns = {name: np.full(len(merchant_ids), value) for name, value in template_row.items()}
    batch = RowEncoder(DEFAULT_FEATURE_SPEC).encode_columns(columns | {"merchant_id": merchant_ids})
    used_indexes, candidate_indexes = np.split(batch.indexes, [len(used_ids)])
    return int(REFERENCE_CANDIDATE_IDS[~np.isin(candidate_indexes, used_indexes).all(axis=1)][0])


def create_clients(plan, workload, index, config, record, history):
    """Return the client threads, and the prober."""
    holdout = workload.generate_holdout(0.0, HOLDOUT_ROW_COUNT, np.random.default_rng(0))
    holdout = {name: values.tolist() for name, values in holdout.items()}
    template_row = {name: values[0] for name, values in holdout.items()}
    reference_id = find_reference_id(template_row, int(plan["duration_s"]))
    prober = clients.Prober(clients.Connection(config), record, template_row, holdout, reference_id)
    jobs = [(prober.run_probes, (plan["duration_s"],))]
    for parity, target in enumerate((clients.run_sequence_producer, clients.run_cursor_producer)):
        stream = clients.Stream(
            workload, index, parity, plan["duration_s"], plan["members"][index]["min_merged_count"]
        )
        record.write_event("stream", parity=parity, row_count=stream.row_totals[-1])
        jobs.append((target, (clients.Connection(config), record, stream, history)))
    return [threading.Thread(target=job, args=values, daemon=True) for job, values in jobs], prober


def run_member(plan, workload, index, options):
    member_directory = options.member_directory / str(index)
    record = Record(options.record_directory / str(index))
    history = read_events(record.directory)
    config = load_member_config(member_directory / "member.toml")
    threads, prober = create_clients(plan, workload, index, config, record, history)
    member = Member(options.run_directory, plan, index, member_directory, record)
    if history:
        record.write_event("power_loss")
    member.start_learner()
    for thread in threads:
        thread.start()
    while not history and not get_start_marker_path(member_directory / "member.toml").exists():
        time.sleep(0.1)  # The first start creates the files that the faults act on.
    done_count = sum(event["kind"] == "action" for event in history)
    for time_s, name, *arguments in plan["members"][index]["actions"][done_count:]:
        time.sleep(max(0, time_s - record.get_time_s()))
        record.write_event("action", name=name)
        getattr(member, name)(*arguments)
    for thread in threads:
        thread.join(max(0, plan["duration_s"] + DRAIN_TIMEOUT_S - record.get_time_s()))
    prober.poll_learner()
    time.sleep(max(0, plan["duration_s"] + 3 - record.get_time_s()))
    member.stop_learner(signal.SIGTERM)
    record.write_event("end")


def run_host():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="written by prepare.py")
    parser.add_argument("member_directory", type=Path, help="for the members' files and logs")
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--host-index", type=int, default=0)
    options = parser.parse_args()
    plan = json.loads((options.run_directory / "plan.json").read_text())
    indexes = range(options.host_index, len(plan["members"]), plan["host_count"])
    if not options.member_directory.exists():
        origin_s = time.monotonic() + plan["genesis_time_s"] - time.time()
        for name in map(str, indexes):
            shutil.copytree(options.run_directory / name, options.member_directory / name)
            (options.record_directory / name).mkdir(parents=True)
            (options.record_directory / name / "origin").write_text(str(origin_s))
        if plan["host_count"] > 1:
            os.sync()
    workload = StandardWorkload(len(plan["members"]), plan["seed"])
    for index in indexes:
        multiprocessing.Process(target=run_member, args=(plan, workload, index, options)).start()


if __name__ == "__main__":
    run_host()
