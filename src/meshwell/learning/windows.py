"""Chooses each parameter's budget and window from the shared state.

A parameter's *coupling* is one over its window's length. Lengths are rounded to powers of two and
aligned on the cycle number, so learners with nearly equal states close the same windows together.
"""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import BoolArray, Float32Array, IntArray
from meshwell.learning import constants
from meshwell.learning.fields import INTERCEPTS, Fields
from meshwell.learning.state import SharedState
from meshwell.privacy import RowWeighting, WindowSource

# A learner relays the sums of every window that is nearly due, in case others find it due.
DUE_THRESHOLD, RELAY_THRESHOLD = 0.75, 0.66
MAX_CLOSING_COUNT = 500  # per cycle, apart from the windows that reach their greatest length
MAX_INTERCEPT_WINDOW_CYCLES = 64
MAX_CURVATURE_CLIP = 0.4
MAX_OUTDATED_BIAS = 0.5  # of a window's score, over the deviation of the alliance's noise


class CycleWindows(NamedTuple):
    """The windows whose sums one cycle averages. The last is always the unlabelled intercept's."""

    indexes: IntArray
    field_indexes: IntArray
    is_intercept: BoolArray
    is_due: BoolArray
    cycle_counts: Float32Array
    volumes: Float32Array  # the amplitude per unit of relative exposure
    budget_sums: Float32Array  # the count that one row per cycle gives
    amplitudes: Float32Array  # expected
    curvature_units: Float32Array  # the curvature per unit of the mechanism's sum
    weights: Float32Array  # when the window closed
    odds_ratios: Float32Array  # of that weight to its mean in the window
    probabilities: Float32Array  # of fraud in a typical row

    def select_windows(self, mask: BoolArray) -> "CycleWindows":
        return CycleWindows._make(values[mask] for values in self)


