"""The reports cover products whose transactions were sent for only a part of the period."""

import numpy as np
import pytest
from scipy.special import expit

from meshwell.local_model.sample import LABELLED_FRAUD, RESTATED
from tests.local_model.irregular_feeds import create_join
from tests.local_model.member import (
    NOW_S,
    ROW_COUNT,
    Member,
    MemberWithoutJoin,
    create_history,
    remove_labels,
    remove_times,
)
from tests.local_model.support import SIZES, START_S, create_reports
from tests.local_model.test_mixed_feeds import check_quality, create_late_reports, create_quarter
from tests.local_model.test_ordinary_feeds import (
    REPORTS,
    ROWS,
    TRANSACTIONS,
    round_times,
    select_period,
)

SHARES = np.arange(ROW_COUNT) / ROW_COUNT
SENT_ROWS = {
    "never": SHARES < 0,
    "stopped": SHARES < 0.08,
    "interrupted": (SHARES < 0.1) | (SHARES > 0.95),
    "new": SHARES > 0.99,
}


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def send_products(member, value_count, period, id_offset=0):
    rows, reports = create_quarter()
    reports.id_hashes += np.uint64(id_offset)
    is_sent = (rows.indexes[:, 1] > value_count) | SENT_ROWS[period]
    return member.send_rows(remove_labels(rows).select_rows(is_sent), reports)


def reload_as_version_3(member):
    member.model._sample["flags"] &= RESTATED | LABELLED_FRAUD
    return member.upgrade_model(3)


@pytest.mark.parametrize("value_count", [1, 5])
@pytest.mark.parametrize("period", SENT_ROWS)
def test_ids_show_the_absence(value_count, period):
    check_quality(send_products(Member(), value_count, period), 0.5)


@pytest.mark.parametrize("value_count", [1, 5])
@pytest.mark.parametrize("period", SENT_ROWS)
def test_ids_show_the_absence_for_reports_that_arrive_after_an_upgrade(value_count, period):
    member = Member()
    member.join = create_join(len(SIZES), NOW_S)
    check_quality(send_products(member, value_count, period), 0.5)


@pytest.mark.parametrize("value_count", [1, 5])
@pytest.mark.parametrize("period", SENT_ROWS)
def test_controls_show_the_absence_in_an_upgrade_from_0_4_0(value_count, period):
    member = send_products(MemberWithoutJoin(), value_count, period)
    check_quality(reload_as_version_3(member), 0.5)


@pytest.mark.parametrize("value_count", [1, 5])
@pytest.mark.parametrize("period", SENT_ROWS)
def test_controls_show_the_absence_in_an_upgrade_with_other_ids(value_count, period, request):
    if (value_count, period) == (5, "new"):
        request.applymarker(mark_open_bug("it looks like a newly filled column"))
    member = send_products(MemberWithoutJoin(), value_count, period, id_offset=1)
    check_quality(member.upgrade_model(), 0.5)


@pytest.mark.parametrize("value_count", [1, 5])
@pytest.mark.parametrize("period", SENT_ROWS)
def test_reports_under_other_ids_wait_and_the_right_ids_count(value_count, period):
    _, reports = create_quarter()
    member = send_products(Member(), value_count, period, id_offset=1)
    assert member.join.unmatched_id_count == reports.row_count
    assert member.model.get_losses() is None
    check_quality(member.send_rows(reports), 0.5)


@pytest.mark.parametrize("member_type", [Member, MemberWithoutJoin])
@pytest.mark.parametrize("period", SENT_ROWS)
def test_reports_count_once_their_transactions_come(period, member_type):
    rows, reports = create_quarter()
    member = send_products(member_type(), 5, period)
    if member_type is MemberWithoutJoin:
        member = member.upgrade_model()
        member.load_state(member.model.encode_state())
    expected = Member().send_rows(remove_labels(rows), reports).measure_quality()
    assert member.send_rows(remove_labels(rows)).measure_quality() == pytest.approx(expected, 0.02)
    assert member.join.unmatched_id_count == 0


@pytest.mark.parametrize("start_share", [0.5, 0.8])
@pytest.mark.parametrize("absent", ["product", "recent-rows"])
def test_reports_from_before_the_transactions_change_no_score(absent, start_share):
    rows = create_history(3 * ROW_COUNT, START_S - 2 * ROW_COUNT)
    shares = np.linspace(0, 1, rows.row_count)
    is_sent = rows.indexes[:, 1] > 3
    if absent == "recent-rows":
        is_sent = (shares < (1 + start_share) / 2) | (np.arange(rows.row_count) % 4 == 0)
    transactions = remove_labels(rows).select_rows(is_sent & (shares > start_share))
    level, expected = (
        Member().send_rows(transactions, create_reports(item, 600)).measure_quality().level
        for item in (rows, rows.select_rows(shares > start_share))
    )
    assert level == pytest.approx(expected, rel=0.15)


