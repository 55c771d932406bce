"""Postpones each fraud report by a hash of its id.

The reports of a dispute file can all have one time. They are spread over the longest interval
between files that the share delay allows, so they enter evenly, and an outage loses only a part.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.features import EncodedBatch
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
    reports: EncodedBatch,
    share_delay_s: float,
    passed_times_s: Sequence[float],
) -> Float64Array:
    """Return what to add to `times_s`: the spread, or a value that makes the report late.

    No share delay or release has given a report an instant before its `reported_at`. So no unknown
    process has shared it if that is in the own range, which `passed_times_s` of the watermark has.
    """
    spreads_s = compute_report_spreads_s(reports.id_hashes, share_delay_s)
    if passed_times_s[0] == passed_times_s[1]:  # `PendingReports` decides once there is a range.
        return spreads_s
    # The second more covers the rounding of a time that is close to the bound.
    late_spreads_s = np.minimum(0, passed_times_s[-2] - 1 - times_s)
    is_late = reports.event_times <= find_unbroken_start_s(passed_times_s)
    return np.where(is_late, late_spreads_s, spreads_s)
