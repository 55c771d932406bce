"""A dispute file that is saved with coarser times still withdraws the reports that it marks."""

from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from meshwell.features import EncodedBatch, InvalidInputError, concatenate_batches
from meshwell.features.transactions import spread_times
from meshwell.importer import ReadOptions
from meshwell.importer.report_statements import find_fraud_ids, read_statements
from meshwell.local_model import LocalModel
from meshwell.local_model.sample import find_frauds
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
def test_exact_retraction_under_a_declared_resolution_is_refused(write_input, resolution_s):
    with pytest.raises(InvalidInputError, match=r"line 2.*finer than --time-resolution"):
        read_disputes(write_input, "%FT%T.%fZ", range(1, 101), resolution_s=resolution_s)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/coarse-retractions.md")
@pytest.mark.parametrize("resolution_s", [60, 3_600, 86_400])
def test_retraction_follows_a_report_that_0_4_0_has_spread(write_input, resolution_s):
    reports = read_disputes(write_input, "%FT%T.%fZ")
    reports.event_times = spread_times(reports.event_times, reports.id_hashes, resolution_s)
    retractions = read_disputes(write_input, "%FT%T.%fZ", range(1, 101))
    assert find_fraud_ids(concatenate_batches([reports, retractions])) == set()


def test_report_follows_an_exact_retraction_of_23_hours_ago(write_input):
    retractions = read_disputes(write_input, "%FT%T.%fZ", range(1, 101))
    reports = read_disputes(write_input, "%FT%T.%fZ", delay_days=23 / 24, resolution_s=86_400)
    assert len(find_fraud_ids(concatenate_batches([retractions, reports]))) == 100


@pytest.mark.parametrize("offset", ["Z", "-06:00", "+05:45"])
def test_declared_resolution_spreads_truncated_report_times(write_input, offset):
    midnights, spread = (
        read_disputes(write_input, f"%FT00:00:00{offset}", resolution_s=x) for x in (0, 86_400)
    )
    fractions = (spread.event_times - midnights.event_times) / 86_400
    assert 0 <= fractions.min() < 0.1 and 0.9 < fractions.max() < 1


def count_frauds(*batches):
    """Return the frauds that stand in a local model."""
    model = LocalModel(np.zeros(2, np.float32), [1, 1], 0.01)
    for batch in batches:
        indexes, times = np.tile(np.uint16([0, 1]), (100, 1)), np.full(100, 1.77e9)
        model.learn_rows(
            EncodedBatch(indexes, batch.labels, batch.id_hashes, batch.event_times, times)
        )
    model.refit_model(np.zeros(2, np.float32))
    return find_frauds(model._sample["code"]).sum()


TIME_FORMATS = ["%FT%T.%fZ", "%FT%TZ", "%F %R", "%F"]


@pytest.mark.parametrize("retraction_format", TIME_FORMATS)
@pytest.mark.parametrize("report_format", TIME_FORMATS)
def test_statements_keep_their_order_at_any_two_resolutions(
    write_input, report_format, retraction_format
):
    reports = read_disputes(write_input, report_format)
    retractions = read_disputes(write_input, retraction_format, retracted_ids=range(1, 101))
    assert find_fraud_ids(concatenate_batches([reports, retractions])) == set()
    reopened = read_disputes(write_input, report_format, delay_days=1)
    assert len(find_fraud_ids(concatenate_batches([reports, retractions, reopened]))) == 100
    assert count_frauds(reports, retractions) == count_frauds(retractions, reports) == 0
    assert count_frauds(reopened, retractions, reports) == 100
