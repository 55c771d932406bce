"""`meshwell ingest` of files with ids and times, against a real learner."""

import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow
import pytest

from meshwell.client import Producer
from meshwell.features import InvalidInputError, RowKind
from meshwell.importer import ReadOptions, read_file
from tests.features.samples import SPEC, format_csv, format_json_lines, generate_rows
from tests.importer.support import format_parquet, run_process
from tests.programs import freeze_learner
from tests.waiting import wait_until


def create_rows(driver, row_count, offset_s=3_600):
    return [
        {"transaction_id": row.pop("id"), "event_time": int(time.time()) + offset_s} | row
        for row in generate_rows(row_count, driver.seed)
    ]


def get_sharing_counts(driver):
    """Return the scheduled, late, fenced and duplicate rows of the last line."""
    return tuple(map(int, re.findall(r"\d+", driver.output_lines[-1])[:4]))


EXPORTS = {
    "re-sorted": lambda rows: format_csv(sorted(rows, key=lambda row: row["amount"])),
    "reversed": lambda rows: format_csv(rows[::-1]),
    "shuffled": lambda rows: format_csv(random.Random(0).sample(rows, len(rows))),
    "late postings": format_csv,
    "footer": lambda rows: format_csv(rows) + f"Total records: {len(rows)}\n",
    "float ids": lambda rows: format_csv(
        [row | {"transaction_id": f"{row['transaction_id']}.0"} for row in rows]
    ),
    "other names": lambda rows: format_csv(rows).replace(
        "transaction_id,event_time", "Txn ID,Timestamp"
    ),
    "json lines": format_json_lines,
    "parquet": lambda rows: format_parquet(
        rows, {"amount": pyarrow.float32(), "transaction_id": pyarrow.float64()}
    ),
}


@pytest.mark.parametrize("export", EXPORTS)
@pytest.mark.parametrize("offset_s", [3_600, -400 * 86_400])
def test_each_id_counts_once(driver, export, offset_s):
    rows = create_rows(driver, 2_100, offset_s)
    first_rows = [row for index, row in enumerate(rows) if index % 21 < 20]
    assert driver.ingest_text(format_csv(first_rows)) == (2_000, 0, 0)
    assert driver.ingest_text(EXPORTS[export](rows)) == (100, 2_000, 0)
    assert get_sharing_counts(driver)[0] == 100 * (offset_s > 0)
    assert driver.count_transactions() == 2_100


def test_id_counts_once_within_a_file(driver):
    assert driver.ingest_text(format_csv(create_rows(driver, 3_000) * 2)) == (3_000, 3_000, 0)


def test_id_counts_once_under_a_new_producer_id(isolated_driver):
    driver = isolated_driver
    text = format_csv(create_rows(driver, 50))
    driver.ingest_text(text)
    assert driver.ingest_text(text, "--producer-id", "other-producer") == (0, 50, 0)


def test_rows_fenced_for_lack_of_a_time_zone_are_shared_by_a_second_run(driver):
    rows = create_rows(driver, 10)
    for row in rows:
        row["Txn Date"] = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(row.pop("event_time")))
    with pytest.raises(InvalidInputError, match="--time-zone"):
        driver.ingest_text(format_csv(rows))
    assert driver.count_transactions() == 0
    driver.ingest_text(format_csv(rows), "--column", "event_time=")
    assert get_sharing_counts(driver) == (0, 0, 10, 0)
    driver.ingest_text(format_csv(rows), "--time-zone", "UTC")
    assert get_sharing_counts(driver) == (10, 0, 0, 0)
    assert driver.count_transactions() == 10


def test_id_counts_once_from_another_host(driver, tmp_path):
    rows = create_rows(driver, 200)
    driver.ingest_text(format_csv(rows[:150]))
    variables = {"MESHWELL_INGEST_TOKEN": driver.member.tokens.ingest, "XDG_CONFIG_HOME": tmp_path}
    arguments = ("ingest", "-", "--api-url", driver.member.api_url)
    result = run_process(*arguments, input=format_csv(rows[::-1]), env={**os.environ, **variables})
    assert result.stdout.startswith("Ingested 50 rows, skipped 150")


def test_only_rows_without_ids_need_a_home_directory(driver):
    variables = {"MESHWELL_INGEST_TOKEN": driver.member.tokens.ingest}
    # A dangling link, under which not even root can create a directory.
    (link := driver.path.with_name("home")).symlink_to("absent")
    environment = {**os.environ, **variables, "XDG_CONFIG_HOME": link}
    arguments = ("ingest", "-", "--api-url", driver.member.api_url)
    result = run_process(*arguments, input=format_csv(create_rows(driver, 5)), env=environment)
    assert result.stdout.startswith("Ingested 5 rows")
    result = run_process(*arguments, input=format_csv(driver.rows[5:10]), env=environment)
    assert "ingest-history.sqlite, which rows without ids require" in result.stderr
    assert driver.count_transactions() == 5


