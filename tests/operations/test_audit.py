import math

import pytest
from msgspec.structs import replace
from scipy.stats import norm

from meshwell.operations import audit_ledger, format_audit_report
from tests.operations.ledgers import NOISE_MULTIPLIER, append_records, create_records, flip_bit


def test_spend_satisfies_the_gaussian_mechanism_equation(tmp_path):
    records = create_records(10)
    append_records(tmp_path, records)
    result = audit_ledger(tmp_path)
    mu, epsilon = math.sqrt(records[-1].mu_squared), result.epsilon_spent
    delta = norm.cdf(mu / 2 - epsilon / mu) - math.exp(epsilon) * norm.cdf(-mu / 2 - epsilon / mu)
    assert delta == pytest.approx(1e-9, rel=1e-6, abs=0)
    assert (result.violations, result.record_count) == ([], 10)
    assert result.epsilon_spent < result.epsilon_bound == pytest.approx(4, abs=1e-4)
    assert f"PASSED. The spend is epsilon {epsilon:.4f}" in format_audit_report(result, "alder")


@pytest.mark.parametrize(
    ("previous_changes", "changes", "expected_violation"),
    [
        ({}, {"mu_squared": 0.01}, "mu^2 decreased"),
        ({}, {"mu_squared": 0.01, "rollback_id": 1}, "mu^2 decreased"),
        ({}, {"reserved_round": 5}, "the reserved round decreased"),
        ({}, {"last_release_round": 1_000}, "before it was reserved"),
        ({"is_exhausted": True}, {"is_exhausted": True}, "after the cap was reached"),
        (
            {},
            {"mu_squared": 1.001 / NOISE_MULTIPLIER**2, "noise_multiplier": 0.1},
            "beyond the cap",
        ),
        ({}, {"mu_squared": 1.001 / NOISE_MULTIPLIER**2, "epsilon_cap": 9.0}, "noise multiplier"),
    ],
)
def test_each_check_can_fail(tmp_path, previous_changes, changes, expected_violation):
    *records, previous, last = create_records(5)
    append_records(
        tmp_path, [*records, replace(previous, **previous_changes), replace(last, **changes)]
    )
    result = audit_ledger(tmp_path)
    assert result.violation_count == 1
    assert expected_violation in result.violations[0]
    assert "FAILED" in format_audit_report(result, "alder")


def test_damage_fails_the_audit_and_names_the_file(tmp_path):
    append_records(tmp_path, create_records(20))
    flip_bit(tmp_path / "ledger.log", 500)
    assert str(tmp_path / "ledger.log") in audit_ledger(tmp_path).violations[0]


def test_anchor_detects_a_shortened_or_rewritten_ledger(tmp_path):
    append_records(tmp_path / "original", create_records(10))
    anchor = audit_ledger(tmp_path / "original").anchor
    append_records(tmp_path / "original", create_records(5, first_index=10))
    assert audit_ledger(tmp_path / "original", anchor).violations == []
    append_records(tmp_path / "shortened", create_records(9))
    append_records(tmp_path / "rewritten", create_records(15, wall_s=1))
    for name in ("shortened", "rewritten"):
        assert audit_ledger(tmp_path / name).violations == []
        assert "removed or changed" in audit_ledger(tmp_path / name, anchor).violations[0]
