"""A row that misses its instant gets a later one, but only from the process that passed it."""

import numpy as np
import pytest

from meshwell.core import BatchRequest, Instant, WriteQueue
from meshwell.features import LabelCode
from meshwell.privacy import later_instants
from meshwell.privacy.id_retention import LONG_RETENTION_S, SHORT_RETENTION_S
from meshwell.privacy.later_instants import (
    FIRST_STEP_S,
    GROWTH,
    MAX_LATENESS_S,
    MAX_REPORT_LATENESS_S,
    mark_labels,
    select_instants,
    unmark_rows,
)
from meshwell.privacy.row_buffer import create_row_dtype
from tests.core.network import DELAY_S, Network
from tests.core.test_absent_clocks import cut_links
from tests.core.test_ledger_summaries import restore_disk
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status, list_shared_ids, skip_time

IDS = sorted(np.random.default_rng(0).integers(1, 2**64, 200, np.uint64).tolist())


def create_old_rows(network, min_lateness_s, max_lateness_s, label=0):
    offsets_s = -DELAY_S - np.linspace(min_lateness_s, max_lateness_s, len(IDS))
    return network.create_rows(IDS, offsets_s, label)


def wait_for_agreed_time(network):
    while not network.learners[0]._control._time.is_agreed:
        network.run_rounds(1)


def restart_after_event(network, event):
    if "checkpoint" in event:
        network.learners[0].request_checkpoint()
        network.execute_writes(0)
    stop_learner(network) if "stop" in event else network.kill_learner(0)
    network.run_rounds(25 * ("long" in event))
    network.start_learner(0)


def assert_shared_once(network):
    shared_ids = list_shared_ids(network)
    assert shared_ids == sorted(set(shared_ids))


@pytest.mark.parametrize("lateness_s", [0, 0.3, 7, 600, MAX_LATENESS_S - 1])
def test_row_takes_the_first_instant_of_a_fixed_series_that_is_ahead(lateness_s):
    times_s, ids = np.full(len(IDS), 1.8e9), np.array(IDS, np.uint64)
    until_s = 1.8e9 + lateness_s
    instants_s = select_instants(times_s, ids, (0, until_s))
    max_wait_s = (GROWTH - 1) * (lateness_s + FIRST_STEP_S)
    assert until_s < instants_s.min() < instants_s.max() < until_s + max_wait_s
    assert instants_s.max() < 1.8e9 + SHORT_RETENTION_S / 2
    for later_s in np.quantile(instants_s, [0.1, 0.5, 0.9]):
        later_instants_s = select_instants(times_s, ids, (0, later_s))
        is_ahead = instants_s > later_s
        assert lateness_s > 600 or (later_instants_s == instants_s)[is_ahead].all()
    for instant_s in instants_s[: 20 * (lateness_s <= 600)]:  # whatever the rounding
        assert select_instants(times_s, ids, (0, instant_s)).min() > instant_s


@pytest.mark.parametrize("codes", [(0, 1), (2,), (3, 5, 6)])
def test_mark_restores_the_label_and_the_first_instant_at_any_lateness(codes):
    ids, until_s = np.array(IDS, np.uint64), 1.8e9
    times_s = until_s + 1 - np.geomspace(0.1, MAX_REPORT_LATENESS_S, len(IDS))
    rows, labels = np.zeros(len(IDS), create_row_dtype(1)), np.resize(np.uint8(codes), len(IDS))
    rows["id"], rows["time"] = ids, select_instants(times_s, ids, (0, until_s), is_report=True)
    rows["label"] = list(mark_labels(labels.tobytes(), rows["time"] - times_s, ids))
    for foreign_until_s in np.concatenate([times_s, times_s - 1e-4]):
        is_kept = times_s > min(foreign_until_s, until_s)
        kept_rows = unmark_rows(rows, codes[0], foreign_until_s)
        assert kept_rows["id"].tolist() == ids[is_kept].tolist()
        assert kept_rows["label"].tolist() == labels[is_kept].tolist()


def test_only_rows_in_the_passed_range_get_an_instant():
    times_s = np.array([np.nan, 1e6 - MAX_LATENESS_S, 1e6 - 50, 1e6, 1e6 + 1])
    for after_s, expected in (0, [2, 3]), (1e6 - 50, [3]), (1e6, []):
        instants_s = select_instants(times_s, np.ones(5, np.uint64), (after_s, 1e6))
        assert np.flatnonzero(instants_s > times_s).tolist() == expected


