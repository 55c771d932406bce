from types import SimpleNamespace

import numpy as np
import pytest
from scipy.special import expit, logit

from meshwell.learning.local_model import MAX_QUEUED_ROW_COUNT, LocalModel
from meshwell.learning.local_model_filters import Filters
from tests.learning import local_model_twin

SIZES = (1, 10, 40, 2_000)
OFFSETS = np.cumsum([0, *SIZES])
PARAMETER_COUNT = OFFSETS[-1]
TERMINAL = OFFSETS[-1] - 1


def create_truth(rng, bias=-3.0):
    """The terminals, which are the last field, have no effect."""
    return np.float32([bias, *rng.normal(0, 0.6, OFFSETS[-2] - 1), *np.zeros(SIZES[-1])])


def create_prior(base_rate):
    return np.float32([logit(base_rate), *np.zeros(PARAMETER_COUNT - 1)])


def create_rows(rng, truth, row_count):
    indexes = rng.integers(OFFSETS[:-1], OFFSETS[1:], (row_count, len(SIZES))).astype(np.uint16)
    return indexes, np.uint8(rng.random(row_count) < expit(truth[indexes].sum(1)))


def compute_expected_loss(logits, true_logits):
    return np.mean(np.logaddexp(0, logits) - expit(true_logits) * logits)


@pytest.mark.parametrize("field_count", [1, 2, 7, 17])
@pytest.mark.parametrize("bias", [-2, -7, -100, 100])
@pytest.mark.parametrize("weight_choices", [[1], [1, -1, 0.3, 4]])
def test_native_filters_match_their_twin(field_count, bias, weight_choices):
    rng, filters = np.random.default_rng(field_count), Filters([5] * field_count, 0.01)
    snapshot = np.float32([bias, *rng.normal(0, 0.3, 5 * field_count - 1)])
    for _ in range(40):
        twin = SimpleNamespace(
            **{name: np.float64(array) for name, array in filters.get_arrays().items()}
        )
        indexes = np.uint16(5 * np.arange(field_count) + rng.integers(0, 5, (6, field_count)))
        indexes[:, 0], labels = 0, np.uint8(rng.random(6) < 0.3)
        weights = np.float32(rng.choice(weight_choices, 6))
        rows = zip(indexes, labels.tolist(), weights, strict=True)
        expected = [local_model_twin.learn_row(twin, snapshot, *row) for row in rows]
        actual = filters.run_rows(snapshot, indexes, labels, weights)
        np.testing.assert_allclose(actual.T, expected, atol=1e-3)
        for name, array in filters.get_arrays().items():
            # The kernel finds the other fields' odds by a subtraction in float32.
            tolerance = 0.02 if name == "jump_odds" else 0.002
            np.testing.assert_allclose(array, getattr(twin, name), tolerance, 1e-4, err_msg=name)


def test_index_outside_the_model_is_refused():
    snapshot, indexes = (
        create_prior(0.01),
        np.uint16([[0, 1, 11, 51]] * 99 + [[0, 1, 11, PARAMETER_COUNT]]),
    )
    model = LocalModel(snapshot, SIZES, 0.01)
    for code in range(5):
        model.learn_rows(snapshot, indexes, np.uint8([code] * 100))
        with pytest.raises(ValueError, match="indexes"):
            model.train_queued_rows()
    with pytest.raises(ValueError, match="indexes"):
        model.compute_logits(snapshot, indexes)


@pytest.mark.parametrize("row_count", [300, 100_000])
@pytest.mark.parametrize("snapshot_kind", ["exact", "prior", "unrelated"])
def test_loss_is_near_the_better_of_snapshot_and_training_alone(snapshot_kind, row_count):
    losses = []
    for rng in np.random.default_rng(2).spawn(5):
        truth, other = create_truth(rng), create_truth(rng)
        snapshot = {"exact": truth, "prior": create_prior(0.06), "unrelated": other}[snapshot_kind]
        model = LocalModel(snapshot, SIZES, 0.06)
        # Telling that a snapshot is unrelated takes about a hundred frauds.
        extra_count = 3_000 * (snapshot_kind == "unrelated")
        model.learn_rows(snapshot, *create_rows(rng, truth, row_count + extra_count))
        indexes, _ = create_rows(rng, truth, 20_000)
        candidates = (
            model.compute_logits(snapshot, indexes),
            snapshot[indexes].sum(1),
            model.compute_alone_logits(snapshot, indexes),
            truth[indexes].sum(1),
        )
        losses.append([compute_expected_loss(logits, candidates[-1]) for logits in candidates])
    local_loss, snapshot_loss, alone_loss, true_loss = np.mean(losses, axis=0)
    assert local_loss < 1.01 * min(snapshot_loss, alone_loss)
    assert row_count < 100_000 or local_loss < 1.015 * true_loss


@pytest.mark.parametrize("declared_rate", [0.0001, 0.5])
def test_base_rate_is_learned(declared_rate):
    rng, snapshot = np.random.default_rng(3), create_prior(declared_rate)
    model = LocalModel(snapshot, SIZES, declared_rate)
    model.learn_rows(snapshot, *create_rows(rng, create_prior(0.01), 50_000))
    indexes, _ = create_rows(rng, snapshot, 10_000)
    assert expit(model.compute_logits(snapshot, indexes)).mean() == pytest.approx(0.01, rel=0.2)


