"""Runs a simulation to its end, and measures and judges it."""

import zlib
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.core import LearnerStatus
from meshwell.testbed.bounds import MIN_BOUNDED_EPSILON, RECOVERY_ROUNDS
from meshwell.testbed.evaluation import (
    Accuracy,
    Evaluator,
    RoundEvaluation,
    create_evaluator,
    encode_holdout,
    evaluate_models,
    get_evaluation_rounds,
    summarize_evaluations,
)
from meshwell.testbed.simulation.adversary import Adversary
from meshwell.testbed.simulation.checkers import Violation
from meshwell.testbed.simulation.faults import Fault, Outage, get_heal_round
from meshwell.testbed.simulation.liveness import check_liveness
from meshwell.testbed.simulation.recovery import (
    RecoverySample,
    find_recovery_round_count,
    get_sample_rounds,
)
from meshwell.testbed.simulation.settings import (
    SimulationError,
    SimulationSettings,
    create_faults,
    create_workload,
)
from meshwell.testbed.simulation.simulation import Simulation
from meshwell.testbed.simulation.textbook_run import generate_textbook_models
from meshwell.testbed.workload import StandardWorkload

SMALL_HOLDOUT_ROW_COUNT = 5_000


@dataclass
class SimulationResult:
    round_count: int
    violation_count: int = 0
    violations: list[Violation] = field(default_factory=list)  # The first few of each member.
    accuracy: Accuracy | None = None  # None on the small workload, which has no baselines.
    evaluations: list[RoundEvaluation] = field(default_factory=list)
    final_snapshots: Float32Array = field(default_factory=lambda: np.zeros(0, np.float32))
    final_statuses: dict[int, LearnerStatus | None] = field(default_factory=dict)  # By honest slot.
    recovery_samples: list[RecoverySample] = field(default_factory=list)
    event_counts: Counter[str] = field(default_factory=Counter)
    trace_checksum: int = 0  # Of every release and the round in which it was sent.
    control: "SimulationResult | None" = None

    @property
    def recovery_round_count(self) -> int | None:
        return find_recovery_round_count(self.recovery_samples)

    def add_violations(self, violations: Sequence[Violation]) -> None:
        self.violations += violations
        self.violation_count += len(violations)


@dataclass(frozen=True)
class RunPlan:
    """A run with faults is extended, if necessary, to RECOVERY_ROUNDS after the last one."""

    faults: Sequence[Fault]
    heal_round: int
    round_count: int
    accuracy_rounds: Sequence[int]
    recovery_rounds: Sequence[int]

    @property
    def measured_rounds(self) -> list[int]:
        return sorted({*self.accuracy_rounds, *self.recovery_rounds})


def plan_run(settings: SimulationSettings) -> RunPlan:
    faults = create_faults(settings)
    heal_round = get_heal_round(faults)
    if faults and not heal_round:  # The faults last for the whole run, so only its end is judged.
        heal_round = max(0, settings.round_count - RECOVERY_ROUNDS)
    round_count = max(settings.round_count, heal_round + RECOVERY_ROUNDS if faults else 0)
    recovery_rounds = get_sample_rounds(heal_round, round_count) if faults else []
    accuracy_rounds = get_evaluation_rounds(round_count)
    return RunPlan(faults, heal_round, round_count, accuracy_rounds, recovery_rounds)


def run_simulation(
    settings: SimulationSettings,
    workload: StandardWorkload | None = None,
    evaluator: Evaluator | None = None,
    adversary: Adversary | None = None,
    control: SimulationResult | None = None,
) -> SimulationResult:
    """Run to the end, and also run the control: the same run without partition and attack.

    A reused `evaluator` must cover `plan_run(settings).measured_rounds`. A reused `control` is the
    `control` of an earlier result with the same rounds and attacker slots.
    """
    if settings.is_textbook and adversary is not None:
        raise SimulationError(f"algorithm {settings.algorithm!r} does not support attackers")
    plan = plan_run(settings)
    workload = workload or create_workload(settings)
    if evaluator is None and settings.workload_name != "small":
        evaluator = create_evaluator(workload, plan.measured_rounds)
    honest_slots = frozenset(range(settings.member_count)) - (
        adversary.slots if adversary else set()
    )
    run = _Run(settings, plan, workload, evaluator, adversary, honest_slots)
    result = run.execute()
    if adversary is not None or (settings.has_partition and evaluator is not None):
        control_plan = replace(plan, faults=[]) if settings.has_partition else plan
        result.control = control or replace(run, plan=control_plan, adversary=None).execute()
    if settings.has_partition and result.control is not None:
        result.recovery_samples = [
            RecoverySample(
                sample.round_count,
                sample.disagreement_max,
                sample.gain_share_p1,
                other.gain_share_p1,
            )
            for sample, other in zip(
                result.recovery_samples, result.control.recovery_samples, strict=True
            )
        ]
    is_bound_stated = (
        settings.workload_name != "credit-union"
        and min(settings.epsilon_caps) >= MIN_BOUNDED_EPSILON
    )
    if is_bound_stated and not settings.is_textbook:
        result.add_violations(
            [
                Violation("P5", plan.heal_round + sample.round_count, None, f"not met: {sample}")
                for sample in result.recovery_samples
                if sample.round_count >= RECOVERY_ROUNDS and not sample.is_within_bounds
            ]
        )
    result.violations.sort(key=lambda violation: violation.round)
    return result


