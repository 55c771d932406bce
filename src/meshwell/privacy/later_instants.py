"""The fixed series of instants that follow a row's own time, for a row that arrives too late.

The series depends only on the row's time and id. It is independent of the share delay, so every
process computes the same one. Step 2 of the proof in docs/privacy.md relies on that.
"""

import math

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array

# Instant k is FIRST_STEP_S * (GROWTH ** (k + phase) - 1) after the row's time. A denser series
# admits a backlog sooner, but at a higher rate; see journal/later-instants.md.
FIRST_STEP_S, GROWTH = 4.0, 1.25
MAX_LATENESS_S = 26 * 3_600  # The last instant is then days before the id can expire.


def select_instants(
    times_s: Float64Array, id_hashes: NDArray[np.uint64], after_s: float, until_s: float
) -> Float64Array:
    """Replace each time in (`after_s`, `until_s`] by its first instant after `until_s`.

    One process must have passed that whole range, so that no other can have shared those rows.
    """
    is_missed = (max(after_s, until_s - MAX_LATENESS_S) < times_s) & (times_s <= until_s)
    missed_times_s = times_s[is_missed]
    phases = (id_hashes[is_missed] >> 32) / 2**32  # They spread the rows that have one time.
    exponents = np.log1p((until_s - missed_times_s) / FIRST_STEP_S) / math.log(GROWTH)
    exponents = np.floor(exponents - phases) + 1 + phases
    instants_s = times_s.copy()
    instants_s[is_missed] += FIRST_STEP_S * (GROWTH**exponents - 1)
    return instants_s
