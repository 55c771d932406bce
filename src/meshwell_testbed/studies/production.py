"""Ninety days of small members on the default settings, with and without routine outages."""

from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import msgspec
import numpy as np

from meshwell.arrays import Float32Array, Float64Array
from meshwell.config import RosterEntry, ShareDelays
from meshwell.config.member import DAY_S, DEFAULT_SHARE_DELAYS
from meshwell.core import LearnerSettings
from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import ScheduleSettings
from meshwell.local_model import LocalModel
from meshwell_testbed import faults
from meshwell_testbed.evaluation import create_evaluator, create_holdout
from meshwell_testbed.evaluation.accuracy import RoundEvaluation, summarize_evaluations
from meshwell_testbed.feed import Feed
from meshwell_testbed.report import Table
from meshwell_testbed.simulation import SimulationSettings
from meshwell_testbed.simulation.producer import EncodedRows, SharedStream, convert_batch
from meshwell_testbed.studies.measures import compute_prior_loss
from meshwell_testbed.studies.settings import StudySettings, start_checked_simulation
from meshwell_testbed.workload import CreditUnionWorkload

DAY_COUNT, REPORT_DELAY_S = 90, 7 * DAY_S
EVALUATED_DAYS = range(2, DAY_COUNT + 1, 2)
FIRST_AVERAGED_DAY = 60
MEDIAN_RATE = 0.2  # 17,000 transactions a day
CRASHES_PER_MEMBER_HOUR, OUTAGE_S = 0.01, 600
HOLDOUT_ROW_COUNT = 100_000
# The workload's weights are replaced every three days, which no report after a week can show. At
# this part of its speed they last for 90 days, and a campaign for 10 to 30.
SLOW_DRIFT_FACTOR = 1 / 30


@dataclass(frozen=True)
class ProductionSettings(SimulationSettings):
    """The defaults of the member and alliance files. No share delay is below two rounds."""

    def create_schedule(self, declared_base_rate: float) -> ScheduleSettings:
        return self.schedule

    def create_learner_settings(self, member: RosterEntry) -> LearnerSettings:
        delays_s = np.maximum(
            msgspec.structs.astuple(DEFAULT_SHARE_DELAYS), self.get_share_delay_s()
        )
        share_delays = ShareDelays(*delays_s.tolist())
        return replace(super().create_learner_settings(member), share_delay_s=share_delays)

    def count_rounds(self, duration_s: float) -> int:
        return max(1, round(duration_s / self.schedule.round_interval_s))

    def create_dispute_files(self) -> faults.Fault:
        members = range(self.member_count)
        return faults.DisputeFiles(members=members, interval_rounds=self.count_rounds(DAY_S))

    def create_outages(self) -> list[faults.Fault]:
        """Power losses at random, and a clean stop of all members together once a week."""
        members, duration_rounds = range(self.member_count), self.count_rounds(OUTAGE_S)
        rng, week_rounds = self.create_rng("outages"), self.count_rounds(7 * DAY_S)
        crash_count = round(CRASHES_PER_MEMBER_HOUR * 24 * DAY_COUNT * self.member_count)
        crashes = [
            faults.Crash(
                members=[rng.choice(members)],
                start_round=rng.randrange(1, self.round_count),
                duration_rounds=duration_rounds,
            )
            for _ in range(crash_count)
        ]
        restarts = [
            faults.Shutdown(members=members, start_round=start, duration_rounds=duration_rounds)
            for start in range(week_rounds + 1, self.round_count, week_rounds)
        ]
        return [*crashes, *restarts]


def create_production_settings(settings: StudySettings) -> ProductionSettings:
    interval_s, defaults = DAY_COUNT * DAY_S / settings.round_count, ScheduleSettings()
    horizon_s = (defaults.drift_horizon or 0) * defaults.round_interval_s
    return ProductionSettings(
        settings.member_count,
        settings.round_count,
        settings.seed,
        schedule=ScheduleSettings(interval_s, max(1, round(horizon_s / interval_s))),
        label_delay_s=REPORT_DELAY_S,
    )


def create_workload(settings: ProductionSettings, drift_factor: float) -> CreditUnionWorkload:
    interval_s = settings.schedule.round_interval_s
    workload = CreditUnionWorkload(
        settings.member_count, settings.seed, MEDIAN_RATE, round_interval_s=interval_s
    )
    workload.drift_speed *= drift_factor
    return workload


def list_evaluated_rounds(settings: ProductionSettings) -> list[int]:
    return [settings.count_rounds(day * DAY_S) for day in EVALUATED_DAYS]


