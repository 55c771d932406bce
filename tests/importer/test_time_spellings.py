"""One instant has one time and one hour in every format, or the error names the cause."""

import json
from datetime import UTC, date, datetime, time, timedelta
from zoneinfo import ZoneInfo

import pyarrow
import pytest

from meshwell.features import (
    BENCHMARK_FEATURES,
    DEFAULT_FEATURES,
    FeatureSpec,
    InvalidInputError,
    RowEncoder,
)
from meshwell.importer import ReadOptions, read_file
from meshwell.importer.sample import read_sample
from tests.features.samples import format_csv, format_json_lines
from tests.importer.support import format_parquet, run_command

CHICAGO = ZoneInfo("America/Chicago")
INSTANT = datetime(2026, 12, 15, 9, 15, tzinfo=CHICAGO)
HOUR_FIELDS = tuple(field for field in BENCHMARK_FEATURES.fields if field.name == "hour")
SPEC = FeatureSpec("is_fraud", HOUR_FIELDS, version=2)
ROW = {"transaction_id": "t1", "is_fraud": 0}
FORMATS = [format_csv, format_json_lines, format_parquet]


def assert_instant(path, expected_hour=9, **options):
    batch = read_file(path, SPEC, ReadOptions(**options)).batch
    assert batch.event_times.tolist() == [INSTANT.timestamp()]
    expected = RowEncoder(SPEC).encode_rows([{"hour": expected_hour}], None)
    assert batch.indexes.tolist() == expected.indexes.tolist()


@pytest.mark.parametrize(
    "value",
    [
        *("Tue Dec 15 09:15:00 CST 2026", "Tue Dec 15 09:15:00 2026", "2026-12-15 09:15 CT"),
        *("Tue Dec 15 15:15:00 +0000 2026", "2026-12-15 09:15:00 -0600 CST", "2026-12-15T0915"),
        *("Tue Dec 15 2026 10:15:00 GMT-0500 (Eastern Standard Time)", "/Date(1797347700000)/"),
        *("2026-12-15 16:15:00 Europe/Berlin", "Dec 15 2026  9:15:00:000AM", "15/12/2026 09h15"),
        *("December 15, 2026 at 9:15 AM", "09:15 15/12/2026", "15/Dec/2026:09:15:00 -0600"),
        *(202612150915, 202612150915.0, 20261215091500, 20261215091500000, "20261215_091500"),
        *("15122026 09:15", 1797347700.0, 1.7973477e18, "20261215091500-0600"),
    ],
)
@pytest.mark.parametrize("format_rows", [format_csv, format_parquet])
def test_spelling_needs_only_the_zone(value, format_rows, write_input):
    if isinstance(value, float) and value > 1e18 and format_rows is format_csv:
        value = f"{value:.15e}"
    assert_instant(write_input(format_rows([ROW | {"event_time": value}])), time_zone=CHICAGO)


@pytest.mark.parametrize(("zone", "expected_hour"), [(None, 15), (CHICAGO, 9)])
def test_hour_of_an_instant_depends_only_on_the_time_zone_option(zone, expected_hour, write_input):
    texts = [INSTANT.isoformat(), "2026-12-15T15:15:00Z", "2026-12-16 00:15+09", 1797347700]
    contents = [f([ROW | {"event_time": x}]) for x in texts for f in FORMATS]
    for value in (INSTANT, INSTANT.astimezone(UTC)):
        contents += [
            format_parquet([ROW | {"event_time": value}], flavor=x) for x in (None, "spark")
        ]
    for content in contents:
        assert_instant(write_input(content), expected_hour, time_zone=zone)