class WindowPlanner:
    def __init__(self, state: SharedState, fields: Fields) -> None:
        self._state, self._fields = state, fields
        self._phases = np.arange(len(state.weights), dtype=np.int32)
        # Sums over the cycles of each open window.
        self._sums = np.zeros((4, len(state.weights)), np.float32)
        self._cycle_counts, self._volumes, self._odds_sums, self._gain_sums = self._sums

    def reset_windows(self, indexes: IntArray | slice) -> None:
        self._sums[:, indexes] = 0

    def get_window_sums(self, indexes: IntArray) -> Float32Array:
        return self._sums[:, indexes]

    def set_window_sums(self, indexes: IntArray, sums: Float32Array) -> None:
        self._sums[:, indexes] = sums

    def count_remaining_cycles(self, cycle: int) -> IntArray:
        """Return the cycles from `cycle` until each window is due at its present coupling."""
        lengths = self._compute_lengths()
        return np.asarray(lengths - (self._phases + (cycle % 2**30 + 1)) % lengths)

    def align_windows(self, cycle: int) -> None:
        """Give each open window the age that it has at the members who were running.

        The averaged sums are theirs, so a younger window would overestimate the exposure.
        """
        counts, mean_sums = (
            self._cycle_counts,
            np.stack([self._odds, self._odds * self.weighting.curvature_gains]),
        )
        np.divide(self._sums[2:], counts, out=mean_sums, where=counts > 0)
        counts[:] = self._compute_lengths() - self.count_remaining_cycles(cycle)
        self._volumes[:] = counts * self._total_exposure * self._budgets
        self._sums[2:] = counts * mean_sums

    def _compute_lengths(self) -> IntArray:
        exponents = np.ceil(np.log2(DUE_THRESHOLD / self._couplings)).clip(0, 29)
        return np.asarray(1 << exponents.astype(np.int64))

    def end_cycle(self) -> None:
        """Record that the open windows have summed one more cycle's rows at `weighting`."""
        self._cycle_counts += 1
        self._volumes += self._total_exposure * self._budgets
        odds = np.exp(self._state.weights)  # merged, so those at which the alliance summed its rows
        self._odds_sums += odds
        self._gain_sums += odds * self.weighting.curvature_gains

    def plan_cycle(self, cycle: int, time_scale_cycles: float) -> None:
        """Set `weighting` and the couplings from the present state."""
        state, fields = self._state, self._fields
        variances, exposures = np.exp(state.log_variances), np.exp(state.log_exposures)
        total_exposure = exposures.item(0) + exposures.item(-1)
        exposures[INTERCEPTS] /= total_exposure
        self._exposures, self._field_exposures = exposures, fields.sum_values(exposures)
        self._field_exposures[INTERCEPTS] = 1
        # The variance of a weight over that of one observation which spans the time scale.
        ratios = variances * np.square(
            np.minimum(exposures * (total_exposure * time_scale_cycles), 1e9)
        )
        demands, other_demands = self._compute_demands(variances, ratios)
        budget_shares = demands / (demands + fields.expand_values(other_demands))
        self._budgets, self._total_exposure = np.sqrt(budget_shares), total_exposure
        self._couplings = self._compute_couplings(ratios * budget_shares, cycle, time_scale_cycles)
        self._odds = np.exp(state.weights)
        row_odds = self._odds * self._odds[state.intercept_index]
        row_odds[INTERCEPTS] = self._odds[INTERCEPTS]
        # A transaction has a third of a labelled row's norm for its curvature.
        clips = (3 if state.intercept_index else 1) * constants.CURVATURE_CLIP * row_odds
        amplitudes = total_exposure * exposures * self._budgets / self._couplings
        clips += constants.CURVATURE_CLIP_PER_AMPLITUDE * amplitudes
        gains = 1 / np.minimum(clips, MAX_CURVATURE_CLIP)
        self.weighting = RowWeighting(state.weights.copy(), np.sqrt(demands), gains)

    def list_outdated_windows(self) -> IntArray:
        """Return the open windows in which the change since the last plan exceeds the noise.

        Their rows were summed at another model, so they would correct its errors a second time.
        """
        changes = self._state.weights - self.weighting.weights
        changes[-1 if self._state.intercept_index == 0 else 0] = 0
        exposures = np.exp(self._state.log_exposures)
        squares = self._fields.sum_values(exposures * changes**2) / self._fields.sum_values(
            exposures
        )
        exposures[INTERCEPTS] = 1
        return np.flatnonzero(
            self._volumes * exposures * np.sqrt(squares.sum()) > MAX_OUTDATED_BIAS
        )

    def estimate_mean_logit(self) -> float:
        """Return the log of the factor by which all weights but the intercept raise mean odds."""
        row_shares = self._fields.sum_values(self._exposures / self._odds) / self._field_exposures
        return -float(np.log(row_shares[1:-1]).sum())

    def close_windows(self, cycle: int, source: WindowSource | None = None) -> CycleWindows:
        """Return the windows to average in `cycle`, and start new ones for those that are due."""
        phases = self._phases + (cycle % 2**30 + 1)
        urgencies = (phases & -phases).astype(np.float32) * self._couplings
        is_relayed = urgencies >= RELAY_THRESHOLD
        is_relayed[-1] = True
        indexes = np.flatnonzero(is_relayed)
        cycle_counts, volumes, odds_sums, gain_sums = self._sums.take(indexes, axis=1) + 1e-20
        is_due = (urgencies[indexes] >= DUE_THRESHOLD) & (cycle_counts >= 1)
        if source is not None:
            is_due &= source.find_closable(indexes)
        self._sums[:, indexes[is_due]] = 0
        odds, field_indexes = (
            self._odds[indexes],
            self._fields.offsets.searchsorted(indexes, "right") - 1,
        )
        is_intercept = indexes % self._state.parameter_count == 0
        row_odds = np.where(is_intercept, odds, odds * self._odds[self._state.intercept_index])
        return CycleWindows(
            indexes,
            field_indexes,
            is_intercept,
            is_due,
            cycle_counts,
            volumes,
            cycle_counts * self._budgets[indexes],
            volumes * self._exposures[indexes],
            odds_sums / gain_sums,
            self._state.weights[indexes],
            np.where(cycle_counts >= 1, cycle_counts * odds / odds_sums, 1),
            row_odds / (1 + row_odds),
        )

    def _compute_demands(
        self, variances: Float32Array, ratios: Float32Array
    ) -> tuple[Float32Array, Float32Array]:
        """Return each parameter's demand for budget, and per field that of a row's other fields.

        Demand is high where a weight is uncertain, unless it has too few rows to be learned.
        """
        learnabilities = ratios / (ratios + 1 / constants.LEARNABILITY)
        uncertainties = variances / (variances + constants.BUDGET_VARIANCE)
        demands = uncertainties**constants.BUDGET_EXPONENT
        demands *= learnabilities + constants.MIN_LEARNABILITY
        demands *= self._fields.expand_values(self._fields.budgets)
        field_demands = self._fields.sum_values(demands * self._exposures) / self._field_exposures
        field_demands[INTERCEPTS] = field_demands[INTERCEPTS].min()
        row_demand = field_demands[1:].sum()  # A row has one of the two intercepts.
        extra_share = constants.INTERCEPT_BUDGET_PER_VARIANCE * variances[INTERCEPTS].min()
        demands[INTERCEPTS] += (constants.INTERCEPT_BUDGET_SHARE + extra_share) * row_demand
        field_demands[INTERCEPTS] = demands[INTERCEPTS].min()
        return demands, field_demands[1:].sum() - field_demands

    def _compute_couplings(
        self, ratios: Float32Array, cycle: int, time_scale_cycles: float
    ) -> Float32Array:
        couplings = ratios ** (constants.COUPLING_EXPONENT / 2)
        couplings *= self._fields.expand_values(self._fields.couplings / time_scale_cycles)
        for _ in range(4):
            closing_count = np.minimum(couplings, 1).sum()
            if closing_count <= MAX_CLOSING_COUNT:
                break
            couplings *= MAX_CLOSING_COUNT / closing_count
        young_coupling = min(constants.YOUNG_COUPLING / max(1, cycle), constants.MAX_YOUNG_COUPLING)
        min_coupling = max(constants.MIN_COUPLING / time_scale_cycles, young_coupling)
        couplings[INTERCEPTS] += 1 / MAX_INTERCEPT_WINDOW_CYCLES
        return np.asarray(couplings.clip(min_coupling, 1))
