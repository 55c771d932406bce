"""Dates, footers and nulls as databases and report writers export them."""

from datetime import UTC, datetime

import pytest

from meshwell.features import DEFAULT_FEATURES, FeatureSpec, InvalidInputError, RowKind
from meshwell.importer import ReadOptions, open_file_reader, read_file
from meshwell.importer.report_statements import read_statements
from tests.features.samples import (
    ROW,
    SPEC,
    assert_batch_matches,
    encode_body,
    format_csv,
    format_json_lines,
)
from tests.importer.support import read_batch

HOUR_SPEC = FeatureSpec(
    "is_fraud", tuple(x for x in DEFAULT_FEATURES.fields if x.name == "hour"), version=2
)
OPTIONS = ReadOptions(time_zone=UTC, date_order="dmy")


@pytest.mark.parametrize(
    "date", ["04-Jan-26 12.00.00.000000 AM", "04Jan2026:00:00:00", "2026-01-04-00.00.00.000000"]
)
def test_midnight_in_any_spelling_is_a_date(write_input, date):
    rows = [{"Tran Date": date, "is_fraud": 0}] * 8
    with pytest.raises(InvalidInputError, match="all midnight"):
        read_file(write_input(format_csv(rows)), HOUR_SPEC, OPTIONS)
    path = write_input(format_csv([row | {"Tran Time": "09:15:07"} for row in rows]))
    expected = datetime(2026, 1, 4, 9, 15, 7, tzinfo=UTC).timestamp()
    assert read_file(path, HOUR_SPEC, OPTIONS).batch.event_times.tolist() == [expected] * 8


@pytest.mark.parametrize("name", ["Date", "Txn Date"])
def test_local_time_is_joined_with_the_local_date(write_input, name):
    row = {name: "2026-01-05", "Local Date": "2026-01-04", "Local Time": "21:15:07", "is_fraud": 0}
    batch = read_file(write_input(format_csv([row])), HOUR_SPEC, OPTIONS).batch
    assert batch.event_times.tolist() == [datetime(2026, 1, 4, 21, 15, 7, tzinfo=UTC).timestamp()]


@pytest.mark.parametrize("footer", ["(3 rows affected)", "3 rows selected.", "** End of report **"])
def test_footer_of_two_columns_is_skipped(write_input, footer):
    path = write_input(f"Txn ID,Dispute Date\na,2026-01-04\n\n{footer}\n")
    assert read_statements(path, OPTIONS).row_count == 1


@pytest.mark.parametrize(
    "footer",
    ["Page 1 of 1,,,,,01/09/2026", "Page 1 of 1,01/09/2026,,,,", "01/09/2026,,,,,Page 1/2"],
)
def test_page_footer_with_a_date_is_skipped(write_input, footer):
    text = format_csv([{"transaction_id": "a"} | ROW | {"memo": "page 1 of 2"}])
    assert read_file(write_input(f"{text}{footer}\n"), SPEC, OPTIONS).batch.row_count == 1


def test_sparse_rows_that_repeat_their_page_number_are_read(write_input):
    text = format_csv([{"page": "Page 1 of 2"} | dict.fromkeys("abcdefgh", "") | ROW] * 3)
    assert read_batch(write_input(text)).row_count == encode_body(text, "text/csv").row_count == 3


def test_key_that_every_row_omits_is_missing_unless_another_key_may_hold_it(write_input):
    row = {name: value for name, value in ROW.items() if name != "mcc"}
    assert_batch_matches(read_batch(write_input(format_json_lines([row]))), [row])
    with pytest.raises(InvalidInputError, match=r"no 'mcc'.*'category'.*--column"):
        read_batch(write_input(format_json_lines([row | {"category": 5411}])))
    report = row | {"transaction_id": "a", "reported_at": 1_800_000_000, "is_fraud": 1}
    path = write_input(format_json_lines([report]))
    with open_file_reader(path, SPEC, OPTIONS, RowKind.FRAUD_REPORTS) as reader:
        assert not reader.has_features