@pytest.mark.parametrize("label", [LabelCode.FRAUD, LabelCode.TRANSACTION, LabelCode.FRAUD_REPORT])
def test_rows_behind_the_watermark_are_shared_once(network, label):
    network.run_rounds(150)
    rows = create_old_rows(network, 0, 20, label)
    assert network.send_rows(rows) == (len(IDS), 0, 0, 0)
    for _ in range(4):
        network.run_rounds(20)
        assert network.send_rows(rows) == (0, 0, 0, len(IDS))
    assert list_shared_ids(network) == IDS


@pytest.mark.parametrize("label", [LabelCode.FRAUD, LabelCode.TRANSACTION, LabelCode.FRAUD_REPORT])
def test_only_reports_get_an_instant_beyond_the_usual_lateness(network, monkeypatch, label):
    monkeypatch.setattr(later_instants, "MAX_LATENESS_S", 5)
    network.run_rounds(150)
    network.send_rows(create_old_rows(network, 10, 20, label))
    network.run_rounds(80)
    assert list_shared_ids(network) == (IDS if label == LabelCode.FRAUD_REPORT else [])


@pytest.mark.parametrize(("lateness_days", "has_instant"), [(4, True), (6.99, True), (7.01, False)])
def test_reports_of_a_long_weekend_get_an_instant_within_their_claim(lateness_days, has_instant):
    until_s, ids = 1 + lateness_days * 86_400, np.array(IDS, np.uint64)
    instants_s = select_instants(np.ones(len(ids)), ids, (0, until_s), is_report=True)
    assert ((instants_s > until_s) == has_instant).all()
    assert instants_s.max() < LONG_RETENTION_S / 2


def test_producer_that_is_ten_minutes_behind_shares_its_rows(tmp_path):
    network = Network(tmp_path, 2)
    network.run_rounds(3_100)
    assert network.send_rows(create_old_rows(network, 600, 600)) == (len(IDS), 0, 0, 0)
    assert get_status(network).max_lateness_s["labelled"] == pytest.approx(600, abs=1)
    network.run_rounds(375)
    assert 0.4 < len(network.shared_rows) / len(IDS) < 0.7  # They have one time, but are spread.
    network.run_rounds(395)
    assert list_shared_ids(network) == IDS


@pytest.mark.parametrize("event", ["crash", "checkpoint and crash", "stop", "long stop", "image"])
def test_later_instants_survive_only_a_quick_clean_restart(tmp_path, event):
    network = Network(tmp_path, 2)
    network.run_rounds(600)
    assert network.send_rows(create_old_rows(network, 100, 110)) == (len(IDS), 0, 0, 0)
    if event == "image":
        image = network.copy_disk(0)
        network.run_rounds(100)
        network.replace_disk(0, image)
    else:
        restart_after_event(network, event)
    network.run_rounds(300)
    assert_shared_once(network)
    counts = len(network.shared_rows), get_status(network).skipped_row_count
    if event == "image":
        assert counts[0] > 0.5 * len(IDS)
    else:
        assert counts == ((len(IDS), 0) if event == "stop" else (0, len(IDS)))


@pytest.mark.parametrize("is_shared_late", [False, True])
@pytest.mark.parametrize("loss", ["image", "proved image", "raised delay", "lowered delay"])
def test_rows_that_a_lost_process_has_passed_get_no_instant(network, loss, is_shared_late):
    network.run_rounds(30)
    image, rows = network.copy_disk(0), network.create_rows(IDS, np.linspace(0, 5, len(IDS)))
    network.run_rounds(60 * is_shared_late)
    network.send_rows(rows)
    network.run_rounds(60)
    assert list_shared_ids(network) == IDS
    if loss == "proved image":
        restore_disk(network, image)
    else:
        delay_s = {"raised delay": 30, "lowered delay": 0}.get(loss, DELAY_S)
        network.replace_disk(0, image, delay_s=delay_s)
    network.run_rounds(60)
    assert network.send_rows(rows) == (0, len(IDS), 0, 0)
    network.run_rounds(200)
    assert list_shared_ids(network) == IDS


@pytest.mark.parametrize("event", ["pause", "clock jump"])
def test_rows_from_before_a_possible_memory_image_get_no_instant(network, event):
    network.run_rounds(100)
    rows = create_old_rows(network, 2, 10)
    if event == "pause":
        skip_time(network, 10)
    else:
        network.wall_errors_s = dict.fromkeys(network.learners, 10)
        network.run_rounds(150)
    assert network.send_rows(rows) == (0, len(IDS), 0, 0)


