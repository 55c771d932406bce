"""The information of a state that a release before 0.4.0 stored without any.

During an upgrade, each release trains its own network, and the estimate decides whose model
survives. journal/upgraded-information.md has the measurements.
"""

import math

import numpy as np

from meshwell.learning.fields import INTERCEPTS
from meshwell.learning.information import (
    MAX_HALF_LIFE_TIME_SCALES,
    RESIDUAL_INFORMATION,
    encode_estimated_record,
)
from meshwell.learning.rule import InformationFilter

GAIN_PER_EXPOSURE = 1 / 2
# A state of 0.2.0 has no exposures. This value, at the medium half-life, only dates it: it leads
# states that stopped training earlier, and trails any that has learned since its upgrade.
DATING_INFORMATION = 100.0


def encode_dating_summary(last_cycle: int) -> bytes:
    """Return the summary of a trained state without exposures, as of `last_cycle`."""
    return encode_estimated_record(last_cycle, RESIDUAL_INFORMATION, DATING_INFORMATION)


def estimate_summary(rule: InformationFilter, last_cycle: int) -> bytes:
    """Return the summary of the trained state in `rule`, which last changed in `last_cycle`."""
    exposures = np.exp(rule.state.log_exposures[INTERCEPTS])
    if exposures[0] == exposures[1]:  # Neither has been measured.
        return encode_dating_summary(last_cycle)
    half_life = MAX_HALF_LIFE_TIME_SCALES * rule.compute_time_scale_cycles(last_cycle)
    cycle_count = half_life / math.log(2) * (1 - 0.5 ** (last_cycle / half_life))
    gain = GAIN_PER_EXPOSURE * float(exposures.sum())
    return encode_estimated_record(last_cycle, max(RESIDUAL_INFORMATION, gain * cycle_count))
