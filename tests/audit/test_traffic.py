import numpy as np
import pytest
from scipy.stats import mannwhitneyu

from meshwell_testbed.audit import TrafficSettings, audit_traffic
from meshwell_testbed.audit.traffic import TrialRecord, evaluate_trials
from meshwell_testbed.evaluation.measures import compute_auc
from tests.audit import traffic_defects

SETTINGS = {"trial_count": 200, "round_interval_s": 0.04}


@pytest.mark.parametrize("is_saturated", [False, True])
def test_frames_do_not_reveal_one_transaction(is_saturated):
    result = audit_traffic(TrafficSettings(is_saturated, **SETTINGS))
    assert not result.is_violation, result


@pytest.mark.parametrize(
    ("defect", "feature_suffixes"),
    [
        (traffic_defects.pad_frames_after_ingest, ("size",)),
        (traffic_defects.delay_links_after_ingest, ("span", *(f"gap_{i}" for i in range(5)))),
    ],
)
def test_dependence_on_a_transaction_is_detected(defect, feature_suffixes):
    result = audit_traffic(TrafficSettings(**SETTINGS), defect)
    assert result.is_violation, result
    assert result.best_feature.endswith(feature_suffixes)


def test_frames_that_a_transaction_suppresses_are_detected():
    result = audit_traffic(TrafficSettings(**SETTINGS), traffic_defects.omit_frames_after_ingest)
    assert result.is_violation, result


@pytest.mark.parametrize("shift", [0.0, 0.08])
def test_regression_combines_features_that_are_weak_alone(shift):
    rng = np.random.default_rng(0)
    labels, frames = rng.random(20_000) < 0.5, rng.normal(10, 1, (20_000, 7, 6, 3))
    frames[labels, :, :, 1:] += shift
    result = evaluate_trials([TrialRecord(labels, frames, 0.0)], rng)
    assert result.is_violation == (shift > 0)
    assert (result.auc > result.best_feature_auc + 0.04) == (shift > 0)


@pytest.mark.parametrize("shift", [-2, 0, 1, 10])
def test_auc_agrees_with_the_rank_sum_statistic(shift):
    labels = np.arange(120) < 50
    scores = np.random.default_rng(5).integers(0, 8, 120) + float(shift) * labels
    expected = mannwhitneyu(scores[labels], scores[~labels]).statistic / (50 * 70)
    assert compute_auc(scores, labels) == pytest.approx(expected)