@pytest.mark.parametrize(("lateness_s", "shift_s"), [(10, 0), (-2, -100), (10, -100)])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_resumed_memory_image_repeats_no_id_with_an_equal_or_earlier_time(
    tmp_path, is_restarted, lateness_s, shift_s
):
    """One copy runs on for 8 s with the rows. The other is paused then, and gets them next."""
    original, image = networks = [Network(tmp_path / name, 2) for name in ("original", "image")]
    for network in networks:
        network.run_rounds(700)
        if is_restarted:
            stop_learner(network)
            network.start_learner(0)
            wait_for_agreed_time(network)
    rows = create_old_rows(original, lateness_s, lateness_s)
    original.send_rows(rows)
    original.run_rounds(40)
    assert list_shared_ids(original) == IDS
    image.time_s = original.time_s
    image.run_rounds(1)
    rows.event_times += shift_s
    assert image.send_rows(rows) == (0, len(IDS), 0, 0)
    image.run_rounds(200)
    assert not image.shared_rows


@pytest.mark.parametrize("event", ["none", "crash", "checkpoint and crash", "stop"])
@pytest.mark.parametrize("is_clock_resumed", [False, True])
def test_memory_image_repeats_no_id_that_returns_before_it_detects_its_gap(
    tmp_path, is_clock_resumed, event
):
    """With `is_clock_resumed`, the image's own clocks continue from the time of the image."""
    original, image = networks = [Network(tmp_path / name, 5) for name in ("original", "image")]
    for network in networks:
        network.run_rounds(400)
    original.send_rows(rows := create_old_rows(original, 10, 10))
    original.run_rounds(40)
    image.time_s, read_clock = original.time_s, image.read_clock

    def read_resumed_clock(slot):
        now, lag_s = read_clock(slot), 0 if slot else 8
        return Instant(now.monotonic_s - lag_s, now.wall_s - lag_s)

    if is_clock_resumed:
        image.read_clock = read_resumed_clock
        cut_links(image, [1, 2, 3, 4])
        image.run_rounds(2)
    rows.event_times -= 60
    assert image.send_rows(rows) == (len(IDS), 0, 0, 0)
    if event != "none":
        restart_after_event(image, event)
    cut_links(image, [])
    image.run_rounds(200)
    assert len(original.shared_rows) + len(image.shared_rows) == len(IDS)


@pytest.mark.parametrize("round_count", [5, 20, 60])
def test_image_with_an_unapplied_batch_shares_no_row_again(network, round_count):
    """The logged instants pass during a slow write, so a replay has earlier ones."""
    network.run_rounds(150)
    learner, rows = network.learners[0], create_old_rows(network, 0, 20)
    network.stalled_queues.add((0, WriteQueue.BATCH_LOG))
    learner.submit_batch(BatchRequest("producer", 0, None, rows), lambda _: None)
    write = learner.take_write(WriteQueue.BATCH_LOG)
    network.stores[0].execute_write(write)
    image = network.copy_disk(0)
    network.run_rounds(round_count)
    learner.complete_write(write, None)
    network.stalled_queues.clear()
    network.run_rounds(15)
    assert network.shared_rows
    network.replace_disk(0, image)
    network.run_rounds(150)
    assert_shared_once(network)


def test_retraction_withdraws_a_report_with_a_later_instant(network):
    network.run_rounds(150)
    network.send_rows(network.create_rows([1, 2], -20, LabelCode.FRAUD_REPORT))
    network.send_rows(network.create_rows([1], label=LabelCode.RETRACTION))
    network.run_rounds(100)
    assert list_shared_ids(network) == [2]


def test_report_of_a_lost_transaction_gets_no_later_instant(network):
    network.run_rounds(30)
    image, rows = network.copy_disk(0), network.create_rows([1], 5, LabelCode.FRAUD)
    network.send_rows(rows)
    network.run_rounds(100)
    restore_disk(network, image)
    network.run_rounds(150)
    report = network.create_rows([1], -10, LabelCode.FRAUD_REPORT)
    report.transaction_times = rows.event_times
    assert network.send_rows(report) == (0, 0, 1, 0)


