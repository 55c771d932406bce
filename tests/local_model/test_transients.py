"""The scores and losses while the true rates change, and between refits."""

import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import LabelCode
from meshwell.local_model import LocalModel
from tests.local_model.support import (
    PARAMETER_COUNT,
    SIZES,
    START_S,
    TERMINAL,
    change_code,
    create_prior,
    create_reports,
    create_rows,
    create_truth,
    train_model,
)

PRIOR = create_prior(0.003)


def test_terminal_that_turns_fraudulent_is_learned_and_later_cleared():
    rng = np.random.default_rng(5)
    truth, model, scores = create_truth(rng, -6), train_model(PRIOR), []
    for terminal in range(TERMINAL - 10, TERMINAL):
        for label in [1] * 10 + [0] * 10:
            rows = create_rows(rng, truth, 500, START_S + 500 * len(scores))
            rows.indexes[0, -1] = terminal
            rows.labels[rows.indexes[:, -1] == terminal] = label
            scores.append(expit(model.compute_logits(truth, rows.indexes[:1]))[0])
            model.learn_rows(rows)
    scores = np.reshape(scores, (10, 20))
    medians = np.median(scores, axis=0)
    assert medians[0] < 0.02
    assert medians[4] > 0.5
    assert medians[-1] < 0.05
    assert scores[0, 4:10].mean() > 0.03, "the first such terminal already stands out"


@pytest.mark.parametrize("logit_change", [1.5, 2.6, 4])
@pytest.mark.parametrize("seed", range(3))
def test_campaign_at_a_common_value_does_not_overshoot(logit_change, seed):
    rng, truth, model = np.random.default_rng(seed), PRIOR.copy(), train_model(PRIOR)
    probe = create_rows(rng, truth, 100).indexes
    truth[1], probe[:, 1] = logit_change, 1
    for step in range(100):
        model.learn_rows(create_rows(rng, truth, 300, START_S + 300 * step))
        for compute_logits in (model.compute_current_logits, model.compute_logits):
            assert (compute_logits(PRIOR, probe) - truth[probe].sum(1)).mean() < 2


def test_correction_from_few_rows_is_dropped_when_the_snapshot_learns_the_same():
    rng, wrong, truth = np.random.default_rng(4), create_prior(0.2), create_prior(0.002)
    model = train_model(wrong, create_rows(rng, truth, 3_000), base_rate=0.2)
    model.refit_model(wrong)
    model.learn_rows(rows := create_rows(rng, truth, 10, START_S + 3_000))
    assert expit(model.compute_logits(truth, rows.indexes)).mean() == pytest.approx(0.002, rel=0.4)


@pytest.mark.parametrize("declared_rate", [0.0001, 0.5])
def test_base_rate_is_learned_for_new_rows(declared_rate):
    rng, snapshot = np.random.default_rng(3), create_prior(declared_rate)
    rows = create_rows(rng, create_prior(0.01), 50_000)
    model = train_model(snapshot, rows, base_rate=declared_rate)
    logits = model.compute_logits(snapshot, create_rows(rng, snapshot, 10_000).indexes)
    assert expit(logits).mean() == pytest.approx(0.01, rel=0.2)


def test_losses_are_not_those_of_the_training_rows():
    """With nothing to learn, only a model that has seen the labels can beat the true rate."""
    rng, snapshot = np.random.default_rng(6), create_prior(0.05)
    model = train_model(snapshot, base_rate=0.05)
    assert model.get_losses() is None
    model.learn_rows(create_rows(rng, snapshot, 10_000))
    model.refit_model(snapshot)
    losses = model.get_losses()
    assert [losses.local, losses.alone] == pytest.approx([losses.snapshot] * 2, rel=0.015)


def test_restored_model_continues_identically():
    rng = np.random.default_rng(0)
    truth = create_truth(rng, -5)
    old, new = create_rows(rng, truth, 300_000), create_rows(rng, truth, 20_000, START_S + 3e5)
    reports = create_reports(old, 500)
    model = train_model(truth, change_code(old, LabelCode.TRANSACTION))
    model.refit_model(truth)
    model.learn_rows(reports.select_rows(np.arange(0, reports.row_count, 2)))
    restored = LocalModel(truth, SIZES, 0.003, model.encode_state())
    for item in (model, restored):
        item.learn_rows(change_code(new, LabelCode.TRANSACTION))
        item.learn_rows(reports.select_rows(np.arange(1, reports.row_count, 2)))
        item.refit_model(truth)
    assert restored.encode_state() == model.encode_state()


def test_index_outside_the_model_is_not_scored():
    indexes = np.uint16([[0, 1, 11, 51]] * 99 + [[0, 1, 11, PARAMETER_COUNT]])
    with pytest.raises(ValueError, match="indexes"):
        train_model(PRIOR).compute_logits(PRIOR, indexes)


@pytest.mark.parametrize("logit_change", [-4, -1.9, -1, -0.5, 0.5, 1, 1.9, 4])
@pytest.mark.parametrize("is_change_announced", [False, True])
def test_refit_after_a_snapshot_change_equals_a_first_fit(logit_change, is_change_announced):
    """A refit can start between a new snapshot and the next call of `advance_rounds`."""
    rng, snapshot = np.random.default_rng(1), create_truth(np.random.default_rng(0), -5)
    rows, old_snapshot = create_rows(rng, snapshot, 20_000), snapshot.copy()
    old_snapshot[0] -= logit_change
    model = train_model(old_snapshot, rows)
    model.refit_model(old_snapshot)
    if is_change_announced:
        model.advance_rounds(8, snapshot)
    scores = expit(model.compute_logits(snapshot, rows.indexes))
    expected = expit(train_model(snapshot, rows).compute_logits(snapshot, rows.indexes))
    assert scores.mean() == pytest.approx(expected.mean(), rel=0.1)


@pytest.mark.parametrize("scale", [1e3, 1e20, 1e30, 1e37])
def test_snapshot_of_any_finite_size_is_fitted_without_overflow(scale):
    rng = np.random.default_rng(0)
    truth = create_truth(rng)
    model = train_model(truth, create_rows(rng, truth, 3_000))
    with np.errstate(all="raise", under="ignore"):
        model.refit_model(truth * np.float32(scale))
    assert np.abs(model.compute_weights(truth)).max() < 1_000


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("has_reports", [False, True])
def test_flood_in_the_newest_rows_does_not_raise_other_scores(seed, has_reports):
    rng = np.random.default_rng(seed)
    truth = create_truth(rng, -6)
    rows, flood = create_rows(rng, truth, 100_000), slice(94_000, 96_000, 2)
    rows.indexes[flood, 2:], rows.labels[flood] = (11, TERMINAL), 1
    batches = change_code(rows, LabelCode.TRANSACTION), create_reports(rows, 3_000)
    model = train_model(truth, *(batches if has_reports else [rows]))
    indexes = rows.indexes[(rows.indexes[:, 2] == 11) & (rows.indexes[:, -1] != TERMINAL)]
    scores = expit(model.compute_logits(truth, indexes))
    assert scores.mean() < 3 * expit(truth[indexes].sum(1)).mean()
