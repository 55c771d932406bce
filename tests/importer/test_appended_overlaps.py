"""Overlapping exports without ids, which are joined into one file."""

import time

import pytest

from meshwell.importer.cursor import ResumeError
from tests.features.samples import format_csv


@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize("overlap_count", [39, 2_000])
def test_overlap_within_one_file_is_refused(driver, is_appended, overlap_count):
    first_text = format_csv(driver.rows[:4_000])
    if is_appended:
        driver.ingest_text(first_text)
    text = first_text + format_csv(driver.rows[4_000 - overlap_count :])
    with pytest.raises(ResumeError, match=r"repeat earlier rows of this file.*--allow-overlap"):
        driver.ingest_text(text)
    assert driver.count_transactions() <= 4_000
    driver.ingest_text(text, "--allow-overlap")
    assert driver.count_transactions() == len(driver.rows) + overlap_count


@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize("day_count", [0, 1, 30])
def test_rows_recur_only_at_other_times(driver, is_appended, day_count):
    start_s = int(time.time()) - 40 * 86_400
    rows = [row | {"event_time": start_s + index} for index, row in enumerate(driver.rows[:600])]
    if is_appended:
        driver.ingest_text(format_csv(rows))
    rows += [row | {"event_time": row["event_time"] + day_count * 86_400} for row in rows[100:160]]
    if day_count:
        driver.ingest_text(format_csv(rows))
        assert driver.count_transactions() == len(rows)
    else:
        with pytest.raises(ResumeError, match="repeat earlier rows"):
            driver.ingest_text(format_csv(rows))
