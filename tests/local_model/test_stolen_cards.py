"""A steady rate of stolen cards that each pay several times at one merchant keeps the level."""

import numpy as np
import pytest
from scipy.special import expit

from tests.local_model.member import NOW_S, Member, create_history, remove_labels
from tests.local_model.support import TERMINAL, create_reports

DAY_S, ROW_COUNT, PERIOD_S = 86_400, 120_000, 110 * 86_400


def create_feed(seed, card_count):
    """Return rows with a low background rate and stolen cards, and each fraud's report delay."""
    rng, rows = np.random.default_rng(seed), create_history(ROW_COUNT, seed=seed)
    rows.labels[:] &= rng.random(ROW_COUNT) < 0.05
    times_s = NOW_S - PERIOD_S * np.linspace(1, 0, ROW_COUNT)
    delays_s = 3 * DAY_S * rng.lognormal(0, 0.6, ROW_COUNT)
    for start in rng.integers(ROW_COUNT - 10, size=card_count):
        card_rows = slice(start, start + rng.integers(3, 9))
        rows.labels[card_rows], delays_s[card_rows] = 1, delays_s[start]
        rows.indexes[card_rows, -1] = rows.indexes[start, -1]
    rows.event_times[:] = rows.transaction_times[:] = times_s
    return rows, delays_s[rows.labels == 1]


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize("card_count", [60, 150, 330])
def test_stolen_cards_keep_the_level(card_count, has_reports):
    for seed in range(6):
        rows, delays_s = create_feed(seed, card_count)
        reports = create_reports(rows, delays_s)
        batches = [remove_labels(rows), reports.select_rows(reports.event_times <= NOW_S)]
        member = Member().send_rows(*(batches if has_reports else [rows]))
        assert 0.5 < expit(member.compute_logits()).mean() / rows.labels.mean() < 2, seed


def measure_merchant_factors(later_row_count):
    """Return by seed the relative score of a busy merchant at which one card paid 10 times."""
    factors, card_rows = [], slice(-later_row_count - 10, -later_row_count)
    for seed in range(6):
        (rows, _), rng = create_feed(seed, 60), np.random.default_rng(seed)
        rows.indexes[rng.random(ROW_COUNT) < 0.01, -1] = TERMINAL
        rows.indexes[card_rows, -1], rows.labels[card_rows] = TERMINAL, 1
        factors.append(Member().send_rows(rows).measure_terminal_factor())
    return factors


def test_merchant_of_a_stolen_card_is_not_scored_as_a_flood():
    assert np.mean(measure_merchant_factors(5_000)) < 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the sample has no cards")
@pytest.mark.parametrize("later_row_count", [20, 5_000])
def test_one_stolen_card_does_not_make_a_busy_merchant_look_compromised(later_row_count):
    assert max(measure_merchant_factors(later_row_count)) < 3
