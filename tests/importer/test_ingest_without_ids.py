"""`meshwell ingest` of files without ids, against a real learner."""

import csv
import itertools
import json
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshwell.client import Producer, TransportError
from meshwell.features import InvalidInputError
from meshwell.importer import ingest, parquet_table, text_input
from meshwell.importer.cursor import ResumeError
from meshwell.importer.rejects import escape_cell, unescape_cells
from tests.features.samples import format_csv, format_json_lines, generate_rows
from tests.importer.support import ROW_COUNT, format_parquet


def test_second_run_sends_nothing_whatever_the_options(driver):
    text = format_csv(driver.rows)
    assert driver.ingest_text(text) == (ROW_COUNT, 0, 0)
    driver.path = driver.path.with_name("renamed.txt")
    for options in [
        (),
        ("--local-only",),
        ("--rejects", driver.rejects_path),
        ("--column", "merchant_id=id"),
        ("--decimal-mark", "point", "--format", "csv"),
    ]:
        assert driver.ingest_text(text, *options) == (0, ROW_COUNT, 0)
    assert driver.count_transactions() == ROW_COUNT


def test_rows_saved_again_in_another_format_are_recognized(driver):
    driver.ingest_text(format_csv(driver.rows))
    resaved_rows = [
        {**row, "amount": f"{row['amount']:.2f} €".replace(".", ",")} for row in driver.rows
    ]
    for text in (format_json_lines(driver.rows), format_csv(resaved_rows, delimiter=";").upper()):
        assert driver.ingest_text(text) == (0, ROW_COUNT, 0)
    driver.ingest_text(format_parquet(driver.rows, {"amount": pyarrow.float32()}))
    assert driver.count_transactions() == ROW_COUNT


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines])
def test_only_appended_rows_are_sent(driver, format_rows):
    for start, stop in itertools.pairwise([0, 1, 1_999, 2_000, 2_001, ROW_COUNT]):
        assert driver.ingest_text(format_rows(driver.rows[:stop])) == (stop - start, start, 0)
    assert driver.count_transactions() == ROW_COUNT


def test_identical_rows_are_separate_transactions(driver):
    assert driver.ingest_text(format_csv(driver.rows[:1] * 4_500)) == (4_500, 0, 0)


@pytest.mark.parametrize("batch_count", [1, 2, 3])
def test_run_continues_after_an_interruption(driver, batch_count, monkeypatch):
    send, row_counts = Producer.send, []
    driver.rows = generate_rows(3 * ROW_COUNT, driver.seed)

    def send_and_interrupt(producer, *arguments):
        receipt = send(producer, *arguments)
        row_counts.append(len(json.loads(arguments[0].data)["mcc"]))
        if producer.next_sequence == batch_count:
            raise TransportError("interrupted before the acknowledgement")
        return receipt

    driver.path.write_text(format_csv(driver.rows))
    monkeypatch.setattr(Producer, "send", send_and_interrupt)
    with pytest.raises(TransportError):
        driver.run_command("ingest", driver.path)
    assert driver.count_transactions() == sum(row_counts)
    monkeypatch.undo()
    driver.run_command("ingest", driver.path)
    assert driver.count_transactions() == len(driver.rows)


def test_concurrent_runs_from_standard_input_survive_a_learner_crash(driver, cluster):
    rows = generate_rows(60_000, driver.seed)
    with ThreadPoolExecutor() as pool:
        runs = [
            pool.submit(driver.run_process, "ingest", "-", text=format_csv(rows)) for _ in range(2)
        ]
        while driver.count_transactions() == 0 and not all(run.done() for run in runs):
            pass
        cluster.kill([0])
        cluster.start([0])
        assert [run.result().stderr for run in runs] == ["", ""]
    cluster.wait_until_ready([0])
    assert driver.count_transactions() == len(rows)


@pytest.mark.parametrize(
    "edit_rows",
    [
        lambda rows: rows[:100],
        lambda rows: [*rows[:50], {**rows[50], "mcc": 1}, *rows[51:]],
        lambda rows: [*generate_rows(3, seed=999), *rows],
    ],
)
def test_changed_file_is_refused_unless_it_has_a_new_producer_id(driver, edit_rows):
    driver.ingest_text(format_csv(driver.rows))
    edited_rows = edit_rows(driver.rows)
    with pytest.raises(ResumeError, match="Nothing was sent"):
        driver.ingest_text(format_csv(edited_rows))
    assert driver.count_transactions() == ROW_COUNT
    options = ("--producer-id", f"new-{driver.seed}", "--allow-overlap")
    counts = driver.ingest_text(format_csv(edited_rows), *options)
    assert counts == (len(edited_rows), 0, 0)


