"""One irregularity at a time in a feed with a constant fraud rate, and real changes of it."""

import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import LabelCode
from meshwell.local_model import model
from tests.local_model.member import (
    NOW_S,
    PRIOR,
    PROBES,
    ROW_COUNT,
    TRUTH,
    Member,
    create_history,
    remove_labels,
    remove_times,
)
from tests.local_model.support import (
    START_S,
    TERMINAL,
    change_code,
    compute_expected_loss,
    create_reports,
    create_rows,
)

DAY_S = 86_400
ROWS = create_history()
TRANSACTIONS, REPORTS = remove_labels(ROWS), create_reports(ROWS, 600)
FRAUDS = ROWS.select_rows(ROWS.labels == 1)


def select_period(rows, start_share, stop_share):
    shares = (rows.transaction_times - START_S) / ROW_COUNT
    return rows.select_rows((start_share <= shares) & (shares < stop_share))


def create_burst(count, terminal=None, end_share=1.0, duration_s=500):
    burst = change_code(create_history(count, seed=5), LabelCode.FRAUD)
    burst.transaction_times[:] = START_S + end_share * ROW_COUNT - np.linspace(duration_s, 0, count)
    if terminal:
        burst.indexes[:, -1] = terminal
    return burst


def scale_times(rows, convert_age):
    rows = rows.select_rows(np.arange(rows.row_count))
    rows.event_times = NOW_S - convert_age(NOW_S - rows.event_times)
    rows.transaction_times = NOW_S - convert_age(NOW_S - rows.transaction_times)
    return rows


def round_times(rows):
    return scale_times(rows, lambda ages: np.ceil(ages / 20_000) * 20_000)


def create_current_export():
    rows = select_period(ROWS, 0, 1)
    delays = np.random.default_rng(0).exponential(0.2 * ROW_COUNT, ROW_COUNT)
    rows.labels &= rows.transaction_times + delays < NOW_S
    return rows


