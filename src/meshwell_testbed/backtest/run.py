"""Replays a history through a simulated alliance, and through the same learner without one.

The last fifth of the transactions is the test period. Every model scores each step of it before
training on that step, as it would in production.
"""

import math
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ProcessPoolExecutor, as_completed
from concurrent.futures.process import BrokenProcessPool
from dataclasses import dataclass

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.config.member import DEFAULT_SHARE_DELAYS
from meshwell_testbed.backtest.clock import ReplayClock
from meshwell_testbed.backtest.history import TEST_SHARE, BacktestError, History
from meshwell_testbed.backtest.member_model import MemberModel
from meshwell_testbed.backtest.present_score import combine_scores
from meshwell_testbed.backtest.split import SharedRows, SplitHistory
from meshwell_testbed.checker import Violation
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.evaluation import compute_logits
from meshwell_testbed.simulation import Simulation, SimulationSettings

STEP_COUNT = 200
TEST_STEP = round((1 - TEST_SHARE) * STEP_COUNT)  # the first of the test period
MIN_CLASS_ROW_COUNT = 5


@dataclass(frozen=True)
class BacktestSettings:
    member_count: int
    epsilon: float = DEFAULT_EPSILON_CAP
    seed: int = 0
    report_delay_s: float = DEFAULT_SHARE_DELAYS.fraud_reports  # `share_delay_s.fraud_reports`


@dataclass(frozen=True)
class Predictions:
    """Logits by model name, for the `rows` of the history that are the test period."""

    history: History
    rows: IntArray | slice
    logits: dict[str, Float64Array]
    violations: Sequence[Violation] = ()  # by the simulated learners

    @property
    def labels(self) -> Float64Array:
        return self.history.transactions.labels[self.rows].astype(np.float64)


class _Replay:
    """A history, divided among members and into steps. The local models replay it one by one."""

    def __init__(self, history: History, settings: BacktestSettings) -> None:
        self.history, batch, test_start = history, history.transactions, history.test_start
        self.bounds = np.append(
            np.linspace(0, test_start, TEST_STEP, endpoint=False),
            np.linspace(test_start, batch.row_count, STEP_COUNT - TEST_STEP + 1),
        ).astype(np.int64)
        # A child stream, or a synthetic file from the same seed would be split by its first column.
        (rng,) = np.random.default_rng(settings.seed).spawn(1)
        self.split = SplitHistory(history, settings.member_count, rng)
        self._arrivals = self.split.schedule_arrivals(self.bounds)
        own_rows = history.own_rows
        self.steps = np.split(own_rows, own_rows.searchsorted(self.bounds[1:-1]))  # scored rows
        self.alliance_rate = float(batch.labels[:test_start].mean())
        self.own_rate = float(batch.labels[own_rows[own_rows < test_start]].mean())

    def create_prior(self, base_rate: float) -> Float32Array:
        prior = np.zeros(self.history.features.parameter_count, np.float32)
        prior[0] = math.log(base_rate / (1 - base_rate))
        return prior

    def select_rows(self, step: int, member: int | None) -> IntArray:
        rows = self.steps[step]
        return rows if member is None else rows[self.split.members[rows] == member]

    def replay_model(
        self, member: int | None, base_rate: float, snapshots: Sequence[Float32Array]
    ) -> tuple[IntArray, Float64Array]:
        """Return the test rows of `member`, or with None of the pooled model, and their logits.

        `snapshots` has one for each step of the test period, or none for a model that is alone.
        """
        prior, arrivals = self.create_prior(base_rate), self._arrivals
        model, test_rows, logits = MemberModel(self.history, prior, base_rate), [], [np.empty(0)]
        for step in range(STEP_COUNT):
            if step >= TEST_STEP:
                test_rows.append(rows := self.select_rows(step, member))
                snapshot = snapshots[step - TEST_STEP] if snapshots else prior
                if len(rows):  # Scoring refits the model.
                    logits.append(model.compute_logits(snapshot, rows))
            new_rows = self.split.transaction_rows[arrivals.get_positions(step, member)]
            model.learn_rows(arrivals.get_rows(step, member), new_rows)
        return np.concatenate(test_rows), np.concatenate(logits)


_worker_replay: _Replay  # in a worker process


def _start_worker(replay: _Replay) -> None:
    """The simulator's workers wait for each other in every round, so they get the cores first."""
    global _worker_replay
    _worker_replay = replay
    os.nice(5)
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    threading.Thread(target=_exit_with_parent, daemon=True).start()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(1)


def _replay_in_worker(
    member: int | None, base_rate: float, snapshots: Sequence[Float32Array] = ()
) -> tuple[IntArray, Float64Array]:
    return _worker_replay.replay_model(member, base_rate, snapshots)


