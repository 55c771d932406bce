"""The published rate of late labels is all reports over all rows, however both are spread."""

import numpy as np
import pytest
from scipy.stats import lognorm

from meshwell.learning import ScheduleSettings
from meshwell.learning.constants import LABEL_VARIANCE
from tests.learning.test_late_labels import CYCLE_S, run_reports
from tests.learning.test_rule import BASE_RATE

DELAY_CYCLES = 1.5
ROW_SNR = 1 / LABEL_VARIANCE  # The sums of `run_reports` have a variance of 1 plus their frauds.


@pytest.mark.parametrize("end_cycle", [15, 30, 60])
def test_end_of_a_burst_does_not_inflate_the_published_rate(end_cycle):
    cycles = np.arange(end_cycle + 40)
    row_counts = np.where((end_cycle - 6 <= cycles) & (cycles < end_cycle), 200_000, 10_000)
    delay_shares = np.diff(lognorm(1, 0, DELAY_CYCLES).cdf(cycles))
    reported_counts = np.convolve(row_counts, delay_shares)[: len(cycles)]
    schedule = ScheduleSettings(0.2, 3_000, BASE_RATE, DELAY_CYCLES * CYCLE_S)
    _, ratios = run_reports(schedule, row_counts, reported_counts, ROW_SNR)
    assert ratios[end_cycle:].max() < 1.25


def compute_ratios_after_history(declared_ratio, history_count):
    delay_cycles, cycles, live_count = 1_200, np.arange(1_200), 2_000
    history_counts = history_count * (cycles < 100)
    reported_counts = history_counts + live_count * lognorm(1, 0, delay_cycles).cdf(cycles)
    schedule = ScheduleSettings(0.2, 700, declared_ratio * BASE_RATE, delay_cycles * CYCLE_S)
    _, ratios = run_reports(schedule, history_counts + live_count, reported_counts, ROW_SNR)
    return ratios[100:]


@pytest.mark.parametrize("declared_ratio", [0.3, 0.5, 1])
def test_rate_that_history_proved_outlasts_the_history(declared_ratio):
    assert compute_ratios_after_history(declared_ratio, 100_000) == pytest.approx(1, rel=0.25)


def test_scores_are_calibrated_after_history_of_500_times_the_live_volume():
    assert compute_ratios_after_history(0.5, 1_000_000) == pytest.approx(1, rel=0.25)
