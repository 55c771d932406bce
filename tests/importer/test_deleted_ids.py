"""Rows that were ingested with ids count once if a later file has lost its id column."""

import os
import random
from functools import partial
from resource import RLIMIT_FSIZE, setrlimit

import pytest

from meshwell.importer.cursor import ResumeError
from tests.features.samples import format_csv
from tests.importer.support import run_process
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


@pytest.mark.parametrize("has_history", [False, True])
def test_rows_with_ids_are_ingested_although_the_history_cannot_grow(driver, tmp_path, has_history):
    rows, arguments = (
        create_rows(driver, 200),
        ("ingest", driver.path, "--api-url", driver.member.api_url),
    )
    variables = {"MESHWELL_INGEST_TOKEN": driver.member.tokens.ingest, "XDG_CONFIG_HOME": tmp_path}
    ingest = partial(run_process, *arguments, env={**os.environ, **variables})
    if has_history:
        driver.path.write_text(format_csv(rows[:100]))
        ingest()
    driver.path.write_text(format_csv(rows))
    result = ingest(preexec_fn=partial(setrlimit, RLIMIT_FSIZE, (1_000, 1_000)))
    assert (result.returncode, driver.count_transactions()) == (0, 200), result.stderr