@dataclass(frozen=True)
class _Run:
    settings: SimulationSettings
    plan: RunPlan
    workload: StandardWorkload
    evaluator: Evaluator | None
    adversary: Adversary | None
    honest_slots: frozenset[int]

    def execute(self) -> SimulationResult:
        result = SimulationResult(self.plan.round_count)
        judged_slots = self.honest_slots.difference(
            *(f.members for f in self.plan.faults if isinstance(f, Outage) and f.end_round is None)
        )
        accuracy_models = {}
        for round_index, all_models in self._generate_models(result, judged_slots):
            models = {slot: all_models[slot] for slot in sorted(judged_slots & set(all_models))}
            if round_index in self.plan.recovery_rounds:
                is_complete = bool(models) and len(models) == len(judged_slots)
                sample = self._sample_recovery(round_index, [*models.values()] * is_complete)
                result.recovery_samples.append(sample)
            if round_index in self.plan.accuracy_rounds:
                accuracy_models[round_index] = models
                result.final_snapshots = np.array([*models.values()])
        # A member that is down in any evaluated round is left out of all of them.
        slots = sorted(judged_slots.intersection(*accuracy_models.values()))
        if self.evaluator is not None and accuracy_models and slots:
            result.evaluations = [
                self.evaluator.evaluate(round_index, np.array([models[slot] for slot in slots]))
                for round_index, models in accuracy_models.items()
            ]
            result.accuracy = summarize_evaluations(result.evaluations)
        return result

    def _generate_models(
        self, result: SimulationResult, judged_slots: Collection[int]
    ) -> Iterator[tuple[int, dict[int, Float32Array]]]:
        """Yield the snapshots of each measured round by slot, then add the reports to `result`."""
        plan = self.plan
        if self.settings.is_textbook:
            yield from generate_textbook_models(
                self.settings, self.workload, plan.faults, plan.measured_rounds
            )
            return
        with Simulation(self.settings, self.workload, self.adversary, plan.faults) as simulation:
            for round_index in plan.measured_rounds:
                simulation.run_rounds(round_index - simulation.round_index)
                snapshots = enumerate(simulation.get_snapshots())
                yield round_index, {slot: item.parameters for slot, item in snapshots if item}
            reports = simulation.get_reports()
        for slot in sorted(self.honest_slots):
            report = reports[slot]
            result.final_statuses[slot] = report.status
            result.violations += report.violations
            result.violation_count += report.violation_count
            result.event_counts += report.event_counts
            checksum = report.trace_checksum.to_bytes(4)
            result.trace_checksum = zlib.crc32(checksum, result.trace_checksum)
        if simulation.round_index >= plan.heal_round + RECOVERY_ROUNDS:
            judged_reports = {slot: reports[slot] for slot in sorted(judged_slots)}
            result.add_violations(
                check_liveness(self.settings, plan.faults, judged_reports, simulation.round_index)
            )

    def _sample_recovery(self, round_index: int, models: list[Float32Array]) -> RecoverySample:
        round_count = round_index - self.plan.heal_round
        if not models:
            return RecoverySample(round_count, None)
        if self.evaluator is not None:
            evaluation = self.evaluator.evaluate(round_index, np.array(models))
            accuracy = summarize_evaluations([evaluation])
            return RecoverySample(round_count, accuracy.disagreement_max, accuracy.gain_share_p1)
        rng = np.random.default_rng(self.settings.seed)
        columns = self.workload.generate_holdout(0.0, SMALL_HOLDOUT_ROW_COUNT, rng)
        holdout = encode_holdout(columns, self.settings.features)
        return RecoverySample(
            round_count, float(evaluate_models(np.array(models), holdout, 1)[1].max())
        )