@pytest.mark.parametrize("is_clean", [False, True])
@pytest.mark.parametrize("round_count", [0, 2, 30])
def test_receipt_calls_the_rows_of_a_downtime_late(network, is_clean, round_count):
    network.run_rounds(100)
    stop_learner(network) if is_clean else network.kill_learner(0)
    rows = network.create_rows(IDS, np.linspace(0, 50, len(IDS)))
    network.run_rounds(300)
    network.start_learner(0)
    network.run_rounds(round_count)
    assert network.send_rows(rows) == (0, len(IDS), 0, 0)


@pytest.mark.parametrize("clock_error_s", [0, 3_600])
def test_wrong_clock_at_a_start_makes_no_row_late(network, clock_error_s):
    network.run_rounds(100)
    network.wall_errors_s[0] = clock_error_s
    network.restart_learner(0)
    assert network.send_rows(network.create_rows([1], 10)) == (1, 0, 0, 0)


@pytest.mark.parametrize("start_round_count", [0, 40])
@pytest.mark.parametrize("restart_count", [1, 3])
def test_backlog_of_a_producer_is_shared_after_quick_restarts(
    tmp_path, restart_count, start_round_count
):
    network = Network(tmp_path, 2)
    network.restart_learner(0, delay_s=20)
    network.run_rounds(700)
    rows = network.create_rows(IDS, -np.linspace(20, 120, len(IDS)))
    for _ in range(restart_count):
        network.run_rounds(90)
        stop_learner(network)
        network.run_rounds(25)
        network.start_learner(0, delay_s=20)
    wait_for_agreed_time(network)
    network.run_rounds(start_round_count)
    assert network.send_rows(rows) == (len(IDS), 0, 0, 0)
    network.run_rounds(350)
    assert list_shared_ids(network) == IDS


@pytest.mark.parametrize("start_round_count", [0, 40])
@pytest.mark.parametrize("lost_round_count", [20, 60])
@pytest.mark.parametrize(("delay_s", "shift_s"), [(DELAY_S, 0), (DELAY_S, -5), (0, 0), (10, 0)])
def test_image_of_a_stopped_learner_repeats_no_row_of_a_backlog(
    tmp_path, delay_s, shift_s, lost_round_count, start_round_count
):
    network = Network(tmp_path, 2)
    network.run_rounds(600)
    rows = create_old_rows(network, 0, 110)
    network.send_rows(rows.select_rows(np.arange(0, len(IDS), 2)))
    network.run_rounds(30)
    stop_learner(network)
    image = network.copy_disk(0)
    network.start_learner(0)
    wait_for_agreed_time(network)
    assert network.send_rows(rows)[0] == len(IDS) / 2
    network.run_rounds(lost_round_count)
    network.replace_disk(0, image, delay_s=delay_s)
    network.run_rounds(start_round_count)
    rows.event_times += shift_s
    network.send_rows(rows)
    network.run_rounds(250)
    assert_shared_once(network)


@pytest.mark.parametrize(
    ("write_round_count", "crash_round_count"),
    [(0, 5), (0, 20), (0, 75), (0, 200), (7, 20), (40, 0), (40, 5), (75, 5), (75, 30), (75, 200)],
)
def test_crash_after_a_batch_write_counts_each_unshared_row(
    tmp_path, write_round_count, crash_round_count
):
    network = Network(tmp_path, 2)
    network.run_rounds(600)
    learner, rows = network.learners[0], create_old_rows(network, 100, 110)
    network.stalled_queues.add((0, WriteQueue.BATCH_LOG))
    learner.submit_batch(BatchRequest("producer", 0, None, rows), lambda _: None)
    write = learner.take_write(WriteQueue.BATCH_LOG)
    network.run_rounds(write_round_count)
    network.stores[0].execute_write(write)
    learner.complete_write(write, None)
    network.stalled_queues.clear()
    network.run_rounds(max(0, crash_round_count - 14))
    earlier_shared_count = len(network.shared_rows)
    network.run_rounds(min(14, crash_round_count))
    max_overcount = len(network.shared_rows) - earlier_shared_count
    assert get_status(network).waiting_row_count + len(network.shared_rows) == len(IDS)
    network.restart_learner(0)
    network.run_rounds(300)
    assert_shared_once(network)
    status = get_status(network)
    assert status.waiting_row_count == 0
    assert 0 <= len(network.shared_rows) + status.skipped_row_count - len(IDS) <= max_overcount