@pytest.mark.parametrize("change_times", [round_times, remove_times])
def test_values_of_a_periodic_field_are_not_absent(change_times):
    rows = select_period(ROWS, 0, 1)
    rows.indexes[:, 1] = 1 + np.arange(ROW_COUNT) // 4_000 % 10
    member = Member().send_rows(remove_labels(rows), change_times(create_reports(rows, 600)))
    assert member.measure_quality().level == pytest.approx(1, abs=0.3)


@pytest.mark.parametrize(
    "history",
    [
        "current",
        pytest.param(
            "upgraded",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="0.4.0 stored no joins"
            ),
        ),
        "upgraded-and-resent",
    ],
)
def test_retired_value_that_only_frauds_still_have_is_not_absent(history):
    rows = select_period(ROWS, 0, 1)
    rows.indexes[ROW_COUNT // 2 :, 1] = rows.indexes[ROW_COUNT // 2 :, 1].clip(2)
    frauds = slice(ROW_COUNT // 2, None, 400)
    rows.indexes[frauds, 1] = rows.labels[frauds] = 1
    member = Member() if history == "current" else MemberWithoutJoin()
    member.send_rows(remove_labels(rows), create_reports(rows, 600))
    if history != "current":
        member = reload_as_version_3(member)
    if history == "upgraded-and-resent":
        member.send_rows(remove_labels(rows))
    rate = rows.labels[rows.indexes[:, 1] == 1].mean()
    assert expit(member.compute_logits(rows.indexes[frauds])).mean() > rate / 2


@pytest.mark.parametrize("periods", [[(0.7, 1)], [(0, 0.3)], [(0, 0.15), (0.85, 1)]])
def test_reports_count_in_the_period_of_the_transactions(periods):
    batches = (select_period(TRANSACTIONS, *period) for period in periods)
    assert Member().send_rows(*batches, REPORTS).measure_quality().gain_share > 0.3


@pytest.mark.parametrize(
    "periods",
    [
        [(0.7, 1)],
        [(0, 0.3)],
        pytest.param([(0, 0.15), (0.85, 1)], marks=mark_open_bug("most reports are in the gap")),
    ],
)
def test_reports_under_other_ids_keep_their_period_after_an_upgrade(periods):
    reports = select_period(REPORTS, 0, 1)
    reports.id_hashes += np.uint64(1)
    batches = (select_period(TRANSACTIONS, *period) for period in periods)
    member = MemberWithoutJoin().send_rows(*batches, reports)
    assert member.upgrade_model().measure_quality().gain_share > 0.3


@pytest.mark.parametrize("step", [3, 50, 2_000])
def test_rows_without_times_do_not_let_older_reports_under_other_ids_erase_the_others(step):
    reports, rows = select_period(REPORTS, 0, 1), select_period(TRANSACTIONS, 0.7, 1)
    reports.id_hashes += np.uint64(1)
    is_timed = np.arange(rows.row_count) % step > 0
    batches = rows.select_rows(is_timed), remove_times(rows.select_rows(~is_timed))
    assert (
        MemberWithoutJoin()
        .send_rows(*batches, reports)
        .upgrade_model()
        .measure_quality()
        .gain_share
        > 0.3
    )


def test_files_without_times_and_ids_are_no_gap_after_an_upgrade():
    member = MemberWithoutJoin()
    for index in range(40):
        rows = select_period(TRANSACTIONS, index / 40, (index + 1) / 40)
        rows.id_hashes[:] = 0
        member.send_batch(
            remove_times(rows) if 1 < index < 38 else rows, float(rows.event_times[-1])
        )
    check_quality(member.send_rows(REPORTS).upgrade_model(), 0.5)


@pytest.mark.parametrize("factor", [2, 3])
def test_older_untimed_reports_do_not_go_to_a_product_without_times(factor):
    rows = create_history(factor * ROW_COUNT, START_S - (factor - 1) * ROW_COUNT, seed=3)
    reports = remove_times(create_late_reports(rows, 10_000))
    rows = remove_labels(rows).select_rows(rows.event_times > START_S)
    is_timed = rows.indexes[:, 1] > 3
    batches = rows.select_rows(is_timed), remove_times(rows.select_rows(~is_timed))
    assert 0.5 < Member().send_rows(*batches, reports).measure_quality().level < 1.3


def test_older_reports_do_not_hide_the_absence_of_a_product_under_other_ids():
    rows = create_history(5 * ROW_COUNT, START_S - 4 * ROW_COUNT)
    reports, is_sent = create_reports(rows, 600), rows.indexes[:, 1] > 3
    reports.id_hashes += np.uint64(1)
    transactions = remove_labels(rows).select_rows(is_sent & (rows.event_times > START_S))
    assert (
        MemberWithoutJoin().send_rows(transactions, reports).upgrade_model().measure_quality().level
        < 2
    )
