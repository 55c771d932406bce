"""An outage or a wrong clock costs only its own length, and every row that it costs is counted."""

import numpy as np
import pytest

from meshwell.core import LearnerState
from meshwell.features import LabelCode
from meshwell.gossip import decode_release
from meshwell.node.status_warnings import list_warnings
from tests.core.network import DELAY_S
from tests.core.test_rollback import YEAR_S, list_shared_ids, lose_disk, run_until_published
from tests.core.test_sharing import DAY_S, get_status, remove_fence, skip_time


def stop_learner(network):
    network.learners[0].stop_sharing()
    network.execute_writes(0)
    network.kill_learner(0)


@pytest.mark.parametrize("round_count", range(30, 44, 3))
@pytest.mark.parametrize("is_clean", [False, True])
def test_every_row_is_shared_or_counted_as_skipped(network, is_clean, round_count):
    network.send_rows(network.create_rows(range(1, 2_001), np.linspace(0, 20, 2_000)))
    network.run_rounds(round_count)
    stop_learner(network) if is_clean else network.kill_learner(0)
    network.start_learner(0)
    network.run_rounds(120)
    ids, skipped_count = list_shared_ids(network), get_status(network).skipped_row_count
    assert len(ids) == len(set(ids))
    assert skipped_count >= 2_000 - len(ids)
    if is_clean:  # 100 rows a second, for up to a cycle and the tolerance
        assert skipped_count == 2_000 - len(ids) <= 350


def test_crash_after_a_clean_stop_and_a_start_repeats_nothing(network):
    network.send_rows(network.create_rows(range(1, 2_001), np.linspace(0, 20, 2_000)))
    network.run_rounds(30)
    stop_learner(network)
    network.start_learner(0)
    network.run_rounds(25)
    network.wall_errors_s = dict.fromkeys(network.learners, -5)  # Only the ledger protects now.
    for slot in range(5):
        network.restart_learner(slot)
    network.run_rounds(150)
    ids = list_shared_ids(network)
    rounds = [decode_release(release).round for release in dict.fromkeys(network.releases[0])]
    assert len(ids) == len(set(ids)) > 1_000
    assert rounds == sorted(set(rounds))


@pytest.mark.parametrize("is_clean", [False, True])
def test_outage_loses_only_its_share_of_reports_with_one_time(network, is_clean):
    network.learners[0].apply_settings(network.create_settings(0, delay_s=120), network.alliance)
    ids = np.random.default_rng(0).integers(1, 2**63, 1_000)
    network.send_rows(network.create_rows(ids, label=LabelCode.FRAUD_REPORT))
    network.run_rounds(595)
    stop_learner(network) if is_clean else network.kill_learner(0)
    network.run_rounds(25)
    network.start_learner(0, delay_s=120)
    network.run_rounds(150)
    assert len(network.shared_rows) == 1_000 - get_status(network).skipped_row_count > 750
    assert not is_clean or len(network.shared_rows) == 1_000


@pytest.mark.parametrize("error_s", [-4, 4])
@pytest.mark.parametrize("wrong_slots", [[0], [1, 2, 3, 4]])
def test_small_clock_error_costs_only_its_own_length(network, wrong_slots, error_s):
    network.wall_errors_s = dict.fromkeys(wrong_slots, error_s)
    network.restart_learner(0)
    network.run_rounds(70)
    network.send_rows(network.create_rows(range(1, 1_001), np.linspace(0, 10, 1_000)))
    network.run_rounds(120)
    assert list_shared_ids(network) == list(range(1, 1_001))
    assert get_status(network).pause_reason is None


@pytest.mark.parametrize("ahead_s", [3_600, 27 * 3_600, 3 * DAY_S])
def test_unfenced_row_is_not_shared_before_its_time(network, ahead_s):
    rows = network.create_rows(range(1, 101), ahead_s)
    remove_fence(network, "producer")
    network.send_rows(rows)
    network.run_rounds(60)
    assert network.shared_rows == []
    lose_disk(network, "wipe")
    skip_time(network, ahead_s - 30 - DELAY_S)
    network.send_rows(rows)
    network.run_rounds(100)
    assert list_shared_ids(network) == list(range(1, 101))


@pytest.mark.parametrize("kind", ["image", "new_machine", "wipe"])
@pytest.mark.parametrize("error_s", [4, 30, 60, 3_600, YEAR_S])
def test_round_rises_after_a_wrong_clock_and_then_a_lost_disk(network, error_s, kind):
    copy, others = network.copy_disk(0), tuple(f"member-{slot}" for slot in range(1, 5))
    previous_round = network.learners[0].published_round
    network.wall_errors_s[0] = error_s
    network.restart_learner(0, blocked_members=others)
    network.run_rounds(100)
    isolated_round = network.learners[0].published_round
    assert (isolated_round is None) == (error_s > 60)
    rounds = [previous_round, *filter(None, [isolated_round])]
    network.wall_errors_s.clear()
    network.restart_learner(0)
    for _ in range(300):
        if get_status(network).state is LearnerState.ACTIVE:
            break
        network.run_rounds(1)
    rounds.append(run_until_published(network).round)
    lose_disk(network, kind, copy)
    rounds.append(run_until_published(network).round)
    assert rounds == sorted(set(rounds))
    assert rounds[-1] <= network.time_s / 0.2 + 1


@pytest.mark.parametrize("round_count", range(24, 38, 2))
def test_crash_raises_no_warning_for_rows_that_were_shared(network, round_count):
    network.run_rounds(round_count)
    network.send_rows(network.create_rows(range(1, 501)))
    while not network.shared_rows:
        network.run_rounds(1)
    network.restart_learner(0)
    network.run_rounds(60)
    assert list_warnings(get_status(network)) == []
