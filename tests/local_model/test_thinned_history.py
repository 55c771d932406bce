"""A long history, in which one sampled control stands for hundreds of rows."""

import numpy as np
import pytest
from scipy.special import expit, logit

from meshwell.features import EncodedBatch, LabelCode
from meshwell.local_model import LocalModel
from tests.local_model.irregular_feeds import OFFSETS, SIZES, create_parameters
from tests.local_model.support import START_S, change_code, compute_expected_loss, create_reports

BATCH_COUNT, BATCH_ROW_COUNT, FRAUD_RATE = 12, 500_000, 0.003


def draw_indexes(rng, row_count):
    return rng.integers(OFFSETS[:-1], OFFSETS[1:], (row_count, len(SIZES)), np.uint16)


@pytest.mark.parametrize("early_rate", [0.003, 0.03, 0.1, 0.3])
def test_shortcut_for_few_statements_changes_no_sample(monkeypatch, early_rate):
    rng, numbers = np.random.default_rng(0), np.arange(150_000)
    labels = np.uint8(rng.random(len(numbers)) < np.where(numbers < 8_000, early_rate, 0.002))
    indexes, states = draw_indexes(rng, len(numbers)), []
    for _ in range(2):
        model = LocalModel(prior := np.zeros(sum(SIZES), np.float32), SIZES, FRAUD_RATE)
        model.learn_rows(EncodedBatch(indexes, labels, np.uint64(numbers + 1), START_S + numbers))
        model.refit_model(prior)
        states.append(model.encode_state())
        monkeypatch.setattr("meshwell.local_model.sample._are_statements_few", lambda *_: False)
    assert states[0] == states[1]


@pytest.mark.parametrize("seed", range(2))
def test_sampling_error_of_the_controls_is_not_learned(seed):
    rng = np.random.default_rng(seed)
    truth, prior = create_parameters(rng, FRAUD_RATE)[0], np.zeros(sum(SIZES), np.float32)
    prior[0] = logit(FRAUD_RATE)
    model = LocalModel(prior, SIZES, FRAUD_RATE)
    for start in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        indexes, numbers = draw_indexes(rng, BATCH_ROW_COUNT), start + np.arange(BATCH_ROW_COUNT)
        labels = np.uint8(rng.random(BATCH_ROW_COUNT) < expit(truth[indexes].sum(1)))
        rows = EncodedBatch(indexes, labels, np.uint64(numbers + 1), START_S + numbers)
        model.learn_rows(change_code(rows, LabelCode.TRANSACTION))
        model.learn_rows(create_reports(rows, 600))
    true_logits = truth[indexes := draw_indexes(rng, 20_000)].sum(1, dtype=float)
    constant_loss, true_loss, alone_loss, local_loss = (
        compute_expected_loss(logits, true_logits)
        for logits in (
            prior[0],
            true_logits,
            model.compute_logits(prior, indexes),
            model.compute_logits(truth, indexes),
        )
    )
    alone_gain, local_gain = (
        (constant_loss - loss) / (constant_loss - true_loss) for loss in (alone_loss, local_loss)
    )
    assert alone_gain > 0.9
    assert local_gain > 0.985