FEEDS = {
    "burst": lambda: [ROWS, create_burst(300)],
    "flood": lambda: [
        select_period(TRANSACTIONS, 0.5, 1),
        REPORTS,
        remove_labels(flood := create_burst(3_000, TERMINAL, 1.004)),
        create_reports(flood, 600),
    ],
    "flood-beyond-the-sample": lambda: [ROWS, create_burst(60_000, TERMINAL)],
    "reports-in-a-gap": lambda: [
        select_period(TRANSACTIONS, 0, 0.75),
        REPORTS,
        select_period(TRANSACTIONS, 0.99, 1),
    ],
    "late-postings": lambda: [
        select_period(TRANSACTIONS, 0.6, 1),
        REPORTS,
        create_reports(earlier := create_history(2_000_000, START_S - 2_000_000, seed=6), 5),
        remove_labels(earlier).select_rows(np.arange(0, 2_000_000, 20_000)),
    ],
    "reports-ahead": lambda: [
        scale_times(rows, lambda ages: ages / 1_000)
        for rows in (select_period(TRANSACTIONS, 0, 0.7), REPORTS)
    ],
    "whole-days": lambda: [scale_times(ROWS, lambda ages: ages // DAY_S * DAY_S)],
    "labels-for-frauds": lambda: [TRANSACTIONS, FRAUDS],
    "untimed-reports": lambda: [TRANSACTIONS, remove_times(REPORTS)],
    "no-times": lambda: [remove_times(TRANSACTIONS), remove_times(REPORTS)],
    "untimed-transactions": lambda: [remove_times(TRANSACTIONS), REPORTS],
    "rounded-reports": lambda: [TRANSACTIONS, round_times(REPORTS)],
    "rounded-transactions": lambda: [round_times(TRANSACTIONS), REPORTS],
    "current-export": lambda: [create_current_export()],
    "one-report-file": lambda: [
        TRANSACTIONS,
        change_code(old := select_period(FRAUDS, 0, 0.8), 3, NOW_S - old.transaction_times),
    ],
    "only-recent-reports": lambda: [TRANSACTIONS, select_period(REPORTS, 0.6, 1)],
}


@pytest.mark.parametrize("name", FEEDS)
def test_feed_gives_the_fraud_rate_and_most_of_the_gain(name):
    member = Member()
    for index, batch in enumerate(FEEDS[name]()):
        member.send_rows(batch, arrival_s=NOW_S + 3_000 * index)
    level, gain_share = member.measure_quality()
    assert level == pytest.approx(1, abs=0.3)
    assert gain_share > 0.65


@pytest.mark.parametrize("pattern", ["nights", "new-portfolio"])
def test_period_whose_rate_a_feature_explains_counts_in_full(pattern):
    rng, rows, truth = np.random.default_rng(0), create_history(400_000), TRUTH.copy()
    numbers = np.arange(rows.row_count)
    is_special = numbers % 100_000 >= 98_000 if pattern == "nights" else numbers > 300_000
    is_special &= (rng.random(rows.row_count) < 0.9) | (pattern == "nights")
    rows.indexes[:, 1], truth[1:3] = 1 + is_special, (0.5, 3.5 if pattern == "nights" else -1.5)
    probabilities = expit(truth[rows.indexes].sum(1))
    rows.labels[:] = rng.random(rows.row_count) < probabilities
    member = Member().send_rows(
        remove_labels(rows), create_reports(rows, 600), arrival_s=START_S + 500_000
    )
    scores = expit(member.compute_logits(rows.indexes[is_special]))
    assert scores.mean() == pytest.approx(probabilities[is_special].mean(), rel=0.4)


@pytest.mark.parametrize("seed", range(3))
def test_campaign_at_a_rare_value_of_a_small_field_changes_no_other_score(seed):
    rng, rows, value = np.random.default_rng(seed), create_history(400_000, seed=seed), 11
    rows.indexes[:, 2] = rows.indexes[:, 2].clip(value + 1)
    campaign = ~rng.choice(7_000, 1_500, replace=False)
    rows.indexes[::200, 2] = rows.indexes[campaign, 2] = value
    rows.labels[campaign] = rng.random(len(campaign)) < 0.3
    member = Member().send_rows(rows, arrival_s=START_S + 400_000)
    assert expit(member.compute_logits(rows.indexes[campaign])).mean() > 10 * 0.003
    others = PROBES[PROBES[:, 2] != value]
    expected = expit(TRUTH[others].sum(1)).mean()
    assert expit(member.compute_logits(others)).mean() == pytest.approx(expected, rel=0.25)


def test_long_burst_that_has_ended_does_not_raise_the_level():
    burst = create_burst(1_000, end_share=0.96, duration_s=8_000)
    level, gain_share = Member().send_rows(ROWS, burst).measure_quality()
    assert level == pytest.approx(1, abs=0.3)
    assert gain_share > 0.5  # Its frauds, which have no signal, displace those of its period.


@pytest.mark.parametrize(
    "time_factor",
    [
        60,  # 83 days
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the reports of a feed under 30 days old are taken to be incomplete",
            ),
        ),
    ],
)
def test_complete_reports_overrule_a_trained_snapshot_that_is_too_high(time_factor):
    snapshot = TRUTH.copy()
    snapshot[0] += np.log(3)
    batches = (scale_times(x, lambda ages: time_factor * ages) for x in (TRANSACTIONS, REPORTS))
    level = Member(snapshot).send_rows(*batches).measure_quality().level
    assert level == pytest.approx(1, abs=0.3)


def test_snapshot_that_expects_an_ended_campaign_costs_under_two_percent_of_the_loss():
    snapshot = TRUTH.copy()
    snapshot[np.unique(PROBES[:, -1])[::50]] += 4
    logits, alone_logits = (
        Member(item).send_rows(TRANSACTIONS, REPORTS).compute_logits() for item in (snapshot, PRIOR)
    )
    true_logits = TRUTH[PROBES].sum(1, dtype=float)
    assert compute_expected_loss(logits, true_logits) < 1.02 * compute_expected_loss(
        alone_logits, true_logits
    )


def test_labels_count_after_their_ids_have_expired():
    member = Member().send_rows(TRANSACTIONS)
    member.id_flags.clear()
    quality = member.send_rows(ROWS, arrival_s=NOW_S + 8 * DAY_S).measure_quality()
    assert quality == pytest.approx(Member().send_rows(ROWS).measure_quality(), rel=0.15)


