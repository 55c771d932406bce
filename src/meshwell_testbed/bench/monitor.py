"""Polls the learners during a run, collects their snapshots and sends the scoring load."""

import asyncio
import base64
import itertools
import time
from collections.abc import Awaitable, Callable, Sequence
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import numpy as np

from meshwell.paths import is_present
from meshwell_testbed import records
from meshwell_testbed.bench.settings import Run
from meshwell_testbed.cluster import ClusterMember
from meshwell_testbed.evaluation import compute_log_loss
from meshwell_testbed.evaluation.members import generate_member_holdout
from meshwell_testbed.http_connection import LoadConnection
from meshwell_testbed.load import encode_columns, get_phase, sleep_until
from meshwell_testbed.worker_process import run_event_loop
from meshwell_testbed.workload import LABEL_COLUMN, StandardWorkload

POLL_INTERVAL_ROUNDS = 50
RECORDING_POLL_INTERVAL_ROUNDS = 5
SCORING_MEMBER_STRIDE = 53  # A prime, so that the scoring members are on different hosts.
SCORES_PER_ROUND = 4
SNAPSHOT_TARGET = "/v1/snapshot?encoding=base64"
SNAPSHOT_SPREAD_ROUNDS = 4
SNAPSHOT_TIMEOUT_ROUNDS = 25


