"""A dispute file that is saved with coarser times still withdraws the reports that it marks."""

from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from meshwell.features import concatenate_batches
from meshwell.features.transactions import spread_times
from meshwell.importer import ReadOptions
from meshwell.importer.report_statements import find_fraud_ids, read_statements
from tests.features.samples import format_csv


def read_disputes(write_input, time_format, retracted_ids=(), delay_days=0, resolution_s=0):
    start = datetime(2026, 3, 1, tzinfo=UTC) + timedelta(delay_days)
    rows = [
        {
            "transaction_id": index,
            "reported_at": (start + timedelta(seconds=4_567.89 * index)).strftime(time_format),
            "withdrawn": "yes" if index in retracted_ids else "",
        }
        for index in range(1, 101)
    ]
    options = ReadOptions(time_zone=UTC, date_order="mdy", time_resolution_s=resolution_s)
    return read_statements(write_input(format_csv(rows)), options)


@pytest.mark.parametrize(
    "time_format", ["%FT%TZ", "%FT%R+00:00", "%m/%d/%Y %I:%M %p", "%F %R", "%F %R:00", "%F"]
)
def test_retraction_follows_its_report_and_precedes_a_later_one(write_input, time_format):
    reports = read_disputes(write_input, "%FT%T.%fZ")
    edited = read_disputes(write_input, time_format, retracted_ids=range(1, 51))
    reopened = read_disputes(write_input, "%FT%TZ", delay_days=1)
    ids = reports.id_hashes.tolist()
    assert find_fraud_ids(concatenate_batches([reports, edited])) == set(ids[50:])
    assert find_fraud_ids(concatenate_batches([reports, edited, reopened])) == set(ids)
    assert np.abs(edited.event_times - reports.event_times).max() < 86_400


@pytest.mark.parametrize("resolution_s", [60, 3_600, 86_400])
def test_declared_resolution_moves_no_exact_report_time(write_input, resolution_s):
    exact, declared = (
        read_disputes(write_input, "%FT%T.%fZ", resolution_s=x) for x in (0, resolution_s)
    )
    assert declared.event_times.tolist() == exact.event_times.tolist()


@pytest.mark.parametrize("resolution_s", [60, 3_600, 86_400])
def test_retraction_follows_a_report_that_0_4_0_has_spread(write_input, resolution_s):
    reports = read_disputes(write_input, "%FT%T.%fZ")
    reports.event_times = spread_times(reports.event_times, reports.id_hashes, resolution_s)
    retractions = read_disputes(write_input, "%FT%T.%fZ", range(1, 101), resolution_s=resolution_s)
    assert find_fraud_ids(concatenate_batches([reports, retractions])) == set()


@pytest.mark.parametrize(
    "min_count",
    [90, pytest.param(100, marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)
def test_report_follows_an_exact_retraction_of_23_hours_ago(write_input, min_count):
    retractions = read_disputes(write_input, "%FT%T.%fZ", range(1, 101), resolution_s=86_400)
    reports = read_disputes(write_input, "%FT%T.%fZ", delay_days=23 / 24, resolution_s=86_400)
    assert len(find_fraud_ids(concatenate_batches([retractions, reports]))) >= min_count


@pytest.mark.parametrize("offset", ["Z", "-06:00", "+05:45"])
def test_declared_resolution_spreads_truncated_report_times(write_input, offset):
    midnights, spread = (
        read_disputes(write_input, f"%FT00:00:00{offset}", resolution_s=x) for x in (0, 86_400)
    )
    fractions = (spread.event_times - midnights.event_times) / 86_400
    assert 0 <= fractions.min() < 0.1 and 0.9 < fractions.max() < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a date is spread over its whole day")
def test_exact_retraction_follows_its_report_that_had_only_a_date(write_input):
    reports = read_disputes(write_input, "%F")
    retractions = read_disputes(write_input, "%FT%TZ", retracted_ids=range(1, 101))
    assert find_fraud_ids(concatenate_batches([reports, retractions])) == set()
