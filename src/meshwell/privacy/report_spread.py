"""Postpones each fraud report by a hash of its id.

The reports of a dispute file can all have one time. They are spread over the longest interval
between files that the share delay allows, so they enter evenly, and an outage loses only a part.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.privacy.watermark import find_unbroken_start_s

MAX_DELAY_SHARE, DAY_S = 1 / 4, 86_400
FILE_INTERVALS_S = (DAY_S, 7 * DAY_S)


def compute_max_spread_s(share_delay_s: float) -> float:
    intervals_s = (item for item in FILE_INTERVALS_S if item <= share_delay_s)
    return max(intervals_s, default=MAX_DELAY_SHARE * share_delay_s)


def compute_report_spreads_s(id_hashes: NDArray[np.uint64], share_delay_s: float) -> Float64Array:
    max_spread_s = compute_max_spread_s(share_delay_s)
    return (id_hashes % 2**32).astype(np.float64) * (max_spread_s / 2**32)


def select_report_spreads_s(
    times_s: Float64Array,
    id_hashes: NDArray[np.uint64],
    share_delay_s: float,
    passed_times_s: Sequence[float],
) -> Float64Array:
    """Return the spreads, but make a report late if release 0.5.0 may have shared it earlier.

    `passed_times_s` is that of the watermark. Lemma 3 of docs/proof/privacy.md covers this.
    """
    spreads_s = compute_report_spreads_s(id_hashes, share_delay_s)
    short_spread_s = min(MAX_DELAY_SHARE * share_delay_s, DAY_S)
    if short_spread_s == (max_spread_s := compute_max_spread_s(share_delay_s)):
        return spreads_s
    short_spreads_s = spreads_s * (short_spread_s / max_spread_s)
    if passed_times_s[0] == passed_times_s[1]:  # That bound may be from a disk that went back.
        return short_spreads_s
    foreign_until_s = find_unbroken_start_s(passed_times_s)
    # The second more covers the rounding of a time that is close to the bound.
    late_spreads_s = np.minimum(short_spreads_s, passed_times_s[-2] - 1 - times_s)
    return np.where(times_s + short_spreads_s <= foreign_until_s, late_spreads_s, spreads_s)
