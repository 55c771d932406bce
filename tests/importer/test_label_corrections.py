"""A rerun of `meshwell ingest` leaves the label corrections that came after the first run."""

import json
from unittest import mock

import pytest

from meshwell.client import Client, Producer
from meshwell.importer import label_blocks
from tests.features.samples import format_csv, format_json_lines
from tests.importer.test_ingest_with_ids import create_rows


@pytest.fixture
def last_labels(monkeypatch):
    """Return the last label that was sent for each id, which is the one that stands."""
    labels, send = {}, Producer.send

    def record_labels(producer, body, *arguments):
        columns = json.loads(body.data)
        labels.update(zip(columns["transaction_id"], map(int, columns["is_fraud"]), strict=True))
        return send(producer, body, *arguments)

    monkeypatch.setattr(Producer, "send", record_labels)
    return labels


@pytest.mark.parametrize("block_row_count", [7, 100, 100_000])
@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines])
@pytest.mark.parametrize("label", [0, 1])
def test_rerun_keeps_corrections(
    driver, last_labels, monkeypatch, block_row_count, format_rows, label
):
    monkeypatch.setattr(label_blocks, "BLOCK_ROW_COUNT", block_row_count)
    rows = [row | {"is_fraud": label} for row in create_rows(driver, 230)]
    driver.ingest_text(format_csv(rows[:200]))
    driver.ingest_text(format_csv([row | {"is_fraud": 1 - label} for row in rows[:200:5]]))
    assert sum(last_labels.values()) == (160 if label else 40)
    for new_count in 30, 0:
        assert driver.ingest_text(format_rows(rows)) == (new_count, 230 - new_count, 0)
        assert sum(last_labels.values()) == (190 if label else 40)


@pytest.mark.parametrize("row_count", [150, 200, 230])
def test_edited_file_states_its_new_labels(driver, last_labels, row_count):
    rows = [row | {"is_fraud": 0} for row in create_rows(driver, 230)]
    driver.ingest_text(format_csv(rows[:200]))
    for label in 1, 0, 1:
        rows[100]["is_fraud"] = label
        driver.ingest_text(format_csv(rows[:row_count]))
        assert sum(last_labels.values()) == label


def test_each_run_reports_changed_features(driver):
    rows = create_rows(driver, 20)
    driver.ingest_text(format_csv(rows))
    driver.path.write_text(format_csv([row | {"mcc": 4111} for row in rows]))
    assert [driver.run_command("ingest", driver.path).exit_code for _ in range(2)] == [1, 1]


def test_labelled_file_is_no_live_feed(driver):
    driver.ingest_text(format_csv(create_rows(driver, 20)))
    with driver.member.create_client() as client:
        assert client.create_producer("other").streamed_period_s is None


@pytest.mark.xfail(strict=True, reason="An undated label cannot be told from a correction.")
def test_export_that_starts_later_keeps_corrections(driver, last_labels):
    rows = [row | {"is_fraud": 0} for row in create_rows(driver, 30)]
    for export in rows[:20], [rows[15] | {"is_fraud": 1}], rows[10:]:
        driver.ingest_text(format_csv(export))
    assert sum(last_labels.values()) == 1


def test_added_or_replaced_cards_are_sent(driver, last_labels, monkeypatch):
    monkeypatch.setattr(Client, "get_local_columns", lambda client: {"card_id": "card"})
    rows = create_rows(driver, 60)
    driver.ingest_text(format_csv(rows))
    for prefix, sent_count in ("account", 60), ("card", 60), ("card", 0):
        last_labels.clear()
        cards = ({"card_id": f"{prefix}-{index}"} for index in range(60))
        driver.ingest_text(format_csv([x | y for x, y in zip(rows, cards, strict=True)]))
        assert len(last_labels) == sent_count


@pytest.mark.xfail(strict=True, reason="The cursor outlives transactions that damage has lost.")
def test_rerun_sends_the_transactions_that_reports_may_wait_for(driver):
    driver.ingest_text(text := format_csv(create_rows(driver, 20)))
    with mock.patch.object(Producer, "send", autospec=True, side_effect=Producer.send) as send:
        driver.ingest_text(text)
    assert send.called


@pytest.mark.xfail(strict=True, reason="Without a cursor, a rerun looks like a correction.")
def test_rerun_of_a_file_without_block_cursors_keeps_corrections(driver, last_labels):
    rows = [row | {"is_fraud": 0} for row in create_rows(driver, 20)]
    driver.ingest_text(format_csv(rows), "--producer-id", "as-in-0.6.0")
    for export in [rows[15] | {"is_fraud": 1}], rows:
        driver.ingest_text(format_csv(export))
    assert sum(last_labels.values()) == 1
