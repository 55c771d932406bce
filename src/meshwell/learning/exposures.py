"""Estimates how much traffic each parameter has, and how much of it is old enough for reports."""

import math

import numpy as np

from meshwell.arrays import BoolArray, Float32Array
from meshwell.learning import constants
from meshwell.learning.state import SharedState
from meshwell.learning.windows import CycleWindows
from meshwell.native import _update

MAX_LOG_EXPOSURE = 20.0
MATURE_EXPOSURE_MARGIN = math.log(1.5)  # Smaller rises of an exposure are mostly noise.


class ExposureEstimator:
    def __init__(self, state: SharedState) -> None:
        self._state = state
        self.reset_maturity()

    def reset_maturity(self) -> None:
        """Take the present exposures to be old enough for their frauds to have been reported."""
        self._mature_log_exposures = self._state.log_exposures - self._state.weights

    def update_exposures(
        self, windows: CycleWindows, snrs: Float32Array, is_measured: BoolArray
    ) -> None:
        """Move exposures toward an upper bound, so that no window stays too long to show rows."""
        rows = (snrs, is_measured, windows.is_intercept, windows.volumes, windows.allocation_sums)
        expected = windows.snrs, windows.curvature_units, windows.odds_ratios
        _update.update_exposures(
            self._state.log_exposures,
            windows.indexes,
            np.concatenate((*rows, *expected), dtype=np.float32),
            constants.EXPOSURE_NOISE_DEVIATIONS,
            constants.EXPOSURE_SMOOTHING,
            MAX_LOG_EXPOSURE,
        )

    def update_maturities(self, windows: CycleWindows, label_delay_cycles: float) -> Float32Array:
        """Return the share of each exposure whose frauds are reported: low at a new merchant."""
        log_exposures = (
            self._state.log_exposures[windows.indexes] - self._state.weights[windows.indexes]
        )
        shares = np.exp(np.minimum(self._mature_log_exposures[windows.indexes] - log_exposures, 3))
        retentions = np.exp(windows.cycle_counts / (-2 * label_delay_cycles))  # per half window
        shares = 1 + (shares - 1) * retentions + 1e-6
        final_shares = 1 + (shares - 1) * retentions + 1e-6
        self._mature_log_exposures[windows.indexes] = log_exposures + np.log(final_shares)
        return np.asarray(np.minimum(shares * math.exp(MATURE_EXPOSURE_MARGIN), 1), np.float32)
