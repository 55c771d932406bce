"""A file with several readings of a time gives the right one, or names the ambiguity."""

from datetime import UTC, datetime, timedelta
from itertools import product

import pytest

from meshwell.features import InvalidInputError, RowKind
from meshwell.importer import ReadOptions, read_file
from tests.features.samples import format_csv
from tests.importer.support import format_parquet
from tests.importer.test_time_spellings import CHICAGO, FORMATS, ROW, SPEC

TIMES = [datetime(2026, 3, day, hour, 15, tzinfo=CHICAGO) for day in (1, 15) for hour in (0, 9, 19)]
EXPECTED = [time.timestamp() for time in TIMES]
# The columns that have the transaction's time, with their formats.
SOURCES = [
    {"Transaction Date": "%F", "Transaction Time": "%T"},
    {"Txn Date": "%F", "Time": "%T"},
    {"Date": "%F", "Time": "%T"},
    {"Transaction Date": "%F %T"},
    {"Date": "%F %T"},
    {"txn_time": "%FT%T%z"},
    {"authorized_at": "%F %T"},
    {"trans_date_trans_time": "%F %T"},
]


@pytest.fixture
def read_times(write_input):
    def read_rows(rows, format_rows=format_csv, kind=RowKind.LABELLED, **options):
        path = write_input(format_rows([ROW | row for row in rows]))
        options = ReadOptions(**{"time_zone": CHICAGO} | options)
        return read_file(path, SPEC, options, kind).batch.event_times.tolist()

    return read_rows


def format_columns(source, time):
    return {name: time.strftime(time_format) for name, time_format in source.items()}


@pytest.mark.parametrize("source", SOURCES, ids="+".join)
@pytest.mark.parametrize("other_name", ["Timestamp", "DateTime", "event_timestamp"])
def test_load_time_never_replaces_the_transaction_time(source, other_name, read_times):
    for delay_h in (0, 1, 7, 100):
        load_times = (time.astimezone(UTC) + timedelta(hours=delay_h) for time in TIMES)
        rows = [format_columns(source, x) | {other_name: next(load_times)} for x in TIMES]
        try:
            assert read_times(rows) == EXPECTED
        except InvalidInputError as error:
            assert delay_h and other_name in str(error) and "--column" in str(error)
            mapping = {"event_time": "+".join([*source, ""][:2])}
            assert read_times(rows, column_mapping=mapping) == EXPECTED


def test_mapped_column_is_not_compared_with_a_load_time(read_times):
    rows = [{"Date": f"{x:%F %T}", "Timestamp": "2026-04-01 02:00:00"} for x in TIMES]
    assert read_times(rows, column_mapping={"event_time": "Date"}) == EXPECTED


def test_two_report_times_must_agree(read_times):
    row = {"is_fraud": 1, "hour": 1, "Dispute Date": "2026-03-01", "Report Date": "2026-04-01"}
    with pytest.raises(InvalidInputError, match=r"'Report Date' and 'Dispute Date'.*reported_at="):
        read_times([row], kind=RowKind.FRAUD_REPORTS)
    assert read_times([row | {"Report Date": "2026-03-01"}], kind=RowKind.FRAUD_REPORTS)


@pytest.mark.parametrize("names", [("transaction_date", "transaction_time"), ("Txn Date", "Time")])
@pytest.mark.parametrize("format_rows", FORMATS)
def test_date_column_does_not_move_a_complete_time(names, format_rows, read_times):
    for date_zone, time_zone in product([CHICAGO, UTC], repeat=2):
        cells = [(f"{x.astimezone(date_zone):%F}", str(x.astimezone(time_zone))) for x in TIMES]
        rows = [dict(zip(names, row, strict=True)) for row in cells]
        assert read_times(rows, format_rows) == EXPECTED


@pytest.mark.parametrize("format_rows", [format_csv, format_parquet])
def test_local_midnight_in_utc_is_joined_with_the_time_of_day(format_rows, read_times):
    rows = [
        {"Txn Date": x.replace(hour=0, minute=0).astimezone(UTC), "Txn Time": f"{x:%T}"}
        for x in TIMES
    ]
    assert read_times(rows, format_rows) == EXPECTED
    with pytest.raises(InvalidInputError, match="'Txn Date' and 'Txn Time'"):
        read_times(rows, format_rows, time_zone=None)


@pytest.mark.parametrize("name", ["Txn Date", "Timestamp"])
@pytest.mark.parametrize("zone", [CHICAGO, UTC])
def test_time_of_day_may_repeat_a_complete_time(name, zone, read_times):
    assert (
        read_times([{name: x.astimezone(zone), "Txn Time": f"{x:%R}"} for x in TIMES]) == EXPECTED
    )


@pytest.mark.parametrize(
    ("order", "date_format"),
    [("ymd", "%y-%b-%d"), ("ymd", "%y %B %d"), ("dmy", "%d-%b-%y"), ("mdy", "%b-%d-%y")],
)
def test_date_with_a_month_name_follows_the_order(order, date_format, read_times):
    rows = [{"event_time": time.strftime(f"{date_format} %R")} for time in TIMES]
    assert read_times(rows, date_order=order) == EXPECTED
    if order == "ymd":
        with pytest.raises(InvalidInputError, match="--date-order dmy or ymd"):
            read_times(rows)
    else:
        assert read_times(rows) == EXPECTED


@pytest.mark.parametrize("order", [None, "mdy"])
def test_date_without_its_leading_zero_is_no_day_number(order, read_times):
    rows = [{"Date": int(f"{x:%m%d%y}"), "Time": f"{x:%T}"} for x in TIMES]
    for variant in (rows, [{"event_time": row["Date"]} for row in rows]):
        with pytest.raises(InvalidInputError, match=r"ambiguous digits.*MMDDYY"):
            read_times(variant, date_order=order)
    assert read_times(rows, date_order=order, time_digits="MMDDYY") == EXPECTED
    expected = datetime(2013, 9, 9, 9, 15, tzinfo=CHICAGO).timestamp()
    assert read_times([{"Date": 41526, "Time": "9:15"}], time_digits="days") == [expected]


