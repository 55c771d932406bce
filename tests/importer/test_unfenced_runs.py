"""`meshwell ingest --unfence` covers one run, and its ledger record depends on no row."""

import re

import pytest

from meshwell.client import Producer
from meshwell.importer import ingest
from meshwell.importer.cursor import ResumeError
from tests.features.samples import format_csv
from tests.importer.test_ingest_with_ids import create_rows, get_sharing_counts


@pytest.mark.parametrize("has_ids", [False, True])
@pytest.mark.parametrize("is_producer_named", [False, True])
def test_only_runs_with_the_option_are_unfenced(isolated_driver, has_ids, is_producer_named):
    driver = isolated_driver
    rows = create_rows(driver, 40, offset_s=-86_400) if has_ids else driver.rows
    options = ["--producer-id", f"loader-{driver.seed}"] * is_producer_named
    for index, is_unfenced in enumerate([True, True, False, False], 1):
        driver.ingest_text(format_csv(rows[: 10 * index]), *options, *["--unfence"] * is_unfenced)
        assert get_sharing_counts(driver)[:3] == ((10, 0, 0) if is_unfenced else (0, 0, 10))


def test_declarations_for_one_file_have_independent_ids(driver):
    def list_declaration_ids():
        return set(re.findall(r"Unfenced producer '(.*?)'", driver.run_command("audit").output))

    earlier_ids = list_declaration_ids()
    for row_count in (10, 20, 30):
        driver.ingest_text(format_csv(driver.rows[:row_count]), "--unfence")
    assert len(list_declaration_ids() - earlier_ids) == 3


def test_restart_stops_the_run_instead_of_fencing_its_other_rows(driver, cluster, monkeypatch):
    send, text = Producer.send, format_csv(driver.rows[:300])

    def send_and_restart(producer, *arguments):
        receipt = send(producer, *arguments)
        if producer.next_sequence == 1:
            cluster.kill([0])
            cluster.start([0])
            cluster.wait_until_ready([0])
        return receipt

    monkeypatch.setattr(ingest, "BATCH_ROW_COUNT", 100)
    monkeypatch.setattr(Producer, "send", send_and_restart)
    with pytest.raises(ResumeError, match=r"restarted.*--unfence"):
        driver.ingest_text(text, "--unfence")
    driver.ingest_text(text, "--unfence")
    assert get_sharing_counts(driver) == (200, 0, 0, 100)


def test_advice_omits_the_option_that_was_given(driver):
    [row] = create_rows(driver, 1, offset_s=-90 * 86_400)
    driver.ingest_text(
        format_csv([row | {"is_fraud": None}]), "--kind", "transactions", "--unfence"
    )
    report = row | {"is_fraud": 1, "reported_at": row["event_time"] + 70 * 86_400}
    driver.ingest_text(format_csv([report]), "--kind", "fraud_reports", "--unfence")
    assert get_sharing_counts(driver) == (0, 0, 1, 0)
    assert "--unfence" not in driver.output_lines[-1]
    assert "over 60 days after" in driver.output_lines[-1]
