"""The intercept to publish when frauds are reported late.

The intercept that is trained on transactions and fraud reports follows the *reporting* rate, which
is zero in a new alliance and low outside office hours. That keeps both effects out of the other
weights. The published intercept comes from its long-run mean instead.
"""

import math

from meshwell.learning.state import SharedState
from meshwell.learning.windows import WindowPlanner

# The other weights' mean is an estimate, so this much of the trained intercept's deviation stays.
MAX_LOGIT_DEVIATION = 0.18
MIN_LOGIT = -30.0
CERTAIN_VARIANCE = 0.005
MAX_DECLARED_LOGIT_EXCESS = 0.3  # that the declared delay, which may be wrong too, can cause
MAX_INTERCEPT_LAG_CYCLES = 10  # behind the rising reporting rate of a new alliance


class Calibration:
    """Keeps its numbers in the shared state, so that a joining learner gets them too."""

    def __init__(
        self, state: SharedState, planner: WindowPlanner, label_delay_cycles: float
    ) -> None:
        self._planner, self._declared_logit = planner, state.weights.item(0)
        state.calibration[0] = self._declared_logit
        self._state, self._label_delay_cycles = state, label_delay_cycles

    @property
    def age_cycles(self) -> float:
        """How long most rows have been transactions and fraud reports. It is at least 1."""
        return math.exp(max(0.0, self._state.calibration.item(1)))

    def advance_cycle(self, time_scale_cycles: float) -> None:
        state, age_cycles = self._state, self.age_cycles
        if state.intercept_index == 0:
            return
        mean_logit, _, log_mean_volume = state.calibration.tolist()
        logit = state.weights.item(-1) + self._planner.estimate_mean_logit()
        # Exposure is proportional to the odds and to the volume of rows.
        logit = min(-MIN_LOGIT, max(MIN_LOGIT, logit))
        volume, mean_volume = math.exp(state.log_exposures[-1] - logit), math.exp(log_mean_volume)
        rate = max(2 / (age_cycles + 1), 1 / max(time_scale_cycles, self._label_delay_cycles))
        mean_volume = (1 - rate) * mean_volume + rate * volume
        share = min(1.0, rate * volume / mean_volume)
        mean_odds = (1 - share) * math.exp(mean_logit) + share * math.exp(logit)
        state.calibration[:] = math.log(mean_odds), math.log1p(age_cycles), math.log(mean_volume)
        # Follow the expected rise of the reporting rate, or the other weights would absorb it.
        old, new = (self._compute_log_reported_share(age_cycles + step) for step in (0, 1))
        state.weights[-1] += min(new - old, max(0.0, self._declared_logit + new - logit))

    def compute_intercept(self) -> float:
        state = self._state
        if state.intercept_index == 0 or self.age_cycles == 1:
            # The declared rate stands until the evidence against it exceeds its uncertainty.
            change = state.weights.item(0) - self._declared_logit
            variance = max(0.0, math.exp(state.log_variances[0]) - CERTAIN_VARIANCE)
            return state.weights.item(0) - change * variance**2 / (
                variance**2 + change**4 / 16 + 1e-12
            )
        # The true rate lies between the reported rate and that rate over the share reported so far.
        log_share = self._compute_log_reported_share(self.age_cycles * 2 / 3)
        low = state.calibration.item(0)
        high = low - log_share + MAX_INTERCEPT_LAG_CYCLES / self.age_cycles
        excess = min(MAX_DECLARED_LOGIT_EXCESS, math.exp(log_share))
        estimate = min(low - log_share, self._declared_logit + excess)
        logit = min(high, max(low, estimate, self._declared_logit))
        offset = self._planner.estimate_mean_logit()
        deviation = state.weights.item(-1) + offset - low
        max_deviation = MAX_LOGIT_DEVIATION * math.exp(low - high)
        return logit - offset + min(max_deviation, max(-max_deviation, deviation))

    def _compute_log_reported_share(self, age_cycles: float) -> float:
        """Return the log of the share of frauds that a log-normal delay reports by `age_cycles`."""
        deviations = math.log(self._label_delay_cycles / age_cycles)
        return math.log(max(1e-9, math.erfc(deviations / math.sqrt(2)) / 2))
