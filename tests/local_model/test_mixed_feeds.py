"""Feeds whose parts differ in their volume, their times or their coverage."""

import itertools

import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import LabelCode
from meshwell.local_model.sample import JOINED, compute_uniforms
from tests.local_model.member import (
    NOW_S,
    PRIOR,
    PROBES,
    ROW_COUNT,
    TRUTH,
    Member,
    MemberWithoutJoin,
    create_history,
    remove_labels,
    remove_times,
)
from tests.local_model.support import START_S, TERMINAL, change_code, create_reports, create_rows
from tests.local_model.test_ordinary_feeds import (
    DAY_S,
    FRAUDS,
    REPORTS,
    ROWS,
    TRANSACTIONS,
    create_burst,
    select_period,
)


def check_quality(member, min_gain_share=0.65):
    level, gain_share = member.measure_quality()
    assert level == pytest.approx(1, abs=0.3)
    assert gain_share > min_gain_share


def create_late_reports(rows, median_delay_s):
    delays = median_delay_s * np.random.default_rng(0).lognormal(0, 0.8, rows.labels.sum())
    reports = create_reports(rows, delays)
    return reports.select_rows(reports.event_times < rows.transaction_times[-1])


def create_quarter():
    """Return the labelled rows of 90 days, and their reports."""
    rows = select_period(ROWS, 0, 1)
    rows.transaction_times[:] = NOW_S - DAY_S - np.linspace(90 * DAY_S, 0, ROW_COUNT)
    return rows, create_late_reports(rows, 10 * DAY_S)


def send_live_transactions(member):
    """Send 50 times the history's rows, which have no reports yet."""
    rows = remove_labels(create_history(seed=3))
    for index in range(1, 51):
        rows.id_hashes += np.uint64(1)
        rows.transaction_times += ROW_COUNT
        member.model.learn_rows(rows, NOW_S + index * ROW_COUNT)
        if index % 10 == 0:
            member.model.refit_model(PRIOR)
    return member


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize(("end_share", "duration_s"), [(1, 500), (0.6, 500), (0.97, 5_000)])
def test_burst_at_many_terminals_beyond_the_sample_keeps_the_gain(
    end_share, duration_s, has_reports
):
    member, batches = Member(), [ROWS, burst := create_burst(60_000, None, end_share, duration_s)]
    if has_reports:
        batches = [create_reports(burst, 600), REPORTS, TRANSACTIONS, remove_labels(burst)]
    for batch in batches:
        member.send_rows(batch)
    check_quality(member, 0.75)


@pytest.mark.parametrize("lead_s", [3_000, DAY_S, -DAY_S])
@pytest.mark.parametrize("file_counts", [(1, 1), (1, 5), (5, 1), (5, 5)])
def test_frauds_without_times_may_come_apart_from_the_legitimate_rows(file_counts, lead_s):
    files, member = {}, Member()
    for label, count in enumerate(file_counts):
        for index, numbers in enumerate(
            np.array_split(np.flatnonzero(ROWS.labels == label), count)
        ):
            files[NOW_S + 7 * DAY_S * index - label * lead_s] = ROWS.select_rows(numbers)
    for arrival_s in sorted(files):
        member.send_rows(remove_times(files[arrival_s]), arrival_s=arrival_s)
    check_quality(member)


@pytest.mark.parametrize("history", [[ROWS], [TRANSACTIONS, REPORTS]], ids=["labels", "reports"])
def test_unreported_transactions_do_not_evict_the_controls_of_the_history(history):
    check_quality(send_live_transactions(Member().send_rows(*history)))


@pytest.mark.parametrize("history", [[ROWS], [TRANSACTIONS, REPORTS]], ids=["labels", "reports"])
def test_history_with_fewer_sampled_controls_than_frauds_is_not_overfitted(history):
    member = send_live_transactions(Member())
    check_quality(member.send_rows(*history, arrival_s=NOW_S + 50 * ROW_COUNT), 0.3)


@pytest.mark.parametrize("late_posting_count", [0, 5])
def test_first_transactions_with_times_keep_the_reports_of_those_without(late_posting_count):
    is_timed = np.arange(ROW_COUNT) > 0.98 * ROW_COUNT
    is_timed[:late_posting_count] = True
    member = Member().send_rows(remove_times(TRANSACTIONS.select_rows(~is_timed)), REPORTS)
    check_quality(member.send_rows(TRANSACTIONS.select_rows(is_timed)))


@pytest.mark.parametrize(
    "rows", [ROWS, change_code(ROWS, LabelCode.LEGITIMATE)], ids=["final", "default"]
)
def test_reports_with_times_count_for_labelled_rows_without(rows):
    check_quality(Member().send_rows(remove_times(rows)).send_rows(REPORTS))


