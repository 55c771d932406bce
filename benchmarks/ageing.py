"""Age a learner with the defaults of `meshwell init`, then measure it under a live feed.

Usage: python -m benchmarks.ageing DIRECTORY --rate 2

Each day is a step of both clocks, then that day's transactions, reports, retractions and scores.
A step is a pause, which skips rows, so skipped rows are counted only under the live feed.
A second run on DIRECTORY continues its days.
"""

import contextlib
import functools
import json
import re
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import click
import msgspec
import numpy as np
import psutil

from meshwell.client import Body, Client, ClientError, encode_body
from meshwell.config import load_member_config
from meshwell.features.limits import MAX_ROW_COUNT
from meshwell_testbed.workload import StandardWorkload

DAY_S, BATCH_ROW_COUNT, RESTART_INTERVAL_DAYS = 86_400, 10_000, 20
FRAUD_INTERVAL, REPORT_DELAY_DAYS = 300, 5  # Every 300th transaction is fraud.
HOT_CARD_SHARE = 0.05  # of the rows have one placeholder for a card
LIVE_INTERVAL_S, LIVE_DURATION_S = 0.5, 70
RETRY_TIMEOUT_S = 60
FEATURE_SET_COUNT = 20  # Batches reuse their features, whose encoding would limit the rate.


@functools.cache
def encode_features(seed, row_count):
    columns = StandardWorkload(seed=0).generate_batch(0, 0, row_count, np.random.default_rng(seed))
    del columns["true_probability"], columns["is_fraud"], columns["card_id"]
    return encode_body(columns).data