@pytest.mark.parametrize("step", [4, 20, 2_400])
def test_all_reports_with_a_part_of_the_transactions_give_the_fraud_rate(step):
    member = Member().send_rows(REPORTS, TRANSACTIONS.select_rows(np.arange(0, ROW_COUNT, step)))
    assert 0.5 < member.measure_quality().level < 2


@pytest.mark.parametrize("start_s", [START_S, START_S - 500_000])
def test_untimed_reports_of_transactions_that_were_never_sent_do_not_count(start_s):
    others = create_reports(create_history(500_000, start_s, seed=6), 0)
    anonymous = remove_labels(create_history(100, seed=7))
    anonymous.id_hashes[:] = 0
    member = Member().send_rows(
        TRANSACTIONS, remove_times(REPORTS), remove_times(others), anonymous
    )
    assert member.measure_quality().level == pytest.approx(1, abs=0.4)


@pytest.mark.parametrize("is_history_labelled", [True, False])
def test_incomplete_recent_reports_keep_the_level_of_a_trained_snapshot(is_history_labelled):
    history = [ROWS] if is_history_labelled else [TRANSACTIONS, REPORTS]
    member = Member(TRUTH).send_rows(*(select_period(rows, 0, 0.7) for rows in history))
    reports = select_period(REPORTS, 0.7, 1)
    reports = reports.select_rows(np.arange(0, reports.row_count, 10))
    member.send_rows(select_period(TRANSACTIONS, 0.7, 1), reports)
    assert member.measure_quality().level > 0.9


@pytest.mark.parametrize("order", [1, -1])
def test_retraction_wins_a_tie_without_times(order):
    rows = create_burst(100, TERMINAL, end_share=-50)
    member = Member().send_rows(*map(remove_times, (TRANSACTIONS, REPORTS, remove_labels(rows))))
    for index, code in enumerate([LabelCode.FRAUD_REPORT, LabelCode.RETRACTION][::order]):
        member.send_rows(remove_times(change_code(rows, code)), arrival_s=NOW_S + 1.37 * index)
    assert member.measure_terminal_factor() < 1.5


@pytest.mark.parametrize("resent_count", [1, ROW_COUNT])
@pytest.mark.parametrize("has_times", [True, False])
@pytest.mark.parametrize("has_reports", [True, False])
@pytest.mark.parametrize("fraud_count", [40, 20_000])
def test_duplicates_change_no_score(fraud_count, has_reports, has_times, resent_count):
    batches = [ROWS, burst := create_burst(fraud_count, TERMINAL, end_share=0.95)]
    if has_reports:
        batches = [TRANSACTIONS, REPORTS, remove_labels(burst), create_reports(burst, 60)]
    batches = batches if has_times else [remove_times(rows) for rows in batches]
    member, indexes = Member().send_rows(*batches), np.vstack([PROBES, burst.indexes[:40]])
    expected = expit(member.compute_logits(indexes))
    resent = (rows.select_rows(slice(resent_count)) for rows in batches)
    member.send_rows(*resent, arrival_s=NOW_S + DAY_S).load_state(member.model.encode_state())
    np.testing.assert_allclose(expit(member.compute_logits(indexes)), expected, rtol=0.1)


def test_one_late_posting_changes_no_score():
    burst = create_burst(40, TERMINAL, end_share=0.99)
    member, indexes = Member().send_rows(ROWS, burst), np.vstack([PROBES, burst.indexes])
    expected = expit(member.compute_logits(indexes))
    member.send_rows(create_history(1, seed=7), arrival_s=NOW_S + DAY_S)
    np.testing.assert_allclose(expit(member.compute_logits(indexes)), expected, rtol=0.1)


@pytest.mark.parametrize("snapshot", [PRIOR, TRUTH - np.float32(0.25) * (TRUTH != 0)])
def test_snapshot_that_learns_what_the_rows_show_is_not_counted_twice(snapshot):
    member = Member(snapshot).send_rows(ROWS)
    expected, member.snapshot = member.measure_quality(), TRUTH
    member.model.advance_rounds(7, TRUTH)
    assert member.measure_quality().level == pytest.approx(expected.level, rel=0.35)
    assert member.measure_quality().gain_share > expected.gain_share - 0.03


