import numpy as np
import pytest
from scipy.stats import mannwhitneyu

from meshwell.node.sender import compute_send_span_s
from meshwell.testbed.audit import TrafficSettings, audit_traffic
from meshwell.testbed.audit.link_gaps import OBSERVER_COUNT
from meshwell.testbed.audit.replay import GapTrace, compare_gap_replays
from meshwell.testbed.audit.traffic import MAX_AUC, record_traffic
from meshwell.testbed.audit.windows import WindowResult, compute_auc, compute_auc_lower_bound
from tests.audit import defects

SETTINGS = TrafficSettings(cycle_count=2, phase_s=4.0)


def test_frames_do_not_reveal_the_load_to_one_neighbor_or_several():
    result = audit_traffic(SETTINGS)
    assert result.saturated_rows_per_s > 1_500
    assert not result.is_violation, result


def test_dependence_on_the_load_is_detected():
    result = audit_traffic(SETTINGS, defects.pad_and_delay_frames_after_ingest)
    assert result.is_violation, result
    assert result.windows[0].aucs["size"] > 0.8
    assert result.windows[0].aucs["timestamp_age"] > 0.75


def test_load_that_only_two_neighbors_see_is_detected():
    result = audit_traffic(SETTINGS, defects.delay_links_after_ingest)
    assert result.is_violation, result
    assert result.windows[0].aucs["link_distance"] > 0.85
    assert result.windows[0].aucs["delay"] < 0.8


def test_a_minute_of_gaps_does_not_reveal_the_scheduling_latency():
    """The mean latencies are those of a real learner: 150 microseconds idle, and 90 saturated."""
    rng, shape = np.random.default_rng(0), (50_000, OBSERVER_COUNT - 1)

    def create_trace(span_s, latency_s):
        spans_s = np.full(shape[0], max(0.0, span_s - shape[1] * latency_s))
        gaps = 0.2 + rng.gamma(2, 0.4, shape)
        return GapTrace(spans_s, spans_s[0] / shape[1] * gaps, rng.gamma(4, gaps * latency_s / 4))

    def compute_aucs(span_s, window_count):
        traces = create_trace(span_s, 150e-6), create_trace(span_s, 90e-6)
        return compare_gap_replays(*traces, 300, window_count).aucs

    assert max(compute_aucs(compute_send_span_s(0.2), 4_000).values()) < MAX_AUC
    assert compute_aucs(0.0005, 200)["loopback_link_distance"] > 0.9


@pytest.mark.parametrize(("window_count", "is_violation"), [(10, False), (124, True)])
def test_the_bound_covers_long_windows_if_there_are_enough(window_count, is_violation):
    windows = [
        WindowResult(1, 25 * window_count, {"link_gap": 0.53}),
        WindowResult(25, window_count, {"link_gap": 0.9}),
    ]
    assert (compute_auc_lower_bound(windows, 1e-5) > MAX_AUC) == is_violation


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
