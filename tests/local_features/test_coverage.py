"""Gaps of the feed, and rows that the card history must ignore."""

from collections import Counter

import numpy as np
import pytest

from meshwell.features.batch import RESEND_PRODUCER_PREFIX
from meshwell.local_features import model
from meshwell.local_features.coverage import find_covered_days
from meshwell.local_features.history import HISTORY_FEATURES
from tests.local_features import test_learner
from tests.local_features.histories import DAY_S
from tests.local_features.test_learner import (
    Member,
    assert_equal_terms,
    create_history,
    select_rows,
)

shrink_limits, member = test_learner.shrink_limits, test_learner.member


def shift_rows(columns, day_counts):
    return columns | {"event_time": columns["event_time"] + DAY_S * day_counts}


@pytest.mark.parametrize(
    ("card_counts", "expected"),
    [
        ([900, 800, 0, 5, 90, 900], [0, 1, 4, 5]),
        ([900, 900, *[1] * 99, 900], [0, 1, 101]),  # a long gap
        ([10**6, 900, 900, 10**6, 900], [0, 1, 2, 3, 4]),  # single busy days
        ([1, 1, 900, 900], [0, 1, 2, 3]),
    ],
)
def test_day_is_covered_by_a_share_of_the_usual_cards(card_counts, expected):
    assert find_covered_days(Counter(dict(enumerate(card_counts)))).tolist() == expected


@pytest.mark.parametrize("max_fully_indexed_count", [1_000, 10**6])
@pytest.mark.parametrize("gap_age_day_count", [0, 20])
def test_gap_of_the_feed_is_no_idle_time(
    tmp_path, monkeypatch, gap_age_day_count, max_fully_indexed_count
):
    monkeypatch.setattr(model, "MAX_FULLY_INDEXED_ROW_COUNT", max_fully_indexed_count)
    (earlier, later), features = create_history(), []
    days, first_day = earlier["event_time"] // DAY_S, later["event_time"][0] // DAY_S + 1
    later = select_rows(later, later["event_time"] // DAY_S == first_day)
    for gap_day_count in 0, 9 + gap_age_day_count:
        member = Member(tmp_path / str(gap_day_count))
        shifts = np.where(days <= days.max() - gap_age_day_count, -gap_day_count, 0)
        member.send_rows(shift_rows(earlier, shifts))
        member.model.update_model()
        rows = member.model._create_queries(member.encode_rows(later, None), 2e9)
        features.append(
            member.model._history.compute_features(member.model._select_card_rows(rows))
        )
    assert features[0][0][:, 1].mean() > 10  # the usual count
    np.testing.assert_array_equal(features[0][0], features[1][0])


@pytest.mark.parametrize("is_ingested", [False, True])
def test_rows_of_one_card_hide_no_gap(tmp_path, is_ingested):
    member, (earlier, later) = Member(tmp_path), create_history()
    member.load_history(shift_rows(earlier, -35))
    rows = select_rows(later, np.arange(900))
    rows["card_id"][:] = 7
    rows["event_time"] = later["event_time"][0] - np.arange(900) * DAY_S / 30
    (member.send_rows if is_ingested else member.score_rows)(rows)
    member.network.run_rounds(30)
    assert member.model.has_trees
    assert np.isnan(member.score_rows(later)).all()


def test_scored_rows_of_all_cards_cover_the_days_that_the_feed_lags(tmp_path):
    member, (earlier, later) = Member(tmp_path), create_history()
    is_ingested = earlier["event_time"] < earlier["event_time"][-1] - 20 * DAY_S
    member.load_history(select_rows(earlier, is_ingested))
    member.score_rows(select_rows(earlier, ~is_ingested))
    terms = member.score_rows(later)
    member.write_checkpoint()
    member.restart_learner()
    assert_equal_terms(member.score_rows(later), terms)


def test_few_resent_rows_change_no_term(member):
    earlier, later = create_history()
    expected, rows = member.score_rows(later), select_rows(earlier, slice(-1_500, None, 10))
    member.send_rows(rows | {"amount": 100 * rows["amount"]}, producer_id=RESEND_PRODUCER_PREFIX)
    assert_equal_terms(member.score_rows(later), expected)


def test_resend_that_adds_the_first_cards_is_indexed_before_any_fit(tmp_path, monkeypatch):
    monkeypatch.setattr(model, "BULK_INTERVAL_S", np.inf)
    member, later = Member(tmp_path), create_history()[1]
    member.send_rows(select_rows(later, slice(None), ["card_id", "device_score"]))
    for rows in slice(1_000), slice(1_000, None):
        member.write_checkpoint()
        member.restart_learner()
        member.send_rows(select_rows(later, rows), producer_id=RESEND_PRODUCER_PREFIX)
    assert member.model.get_status().history_row_count == len(later["hour"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="coverage counts whole UTC days")
def test_gap_between_two_covered_days_is_no_idle_time(tmp_path):
    earlier, gaps_s = create_history()[0], []
    end_s = (earlier["event_time"][-1] // DAY_S - 1) * DAY_S
    earlier = select_rows(earlier, earlier["event_time"] < end_s)
    is_before_gap = earlier["event_time"] < end_s - 10 * 3_600
    for gap_day_count in 0, 1:  # from 14:00 to 14:00
        member = Member(tmp_path / str(gap_day_count))
        member.send_rows(shift_rows(earlier, -gap_day_count * is_before_gap))
        batch = member.encode_rows(select_rows(earlier, ~is_before_gap), None)
        rows = member.model._select_card_rows(member.model._create_queries(batch, 2e9))
        features, _ = member.model._history.compute_features(rows)
        gaps_s.append(features[:, HISTORY_FEATURES.index("gap_s")])
    assert np.median(np.nan_to_num(gaps_s[1] - gaps_s[0])) < 3 * 3_600