STALE_FIT_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a larger member is refitted after a larger change"
)


@pytest.mark.parametrize("row_count", [3_000, pytest.param(30_000, marks=STALE_FIT_MARK)])
def test_small_member_scores_as_after_a_restart_while_the_snapshot_moves(row_count):
    member = Member().send_rows(create_history(row_count))
    for share in np.linspace(0.1, 1, 10, dtype=np.float32):
        member.snapshot = PRIOR + share * (TRUTH - PRIOR)
        member.model.advance_rounds(7, member.snapshot)
        if task := member.model.create_refit_task(member.snapshot):
            task()()
        restarted = Member(member.snapshot).load_state(member.model.encode_state())
        scores, expected = expit([member.compute_logits(), restarted.compute_logits()])
        np.testing.assert_allclose(scores, expected, rtol=0.1)


def test_idle_model_scores_as_after_a_restart():
    member = Member().send_rows(ROWS).send_rows(burst := create_burst(25, TERMINAL))
    scores = expit(member.compute_logits(indexes := np.vstack([PROBES, burst.indexes])))
    member.load_state(member.model.encode_state())
    np.testing.assert_allclose(scores, expit(member.compute_logits(indexes)), rtol=0.1)


@pytest.mark.parametrize("code", [LabelCode.LEGITIMATE, LabelCode.TRANSACTION])
def test_resent_file_is_not_merged_on_the_calling_thread(code, monkeypatch):
    rows, member = change_code(create_history(600_000), code), Member()
    member.model.learn_rows(rows)
    monkeypatch.setattr(model, "merge_rows", lambda *_: pytest.fail("merged during a batch"))
    for start in range(0, rows.row_count, 50_000):
        member.model.restate_rows(rows.select_rows(slice(start, start + 50_000)))


@pytest.mark.parametrize("has_reports", [True, False])
@pytest.mark.parametrize(
    ("factor", "new_share", "tolerance"), [(10, 0.1, 1.4), (3, 0.15, 1.4), (0.1, 0.6, 2.5)]
)
def test_real_change_of_the_rate_is_followed(factor, new_share, tolerance, has_reports):
    truth, count = TRUTH.copy(), int(ROW_COUNT * new_share / (1 - new_share))
    truth[0] += np.log(factor)
    batches = [
        ROWS,
        rows := create_rows(np.random.default_rng(8), truth, count, START_S + ROW_COUNT),
    ]
    if has_reports:
        batches = [TRANSACTIONS, REPORTS, remove_labels(rows), create_reports(rows, 600)]
    logits = Member().send_rows(*batches, arrival_s=NOW_S + count).compute_logits()
    assert 1 / tolerance < expit(logits).mean() / expit(truth[PROBES].sum(1)).mean() < tolerance


@pytest.mark.parametrize("report_count", [1, 3, 10, 30])
@pytest.mark.parametrize("selection", ["oldest", "newest", "spread"])
def test_first_reports_do_not_collapse_the_scores_under_an_untrained_snapshot(
    selection, report_count
):
    indexes = {
        "oldest": np.arange(report_count),
        "newest": ~np.arange(report_count),
        "spread": np.random.default_rng(0).choice(REPORTS.row_count, report_count, replace=False),
    }[selection]
    member = Member().send_rows(TRANSACTIONS)
    expected = member.measure_quality().level
    assert member.send_rows(REPORTS.select_rows(indexes)).measure_quality().level > expected / 3


def test_one_label_1_does_not_make_default_labels_of_0_final():
    reports = create_reports(ROWS, np.random.default_rng(0).exponential(40_000, FRAUDS.row_count))
    reports = reports.select_rows(reports.event_times < NOW_S)
    member = Member().send_rows(change_code(ROWS, LabelCode.LEGITIMATE), reports)
    expected = member.compute_logits()
    logits = member.send_rows(create_burst(1, end_share=0.5)).compute_logits()
    assert logits.mean() == pytest.approx(expected.mean(), abs=0.05)
