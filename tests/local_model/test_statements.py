"""The model is a function of the set of rows, and the latest statement about each one stands."""

import numpy as np
import pytest

from meshwell.features import EncodedBatch, LabelCode
from meshwell.local_model import LocalModel
from meshwell.local_model.sample import compute_control_rates, compute_newest_control_rate
from tests.local_model.support import (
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
MAX_LOGIT_DIFFERENCE = np.log(1.1)


def run_due_refit(model):
    if task := model.create_refit_task(PRIOR):
        task()()


@pytest.mark.parametrize("row_count", [8_000, 300_000])
@pytest.mark.parametrize("kind", ["labelled", "reports", "without-ids", "without-times"])
def test_order_and_batching_do_not_change_the_scores(kind, row_count):
    rng = np.random.default_rng(0)
    rows = create_rows(rng, create_truth(rng, -4), row_count)
    rows.id_hashes *= kind != "without-ids"
    rows.event_times *= np.nan if kind == "without-times" else 1
    files = [rows]
    if kind == "reports":
        files = [change_code(rows, LabelCode.TRANSACTION), create_reports(rows, 500)]
    results = []
    for order, batch_row_count in ((1, row_count), (1, 700), (-1, 5_000), (0, 5_000)):
        model, arrival_s = LocalModel(PRIOR, SIZES, 0.003), 1.7e9
        for file in files[:: order or 1]:
            numbers = (
                np.arange(file.row_count)[::order] if order else rng.permutation(file.row_count)
            )
            for start in range(0, file.row_count, batch_row_count):
                arrival_s += 0.01
                model.learn_rows(file.select_rows(numbers[start:][:batch_row_count]), arrival_s)
                run_due_refit(model)
        for _ in range(2):
            model.advance_rounds(8, PRIOR)
            run_due_refit(model)
        results.append(model.compute_current_logits(PRIOR, rows.indexes[:5_000]))
    is_exact = kind != "without-times"
    assert np.ptp(results, axis=0).max() < (1e-5 if is_exact else MAX_LOGIT_DIFFERENCE)


def test_every_row_changes_the_model_also_after_a_restart():
    rng = np.random.default_rng(1)
    rows = create_rows(rng, create_truth(rng, -5), 200_020)
    model = train_model(PRIOR, rows.select_rows(slice(200_000)))
    model.refit_model(PRIOR)
    previous = None
    for index in range(200_000, 200_020):
        model.learn_rows(rows.select_rows(slice(index, index + 1)))
        restored = LocalModel(PRIOR, SIZES, 0.003, model.encode_state())
        assert restored.encode_state() == model.encode_state()
        restored.refit_model(PRIOR)
        assert not np.array_equal(previous, previous := restored.compute_weights(PRIOR))


@pytest.mark.parametrize("report_lead_s", [None, -1e6, 1e6])
@pytest.mark.parametrize("transaction_count", [0, 100_000])
def test_rows_that_no_regression_can_use_change_the_scores(transaction_count, report_lead_s):
    rng = np.random.default_rng(4)
    snapshot = create_truth(rng, -6)
    rows = change_code(create_rows(rng, snapshot, transaction_count), LabelCode.TRANSACTION)
    code = LabelCode.TRANSACTION if report_lead_s is None else LabelCode.FRAUD_REPORT
    new = change_code(create_rows(rng, snapshot, 20, START_S + (report_lead_s or 0)), code)
    model = train_model(snapshot, rows)
    for index in range(new.row_count):
        row = new.select_rows([index])
        before = model.compute_logits(snapshot, new.indexes)
        model.learn_rows(row)
        model = LocalModel(snapshot, SIZES, 0.003, model.encode_state())
        assert not np.array_equal(model.compute_logits(snapshot, new.indexes), before)
    np.testing.assert_allclose(model.compute_weights(snapshot), snapshot, atol=0.02)


@pytest.mark.parametrize("code", [LabelCode.TRANSACTION, LabelCode.LEGITIMATE])
@pytest.mark.parametrize("has_ids", [True, False])
def test_reports_raise_a_terminal_and_retractions_lower_it(code, has_ids):
    rng = np.random.default_rng(2)
    rows = create_rows(rng, create_truth(rng, -5), 2_000)
    rows.indexes[-60::10, -1], rows.labels[-60:] = TERMINAL, 0
    rows.id_hashes *= has_ids
    model = train_model(PRIOR, change_code(rows, code), create_reports(rows, 1))
    burst = rows.select_rows(np.arange(-60, 0, 10))
    logits = [model.compute_logits(PRIOR, burst.indexes).mean()]
    for report_code in (LabelCode.FRAUD_REPORT, LabelCode.RETRACTION):
        model.learn_rows(change_code(burst, report_code, 1))
        logits.append(model.compute_logits(PRIOR, burst.indexes).mean())
    assert logits[1] > logits[0] + 2
    assert logits[2] == pytest.approx(logits[0], abs=MAX_LOGIT_DIFFERENCE)


def test_state_is_bounded():
    rng, model, sizes = np.random.default_rng(3), LocalModel(PRIOR, SIZES, 0.003), []
    for step in range(12):
        model.learn_rows(create_rows(rng, create_prior(0.05), 100_000, 1.6e9 + 1e5 * step))
        model.refit_model(PRIOR)
        sizes.append(len(model.encode_state()))
    assert max(sizes) < 1.2 * sizes[0]


@pytest.mark.parametrize("seed", range(12))
def test_any_sequence_of_codes_and_times_gives_finite_weights(seed):
    rng, model = np.random.default_rng(seed), LocalModel(PRIOR, SIZES, 0.003)
    for step in range(30):
        snapshot = create_truth(rng) * np.float32(rng.choice([1, 1, 30]))
        count = rng.choice([0, 1, 30, 3_000])
        indexes = create_rows(rng, snapshot, count).indexes
        indexes = np.resize(indexes[: rng.choice([1, 3_000])], indexes.shape)
        codes = np.uint8(rng.choice(5, count, p=rng.dirichlet([0.2] * 5)))
        ids = rng.integers(rng.choice([1, 100, 2**62]), size=count, dtype=np.uint64)
        times = rng.choice([np.nan, 1e8, 1e9, 1e9, 9e9], (2, 1)) + rng.random(count) * (step % 3)
        add_rows = model.restate_rows if rng.random() < 0.3 else model.learn_rows
        add_rows(EncodedBatch(indexes, codes, ids, *times), 1e9)
        if step % 5 == 0:
            model = LocalModel(snapshot, SIZES, 0.003, model.encode_state())
        with np.errstate(all="raise", under="ignore"):
            model.refit_model(snapshot)
        assert np.isfinite(model.compute_weights(snapshot)).all()
        assert np.isfinite(model.get_losses() or 0).all()


@pytest.mark.parametrize("code", [None, LabelCode.TRANSACTION])
@pytest.mark.parametrize("batch_count", [1, 7, 45])
@pytest.mark.parametrize("reader", ["state", "logits", "weights", "refit"])
def test_every_read_includes_the_queued_batches(reader, batch_count, code):
    rng = np.random.default_rng(5)
    rows = create_rows(rng, create_truth(rng, -5), 100 * batch_count)
    rows = change_code(rows, code) if code else rows
    batches = [rows.select_rows(item) for item in np.arange(rows.row_count).reshape(-1, 100)]
    read_model = {
        "state": LocalModel.encode_state,
        "logits": lambda model: model.compute_current_logits(PRIOR, rows.indexes).tobytes(),
        "weights": lambda model: model.compute_weights(PRIOR).tobytes(),
        "refit": lambda model: model.compute_logits(PRIOR, rows.indexes).tobytes(),
    }[reader]
    queued = train_model(PRIOR, *(batch.pack_columns() for batch in batches))
    assert read_model(queued) == read_model(train_model(PRIOR, *batches))


def test_newest_control_rate_is_that_of_rank_0_and_never_rises():
    row_counts = np.geomspace(1, 2**30, 200).astype(int).tolist()
    rates = [compute_newest_control_rate(count, 60) for count in row_counts]
    expected = [compute_control_rates(np.zeros(1), count, 60).item() for count in row_counts]
    assert rates == pytest.approx(expected, rel=1e-3)
    assert rates == sorted(rates, reverse=True)
