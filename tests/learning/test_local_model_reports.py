"""The local model on transactions, fraud reports and retractions that arrive apart."""

from typing import NamedTuple

import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import LabelCode
from meshwell.learning.local_model import LocalModel
from tests.learning.test_local_model import (
    SIZES,
    TERMINAL,
    compute_expected_loss,
    create_prior,
    create_rows,
    create_truth,
)

PERIODS_PER_DAY, PERIOD_COUNT, PERIOD_ROW_COUNT = 10, 100, 3_000


class Stream(NamedTuple):
    """A time is in periods. The second field is the period of the day."""

    truth: np.ndarray
    indexes: np.ndarray
    times: np.ndarray
    fraud_rows: np.ndarray

    def send_rows(self, model, snapshot, rows, code):
        codes = np.full(len(self.times[rows]), code, np.uint8)
        model.learn_rows(snapshot, self.indexes[rows], codes, 1e9 + 8_640 * self.times[rows])


@pytest.fixture(scope="module")
def stream():
    rng, row_count = np.random.default_rng(0), PERIOD_COUNT * PERIOD_ROW_COUNT
    truth, times = create_truth(rng, -5), np.arange(row_count) / PERIOD_ROW_COUNT
    indexes, _ = create_rows(rng, truth, row_count)
    indexes[:, 1] = 1 + times % PERIODS_PER_DAY
    is_fraud = rng.random(row_count) < expit(truth[indexes].sum(1))
    return Stream(truth, indexes, times, np.flatnonzero(is_fraud))