def test_reports_that_repeat_final_labels_keep_the_level():
    check_quality(Member().send_rows(ROWS).send_rows(create_late_reports(ROWS, 12_000)))


@pytest.mark.parametrize("start_share", [0.5, 0.99, 1])
def test_reports_of_a_product_count_only_from_the_start_of_its_transactions(start_share):
    is_sent = (ROWS.indexes[:, 1] > 3) | (np.arange(ROW_COUNT) >= start_share * ROW_COUNT)
    level = Member().send_rows(TRANSACTIONS.select_rows(is_sent), REPORTS).measure_quality().level
    assert level == pytest.approx(1, abs=0.3)


@pytest.mark.parametrize("step", [50, 500])
def test_late_postings_without_ids_do_not_activate_old_reports(step):
    numbers = np.arange(ROW_COUNT)
    rows = TRANSACTIONS.select_rows((numbers > 0.95 * ROW_COUNT) | (numbers % step == 0))
    rows.id_hashes[:] = 0
    member = Member().send_rows(rows, create_late_reports(ROWS, 10_000))
    assert 0.5 < member.measure_quality().level < 2


def test_untimed_reports_from_before_the_only_transactions_do_not_count():
    reports = change_code(old := select_period(FRAUDS, 0, 0.97), 3, NOW_S - old.transaction_times)
    member = Member().send_rows(select_period(TRANSACTIONS, 0.97, 1), remove_times(reports))
    assert 0.5 < member.measure_quality().level < 2


@pytest.mark.parametrize("have_ids_expired", [False, True])
def test_labels_of_reviewed_transactions_count_alike_in_any_order(have_ids_expired):
    outcomes = ROWS.select_rows((ROWS.labels == 1) | (np.arange(ROW_COUNT) % 30 == 0))
    expected = expit(Member().send_rows(TRANSACTIONS, outcomes).compute_logits())
    first, second = (TRANSACTIONS, outcomes) if have_ids_expired else (outcomes, TRANSACTIONS)
    member = Member().send_rows(first)
    if have_ids_expired:
        member.id_flags.clear()
    np.testing.assert_allclose(expit(member.send_rows(second).compute_logits()), expected, rtol=0.1)


@pytest.mark.parametrize("outage", [(0.33, 0.99), (0.33, 0.8), (0.5, 0.97)])
def test_reports_that_resume_without_a_backfill_keep_the_level(outage):
    reports = create_late_reports(rows := create_history(3 * ROW_COUNT), 10_000)
    shares = (reports.event_times - START_S) / rows.row_count
    reports = reports.select_rows((shares < outage[0]) | (shares > outage[1]))
    check_quality(Member().send_rows(remove_labels(rows), reports, arrival_s=NOW_S + 2 * ROW_COUNT))


@pytest.mark.parametrize("delay_factor", [1, 2])
def test_feed_that_is_younger_than_its_delays_keeps_the_declared_rate(delay_factor):
    rows, arrival_s = create_history(1_000_000), START_S + 1_000_000
    member = Member().send_rows(remove_labels(rows), arrival_s=arrival_s)
    expected = member.measure_quality().level
    member.send_rows(create_late_reports(rows, delay_factor * rows.row_count), arrival_s=arrival_s)
    assert member.measure_quality().level == pytest.approx(expected, rel=0.2)


def test_first_reports_do_not_count_against_late_postings():
    numbers = np.arange(ROW_COUNT)
    is_sent = (numbers > 0.95 * ROW_COUNT) | ((numbers % 400 == 0) & (ROWS.labels == 0))
    reports = select_period(REPORTS.select_rows(np.arange(0, REPORTS.row_count, 12)), 0, 0.95)
    reports = change_code(reports, LabelCode.FRAUD_REPORT, NOW_S - reports.transaction_times)
    member = Member().send_rows(TRANSACTIONS.select_rows(is_sent), reports)
    assert 0.5 < member.measure_quality().level < 2


@pytest.mark.parametrize("start_share", [0.9, 0.97])
def test_column_that_both_feeds_begin_to_fill_keeps_the_level(start_share):
    batches = select_period(TRANSACTIONS, 0, 1), create_late_reports(ROWS, 20_000)
    for rows in batches:
        is_blank = rows.event_times < START_S + start_share * ROW_COUNT
        rows.indexes[:, 1] = np.where(is_blank, 1, rows.indexes[:, 1].clip(2))
    assert 0.5 < Member().send_rows(*batches).measure_quality().level < 2


