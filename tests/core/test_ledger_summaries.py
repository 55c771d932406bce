"""One neighbor's copy of the ledger's summary shows that an old image was restored."""

import shutil
from dataclasses import replace

import numpy as np
import pytest

from meshwell.config import ShareDelays
from meshwell.core import BatchRequest, LearnerState, WriteQueue
from meshwell.features import LabelCode
from meshwell.operations import audit_ledger
from tests.core.test_outages import stop_learner
from tests.core.test_rollback import list_shared_ids, lose_disk, run_until_published
from tests.core.test_sharing import remove_fence
from tests.operations.test_restored_rounds import append_version_1_record


def create_summary(network):
    return network.learners[0]._gate.ledger.create_summary()


def restore_disk(network, image, kind="image", **settings):
    summary = create_summary(network)
    learner = lose_disk(network, kind, image, **settings)
    learner.receive_summary(summary)
    return learner


def set_delays(network, *delays_s):
    settings = replace(network.create_settings(0), share_delay_s=ShareDelays(*delays_s))
    network.learners[0].apply_settings(settings, network.alliance)


@pytest.mark.parametrize("round_count", [0, 40])
@pytest.mark.parametrize(
    ("first_label", "second_label", "delays_s"),
    [
        (LabelCode.FRAUD, LabelCode.FRAUD_REPORT, (3, 3, 30)),
        (LabelCode.FRAUD, LabelCode.TRANSACTION, (3, 30, 3)),
        (LabelCode.TRANSACTION, LabelCode.FRAUD, (30, 3, 30)),
        (LabelCode.FRAUD_REPORT, LabelCode.FRAUD, (30, 30, 3)),
    ],
)
def test_lost_row_is_not_shared_as_another_kind(
    network, first_label, second_label, delays_s, round_count
):
    set_delays(network, *delays_s)
    network.run_rounds(1)
    image, rows = network.copy_disk(0), network.create_rows([1], 10, first_label)
    network.send_rows(rows)
    network.run_rounds(80)
    settings = replace(network.create_settings(0), share_delay_s=ShareDelays(*delays_s))
    network.create_settings = lambda slot: settings
    restore_disk(network, image)
    network.run_rounds(round_count)
    rows.labels[:] = second_label
    network.send_rows(rows)
    network.send_rows(network.create_rows([2], 3, second_label))
    network.run_rounds(30)
    stop_learner(network)
    network.start_learner(0)
    network.send_rows(network.create_rows([3], 3, second_label))
    network.run_rounds(190)
    assert list_shared_ids(network) in ([1, 3], [1, 2, 3])


@pytest.mark.parametrize("kind", ["image", "restore"])
def test_row_is_shared_once_although_a_lowered_delay_is_lost(network, kind):
    set_delays(network, 30, 30, 30)
    network.send_rows(network.create_rows([1, 2], [5, 15]))
    image = network.copy_disk(0)
    set_delays(network, 3, 3, 3)
    network.run_rounds(50)
    restore_disk(network, image, kind, delay_s=30)
    network.run_rounds(200)
    assert list_shared_ids(network) == [1, 2]


@pytest.mark.parametrize("label", [LabelCode.FRAUD, LabelCode.FRAUD_REPORT])
def test_resent_row_claims_its_id_against_a_later_time(network, label):
    image, rows = network.copy_disk(0), network.create_rows([1], 10, label)
    network.send_rows(rows)
    network.run_rounds(80)
    restore_disk(network, image)
    network.run_rounds(40)
    network.send_rows(rows)
    assert network.send_rows(network.create_rows([1], 1, label)) == (0, 0, 0, 1)


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize("round_counts", [[0], [40], [0, 40]])
def test_restarts_revive_no_withdrawn_report(network, round_counts, is_clean):
    image, rows = network.copy_disk(0), network.create_rows([1], 10)
    network.send_rows(rows)
    network.run_rounds(80)
    summary = create_summary(network)
    restore_disk(network, image)
    reports = network.create_rows([1, 2], 25, LabelCode.FRAUD_REPORT)
    reports.transaction_times = rows.event_times + np.array([0, 20])
    network.send_rows(reports)
    for round_count in round_counts:
        network.run_rounds(round_count)
        stop_learner(network) if is_clean else network.kill_learner(0)
        network.start_learner(0).receive_summary(summary)
    network.run_rounds(170)
    assert list_shared_ids(network) == [1, 2]


def test_lowered_cap_survives_an_image_from_just_after_a_restore(network):
    network.stores[0].mark_restored(network.create_settings(0), network.now.wall_s)
    image = network.copy_disk(0)
    network.restart_learner(0, epsilon_cap=1.0)
    network.run_rounds(100)
    learner = restore_disk(network, image)
    network.run_rounds(100)
    assert learner.get_status().release_count == 0


def test_report_that_is_in_flight_during_the_merge_is_withdrawn(network):
    image, rows = network.copy_disk(0), network.create_rows([1], 10)
    network.send_rows(rows)
    network.run_rounds(80)
    learner = restore_disk(network, image)
    reports = network.create_rows([1, 2], 25, LabelCode.FRAUD_REPORT)
    reports.transaction_times = rows.event_times + np.array([0, 20])
    network.stalled_queues.add((0, WriteQueue.BATCH_LOG))
    learner.submit_batch(BatchRequest("reports", 0, None, reports), lambda result: None)
    network.run_rounds(50)
    network.stalled_queues.clear()
    network.run_rounds(120)
    assert list_shared_ids(network) == [1, 2]


