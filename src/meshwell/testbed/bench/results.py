"""The last step of a run: check and evaluate its record, after the learners have stopped."""

import dataclasses
from collections.abc import Iterator, Mapping
from pathlib import Path

import numpy as np

from meshwell.paths import is_present
from meshwell.testbed import records
from meshwell.testbed.assessment import MIN_BOUNDED_EPSILON, Assessment, SnapshotsBySlot
from meshwell.testbed.bench.figures import MemberCosts, compute_figures
from meshwell.testbed.bench.settings import BenchSettings, Run, load_run
from meshwell.testbed.checker import MemberChecker, Violation
from meshwell.testbed.cluster import ClusterError
from meshwell.testbed.evaluation import RoundEvaluation, create_evaluator
from meshwell.testbed.faults import find_disconnected_members
from meshwell.testbed.row_tally import RowTally, summarize_row_counts

# The disagreement bound is stated for the standard workload from this size on.
MIN_BOUNDED_MEMBER_COUNT = 64


@dataclasses.dataclass(frozen=True)
class BenchResult:
    figures: dict[str, object]
    violations: list[Violation]
    evaluations: list[RoundEvaluation]


class MemberResult:
    """What remains of one member's entries, which are too many to keep for all members."""

    def __init__(self, run: Run, slot: int, entries: list[records.Entry]) -> None:
        checker = MemberChecker(slot, run.genesis_time_s, run.settings.schedule.round_interval_s)
        tally = RowTally()
        for entry in entries:
            checker.add_entry(entry)
            tally.add_entry(entry)
        self.row_counts, self.costs = tally.counts, MemberCosts(entries)
        statuses = [entry for entry in entries if isinstance(entry, records.StatusReceived)]
        end_time_s = run.get_round_time(run.settings.round_count)
        if not statuses or statuses[-1].time_s < end_time_s:
            checker.add_violation("P4", end_time_s, "no status was observed after the last batch")
        self.violations = checker.find_violations()
        self.epsilon_spent = max((entry.status.epsilon_spent for entry in statuses), default=0.0)
        self.release_count = sum(isinstance(entry, records.ReleaseSent) for entry in entries)
        self.checked_id_count = checker.count_checked_ids()


def evaluate_record(record_directory: Path) -> BenchResult:
    """Members without a directory, such as those of a lost host, are counted and left out."""
    run = load_run(record_directory)
    settings, plan = run.settings, run.settings.create_plan()
    paths = enumerate(record_directory / member_id for member_id in run.member_ids)
    directories = {slot: path for slot, path in paths if is_present(path)}
    if not directories:
        raise ClusterError(f"{record_directory} contains no member's record")
    members = [MemberResult(run, slot, records.read_entries(d)) for slot, d in directories.items()]
    violations = [violation for member in members for violation in member.violations]
    connected_slots = directories.keys() - find_disconnected_members(plan.faults)

    def read_snapshots() -> Iterator[tuple[int, SnapshotsBySlot]]:
        for round_number in plan.measured_rounds:
            snapshots = _load_snapshots(directories, round_number)
            if round_number in plan.accuracy_rounds:
                for slot in connected_slots - snapshots.keys():
                    violations.append(Violation("P5", round_number, slot, "served no snapshot"))
            yield round_number, snapshots

    assessment = Assessment(plan)
    evaluator = create_evaluator(settings.create_workload(), plan.measured_rounds)
    assessment.evaluate_snapshots(read_snapshots(), connected_slots, evaluator)
    if _is_bound_stated(settings):
        violations += assessment.check_recovery()
    figures = {
        "member_count": settings.member_count,
        "round_count": settings.round_count,
        **settings.describe_job(),
        "epsilon": settings.epsilon,
        "noise_multiplier": settings.noise_multiplier,
        "faults": settings.faults if settings.is_recording_learners else None,
        **assessment.get_accuracy_figures(),
        **compute_figures(run, [member.costs for member in members]),
        **(row_counts := summarize_row_counts(member.row_counts for member in members)),
        "transactions_per_s": (row_counts["transaction_count"] or 0)
        / (settings.round_count * settings.schedule.round_interval_s),
        "epsilon_spent_max": max(member.epsilon_spent for member in members),
        "recovery_round_count": assessment.count_recovery_rounds(),
        "recorded_release_count": sum(member.release_count for member in members),
        "checked_id_count": sum(member.checked_id_count for member in members),
        "missing_member_count": len(run.member_ids) - len(members),
        "violations": len(violations),
    }
    return BenchResult(figures, violations, assessment.evaluations)


def _load_snapshots(directories: Mapping[int, Path], round_number: int) -> SnapshotsBySlot:
    paths = {slot: records.get_snapshot_path(d, round_number) for slot, d in directories.items()}
    return {slot: np.load(path) for slot, path in paths.items() if is_present(path)}


def _is_bound_stated(settings: BenchSettings) -> bool:
    return (
        settings.workload_name == "standard"
        and settings.member_count >= MIN_BOUNDED_MEMBER_COUNT
        and settings.epsilon >= MIN_BOUNDED_EPSILON
        and settings.noise_multiplier is None
    )
