"""Columns that would silently give every row a wrong sign, hour or year are refused."""

from datetime import UTC, datetime, timedelta

import pytest

from meshwell.features import FeatureSpec, Field, InvalidInputError
from meshwell.importer import ReadOptions, read_file
from tests.features.samples import format_csv
from tests.importer.test_time_spellings import FORMATS, SPEC

AMOUNT_SPEC = FeatureSpec(
    "is_fraud", (Field(("amount",), edges=(9.0,), format="amount"),), version=2
)
MIDNIGHTS = [datetime(2026, 3, day) for day in range(13, 23)]


def read_times(write_input, times, format_rows=format_csv, **options):
    rows = [{"transaction_id": i + 1, "event_time": x, "is_fraud": 0} for i, x in enumerate(times)]
    path = write_input(format_rows(rows))
    return read_file(path, SPEC, ReadOptions(time_zone=UTC, **options)).batch


@pytest.mark.parametrize("name", ["Transaction Type", "Payment DR/CR", "DR/CR"])
@pytest.mark.parametrize("words", [("Purchase", "Credit"), ("Dr.", "Cr."), ("SALE", "REFUND")])
def test_positive_refund_is_refused_and_a_negative_one_is_read(write_input, name, words):
    def read_rows(amount):
        rows = [{"amount": 5, name: words[0], "is_fraud": 0}] * 9
        path = write_input(format_csv([*rows, {"amount": amount, name: words[1], "is_fraud": 0}]))
        return read_file(path, AMOUNT_SPEC, ReadOptions()).batch

    assert read_rows(-5).row_count == 10
    with pytest.raises(InvalidInputError, match="as a credit"):
        read_rows(5)


@pytest.mark.parametrize("format_rows", FORMATS)
@pytest.mark.parametrize("time_format", ["%F %T", "%FT%T.000Z", "%m/%d/%Y %I:%M %p"])
def test_midnights_are_refused_and_the_advice_reads_dates(write_input, format_rows, time_format):
    times = [time.strftime(time_format) for time in MIDNIGHTS]
    with pytest.raises(InvalidInputError, match="--column hour= --time-resolution day"):
        read_times(write_input, times, format_rows)
    options = {"column_mapping": {"hour": ""}, "time_resolution_s": 86_400}
    actual = read_times(write_input, times, format_rows, **options)
    expected = read_times(write_input, [time.date() for time in MIDNIGHTS])
    assert actual.indexes.tolist() == expected.indexes.tolist()
    assert actual.event_times.tolist() == expected.event_times.tolist()
    assert read_times(write_input, [*times, "2026-03-01 10:00:00"], format_rows).row_count == 11


def test_only_the_first_midnights_decide_and_can_be_declared_exact(write_input):
    times = [str(MIDNIGHTS[0])] * 100_000
    assert read_times(write_input, ["2026-03-01 10:00:00", *times]).row_count == 100_001
    with pytest.raises(InvalidInputError, match="--column hour='event_time'"):
        read_times(write_input, times[:50])
    assert (
        read_times(write_input, times[:50], column_mapping={"hour": "event_time"}).row_count == 50
    )


def test_day_of_year_stamps_are_not_read_as_unix_times(write_input, monkeypatch):
    monkeypatch.setattr("time.time", MIDNIGHTS[-1].timestamp)
    times = [f"{MIDNIGHTS[0] + timedelta(seconds=9_001 * i):%Y%j%H%M%S}" for i in range(50)]
    with pytest.raises(InvalidInputError, match="over a year ahead"):
        read_times(write_input, times)
    assert read_times(write_input, times, time_digits="unix").row_count == 50
