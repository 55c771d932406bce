"""The default schedule far from the workload that it was tuned on."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell_testbed.report import Table
from meshwell_testbed.studies.measures import collect_snapshots, compute_true_shares
from meshwell_testbed.studies.settings import StudySettings
from meshwell_testbed.workload import StandardWorkload

CHECKED_SHARES_OF_RUN = (0.01, 0.03, 0.1, 0.2, 0.4, 0.7, 1.0)
LARGE_MEMBER_COUNT = 100  # above it a case uses all the workers, and up to it one


@dataclass(frozen=True)
class RobustnessCase:
    member_count: int = 16
    epsilon: float = DEFAULT_EPSILON_CAP
    fraud_rate: float = 0.003
    declared_rate: float = 1_500.0
    actual_per_declared_rate: float = 1.0


CASES = (
    *(
        RobustnessCase(count, epsilon, fraud_rate, 1_500.0, rate_factor)
        for count in (2, 16)
        for epsilon in (0.5, 20.0)
        for fraud_rate in (0.0002, 0.5)
        for rate_factor in (0.1, 10.0)
    ),
    RobustnessCase(2),
    RobustnessCase(16),
    RobustnessCase(16, fraud_rate=0.02),
    RobustnessCase(16, declared_rate=2.0),
    RobustnessCase(16, actual_per_declared_rate=1e-6),
    RobustnessCase(16, fraud_rate=0.5, actual_per_declared_rate=1e-6),
    RobustnessCase(1_000, 0.5, 0.0002, actual_per_declared_rate=0.1),
    RobustnessCase(1_000, 20.0, 0.5, 150.0, 10.0),
)


def run_case(settings: StudySettings, case: RobustnessCase) -> tuple[float, ...]:
    """Return the case's fields, the worst share of any member and round, and the worst last one."""
    mean_rate = case.declared_rate * case.actual_per_declared_rate
    workload = StandardWorkload(case.member_count, settings.seed, mean_rate, case.fraud_rate)
    workload.declared_rates = workload.rates / case.actual_per_declared_rate
    rounds = [round(share * settings.round_count) for share in CHECKED_SHARES_OF_RUN]
    with settings.start_simulation(workload, epsilon_caps=(case.epsilon,)) as simulation:
        shares = compute_true_shares(workload, rounds, collect_snapshots(simulation, rounds))
    return (*vars(case).values(), float(np.min(shares)), float(np.min(shares[-1])))


def study_robustness(settings: StudySettings) -> Table:
    """Runs the cases of up to `member_count` members. 0 is the base rate and 1 the true model."""
    cases = [case for case in CASES if case.member_count <= settings.member_count]
    small_cases = [case for case in cases if case.member_count <= LARGE_MEMBER_COUNT]
    with ProcessPoolExecutor(settings.worker_count) as pool:
        rows = list(pool.map(partial(run_case, replace(settings, worker_count=1)), small_cases))
    rows += [run_case(settings, case) for case in cases if case not in small_cases]
    headings = ("members", "epsilon", "fraud rate", "declared rate", "actual / declared")
    return Table((*headings, "worst ever", "worst at the end"), rows)
