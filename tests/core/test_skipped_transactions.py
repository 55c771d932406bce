"""A report is shared if and only if its transaction is."""

import dataclasses
import random
import shutil
from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.config import ShareDelays
from meshwell.core.erasure import Eraser
from meshwell.privacy import skipped_ranges
from meshwell.privacy.skipped_ranges import SkippedRanges
from tests.core.network import Network
from tests.core.test_changed_kinds import send_row
from tests.core.test_later_instants import IDS
from tests.core.test_ledger_summaries import restore_disk
from tests.core.test_open_sharing_bugs import mark_open_bug
from tests.core.test_outages import stop_learner
from tests.core.test_report_join import DAY_S, REPORT, RETRACTION, TRANSACTION
from tests.core.test_resent_transactions import skip_days, upgrade_learner
from tests.core.test_sharing import remove_fence

DELAY_S = 20


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, 2, has_transactions=False)
    network.restart_learner(0, delay_s=DELAY_S)
    network.run_rounds(250)
    return network


def list_ids(network, label):
    return sorted(row_id for row_id, shared_label in network.shared_rows if shared_label == label)


def interrupt_learner(network, fault, round_count):
    if fault == "pause":
        learner = network.learners.pop(0)
        network.run_rounds(round_count)
        network.learners[0] = learner
        return
    stop_learner(network) if fault == "stop" else network.kill_learner(0)
    network.run_rounds(round_count)
    network.start_learner(0, delay_s=DELAY_S)


