"""A value that is always fraud scores so, although the sample has few controls to show it."""

import pytest
from scipy.special import expit

from tests.local_model.member import NOW_S, PROBES, Member, create_history, remove_labels
from tests.local_model.support import OFFSETS, START_S, TERMINAL, create_reports

ROW_COUNT, VALUE = 1_000_000, OFFSETS[2]


def measure_score(has_reports, fraud_row_count):
    """A thousandth of the rows have `VALUE`. In the first `fraud_row_count`, they are fraud."""
    rows, probes = create_history(ROW_COUNT, START_S - ROW_COUNT), PROBES.copy()
    rows.indexes[:, 2] = rows.indexes[:, 2].clip(VALUE + 1)
    rows.indexes[::1_000, 2], rows.labels[:fraud_row_count:1_000], probes[:, 2] = VALUE, 1, VALUE
    batches = [remove_labels(rows), create_reports(rows, 600)] if has_reports else [rows]
    return expit(Member().send_rows(*batches, arrival_s=NOW_S).compute_logits(probes)).mean()


@pytest.mark.parametrize("has_reports", [False, True])
def test_value_that_is_always_fraud_scores_near_1(has_reports):
    assert measure_score(has_reports, ROW_COUNT) > 0.9


@pytest.mark.parametrize("has_reports", [False, True])
def test_value_whose_frauds_have_ended_does_not_keep_its_lifetime_rate(has_reports):
    assert measure_score(has_reports, 700_000) < 0.35


@pytest.mark.parametrize("legitimate_count", [0, 12])
def test_terminal_scores_its_counted_rate_until_its_frauds_end(legitimate_count):
    rows = create_history(10_000)
    indexes = slice(-50 * (40 + legitimate_count), None, 50)
    rows.indexes[indexes, -1], rows.labels[indexes] = TERMINAL, [1] * 40 + [0] * legitimate_count
    score = expit(Member().send_rows(rows).compute_logits(rows.indexes[indexes])).mean()
    assert score < 0.4 if legitimate_count else score > 0.8
