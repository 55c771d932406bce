"""Rows that were ingested with ids count once if a later file has lost its id column."""

import random

import pytest

from meshwell.importer.cursor import ResumeError
from tests.features.samples import format_csv
from tests.importer.test_ingest_with_ids import create_rows

SELECTIONS = {
    "whole": lambda rows: rows,
    "end": lambda rows: rows[-400:],
    "across batches": lambda rows: rows[-1_200:][:400],
    "shuffled": lambda rows: random.Random(0).sample(rows, len(rows)),
}


def format_without_ids(rows):
    return format_csv([{k: v for k, v in row.items() if k != "transaction_id"} for row in rows])


@pytest.mark.parametrize("selection", SELECTIONS)
@pytest.mark.parametrize("row_count", [20, 300, 6_000])
def test_repeated_rows_are_refused_without_their_ids(driver, row_count, selection):
    rows = create_rows(driver, row_count)
    rows = [row | {"event_time": row["event_time"] // 60 * 60 + 1} for row in rows]
    driver.ingest_text(format_csv(rows))
    with pytest.raises(ResumeError, match="with ids, and would count twice"):
        driver.ingest_text(format_without_ids(SELECTIONS[selection](rows)), "--unfence")
    assert driver.count_transactions() == row_count
    assert driver.ingest_text(format_csv(rows)) == (0, row_count, 0)


def test_other_rows_without_ids_are_accepted_after_rows_with_ids(driver):
    rows = create_rows(driver, 2_000)
    driver.ingest_text(format_csv(rows[::2]))
    assert driver.ingest_text(format_without_ids(rows[1::2])) == (1_000, 0, 0)
