"""The constants of the update rule for each field."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.learning import constants

INTERCEPTS = [0, -1]  # among the fields, and among the parameters
TUNED_FIELD_COUNT, MAX_FIELD_COUNT_FACTOR = 17, 5.0
# A larger field has rare values, whose weights one member's false sums would move in proportion
# to their prior variance. Its prior therefore does not widen with fewer fields.
MAX_SMALL_FIELD_SIZE = 64


class Fields:
    """The first and the last field are the intercepts of labelled rows and of all other rows."""

    def __init__(self, field_sizes: Sequence[int]) -> None:
        self.sizes = np.array([*field_sizes, 1])
        self.offsets = self.sizes.cumsum() - self.sizes
        scale = self._scale_by_size
        self.prior_variances = scale(constants.PRIOR_VARIANCE, constants.INTERCEPT_PRIOR_VARIANCE)
        self.reset_variances = scale(constants.PRIOR_VARIANCE, constants.INTERCEPT_ERROR_VARIANCE)
        self.drift_variances = scale(constants.DRIFT_VARIANCE, constants.INTERCEPT_DRIFT_VARIANCE)
        self.campaign_rates = scale(constants.CAMPAIGN_RATE, 0)
        self.shift_rates = scale((constants.SHIFT_RATE, 0), constants.INTERCEPT_SHIFT_RATE)
        self.interferences = scale(constants.INTERFERENCE, constants.INTERCEPT_INTERFERENCE)
        self.max_steps = scale(constants.MAX_STEP, constants.INTERCEPT_MAX_STEP)
        self.max_gains = scale(constants.MAX_GAIN, constants.INTERCEPT_MAX_GAIN)
        self.couplings = scale(constants.COUPLING, constants.INTERCEPT_COUPLING)
        self.initial_exposures = scale(constants.INITIAL_EXPOSURE, 1)
        self.budgets = scale(constants.BUDGET, constants.INTERCEPT_BUDGET)
        # With fewer fields, each explains more, and fewer respond to the same error.
        factor = min(MAX_FIELD_COUNT_FACTOR, TUNED_FIELD_COUNT / len(field_sizes))
        is_small = self.sizes[1:-1] <= MAX_SMALL_FIELD_SIZE
        self.prior_variances[1:-1] *= np.where(is_small, factor, min(factor, 1))
        self.max_gains[1:-1] *= factor

    def expand_values(self, field_values: Float32Array) -> Float32Array:
        """Return one value per parameter."""
        return field_values.repeat(self.sizes)

    def sum_values(self, parameter_values: Float32Array) -> Float32Array:
        """Return one value per field."""
        return np.add.reduceat(parameter_values, self.offsets)

    def _scale_by_size(self, pair: tuple[float, float], intercept_value: float) -> Float32Array:
        value, exponent = pair
        values = np.array(value * ((self.sizes + 10) / 16_384) ** exponent, np.float32)
        values[INTERCEPTS] = intercept_value
        return values