@pytest.mark.parametrize(
    ("layout", "time_format"),
    [
        *(("YYMMDDhhmm", "%y%m%d%H%M"), ("DDMMYYhhmm", "%d%m%y%H%M"), ("MMDDYYhhmm", "%m%d%y%H%M")),
        *(("YYYYMMDDhh", "%Y%m%d%H"), ("YYYYMMDDhhmmssff", "%Y%m%d%H%M%S00")),
        ("CYYMMDDhhmmss", "1%y%m%d%H%M%S"),
        ("MMDDhhmmss", "%m%d%H%M%S"),
    ],
)
@pytest.mark.parametrize("row_count", [2, 200])
@pytest.mark.parametrize("format_rows", FORMATS)
def test_digits_of_a_date_are_not_unix_time(
    layout, time_format, row_count, format_rows, write_input
):
    times = [datetime(2026, 1, 5, tzinfo=UTC) + timedelta(hours=31 * i) for i in range(row_count)]
    path = write_input(
        format_rows([ROW | {"event_time": int(f"{x:{time_format}}")} for x in times])
    )
    with pytest.raises(InvalidInputError, match=f"ambiguous digits.*{layout}.*--time-digits"):
        read_file(path, SPEC, ReadOptions(time_zone=UTC))
    if "YY" in layout:
        batch = read_file(path, SPEC, ReadOptions(time_zone=UTC, time_digits=layout)).batch
        assert batch.event_times.tolist() == [x.timestamp() for x in times]


def test_unix_times_that_partly_fit_a_layout_are_read(write_input):
    times = list(range(1_801_150_000, 1_801_152_000, 7))
    path = write_input(format_csv([ROW | {"event_time": x} for x in times]))
    assert read_file(path, SPEC, ReadOptions()).batch.event_times.tolist() == times


@pytest.mark.parametrize(
    ("columns", "options"),
    [
        ({"event_time": "261215091500"}, {"date_order": "ymd"}),
        ({"event_time": "151226091500"}, {"date_order": "dmy"}),
        ({"event_time": "121520260915"}, {"date_order": "mdy"}),
        ({"Date": "2026-12-15 00:00:00", "Time": "09:15:00"}, {}),
        ({"Date": "12/15/2026 12:00:00 AM", "Time": "9:15 AM"}, {}),
        ({"Date": "2026-12-15T00:00:00.000Z", "Time": "15:15"}, {}),
        ({"Date": 46371, "Time": 0.385416667}, {}),
        ({"Txn Date": "2026-12-15", "Time": "1899-12-30 09:15:00"}, {}),
        ({"event_date": "2026-12-15", "event_time": "09:15"}, {}),
        ({"Date": "2026-12-15", "Timestamp": "2026-12-15 09:15"}, {}),
        ({"Date": "2026-12-14", "event_time": 1797347700}, {}),
        ({"Date": "261215", "Time": 91500}, {"date_order": "ymd"}),
        ({"event_time": "20261215 0915"}, {"time_digits": "hhmm"}),
        ({"event_time": "2026-12-15 09:15 Central Standard Time"}, {}),
        ({"event_time": "2026-12-15T09:15\u221206:00"}, {}),
        ({"Date": 20261215, "Time": 915}, {"time_digits": "hhmm"}),
        ({"TRAN_DT": 20261215, "TRAN_TM": "091500"}, {"column_mapping": {"event_time": "TRAN_DT"}}),
        ({"Tag": "15.12.2026", "Zeit": "9:15"}, {"column_mapping": {"event_time": "Tag+Zeit"}}),
    ],
)
@pytest.mark.parametrize("format_rows", FORMATS)
def test_split_or_compact_time(columns, options, format_rows, write_input):
    assert_instant(write_input(format_rows([ROW | columns])), time_zone=CHICAGO, **options)


@pytest.mark.parametrize("date_value", [date(2026, 12, 15), datetime(2026, 12, 15)])
def test_typed_date_and_time_are_joined(date_value, write_input):
    path = write_input(format_parquet([ROW | {"date": date_value, "time": time(9, 15)}]))
    assert_instant(path, time_zone=CHICAGO)
    sample, _ = read_sample(path, ReadOptions(), ["is_fraud"], 1)
    assert "time" not in sample and sample["date"][0].startswith("2026-12-15 09:15")