@pytest.mark.parametrize("row_count", [1, 5, 31])
def test_few_recent_date_stamps_are_not_unix_time(row_count, read_times, monkeypatch):
    now_s = datetime(2027, 1, 19, tzinfo=UTC).timestamp()
    monkeypatch.setattr("time.time", lambda: now_s)
    stamps = [1801270900 + minute for minute in range(row_count)]
    with pytest.raises(InvalidInputError, match=r"ambiguous digits.*DDMMYYhhmm"):
        read_times([{"event_time": stamp} for stamp in stamps])
    now_s = stamps[-1] + 60  # A live feed in Unix time.
    assert read_times([{"event_time": stamp} for stamp in stamps]) == stamps


@pytest.mark.parametrize("source", [{"Date": "%F", "Time": "%I:%M"}, {"event_time": "%F %I:%M"}])
def test_am_or_pm_in_its_own_column_is_not_ignored(source, read_times):
    with pytest.raises(InvalidInputError, match=r"'AM/PM'.*24-hour"):
        read_times([format_columns(source | {"AM/PM": "%p"}, time) for time in TIMES])
    source = {name: text.replace("%I", "%H") for name, text in source.items()} | {"AM/PM": "%p"}
    assert read_times([format_columns(source, time) for time in TIMES]) == EXPECTED


@pytest.mark.parametrize("words", [("AM", "PM"), ("A", "P"), ("a. m.", "p. m.")])
@pytest.mark.parametrize("source", [{"Date": "%F", "Time": "%I.%M.%S"}, {"Date": "%F-%I.%M.%S"}])
def test_am_or_pm_column_is_refused_in_every_spelling(source, words, read_times):
    rows = [format_columns(source, time) | {"AM/PM": words[time.hour // 12]} for time in TIMES]
    with pytest.raises(InvalidInputError, match="has the AM or PM"):
        read_times(rows)


@pytest.mark.parametrize("time_format", ["%Y%m%d%I%M%S", "%F %I:%M:%S UTC"])
def test_am_or_pm_column_is_refused_beside_digits_or_a_zone(time_format, read_times):
    rows = [format_columns({"event_time": time_format, "AM/PM": "%p"}, time) for time in TIMES]
    with pytest.raises(InvalidInputError, match="has the AM or PM"):
        read_times(rows)


@pytest.mark.parametrize("status", ["A", "P"])
def test_status_letters_are_not_am_or_pm(status, read_times):
    rows = [format_columns({"Date": "%F %T"}, time) | {"Status": status} for time in TIMES]
    assert read_times(rows) == EXPECTED


@pytest.mark.parametrize("name", ["Half", "Status"])
def test_letters_beside_a_12_hour_clock_are_refused_under_any_name(name, read_times):
    rows = [format_columns({"Date": "%F %I:%M:%S"}, x) | {name: "AP"[x.hour // 12]} for x in TIMES]
    with pytest.raises(InvalidInputError, match=f"has the AM or PM.*--ignore-column '{name}'"):
        read_times(rows)
    assert len(read_times(rows, ignored_columns=[name])) == len(TIMES)


@pytest.mark.parametrize("name", ["Txn Tm", "c7"])
@pytest.mark.parametrize("time_format", ["%H%M%S", "%-H%M%S", "%T", "%I:%M:%S %p"])
def test_time_of_day_under_an_unknown_name_is_refused(name, time_format, read_times):
    rows = [format_columns({"Txn Date": "%Y%m%d", name: time_format}, time) for time in TIMES]
    with pytest.raises(InvalidInputError, match=f"--column 'event_time=Txn Date\\+{name}'"):
        read_times(rows)
    assert read_times(rows, column_mapping={"event_time": f"Txn Date+{name}"}) == EXPECTED
    assert len(read_times(rows, column_mapping={"event_time": "Txn Date+"})) == len(TIMES)


def test_mapped_date_is_joined_with_its_time_of_day_and_not_a_load_time(read_times):
    source = {"Txn Date": "%F", "Time": "%T", "Timestamp": "%F 23:30:00"}
    rows = [format_columns(source, time) for time in TIMES]
    assert read_times(rows, column_mapping={"event_time": "Txn Date"}) == EXPECTED


@pytest.mark.parametrize(
    "format_time",
    [
        lambda x: x.astimezone(UTC),
        lambda x: int(x.timestamp()),
        lambda x: int(x.timestamp()) * 1_000,
        "{:%Y%m%d%H%M%S}".format,
    ],
)
def test_timestamp_beside_a_time_of_day_is_never_a_date(format_time, read_times):
    times = [TIMES[0].replace(hour=hour, minute=0) for hour in range(24)]
    for clock_format in ("%T", ""):
        rows = [{"timestamp": format_time(x), "txn_time": x.strftime(clock_format)} for x in times]
        assert read_times(rows) == [time.timestamp() for time in times]


@pytest.mark.parametrize("source", [SOURCES[0], {"txn_datetime": "%F %T"}], ids="+".join)
def test_instant_replaces_a_local_time_without_a_zone_only_if_they_agree(source, read_times):
    rows = [format_columns(source, x) | {"timestamp": x.astimezone(UTC)} for x in TIMES]
    assert read_times(rows, time_zone=None) == EXPECTED
    with pytest.raises(InvalidInputError, match="'timestamp' disagree"):
        read_times([row | {"timestamp": TIMES[-1]} for row in rows], time_zone=None)
