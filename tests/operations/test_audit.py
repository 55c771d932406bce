import math
import re

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import norm

from meshwell.config.description import format_time
from meshwell.operations import audit_ledger, format_audit_report
from meshwell.operations.audit import AuditError
from meshwell.privacy.later_instants import MAX_LATENESS_S, select_instants
from meshwell.privacy.report_spread import compute_max_spread_s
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
        ({"watermarks_s": (0, 9.0, 0)}, {}, "the watermark of transactions decreased"),
        ({"overlap_start_s": 9.0}, {"overlap_start_s": 9.0}, "after this copy had stopped"),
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


@pytest.mark.parametrize("template", ["{} ", " {}", "{}\r\n", "\t{}\xa0", '"{}"'])
@pytest.mark.parametrize("change_case", [str.lower, str.upper])
def test_pasted_anchor_is_accepted(tmp_path, template, change_case):
    append_records(tmp_path, create_records(3))
    anchor = change_case(template.format(audit_ledger(tmp_path).anchor))
    assert audit_ledger(tmp_path, anchor).violations == []


@pytest.mark.parametrize("anchor", ["", "3", "3:" + "a" * 31, "0:" + "a" * 32, "Anchor: 3:ab"])
def test_malformed_anchor_is_an_error_and_not_a_violation(tmp_path, anchor):
    append_records(tmp_path, create_records(3))
    with pytest.raises(AuditError, match="expected COUNT:DIGEST"):
        audit_ledger(tmp_path, anchor)


@pytest.mark.parametrize(
    ("anchored_ids", "audited_ids", "is_declared"),
    [
        ("000000", "0001", True),
        ("000000", "000111111", True),
        ("001111", "00112", True),
        ("000011", "002", True),
        ("000000", "111", False),  # wiped, with no restore
        ("000000", "0000001", False),  # restored after the anchored records
        ("001111", "00111", False),  # restored before the anchor was issued
    ],
)
def test_only_a_declared_restore_explains_a_missing_anchor(
    tmp_path, anchored_ids, audited_ids, is_declared
):
    """Each digit is the rollback id of one record."""
    for wall_s, (name, digits) in enumerate([("anchored", anchored_ids), ("audited", audited_ids)]):
        for index, digit in enumerate(digits):
            records = create_records(1, index, rollback_id=int(digit), wall_s=wall_s)
            append_records(tmp_path / name, records)
    result = audit_ledger(tmp_path / "audited", audit_ledger(tmp_path / "anchored").anchor)
    assert bool(result.violations) != is_declared
    assert ("cannot be checked" in format_audit_report(result, "alder")) == is_declared


@pytest.mark.parametrize(
    ("release_digest", "expected_text"),
    [(b"", "had released nothing"), (b"digest", "17:45:44 UTC to 2030-03-17 17:46:00 UTC")],
)
def test_overlap_names_the_rows_that_may_have_been_shared_twice(
    tmp_path, release_digest, expected_text
):
    times = {"share_delays_s": (60,) * 3, "watermarks_s": (1_899_999_960,) * 3}
    append_records(tmp_path, create_records(2, release_digest=b"digest"))
    overlap = {"overlap_start_s": 1_900_000_004.5, "release_digest": release_digest}
    append_records(tmp_path, create_records(1, first_index=3, **times, **overlap))
    assert expected_text in format_audit_report(audit_ledger(tmp_path), "alder")


def test_overlap_covers_the_spread_of_reports_and_later_instants(tmp_path):
    start_s = 1_900_000_004
    times = {"share_delays_s": (100,) * 3, "watermarks_s": (start_s - 50,) * 3}
    append_records(tmp_path, create_records(2, release_digest=b"digest"))
    overlap = {"overlap_start_s": start_s + 0.5, "release_digest": b"digest"}
    append_records(tmp_path, create_records(1, first_index=3, **times, **overlap))
    report = " ".join(format_audit_report(audit_ledger(tmp_path), "alder").split())
    first_time = re.search("kind fraud_reports that .*? from (.*? UTC)", report)[1]
    assert first_time <= format_time(start_s - 100 - compute_max_spread_s(100))
    id_hashes = np.random.default_rng(0).integers(1, 2**64, 1_000, np.uint64)
    instants_s = select_instants(np.ones(1_000), id_hashes, (0, MAX_LATENESS_S))
    hour_count = int(re.search(r"up to (\d+) hours before", report)[1])
    assert MAX_LATENESS_S < instants_s.max() - 1 <= 3_600 * hour_count