class Member:
    def __init__(self, directory, member_id):
        self.directory, self.process, self.client = directory / member_id, None, None
        self.config_path, self.step_path = self.directory / "member.toml", self.directory / "steps"
        module = "benchmarks.instrumented_learner"
        self._command = [sys.executable, "-m", module, str(directory / "offset")]

    def run_command(self, *arguments, check=True):
        command = [*self._command, *map(str, arguments)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=check).stdout

    def start_process(self):
        self.client = self.client or Client.from_config(load_member_config(self.config_path))
        with self.step_path.open("a") as steps, (self.directory / "log").open("a") as log:
            command = [*self._command, "run", "--config", self.config_path]
            self.process = subprocess.Popen(command, stdout=steps, stderr=log)

    def stop_process(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        return self.process.wait()

    def retry_call(self, function):
        deadline_s, cause = time.monotonic() + RETRY_TIMEOUT_S, None
        while self.process.poll() is None and time.monotonic() < deadline_s:
            try:
                if result := function():
                    return result
            except ClientError as error:
                cause = error
            time.sleep(0.02)
        raise RuntimeError(f"{function} failed; see {self.directory / 'log'}") from cause

    def is_sharing(self):
        status = self.client.get_status()
        return status["state"] == "active" and status["pause_reason"] is None

    def print_longest_steps(self, phase):
        steps = map(json.loads, self.step_path.read_text().splitlines())
        for step in sorted(steps, key=lambda step: -step["cpu_s"])[:5]:
            locations = [name for name, _ in Counter(step["location"]).most_common(1)]
            print(f"{phase}: a step of {1e3 * step['cpu_s']:.0f} ms", *locations)
        self.step_path.write_text("")


class Feed:
    """A card has about one row per day."""

    def __init__(self, member, offset_path, rate):
        self._member, self._offset_path, self._rate = member, offset_path, rate
        self._day_row_count, self._rng = round(rate * DAY_S), np.random.default_rng()

    def read_offset_s(self):
        return struct.unpack("d", self._offset_path.read_bytes())[0]

    def create_transactions(self, indexes, times_s):
        features = encode_features(self._rng.integers(FEATURE_SET_COUNT), len(indexes))
        cards = self._rng.integers(1, self._day_row_count, len(indexes))
        cards *= self._rng.random(len(indexes)) > HOT_CARD_SHARE
        is_fraud = indexes % FRAUD_INTERVAL == 0  # The trees need something to learn.
        cards[is_fraud] = cards[is_fraud] % 50 + self._day_row_count + indexes[0] // 50_000 * 50
        columns = {"transaction_id": indexes + 1, "card_id": cards, "event_time": times_s}
        data = msgspec.json.encode({name: values.tolist() for name, values in columns.items()})
        return Body(features[:-1] + b"," + data[1:])

    def create_live_rows(self):
        time_s = time.time() + self.read_offset_s()
        indexes = round(time_s * 1e6) + np.arange(max(1, round(self._rate * LIVE_INTERVAL_S)))
        return self.create_transactions(indexes, np.full(len(indexes), round(time_s, 3)))

    def send_rows(self, rows, kind):
        self._member.client.create_producer(kind).send(rows, kind=kind)
        return True

    def send_early_reports(self):
        """Three of the largest batches of reports, a restart, and then their transactions."""
        time_s = time.time() + self.read_offset_s()
        batches = round(time_s * 1e6) + np.arange(3 * MAX_ROW_COUNT).reshape(3, -1)
        for indexes in batches:
            rows = {"transaction_id": indexes + 1, "reported_at": np.full(len(indexes), time_s)}
            self.send_rows(rows, "fraud_reports")
        self._member.stop_process()
        self._member.start_process()
        for indexes in batches:
            rows = self.create_transactions(indexes, np.full(len(indexes), time_s))
            self._member.retry_call(lambda rows=rows: self.send_rows(rows, "transactions"))
        time.sleep(10)

    def send_day(self, day):
        with self._offset_path.open("r+b") as file:
            file.write(struct.pack("d", (day + 1) * DAY_S))
        time_s, row_count = time.time() + self.read_offset_s(), self._day_row_count
        for start in range(0, row_count, BATCH_ROW_COUNT):
            indexes = np.arange(start, min(start + BATCH_ROW_COUNT, row_count))
            times_s = (time_s - DAY_S + indexes / self._rate).round(3)
            rows = self.create_transactions(day * row_count + indexes, times_s)
            self._member.retry_call(lambda rows=rows: self.send_rows(rows, "transactions"))
        # A tenth of the reports is retracted, and as many never find their transaction.
        for delay_days, interval, id_offset, is_retracted in (
            (REPORT_DELAY_DAYS, FRAUD_INTERVAL, 1, False),
            (2 * REPORT_DELAY_DAYS, 10 * FRAUD_INTERVAL, 1, True),
            (0, 10 * FRAUD_INTERVAL, 2**40, False),
        ):
            if (start := (day - delay_days) * row_count) >= 0:
                ids = np.arange(start + -start % interval, start + row_count, interval) + id_offset
                columns = {"reported_at": time_s, "is_retracted": is_retracted}
                rows = [{"transaction_id": item, **columns} for item in ids.tolist()]
                self._member.retry_call(lambda rows=rows: self.send_rows(rows, "fraud_reports"))
        self._member.retry_call(self.score_rows)

    def score_rows(self):
        self._member.client.score(self.create_live_rows())
        return True


def create_alliance(members, directory, rate, first_port):
    directory.mkdir(parents=True)
    (directory / "offset").write_bytes(bytes(8))
    for index, member in enumerate(members):
        peer_address, api_address = (f"127.0.0.1:{first_port + 2 * index + x}" for x in range(2))
        member.run_command(
            *("init", member.directory.name, "--directory", member.directory),
            *("--address", peer_address, "--listen", peer_address, "--api-listen", api_address),
            *("--declared-rate", rate, "--feed", "live", "--report-feed", "nightly"),
        )
    path, cards = directory / "alliance.json", sorted(directory.glob("*/*.card.json"))
    members[0].run_command("alliance", "build", *cards, "--output", path)
    fingerprint = members[0].run_command("alliance", "fingerprint", path).strip()
    for member in members:
        arguments = path, "--fingerprint", fingerprint, "--config", member.config_path
        member.run_command("alliance", "apply", *arguments)


def age_learner(member, feed, day_count):
    for day in range(round(feed.read_offset_s() / DAY_S), day_count):
        feed.send_day(day)
        if (day + 1) % RESTART_INTERVAL_DAYS == 0:
            print(f"day {day + 1}: {measure_disk_gb(member):.3f} GB", flush=True)
            is_crash = (day + 1) // RESTART_INTERVAL_DAYS % 2
            member.stop_process(signal.SIGKILL if is_crash else signal.SIGTERM)
            member.start_process()
    member.retry_call(member.is_sharing)


def measure_disk_gb(member):
    return int(subprocess.getoutput(f"du -sb '{member.directory}/data'").split()[-2]) / 1e9


def run_live_feed(member, feed):
    end_s = time.monotonic() + LIVE_DURATION_S
    while time.monotonic() < end_s:
        feed.send_rows(feed.create_live_rows(), "transactions")
        feed.score_rows()
        time.sleep(LIVE_INTERVAL_S)
    words = Path(f"/proc/{member.process.pid}/status").read_text().split()
    now_gb, peak_gb = (int(words[words.index(x) + 1]) * 1_024 / 1e9 for x in ("VmRSS:", "VmHWM:"))
    print(f"memory: {now_gb:.3f} GB, at most {peak_gb:.3f}; disk: {measure_disk_gb(member):.3f} GB")


def measure_restart(member, feed):
    stop_s = time.monotonic()
    exit_status, start_s = member.stop_process(), time.monotonic()
    print(f"clean stop: {start_s - stop_s:.2f} s, exit status {exit_status}")
    member.start_process()
    for name, function in (
        ("score", feed.score_rows),
        ("acknowledgement", lambda: feed.send_rows(feed.create_live_rows(), "transactions")),
    ):
        member.retry_call(function)
        cpu_s = sum(psutil.Process(member.process.pid).cpu_times()[:2])
        print(f"first {name}: {time.monotonic() - start_s:.2f} s, {cpu_s:.2f} s of CPU", flush=True)


def measure_live_learner(member, feed):
    run_live_feed(member, feed)  # The last step's rows fall due.
    measure_restart(member, feed)
    run_live_feed(member, feed)
    status = member.client.get_status()
    print({name: status[f"{name}_row_count"] for name in ("shared", "skipped")}, "rows")
    print(status["local_features"])
    findings = member.run_command("doctor", "--config", member.config_path, check=False)
    print("doctor:", *re.findall(r"will need .*? of memory", findings, re.DOTALL))


@click.command(context_settings={"show_default": True})
@click.argument("directory", type=Path)
@click.option("--rate", default=2.0, help="Transactions per second.")
@click.option("--days", "day_count", default=130)
@click.option("--port", "first_port", default=21_000, help="The first of four loopback ports.")
@click.option("--live/--no-live", "is_live_measured", default=True)
def main(directory, rate, day_count, first_port, is_live_measured):
    members = [Member(directory, member_id) for member_id in ("aged", "idle")]
    if not directory.exists():
        create_alliance(members, directory, rate, first_port)
    with contextlib.ExitStack() as stack:
        for member in members:
            member.start_process()
            stack.callback(member.stop_process)
        member, feed = members[0], Feed(members[0], directory / "offset", rate)
        member.retry_call(member.is_sharing)
        age_learner(member, feed, day_count)
        member.print_longest_steps("ageing")
        if is_live_measured:
            measure_live_learner(member, feed)
            member.print_longest_steps("live")
        feed.send_early_reports()
        member.print_longest_steps("early reports")


if __name__ == "__main__":
    main()
