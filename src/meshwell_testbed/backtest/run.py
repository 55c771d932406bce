"""Replays a history through a simulated alliance, and through the same learner without one.

The last fifth of the transactions is the test period. Every model scores each step of it before
training on that step, as it would in production.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.config.member import DEFAULT_SHARE_DELAYS
from meshwell_testbed.backtest.clock import ReplayClock
from meshwell_testbed.backtest.history import TEST_SHARE, BacktestError, History
from meshwell_testbed.backtest.member_model import MemberModel
from meshwell_testbed.backtest.split import SharedRows, SplitHistory
from meshwell_testbed.checker import Violation
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.evaluation import compute_logits
from meshwell_testbed.simulation import Simulation, SimulationSettings, limit_worker_count

STEP_COUNT = 200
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
    rows: slice
    logits: dict[str, Float64Array]
    violations: Sequence[Violation] = ()  # by the simulated learners

    @property
    def labels(self) -> Float64Array:
        return self.history.transactions.labels[self.rows].astype(np.float64)


def run_backtest(
    history: History,
    settings: BacktestSettings,
    clock: ReplayClock,
    on_step: Callable[[], None] = lambda: None,
) -> Predictions:
    batch, test_start = history.transactions, history.test_start
    _check_labels(history, test_start)
    base_rate = float(batch.labels[:test_start].mean())
    test_step = round((1 - TEST_SHARE) * STEP_COUNT)
    bounds = np.append(
        np.linspace(0, test_start, test_step, endpoint=False),
        np.linspace(test_start, batch.row_count, STEP_COUNT - test_step + 1),
    ).astype(np.int64)
    # A child stream, or a synthetic file from the same seed would be split by its first column.
    (rng,) = np.random.default_rng(settings.seed).spawn(1)
    split = SplitHistory(history, settings.member_count, rng)
    arrivals = split.schedule_arrivals(bounds)
    prior = np.zeros(history.features.parameter_count, np.float32)
    prior[0] = math.log(base_rate / (1 - base_rate))
    create_model = partial(MemberModel, history, prior, base_rate)
    joined, alone = ([create_model() for _ in range(settings.member_count)] for _ in range(2))
    pooled = create_model()
    names = ("base rate", "alone", "snapshot", "local model", "pooled")
    logits = np.empty((len(names), batch.row_count - test_start))
    shared_rows = SharedRows(split, clock, settings.report_delay_s, base_rate)
    start_rounds = clock.compute_rounds(batch.event_times[bounds[:-1]])
    violations: list[Violation] = []
    for step, snapshots in enumerate(
        _generate_snapshots(history, shared_rows, settings, clock, start_rounds, prior, violations)
    ):
        rows = np.arange(max(bounds[step], test_start), bounds[step + 1])
        for member, snapshot in enumerate(snapshots):
            own_rows = rows[split.members[rows] == member]
            indexes = batch.indexes[own_rows]
            if len(indexes):  # Scoring refits a model.
                logits[:, own_rows - test_start] = (
                    compute_logits(prior, indexes),
                    alone[member].compute_logits(prior, own_rows),
                    compute_logits(snapshot, indexes),
                    joined[member].compute_logits(snapshot, own_rows),
                    pooled.compute_logits(prior, own_rows),
                )
            new_rows = split.transaction_rows[arrivals.get_positions(step, member)]
            for model in joined[member], alone[member]:
                model.learn_rows(arrivals.get_rows(step, member), new_rows)
        new_rows = split.transaction_rows[arrivals.get_positions(step)]
        pooled.learn_rows(arrivals.get_rows(step), new_rows)
        on_step()
    logits_by_name = dict(zip(names, logits, strict=True))
    return Predictions(history, slice(test_start, None), logits_by_name, violations)


def _check_labels(history: History, test_start: int) -> None:
    parts = np.split(history.transactions.labels, [test_start])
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


def _generate_snapshots(
    history: History,
    shared_rows: SharedRows,
    settings: BacktestSettings,
    clock: ReplayClock,
    start_rounds: IntArray,
    prior: Float32Array,
    violations: list[Violation],
) -> Iterator[list[Float32Array]]:
    """Yield every member's snapshot before each of `start_rounds`, then extend `violations`."""
    simulation_settings = SimulationSettings(
        member_count=settings.member_count,
        round_count=clock.round_count,
        seed=settings.seed,
        epsilon_caps=(settings.epsilon,),
        schedule=clock.compress_schedule(),
        custom_features=history.features,
        worker_count=limit_worker_count(count_usable_cores(), settings.member_count),
    )
    with Simulation(simulation_settings, shared_rows) as simulation:
        for start_round in start_rounds.tolist():
            simulation.run_rounds(start_round - simulation.round_index)
            yield [item.parameters if item else prior for item in simulation.get_snapshots()]
        for report in simulation.get_reports():
            violations.extend(report.violations)
