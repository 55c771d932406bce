"""A large field's column is blank in the transactions of one period, but not in their reports."""

import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import EncodedBatch, LabelCode
from meshwell.local_model import LocalModel
from meshwell.migrations.matching import match_stored_reports
from tests.local_model.irregular_feeds import OFFSETS, SIZES, create_join, draw_indexes, join_batch
from tests.local_model.support import START_S, change_code, create_prior
from tests.local_model.test_mixed_feeds import create_late_reports

ROW_COUNT, FRAUD_RATE, MISSING_INDEX = 200_000, 0.003, OFFSETS[-2] - 1
PRIOR = create_prior(FRAUD_RATE, sum(SIZES))


def create_history():
    rng, numbers = np.random.default_rng(0), np.arange(ROW_COUNT)
    indexes, labels = draw_indexes(rng, ROW_COUNT), np.uint8(rng.random(ROW_COUNT) < FRAUD_RATE)
    indexes[:, -2] = indexes[:, -2].clip(max=MISSING_INDEX - 1)
    return EncodedBatch(indexes, labels, np.uint64(numbers + 1), START_S + numbers)


def compute_mean_score(indexes, is_upgraded, *batches):
    model, join = (
        LocalModel(PRIOR, SIZES, FRAUD_RATE, None, [MISSING_INDEX]),
        create_join(len(SIZES)),
    )

    def train_rows(batch, arrival_s):
        model.learn_rows(batch, arrival_s)
        return batch.labels

    for batch in batches:
        if is_upgraded:
            model.learn_rows(batch)
        else:
            join_batch(join, batch, START_S + ROW_COUNT, train_rows)
    if is_upgraded:
        model.refit_model(PRIOR)
        state = match_stored_reports(model.encode_state(), SIZES, FRAUD_RATE, [MISSING_INDEX])
        model = LocalModel(PRIOR, SIZES, FRAUD_RATE, state, [MISSING_INDEX])
    return expit(model.compute_logits(PRIOR, indexes)).mean()


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("column", ["many-values", "one-value", "crossed"])
@pytest.mark.parametrize("period", [(0, 0.95), (0.5, 1)], ids=["begins", "ends"])
def test_column_that_only_the_reports_of_a_period_have_keeps_the_level(period, column, is_upgraded):
    rows = create_history()
    if column == "one-value":
        rows.indexes[:, -2] = MISSING_INDEX - 1
    reports = create_late_reports(rows, ROW_COUNT / 10)
    blank = slice(*(int(share * ROW_COUNT) for share in period))
    rows.indexes[blank, -2] = MISSING_INDEX
    if column == "crossed":
        rows.indexes[blank, -1] = OFFSETS[-1] - rows.indexes[blank, 1]
    score = compute_mean_score(
        rows.indexes[-5_000:], is_upgraded, change_code(rows, LabelCode.TRANSACTION), reports
    )
    assert 0.5 < score / FRAUD_RATE < 2


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_column_that_only_frauds_fill_raises_their_scores(is_upgraded):
    rows = create_history()
    rows.indexes[:, -2] = MISSING_INDEX
    frauds = np.flatnonzero(rows.labels)[::2]
    rows.indexes[frauds, -2] = MISSING_INDEX - 1
    batches = change_code(rows, LabelCode.TRANSACTION), create_late_reports(rows, 600)
    assert compute_mean_score(rows.indexes[frauds], is_upgraded, *batches) > 0.3


PARTLY_LEARNED_MARK = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the level is 0.77 until more reports have come"
)


@pytest.mark.parametrize(
    ("has_reports", "blank_row_count"),
    [
        *((x, count) for x in (False, True) for count in (0, 3_000, 100_000)),
        (False, 30_000),
        pytest.param(True, 30_000, marks=PARTLY_LEARNED_MARK),
    ],
)
def test_column_that_ends_keeps_the_level(has_reports, blank_row_count):
    """One of the column's values has most frauds, as `entry_mode` does before it is retired."""
    rng, rows, missing_index = np.random.default_rng(1), create_history(), OFFSETS[3] - 1
    rows.indexes[:, 2] = OFFSETS[2] + rng.integers(4, size=ROW_COUNT)
    probabilities = FRAUD_RATE * np.where(rows.indexes[:, 2] == OFFSETS[2], 3.7, 0.1)
    rows.labels[:] = np.diff(probabilities.cumsum() // 1, prepend=0)  # Each period has its rate.
    rows.indexes[ROW_COUNT - blank_row_count :, 2] = missing_index
    model = LocalModel(PRIOR, SIZES, FRAUD_RATE, None, [missing_index])
    reports = create_late_reports(rows, ROW_COUNT / 10)
    for batch in [change_code(rows, LabelCode.TRANSACTION), reports] if has_reports else [rows]:
        model.learn_rows(batch)
    rows.indexes[:, 2] = missing_index
    score = expit(model.compute_logits(PRIOR, rows.indexes[-5_000:])).mean()
    assert score == pytest.approx(FRAUD_RATE, rel=0.2)
