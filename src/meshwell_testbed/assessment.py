"""Judges all members' snapshots: accuracy, the worst moment, and the recovery that P5 promises."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace

import msgspec
import numpy as np

from meshwell.arrays import Float32Array
from meshwell_testbed.checker import Violation
from meshwell_testbed.evaluation import (
    Accuracy,
    Evaluator,
    Holdout,
    RoundEvaluation,
    evaluate_models,
    get_evaluation_rounds,
    summarize_evaluations,
)
from meshwell_testbed.faults import Fault

RECOVERY_ROUNDS = 500  # after the last fault has ended
MAX_DISAGREEMENT = 0.15
MAX_GAIN_SHARE_LOSS = 0.02
# The bounds are stated from this cap on. A lower cap means more noise and more disagreement.
MIN_BOUNDED_EPSILON = 4.0
RECOVERY_OFFSETS = (0, 25, 50, 75, 100, 150, 200, 250, 375, RECOVERY_ROUNDS)
ONSET_OFFSETS = (25, 50, 100)  # after the start of the run and of the first fault
EVEN_SAMPLE_COUNT = 15
# The first rounds' pooled gain can be near zero. It counts as at least this share of the final one.
MIN_POOLED_GAIN_SHARE = 0.1

SnapshotsBySlot = Mapping[int, Float32Array]


@dataclass(frozen=True)
class RunPlan:
    """`heal_round` is that of the last disturbance, or 0 if there is none."""

    faults: Sequence[Fault]
    heal_round: int
    round_count: int
    max_recovery_rounds: int = RECOVERY_ROUNDS

    @property
    def accuracy_rounds(self) -> tuple[int, ...]:
        return get_evaluation_rounds(self.round_count)

    @property
    def first_bounded_round(self) -> int:
        """From this round on, the bounds of P5 apply."""
        if self.heal_round:
            return self.heal_round + self.max_recovery_rounds
        return max(self.max_recovery_rounds, self.accuracy_rounds[0])

    @property
    def measured_rounds(self) -> list[int]:
        rounds = {*self.accuracy_rounds, *ONSET_OFFSETS}
        rounds |= {i * self.round_count // EVEN_SAMPLE_COUNT for i in range(EVEN_SAMPLE_COUNT)}
        if self.heal_round:
            onset_round = min(fault.start_round for fault in self.faults)
            rounds |= {onset_round + offset for offset in ONSET_OFFSETS}
            rounds |= {self.heal_round + offset for offset in RECOVERY_OFFSETS}
        return sorted(item for item in rounds if 0 < item <= self.round_count)


class RecoverySample(msgspec.Struct):
    """The network at `round_count` rounds after the last fault ended."""

    round_count: int
    disagreement_max: float | None  # None while a member has no snapshot.
    gain_share_p1: float | None = None
    control_gain_share_p1: float | None = None  # Of the same run without the partition.

    @property
    def is_within_bounds(self) -> bool:
        if self.disagreement_max is None or not self.disagreement_max <= MAX_DISAGREEMENT:
            return False
        if self.gain_share_p1 is None or self.control_gain_share_p1 is None:
            return True
        return self.control_gain_share_p1 - self.gain_share_p1 <= MAX_GAIN_SHARE_LOSS


@dataclass
class Assessment:
    """`evaluations` has every measured round, over the members that then had a snapshot."""

    plan: RunPlan
    accuracy: Accuracy | None = None
    evaluations: list[RoundEvaluation] = field(default_factory=list)
    recovery_samples: list[RecoverySample] = field(default_factory=list)
    final_snapshots: Float32Array = field(default_factory=lambda: np.zeros(0, np.float32))
    _final_evaluations: list[tuple[list[int], RoundEvaluation]] = field(default_factory=list)

    def evaluate_snapshots(
        self,
        snapshots_by_round: Iterable[tuple[int, SnapshotsBySlot]],
        slots: Collection[int],
        reference: Evaluator | Holdout,
    ) -> None:
        """With a `Holdout` in place of an `Evaluator`, only disagreement is measured."""
        for round_index, snapshots in snapshots_by_round:
            present_slots = sorted(snapshots.keys() & slots)
            models = self.final_snapshots = np.array([snapshots[slot] for slot in present_slots])
            is_complete = len(present_slots) == len(slots) > 0
            if isinstance(reference, Evaluator) and present_slots:
                evaluation = reference.evaluate_round(round_index, models)
                self.add_evaluation(evaluation, present_slots, is_complete)
            elif isinstance(reference, Holdout) and is_complete:
                disagreements = evaluate_models(models, reference, 1)[1]
                self.add_recovery_sample(round_index, float(disagreements.max()))
            else:
                self.add_recovery_sample(round_index, None)

    def add_evaluation(
        self, evaluation: RoundEvaluation, slots: list[int], is_complete: bool
    ) -> None:
        """Add the next round, in which the members of `slots`, in that order, had a snapshot."""
        self.evaluations.append(evaluation)
        accuracy = summarize_evaluations([evaluation])
        disagreement = accuracy.disagreement_max if is_complete else None
        self.add_recovery_sample(evaluation.round, disagreement, accuracy.gain_share_p1)
        if evaluation.round in self.plan.accuracy_rounds:
            self._final_evaluations.append((slots, evaluation))
            self.accuracy = _summarize_common_members(self._final_evaluations)

    def add_recovery_sample(
        self, round_index: int, disagreement: float | None, gain_share: float | None = None
    ) -> None:
        if (round_count := round_index - self.plan.heal_round) >= 0:
            self.recovery_samples.append(RecoverySample(round_count, disagreement, gain_share))

    def find_lowest_gain_share(self) -> tuple[float, int] | None:
        """Return the lowest gain share of any snapshot in any measured round, and that round.

        Here 0 is the constant at the declared base rate, because no learner knows the true one.
        """
        if self.accuracy is None:
            return None
        min_gain = MIN_POOLED_GAIN_SHARE * (self.accuracy.base_loss - self.accuracy.pooled_loss)

        def compute_lowest_share(item: RoundEvaluation) -> float:
            pooled_gain = max(min_gain, item.base_loss - item.pooled_losses.min())
            return float((item.declared_loss - item.losses.max()) / pooled_gain)

        return min((compute_lowest_share(item), item.round) for item in self.evaluations)

    def count_recovery_rounds(self) -> int | None:
        """Return the time of the first sample from which all samples are within the bounds."""
        round_count = None
        for sample in reversed(self.recovery_samples):
            if not (self.plan.heal_round and sample.is_within_bounds):
                break
            round_count = sample.round_count
        return round_count

    def check_recovery(self) -> list[Violation]:
        return [
            Violation("P5", round_index, None, f"not met: {sample}")
            for sample in self.recovery_samples
            if (round_index := self.plan.heal_round + sample.round_count)
            >= self.plan.first_bounded_round
            and not sample.is_within_bounds
        ]

    def get_accuracy_figures(self) -> dict[str, float | None]:
        gain_share_min, gain_share_min_round = self.find_lowest_gain_share() or (None, None)
        peaks = [float(item.disagreements.max()) for item in self.evaluations]
        return {
            **{name: getattr(self.accuracy, name, None) for name in Accuracy.__struct_fields__},
            "disagreement_peak": max(peaks, default=None),
            "gain_share_min": gain_share_min,
            "gain_share_min_round": gain_share_min_round,
        }


def _summarize_common_members(
    evaluations: Sequence[tuple[list[int], RoundEvaluation]],
) -> Accuracy | None:
    """A member that has no snapshot in any of the rounds is left out of all of them."""
    slot_sets = [set(slots) for slots, _ in evaluations]
    if not slot_sets or not (common_slots := list(set.intersection(*slot_sets))):
        return None
    selected = []
    for slots, item in evaluations:
        rows = np.isin(slots, common_slots)
        selected.append(
            replace(item, losses=item.losses[rows], disagreements=item.disagreements[rows])
        )
    return summarize_evaluations(selected)
