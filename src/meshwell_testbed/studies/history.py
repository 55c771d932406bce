"""A warm start: the members of a new alliance load their history, on the default settings."""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

from meshwell.config import RosterEntry
from meshwell.core import LearnerSettings
from meshwell.learning import ScheduleSettings
from meshwell_testbed.evaluation import create_holdout
from meshwell_testbed.evaluation.accuracy import measure_models
from meshwell_testbed.faults import History
from meshwell_testbed.report import Table
from meshwell_testbed.studies.measures import (
    HOLDOUT_ROW_COUNT,
    collect_snapshots,
    compute_true_shares,
)
from meshwell_testbed.studies.production import REPORT_DELAY_S, ProductionSettings
from meshwell_testbed.studies.settings import StudySettings, start_checked_simulation
from meshwell_testbed.workload import StandardWorkload

ROW_COUNTS = (300_000, 3_000_000)  # per member
LIVE_ROWS_PER_S = 2.0


@dataclass(frozen=True)
class UnfencedSettings(ProductionSettings):
    def create_learner_settings(self, member: RosterEntry) -> LearnerSettings:
        return replace(super().create_learner_settings(member), is_test_member=True)


def measure_warm_start(
    settings: StudySettings, row_count: int, has_reports: bool
) -> tuple[float, float]:
    """Return the worst member's share of the true model's gain, and the calibration."""
    member_count, rounds = settings.member_count, [settings.round_count]
    workload = StandardWorkload(member_count, settings.seed, LIVE_ROWS_PER_S, has_drift=False)
    unfenced = UnfencedSettings(
        member_count,
        settings.round_count,
        settings.seed,
        schedule=ScheduleSettings(),
        label_delay_s=REPORT_DELAY_S * has_reports,
    )
    history = History(members=range(member_count), start_round=1, row_count=row_count)
    with start_checked_simulation(unfenced, workload, [history]) as simulation:
        snapshots = collect_snapshots(simulation, rounds)
    measures = measure_models(snapshots[0], create_holdout(workload, rounds[0], HOLDOUT_ROW_COUNT))
    return float(compute_true_shares(workload, rounds, snapshots).min()), measures.calibration


def study_history(settings: StudySettings) -> Table:
    cases = [(count, has_reports) for count in ROW_COUNTS for has_reports in (False, True)]
    with ProcessPoolExecutor(settings.worker_count) as pool:
        results = pool.map(partial(measure_warm_start, settings), *zip(*cases, strict=True))
        rows = [
            (count, "transactions and reports" if has_reports else "labelled", *result)
            for (count, has_reports), result in zip(cases, results, strict=True)
        ]
    return Table(("rows per member", "kind", "share of the true gain", "calibration"), rows)