def test_transaction_that_differs_only_in_id_and_time_is_new(driver):
    first_row, second_row = create_rows(driver, 2)
    new_cells = {"transaction_id": second_row["transaction_id"], "event_time": time.time()}
    for row in (first_row, first_row | new_cells):
        assert driver.ingest_text(format_csv([row])) == (1, 0, 0)


def test_row_without_an_id_is_invalid(driver):
    first_row, second_row = create_rows(driver, 2)
    with pytest.raises(InvalidInputError, match=r"line 3.*the id is missing"):
        driver.ingest_text(format_csv([first_row, second_row | {"transaction_id": "NULL"}]))


PRODUCER_PER_FILE_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each labelled file adds an entry to the producers"
)


@pytest.mark.parametrize("is_labelled", [False, pytest.param(True, marks=PRODUCER_PER_FILE_MARK)])
def test_files_share_one_producer(driver, monkeypatch, is_labelled):
    producer_ids, send = set(), Producer.send

    def record_producer(producer, *arguments):
        producer_ids.add(producer.producer_id)
        return send(producer, *arguments)

    monkeypatch.setattr(Producer, "send", record_producer)
    for row in create_rows(driver, 5):
        if is_labelled:
            driver.ingest_text(format_csv([row]))
        else:
            driver.ingest_text(format_csv([row | {"is_fraud": None}]), "--kind", "transactions")
    assert (len(producer_ids), driver.count_transactions()) == (1, 5)


def test_concurrent_runs_of_different_files_lose_no_rows(driver):
    rows = create_rows(driver, 90_000)
    texts = [format_csv(rows[start::3]) for start in range(3)]
    with ThreadPoolExecutor() as pool:
        results = pool.map(lambda text: driver.run_process("ingest", "-", text=text), texts)
        assert [result.stderr for result in results] == [""] * 3
    assert driver.count_transactions() == len(rows)


def test_corrected_rejects_file_keeps_ids_and_escaped_values(driver):
    rows = create_rows(driver, 3)
    rows[1] |= {"amount": "-$12.00", "merchant_id": "@home,-east", "is_fraud": "maybe"}
    assert driver.ingest_text(format_csv(rows), "--rejects", driver.rejects_path) == (2, 0, 1)
    text = driver.rejects_path.read_text()
    assert "'-$12.00" in text
    assert driver.ingest_text(text.replace("maybe", "0")) == (1, 0, 0)
    assert driver.ingest_text(format_csv(rows).replace("maybe", "0")) == (0, 3, 0)


def test_last_line_counts_the_rows_and_says_what_to_change(driver, cluster):
    rows, late_time_s = create_rows(driver, 9), time.time()
    for row in rows[:2]:
        row["event_time"] = late_time_s
    for row in rows[2:5]:
        row["event_time"] += 3 * 86_400
    with freeze_learner(cluster.get_pid(0)):  # Rows that fall due meanwhile get no later instant.
        wait_until(lambda: time.time() > late_time_s + 8)  # The share delay is 5 s.
    wait_until(lambda: time.time() > late_time_s + 11)
    driver.ingest_text(format_csv(rows + rows[-1:]))
    assert get_sharing_counts(driver) == (4, 2, 3, 1)
    assert re.search(r"raise share_delay_s\.labelled.*--unfence", driver.output_lines[-1])


def test_local_only_rows_are_fenced(driver):
    driver.ingest_text(format_csv(create_rows(driver, 10)), "--local-only")
    assert get_sharing_counts(driver) == (0, 0, 10, 0)


def test_transactions_reports_and_retractions(driver):
    rows = create_rows(driver, 10)
    for row in rows:
        del row["is_fraud"]
    driver.ingest_text(format_csv(rows), "--kind", "transactions")
    assert get_sharing_counts(driver) == (10, 0, 0, 0)
    reports = [row | {"Dispute Date": row["event_time"] + 60, "Withdrawn": "no"} for row in rows]
    driver.ingest_text(format_csv(reports[:3]), "--kind", "fraud_reports")
    assert get_sharing_counts(driver) == (3, 0, 0, 0)
    retraction = reports[0] | {"Withdrawn": "yes"}
    driver.ingest_text(format_csv([*reports[:4], retraction]), "--kind", "fraud_reports")
    assert get_sharing_counts(driver) == (1, 0, 1, 3)
    assert driver.output_lines[-1].endswith("Retractions are always fenced.")


