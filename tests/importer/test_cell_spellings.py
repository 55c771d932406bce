"""An option or a column's type applies to every spelling of a cell, or the cell is invalid."""

from datetime import UTC
from decimal import Decimal

import pyarrow
import pytest

from meshwell.features import DecimalMark, InvalidInputError, RowKind
from meshwell.importer import ReadOptions, open_file_reader, read_file
from tests.features.samples import ROW, SPEC, assert_batch_matches, format_csv, format_json_lines
from tests.importer import test_time_spellings as spellings
from tests.importer.support import format_parquet, read_batch
from tests.importer.test_neighboring_files import assert_refused


@pytest.mark.parametrize("mark", [DecimalMark.POINT, DecimalMark.COMMA])
def test_decimals_are_implied_in_every_spelling_of_an_integer(mark, write_input):
    def read_amounts(texts):
        table = str.maketrans(".,", ",." if mark is DecimalMark.COMMA else ".,")
        path = write_input(format_csv([ROW | {"amount": x.translate(table)} for x in texts]))
        return read_batch(path, implied_decimals={"amount": 2}, decimal_mark=mark)

    texts = [
        "2000 DR",
        "2,000",
        "$2000",
        "2000 USD",
        '="2000"',
        "2 000",
        "2e3",
        "\uff12000",
        "20.01",
    ]
    assert_batch_matches(read_amounts(texts), [ROW | {"amount": 20}] * len(texts))
    for text in ("2000.0", "$2,000.00"):
        with pytest.raises(InvalidInputError, match="ambiguous under --implied-decimals"):
            read_amounts([text])


@pytest.mark.parametrize(
    "text", ["12/15/2026 3:15 PM UTC", "2026/12/15 15:15:00+00", "15-Dec-2026, 16:15 +01:00"]
)
def test_any_instant_in_the_hour_column_follows_the_time_zone(text, write_input):
    row = spellings.ROW | {"event_time": spellings.INSTANT, "hour": text}
    spellings.assert_instant(write_input(format_csv([row])), time_zone=spellings.CHICAGO)


def test_ambiguous_instant_in_the_hour_column_is_refused(write_input):
    path = write_input(format_csv([spellings.ROW | {"hour": "7/1/2026 2:15 PM UTC"}]))
    with pytest.raises(InvalidInputError, match="--date-order"):
        read_file(path, spellings.SPEC, ReadOptions(time_zone=spellings.CHICAGO))


@pytest.mark.parametrize(
    ("text", "fraction_s", "clock_s"), [("0.25", 21_600, 1_500), ("0.5", 43_200, 3_000)]
)
def test_short_fraction_of_a_day_needs_an_option(text, fraction_s, clock_s, write_input):
    path = write_input(format_csv([ROW | {"Date": "2026-03-01", "Time": text}]))
    with pytest.raises(InvalidInputError, match="--time-digits days"):
        read_batch(path, time_zone=UTC)
    for layout, expected_s in (("days", fraction_s), ("hhmm", clock_s)):
        assert (
            read_batch(path, time_zone=UTC, time_digits=layout).event_times % 86_400 == expected_s
        )


@pytest.mark.parametrize("name", ["transaction_id", "merchant_id"])
def test_parquet_decimal_is_an_exact_identifier(name, write_input):
    rows = [ROW | {name: Decimal(10**16 + index)} for index in range(20)]
    content = format_parquet(rows, {name: pyarrow.decimal128(38, 10)})
    assert_batch_matches(read_batch(write_input(content)), rows)


def test_binary_parquet_value_that_is_not_utf_8_invalidates_only_its_row(write_input):
    rows = [ROW | {"merchant_id": "Café".encode(x)} for x in ("utf-8", "latin-1", "utf-8")]
    with open_file_reader(write_input(format_parquet(rows)), SPEC, ReadOptions()) as reader:
        [chunk] = reader.read_chunks()
    assert list(chunk.rejections) == [2]
    assert_batch_matches(chunk.batch, [ROW | {"merchant_id": "Café"}] * 2)


@pytest.mark.parametrize(
    ("key", "preferred_key"),
    [
        ("authorized_at", "timestamp"),
        ("authorized_at", "event_time"),
        ("withdrawn", "is_retracted"),
        ("txn_id", "transaction_id"),
    ],
)
def test_key_of_one_json_row_does_not_hide_that_of_the_others(key, preferred_key, write_input):
    row = ROW | {"txn_id": "t1", "is_fraud": 1, "withdrawn": True}
    row |= dict.fromkeys(("authorized_at", "reported_at"), "2026-03-01T09:15:00Z")
    path = write_input(format_json_lines([row, row | {preferred_key: row[key]}, row]))
    with pytest.raises(InvalidInputError, match=f"line 1 has '{key}'.*'{preferred_key}'.*--column"):
        read_file(path, SPEC, ReadOptions(), RowKind.FRAUD_REPORTS)


@pytest.mark.parametrize(
    ("footer", "row_count"), [('"Total rows: 9"', 1), ('"End"', 7), ('End"', 7)]
)
def test_quotation_mark_in_a_footer_does_not_close_a_stray_one(footer, row_count, tmp_path):
    lines = [",".join([*ROW, "memo"]), '1,2,a,0,"BIG JOE', *["1,2,a,0,b"] * row_count, footer, ""]
    assert_refused("\n".join(lines), "line 2: .*quotation marks", tmp_path / "input")
