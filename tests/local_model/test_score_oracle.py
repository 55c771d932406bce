"""A few seeds of `benchmarks.score_oracle`, each with one kind of history."""

import numpy as np
import pytest

from benchmarks.score_histories import generate_case
from benchmarks.score_oracle import END_TIME_S, evaluate_seed, load_member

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


@pytest.mark.parametrize("snapshot_level", [0, 1])
@pytest.mark.parametrize("name", ["amount", "distance_km"])
def test_trees_do_not_repeat_a_field_of_the_local_model(tmp_path, name, snapshot_level):
    """The fraud odds grow with one field, so the term has nothing to add."""
    profile = {"row_count": 60_000, "median_delay_days": 0, "burst_share": 0, "missing_share": 0}
    case = generate_case(0, END_TIME_S, **profile, has_card_ids=True, snapshot_level=snapshot_level)
    logs = np.log1p(case.history[name])
    for rows in case.history, case.scored:
        deviations = (np.log1p(rows[name]) - logs.mean()) / logs.std()
        rows["probability"] = 1 / (1 + np.exp(6.7 - 1.6 * deviations))
    labels = np.random.default_rng(0).random(len(logs)) < case.history["probability"]
    case.history["is_fraud"] = case.history["is_known_fraud"] = labels
    member = load_member(tmp_path, 0, case)
    base, full = member.score_rows(case.scored)
    assert member.learner.local_features.get_status().fitted_fraud_count > 150
    top_indexes = case.scored["probability"].argsort()[-len(base) // 30 :]
    assert full[top_indexes].sum() / base[top_indexes].sum() == pytest.approx(1, abs=0.2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gain is -0.13")
def test_history_with_compromised_terminals_scores_better_than_a_constant():
    assert evaluate_seed(50_199).is_valid()
