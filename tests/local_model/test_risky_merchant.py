"""One merchant, or the value for a missing one, has most of the frauds throughout the history."""

import numpy as np
import pytest
from scipy.special import expit

from tests.local_model.member import (
    NOW_S,
    PRIOR,
    PROBES,
    ROW_COUNT,
    TRUTH,
    Member,
    create_history,
    measure_logits,
    remove_labels,
    remove_times,
)
from tests.local_model.support import TERMINAL, create_reports
from tests.local_model.test_mixed_feeds import check_quality, create_late_reports
from tests.local_model.test_ordinary_feeds import create_burst, select_period

FRAUD_RATE = 0.004


def calibrate_weights(weights, rows):
    for _ in range(3):
        weights[0] += np.log(FRAUD_RATE / expit(weights[rows.indexes].sum(1)).mean())
    return weights


def create_risky_history(row_share, fraud_share, seed):
    rng, rows, truth = np.random.default_rng(seed), create_history(seed=seed + 10), TRUTH.copy()
    rows.indexes[rng.random(ROW_COUNT) < row_share, -1] = TERMINAL
    truth[TERMINAL] = np.log(fraud_share / (1 - fraud_share) * (1 - row_share) / row_share)
    probabilities = expit(calibrate_weights(truth, rows)[rows.indexes].sum(1))
    rows.labels[:] = rng.random(ROW_COUNT) < probabilities
    return rows


def measure_level(member, rows):
    return expit(member.compute_logits(rows.indexes)).mean() / FRAUD_RATE


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("gap", [(0.3, 0.98), (0.05, 0.995)])
@pytest.mark.parametrize("shares", [(0.01, 0.5), (0.05, 0.5), (0.2, 0.9)])
def test_its_reports_from_a_gap_of_the_transactions_do_not_count(shares, gap, seed):
    transactions = remove_labels(rows := create_risky_history(*shares, seed))
    batches = select_period(transactions, 0, gap[0]), select_period(transactions, gap[1], 1)
    assert 0.5 < measure_level(Member().send_rows(*batches, create_reports(rows, 600)), rows) < 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("shares", [(0.02, 0.95), (0.2, 0.9), (0.9, 0.97), (0.9, 0.99)])
def test_snapshot_that_lacks_its_weight_does_not_multiply_the_scores(shares, seed):
    rows = create_risky_history(*shares, seed)
    member = Member(calibrate_weights(TRUTH.copy(), rows))
    member.send_rows(remove_labels(rows), create_reports(rows, 600))
    assert 0.9 < measure_level(member, rows) < 2


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("shares", [(0.1, 0.6), (0.9, 0.97), (0.9, 0.997)])
def test_its_labelled_rows_give_the_fraud_rate(shares, seed):
    rows = create_risky_history(*shares, seed)
    assert measure_level(Member().send_rows(rows), rows) == pytest.approx(1, abs=0.25)


@pytest.mark.parametrize("fraud_count", [60, 300, 3_000])
def test_its_earlier_flood_does_not_let_the_floor_multiply_its_score(fraud_count):
    rows, flood = create_risky_history(0.2, 0.9, 0), create_burst(fraud_count, TERMINAL, 0.5)
    member = Member(calibrate_weights(TRUTH.copy(), rows))
    for batch in (rows, flood):
        member.send_rows(remove_labels(batch), create_reports(batch, 600))
    assert measure_level(member, rows) < 2.5


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize(("fraud_count", "end_share"), [(300, 1), (3_000, 1), (30_000, 0.95)])
@pytest.mark.parametrize("shares", [(0.05, 0.05), (0.5, 0.5), (0.9, 0.97)])
def test_flood_among_rows_without_a_merchant_raises_no_score(
    shares, fraud_count, end_share, has_reports
):
    rows, member = create_risky_history(*shares, 0), Member(PRIOR, missing_indexes=[TERMINAL])
    for batch in (rows, create_burst(fraud_count, TERMINAL, end_share)):
        parts = [remove_labels(batch), create_reports(batch, 600)] if has_reports else [batch]
        member.send_rows(*parts)
    assert measure_level(member, rows) == pytest.approx(1, abs=0.25)


def test_flood_raises_the_score_of_a_missing_merchant_that_is_rare():
    member = Member(PRIOR, missing_indexes=[TERMINAL])
    member.send_rows(create_history(), create_burst(300, TERMINAL))
    assert member.measure_terminal_factor() > 20
    assert member.measure_quality().level == pytest.approx(1, abs=0.25)


@pytest.mark.parametrize("later_share", [0, 0.1])
def test_untimed_reports_without_a_merchant_stay_in_the_period_of_such_rows(later_share):
    rows, rng = create_history(2 * ROW_COUNT, NOW_S - 2 * ROW_COUNT, 10), np.random.default_rng(0)
    shares = np.where(np.linspace(0, 1, rows.row_count) < 0.85, 0.9, later_share)
    rows.indexes[rng.random(rows.row_count) < shares, -1] = TERMINAL
    reports = remove_times(create_late_reports(rows, ROW_COUNT / 5))
    member = Member(PRIOR, missing_indexes=[TERMINAL]).send_rows(remove_labels(rows), reports)
    assert 0.5 < member.measure_quality().level < 2
    assert member.measure_terminal_factor() < 2