@pytest.mark.parametrize(
    ("first_range", "second_range", "new_range"),
    [
        ((0, 3_000), (2_700, ROW_COUNT), (3_000, ROW_COUNT)),
        ((2_500, ROW_COUNT), (0, ROW_COUNT), (0, 2_500)),
        ((0, 4_000), (1_000, 1_300), (4_000, ROW_COUNT)),
    ],
    ids=["rolling", "newest first", "subrange"],
)
def test_overlapping_export_is_refused_until_trimmed(driver, first_range, second_range, new_range):
    driver.ingest_text(format_csv(driver.rows[slice(*first_range)]))
    # Row numbers, labels and the file format may differ between exports.
    rows = [{**row, "id": -row["id"], "is_fraud": 0} for row in driver.rows]
    with pytest.raises(ResumeError, match=r"line \d+ were already ingested from 'rows.csv'"):
        driver.ingest_text(format_json_lines(rows[slice(*second_range)]))
    driver.ingest_text(format_json_lines(rows[slice(*new_range)]))
    assert driver.count_transactions() == ROW_COUNT


@pytest.mark.parametrize("repeated_row_count", [1, 23, 40])
def test_overlap_that_starts_at_the_end_of_a_chunk_is_not_sent(
    driver, monkeypatch, repeated_row_count
):
    monkeypatch.setattr(parquet_table, "CHUNK_ROW_COUNT", 1_000)
    old_rows = driver.rows[2_000 - repeated_row_count :]
    driver.ingest_text(format_csv(old_rows))
    with pytest.raises(ResumeError, match="already ingested"):
        driver.ingest_text(format_parquet(driver.rows))
    assert driver.count_transactions() - len(old_rows) in (0, 1_000)  # The second chunk overlaps.


def test_overlap_is_allowed_for_local_only_rows(driver):
    driver.ingest_text(format_csv(driver.rows))
    assert driver.ingest_text(format_csv(driver.rows[100:400]), "--local-only") == (300, 0, 0)


def test_files_with_few_distinct_rows_do_not_overlap(driver):
    for seed in range(3):
        rows = random.Random(seed).choices(driver.rows[:3], [98, 1, 1], k=ROW_COUNT)
        text = format_csv([{**row, "id": f"{seed}-x{i}"} for i, row in enumerate(rows)])
        assert driver.ingest_text(text) == (ROW_COUNT, 0, 0)


def test_run_stops_at_an_invalid_row_and_continues_once_it_is_corrected(driver, monkeypatch):
    monkeypatch.setattr(ingest, "BATCH_ROW_COUNT", 500)
    monkeypatch.setattr(text_input, "BLOCK_LENGTH", 50_000)
    rows = list(driver.rows)
    rows[4_500] = {**rows[4_500], "amount": "ten"}
    with pytest.raises(InvalidInputError, match="line 4502, column 'amount', value 'ten'") as error:
        driver.ingest_text(format_csv(rows))
    row_count = driver.count_transactions()
    assert 0 < row_count <= 4_500
    assert f" {row_count} rows are ingested" in str(error.value)
    assert driver.ingest_text(format_csv(driver.rows)) == (ROW_COUNT - row_count, row_count, 0)


def test_rejected_rows_can_be_corrected_and_ingested(driver):
    rows = list(driver.rows)
    for index in (0, 2_500):
        rows[index] = {**rows[index], "amount": "=1+1"}
    options = ("--rejects", driver.rejects_path)
    assert driver.ingest_text(format_csv(rows), *options) == (ROW_COUNT - 2, 0, 2)
    assert driver.ingest_text(format_csv(rows), *options) == (0, ROW_COUNT - 2, 2)
    with pytest.raises(ResumeError):
        driver.ingest_text(format_csv(driver.rows), *options)
    text = driver.rejects_path.read_text("utf-8-sig")
    rejects = list(csv.DictReader(text.splitlines()))
    assert [(row["reject_line"], row["amount"]) for row in rejects] == [
        ("2", "'=1+1"),
        ("2502", "'=1+1"),
    ]
    assert driver.rejects_path.stat().st_mode & 0o077 == 0
    assert driver.ingest_text(text.replace(",'=1+1,", ",2,")) == (2, 0, 0)
    assert driver.count_transactions() == ROW_COUNT


def test_options_that_accept_earlier_rejects_do_not_lose_them(driver):
    rows = [{**row, "amount": "1,234" if i == 5 else 7} for i, row in enumerate(driver.rows)]
    options = ("--rejects", driver.rejects_path)
    assert driver.ingest_text(format_csv(rows), *options)[2] == 1
    with pytest.raises(ResumeError, match="rejects file"):
        driver.ingest_text(format_csv(rows), *options, "--decimal-mark", "comma")
    text = driver.rejects_path.read_text()
    assert driver.ingest_text(text, "--decimal-mark", "comma") == (1, 0, 0)


