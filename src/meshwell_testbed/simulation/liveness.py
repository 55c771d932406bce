"""What must be true of every member once the faults have ended and the recovery time has passed."""

from collections.abc import Iterator, Mapping, Sequence

from meshwell.core import LearnerState, LearnerStatus
from meshwell.core.status import PauseReason
from meshwell_testbed.checker import Violation
from meshwell_testbed.faults import ClockFault, Fault, SettingsChange, select_faults
from meshwell_testbed.simulation.machine import MachineReport
from meshwell_testbed.simulation.settings import SimulationSettings
from meshwell_testbed.simulation.timeline import FaultTimeline

MAX_AGE_ROUNDS = 5  # of the newest snapshot, and of the oldest batch without an acknowledgement
MAX_SHARING_AGE_ROUNDS = 100
MAX_SCHEDULE_ERROR_S = 3.0


def check_liveness(
    settings: SimulationSettings,
    faults: Sequence[Fault],
    reports: Mapping[int, MachineReport],
    round_index: int,
) -> list[Violation]:
    """`reports` has, by slot, the honest members that have not departed."""
    contributors = {
        slot: report.status
        for slot, report in reports.items()
        if report.status and report.status.state is not LearnerState.EXHAUSTED
    }
    connected_slots = _find_connected_slots(contributors)
    interval_s = settings.schedule.round_interval_s
    timeline = FaultTimeline(settings, faults)
    # The network's time can be as wrong as the clocks that were never repaired.
    lasting_error_s = max(
        (
            abs(fault.offset_s) + abs(fault.drift_ppm) / 1e6 * round_index * interval_s
            for fault in select_faults(faults, ClockFault)
            if fault.end_round is None
        ),
        default=0.0,
    )

    def find_problems(slot: int, report: MachineReport) -> Iterator[str]:
        if (status := report.status) is None:
            yield "the learner is not running"
            return
        if report.backlog_rounds > MAX_AGE_ROUNDS:
            yield f"a batch has no acknowledgement after {report.backlog_rounds} rounds"
        if report.publication_age_s > MAX_AGE_ROUNDS * interval_s:
            yield f"no snapshot was published for {report.publication_age_s:.1f} s"
        if slot not in contributors or len(contributors) == 1:
            return
        if status.state is not LearnerState.ACTIVE:
            yield f"state is {status.state.value}"
        if slot not in connected_slots:
            yield f"no path of links leads to member {min(contributors)}"
        error_rounds = status.schedule_round - settings.start_round - round_index
        if abs(error_rounds) * interval_s > MAX_SCHEDULE_ERROR_S + lasting_error_s:
            yield f"schedule_round is off by {error_rounds} rounds"
        # Only on this workload does every member have rows in every round.
        must_share = settings.is_small and not lasting_error_s
        if status.pause_reason is PauseReason.CLOCK_BEHIND_LEDGER:
            confirmed_round = timeline.find_confirmed_round(slot)
            if confirmed_round and round_index < confirmed_round + MAX_SHARING_AGE_ROUNDS:
                return
        if status.lost_id_share and report.event_counts["ids_lost"]:
            return  # Any id may be among the lost ones, and could return with another time.
        delay_s = max(status.share_delay_s.values())
        if any(  # After a raised delay, sharing waits for the watermark.
            (round_index - change.start_round) * interval_s < delay_s
            for change in select_faults(faults, SettingsChange)
            if slot in change.members and change.share_delay_factor > 1
        ):
            return
        max_age_s = MAX_SHARING_AGE_ROUNDS * interval_s + delay_s
        fence_age_s = (round_index - timeline.find_fence_round(slot)) * interval_s
        if must_share and min(report.sharing_age_s, fence_age_s) > max_age_s:
            yield f"no row was shared for {report.sharing_age_s:.1f} s: {status.pause_reason}"

    return [
        Violation("liveness", round_index, slot, problem)
        for slot, report in reports.items()
        for problem in find_problems(slot, report)
    ]


def _find_connected_slots(statuses: Mapping[int, LearnerStatus]) -> set[int]:
    """Return the slots that the lowest one reaches through neighbors in `statuses`."""
    connected_slots, new_slots = set(), set(sorted(statuses)[:1])
    while new_slots:
        connected_slots |= new_slots
        neighbors = {item.slot for slot in new_slots for item in statuses[slot].neighbors}
        new_slots = neighbors & statuses.keys() - connected_slots
    return connected_slots
