"""Feeds whose first transactions have no time."""

import numpy as np
import pytest

from meshwell.local_model import LocalModel
from tests.local_model.member import Member, remove_labels, remove_times
from tests.local_model.support import OFFSETS, SIZES, create_prior
from tests.local_model.test_mixed_feeds import create_quarter


@pytest.mark.parametrize("has_older_reports", [False, True])
@pytest.mark.parametrize("timed_start", [68_000, 70_000])
def test_older_reports_do_not_count_for_an_untimed_start(timed_start, has_older_reports):
    rows, reports = create_quarter()
    if not has_older_reports:
        reports = reports.select_rows(reports.transaction_times >= rows.transaction_times[60_000])
    untimed_rows = remove_times(remove_labels(rows.select_rows(slice(60_000, timed_start))))
    timed_rows = remove_labels(rows.select_rows(slice(timed_start, None)))
    base_rate = 2 * rows.labels.mean()
    member = Member(create_prior(base_rate))
    member.model = LocalModel(member.snapshot, SIZES, base_rate)
    member.send_rows(untimed_rows, timed_rows, remove_times(reports))
    assert member.measure_quality().level < 1.3


@pytest.mark.parametrize("has_times", [False, True])
def test_untimed_history_without_a_column_keeps_the_level(has_times):
    rows, reports = create_quarter()
    old_rows = remove_labels(rows.select_rows(np.arange(60_000)))
    old_rows.indexes[:, 1] = OFFSETS[1]  # This stands for the missing value.
    new_rows = remove_labels(rows.select_rows(slice(60_000, None)))
    old_rows = old_rows if has_times else remove_times(old_rows)
    member = Member().send_rows(old_rows, new_rows, reports)
    assert member.measure_quality().level < 1.5
