import numpy as np
import pytest
from scipy.special import expit

from meshwell.features import EncodedBatch, LabelCode
from meshwell.local_model import LocalModel
from meshwell_testbed.workload.cards import DAY_S, FIELD_SIZES, CardHistory, generate_card_history
from tests.importer.simulated_stolen_cards import generate_transactions
from tests.local_model.support import (
    START_S,
    TERMINAL,
    change_code,
    compute_expected_loss,
    create_prior,
    create_reports,
    create_rows,
    create_truth,
    train_model,
)


@pytest.mark.parametrize("row_count", [300, 100_000])
@pytest.mark.parametrize("snapshot_kind", ["exact", "prior", "unrelated"])
def test_loss_is_near_the_better_of_snapshot_and_training_alone(snapshot_kind, row_count):
    losses, prior = [], create_prior(0.06)
    for rng in np.random.default_rng(2).spawn(5):
        truth, other = create_truth(rng), create_truth(rng)
        snapshot = {"exact": truth, "prior": prior, "unrelated": other}[snapshot_kind]
        # Telling that a snapshot is unrelated takes about a hundred frauds.
        rows = create_rows(rng, truth, row_count + 3_000 * (snapshot_kind == "unrelated"))
        indexes = create_rows(rng, truth, 20_000).indexes
        candidates = (
            train_model(snapshot, rows, base_rate=0.06).compute_logits(snapshot, indexes),
            snapshot[indexes].sum(1),
            train_model(prior, rows, base_rate=0.06).compute_logits(prior, indexes),
            truth[indexes].sum(1),
        )
        losses.append([compute_expected_loss(logits, candidates[-1]) for logits in candidates])
    local_loss, snapshot_loss, alone_loss, true_loss = np.mean(losses, axis=0)
    assert local_loss < 1.01 * min(snapshot_loss, alone_loss)
    assert row_count < 100_000 or local_loss < 1.015 * true_loss


@pytest.mark.parametrize("declared_rate", [0.0001, 0.5])
def test_base_rate_is_learned(declared_rate):
    rng, snapshot = np.random.default_rng(3), create_prior(declared_rate)
    rows = create_rows(rng, create_prior(0.01), 50_000)
    logits = train_model(snapshot, rows, base_rate=declared_rate).compute_logits(
        snapshot, rows.indexes
    )
    assert expit(logits).mean() == pytest.approx(0.01, rel=0.2)


def test_strong_effects_are_learned_without_a_snapshot():
    rng, snapshot = np.random.default_rng(8), create_prior(0.003)
    truth = 3 * create_truth(rng, -2)
    model = train_model(snapshot, create_rows(rng, truth, 50_000))
    indexes = create_rows(rng, truth, 20_000).indexes
    logits, true_logits = model.compute_logits(snapshot, indexes), truth[indexes].sum(1)
    true_loss = compute_expected_loss(true_logits, true_logits)
    assert compute_expected_loss(logits, true_logits) < 1.03 * true_loss


def test_correction_is_dropped_when_the_snapshot_learns_the_same():
    rng, wrong, truth = np.random.default_rng(4), create_prior(0.2), create_prior(0.002)
    rows = create_rows(rng, truth, 20_000)
    model = train_model(wrong, rows, base_rate=0.2)
    model.refit_model(wrong)
    model.advance_rounds(8, truth)
    model.create_refit_task(truth)()()
    logits = model.compute_current_logits(truth, rows.indexes)
    assert expit(logits).mean() == pytest.approx(0.002, rel=0.4)


@pytest.mark.parametrize("reports", ["none", "late", "nightly", "one-file", "undated"])
@pytest.mark.parametrize("snapshot_kind", ["exact", "too-low"])
def test_reports_give_calibrated_scores_and_losses_that_rank_the_models(reports, snapshot_kind):
    rng = np.random.default_rng(5)
    truth = create_truth(rng, -5)
    snapshot = truth if snapshot_kind == "exact" or reports == "none" else create_truth(rng, -8)
    rows = create_rows(rng, truth, 300_000)
    frauds, end_s = create_reports(rows, 0), rows.event_times[-1]
    times = frauds.transaction_times + 18_000 * rng.lognormal(0, 1, frauds.row_count).clip(max=6)
    frauds.event_times = {
        "none": times + np.inf,
        "late": times,
        "nightly": START_S + np.ceil((times - START_S) / 40_000) * 40_000,
        "one-file": 0 * times + end_s,
        "undated": times * np.nan,
    }[reports]
    model = train_model(snapshot, change_code(rows, LabelCode.TRANSACTION))
    model.learn_rows(frauds.select_rows(~(frauds.event_times > end_s)), end_s + 1e8)
    scores = expit(model.compute_logits(snapshot, rows.indexes))
    assert scores.mean() == pytest.approx(rows.labels.mean(), rel=0.2)
    losses = model.get_losses()
    if reports == "none":
        assert losses is None
    elif snapshot_kind == "exact":
        assert losses.snapshot < 0.98 * losses.base_rate
    else:
        assert max(losses.local, losses.alone) < 0.98 * losses.snapshot


