"""A process that follows another one of its member, or resumes after it, repeats nothing."""

import numpy as np
import pytest

from tests.core.network import DELAY_S
from tests.core.test_rollback import YEAR_S, list_shared_ids, lose_disk


@pytest.mark.parametrize("absence_round_count", [20, 40, 61])
def test_paused_learner_skips_the_rows_that_a_standby_may_have_shared(network, absence_round_count):
    offsets_s = np.linspace(0, 30, 3_000)
    due_times_s = network.time_s + DELAY_S + offsets_s
    network.send_rows(network.create_rows(range(1, 3_001), offsets_s))
    network.run_rounds(30)
    absence_start_s = network.time_s
    paused_learners, network.learners = network.learners, {}
    network.run_rounds(absence_round_count)
    network.learners = paused_learners
    return_s = network.time_s
    network.run_rounds(150)
    is_shared = np.isin(np.arange(1, 3_001), list_shared_ids(network))
    assert not is_shared[(due_times_s > absence_start_s) & (due_times_s <= return_s)].any()
    assert is_shared[due_times_s > return_s + 10].all()


@pytest.mark.parametrize("absence_round_count", [20, 40, 61])
def test_isolated_learner_sums_every_row_once(network, absence_round_count):
    learner, others = network.learners[0], tuple(f"member-{slot}" for slot in range(1, 5))
    network.send_rows(network.create_rows(range(1, 3_001), np.linspace(0, 30, 3_000)))
    network.run_rounds(30)
    learner.apply_settings(network.create_settings(0, blocked_members=others), network.alliance)
    network.run_rounds(absence_round_count)
    learner.apply_settings(network.create_settings(0), network.alliance)
    network.run_rounds(150)
    assert list_shared_ids(network) == list(range(1, 3_001))


@pytest.mark.parametrize("round_count", range(1, 6))
@pytest.mark.parametrize("kind", ["wipe", "restore"])
def test_fence_is_at_the_exact_start_time(network, kind, round_count):
    copy = network.copy_disk(0)
    network.run_rounds(40 + round_count)
    lose_disk(network, kind, copy)
    assert network.send_rows(network.create_rows([1, 2], np.array([-0.01, 0.01]))) == (1, 0, 1, 0)


@pytest.mark.parametrize("clock_error_s", [-YEAR_S, 0, 3_600, YEAR_S])
def test_no_reported_round_falls_after_a_start_with_a_wrong_clock(network, clock_error_s):
    rounds = [network.learners[0].published_round]
    network.wall_errors_s[0] = clock_error_s
    learner = network.restart_learner(0)
    for _ in range(60):
        rounds += learner.scoring_round, learner.get_status().round
        network.run_rounds(1)
    assert None not in rounds[40 * (clock_error_s > 0) :]  # A state that seems old waits.
    rounds = [item for item in rounds if item is not None]
    assert rounds == sorted(rounds)
    assert rounds[0] < rounds[-1] <= learner.published_round
