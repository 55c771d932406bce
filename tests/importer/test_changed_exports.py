"""A rolling export without ids counts once although it has changed one of its feature columns."""

import pytest

from tests.features.samples import format_csv
from tests.importer.test_repeated_rows import assert_refused


@pytest.mark.parametrize("value", ["", 7])
@pytest.mark.parametrize("column", ["amount", "mcc", "merchant_id", "device"])
def test_overlap_is_refused_after_the_export_changes_any_feature(driver, column, value):
    rows = [row | {"device": "phone"} for row in driver.rows[:400]]
    driver.ingest_text(format_csv(rows[:300]))
    assert_refused(driver, [row | {column: value} for row in rows[100:]])


@pytest.mark.parametrize(
    "time", ["2026-03-01T23:30:07-06:00", "2026-03-01T23:30:07+09:00", "2026-03-01"]
)
def test_overlap_is_refused_after_the_export_also_changes_its_times(driver, time):
    rows = [row | {"event_time": "2026-03-01T23:30:07Z"} for row in driver.rows[:400]]
    driver.ingest_text(format_csv(rows[:300]))
    changes = {"event_time": time, "amount": ""}
    assert_refused(driver, [row | changes for row in rows[100:]], "--time-zone", "UTC")


def test_recurring_payments_with_other_amounts_and_dates_are_accepted(driver):
    for month in (3, 4):
        changes = {"event_time": f"2026-0{month}-01T00:00:00Z", "amount": 10 ** (month - 2)}
        text = format_csv([row | changes for row in driver.rows[:300]])
        assert driver.ingest_text(text) == (300, 0, 0)