@pytest.mark.parametrize(
    ("terminal_count", "duration_s"),
    [(5, 500), (50, 500), (150, 500), (150, 5_000), (150, 15_000)],
)
def test_simultaneous_floods_keep_the_level_of_other_terminals(terminal_count, duration_s):
    burst = create_burst(8_000, duration_s=duration_s)
    terminals = np.setdiff1d(ROWS.indexes[:, -1], PROBES[:, -1])[:terminal_count]
    burst.indexes[:, -1] = np.resize(terminals, burst.row_count)
    check_quality(Member().send_rows(ROWS, burst))


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize("duration_s", [500, 5_000])
@pytest.mark.parametrize("fraud_count", [2_000, 3_500])
def test_campaign_of_small_floods_raises_only_its_terminals(fraud_count, duration_s, has_reports):
    batches = [ROWS, burst := create_burst(fraud_count, duration_s=duration_s)]
    terminals = np.setdiff1d(ROWS.indexes[:, -1], PROBES[:, -1])[:150]
    burst.indexes[:, -1] = np.resize(terminals, fraud_count)
    if has_reports:
        batches = [TRANSACTIONS, REPORTS, remove_labels(burst), create_reports(burst, 600)]
    check_quality(member := Member().send_rows(*batches))
    assert expit(member.compute_logits(burst.indexes)).mean() > 0.5


@pytest.mark.parametrize("spread_s", [0, 3_600, DAY_S])
@pytest.mark.parametrize("interval_s", [14 * DAY_S, 30 * DAY_S, 90 * DAY_S])
def test_reports_that_are_dated_by_their_list_keep_the_level(interval_s, spread_s):
    (rows, reports), end_s = create_quarter(), NOW_S - DAY_S
    reports.event_times = end_s - (end_s - reports.event_times) // interval_s * interval_s
    reports.event_times += np.random.default_rng(0).uniform(0, spread_s, reports.row_count)
    check_quality(Member().send_rows(remove_labels(rows), reports))


def test_too_many_reports_without_any_transaction_keep_the_declared_rate():
    reports = create_reports(create_burst(2_000, duration_s=ROW_COUNT), 600)
    expected = Member().measure_quality().level
    level = Member().send_rows(TRANSACTIONS, reports).measure_quality().level
    assert level == pytest.approx(expected, rel=0.02)


def test_reports_count_above_three_times_the_declared_rate():
    rows = create_rows(
        np.random.default_rng(0), TRUTH + np.float32(np.log(6)) * (PRIOR != 0), ROW_COUNT
    )
    member = Member().send_rows(create_reports(rows, 600), remove_labels(rows))
    assert member.measure_quality().level > 6 / 2


def test_reports_under_other_ids_count_beside_a_flood_after_an_upgrade():
    flood = create_burst(3_000, TERMINAL)
    batches = select_period(REPORTS, 0, 1), create_reports(flood, 600)
    for reports in batches:
        reports.id_hashes += np.uint64(1)
    member = MemberWithoutJoin().send_rows(TRANSACTIONS, remove_labels(flood), *batches)
    check_quality(member := member.upgrade_model())
    assert member.measure_terminal_factor() > 20


def test_reports_that_repeat_current_labels_keep_the_level():
    rows, reports = select_period(ROWS, 0, 1), create_late_reports(ROWS, 50_000)
    rows.labels &= np.isin(rows.id_hashes, reports.id_hashes)
    expected = Member().send_rows(TRANSACTIONS, reports).measure_quality()
    assert Member().send_rows(rows, reports).measure_quality() == pytest.approx(expected, rel=0.05)


def test_reports_of_unsent_transactions_do_not_add_to_labelled_rows_without_times():
    reports = create_reports(create_history(2 * ROW_COUNT, START_S - 2 * ROW_COUNT, seed=6), 600)
    check_quality(Member().send_rows(remove_times(ROWS), reports))


def test_young_feed_refutes_a_declared_rate_that_is_far_too_high():
    snapshot = PRIOR + np.float32(np.log(6)) * (PRIOR != 0)
    member = Member(snapshot).send_rows(TRANSACTIONS, create_late_reports(ROWS, 0.7 * ROW_COUNT))
    assert member.measure_quality().level < 2


def test_history_without_ids_is_no_gap_before_a_denser_feed_after_an_upgrade():
    history, rows = select_period(TRANSACTIONS, 0, 1), create_burst(2 * ROW_COUNT, end_share=1.005)
    history.id_hashes[:] = rows.id_hashes[:] = 0
    check_quality(
        MemberWithoutJoin().send_rows(history, REPORTS, remove_labels(rows)).upgrade_model()
    )


