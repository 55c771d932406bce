"""native/_windows.c in NumPy."""

import numpy as np

from meshwell.learning.windows import DUE_THRESHOLD, RELAY_THRESHOLD, CycleWindows, OpenWindows


class PlainWindows(OpenWindows):
    def end_cycle(self):
        self._cycle_counts += 1
        self._volumes += self._planner.total_exposure * self._planner.allocations
        odds = np.exp(self._state.weights)  # merged, so those at which the alliance summed its rows
        self._sums[2] += odds
        self._sums[3] += odds * self._planner.weighting.curvature_gains

    def close_windows(self, cycle, source=None, alarm=None):
        phases = np.arange(len(self._state.weights)) + (cycle % 2**30 + 1)
        due_ratios = (phases & -phases).astype(np.float32) * self._planner.couplings
        alarm_levels = np.zeros_like(due_ratios)
        if alarm is not None:
            is_alarmed = np.isin(alarm.indexes, alarm.marginal_indexes)
            alarm_levels[alarm.indexes] = alarm.levels * is_alarmed
            due_ratios[alarm.indexes] = np.maximum(
                due_ratios[alarm.indexes], DUE_THRESHOLD * alarm.levels
            )
        is_relayed = due_ratios >= RELAY_THRESHOLD
        is_relayed[-1] = True
        indexes = np.flatnonzero(is_relayed)
        cycle_counts, volumes, odds_sums, gain_sums = self._sums.take(indexes, axis=1) + 1e-20
        is_due = (due_ratios[indexes] >= DUE_THRESHOLD) & (cycle_counts >= 1)
        if source is not None:
            is_due &= source.find_closable(indexes)
        self._sums[:, indexes[is_due]] = 0
        odds, field_indexes = (
            self._planner.odds[indexes],
            self._fields.offsets.searchsorted(indexes, "right") - 1,
        )
        is_intercept = indexes % self._state.parameter_count == 0
        row_odds = np.where(
            is_intercept, odds, odds * self._planner.odds[self._state.intercept_index]
        )
        return CycleWindows(
            indexes,
            field_indexes,
            is_intercept,
            is_due,
            self._planner.weighting.is_grouped[indexes],
            cycle_counts,
            volumes,
            cycle_counts * self._planner.allocations[indexes],
            volumes * self._planner.exposures[indexes],
            odds_sums / gain_sums,
            self._planner.weighting.weights[indexes],
            np.where(cycle_counts >= 1, cycle_counts * odds / odds_sums, 1),
            row_odds / (1 + row_odds),
            alarm_levels[indexes],
        )