def run_backtest(
    history: History,
    settings: BacktestSettings,
    clock: ReplayClock,
    report_progress: Callable[[str, float], None] = lambda stage, share: None,
) -> Predictions:
    """The models that need no snapshot are fitted while the alliance is simulated."""
    _check_labels(history)
    replay, row_count = _Replay(history, settings), history.transactions.row_count
    members = range(settings.member_count if history.members is None else 1)  # those scored
    names = ("base rate", "alone", "snapshot", "local model", "pooled")
    logits = {name: np.zeros(row_count) for name in names}
    logits["base rate"][:] = base_logit = float(replay.create_prior(replay.own_rate)[0])
    worker_count = min(count_usable_cores(), len(members) + 1)
    context = multiprocessing.get_context("fork")
    # The pool's processes inherit the simulator's pipes, so they start later and end earlier.
    with (
        _create_simulation(replay, settings, clock) as simulation,
        ProcessPoolExecutor(worker_count, context, _start_worker, (replay,)) as pool,
    ):
        try:
            tasks: dict[Future[tuple[IntArray, Float64Array]], str] = {
                pool.submit(_replay_in_worker, None, replay.alliance_rate): "pooled",
                **{pool.submit(_replay_in_worker, x, replay.own_rate): "alone" for x in members},
            }
            snapshots = _run_alliance(
                replay, simulation, clock, members, logits["snapshot"], report_progress
            )
            for member in members:
                arguments = member, replay.alliance_rate, snapshots[member]
                tasks[pool.submit(_replay_in_worker, *arguments)] = "local model"
            violations = [item for x in simulation.get_reports() for item in x.violations]
            report_progress("Fitting the local models", 0)
            test_steps = replay.steps[TEST_STEP:]
            combined = combine_scores(history, logits["snapshot"], test_steps, base_logit)
            for index, task in enumerate(as_completed(tasks)):
                rows, logits[tasks[task]][rows] = task.result()
                report_progress("Fitting the local models", (index + 1) / len(tasks))
        except BrokenProcessPool as error:
            raise BacktestError("a worker process exited early; it may lack memory") from error
        finally:
            pool.shutdown(cancel_futures=True)
    rows = np.concatenate(test_steps)
    return Predictions(history, rows, {x: logits[x][rows] for x in names} | combined, violations)


def _check_labels(history: History) -> None:
    test_start, own_rows = history.test_start, history.own_rows
    parts = np.split(history.transactions.labels[own_rows], [own_rows.searchsorted(test_start)])
    for name, labels in zip(("first 80%", "last 20%"), parts, strict=True):
        fraud_count = np.count_nonzero(labels)
        if min(fraud_count, len(labels) - fraud_count) < MIN_CLASS_ROW_COUNT:
            raise BacktestError(
                f"the {name} of the file has {len(labels)} rows, {fraud_count} of them fraud, and "
                f"needs at least {MIN_CLASS_ROW_COUNT} rows of each label; use a longer file, or "
                "--shuffle if the file is sorted by label"
            )
    if (
        history.reports
        and history.reports.times.min() > history.transactions.event_times[test_start]
    ):
        raise BacktestError(
            "no fraud is reported before the last 20% of the file; use a longer file or a shorter "
            "--label-delay"
        )


def _create_simulation(
    replay: _Replay, settings: BacktestSettings, clock: ReplayClock
) -> Simulation:
    """A round lasts as long as its busiest worker, so use the fewest workers that are as fast."""
    members_per_worker = math.ceil(settings.member_count / count_usable_cores())
    simulation_settings = SimulationSettings(
        member_count=settings.member_count,
        round_count=clock.round_count,
        seed=settings.seed,
        epsilon_caps=(settings.epsilon,),
        schedule=clock.compress_schedule(),
        custom_features=replay.history.features,
        has_refits=False,
        worker_count=math.ceil(settings.member_count / members_per_worker),
    )
    rows = SharedRows(replay.split, clock, settings.report_delay_s, replay.alliance_rate)
    return Simulation(simulation_settings, rows)


def _run_alliance(
    replay: _Replay,
    simulation: Simulation,
    clock: ReplayClock,
    members: range,
    snapshot_logits: Float64Array,
    report_progress: Callable[[str, float], None],
) -> list[list[Float32Array]]:
    """Fill `snapshot_logits`, and return each member's snapshots before the test period's steps."""
    batch, prior = replay.history.transactions, replay.create_prior(replay.alliance_rate)
    start_rounds = clock.compute_rounds(batch.event_times[replay.bounds[:-1]]).tolist()
    test_snapshots: list[list[Float32Array]] = [[] for _ in members]
    stage = f"Simulating {clock.round_count:,} rounds"
    report_progress(stage, 0)
    for step, start_round in enumerate(start_rounds):
        simulation.run_rounds(start_round - simulation.round_index)
        for member, snapshot in zip(members, simulation.get_snapshots(), strict=False):
            parameters = snapshot.parameters if snapshot else prior
            rows = replay.select_rows(step, member)
            snapshot_logits[rows] = compute_logits(parameters, batch.indexes[rows])
            if step >= TEST_STEP:
                test_snapshots[member].append(parameters)
        report_progress(stage, (start_round + 1) / (start_rounds[-1] + 1))
    return test_snapshots
