"""Inputs that are still misread or counted twice; see journal/indistinguishable-inputs.md."""

from contextlib import suppress

import pytest

from meshwell.client import ApiError
from meshwell.features import InvalidInputError
from meshwell.importer.cursor import ResumeError
from tests.features.samples import format_csv
from tests.importer.test_ingest_with_ids import create_rows


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("factor", [1.6, 100], ids=["similar", "cents"])
def test_unjoined_reports_in_another_unit_do_not_count(driver, factor):
    rows = [row | {"is_fraud": None} for row in create_rows(driver, 2_100, offset_s=-30 * 86_400)]
    driver.ingest_text(format_csv(rows[100:]), "--kind", "transactions")
    reports = [
        row | {"amount": factor * row["amount"], "reported_at": row["event_time"] + 60}
        for row in rows[:100]
    ]
    with driver.member.create_client() as client:
        expected_count = client.get_status()["fraud_report_count"]
        with suppress(InvalidInputError):
            driver.ingest_text(format_csv(reports), "--kind", "fraud_reports")
        assert client.get_status()["fraud_report_count"] == expected_count


@expect_failure("a few repeated rows without ids cannot be told from equal purchases")
def test_overlap_of_three_rows_counts_once(driver):
    driver.ingest_text(format_csv(driver.rows[:100]))
    with suppress(ResumeError):
        driver.ingest_text(format_csv(driver.rows[97:200]))
    assert driver.count_transactions() <= 200


@expect_failure("a fraud report without reported_at has the bytes of a transaction")
def test_reports_without_a_report_time_are_not_taken_for_transactions(isolated_driver):
    driver = isolated_driver
    reports = [row | {"is_fraud": None} for row in create_rows(driver, 20)]
    with driver.member.create_client() as client, suppress(ApiError):
        client.create_producer("disputes").send(reports, kind="transactions")
    assert driver.count_transactions() == 0
