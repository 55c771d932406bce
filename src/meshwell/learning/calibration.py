"""The intercept to publish.

The intercept that is trained on transactions and fraud reports follows the *reporting* rate, which
is zero in a new alliance and low outside office hours. That keeps both effects out of the other
weights. The published intercept comes from its long-run mean instead.
"""

import math

import numpy as np

from meshwell.learning.planning import WindowPlanner
from meshwell.learning.state import SharedState

CERTAIN_VARIANCE = 0.005  # of an intercept that is published as it is
MAX_LOGIT = 30.0
# How far the published rate may leave the declared one when half of the frauds have been reported.
MAX_LOGIT_CHANGE = 0.3
SETTLING_CYCLE_COUNT = 50
# The trained intercept starts at the expected share of reports, or a small alliance's other weights
# would absorb their absence. Below this share, it would be slow to find the reports from history.
MIN_INITIAL_SHARE = 0.1
MEMORY_AGE_SHARE = 1 / 3  # The first cycles depend most on the shape of the delay.
# The other weights' mean is an estimate. Deviations well below this are taken to be its error.
MEAN_LOGIT_ERROR = 0.4


class Calibration:
    """Keeps its numbers in the shared state, so that a joining learner gets them too.

    They are the logs of the mean odds, of the age and of the mean volume. While the age is 1, the
    last is the lowest log variance that the labelled intercept has had.
    """

    def __init__(
        self, state: SharedState, planner: WindowPlanner, label_delay_cycles: float
    ) -> None:
        self._state, self._planner, self._label_delay_cycles = state, planner, label_delay_cycles
        state.calibration[0] = self._declared_logit = state.weights.item(0)
        log_share = self._compute_log_share(SETTLING_CYCLE_COUNT)
        state.weights[-1] += max(log_share, math.log(MIN_INITIAL_SHARE))
        self._remainders = np.zeros(3)  # A cycle's change can be below the state's precision.

    @property
    def age_cycles(self) -> float:
        """How long most rows have been transactions and fraud reports. It is at least 1."""
        return math.exp(max(0.0, self._state.calibration.item(1) + self._remainders.item(1)))

    def advance_cycle(self, time_scale_cycles: float, excess: float) -> None:
        """`excess` is the ratio of reported to predicted frauds, minus 1."""
        state, age_cycles = self._state, self.age_cycles
        if state.intercept_index == 0:
            if age_cycles == 1:
                state.calibration[2] = min(state.calibration[2], state.log_variances[0])
            return
        log_share, next_log_share = (self._compute_log_share(age_cycles + k) for k in (0, 1))
        mean_logit, _, log_mean_volume = (state.calibration + self._remainders).tolist()
        reported_logit = _limit_magnitude(
            state.weights.item(-1) + self._planner.estimate_mean_logit(), MAX_LOGIT
        )
        logit = reported_logit - log_share
        # Exposure is proportional to the odds and to the volume of rows.
        volume = math.exp(state.log_exposures[-1] - logit)
        rate = 1 / min(1 + MEMORY_AGE_SHARE * age_cycles, time_scale_cycles)
        mean_volume = (1 - rate) * math.exp(log_mean_volume) + rate * volume
        gain, odds = min(1.0, rate * volume / mean_volume), math.exp(logit) * max(0.01, 1 + excess)
        mean_odds = (1 - gain) * math.exp(mean_logit) + gain * odds
        # Reports from history have no delay, so `log_share` can inflate the odds a thousandfold.
        # The mean therefore rises only as far as the delay is trusted, or the reports prove.
        trusted_logit = self._declared_logit + self._compute_max_change()
        max_odds = math.exp(max(mean_logit, trusted_logit, reported_logit - 1))
        values = np.log([min(mean_odds, max_odds), age_cycles + 1, mean_volume])
        state.calibration[:] = values
        self._remainders = values - state.calibration
        # Follow the expected rise of the reporting rate, or the other weights would absorb it.
        state.weights[-1] += min(next_log_share - log_share, max(0.0, self._declared_logit - logit))

    def compute_intercept(self) -> float:
        state, declared_logit = self._state, self._declared_logit
        if state.intercept_index == 0 or self.age_cycles == 1:
            # The declared rate stands until the evidence against it exceeds its uncertainty.
            change = state.weights.item(0) - declared_logit
            square = (
                max(
                    0.0,
                    math.exp(min(state.calibration[2], state.log_variances[0])) - CERTAIN_VARIANCE,
                )
                ** 2
            )
            return state.weights.item(0) - change * square / (square + change**4 / 30 + 1e-12)
        max_change = self._compute_max_change()
        logit = max(state.calibration.item(0), declared_logit - max_change)
        intercept = logit - self._planner.estimate_mean_logit()
        deviation = state.weights.item(-1) - self._compute_log_share(self.age_cycles) - intercept
        deviation *= math.exp(-((deviation / MEAN_LOGIT_ERROR) ** 2))
        return intercept + min(1.0, max_change) * deviation

    def _compute_max_change(self) -> float:
        """Return how far the declared delay, which may be wrong, can move the published logit."""
        log_share = self._compute_log_share(self.age_cycles / 2)
        settled_change = (self.age_cycles / SETTLING_CYCLE_COUNT) ** 2
        return min(MAX_LOGIT_CHANGE / math.expm1(1e-9 - log_share), settled_change, MAX_LOGIT)

    def _compute_log_share(self, age_cycles: float) -> float:
        """Return the log of the share of frauds that a log-normal delay reports by `age_cycles`."""
        deviations = math.log(self._label_delay_cycles / age_cycles)
        return math.log(max(1e-3, math.erfc(deviations / math.sqrt(2)) / 2))


def _limit_magnitude(value: float, limit: float) -> float:
    return min(limit, max(-limit, value))
