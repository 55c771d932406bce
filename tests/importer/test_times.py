"""Times as exports spell them."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow
import pytest
from hypothesis import given
from hypothesis import strategies as st

from meshwell.features import BENCHMARK_FEATURES, FeatureSpec, InvalidInputError, RowEncoder
from meshwell.importer import ReadOptions, read_file
from meshwell.importer.times import parse_time_zone, parse_times
from tests.features.samples import ROW, format_csv, format_json_lines
from tests.importer.support import read_batch

CHICAGO = ZoneInfo("America/Chicago")
EXPECTED_TIME = datetime(2026, 1, 13, 21, 15, tzinfo=CHICAGO).timestamp()


def format_times(texts, name="event_time"):
    return format_csv([ROW | {"transaction_id": f"t{i}", name: x} for i, x in enumerate(texts)])


def parse_utc_time(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()


@pytest.mark.parametrize(
    "text",
    [
        *("2026-01-14T03:15:00Z", "2026-01-14 03:15:00.000000000 UTC", "2026-01-14 03:15:00+00"),
        *("2026-01-14T08:45+05:30", "2026-01-13T21:15:00-0600", "20260114T031500Z"),
        *("2026-01-13T21:15:00-06:00[America/Chicago]", "Tue, 13 Jan 2026 21:15:00 -0600"),
        *("2026-01-13 21:15", "2026/1/13 21:15:00", "20260113211500", "2026-01-13-21.15.00.000000"),
        *("1/13/2026 9:15 PM", "1/13/26 9:15:00 p.m. CST", "13.01.2026 21:15", "13/01/2026, 21:15"),
        *("13-JAN-26 09.15.00 PM", "January 13th, 2026 9:15\u202fPM", "13JAN2026:21:15:00"),
        *("1768360500", "1768360500.0", "1768360500000", "1768360500000000000", "46035.8854166667"),
        '="2026-01-13 21:15:00"',
    ],
)
def test_spellings_of_one_instant(text, write_input):
    batch = read_batch(write_input(format_times([text, "", "NULL"])), time_zone=CHICAGO)
    np.testing.assert_equal(batch.event_times, [EXPECTED_TIME, np.nan, np.nan])


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        ("2026-01-13 21:15", {}, "--time-zone"),
        ("2026-01-13", {}, "--time-zone"),
        ("01/02/2026", {"time_zone": UTC}, "--date-order dmy or mdy"),
        ("13/02/2026", {"time_zone": UTC, "date_order": "mdy"}, "not a date in the order mdy"),
        ("2026-01-13 21:15 EST", {"time_zone": CHICAGO}, "not that of --time-zone"),
        ("2026-02-30T00:00:00Z", {}, "expected a date"),
        ("2026-02-03T25:00:00Z", {}, "hour must be"),
        ("1.77E+09", {}, "expected a date"),
        ("21:15:00", {"time_zone": UTC}, "expected a date"),
        ("1900-01-01T00:00:00Z", {}, "before 1973"),
    ],
)
def test_unreadable_time_names_the_cause(text, options, message, write_input):
    with pytest.raises(InvalidInputError, match=f"line 2, column 'event_time'.*{message}"):
        read_batch(write_input(format_times([text])), **options)


@pytest.mark.parametrize(
    ("texts", "date_order", "expected"),
    [
        (["01/02/2026 0:00"], "dmy", "2026-02-01"),
        (["01/02/2026 0:00", "13/02/2026 0:00", "13/02/2026 1:00"], None, "2026-02-01"),
        (["01/02/2026 12:00 AM", "01/13/2026 0:00", "01/14/2026"], None, "2026-01-02"),
    ],
)
def test_date_order_is_declared_or_shown_by_two_other_rows(
    texts, date_order, expected, write_input
):
    batch = read_batch(write_input(format_times(texts)), time_zone=UTC, date_order=date_order)
    assert batch.event_times[0] == parse_utc_time(expected)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2026-03-08 02:30", "2026-03-08 08:30"),
        ("2026-11-01 01:30", "2026-11-01 06:30"),
        ("2026-11-01 01:30 CDT", "2026-11-01 06:30"),
        ("2026-11-01 01:30 CST", "2026-11-01 07:30"),
    ],
)
def test_daylight_saving_changes(text, expected, write_input):
    batch = read_batch(write_input(format_times([text])), time_zone=CHICAGO)
    assert batch.event_times[0] == parse_utc_time(expected)


@pytest.mark.parametrize(
    ("text", "resolution_s", "start", "hour_count"),
    [
        ("2026-03-08", 0, "2026-03-08 06:00", 23),
        ("20261101", 0, "2026-11-01 05:00", 25),
        ("2026-01-13 00:00:00", 86_400, "2026-01-13 06:00", 24),
        ("2026-01-13 09:00", 3_600, "2026-01-13 15:00", 1),
    ],
)
def test_coarse_time_is_spread_by_the_id_alone(text, resolution_s, start, hour_count, write_input):
    header, *lines = format_times([text] * 4_000).splitlines(keepends=True)
    options = {"time_zone": CHICAGO, "time_resolution_s": resolution_s}
    times = read_batch(write_input("".join([header, *lines])), **options).event_times
    fractions = (np.sort(times) - parse_utc_time(start)) / (hour_count * 3_600)
    assert 0 <= fractions[0] < 0.01 and 0.99 < fractions[-1] < 1
    assert np.abs(fractions - np.linspace(0, 1, len(times))).max() < 0.05
    batch = read_batch(write_input("".join([header, *lines[::-7]])), **options)
    assert batch.event_times.tolist() == times[::-7].tolist()


@pytest.mark.parametrize("name", ["Date", "TX_DATETIME", "trans_date_trans_time", "authTimestamp"])
def test_time_under_another_name_is_read_if_its_zone_is_known(name, write_input):
    path = write_input(format_times(["2026-01-13 21:15"], name))
    assert read_batch(path, time_zone=CHICAGO).event_times[0] == EXPECTED_TIME
    with pytest.raises(InvalidInputError, match=f"{name}.*--time-zone.*--column event_time="):
        read_batch(path)
    assert np.isnan(read_batch(path, column_mapping={"event_time": ""}).event_times[0])


@pytest.mark.parametrize(
    ("cells", "option"),
    [
        ({"timestamp": "2026-01-13 21:15:00"}, "--time-zone"),
        ({"Txn Date": "2026-01-13", "Txn Time": "21:15:00"}, "--time-zone"),
        ({"Txn Timestamp": "1/2/2026 21:15:00Z"}, "--date-order"),
        ({"Txn Timestamp": "260113211500"}, "--time-digits"),
    ],
)
def test_ambiguous_time_under_another_name_is_never_dropped(cells, option, write_input):
    with pytest.raises(InvalidInputError, match=option):
        read_batch(write_input(format_csv([ROW | {"txn_id": 1} | cells])))


@given(
    st.datetimes(datetime(2012, 1, 1), datetime(2060, 1, 1)),
    st.sampled_from(["America/St_Johns", "Europe/Berlin", "UTC", "-03:30"]),
    st.sampled_from(["%Y-%m-%d %H:%M:%S.%f", "%m/%d/%y %I:%M:%S.%f %p", "%d %b %Y %H:%M:%S.%f%z"]),
)
def test_times_agree_with_the_standard_library(naive_time, zone_name, time_format):
    time = naive_time.replace(tzinfo=parse_time_zone(zone_name), fold=0)
    parsed = parse_times(pyarrow.array([time.strftime(time_format)]), time.tzinfo, "mdy")
    assert parsed.times[0] == pytest.approx(time.timestamp(), abs=1e-5, rel=0)


@given(st.lists(st.text("0129-/:.,+ tzpm\n", max_size=24), max_size=20))
def test_any_text_is_a_time_missing_or_an_error(texts):
    parsed = parse_times(pyarrow.array(texts, pyarrow.string()), UTC, None)
    for index, text in enumerate(texts):
        if any(map(str.isdigit, text)):
            assert np.isfinite(parsed.times[index]) != (index in parsed.errors)


@pytest.mark.parametrize(
    ("text", "zone", "expected_hour"),
    [
        ("2026-01-13 21:15:00", CHICAGO, 21),
        ("2026-01-13T21:15:00.5-06:00", None, 3),
        ("1/13/2026 9:15 PM CST", CHICAGO, 21),
        ("1768360500", None, 3),
        ("1768360500", CHICAGO, 21),
        ("2026-01-14T03:15:00Z", CHICAGO, 21),
        ("2026-01-13", CHICAGO, None),
    ],
)
def test_absent_hour_column_is_derived_from_the_time(text, zone, expected_hour, write_input):
    fields = tuple(field for field in BENCHMARK_FEATURES.fields if field.name == "hour")
    spec = FeatureSpec("is_fraud", fields, version=2)
    path = write_input(format_times([text], "TX_DATETIME"))
    batch = read_file(path, spec, ReadOptions(time_zone=zone)).batch
    expected = RowEncoder(spec).encode_rows([{"hour": expected_hour}], None)
    assert batch.indexes.tolist() == expected.indexes.tolist()


@pytest.mark.parametrize("date", ["2026-01-13", "20260113", "1/13/2026"])
@pytest.mark.parametrize("time", ["21:15", "9:15:00 PM", "211500", "2026-01-13T21:15:00-06:00"])
def test_date_and_time_columns_are_joined(date, time, write_input):
    path = write_input(format_csv([ROW | {"txn_id": 1, "Txn Time": time, "Txn Date": date}]))
    assert read_batch(path, time_zone=CHICAGO).event_times[0] == EXPECTED_TIME


@pytest.mark.parametrize("row_index", [0, 1, -1])
def test_no_row_decides_whether_the_hour_of_another_is_derived(row_index, write_input):
    fields = tuple(field for field in BENCHMARK_FEATURES.fields if field.name == "hour")
    spec = FeatureSpec("is_fraud", fields, version=2)
    rows = [{"event_time": 1768360500, "is_fraud": 0}] * 100_000  # several chunks
    rows[row_index] = rows[row_index] | {"hour": 3}
    with pytest.raises(InvalidInputError, match="has a time but no 'hour'"):
        read_file(write_input(format_json_lines(rows)), spec, ReadOptions())