def test_backlog_that_an_upgrade_marked_as_joined_does_not_add_to_untimed_labels():
    history = remove_times(create_history(8_000, seed=6))
    member = MemberWithoutJoin().send_rows(history, select_period(TRANSACTIONS, 0.8, 1), REPORTS)
    sample = member.model._sample
    sample["flags"][sample["code"] == LabelCode.FRAUD_REPORT] |= JOINED
    assert member.upgrade_model().measure_quality().level < 1.5


def test_separate_frauds_are_not_spread_over_unlabelled_transactions():
    member = Member().send_rows(remove_times(FRAUDS))
    member.send_rows(remove_times(ROWS.select_rows(ROWS.labels == 0)), arrival_s=NOW_S + 5)
    rows = remove_labels(create_history(3 * ROW_COUNT, NOW_S + 10, seed=6))
    check_quality(member.send_rows(rows, arrival_s=NOW_S + 10 + rows.row_count))


def test_floor_for_incomplete_reports_follows_a_rise_of_the_snapshot():
    reports = REPORTS.select_rows(np.arange(0, REPORTS.row_count, 4))
    member = Member(TRUTH).send_rows(TRANSACTIONS, reports)
    member.load_state(member.model.encode_state())  # This refits, so no periodic refit is due.
    member.snapshot = TRUTH + np.float32(np.log(1.35)) * (PRIOR != 0)
    member.model.advance_rounds(7, member.snapshot)
    if task := member.model.create_refit_task(member.snapshot):
        task()()
    assert member.measure_quality().level / 1.35 > 0.9


@pytest.mark.parametrize("step", [1, 4], ids=["all-reports", "incomplete"])
@pytest.mark.parametrize(("index", "change"), [(0, 0.4), (0, -0.4), (3, 1.2)])
def test_level_between_refits_is_that_of_a_refit(index, change, step):
    reports = REPORTS.select_rows(np.arange(0, REPORTS.row_count, step))
    member = Member(TRUTH).send_rows(TRANSACTIONS, reports)
    for _ in range(4):
        member.snapshot = member.snapshot.copy()
        member.snapshot[index] += change / 4
        member.model.follow_snapshot(member.snapshot)
    level = member.measure_quality().level
    expected = member.load_state(member.model.encode_state()).measure_quality().level
    assert level == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("has_times", [True, False])
@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_reports_that_are_repeated_with_a_later_date_change_no_score(order, has_times):
    rows, reports = create_quarter()
    older = reports.select_rows(reports.event_times < NOW_S - 30 * DAY_S)
    delays = older.event_times - older.transaction_times
    batches = [
        reports,
        change_code(older, LabelCode.RETRACTION, delays + DAY_S).select_rows(slice(50)),
        change_code(older, LabelCode.FRAUD_REPORT, delays + 30 * DAY_S),
    ]
    batches = batches if has_times else [remove_times(batch) for batch in batches]
    expected = Member().send_rows(remove_labels(rows), batches[0]).compute_logits()
    member = Member().send_rows(remove_labels(rows))
    for index in order:
        member.send_rows(batches[index]).load_state(member.model.encode_state())
    np.testing.assert_allclose(member.compute_logits(), expected, atol=0.01)


@pytest.mark.parametrize("matching", [slice(-8, None), slice(-30, None), slice(30)])
def test_some_matching_ids_keep_the_other_reports_after_an_upgrade(matching):
    rows, reports = create_quarter()
    reports.id_hashes += np.uint64(1)
    reports.id_hashes[matching] -= np.uint64(1)
    check_quality(MemberWithoutJoin().send_rows(remove_labels(rows), reports).upgrade_model())


@pytest.mark.parametrize("is_labelled", [False, True])
@pytest.mark.parametrize("value_count", [1, 5, 9])
@pytest.mark.parametrize("field", [1, 3], ids=["products", "terminals"])
@pytest.mark.parametrize("order", [1, -1])
def test_timed_reports_of_a_part_without_times_keep_the_level(
    order, field, value_count, is_labelled
):
    rows, reports = create_quarter()
    is_untimed, member = rows.indexes[:, field] % 10 < value_count, Member()
    untimed = remove_times((rows if is_labelled else remove_labels(rows)).select_rows(is_untimed))
    for batch in [remove_labels(rows).select_rows(~is_untimed), untimed, reports][::order]:
        member.send_rows(batch)
    check_quality(member.load_state(member.model.encode_state()))