@pytest.mark.parametrize(
    ("columns", "options", "message"),
    [
        ({"Date": "2026-12-15", "Time": "1500"}, {}, "--time-digits hhmm or hhmmss"),
        ({"Date": "2026-12-15", "Time": "morning"}, {}, "expected a date"),
        ({"Date": "2026-12-14", "Timestamp": "2026-12-15 09:15"}, {}, "'Date' and 'Timestamp'"),
        ({"event_time": "261215091500"}, {}, "--time-digits"),
        ({"event_time": "151220230915"}, {"date_order": "dmy"}, "--time-digits"),
        ({"event_time": "2613150915"}, {"time_digits": "YYMMDDhhmm"}, "expected a date"),
        ({"event_time": "2026-12-15-06:00"}, {}, "expected a date"),
        ({"event_time": "2026-12-15 21:15 AM"}, {}, "contradicts AM"),
    ],
)
def test_ambiguous_time_names_the_cause(columns, options, message, write_input):
    path = write_input(format_csv([ROW | columns]))
    with pytest.raises(InvalidInputError, match=message):
        read_file(path, SPEC, ReadOptions(time_zone=CHICAGO, **options))


def test_unjoined_time_of_day_is_refused(write_input):
    path = write_input(format_csv([ROW | {"Date": "2026-12-15", "Uhrzeit": "09:15"}]))
    with pytest.raises(InvalidInputError, match=r"event_time=Date\+Uhrzeit"):
        read_file(path, SPEC, ReadOptions(time_zone=UTC))


def test_check_shows_the_first_times_as_read(write_input):
    row = dict.fromkeys(DEFAULT_FEATURES.column_names, 1) | ROW
    del row["hour"]
    path = write_input(format_csv([row | {"Date": "12/15/2026", "Time": "9:15 AM"}] * 5))
    arguments = ("data", "check", path, "--time-zone", "America/Chicago")
    expected_line = "Read event_time '12/15/2026 9:15 AM' as 15 December 2026 15:15:00 UTC, hour 9."
    assert run_command(*arguments).output.splitlines().count(expected_line) == 3
    assert json.loads(run_command(*arguments, "--json").output)["ignored_columns"] == []


@pytest.mark.parametrize("format_rows", FORMATS)
@pytest.mark.parametrize(
    "round_id", [float, lambda x: f"{x:.1f}", lambda x: int(float(x)), lambda x: f"{x:.16e}"]
)
@pytest.mark.parametrize("first_id", [123_456_789_012_345_678, 1_234_567_890_123_456_789])
def test_ids_that_a_float_has_rounded_are_refused(format_rows, round_id, first_id, write_input):
    ids = [round_id(first_id + 1_000_003 * index) for index in range(20)]
    path = write_input(format_rows([ROW | {"transaction_id": x, "hour": 1} for x in ids]))
    with pytest.raises(InvalidInputError, match="rounded"):
        read_file(path, SPEC, ReadOptions())


@pytest.mark.parametrize(
    ("first_id", "step"), [(2**60 + 2**12, 2**22), (1_797_347_700_123_456_000, 7_000), (2**60, 1)]
)
def test_long_ids_that_end_in_zeros_by_design_are_valid(first_id, step, write_input):
    rows = [ROW | {"transaction_id": first_id + step * index, "hour": 1} for index in range(50)]
    path = write_input(format_parquet(rows, {"transaction_id": pyarrow.int64()}))
    assert len(set(read_file(path, SPEC, ReadOptions()).batch.id_hashes)) == len(rows)


@pytest.mark.parametrize("value", [INSTANT, INSTANT.isoformat(), "2026-12-15T15:15:00Z", "9:15", 9])
def test_timestamp_in_the_hour_column_follows_the_time_zone_option(value, write_input):
    path = write_input(format_parquet([ROW | {"event_time": INSTANT, "hour": value}]))
    assert_instant(path, time_zone=CHICAGO)


def test_check_warns_of_an_hour_column_in_utc(write_input):
    row = dict.fromkeys(BENCHMARK_FEATURES.column_names, 1) | ROW | {"hour": INSTANT}
    output = run_command("data", "check", write_input(format_parquet([row]))).output
    assert "Warning: 'hour' is in UTC" in output
