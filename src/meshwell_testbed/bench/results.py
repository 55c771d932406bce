"""The last step of a run: combine the summaries of its record into figures and violations."""

import dataclasses
from collections import Counter
from collections.abc import Sequence

import numpy as np

from meshwell_testbed.assessment import MIN_BOUNDED_EPSILON, Assessment
from meshwell_testbed.bench.figures import Figures, compute_figures
from meshwell_testbed.bench.settings import BenchSettings, Run
from meshwell_testbed.bench.summary import MemberSummary, RecordSummary, RoundSummary
from meshwell_testbed.checker import Violation
from meshwell_testbed.cluster import ClusterError
from meshwell_testbed.evaluation import ModelMeasures, RoundEvaluation, create_evaluator
from meshwell_testbed.evaluation.measures import estimate_disagreements
from meshwell_testbed.evaluation.members import MAX_LOCAL_EXCESS
from meshwell_testbed.faults import find_disconnected_members
from meshwell_testbed.row_tally import summarize_row_counts

# The disagreement bound is stated for the standard workload from this size on.
MIN_BOUNDED_MEMBER_COUNT = 64


@dataclasses.dataclass(frozen=True)
class BenchResult:
    figures: dict[str, object]
    violations: list[Violation]
    evaluations: list[RoundEvaluation]


def evaluate_summaries(run: Run, summaries: Sequence[RecordSummary]) -> BenchResult:
    """Members without a summary, such as those of a lost host, are counted and left out."""
    settings = run.settings
    slots = {slot for summary in summaries for slot in summary.members}
    members = [member for summary in summaries for member in summary.members.values()]
    if any(summary.genesis_time_s != run.genesis_time_s for summary in summaries):
        raise ClusterError("a summary is from another run")
    if len(slots) < len(members):
        raise ClusterError("two summaries contain the same member")
    assessment, violations = _assess_snapshots(settings, summaries, slots)
    violations = [violation for member in members for violation in member.violations] + violations
    figures = {
        "member_count": settings.member_count,
        "round_count": settings.round_count,
        **settings.describe_job(),
        "epsilon": settings.epsilon,
        "noise_multiplier": settings.noise_multiplier,
        "faults": settings.faults if settings.is_recording_learners else None,
        **assessment.get_accuracy_figures(),
        **compute_local_model_figures(members),
        **compute_figures(run, [member.costs for member in members]),
        **(row_counts := summarize_row_counts(Counter(member.row_counts) for member in members)),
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


def compute_local_model_figures(members: Sequence[MemberSummary]) -> Figures:
    """Each is a statistic over the members, of losses on their own traffic at the end."""
    pairs = [(member.scores, member.alone_loss) for member in members if member.scores]
    per_snapshot = [scores.local_loss / scores.snapshot_loss for scores, _ in pairs]
    per_alone = [scores.local_loss / alone_loss for scores, alone_loss in pairs if alone_loss]
    excesses = (np.maximum(per_snapshot, per_alone or per_snapshot) - 1).tolist()
    calibrations = [scores.local_calibration for scores, _ in pairs]
    within_count = sum(excess <= MAX_LOCAL_EXCESS for excess in excesses)
    return {
        "local_per_snapshot_loss": _compute_quantile(per_snapshot, 0.5),
        "local_per_alone_loss": _compute_quantile(per_alone, 0.5),
        "local_excess_p99": _compute_quantile(excesses, 0.99),
        "local_within_1_percent": within_count / len(members),
        "local_calibration_p1": _compute_quantile(calibrations, 0.01),
        "local_calibration_p99": _compute_quantile(calibrations, 0.99),
    }


def _compute_quantile(values: Sequence[float], quantile: float) -> float | None:
    return float(np.quantile(values, quantile)) if values else None


def _assess_snapshots(
    settings: BenchSettings, summaries: Sequence[RecordSummary], recorded_slots: set[int]
) -> tuple[Assessment, list[Violation]]:
    plan = settings.create_plan()
    assessment, violations = Assessment(plan), []
    expected_slots = recorded_slots - find_disconnected_members(plan.faults)
    evaluator = create_evaluator(settings.create_workload(), plan.measured_rounds)
    for round_number in plan.measured_rounds:
        parts = [item.rounds[round_number] for item in summaries if round_number in item.rounds]
        slots = [slot for part in parts for slot in part.slots]
        missing_slots = sorted(expected_slots.difference(slots))
        if parts:
            evaluation = evaluator.compare_measures(round_number, _merge_measures(parts))
            assessment.add_evaluation(evaluation, slots, is_complete=not missing_slots)
        else:
            assessment.add_recovery_sample(round_number, None)
        if round_number in plan.accuracy_rounds:
            for slot in missing_slots:
                violations.append(Violation("P5", round_number, slot, "served no snapshot"))
    if _is_bound_stated(settings):
        violations += assessment.check_recovery()
    return assessment, violations


def _merge_measures(parts: Sequence[RoundSummary]) -> ModelMeasures:
    """The median model is that of the part with the median of the median losses."""
    if len(parts) == 1:
        return parts[0].measures
    median_part = sorted(parts, key=lambda part: np.median(part.measures.losses))[len(parts) // 2]
    return median_part.measures._replace(
        losses=[loss for part in parts for loss in part.measures.losses],
        disagreements=estimate_disagreements(b"".join(part.sketches for part in parts)).tolist(),
    )


def _is_bound_stated(settings: BenchSettings) -> bool:
    return (
        settings.workload_name == "standard"
        and settings.member_count >= MIN_BOUNDED_MEMBER_COUNT
        and settings.epsilon >= MIN_BOUNDED_EPSILON
        and settings.noise_multiplier is None
    )
