import numpy as np
import pytest
from scipy.stats import mannwhitneyu

from meshwell.testbed.audit import TrafficSettings, audit_traffic
from meshwell.testbed.audit.traffic import record_traffic
from meshwell.testbed.audit.windows import compute_auc
from tests.audit import defects

SETTINGS = TrafficSettings(cycle_count=2, phase_s=4.0)


def test_one_frame_does_not_reveal_the_load():
    result = audit_traffic(SETTINGS)
    assert result.saturated_rows_per_s > 1_500
    assert not result.is_violation, result


def test_dependence_on_the_load_is_detected():
    result = audit_traffic(SETTINGS, defects.pad_and_delay_frames_after_ingest)
    assert result.is_violation, result
    assert result.windows[0].aucs["size"] > 0.8
    assert result.windows[0].aucs["timestamp_age"] > 0.75


def test_the_daemon_cancels_its_lateness():
    """A constant delay before each send does not move the sends within the round."""
    record = record_traffic(TrafficSettings(phase_s=4.0), defects.delay_sends_without_jitter)
    for features, trace in zip(record.features, record.traces, strict=True):
        assert np.median(trace.observed_s) > 0.01
        assert np.median(features["delay"]) == pytest.approx(0.074, abs=0.005)


@pytest.mark.parametrize("shift", [-2, 0, 1, 10])
def test_auc_agrees_with_the_rank_sum_statistic(shift):
    rng = np.random.default_rng(5)
    first, second = rng.integers(0, 8, 50).astype(float), rng.integers(0, 8, 70) + float(shift)
    expected = mannwhitneyu(first, second).statistic / (50 * 70)
    assert compute_auc(first, second) == pytest.approx(max(expected, 1 - expected))
