"""The status names each row's outcome, and its recent rows follow the feed."""

import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.privacy.id_rules import RowGroup
from meshwell.privacy.row_counts import MAX_RECENT_AGE_S, MIN_RECENT_ROW_COUNT, RowCounter
from tests.core.network import DELAY_S

DAY_S = 86_400


def get_status(network):
    return network.learners[0].get_status()


@pytest.mark.parametrize("label", [LabelCode.LEGITIMATE, LabelCode.FRAUD_REPORT])
def test_each_cause_of_a_fenced_row_is_counted(network, label):
    offsets_s = [0, 0, np.nan, -DAY_S, -DAY_S, 2 * DAY_S]
    network.send_rows(network.create_rows([1, 0, 2, 3, 4, 5], offsets_s, label))
    network.send_rows(network.create_rows([1, 6, 0], label=label), is_local_only=True)
    kind = "labelled" if label == LabelCode.LEGITIMATE else "fraud_reports"
    expected = {"no_id": 1, "no_time": 1, "before_fence": 2, "future_time": 1, "local_only": 3}
    assert get_status(network).fenced_counts[kind] == expected
    assert get_status(network).recent_rows[kind].counts == expected | {"scheduled": 1}


def test_reused_id_is_counted_as_changed(network):
    rows = network.create_rows([1, 2, 1])
    assert (rows.indexes[0] != rows.indexes[2]).any()
    network.send_rows(rows)
    expected = {"scheduled": 2, "duplicate": 1, "changed": 1}
    assert get_status(network).recent_rows["labelled"].counts == expected


def test_retraction_is_neither_a_fault_nor_a_pause(network):
    for label in (LabelCode.FRAUD_REPORT, LabelCode.RETRACTION):
        network.send_rows(network.create_rows([1], label=label))
    network.run_rounds(60)
    status = get_status(network)
    assert status.skipped_row_count == 1
    assert status.recent_rows["fraud_reports"].counts == {"scheduled": 1, "local_only": 1}


def test_lateness_is_that_of_recent_rows(network):
    network.run_rounds(100)
    network.send_rows(network.create_rows(range(1, 201), -DELAY_S - 10))
    assert get_status(network).max_lateness_s["labelled"] == pytest.approx(10, abs=0.5)
    network.run_rounds(200)
    network.send_rows(network.create_rows(range(201, 401), -DELAY_S - 3))
    assert get_status(network).max_lateness_s["labelled"] == pytest.approx(3, abs=0.5)


@pytest.mark.parametrize("jump_s", [0, 3_600])
def test_deferred_rows_wait_until_they_are_shared_or_dropped(network, jump_s):
    def get_counts():
        status = get_status(network)
        return status.waiting_row_count, status.shared_row_count, status.skipped_row_count

    for slot in range(1, len(network.alliance.members)):
        network.kill_learner(slot)
    network.run_rounds(30)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(60)
    assert get_counts() == (100, 0, 0)
    for slot in range(len(network.alliance.members)):
        network.wall_errors_s[slot] = jump_s
    for slot in range(1, len(network.alliance.members)):
        network.start_learner(slot)
    network.run_rounds(300)
    assert len(network.shared_rows) == (0 if jump_s else 100)
    assert get_counts() == (0, len(network.shared_rows), 100 - len(network.shared_rows))


def count_rows(counter, group, row_count, time_s):
    counter.count_batch(bytes([group]) * row_count, bytes(8 * row_count), 0.0, time_s)


@pytest.mark.parametrize(("interval_s", "batch_row_count"), [(0.2, 300), (60, 1), (DAY_S, 10_000)])
def test_recent_rows_do_not_depend_on_the_length_of_the_history(interval_s, batch_row_count):
    counter, time_s = RowCounter(), 0.0
    recent_batch_count = max(int(35 / interval_s), MIN_RECENT_ROW_COUNT // batch_row_count, 1)
    for group in (RowGroup.SCHEDULED, RowGroup.LATE, RowGroup.SCHEDULED):
        for _ in range(recent_batch_count if time_s else 10 * recent_batch_count):
            count_rows(counter, group, batch_row_count, time_s := time_s + interval_s)
        assert list(counter.get_recent_rows(time_s, 0).counts) == [group.name.lower()]


def test_recent_rows_expire_after_a_day_or_the_share_delay():
    count_rows(counter := RowCounter(), RowGroup.LATE, 5, 0.0)
    assert counter.get_recent_rows(MAX_RECENT_AGE_S, 60).counts == {"late": 5}
    assert counter.get_recent_rows(MAX_RECENT_AGE_S + 1, 60).counts == {}
    assert counter.get_recent_rows(7 * DAY_S, 10 * DAY_S).age_s == 7 * DAY_S
