"""A few seeds of `benchmarks.score_oracle`, each with one kind of history."""

import pytest

from benchmarks.score_oracle import evaluate_seed

SMALL_PROFILE = {"row_count": 30_000, "fraud_rate": 0.008}
PROFILES = {
    "stolen-cards": {"burst_share": 0.7, "has_one_burst_merchant": True, "terminal_share": 0},
    "high-snapshot": {"snapshot_level": 3, "median_delay_days": 4, "day_count": 120},
    "low-snapshot": {"snapshot_level": 0.33, "median_delay_days": 0},
    "retractions-and-resend": {"retracted_share": 0.5, "resent_share": 0.4},
    "falling-rate": {"drift_factor": 0.33, "burst_share": 0},
    "rising-rate": {"drift_factor": 3, "burst_share": 0},
}


@pytest.mark.parametrize(("seed", "name"), list(enumerate(PROFILES)))
def test_scores_are_near_the_true_probabilities(seed, name):
    assert (result := evaluate_seed(seed, **SMALL_PROFILE, **PROFILES[name])).is_valid(), result


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gain is -0.13")
def test_history_with_compromised_terminals_scores_better_than_a_constant():
    assert evaluate_seed(50_199).is_valid()