@pytest.mark.parametrize(
    "line",
    ['{"note": "\\ud800"}', '{"amount": NaN}', "[" * 5_000, '{"id": 1' + "0" * 5_000 + "}", "\0"],
    ids=lambda line: repr(line[:12]),
)
def test_any_invalid_json_line_is_rejected_alone(driver, line):
    text = f"{format_json_lines(driver.rows[:2])}{line}\n{format_json_lines(driver.rows[2:4])}"
    assert driver.ingest_text(text, "--rejects", os.devnull) == (4, 0, 1)


def test_rejects_cannot_overwrite_the_input(driver):
    driver.path.write_text(format_csv(driver.rows))
    assert driver.run_command("ingest", driver.path, "--rejects", driver.path).exit_code == 2
    assert driver.count_transactions() == 0


@settings(max_examples=500)
@given(st.text('=+-@\t\r\n ,;"1a', max_size=8), st.sampled_from(",;\t"))
def test_escaped_cell_is_no_formula_under_any_delimiter(text, delimiter):
    for cell in re.split(f"[{delimiter}\r\n]", escape_cell(text)):
        cell = cell.lstrip(' \t"')
        assert not cell.startswith(tuple("=+-@")) or re.fullmatch("[-+][1,]+", cell)
    assert unescape_cells(pyarrow.array([escape_cell(text)])).to_pylist() == [text]


def test_growing_file_with_a_footer(driver):
    for start, stop in itertools.pairwise([0, 1, 2, 300]):
        text = f"{format_csv(driver.rows[:stop])}Total records: {stop}\n"
        assert driver.ingest_text(text) == (stop - start, start, 0)
    assert "without transaction_id and event_time" in driver.output_lines[-1]


@pytest.mark.parametrize(
    "values",
    [("2026-03-01", "2026-04-01"), (100, 1_000), (123_456_789_012_345, 123_456_789_012_346)],
    ids=str,
)
def test_recurring_payment_is_a_new_transaction(driver, values):
    for value in values:
        assert driver.ingest_text(format_csv([driver.rows[0] | {"other": value}])) == (1, 0, 0)


def test_rows_that_were_ingested_without_their_ids_do_not_count_again(driver):
    driver.ingest_text(format_csv(driver.rows[:3_000]))
    options = ("--column", "transaction_id=id")
    assert driver.ingest_text(format_csv(driver.rows[:4_000]), *options) == (1_000, 3_000, 0)
    assert driver.ingest_text(format_csv(driver.rows[:4_500]), *options) == (500, 4_000, 0)
    with pytest.raises(ResumeError, match="without ids, and would count twice"):
        driver.ingest_text(format_csv(driver.rows[2_000:]), *options)
    assert driver.count_transactions() == 4_500


ZONE = "--time-zone", "UTC"
# What release 0.2.0 stored for these rows, by their count. The longer file had a rejected footer.
VERSION_1_PRODUCERS = {
    300: (
        "file-81887711a2b9768292ae0f5c50df0e24",
        '[1,301,300,"921ebf7c5198a075efdef5382e0c4347","eaec2250a7e763cc504d9441595708bd"]',
    ),
    1: (
        "file-d430b8010b0ceda8801d0bff2d45bf7a",
        '[1,1,1,"0710f3fd2bd14ce6767aff625b0e6457","e7acadc2f1689debce0c2a27c5ca5ecb"]',
    ),
}


def store_version_1_cursor(driver, row_count, seed):
    """Return 400 rows with ids, of which the cursor covers `row_count`."""
    rows = [
        {"transaction_id": row.pop("id") + 10**14, "date": "2026-03-01"} | row
        for row in generate_rows(400, seed)
    ]
    producer_id, cursor = VERSION_1_PRODUCERS[row_count]
    with driver.member.create_client() as client:
        client.put_batch(producer_id, 0, generate_rows(row_count, seed), cursor)
    return rows


def test_version_1_cursor_continues_a_growing_file(driver):
    rows = store_version_1_cursor(driver, 300, seed=1)
    for start, stop in itertools.pairwise([300, 300, 350, 400]):
        assert driver.ingest_text(format_csv(rows[:stop]), *ZONE) == (stop - start, start, 0)
    assert driver.count_transactions() == 400


def test_version_1_cursor_does_not_hide_a_recurring_payment(driver):
    row = store_version_1_cursor(driver, 1, seed=2)[0]
    assert driver.ingest_text(format_csv([row]), *ZONE) == (0, 1, 0)
    text = format_csv([row | {"transaction_id": row["transaction_id"] + 500, "date": "2026-04-01"}])
    with pytest.raises(ResumeError, match="--producer-id"):
        driver.ingest_text(text, *ZONE)
    assert driver.ingest_text(text, *ZONE, "--producer-id", "april") == (1, 0, 0)
