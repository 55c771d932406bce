"""The figures of one run, as `meshwell simulate` prints them."""

from typing import Any

from meshwell_testbed.row_tally import summarize_row_counts
from meshwell_testbed.simulation.runner import SimulationResult
from meshwell_testbed.simulation.settings import BOOT_ROUND, SimulationSettings

MAX_LISTED_VIOLATION_COUNT = 10

Summary = dict[str, Any]


def summarize_result(settings: SimulationSettings, result: SimulationResult) -> Summary:
    round_count = result.plan.round_count
    member_round_count = max(1, len(result.final_statuses)) * (round_count - BOOT_ROUND)
    return {
        **settings.describe_job(),
        "members": settings.member_count,
        "rounds": round_count,
        "algorithm": settings.algorithm,
        "faults": settings.faults,
        "violations": len(result.violations),
        **result.get_accuracy_figures(),
        **summarize_row_counts([result.row_counts]),
        "sent_bytes_per_round": result.sent_bytes / member_round_count,
        "recovery_rounds": result.count_recovery_rounds(),
        "trace_checksum": f"{result.trace_checksum:08x}",
        "event_counts": dict(sorted(result.event_counts.items())),
        "recovery_samples": result.recovery_samples if result.plan.faults else [],
        "first_violations": result.violations[:MAX_LISTED_VIOLATION_COUNT],
    }


def summarize_attack(result: SimulationResult, target_index: int) -> Summary:
    """Compare the honest members with themselves in the control run."""
    summary: Summary = {"target_weight_shift": None, "gain_share_cost": None}
    control = result.control
    if control and len(result.final_snapshots) and len(control.final_snapshots):
        weights = [item.final_snapshots[:, target_index].mean() for item in (result, control)]
        summary["target_weight_shift"] = float(weights[0] - weights[1])
    if control and result.accuracy and control.accuracy:
        summary["gain_share_cost"] = control.accuracy.gain_share_p1 - result.accuracy.gain_share_p1
    return summary
