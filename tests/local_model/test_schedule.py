import numpy as np
import pytest

from meshwell.local_model.schedule import RefitSchedule
from tests.local_model.member import PROBES, TRUTH, Member, create_history
from tests.local_model.support import START_S, create_prior, create_rows, train_model


def list_refit_rounds(row_counts, squared_change=0.0, seed=0, is_filtered=False):
    schedule, rng, rounds, total = RefitSchedule(), np.random.default_rng(seed), [], 0
    for index, row_count in enumerate(row_counts):
        if row_count:
            if not schedule.has_new_rows:
                schedule.set_phase(rng.random())
            schedule.add_batch(row_count, 0, is_filtered)
            total += row_count
        if index % 8 == 0:
            schedule.advance_rounds(8, squared_change)
        if schedule.is_due:
            schedule.start_refit(total)
            rounds.append(index)
    return rounds


@pytest.mark.parametrize(
    ("pattern", "max_count"),
    [([300], 35), ([1_500, 0, 0, 0, 0], 35), ([1, *[0] * 20], 140)],
    ids=["steady", "each-second", "few-rows"],
)
def test_live_feed_has_a_bounded_number_of_refits_at_its_own_phase(pattern, max_count):
    first, second = (list_refit_rounds(np.resize(pattern, 3_000), seed=seed) for seed in (0, 1))
    assert 12 <= len(first) <= max_count
    assert np.diff(first).max() <= 310
    assert first != second


def test_every_batch_of_a_file_and_the_end_of_a_feed_are_fitted():
    assert list_refit_rounds([5_000] * 20) == list(range(20))
    assert 400 <= list_refit_rounds([300] * 400 + [0] * 400)[-1] <= 416


@pytest.mark.parametrize("is_filtered", [False, True])
def test_end_of_a_feed_is_fitted_after_its_pauses_have_used_all_credit(is_filtered):
    row_counts = [500_000] + [300, *[0] * 19] * 9
    rounds = list_refit_rounds([*row_counts, 300, *[0] * 40], is_filtered=is_filtered)
    assert rounds[-1] > len(row_counts)


def test_change_of_one_rare_parameter_gives_the_scores_of_a_restart():
    member = Member(TRUTH.copy()).send_rows(create_history(20_000))
    member.snapshot[PROBES[0, -1]] += 3
    logits = member.send_rows().compute_logits()
    restarted = member.load_state(member.model.encode_state())
    np.testing.assert_allclose(logits, restarted.compute_logits(), atol=1e-5)


def test_file_that_outpaces_the_refits_is_fitted_as_it_grows_and_in_the_next_cycle():
    schedule, fitted_counts = RefitSchedule(), []
    for row_count in range(5_000, 500_001, 5_000):
        schedule.add_batch(5_000, 15, is_refitting=True)
        if schedule.is_due:
            schedule.start_refit(row_count)
            fitted_counts.append(row_count)
    assert len(fitted_counts) < 20 and 400_000 <= fitted_counts[-1] < 500_000
    schedule.advance_rounds(7, 0.0)
    assert schedule.is_due


@pytest.mark.parametrize("is_idle", [False, True])
def test_large_model_is_refitted_every_few_minutes(is_idle):
    row_counts = [500_000] + [300 * (not is_idle)] * 9_000
    gaps = np.diff(list_refit_rounds(row_counts, 0.01, is_filtered=True))
    assert 300 <= gaps.min() <= gaps.max() <= 1_810


def test_idle_model_is_refitted_only_if_the_snapshot_moves():
    assert list_refit_rounds([0] * 1_000) == []
    assert len(list_refit_rounds([0] * 1_000, 0.01)) == 5
    assert list_refit_rounds([0] * 1_000, 2.0)[0] == 0


def test_learners_that_start_together_refit_rarely_and_in_different_rounds():
    prior, counts = create_prior(0.003), np.zeros((24, 500), int)
    for learner, rng in enumerate(np.random.default_rng(0).spawn(len(counts))):
        model = train_model(prior)
        for index in range(500):
            model.learn_rows(create_rows(rng, prior, 300, START_S + 300 * index))
            if index % 8 == learner % 8:
                model.advance_rounds(8, prior)
            if task := model.create_refit_task(prior):
                losses = model.get_losses()
                task()()
                counts[learner, index] = model.get_losses() != losses  # A merge is no refit.
    assert 2 <= counts.sum(1).mean() <= 4
    assert counts.sum(0).max() <= 4


def test_state_of_a_live_feed_stays_small_between_refits():
    rng, prior = np.random.default_rng(1), create_prior(0.003)
    model, sizes = train_model(prior), []
    for index in range(400):
        model.learn_rows(create_rows(rng, prior, 900, START_S + 900 * index).pack_columns())
        if task := model.create_refit_task(prior):
            task()()
        sizes.append(len(model.encode_state()))
    assert max(sizes) < 2.1e6
