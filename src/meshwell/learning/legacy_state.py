"""The information of a state that a release before 0.4.0 stored without any.

An overestimate would let a late upgrade replace what the other members have learned since, so this
is a low estimate. journal/upgraded-information.md has the measurements.
"""

import math

import numpy as np

from meshwell.learning.fields import INTERCEPTS
from meshwell.learning.information import (
    MAX_HALF_LIFE_TIME_SCALES,
    RESIDUAL_INFORMATION,
    encode_long_term_record,
)
from meshwell.learning.rule import InformationFilter

MIN_GAIN_PER_EXPOSURE = 1 / 8


def estimate_summary(rule: InformationFilter, last_cycle: int) -> bytes:
    """Return the summary of the trained state in `rule`, which last changed in `last_cycle`."""
    half_life = MAX_HALF_LIFE_TIME_SCALES * rule.compute_time_scale_cycles(last_cycle)
    cycle_count = half_life / math.log(2) * (1 - 0.5 ** (last_cycle / half_life))
    gain = MIN_GAIN_PER_EXPOSURE * float(np.exp(rule.state.log_exposures[INTERCEPTS]).sum())
    return encode_long_term_record(last_cycle, max(RESIDUAL_INFORMATION, gain * cycle_count))