@pytest.mark.parametrize("has_report_times", [False, True])
@pytest.mark.parametrize("value", range(11, 17))
def test_small_channel_without_times_keeps_its_rate(value, has_report_times):
    rows, reports = create_quarter()
    member = Member()
    for batch in (remove_labels(rows), reports):
        is_untimed = (batch.indexes[:, 2] == value) & (batch is not reports or not has_report_times)
        member.send_rows(batch.select_rows(~is_untimed))
        if is_untimed.any():
            member.send_rows(remove_times(batch.select_rows(is_untimed)))
    indexes = PROBES[PROBES[:, 2] == value]
    rate = max(expit(TRUTH[item].sum(1)).mean() for item in (indexes, PROBES))
    assert expit(member.compute_logits(indexes)).mean() < 3 * rate
    check_quality(member)


@pytest.mark.parametrize(
    "change_reports", [remove_times, lambda rows: rows], ids=["untimed", "timed"]
)
@pytest.mark.parametrize("timed_rows", [slice(-3_600, None), slice(0, None, 1_200)])
def test_few_timed_rows_before_the_load_of_an_untimed_history(timed_rows, change_reports):
    (rows, reports), is_timed = create_quarter(), np.zeros(ROW_COUNT, bool)
    is_timed[timed_rows], rows = True, remove_labels(rows)
    batches = rows.select_rows(is_timed), remove_times(rows.select_rows(~is_timed))
    check_quality(Member().send_rows(*batches, change_reports(reports)))


@pytest.mark.parametrize("seed", range(6))
def test_few_random_rows_without_times_keep_the_level_of_untimed_reports(seed):
    rows, reports = create_quarter()
    rows, is_timed = remove_labels(rows), np.random.default_rng(seed).random(ROW_COUNT) > 0.02
    # By chance, three of the few reports whose transactions are sampled belong to those rows.
    sample = Member().send_rows(reports).model._sample
    is_timed |= np.isin(rows.id_hashes, reports.id_hashes)
    is_timed[
        rows.transaction_times.searchsorted(
            sample["time_s"][compute_uniforms(sample).argsort()[:3]]
        )
    ] = False
    batches = rows.select_rows(is_timed), remove_times(rows.select_rows(~is_timed))
    level = Member().send_rows(*batches, remove_times(reports)).measure_quality().level
    assert level == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("seed", range(10, 15))
@pytest.mark.parametrize("do_reports_gain_times", [False, True])
@pytest.mark.parametrize("untimed_file_count", [6, 15])
def test_regular_files_that_gain_times_keep_the_level(
    untimed_file_count, do_reports_gain_times, seed
):
    rows, member = create_history(seed=seed), Member()
    rows.transaction_times[:] = NOW_S - np.linspace(90 * DAY_S, 0, ROW_COUNT)
    feeds = remove_labels(rows), create_late_reports(rows, 10 * DAY_S)
    for index in range(30):
        end_s = NOW_S - 3 * DAY_S * (29 - index)
        has_times = index >= untimed_file_count
        for feed, is_timed in zip(
            feeds, (has_times, has_times and do_reports_gain_times), strict=True
        ):
            part = feed.select_rows((end_s - feed.event_times) // (3 * DAY_S) == 0)
            if part.row_count:
                member.send_batch(part if is_timed else remove_times(part), end_s + 60)
    assert member.send_rows().measure_quality().level == pytest.approx(1, abs=0.2)


def test_reports_under_other_ids_are_counted_and_train_once_they_are_corrected():
    (rows, reports), (_, wrong_reports) = create_quarter(), create_quarter()
    wrong_reports.id_hashes[reports.event_times.argsort()[:-120]] += np.uint64(1)
    member = Member().send_rows(remove_labels(rows), wrong_reports)
    assert member.join.unmatched_id_count == reports.row_count - 120
    check_quality(member.send_rows(reports))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="they look like reports of unsent transactions"
)
def test_reports_under_other_ids_count_above_three_times_the_declared_rate_after_an_upgrade():
    rows = create_rows(
        np.random.default_rng(0), TRUTH + np.float32(np.log(6)) * (PRIOR != 0), ROW_COUNT
    )
    reports = create_reports(rows, 600)
    reports.id_hashes += np.uint64(1)
    member = MemberWithoutJoin().send_rows(remove_labels(rows), reports).upgrade_model()
    assert member.measure_quality().level > 6 / 2


def test_third_of_the_reports_with_matching_ids_keeps_the_others_after_an_upgrade():
    rows, reports = create_quarter()
    reports.id_hashes[reports.event_times.argsort()[:-120]] += np.uint64(1)
    member = MemberWithoutJoin().send_rows(remove_labels(rows), reports).upgrade_model()
    assert member.measure_quality().level == pytest.approx(0.5985, rel=0.01)  # as in 0.5.0
    check_quality(member.remove_carried_weights())