def test_strong_effects_are_learned_without_a_snapshot():
    rng, snapshot = np.random.default_rng(8), create_prior(0.003)
    truth, model = 3 * create_truth(rng, -2), LocalModel(snapshot, SIZES, 0.003)
    model.learn_rows(snapshot, *create_rows(rng, truth, 50_000))
    indexes, _ = create_rows(rng, truth, 20_000)
    logits, true_logits = model.compute_logits(snapshot, indexes), truth[indexes].sum(1)
    assert compute_expected_loss(logits, true_logits) < 1.03 * compute_expected_loss(
        true_logits, true_logits
    )


def test_correction_is_forgotten_when_the_snapshot_learns_the_same():
    rng, wrong, truth = np.random.default_rng(4), create_prior(0.2), create_prior(0.002)
    model = LocalModel(wrong, SIZES, 0.2)
    model.learn_rows(wrong, *create_rows(rng, truth, 3_000))
    indexes, labels = create_rows(rng, truth, 10)
    model.learn_rows(truth, indexes, labels)
    assert expit(model.compute_logits(truth, indexes)).mean() == pytest.approx(0.002, rel=0.4)


def test_terminal_that_turns_fraudulent_is_learned_and_later_cleared():
    rng = np.random.default_rng(5)
    truth, model = create_truth(rng, -6), LocalModel(create_prior(0.003), SIZES, 0.003)
    scores = []
    for terminal in range(TERMINAL - 10, TERMINAL):
        for label in [1] * 10 + [0] * 10:
            indexes, labels = create_rows(rng, truth, 500)
            indexes[0, -1], labels[indexes[:, -1] == terminal] = terminal, label
            scores.append(expit(model.compute_logits(truth, indexes[:1]))[0])
            model.learn_rows(truth, indexes, labels)
    scores = np.reshape(scores, (10, 20))
    medians = np.median(scores, axis=0)
    assert medians[0] < 0.02
    assert medians[4] > 0.5
    assert medians[-1] < 0.05
    assert scores[0, 4:10].mean() > 0.03, "the first such terminal already stands out"


def test_losses_are_those_of_the_scores_before_training():
    rng = np.random.default_rng(6)
    snapshot, model = create_truth(rng), LocalModel(create_prior(0.05), SIZES, 0.05)
    assert model.get_losses() is None
    indexes, labels = create_rows(rng, create_truth(rng), 200)
    logits = []
    for row, label in zip(indexes[:, None], labels[:, None], strict=True):
        local, alone = (
            model.compute_logits(snapshot, row),
            model.compute_alone_logits(snapshot, row),
        )
        logits.append([local[0], snapshot[row].sum(), alone[0], logit(labels.mean())])
        model.learn_rows(snapshot, row, label)
    losses = np.logaddexp(0, logits) - labels[:, None] * logits
    assert model.get_losses() == pytest.approx([*losses.mean(axis=0), labels.sum()], rel=0.015)


def test_version_1_state_keeps_its_scores():
    rng = np.random.default_rng(7)
    snapshot, (indexes, _) = create_truth(rng, -6), create_rows(rng, create_truth(rng), 100)
    means, blend = rng.normal(0, 0.3, (PARAMETER_COUNT, 2)), np.array([0.6, 0.3])
    state = np.vstack([np.hstack([means, np.full_like(means, 0.01)]), [*blend, 0.1, 0.1]])
    snapshot_logits, sums = snapshot[indexes].sum(1), means[indexes].sum(1)
    sums[:, 1] += snapshot[0] - snapshot_logits
    model = LocalModel(snapshot, SIZES, 0.01, state.astype("<f4").tobytes())
    expected = snapshot_logits + sums @ blend
    np.testing.assert_allclose(model.compute_logits(snapshot, indexes), expected, atol=1e-4)


@pytest.mark.parametrize("batch_row_count", [1, 300, MAX_QUEUED_ROW_COUNT + 1])
@pytest.mark.parametrize(
    "method", ["compute_logits", "compute_alone_logits", "get_losses", "encode_state"]
)
def test_every_read_reflects_the_queued_rows(method, batch_row_count):
    rng = np.random.default_rng(9)
    snapshots = create_truth(rng), create_truth(rng)
    queued, trained, untrained = (LocalModel(snapshots[0], SIZES, 0.01) for _ in range(3))
    for snapshot in snapshots:
        indexes, labels = create_rows(rng, snapshot, batch_row_count)
        queued.learn_rows(snapshot, indexes, labels)
        trained.learn_rows(snapshot, indexes, labels)
        trained.train_queued_rows()
    arguments = (snapshot, indexes) if method.endswith("logits") else ()
    actual = getattr(queued, method)(*arguments)
    assert np.array_equal(actual, getattr(trained, method)(*arguments))
    assert not np.array_equal(actual, getattr(untrained, method)(*arguments))


@pytest.mark.parametrize("logit_change", [1.5, 2.6, 4])
@pytest.mark.parametrize("seed", range(3))
def test_campaign_at_a_common_value_does_not_overshoot(logit_change, seed):
    rng, snapshot, truth = np.random.default_rng(seed), create_prior(0.003), create_prior(0.003)
    model, (probe, _) = LocalModel(snapshot, SIZES, 0.003), create_rows(rng, truth, 100)
    truth[1], probe[:, 1] = logit_change, 1
    for _ in range(100):
        model.learn_rows(snapshot, *create_rows(rng, truth, 300))
        excess = model.compute_alone_logits(snapshot, probe) - truth[probe].sum(1)
        assert excess.mean() < 2