def test_unfence_applies_to_one_file_and_shares_its_rows_once(driver):
    rows = create_rows(driver, 30, offset_s=-86_400)
    for start, options, expected_counts in [
        (0, (), (0, 0, 10, 0)),
        (0, ("--unfence",), (10, 0, 0, 0)),
        (0, ("--unfence",), (0, 0, 0, 10)),
        (10, (), (0, 0, 10, 0)),
    ]:
        driver.ingest_text(format_csv(rows[start : start + 10]), *options)
        assert get_sharing_counts(driver) == expected_counts
    assert driver.count_transactions() == 20


def test_config_option_overrides_the_url_in_the_environment(driver, monkeypatch, tmp_path):
    driver.ingest_text(format_csv(driver.rows[:300]))
    monkeypatch.setenv("MESHWELL_API_URL", driver.member.api_url)
    monkeypatch.setenv("MESHWELL_INGEST_TOKEN", "the-token-of-another-learner")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "home"))
    assert driver.ingest_text(format_csv(driver.rows[:400])) == (100, 300, 0)
    assert not (tmp_path / "home").exists()


def test_report_time_may_have_the_name_of_the_transactions_time(driver, write_input):
    rows = create_rows(driver, 5)
    for row in rows:
        row["Date"] = row.pop("event_time")
        del row["is_fraud"]
    driver.ingest_text(format_csv(rows), "--kind", "transactions")
    reports = [row | {"Date": row["Date"] + 60} for row in rows]
    options = ("--kind", "fraud_reports", "--column", "reported_at=Date")
    read_options = ReadOptions(column_mapping={"reported_at": "Date"})
    result = read_file(write_input(format_csv(reports)), SPEC, read_options, RowKind.FRAUD_REPORTS)
    assert np.isnan(result.batch.transaction_times).all()
    assert driver.ingest_text(format_csv(reports), *options) == (5, 0, 0)


def test_report_without_features_is_ingested_with_the_others(driver):
    rows = [row | {"is_fraud": None} for row in create_rows(driver, 3)]
    rows[1] |= dict.fromkeys(("amount", "mcc", "merchant_id"))
    reports = [row | {"reported_at": row["event_time"]} for row in rows]
    assert driver.ingest_text(format_csv(reports), "--kind", "fraud_reports") == (3, 0, 0)


@pytest.mark.parametrize("export", ["re-sorted", "other names", "json lines", "parquet"])
def test_rows_that_were_sent_with_ids_are_refused_when_their_ids_are_ignored(driver, export):
    rows = create_rows(driver, 300)
    driver.ingest_text(format_csv(rows[200:203]))
    with pytest.raises(InvalidInputError, match="were ingested with their ids"):
        driver.ingest_text(EXPORTS[export](rows), "--column", "transaction_id=")
    assert driver.count_transactions() == 3


def test_ignored_ids_are_found_under_any_column_name(driver):
    text = format_csv(create_rows(driver, 300)).replace("transaction_id", "Reference")
    driver.ingest_text(text, "--column", "transaction_id=Reference")
    with pytest.raises(InvalidInputError, match="ids from column 'Reference'"):
        driver.ingest_text(text, "--column", "transaction_id=")


@pytest.mark.parametrize("rows_per_id", [2, 3, 10])
def test_ignored_ids_are_found_although_they_repeat(driver, rows_per_id):
    rows = create_rows(driver, 300)
    driver.ingest_text(format_csv(rows[::rows_per_id]))
    ids = [rows[index - index % rows_per_id]["transaction_id"] for index in range(300)]
    text = format_csv([row | {"transaction_id": x} for row, x in zip(rows, ids, strict=True)])
    with pytest.raises(InvalidInputError, match="were ingested with their ids"):
        driver.ingest_text(text, "--column", "transaction_id=")


def test_reused_and_missing_ids_can_be_ignored(driver):
    rows = create_rows(driver, 600)
    driver.ingest_text(format_csv(rows[:100] + rows[299:300]))
    rows[-1] = rows[299]  # as if its fingerprint matched by chance, alone in its lookup
    ids = ["", "1.23457E+14"] + [row["transaction_id"] for row in rows[2:300]]
    text = format_csv([row | {"transaction_id": x} for row, x in zip(rows[300:], ids, strict=True)])
    assert driver.ingest_text(text, "--column", "transaction_id=") == (300, 0, 0)
