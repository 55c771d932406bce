"""`meshwell ingest` and what its learner refuses, or is configured to accept."""

import time
from pathlib import Path

from meshwell.client import ApiError, Client
from meshwell.config.member_edits import update_member_file
from meshwell.core.report_join import MAX_WAITING_REPORT_COUNT
from tests.features.samples import format_csv, format_json_lines
from tests.importer.test_ingest_with_ids import create_rows


def create_reports(ids):
    return [{"transaction_id": x, "reported_at": int(time.time())} for x in ids]


def test_reports_without_room_block_no_others(isolated_driver):
    driver = isolated_driver
    rows = [row | {"is_fraud": None} for row in create_rows(driver, 60)]
    driver.ingest_text(format_csv(rows[:50]), "--kind", "transactions")
    old_reports = create_reports(f"old-{index}" for index in range(MAX_WAITING_REPORT_COUNT))
    driver.ingest_text(format_csv(old_reports), "--kind", "fraud_reports")
    path = driver.path.with_name("disputes.csv")
    path.write_text(
        format_csv(create_reports(rows[7 * i % 60]["transaction_id"] for i in range(60)))
    )
    result = driver.run_command("ingest", path, "--kind", "fraud_reports")
    assert (result.exit_code, driver.get_status()["fraud_report_count"]) == (1, 50)
    assert "10 rows are not stored" in result.output
    driver.ingest_text(format_csv(rows), "--kind", "transactions")
    result = driver.run_command("ingest", path, "--kind", "fraud_reports")
    assert (result.exit_code, driver.get_status()["fraud_report_count"]) == (0, 60)


def test_unused_keys_of_the_member_file_apply_to_files(driver):
    update_member_file(Path(driver.member.config), {"unused_keys": ["batch_number"]})
    rows = [row | {"batch_number": 7} for row in create_rows(driver, 10)]
    del rows[5]["mcc"]
    assert driver.ingest_text(format_json_lines(rows)) == (10, 0, 0)
    assert driver.run_command("data", "check", driver.path).exit_code == 0


def test_learner_of_an_earlier_release_is_named(driver, monkeypatch):
    def refuse_request(_):
        raise ApiError("HTTP 404: no such path", 404, "not_found", None)

    monkeypatch.setattr(Client, "get_local_columns", refuse_request)
    driver.path.write_text(format_csv(driver.rows[:5]))
    assert "restart it with this release" in driver.run_command("ingest", driver.path).output
