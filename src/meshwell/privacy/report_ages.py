"""Keeps slow fraud reports, which describe old fraud, out of the sums that have frauds to spare.

Transactions must then enter those sums in proportion to the quick reports. Each member measures
that share from noised counts of its own reports. journal/quick-reports.md has the measurements.
"""

import math

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.features import LabelCode

QUICK_REPORT, SLOW_REPORT = 5, 6  # the label codes of live reports in the buffer
MAX_QUICK_AGE, COUNT_PERIOD = 2 / 3, 1 / 8  # in label delays
MAX_LIVE_SHIFT_S = 8 * 86_400  # from `reported_at` to the instant. That of history is random.
COUNT_NORM_SHARE = 1 / 32  # of a report's squared norm
COUNT_RETENTION = 0.75  # per period
# Slow reports are cut from these values on, and wholly from twice as much.
MIN_COUNT, MIN_COUNT_DEVIATIONS, MIN_QUICK_SHARE = 100, 20, 0.1
MIN_TOTAL_SNR = 1_000.0  # of the alliance in one label delay
HALF_CUT_SNR = 40.0  # of a parameter in one label delay
NO_CUTS = np.zeros(SLOW_REPORT + 1), 0.0


def classify_reports(
    labels: bytes, instants: bytes, report_times: bytes, transaction_times: bytes, delay_s: float
) -> bytes:
    """Return the label codes to buffer. Each depends only on its own row and `delay_s`."""
    instants_s, codes = np.frombuffer(instants), np.frombuffer(labels, np.uint8)
    transaction_times_s = np.frombuffer(transaction_times or instants)
    is_live = instants_s < np.frombuffer(report_times or instants) + MAX_LIVE_SHIFT_S
    is_live &= (codes == LabelCode.FRAUD_REPORT) & (transaction_times_s > 0)
    is_slow = instants_s > transaction_times_s + MAX_QUICK_AGE * delay_s
    return np.where(is_live, QUICK_REPORT + is_slow, codes).astype(np.uint8).tobytes()


def compute_cuts(
    counts: Float64Array, deviation: float, log_snr: float
) -> tuple[Float64Array, float]:
    """Return each label code's cut, and the log exposure at which half of it applies.

    `counts` are decaying sums of the quick and the slow reports, whose terms have noise of
    `deviation`. `log_snr` is that of the alliance's frauds in one label delay.
    """
    count = max(1.0, float(counts.sum()))
    share = min(1.0, counts.item(0) / count)
    ratio = min(
        count / max(MIN_COUNT, MIN_COUNT_DEVIATIONS * deviation),
        share / MIN_QUICK_SHARE,
        math.exp(min(1.0, log_snr - math.log(MIN_TOTAL_SNR))),
    )
    # A report without an age counts like a transaction, so it too adds no bias.
    cuts = min(1.0, max(0.0, ratio - 1)) * np.array([0, 0, 1 - share, 1 - share, 0, 0, 1])
    return cuts, math.log(HALF_CUT_SNR) - log_snr