@pytest.mark.parametrize("has_fenced_row", [False, True])
def test_unfence_covers_no_report_of_a_lost_time_in_any_batch(network, has_fenced_row):
    image, rows = network.copy_disk(0), network.create_rows([1], 10)
    network.send_rows(rows)
    network.run_rounds(80)
    restore_disk(network, image)
    network.run_rounds(40)
    remove_fence(network, "producer")
    reports = network.create_rows([1, 2, 3], 0, LabelCode.FRAUD_REPORT)
    reports.transaction_times = np.array([rows.event_times[0], network.now.wall_s, np.nan])
    row_count = 2 + has_fenced_row
    assert network.send_rows(reports.select_rows(np.arange(row_count))) == (row_count - 1, 0, 1, 0)
    network.run_rounds(60)
    assert sorted(list_shared_ids(network)) == [1, 2, 3][:row_count]


def test_proved_loss_continues_from_no_stop(network):
    set_delays(network, 30, 30, 30)
    network.run_rounds(30)
    stop_learner(network)
    image = network.copy_disk(0)
    network.start_learner(0)
    network.run_rounds(55)
    lost_time_s, learner = network.now.wall_s, restore_disk(network, image, delay_s=30)
    network.run_rounds(30)
    assert learner._gate.ledger.durable.stop_times_s[0] >= lost_time_s


def test_spend_under_a_raised_cap_survives(network):
    image = network.copy_disk(0)
    network.restart_learner(0, epsilon_cap=8.0)
    network.run_rounds(60)
    learner = restore_disk(network, image)
    network.run_rounds(60)
    status = learner.get_status()
    assert status.epsilon_spent > 7.99
    assert (status.state, status.release_count) == (LearnerState.EXHAUSTED, 0)
    assert audit_ledger(network.directory / "0/data").violations == []


def test_lowered_cap_survives_until_the_cap_is_edited(network):
    image = network.copy_disk(0)
    network.learners[0].apply_settings(network.create_settings(0, 1.0), network.alliance)
    network.run_rounds(60)
    network.releases[0].clear()
    restore_disk(network, image)
    for epsilon_cap in 4.0, 4.1:
        network.run_rounds(60)
        assert not network.releases[0]
        network.restart_learner(0, epsilon_cap=epsilon_cap)
    network.run_rounds(60)
    assert network.releases[0]
    assert audit_ledger(network.directory / "0/data").violations == []


@pytest.mark.parametrize(
    ("kind", "epsilon_cap", "is_released"),
    [("wipe", 4.0, False), ("wipe", 4.1, True), ("restore", 4.0, True)],
)
def test_returned_cap_outlasts_a_wipe_but_no_edit_or_restore(
    network, kind, epsilon_cap, is_released
):
    image = network.copy_disk(0)
    network.learners[0].apply_settings(network.create_settings(0, 1.0), network.alliance)
    network.run_rounds(60)
    restore_disk(network, image)
    network.run_rounds(60)
    learner = restore_disk(network, image, kind, epsilon_cap=epsilon_cap)
    network.run_rounds(100)
    assert (learner.get_status().release_count > 0) == is_released
    assert audit_ledger(network.directory / "0/data").violations == []


def test_returned_cap_outlasts_an_older_data_directory_without_a_summary(network):
    image = network.copy_disk(0)
    network.learners[0].apply_settings(network.create_settings(0, 1.0), network.alliance)
    network.run_rounds(60)
    restore_disk(network, image)
    network.run_rounds(60)
    network.kill_learner(0)
    shutil.rmtree(network.directory / "0/data")
    shutil.copytree(image / "data", network.directory / "0/data")
    learner = network.start_learner(0)
    network.run_rounds(100)
    assert learner.get_status().release_count == 0
    assert audit_ledger(network.directory / "0/data").violations == []


def test_round_offset_survives_the_machine(network, tmp_path):
    append_version_1_record(tmp_path / "image/data", 5_000, network.now.wall_s)
    network.replace_disk(0, tmp_path / "image")
    network.run_rounds(60)
    served_round = network.learners[0].published_round
    restore_disk(network, None, "new_machine")
    assert run_until_published(network).round > served_round


@pytest.mark.parametrize("is_clean", [False, True])
def test_replayed_summaries_change_nothing_with_an_intact_disk(network, is_clean):
    summaries, fence_s = [], network.learners[0]._gate.ledger.fence_s
    for round_count in range(40, 47):
        summaries.append(create_summary(network))
        stop_learner(network) if is_clean else network.kill_learner(0)
        learner = network.start_learner(0, delay_s=3 + 20 * (round_count % 2))
        for summary in summaries:
            learner.receive_summary(summary)
        network.run_rounds(round_count)
        record = learner._gate.ledger.durable
        assert (record.rollback_id, record.fence_s) == (0, fence_s)
