"""The constants of the update rule for each field."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.learning import constants
from meshwell.privacy import NO_GROUP, assign_groups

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
        self.is_ungrouped = assign_groups(field_sizes) == NO_GROUP  # by parameter
        self.is_ungrouped[INTERCEPTS] = False
        create = self.create_values
        self.initial_variances = create(constants.INITIAL_VARIANCE, 1)
        # Per time scale, before `FieldPriors` has estimated it.
        self.drift_variances = create(
            constants.INITIAL_VARIANCE, constants.INTERCEPT_DRIFT_VARIANCE
        )
        self.jump_rates = create(constants.CAMPAIGN_RATE, constants.INTERCEPT_JUMP_RATE)
        self.jump_variances = create(constants.CAMPAIGN_VARIANCE, constants.INTERCEPT_JUMP_VARIANCE)
        self.max_steps = create(constants.MAX_STEP, constants.INTERCEPT_MAX_STEP)
        self.couplings = create(constants.COUPLING, constants.INTERCEPT_COUPLING)
        self.single_couplings = create(constants.SINGLE_COUPLING, constants.INTERCEPT_COUPLING)
        self.initial_exposures = create(constants.INITIAL_EXPOSURE, 1)
        self.allocations = create(constants.ALLOCATION, constants.INTERCEPT_ALLOCATION)
        # With fewer fields, each explains more of the variance and of the campaigns.
        factor = min(MAX_FIELD_COUNT_FACTOR, TUNED_FIELD_COUNT / len(field_sizes))
        is_small = self.sizes[1:-1] <= MAX_SMALL_FIELD_SIZE
        self.initial_variances[1:-1] *= np.where(is_small, factor, min(factor, 1))
        self.jump_rates[1:-1] *= factor
        # Campaigns per time scale that a field's windows must notice. A smaller field sees those of
        # the largest too, and with short windows it would absorb them.
        relative_sizes = self.sizes / self.sizes.max()
        self.campaign_counts = (self.jump_rates * self.sizes * relative_sizes**2).astype(np.float32)
        self.campaign_counts[INTERCEPTS] = 0

    def create_values(
        self, value: float | tuple[float, float], intercept_value: float
    ) -> Float32Array:
        """Return one value per field. A pair is scaled by the field's size, as `constants` says."""
        factor, exponent = value if isinstance(value, tuple) else (value, 0)
        values = np.array(factor * ((self.sizes + 10) / 16_384) ** exponent, np.float32)
        values[INTERCEPTS] = intercept_value
        return values

    def expand_values(self, field_values: Float32Array) -> Float32Array:
        """Return one value per parameter."""
        return field_values.repeat(self.sizes)

    def sum_values(self, parameter_values: Float32Array) -> Float32Array:
        """Return one value per field."""
        return np.add.reduceat(parameter_values, self.offsets)