def replay_history(history, delay_s, is_labelled=False, field_sizes=FIELD_SIZES):
    """Return the labels and logits of the last fifth, with a refit each day."""
    prior, rows = create_prior(0.005, sum(field_sizes)), np.arange(len(history.times))
    model, logits = LocalModel(prior, field_sizes, 0.005), np.zeros(len(rows))
    batch = EncodedBatch(history.indexes, np.uint8(history.is_fraud), np.uint64(rows + 1))
    batch.transaction_times = history.times
    reports, days = create_reports(batch, delay_s), history.times // DAY_S
    first_day = days[len(rows) * 4 // 5]
    for day in np.unique(days):
        new = batch.select_rows(days == day)
        if day >= first_day:
            logits[days == day] = model.compute_logits(prior, new.indexes)
        if is_labelled:
            model.learn_rows(batch.select_rows(days == day - delay_s // DAY_S), (day + 1) * DAY_S)
        else:
            model.learn_rows(change_code(new, LabelCode.TRANSACTION))
            model.learn_rows(reports.select_rows(reports.event_times // DAY_S == day))
    return history.is_fraud[days >= first_day], logits[days >= first_day]


@pytest.mark.parametrize("delay_day_count", [0, 7, 21])
@pytest.mark.parametrize("is_labelled", [False, True])
def test_bursts_on_stolen_cards_are_not_taken_for_foresight(delay_day_count, is_labelled):
    history = generate_card_history(400_000, 200, 400, 0, seed=3)
    labels, logits = replay_history(history, delay_day_count * DAY_S, is_labelled)
    rate = labels.mean()
    base_loss = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    assert np.mean(np.logaddexp(0, logits) - labels * logits) < 0.45 * base_loss
    assert expit(logits).mean() == pytest.approx(rate, rel=0.2)


def test_fields_that_identify_stolen_cards_cost_little():
    """A city or job has few cards, so a regression alone would learn their finished bursts."""
    table, losses = generate_transactions(100, 0.4, seed=3), []
    times = table.time.to_numpy().astype("datetime64[s]").astype(float)
    amounts = (3 * np.log1p(table.amount)).astype(int)
    columns = np.stack([0 * amounts, amounts, table.category, table.city, table.job], axis=1)
    for field_count in (3, 5):
        sizes = (columns.max(0) + 1).tolist()[:field_count]
        indexes = np.uint16(columns[:, :field_count] + np.cumsum([0, *sizes[:-1]]))
        history = CardHistory(indexes, table.is_fraud.to_numpy() > 0, times)
        labels, logits = replay_history(history, 7 * DAY_S, field_sizes=sizes)
        losses.append(np.mean(np.logaddexp(0, logits) - labels * logits))
    assert losses[1] < 1.02 * losses[0]


@pytest.mark.parametrize(("delay_day_count", "max_loss_share"), [(0, 0.5), (7, 0.8)])
def test_wholly_fraudulent_terminals_are_learned(delay_day_count, max_loss_share):
    history = generate_card_history(500_000, 120, 0, 250, seed=3)
    labels, logits = replay_history(history, delay_day_count * DAY_S)
    rate = labels.mean()
    base_loss = -rate * np.log(rate) - (1 - rate) * np.log1p(-rate)
    assert np.mean(np.logaddexp(0, logits) - labels * logits) < max_loss_share * base_loss
    assert expit(logits).mean() == pytest.approx(rate, rel=0.2)


def test_fraud_at_a_rare_terminal_counts_before_the_next_refit():
    rng, prior = np.random.default_rng(6), create_prior(0.003)
    rows = create_rows(rng, prior, 30_000)
    for number, start in enumerate(range(0, 29_000, 1_000)):
        burst = slice(start, start + 500, 50)
        rows.indexes[burst, -1], rows.labels[burst] = TERMINAL - 1 - number, 1
    model, new = train_model(prior, rows), create_rows(rng, prior, 3, START_S + 30_000)
    new.indexes[:, -1], new.labels[:] = TERMINAL, 1
    before = model.compute_logits(prior, new.indexes)
    model.learn_rows(new)
    assert np.all(model.compute_current_logits(prior, new.indexes) > before + 3)


@pytest.mark.parametrize("row_count", [0, 30_000])
def test_campaign_in_labelled_rows_counts_before_the_next_refit(row_count):
    rng, prior = np.random.default_rng(7), create_prior(0.003)
    model, truth = train_model(prior, create_rows(rng, prior, row_count)), prior.copy()
    model.refit_model(prior)
    truth[11] = 3
    rows = create_rows(rng, truth, 30_000, START_S + row_count)
    for start in range(0, rows.row_count, 300):
        model.learn_rows(rows.select_rows(slice(start, start + 300)))
    logits = model.compute_current_logits(prior, rows.indexes)
    is_campaign = rows.indexes[:, 2] == 11
    assert logits[is_campaign].mean() > logits[~is_campaign].mean() + 0.7