def replay_stream(
    stream, snapshot, open_periods=range(10), share=1.0, first_period=0, false_count=0
):
    """Return the model, and for each day its mean score over the true fraud rate."""
    rng, model = np.random.default_rng(1), LocalModel(snapshot, SIZES, 0.003)
    false_rows = rng.integers(len(stream.times), size=false_count)
    rows = np.append(false_rows, stream.fraud_rows[rng.random(len(stream.fraud_rows)) < share])
    due_times = stream.times[rows] + 6 * rng.lognormal(0, 1, len(rows)).clip(max=6)
    sums, sent_time = np.zeros((PERIOD_COUNT // PERIODS_PER_DAY, 2)), first_period - 10
    for period in range(first_period, PERIOD_COUNT):
        new_rows = slice(period * PERIOD_ROW_COUNT, (period + 1) * PERIOD_ROW_COUNT)
        indexes = stream.indexes[new_rows]
        logits = model.compute_logits(snapshot, indexes), stream.truth[indexes].sum(1)
        sums[period // PERIODS_PER_DAY] += expit(logits).sum(axis=1)
        stream.send_rows(model, snapshot, new_rows, LabelCode.TRANSACTION)
        if period % PERIODS_PER_DAY in open_periods:
            for code, code_rows, times in (
                (LabelCode.FRAUD_REPORT, rows, due_times),
                (LabelCode.RETRACTION, false_rows, due_times[:false_count] + 1),
            ):
                is_due = (sent_time <= times) & (times < period + 1)
                stream.send_rows(model, snapshot, np.sort(code_rows[is_due]), code)
            sent_time = period + 1
    return model, np.divide(*sums[first_period // PERIODS_PER_DAY :].T)


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="continuous"),
        pytest.param({"open_periods": [9]}, id="nightly"),
        pytest.param({"open_periods": [4, 5, 6]}, id="office-hours"),
        pytest.param({"open_periods": [9], "first_period": 39}, id="joins-before-the-nightly-file"),
        pytest.param({"open_periods": [9], "false_count": 1_000}, id="retractions"),
        pytest.param({"share": 0.3}, id="partial"),
        pytest.param({"share": 0.0}, id="no-reports"),
    ],
)
def test_scores_stay_calibrated_and_losses_rank_the_models(stream, options):
    model, ratios = replay_stream(stream, stream.truth, **options)
    assert ratios == pytest.approx(1, abs=0.2)
    losses = model.get_losses()
    if options.get("share") == 0:
        assert losses is None
    else:
        assert losses.snapshot < losses.alone
        assert losses.snapshot < 0.98 * losses.base_rate


def test_reports_overrule_a_snapshot_that_is_unrelated_and_too_low(stream):
    snapshot = create_truth(np.random.default_rng(2), -8)
    snapshot[1:11] = stream.truth[1:11]
    model, ratios = replay_stream(stream, snapshot, open_periods=[9])
    assert ratios[-1] == pytest.approx(1, abs=0.2)
    losses = model.get_losses()
    assert max(losses.local, losses.alone) < 0.98 * losses.snapshot


@pytest.mark.parametrize("order", [1, -1], ids=["transactions-first", "reports-first"])
def test_history_trains_from_two_whole_files(stream, order):
    snapshot = create_prior(0.003)
    model = LocalModel(snapshot, SIZES, 0.003)
    files = [(slice(None), LabelCode.TRANSACTION), (stream.fraud_rows, LabelCode.FRAUD_REPORT)]
    for rows, code in files[::order]:
        stream.send_rows(model, snapshot, rows, code)
    logits, true_logits = (
        model.compute_logits(snapshot, stream.indexes),
        stream.truth[stream.indexes].sum(1),
    )
    rate = expit(true_logits).mean()
    assert expit(logits).mean() == pytest.approx(rate, rel=0.2)
    base_loss = compute_expected_loss(np.log(rate), true_logits)
    assert compute_expected_loss(logits, true_logits) < 0.985 * base_loss


@pytest.mark.parametrize("code", [LabelCode.TRANSACTION, LabelCode.LEGITIMATE])
def test_reports_raise_a_terminal_and_retractions_lower_it(stream, code):
    model, rows = LocalModel(stream.truth, SIZES, 0.003), stream.indexes[:6].copy()
    rows[:, -1] = TERMINAL
    stream.send_rows(model, stream.truth, slice(2_000), code)
    logits = [model.compute_logits(stream.truth, rows).mean()]
    for report_code in (LabelCode.FRAUD_REPORT, LabelCode.RETRACTION):
        model.learn_rows(stream.truth, rows, np.full(6, report_code, np.uint8))
        logits.append(model.compute_logits(stream.truth, rows).mean())
    assert logits[1] > logits[0] + 2
    assert logits[2] == pytest.approx(logits[0], abs=0.7)


@pytest.mark.parametrize("first_transaction_count", [0, 1])
@pytest.mark.parametrize("report_lead_s", [0, 50])
@pytest.mark.parametrize("seed", range(5))
def test_fraud_rate_of_labelled_rows_outlasts_the_first_reports(
    first_transaction_count, report_lead_s, seed
):
    rng, snapshot = np.random.default_rng(seed), create_prior(0.003)
    model, (indexes, labels) = (
        LocalModel(snapshot, SIZES, 0.003),
        create_rows(rng, create_truth(rng, -1), 3_000),
    )

    def send_rows(count, code, time_s):
        model.learn_rows(
            snapshot, indexes[:count], np.uint8([code] * count), np.full(count, time_s)
        )

    send_rows(first_transaction_count, LabelCode.TRANSACTION, 1e9)
    model.learn_rows(snapshot, indexes, labels)
    send_rows(40, LabelCode.TRANSACTION, 1e9)
    send_rows(4, LabelCode.FRAUD_REPORT, 1e9 + report_lead_s)
    assert expit(model.compute_logits(snapshot, indexes)).mean() == pytest.approx(
        labels.mean(), rel=0.2
    )


def test_state_is_bounded_and_a_restored_model_continues_identically(stream):
    model, sizes = LocalModel(stream.truth, SIZES, 0.003), []
    for start in range(0, 300_000, 50_000):
        stream.send_rows(model, stream.truth, slice(start, start + 50_000), LabelCode.TRANSACTION)
        sizes.append(len(model.encode_state()))
    assert max(sizes) < 1.4 * sizes[0]
    stream.send_rows(model, stream.truth, stream.fraud_rows[::2], LabelCode.FRAUD_REPORT)
    restored = LocalModel(stream.truth, SIZES, 0.003, model.encode_state())
    assert restored.encode_state() == model.encode_state()
    for item in (model, restored):
        stream.send_rows(item, stream.truth, slice(20_000), LabelCode.TRANSACTION)
        stream.send_rows(item, stream.truth, stream.fraud_rows[1::2], LabelCode.FRAUD_REPORT)
    assert restored.encode_state() == model.encode_state()


@pytest.mark.parametrize("seed", range(12))
def test_any_sequence_of_codes_and_times_keeps_the_state_finite(seed):
    rng, snapshot = np.random.default_rng(seed), create_prior(0.003)
    model = LocalModel(snapshot, SIZES, 0.003)
    for _ in range(40):
        snapshot = create_truth(rng) * np.float32(rng.choice([1, 1, 30]))
        indexes, _ = create_rows(rng, snapshot, rng.choice([1, 30, 3_000]))
        indexes = np.resize(indexes[: rng.choice([1, 3_000])], indexes.shape)
        codes = np.uint8(rng.choice(5, len(indexes), p=rng.dirichlet([0.2] * 5)))
        times = rng.choice([np.nan, 1e8, 1e9, 1e9, 9e9]) + rng.random(len(indexes))
        model.learn_rows(snapshot, indexes, codes, times)
        model = LocalModel(snapshot, SIZES, 0.003, model.encode_state())
        arrays = model._filters.get_arrays()
        assert all(
            np.isfinite(array).all() for array in [*arrays.values(), model.get_losses() or 0]
        )
        assert arrays["variances"].min() > 0
        assert arrays["jump_odds"].min() >= 0
