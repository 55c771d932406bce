import numpy as np
import pytest

from meshwell.learning import local_model as constants
from meshwell.learning.local_model import LocalModel

SIZES = (1, 10, 40)
OFFSETS = np.cumsum([0, *SIZES])
PARAMETER_COUNT = OFFSETS[-1]


def compute_sigmoid(logits):
    return 1 / (1 + np.exp(-logits))


def create_truth(rng):
    return np.float32([-2, *rng.normal(0, 0.6, PARAMETER_COUNT - 1)])


def create_rows(rng, truth, row_count):
    indexes = rng.integers(OFFSETS[:-1], OFFSETS[1:], (row_count, 3)).astype(np.uint16)
    return indexes, np.uint8(rng.random(row_count) < compute_sigmoid(truth[indexes].sum(1)))


def learn_row_plainly(state, snapshot, row, label):
    """The twin of `_model.c`. `state` has the rows (two means, two variances)."""

    def update_filter(means, variances, inputs, logit):
        probability = compute_sigmoid(logit)
        curvature = probability * (1 - probability)
        gain = 1 / (1 + curvature * (variances @ inputs**2))
        covariances = variances * inputs
        return (
            means - covariances * gain * (probability - label),
            variances - covariances**2 * gain * curvature,
        )

    logit = snapshot[row].sum()
    differences = state[row, :2].sum(0) + np.array([0, snapshot[0] - logit])
    local_logit = logit + state[-1, :2] @ differences
    means, state[-1, 2:] = update_filter(state[-1, :2], state[-1, 2:], differences, local_logit)
    state[-1, :2] = np.clip(means, 0.01, 1)
    for index, difference in enumerate(differences):
        state[row, index], state[row, index + 2] = update_filter(
            state[row, index], state[row, index + 2], np.ones(len(row)), logit + difference
        )
    return local_logit


def decode_state(model):
    return np.frombuffer(model.encode_state(), "<f4").reshape(-1, 4).astype(np.float64)


def test_native_filters_match_their_twin():
    rng, model = np.random.default_rng(0), LocalModel(PARAMETER_COUNT)
    snapshot, state = create_truth(rng), decode_state(model)
    for row, label in zip(*create_rows(rng, create_truth(rng), 1_000), strict=True):
        expected_logit = learn_row_plainly(state, snapshot, row, label)
        assert model.compute_logits(snapshot, row[None]) == pytest.approx(expected_logit, abs=1e-3)
        model.learn_rows(snapshot, row[None], label[None])
    np.testing.assert_allclose(decode_state(model), state, atol=1e-3)


def test_state_reverts_to_the_prior_at_the_rate_of_the_time_scale():
    rng, model = np.random.default_rng(1), LocalModel(PARAMETER_COUNT)
    prior = decode_state(model)
    model.learn_rows(create_truth(rng), *create_rows(rng, create_truth(rng), 1_000))
    before = decode_state(model)
    for _ in range(1_000):
        model.advance_round(5_000)
    rates = np.array(
        [constants.PARAMETER_REVERSIONS] * PARAMETER_COUNT + [constants.WEIGHT_REVERSIONS]
    )
    retentions = np.exp(-np.hstack([rates, 2 * rates]) / 5)
    np.testing.assert_allclose(
        decode_state(model), prior + retentions * (before - prior), atol=1e-5
    )


@pytest.mark.parametrize("snapshot_kind", ["exact", "prior", "unrelated"])
def test_local_model_approaches_the_truth_whatever_the_snapshot(snapshot_kind):
    rng, model = np.random.default_rng(2), LocalModel(PARAMETER_COUNT)
    truth = create_truth(rng)
    prior = np.float32([-2, *np.zeros(PARAMETER_COUNT - 1)])
    snapshot = {"exact": truth, "prior": prior, "unrelated": create_truth(rng)}[snapshot_kind]
    for _ in range(1_000):
        model.learn_rows(snapshot, *create_rows(rng, truth, 100))
        model.advance_round(3_000)
    indexes, _ = create_rows(rng, truth, 5_000)
    errors = model.compute_logits(snapshot, indexes) - truth[indexes].sum(1)
    assert np.sqrt(np.mean(errors**2)) < (0.05 if snapshot_kind == "exact" else 0.2)
    restored = LocalModel(PARAMETER_COUNT, model.encode_state())
    assert np.array_equal(*(item.compute_logits(snapshot, indexes) for item in (model, restored)))


def test_index_outside_the_model_is_refused():
    model, snapshot = LocalModel(PARAMETER_COUNT), np.zeros(PARAMETER_COUNT, np.float32)
    indexes = np.uint16([[0, 1, PARAMETER_COUNT]])
    with pytest.raises(ValueError, match="are_indexes_valid"):
        model.learn_rows(snapshot, indexes, np.uint8([0]))
    with pytest.raises(ValueError, match="are_indexes_valid"):
        model.compute_logits(snapshot, indexes)


@pytest.mark.parametrize("field_count", [1, 2, 4, 7, 17])
@pytest.mark.parametrize("bias", [-2, -100, 100])
def test_a_batch_matches_the_twin_and_reports_its_losses(field_count, bias):
    rng, model = np.random.default_rng(field_count), LocalModel(5 * field_count)
    snapshot, state = rng.normal(0, 0.3, 5 * field_count).astype(np.float32), decode_state(model)
    snapshot[0] = bias
    indexes = np.uint16(5 * np.arange(field_count) + rng.integers(0, 5, (101, field_count)))
    indexes[:, 0], labels = 0, rng.integers(0, 2, 101, np.uint8)
    rows = zip(indexes, labels, strict=True)
    logits = [[learn_row_plainly(state, snapshot, *row) for row in rows], snapshot[indexes].sum(1)]
    model.learn_rows(snapshot, indexes, labels)
    np.testing.assert_allclose(decode_state(model), state, rtol=1e-3, atol=1e-4)
    losses = np.logaddexp(0, np.clip(logits, -30, 30) * (1 - 2.0 * labels)).mean(1)
    assert model.get_losses()[:2] == pytest.approx(losses, rel=1e-4)
