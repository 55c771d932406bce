"""Keeps the fraud rate that labelled rows have proved, once those rows have ended.

Until their intercept is measured, transactions and reports move the mean of the other weights. No
labelled row is left to correct that. journal/change-of-feed.md has the measurements.
"""

import math

from meshwell.arrays import Float32Array
from meshwell.learning.planning import MIN_INTERCEPT_COUPLING, WindowPlanner
from meshwell.learning.state import CLEAR_LOG_EXPOSURE_GAP, MAX_PROVED_VARIANCE, SharedState


class LabelledRate:
    def __init__(self, state: SharedState, planner: WindowPlanner) -> None:
        self._state, self._planner = state, planner
        self._peak_log_exposure = -math.inf  # of labelled rows, since the process started
        self._idle_cycle_count = 0

    @property
    def have_rows_ended(self) -> bool:
        return self._idle_cycle_count > 0

    def advance_cycle(self, time_scale_cycles: float) -> None:
        state = self._state
        log_exposure = state.log_exposures.item(0)
        is_proved = state.log_variances.item(0) < math.log(MAX_PROVED_VARIANCE)
        if state.has_prompt_labels and not state.have_prompt_labels_ended:
            # The reports' longest window has shown no transactions, so the volume has only fallen.
            if self._idle_cycle_count > time_scale_cycles / MIN_INTERCEPT_COUPLING:
                self._peak_log_exposure = -math.inf
            if is_proved:
                self._peak_log_exposure = max(self._peak_log_exposure, log_exposure)
        is_idle = is_proved and log_exposure < self._peak_log_exposure - CLEAR_LOG_EXPOSURE_GAP
        self._idle_cycle_count = (self._idle_cycle_count + 1) * is_idle

    def offset_steps(self, previous_weights: Float32Array) -> None:
        """Lower the labelled intercept by the mean logit's rise since `previous_weights`."""
        estimate_mean_logit = self._planner.estimate_mean_logit
        rise = estimate_mean_logit() - estimate_mean_logit(weights=previous_weights)
        self._state.weights[0] -= rise
