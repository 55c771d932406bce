"""P5 across members: no member serves a model that has lost what it had served before.

`checker` covers a member whose disk is intact. After a lost disk, a member owes its earlier model
exactly if it can reach a member that still holds it.
"""

import bisect
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np

from meshwell_testbed import records
from meshwell_testbed.checker import (
    MAX_RETURN_RATIO,
    ContentHistory,
    ContentReturn,
    Violation,
    center_logits,
    describe_return,
)
from meshwell_testbed.faults import Attack, Fault, InvertedLabels, MissingReports, select_faults
from meshwell_testbed.simulation.settings import SimulationSettings
from meshwell_testbed.simulation.timeline import FaultTimeline

# A model is lost if its gain share falls by this much, and by this ratio of its highest.
MIN_LOST_GAIN_SHARE, MIN_LOST_RATIO = 0.15, 0.4
# For a member that had to start without its model, from when a holder becomes reachable.
MAX_CATCH_UP_ROUNDS = 150
# A stored model up to this age may score before the neighbors answer, as after a crash.
MAX_UNCONFIRMED_AGE_S = 60.0


class ModelSample(NamedTuple):
    """A process answers for the first time, or with new content."""

    round: int  # of the run
    snapshot: records.SnapshotServed
    gain_share: float  # of the true model's gain over the declared rate; 0 if it is not measured
    start_round: int  # of the process
    is_published: bool  # Otherwise only scores use it.


class ModelLoss(NamedTuple):
    round: int
    image_round: int | None  # None for a wipe.
    is_detectable: bool


ModelTrace = list[ModelSample | ModelLoss]


class _Regression(NamedTuple):
    message: str
    peak_time_s: float
    is_kept: Callable[[ModelSample], bool]  # Whether a sample has what this member lost.


def check_retention(
    settings: SimulationSettings, faults: Sequence[Fault], traces: Sequence[ModelTrace]
) -> list[Violation]:
    """Return each member's first violation. `traces` is indexed by slot."""
    check = _RetentionCheck(settings, faults, traces)
    violations = (next(check.find_violations(slot), None) for slot in range(len(traces)))
    return [violation for violation in violations if violation]


class _RetentionCheck:
    def __init__(
        self, settings: SimulationSettings, faults: Sequence[Fault], traces: Sequence[ModelTrace]
    ) -> None:
        self._settings, self._traces = settings, traces
        self._timeline = FaultTimeline(settings, faults)
        self._attacks = select_faults(faults, Attack)
        # Wrong labels lower the gain share by learning, and not by going back.
        self._has_true_labels = not any(
            isinstance(f, InvertedLabels | MissingReports) for f in faults
        )

    def find_violations(self, slot: int) -> Iterator[Violation]:
        trace, history = self._traces[slot], ContentHistory()
        loss_rounds = [item.round for item in trace if isinstance(item, ModelLoss)]
        best: ModelSample | None = None
        loss: ModelLoss | None = None
        is_first_answer = True  # since the loss
        for item in trace:
            if isinstance(item, ModelLoss):
                loss, is_first_answer = item, True
                continue
            if loss and not item.is_published and self._is_like_crash(loss, item):
                continue
            best = item if best is None or item.gain_share > best.gain_share else best
            regressions = [
                _find_gain_loss(best, item) if self._has_true_labels else None,
                self._find_return(history, item, loss_rounds) if loss_rounds else None,
            ]
            for regression in filter(None, regressions):
                peak_round = self._get_round(regression.peak_time_s)
                if loss is None or loss.round <= peak_round:
                    cause = "with an intact disk"
                else:
                    cause = self._find_remedy(slot, loss, item, regression, is_first_answer)
                if cause:
                    subject = "the snapshot" if item.is_published else "the scoring model"
                    message = f"{subject} of {regression.message}, {cause}"
                    yield Violation("P5", item.round, slot, message)
            is_first_answer &= not item.is_published

    def _find_return(
        self, history: ContentHistory, sample: ModelSample, loss_rounds: Sequence[int]
    ) -> _Regression | None:
        if (found := history.add_snapshot(sample.snapshot)) is None:
            return None
        old_round, farthest_round = (self._get_round(item.time_s) for item in found)
        if any(old_round < loss_round <= farthest_round for loss_round in loss_rounds):
            return None  # It regains what it had lost.
        return _create_regression(sample, found)

    def _get_round(self, time_s: float) -> int:
        elapsed_s = time_s - self._settings.origin_s
        return int(elapsed_s / self._settings.schedule.round_interval_s + 1e-3)

    def _is_like_crash(self, loss: ModelLoss, sample: ModelSample) -> bool:
        if loss.is_detectable or loss.image_round is None:
            return False
        age_s = (sample.start_round - loss.image_round) * self._settings.schedule.round_interval_s
        return age_s <= MAX_UNCONFIRMED_AGE_S

    def _find_remedy(
        self,
        slot: int,
        loss: ModelLoss,
        sample: ModelSample,
        regression: _Regression,
        is_first_answer: bool,
    ) -> str:
        """Return how the member could have avoided the regression, or "" if it could not."""
        first_round = sample.start_round if is_first_answer else sample.round - MAX_CATCH_UP_ROUNDS
        rounds = range(first_round, sample.round + 1)
        if first_round < sample.start_round:
            return ""
        holders = set(range(len(self._traces)))
        for round_index in rounds:
            holders = {
                other
                for other in self._timeline.list_reachable_slots(slot, round_index)
                if other in holders and self._is_holding(other, round_index, regression)
            }
            if not holders:
                break
        if holders:
            return f"although member {min(holders)} has held it in reach since round {first_round}"
        is_isolated = not any(self._timeline.list_reachable_slots(slot, index) for index in rounds)
        if is_first_answer and loss.is_detectable and is_isolated:
            return "although its disk shows the loss, and it has heard no member"
        return ""

    def _is_holding(self, slot: int, round_index: int, regression: _Regression) -> bool:
        if any(slot in item.members and item.is_active(round_index) for item in self._attacks):
            return False
        trace = self._traces[slot]
        index = bisect.bisect_right(trace, round_index, key=lambda item: item.round)
        latest = trace[index - 1] if index else None
        return isinstance(latest, ModelSample) and regression.is_kept(latest)


def _find_gain_loss(best: ModelSample, sample: ModelSample) -> _Regression | None:
    tolerance = max(MIN_LOST_GAIN_SHARE, MIN_LOST_RATIO * best.gain_share)
    if max(0.0, sample.gain_share) >= best.gain_share - tolerance:  # Only a gain can be lost.
        return None
    return _Regression(
        f"round {sample.snapshot.round} has the gain share {sample.gain_share:.2f}, after "
        f"{best.gain_share:.2f} in round {best.snapshot.round}",
        best.snapshot.time_s,
        lambda other: other.gain_share >= best.gain_share - tolerance / 2,
    )


def _create_regression(sample: ModelSample, found: ContentReturn) -> _Regression:
    old, farthest = map(center_logits, found)
    max_distance = (1 - 2 * MAX_RETURN_RATIO) * np.linalg.norm(farthest - old)

    def is_kept(other: ModelSample) -> bool:
        """It is near the lost content, or has moved on from there."""
        point = center_logits(other.snapshot)
        return bool(
            np.linalg.norm(point - old) > max(max_distance, np.linalg.norm(point - farthest))
        )

    return _Regression(describe_return(sample.snapshot, found), found.farthest.time_s, is_kept)
