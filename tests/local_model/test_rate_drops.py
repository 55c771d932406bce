"""Scores follow the end of a campaign at a busy merchant within a few dozen expected frauds."""

import numpy as np
import pytest
from scipy.special import expit

from tests.local_model.member import TRUTH, Member, create_history, remove_labels
from tests.local_model.support import START_S, TERMINAL, create_reports

ROW_COUNT, CAMPAIGN_TERM = 200_000, 3.5


def create_campaign(seed, later_row_count):
    """A tenth of the rows are at `TERMINAL`. Its campaign ends `later_row_count` rows ago."""
    rng, rows = np.random.default_rng(seed), create_history(ROW_COUNT, seed=seed + 20)
    rows.indexes[is_terminal := rng.random(ROW_COUNT) < 0.1, -1] = TERMINAL
    is_campaign = is_terminal & (np.arange(ROW_COUNT) < ROW_COUNT - later_row_count)
    logits = TRUTH[rows.indexes].sum(1) + CAMPAIGN_TERM * is_campaign
    rows.labels[:] = rng.random(ROW_COUNT) < expit(logits)
    return rows


def measure_level(member, rows, term=0.0):
    indexes = rows.indexes[-20_000:]
    true_logits = TRUTH[indexes].sum(1) + term * (indexes[:, -1] == TERMINAL)
    return expit(member.compute_logits(indexes)).mean() / expit(true_logits).mean()


def send_feed(rows, is_refitted):
    """The last 10,000 rows come live, without a refit."""
    member = Member().send_rows(rows.select_rows(slice(-10_000)), arrival_s=START_S + ROW_COUNT)
    for start in range(ROW_COUNT - 10_000, ROW_COUNT, 250):
        member.send_batch(rows.select_rows(slice(start, start + 250)), START_S + ROW_COUNT)
    return member.load_state(member.model.encode_state()) if is_refitted else member


@pytest.mark.parametrize("is_refitted", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_scores_fall_when_a_campaign_ends(seed, is_refitted):
    rows = create_campaign(seed, 6_000)
    assert 0.6 < measure_level(send_feed(rows, is_refitted), rows) < 1.5


@pytest.mark.parametrize("is_refitted", [False, True])
@pytest.mark.parametrize("seed", range(4))
def test_scores_stay_while_a_campaign_lasts(seed, is_refitted):
    rows = create_campaign(seed, 0)
    level = measure_level(send_feed(rows, is_refitted), rows, CAMPAIGN_TERM)
    assert level == pytest.approx(1, abs=0.25)


def test_labels_that_are_missing_at_all_merchants_are_no_end_of_a_campaign():
    rows = create_campaign(0, 0)
    rows.labels[-6_000:] = 0
    assert measure_level(Member().send_rows(rows), rows, CAMPAIGN_TERM) > 0.6


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("later_row_count", [0, 10_000], ids=["lasting", "ended"])
def test_scores_follow_a_campaign_with_late_reports(later_row_count, seed):
    rows = create_campaign(seed, later_row_count)
    delays = np.random.default_rng(seed).exponential(2_000, rows.labels.sum())
    reports, end_s = create_reports(rows, delays), START_S + ROW_COUNT
    batches = remove_labels(rows), reports.select_rows(reports.event_times < end_s)
    member = Member().send_rows(*batches, arrival_s=end_s)
    assert 0.7 < measure_level(member, rows, CAMPAIGN_TERM * (later_row_count == 0)) < 1.5


@pytest.mark.parametrize("gap_s", [20_000, 500_000])
def test_score_of_a_merchant_falls_during_a_gap_of_the_feed(gap_s):
    """Earlier merchants had short campaigns too. Few rows follow the last one."""
    rng, rows = np.random.default_rng(0), create_history(ROW_COUNT)
    for index, start in enumerate(range(ROW_COUNT - 4_000, 0, -8_000)):
        campaign = start + rng.choice(4_000, 20, replace=False)
        rows.indexes[campaign, -1], rows.labels[campaign] = TERMINAL - index, rng.random(20) < 0.5
    factors = []
    for start_s in START_S + ROW_COUNT + np.array([0, gap_s]):
        member = Member().send_rows(rows, create_history(200, start_s, seed=3), arrival_s=start_s)
        factors.append(member.measure_terminal_factor())
    assert factors[1] < factors[0] / 2
