"""Regret on a stationary and a drifting stream, and the response to a fraud campaign."""

import math
from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import ScheduleSettings
from meshwell_testbed.evaluation import Holdout, evaluate_models
from meshwell_testbed.report import Table
from meshwell_testbed.studies.measures import collect_snapshots, compute_true_shares, train_alone
from meshwell_testbed.studies.settings import StudySettings
from meshwell_testbed.workload import STANDARD_SCHEDULE, StandardWorkload, get_campaign_merchants

REGRET_SCHEDULES = {
    "stationary": ScheduleSettings(drift_horizon=None),
    "drifting": STANDARD_SCHEDULE,
}
REGRET_SAMPLE_COUNT = 100
REPORTED_SAMPLE_COUNTS = (1, 3, 10, 30, 100)
LATE_ROUND = 10_000_000
CAMPAIGN_SAMPLE_ROUNDS = 10
CAMPAIGN_HOLDOUT_ROW_COUNT = 2_000_000


def study_regret(settings: StudySettings) -> Table:
    """Regret is the loss above the true model's, as a share of the base rate's."""
    interval, rows = max(1, settings.round_count // REGRET_SAMPLE_COUNT), []
    for name, schedule in REGRET_SCHEDULES.items():
        has_drift, regrets = schedule.drift_horizon is not None, []
        workload = StandardWorkload(settings.member_count, settings.seed, has_drift=has_drift)
        with settings.start_simulation(workload, schedule=schedule) as simulation:
            for sample_count in range(1, REGRET_SAMPLE_COUNT + 1):
                rounds = [sample_count * interval]
                snapshots = collect_snapshots(simulation, rounds)
                regrets.append(1 - float(compute_true_shares(workload, rounds, snapshots).mean()))
                if sample_count in REPORTED_SAMPLE_COUNTS:
                    epsilon = max(item.epsilon_spent for item in simulation.get_statuses() if item)
                    average = float(np.mean(regrets))
                    rows.append((name, *rounds, regrets[-1], average, f"{epsilon:.7f}"))
    return Table(("stream", "round", "regret", "average regret", "epsilon spent"), rows)


def _find_campaigns(workload: StandardWorkload, rounds: range) -> list[tuple[int, int]]:
    """Return the (index into `rounds`, merchant) of each campaign that starts in `rounds`."""
    seconds = [int(round_number * workload.round_interval_s) for round_number in rounds]
    merchants = [set(get_campaign_merchants(workload.seed, second)) for second in seconds]
    return [
        (index, merchant)
        for index in range(1, len(rounds))
        for merchant in merchants[index] - merchants[index - 1]
    ]


def _measure_half_recovery(
    workload: StandardWorkload, rounds: range, trajectories: Sequence[Float64Array]
) -> Float64Array:
    """Return, by campaign and trajectory, the seconds until half its excess loss is gone.

    Campaigns that start in the first half of `rounds` are followed for half of `rounds`.
    """
    window, encoder, times = len(rounds) // 2, RowEncoder(BENCHMARK_FEATURES), []
    interval_s = rounds.step * workload.round_interval_s
    for start, merchant in _find_campaigns(workload, rounds[:window]):
        time_s, rng = rounds[start] * workload.round_interval_s, np.random.default_rng(merchant)
        columns = workload.generate_holdout(time_s, CAMPAIGN_HOLDOUT_ROW_COUNT, rng)
        is_selected = columns["merchant_id"] == merchant
        columns = {name: values[is_selected] for name, values in columns.items()}
        truth = columns["true_probability"]
        holdout = Holdout(encoder.encode_columns(columns).indexes, truth)
        true_loss = -np.mean(truth * np.log(truth) + (1 - truth) * np.log1p(-truth))
        for models in trajectories:
            excess = evaluate_models(models[start - 1 : start + window], holdout)[0] - true_loss
            recovered = np.flatnonzero(excess <= excess[0] / 2)
            times.append(recovered[0] * interval_s if len(recovered) else math.inf)
    return np.reshape(times, (-1, len(trajectories)))


def study_campaigns(settings: StudySettings) -> Table:
    """The same stream, started at the horizon and at LATE_ROUND. Its first third is warm-up."""
    workload = StandardWorkload(settings.member_count, settings.seed)
    rounds = range(settings.round_count // 3, settings.round_count + 1, CAMPAIGN_SAMPLE_ROUNDS)
    trajectories: dict[str, Float64Array] = {}
    for start_round in (STANDARD_SCHEDULE.drift_horizon or 0, LATE_ROUND):
        with settings.start_simulation(workload, start_round=start_round) as simulation:
            snapshots = collect_snapshots(simulation, rounds, member_count=1)
        trajectories[f"snapshot, from round {start_round:,}"] = snapshots[:, 0].astype(np.float64)
    order = np.argsort(workload.rates)
    for name, member in (("median", order[len(order) // 2]), ("largest", order[-1])):
        # The last drift variance is the largest, which responds fastest.
        trajectories[f"{name} member alone"] = train_alone(workload, int(member), rounds)[:, -1]
    times = _measure_half_recovery(workload, rounds, [*trajectories.values()])
    rows = [
        (
            name,
            len(column),
            int(np.isfinite(column).sum()),
            *np.quantile(column, [0.25, 0.5, 0.75], method="nearest").tolist(),
        )
        for name, column in zip(trajectories, times.T, strict=True)
    ]
    return Table(("model", "campaigns", "half recovered", "p25 s", "median s", "p75 s"), rows)