def simulate_alliance(
    settings: ProductionSettings, workload: CreditUnionWorkload, has_outages: bool
) -> list[Float32Array]:
    """Return the running members' snapshots at each evaluated round."""
    all_faults = [settings.create_dispute_files(), *settings.create_outages() * has_outages]
    models = []
    with start_checked_simulation(settings, workload, all_faults) as simulation:
        for round_number in list_evaluated_rounds(settings):
            simulation.run_rounds(round_number - simulation.round_index)
            snapshots = filter(None, simulation.get_snapshots())
            models.append(np.array([snapshot.parameters for snapshot in snapshots]))
    return models


def train_median_member(
    settings: ProductionSettings, workload: CreditUnionWorkload
) -> list[Float32Array]:
    """Return its local model without any snapshot. It gets each dispute file at once."""
    member, spec = int(np.argsort(workload.rates)[settings.member_count // 2]), BENCHMARK_FEATURES
    rows = EncodedRows(SharedStream([member], workload, RowEncoder(spec)), member)
    feed, base_rate = Feed(settings, member, rows, settings.origin_s), settings.schedule.base_rate
    feed.add_faults([settings.create_dispute_files()])
    prior = np.zeros(spec.parameter_count, np.float32)
    prior[0] = np.log(base_rate / (1 - base_rate))
    model, models = LocalModel(prior, spec.field_sizes, base_rate), []
    for round_number in list_evaluated_rounds(settings):
        while batch := feed.get_batch(round_number - 1):
            model.learn_rows(convert_batch(batch))
            feed.seek_sequence(batch.sequence + 1)
        model.refit_model(prior)
        models.append(model.compute_weights(prior)[None])
    return models


def compute_gains(evaluations: list[RoundEvaluation], prior_losses: Float64Array) -> list[float]:
    """Return the gain share, its lowest over the declared rate, and the extreme calibrations."""
    averaged = [
        replace(item, losses=item.losses.max(keepdims=True), disagreements=np.zeros(1))
        for day, item in zip(EVALUATED_DAYS, evaluations, strict=True)
        if day >= FIRST_AVERAGED_DAY
    ]
    accuracy = summarize_evaluations(averaged)
    excess = max(
        item.losses.max() - loss for item, loss in zip(evaluations, prior_losses, strict=True)
    )
    calibrations = [item.calibration for item in evaluations]
    lowest_share = -excess / (accuracy.base_loss - accuracy.pooled_loss)
    return [accuracy.gain_share_p1, float(lowest_share), min(calibrations), max(calibrations)]


def study_production(settings: StudySettings) -> Table:
    """Gain shares are the worst member's, and relative to a pooled model with prompt labels."""
    production, rows = create_production_settings(settings), []
    rounds = list_evaluated_rounds(production)
    workloads = {
        "90 days": create_workload(production, SLOW_DRIFT_FACTOR),
        "3 days": create_workload(production, 1),
    }
    trainers: dict[str, Callable[..., list[Float32Array]]] = {
        "median member alone": train_median_member,
        "snapshot": partial(simulate_alliance, has_outages=False),
        "snapshot with outages": partial(simulate_alliance, has_outages=True),
    }
    with ProcessPoolExecutor(settings.worker_count) as pool:
        runs = {
            (drift, name): pool.submit(train, production, workload)
            for drift, workload in workloads.items()
            for name, train in trainers.items()
            if (drift, name) != ("3 days", "snapshot with outages")  # It has no gain to lose.
        }
        for drift, workload in workloads.items():
            evaluator = create_evaluator(workload, rounds, HOLDOUT_ROW_COUNT, thread_count=1)
            holdouts = (create_holdout(workload, item, HOLDOUT_ROW_COUNT) for item in rounds)
            prior_losses = np.array([compute_prior_loss(workload, item) for item in holdouts])
            alone_losses = None
            for name in (name for run_drift, name in runs if run_drift == drift):
                evaluations = list(
                    map(evaluator.evaluate_round, rounds, runs[drift, name].result())
                )
                losses = np.array([item.losses.max() for item in evaluations])
                alone_losses = losses if alone_losses is None else alone_losses
                last_day = max(np.compress(losses >= alone_losses, EVALUATED_DAYS), default=0)
                ahead_day = int(last_day) + EVALUATED_DAYS.step if last_day < DAY_COUNT else "never"
                rows.append((drift, name, *compute_gains(evaluations, prior_losses), ahead_day))
    headings = ("weights last", "model", "gain share", "lowest", "min calibration")
    return Table((*headings, "max calibration", "ahead from day"), rows)
