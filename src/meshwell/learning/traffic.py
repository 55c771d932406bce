"""Follows the alliance's total traffic when it stops, starts or surges.

A member lowers its weights until its sums fit the limits of the *expected* volume, so rows teach
little until the total exposure has found them. journal/uneven-volume.md has the measurements.
"""

import math

from meshwell.arrays import Float32Array
from meshwell.learning.state import SharedState
from meshwell.learning.windows import CycleWindows

ROW_DEVIATIONS = 4.0  # of a curvature's noise, above which a window has rows
MIN_SURGE_RATIO = 4.0  # of an intercept's measured to its expected SNR


class TrafficTracker:
    """A new process assumes that the present traffic has lasted since genesis."""

    def __init__(self, state: SharedState) -> None:
        self._state = state
        self.idle_cycle_count = 0.0  # since expected rows failed to arrive, or 0
        self._cycle, self._mean_exposure = 0, 0.0

    def record_windows(self, windows: CycleWindows, snrs: Float32Array) -> None:
        """Call after the exposures' update, which a surge overrides."""
        log_exposures = self._state.log_exposures
        busier_index = self._state.parameter_count * bool(log_exposures[-1] > log_exposures[0])
        has_rows = False
        for position in (windows.is_intercept & windows.is_due).nonzero()[0].tolist():
            index, cycle_count = windows.indexes.item(position), windows.cycle_counts.item(position)
            snr, expected_snr = snrs.item(position), windows.snrs.item(position)
            noise = ROW_DEVIATIONS * windows.curvature_units.item(position)
            has_rows |= snr > noise
            if index == busier_index and (self.idle_cycle_count or expected_snr > 2 * noise):
                self.idle_cycle_count += cycle_count
            if snr - noise > MIN_SURGE_RATIO * expected_snr:
                # The limits hide its size, so assume that one cycle had all of the window's rows.
                allocation = windows.allocation_sums.item(position) / cycle_count
                log_exposures[index] = math.log(snr / allocation)
        self.idle_cycle_count *= not has_rows

    def update_age_share(self, cycle: int) -> float:
        """Return the share of the alliance's age that its rows would fill at the present rate."""
        exposure = self._state.total_exposure
        gain = min(1.0, abs(cycle - self._cycle) / max(1, cycle))
        self._cycle = cycle
        self._mean_exposure += gain * (exposure - self._mean_exposure)
        share = self._mean_exposure / exposure
        # A surge's first rows were limited, so they count half. A rise up to twofold is ignored.
        return min(1.0, share * (0.5 + 3 * share))
