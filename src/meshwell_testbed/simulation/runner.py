"""Runs a simulation to its end, and measures and judges it."""

import zlib
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from meshwell.core import LearnerStatus
from meshwell_testbed.assessment import (
    MIN_BOUNDED_EPSILON,
    Assessment,
    RunPlan,
    SnapshotsBySlot,
)
from meshwell_testbed.checker import Violation
from meshwell_testbed.evaluation import Evaluator, Holdout, create_evaluator, encode_holdout
from meshwell_testbed.faults import Fault, find_disconnected_members, get_heal_round
from meshwell_testbed.simulation.adversary import Adversary
from meshwell_testbed.simulation.liveness import check_liveness
from meshwell_testbed.simulation.retention import check_retention
from meshwell_testbed.simulation.settings import SimulationError, SimulationSettings
from meshwell_testbed.simulation.simulation import Simulation
from meshwell_testbed.simulation.textbook_run import generate_textbook_models
from meshwell_testbed.workload import StandardWorkload

SMALL_HOLDOUT_ROW_COUNT = 5_000


@dataclass
class SimulationResult(Assessment):
    """`accuracy` is None on the small workload, which has no baselines."""

    violations: list[Violation] = field(default_factory=list)  # The first few of each member.
    final_statuses: dict[int, LearnerStatus | None] = field(default_factory=dict)  # By honest slot.
    event_counts: Counter[str] = field(default_factory=Counter)
    row_counts: Counter[str] = field(default_factory=Counter)
    sent_bytes: int = 0  # In the frames of the honest members.
    trace_checksum: int = 0  # Of every release and the round in which it was sent.
    control: "SimulationResult | None" = None


def plan_run(settings: SimulationSettings, faults: Sequence[Fault] | None = None) -> RunPlan:
    """A run is extended, if necessary, to `max_recovery_rounds` after the last of its faults."""
    faults = settings.create_faults() if faults is None else faults
    heal_round = get_heal_round(faults)
    min_round_count = heal_round + settings.max_recovery_rounds if faults else 0
    round_count = max(settings.round_count, min_round_count)
    return RunPlan(faults, heal_round, round_count, settings.max_recovery_rounds)


def run_simulation(
    settings: SimulationSettings,
    workload: StandardWorkload | None = None,
    evaluator: Evaluator | None = None,
    adversary: Adversary | None = None,
    control: SimulationResult | None = None,
    faults: Sequence[Fault] | None = None,
) -> SimulationResult:
    """Run to the end, and also run the control: the same run without partition and attack.

    `faults` replaces the named scenario. A reused `evaluator` must cover the `measured_rounds` of
    `plan_run`. A reused `control` is that of an earlier result with the same rounds and attackers.
    """
    if settings.is_textbook and adversary is not None:
        raise SimulationError(f"algorithm {settings.algorithm!r} does not support attackers")
    plan = plan_run(settings, faults)
    workload = workload or settings.create_workload()
    reference = evaluator or _create_reference(settings, workload, plan)
    honest_slots = set(range(settings.member_count)) - (adversary.slots if adversary else set())
    run = _Run(settings, plan, plan.faults, workload, reference, adversary, honest_slots)
    result = run.execute_run()
    if adversary is not None or (settings.has_partition and isinstance(reference, Evaluator)):
        control_faults = [] if settings.has_partition else plan.faults
        result.control = (
            control or replace(run, faults=control_faults, adversary=None).execute_run()
        )
    if settings.has_partition and result.control is not None:
        samples = zip(result.recovery_samples, result.control.recovery_samples, strict=True)
        for sample, control_sample in samples:
            sample.control_gain_share_p1 = control_sample.gain_share_p1
    is_bound_stated = (settings.is_small or settings.workload_name == "standard") and min(
        settings.epsilon_caps
    ) >= MIN_BOUNDED_EPSILON
    if plan.faults and is_bound_stated and not settings.is_textbook:
        result.violations += result.check_recovery()
    result.violations.sort(key=lambda violation: violation.round)
    return result


def _create_reference(
    settings: SimulationSettings, workload: StandardWorkload, plan: RunPlan
) -> Evaluator | Holdout:
    if not settings.is_small:
        return create_evaluator(workload, plan.measured_rounds, thread_count=settings.worker_count)
    rng = np.random.default_rng(settings.seed)
    columns = workload.generate_holdout(0.0, SMALL_HOLDOUT_ROW_COUNT, rng)
    return encode_holdout(columns, settings.features)


@dataclass(frozen=True)
class _Run:
    settings: SimulationSettings
    plan: RunPlan
    faults: Sequence[Fault]
    workload: StandardWorkload
    reference: Evaluator | Holdout
    adversary: Adversary | None
    honest_slots: set[int]

    def execute_run(self) -> SimulationResult:
        result = SimulationResult(self.plan)
        judged_slots = self.honest_slots - find_disconnected_members(self.faults)
        snapshots = self._generate_snapshots(result, judged_slots)
        result.evaluate_snapshots(snapshots, judged_slots, self.reference)
        return result

    def _generate_snapshots(
        self, result: SimulationResult, judged_slots: Collection[int]
    ) -> Iterator[tuple[int, SnapshotsBySlot]]:
        """Yield the snapshots of each measured round, then add the reports to `result`."""
        settings, plan = self.settings, self.plan
        if settings.is_textbook:
            rounds = plan.measured_rounds
            yield from generate_textbook_models(settings, self.workload, self.faults, rounds)
            return
        with Simulation(settings, self.workload, self.adversary, self.faults) as simulation:
            for round_index in plan.measured_rounds:
                simulation.run_rounds(round_index - simulation.round_index)
                snapshots = enumerate(simulation.get_snapshots())
                yield round_index, {slot: item.parameters for slot, item in snapshots if item}
                if round_index == plan.round_count or (
                    plan.heal_round and round_index == plan.first_bounded_round
                ):
                    reports = simulation.get_reports()
                    if round_index >= plan.first_bounded_round:
                        judged = {slot: reports[slot] for slot in sorted(judged_slots)}
                        result.violations += check_liveness(
                            settings, self.faults, judged, round_index
                        )
        for slot in sorted(self.honest_slots):
            report = reports[slot]
            result.final_statuses[slot] = report.status
            result.violations += report.violations
            result.event_counts += report.event_counts
            result.row_counts += report.row_counts
            result.sent_bytes += report.sent_bytes
            checksum = report.trace_checksum.to_bytes(4)
            result.trace_checksum = zlib.crc32(checksum, result.trace_checksum)
        if self.adversary is None:  # What its members can do to the model is measured instead.
            traces = [report.model_trace for report in reports]
            result.violations += check_retention(settings, self.faults, traces)
