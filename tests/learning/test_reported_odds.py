"""The published rate of late labels is all reports over all rows, however both are spread."""

import numpy as np
import pytest
from scipy.stats import lognorm

from meshwell.learning import ScheduleSettings
from tests.learning.test_late_labels import CYCLE_S, run_reports
from tests.learning.test_rule import BASE_RATE

DELAY_CYCLES = 1.5


@pytest.mark.parametrize("end_cycle", [15, 30, 60])
def test_end_of_a_burst_does_not_inflate_the_published_rate(end_cycle):
    cycles = np.arange(end_cycle + 40)
    row_counts = np.where((end_cycle - 6 <= cycles) & (cycles < end_cycle), 200_000, 10_000)
    delay_shares = np.diff(lognorm(1, 0, DELAY_CYCLES).cdf(cycles))
    reported_counts = np.convolve(row_counts, delay_shares)[: len(cycles)]
    schedule = ScheduleSettings(0.2, 3_000, BASE_RATE, DELAY_CYCLES * CYCLE_S)
    _, ratios = run_reports(schedule, row_counts, reported_counts)
    assert ratios[end_cycle:].max() < 2