def test_reports_that_alone_lack_the_merchant_keep_the_level_of_the_others():
    rows, shares = create_history(2 * ROW_COUNT, seed=10), np.linspace(0, 1, 2 * ROW_COUNT)
    uniforms, transactions = (
        np.random.default_rng(0).random(len(shares)),
        remove_labels(rows.select_rows(shares >= 0)),
    )
    transactions.indexes[uniforms < 0.05, -1] = TERMINAL
    rows.indexes[uniforms < np.where(shares < 0.6, 0.05, 0.9), -1] = TERMINAL
    member = Member(PRIOR, missing_indexes=[TERMINAL])
    member.send_rows(
        transactions, create_late_reports(rows, ROW_COUNT / 5), arrival_s=NOW_S + ROW_COUNT
    )
    assert 0.5 < member.measure_quality().level < 2


@pytest.mark.parametrize("period", [(0, 1), (0.3, 0.6)], ids=["lasting", "campaign"])
def test_many_frauds_without_a_merchant_hardly_change_the_other_scores(period):
    rows, (first, second) = create_history(), np.random.default_rng(0).random((2, ROW_COUNT))
    rows.indexes[first < 0.2, -1], shares = TERMINAL, np.linspace(0, 1, ROW_COUNT)
    rows.labels[(first < 0.2) & (second < 0.1) & (period[0] <= shares) & (shares <= period[1])] = 1
    member = Member(PRIOR, missing_indexes=[TERMINAL])
    check_quality(member.send_rows(remove_labels(rows), create_late_reports(rows, 10_000)), 0.75)


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize("missing_share", [0.97, 1])
def test_rows_that_await_labels_keep_the_gain_of_a_member_without_merchants(
    missing_share, has_reports
):
    rows = create_history()
    rows.indexes[np.random.default_rng(0).random(ROW_COUNT) < missing_share, -1] = TERMINAL
    history = select_period(rows, 0, 0.8)
    batches = [remove_labels(history), create_reports(history, 600)] if has_reports else [history]
    member = Member(PRIOR, missing_indexes=[TERMINAL])
    check_quality(member.send_rows(*batches, remove_labels(select_period(rows, 0.8, 1))))


@pytest.mark.parametrize("blank_share", [0.8, 0.9, 0.95])
def test_member_that_begins_to_fill_the_merchant_keeps_its_gain(blank_share):
    rows = create_history()
    rows.indexes[: int(blank_share * ROW_COUNT), -1] = TERMINAL
    member = Member(PRIOR, missing_indexes=[TERMINAL])
    check_quality(member.send_rows(remove_labels(rows), create_late_reports(rows, 10_000)))


@pytest.mark.parametrize("blank_feed", ["reports", "transactions"])
def test_merchant_that_only_one_feed_has_inflates_no_score(blank_feed):
    rows = create_history()
    feeds = {"transactions": remove_labels(rows), "reports": create_reports(rows, 600)}
    feeds[blank_feed].indexes[:, -1] = TERMINAL
    member = Member(PRIOR, missing_indexes=[TERMINAL]).send_rows(*feeds.values())
    assert 0.5 < member.measure_terminal_factor() < 2


@pytest.mark.parametrize("missing_share", [0, 0.6, 0.7, 1])
def test_member_whose_riskier_rows_lack_a_merchant_keeps_its_gain(missing_share):
    rows, probes = create_history(), PROBES.copy()
    limit = np.quantile(TRUTH[PROBES].sum(1), 1 - missing_share)
    for indexes in rows.indexes, probes:
        indexes[TRUTH[indexes].sum(1) > limit, -1] = TERMINAL
    member = Member(PRIOR, missing_indexes=[TERMINAL]).send_rows(rows)
    assert measure_logits(member.compute_logits(probes)).gain_share > 0.65


@pytest.mark.parametrize("fraud_share", [0.02, 0.1])
def test_campaign_in_a_channel_without_merchants_keeps_the_level_of_the_others(fraud_share):
    rows, shares = create_history(), np.linspace(0, 1, ROW_COUNT)
    is_channel, is_channel_probe = (
        np.isin(item[:, 1], 1 + TRUTH[1:11].argsort()[-3:]) for item in (rows.indexes, PROBES)
    )
    rows.indexes[is_channel, -1], others = TERMINAL, PROBES[~is_channel_probe]
    is_selected = np.random.default_rng(0).random(ROW_COUNT) < fraud_share
    rows.labels[is_channel & is_selected & (shares > 0.3) & (shares < 0.6)] = 1
    scores = expit(Member(PRIOR, [TERMINAL]).send_rows(rows).compute_logits(others))
    assert scores.mean() == pytest.approx(expit(TRUTH[others].sum(1)).mean(), rel=0.3)