@pytest.mark.parametrize("is_report_early", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("fault", ["crash", "stop", "pause"])
def test_reports_follow_their_transactions_through_a_fault(
    network, fault, is_restarted, is_report_early
):
    """The transactions have first and later instants, before, during and after the fault."""
    network.send_rows(network.create_rows(IDS, np.linspace(-45, 30, len(IDS)), TRANSACTION))
    reports = network.create_rows(IDS, 90, REPORT)
    if is_report_early:
        network.send_rows(reports)
    network.run_rounds(10)
    if fault == "crash":  # It skips the rows since the ledger's last record.
        network.learners[0]._gate.ledger.request_write()
        network.execute_writes(0)
    interrupt_learner(network, fault, 150)
    network.run_rounds(200)
    if is_restarted:
        interrupt_learner(network, "crash", 0)
    if not is_report_early:
        assert network.send_rows(reports)[0] == len(list_ids(network, TRANSACTION))
    network.run_rounds(250)
    assert 5 < len(list_ids(network, TRANSACTION)) < len(IDS) - 5
    assert list_ids(network, REPORT) == list_ids(network, TRANSACTION)


@pytest.mark.parametrize("wait_round_count", [0, 2, 40])
def test_transactions_that_fell_due_in_a_quick_restart_keep_their_reports(
    network, wait_round_count
):
    rows = network.create_rows(IDS, 4 - DELAY_S, TRANSACTION)
    interrupt_learner(network, "stop", 40)
    network.run_rounds(wait_round_count)
    assert network.send_rows(rows)[0] == len(IDS)
    network.run_rounds(150)
    network.send_rows(network.create_rows(IDS, 0, REPORT))
    network.run_rounds(150)
    assert list_ids(network, REPORT) == list_ids(network, TRANSACTION) == IDS


@pytest.mark.parametrize("seed", range(4))
def test_no_report_is_shared_without_its_transaction(network, seed):
    rng = random.Random(seed)
    for ids in np.array_split(np.array(IDS, np.uint64), 6):
        offsets_s = np.array([rng.uniform(-40, 10) for _ in ids])
        network.send_rows(network.create_rows(ids, offsets_s, TRANSACTION))
        network.send_rows(network.create_rows(ids, rng.uniform(0, 60), REPORT))
        network.run_rounds(rng.randint(0, 150))
        interrupt_learner(network, rng.choice(["crash", "stop", "pause"]), rng.randint(0, 120))
        network.run_rounds(rng.randint(0, 100))
    network.run_rounds(400)
    positions = {row: index for index, row in enumerate(network.shared_rows)}
    assert list_ids(network, REPORT)
    assert all(positions[x, TRANSACTION] < positions[x, REPORT] for x in list_ids(network, REPORT))


def test_unfenced_history_from_a_downtime_keeps_its_reports(network):
    time_s = network.now.wall_s
    network.replace_disk(0)
    network.run_rounds(100)
    remove_fence(network, "producer")
    for label in TRANSACTION, REPORT:
        assert send_row(network, label, time_s - 5) == (1, 0, 0, 0)


@pytest.mark.parametrize("day_count", [0, 10])
@pytest.mark.parametrize("is_local_only", [False, True])
def test_transaction_from_before_the_store_needs_its_claim(network, is_local_only, day_count):
    send_row(network, TRANSACTION, time_s := network.now.wall_s, is_local_only=is_local_only)
    network.run_rounds(150)
    skip_days(network, day_count)
    upgrade_learner(network)
    send_row(network, TRANSACTION, time_s, producer_id="resend-1", is_local_only=True)
    assert send_row(network, REPORT, time_s)[0] == (not is_local_only and not day_count)


def test_retraction_withdraws_a_report_whose_transaction_has_expired(network):
    settings = network.create_settings(0, dispute_horizon_days=1)
    settings = dataclasses.replace(settings, share_delay_s=ShareDelays(3, 3, 5 * DAY_S))
    network.create_settings = lambda slot: settings
    network.restart_learner(0)
    network.run_rounds(60)
    for label in TRANSACTION, REPORT:
        network.send_rows(network.create_rows([1, 2], 10, label))
    network.run_rounds(100)
    skip_days(network, 3)
    assert network.send_rows(network.create_rows([1], 0, RETRACTION)) == (0, 0, 0, 0)
    network.time_s += 2 * DAY_S - 90
    network.run_rounds(400)
    assert list_ids(network, REPORT) == [2]


def test_ranges_beyond_their_limit_only_skip_more(monkeypatch):
    monkeypatch.setattr(skipped_ranges, "MAX_RANGE_COUNT", 4)
    ranges, instants_s = SkippedRanges([], None, (), 10.0), np.arange(10.5, 30)
    for time_s in range(11, 30, 2):
        ranges.record_interval(time_s, time_s + 1, 0.0)
    expected = [True] * 13 + [False, True] * 3 + [False]
    assert ranges.find_skipped(instants_s, instants_s).tolist() == expected
    ranges.remove_expired(27.5)
    assert ranges.find_skipped(instants_s, instants_s).tolist()[-4:] == expected[-4:]
    assert len(ranges.ranges) == 2


@mark_open_bug("the second disk cannot tell its downtime from a crash")
def test_two_disks_with_different_spreads_share_a_waiting_report_once(tmp_path):
    network = Network(tmp_path, 2)
    network.run_rounds(100)
    old_image = network.copy_disk(0)
    network.restart_learner(0, delay_s=60)
    network.run_rounds(350)
    network.send_rows(rows := network.create_rows(IDS, 30, REPORT))
    new_image = shutil.copytree(network.directory / "0", network.directory / "new")
    network.replace_disk(0, old_image)
    network.send_rows(rows)
    network.run_rounds(180)
    network.replace_disk(0, new_image)
    network.run_rounds(200)
    assert list_ids(network, REPORT) == IDS


@mark_open_bug("a lost process may have shared a report of that id with an earlier time")
def test_new_report_of_a_transaction_from_before_a_proved_loss_is_shared(network):
    send_row(network, TRANSACTION, time_s := network.now.wall_s)
    network.run_rounds(150)
    image = network.copy_disk(0)
    network.run_rounds(150)
    restore_disk(network, image, delay_s=DELAY_S)
    network.run_rounds(100)
    assert send_row(network, REPORT, time_s) == (1, 0, 0, 0)


def test_erased_id_leaves_no_pending_report(network):
    for label in TRANSACTION, REPORT:
        network.send_rows(network.create_rows([1, 2], 0, label))
    state = network.learners[0]._gate.scheduler.create_checkpoint()[0]
    eraser = Eraser(None, len(network.alliance.features.field_sizes), count())
    eraser._ids = np.array([1], np.uint64)
    (run,) = eraser._erase_schedule(replace(state, buffers={})).pending_reports.early_reports
    assert np.frombuffer(run.id_hashes, np.uint64).tolist() == [2]
