"""Stale weights do not withdraw a lasting outlier, such as an amount that is always fraud."""

import numpy as np
import pytest

from meshwell.learning import SharedModel
from meshwell.learning.constants import CAMPAIGN_THRESHOLD
from meshwell.learning.rule import InformationFilter
from meshwell.learning.staleness import MIN_SCALE, SCALE_OFFSET, get_weight_scale
from meshwell.privacy import WindowMechanism
from meshwell_testbed.checker import ContentHistory
from meshwell_testbed.records import SnapshotServed
from tests.learning.test_staleness import BASE_RATE, DELAY_CYCLES, SCHEDULE

FIELD_SIZES = (1, 20, 24, 1_000)
FIELDS = AMOUNTS, HOURS, MERCHANTS = slice(1, 21), slice(21, 45), slice(45, 1_045)
ROW_SHARES = np.concatenate([np.full(size, 1 / size) for size in (*FIELD_SIZES, 1)])
ROW_SHARES[AMOUNTS] = 0.0015, *[0.9985 / 19] * 19
OUTLIER_INDEX, OUTLIER_WEIGHT = 1, 5.0
MODEL_ARGUMENTS = SCHEDULE, FIELD_SIZES, WindowMechanism(FIELD_SIZES, 1.5, None)


def create_rule():
    rule = InformationFilter(SCHEDULE, FIELD_SIZES)
    rule.state.log_variances[-1] -= 1
    return rule


def run_epochs(rule, weights, first_epoch=30, index=OUTLIER_INDEX, seed=0):
    """Return each epoch's snapshot. `weights` are those at `index`, and all others are redrawn."""
    rng, state, snapshots = np.random.default_rng([seed, first_epoch]), rule.state, []
    for epoch, weight in enumerate(weights, first_epoch):
        state.weights[1:-1] = rng.normal(0, 0.3, sum(FIELD_SIZES[1:]))
        state.weights[index] = weight
        for field in FIELDS:
            frauds = ROW_SHARES[field] * np.exp(state.weights[field])
            state.log_exposures[field] = np.log(frauds / frauds.sum())
        rule.staleness.update_scale(epoch * DELAY_CYCLES // 3 + 1)
        snapshots.append(rule.compute_snapshot())
    return np.array(snapshots)


def train_rule(rule):
    run_epochs(rule, [OUTLIER_WEIGHT] * 30)
    assert get_weight_scale(rule.state) == MIN_SCALE
    return rule


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("weight", [4, 5, 7])
def test_lasting_outlier_is_published_while_other_weights_are_withdrawn(weight, seed):
    rule, history = create_rule(), ContentHistory()
    run_epochs(rule, [0] * 30, seed=seed)
    weights = np.random.default_rng(seed).normal(weight, 0.2, 30)
    snapshots = run_epochs(rule, weights, 60, seed=seed)
    assert snapshots[6:, OUTLIER_INDEX].min() > (weight - CAMPAIGN_THRESHOLD) / 4
    assert snapshots[6:, OUTLIER_INDEX].mean() > 0.8 * (weight - CAMPAIGN_THRESHOLD)
    assert np.abs(snapshots[:, OUTLIER_INDEX + 1 :]).max() < 0.01
    for epoch, snapshot in enumerate(snapshots):
        logits = tuple(snapshot[AMOUNTS].tolist())
        assert history.add_snapshot(SnapshotServed(epoch, epoch, logits)) is None


@pytest.mark.parametrize(
    ("index", "weights"),
    [
        (OUTLIER_INDEX, [5, 5, 5, 0, 0, 0]),
        (OUTLIER_INDEX, 5 - 0.3 * np.arange(15)),
        (MERCHANTS.start, [3] * 15),
    ],
    ids=["lasts one delay", "falls with a flood's reports", "is in a grouped field"],
)
def test_other_high_weights_are_not_published(index, weights):
    run_epochs(rule := create_rule(), [0] * 30)
    assert run_epochs(rule, weights, 60, index)[:, index].max() < 0.01


def test_published_rate_accounts_for_the_outlier():
    snapshot = train_rule(create_rule()).compute_snapshot()
    factor = np.prod([ROW_SHARES[field] @ np.exp(snapshot[field]) for field in FIELDS])
    assert np.exp(snapshot[0]) * factor == pytest.approx(BASE_RATE, rel=0.01)


@pytest.mark.parametrize("voted_scale", [1, 30])
def test_outlier_scale_is_at_most_1_and_falls_without_outliers(voted_scale):
    rule = train_rule(create_rule())
    rule.state.outlier_scale[:] = voted_scale
    expected = OUTLIER_WEIGHT - CAMPAIGN_THRESHOLD
    assert rule.compute_snapshot()[OUTLIER_INDEX] == pytest.approx(expected, abs=0.01)
    run_epochs(rule, [0] * 9, 60)
    assert rule.state.outlier_scale.item() < 0.05


@pytest.mark.parametrize("scale", [0.0, 0.03, 0.5, 1.0])
def test_restart_and_join_keep_an_outlier_that_is_newer_than_the_checkpoint(scale):
    model = SharedModel(*MODEL_ARGUMENTS, np.zeros(sum(FIELD_SIZES), np.float32), b"")
    rule = model.rule
    rule.state.log_variances[-1] -= 1
    train_rule(rule)
    rule.state.calibration[2], rule.state.log_exposures[OUTLIER_INDEX] = scale + SCALE_OFFSET, -6
    checkpoint = model.encode_checkpoint()
    rule.state.weights[OUTLIER_INDEX] += 0.5
    model.served.update_snapshot(20 * DELAY_CYCLES)
    assert model.parameters[OUTLIER_INDEX] > OUTLIER_WEIGHT - CAMPAIGN_THRESHOLD
    joined = create_rule()
    joined.state.merge_parts([rule.state.decode_part(rule.state.encode_part())], 1, has_vote=False)
    restarted = SharedModel(*MODEL_ARGUMENTS, model.parameters, checkpoint, model.summary).rule
    for other in joined, restarted:
        np.testing.assert_allclose(other.state.weights, rule.state.weights, atol=0.005)
        np.testing.assert_allclose(other.compute_snapshot(), model.parameters, atol=0.005)