class MemberMonitor:
    """A learner that is down leaves a gap in the record. Tasks on one instance cannot overlap."""

    def __init__(self, member: ClusterMember, run: Run, record_directory: Path) -> None:
        self._member, self._run = member, run
        self._directory = record_directory / member.id
        self._writer = records.EntryWriter(self._directory)
        self._connection = LoadConnection(member.ports.api)
        self._phase = get_phase(member.index)

    async def poll_status(self) -> None:
        settings = self._run.settings
        is_recording = settings.is_recording_learners
        interval = RECORDING_POLL_INTERVAL_ROUNDS if is_recording else POLL_INTERVAL_ROUNDS
        positions = np.arange(self._phase * interval, settings.round_count, interval)
        for position in [self._phase * 2 - 2, *positions.tolist()]:
            if self._run.get_round_time(position) > time.time():
                await sleep_until(self._run.get_round_time(position))
                await self._record_observation()

    async def collect_snapshots(self, is_resumable: bool) -> None:
        """Requests are spread around each measured round, so that they delay no other request.

        The files take the learners' CPU time and disk, so they are written after the load, unless
        another process may have to resume the run.
        """
        start_time_s, plan = time.time(), self._run.settings.create_plan()
        bodies: dict[Path, bytes] = {}
        for round_number in plan.measured_rounds:
            path = records.get_snapshot_path(self._directory, round_number)
            deadline_s = self._run.get_round_time(round_number + SNAPSHOT_TIMEOUT_ROUNDS)
            if deadline_s > start_time_s and not is_present(path):
                offset_rounds = (self._phase - 0.5) * SNAPSHOT_SPREAD_ROUNDS
                await sleep_until(self._run.get_round_time(round_number + offset_rounds))
                body = await self._fetch_snapshot(deadline_s)
                if body and is_resumable:
                    _save_snapshot(path, body)
                elif body:
                    bodies[path] = body
        end_round = self._run.settings.round_count + SNAPSHOT_SPREAD_ROUNDS
        await sleep_until(self._run.get_round_time(end_round))
        for path, body in bodies.items():
            _save_snapshot(path, body)
            await asyncio.sleep(0)  # Another member's last request may be waiting.

    async def send_scoring_load(self) -> None:
        """Request times are a Poisson process, so that they do not lock to the round's phase."""
        rng = np.random.default_rng([self._run.settings.seed, 10, self._member.index])
        gaps = (rng.exponential(1 / SCORES_PER_ROUND) for _ in itertools.count())
        start_time_s, body = time.time(), msgspec.json.encode(self._run.probe_rows[:1])
        for position in itertools.accumulate(gaps, initial=SNAPSHOT_TIMEOUT_ROUNDS):
            if position > self._run.settings.round_count:
                return
            if (due_s := self._run.get_round_time(position)) > start_time_s:
                await sleep_until(due_s)
                response = await self._connection.send_request(
                    "POST", "/v1/score", self._member.tokens.score, body
                )
                is_answered = response is not None and response.status == 200
                self._writer.add_entry(records.ScoreReturned(time.time(), due_s, is_answered))

    async def record_final_state(self, workload: StandardWorkload) -> None:
        await self._record_observation()
        await self._score_holdout(workload)
        token = self._member.tokens.monitor
        metrics = await self._connection.send_request("GET", "/metrics", token)
        texts = {
            "/metrics": metrics and metrics.body,
            "the log": self._member.log_path.read_bytes(),
        }
        for location, text in texts.items():
            if text and any(pattern in text for pattern in records.CANARY_PATTERNS):
                self._writer.add_entry(records.CanaryFound(time.time(), location))
        self._connection.close()
        self._writer.close()

    async def _fetch_snapshot(self, deadline_s: float) -> bytes | None:
        """The last attempt follows the deadline, so a stall of this process loses no snapshot."""
        token = self._member.tokens.monitor
        while True:
            is_last_attempt = time.time() > deadline_s
            response = await self._connection.send_request("GET", SNAPSHOT_TARGET, token)
            if response is not None and response.status == 200:
                return response.body
            if is_last_attempt:
                return None
            await asyncio.sleep(self._run.settings.schedule.round_interval_s)

    async def _score_holdout(self, workload: StandardWorkload) -> None:
        round_count = self._run.settings.round_count
        columns = generate_member_holdout(workload, self._member.index, round_count)
        targets = columns.pop("true_probability")
        del columns[LABEL_COLUMN]
        body, scores = encode_columns(columns), []
        for model in ("local", "snapshot"):
            response = await self._connection.send_request(
                "POST", f"/v1/score?model={model}", self._member.tokens.score, body
            )
            if response is None or response.status != 200:
                return
            scores.append(np.array(msgspec.json.decode(response.body)["probabilities"]))
        local, snapshot = (compute_log_loss(np.log(item / (1 - item)), targets) for item in scores)
        calibration = float(scores[0].mean() / targets.mean())
        self._writer.add_entry(records.HoldoutScored(time.time(), local, snapshot, calibration))

    async def _record_observation(self) -> None:
        self._writer.add_entry(records.StatusRequested(time.time()))
        token = self._member.tokens.monitor
        response = await self._connection.send_request("GET", "/v1/status", token)
        if response is None or response.status != 200:
            return
        status = msgspec.json.decode(response.body, type=records.ObservedStatus)
        self._writer.add_entry(records.StatusReceived(time.time(), status))
        body = msgspec.json.encode(self._run.probe_rows)
        response = await self._connection.send_request(
            "POST", "/v1/score?model=snapshot", self._member.tokens.score, body
        )
        if response is not None and response.status == 200:
            scores = msgspec.json.decode(response.body)
            self._writer.add_entry(
                records.create_snapshot_entry(time.time(), scores["round"], scores["probabilities"])
            )
        elif response is not None:
            self._writer.add_entry(records.SnapshotRefused(time.time()))


def _save_snapshot(path: Path, response_body: bytes) -> None:
    data = base64.b64decode(msgspec.json.decode(response_body)["parameters"])
    np.save(path.with_suffix(".tmp.npy"), np.frombuffer(data, "<f4"))
    path.with_suffix(".tmp.npy").rename(path)


def run_monitor_tasks(
    connection: Connection,
    members: Sequence[ClusterMember],
    run: Run,
    record_directory: Path,
    *tasks: Callable[[MemberMonitor], Awaitable[None]],
) -> None:
    async def run_tasks() -> None:
        pairs = itertools.product(tasks, members)
        await asyncio.gather(
            *(task(MemberMonitor(member, run, record_directory)) for task, member in pairs)
        )

    run_event_loop(connection, run_tasks())


async def record_final_states(
    members: Sequence[ClusterMember], run: Run, record_directory: Path
) -> None:
    workload = run.settings.create_workload()
    for member in members:
        await MemberMonitor(member, run, record_directory).record_final_state(workload)
