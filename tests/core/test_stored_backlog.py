"""A long backlog survives a quick clean restart, enters gradually, and never enters twice."""

import numpy as np
import pytest

from meshwell.features import BENCHMARK_FEATURES
from meshwell.operations.forget import erase_stored_rows
from meshwell.privacy.deferred_rows import StoredBacklog
from meshwell.storage import LocalFileSystem
from tests.core.network import Network
from tests.core.test_outages import stop_learner
from tests.core.test_sharing import get_status, list_shared_ids

DELAY_S, IDS = 10, list(range(1, 101))


def store_backlog_as_version_5(network):
    """Move the waiting labelled rows to where a clean stop of that format stored them."""
    scheduler = network.learners[0]._gate._scheduler
    queue = scheduler._queues[0]
    (rows,) = queue.buffer.take_rows(0, np.inf)
    queue.counter.deferred_count = len(rows)
    scheduler.stored_backlog = StoredBacklog(0.0, [[x.tobytes()] for x in np.array_split(rows, 22)])


@pytest.fixture(params=[5, 6], ids="version_{}".format)
def network(tmp_path, request):
    """Both learners are down. The first stopped cleanly with 100 deferred rows."""
    network = Network(tmp_path, 2)
    network.restart_learner(0, delay_s=DELAY_S)
    network.run_rounds(40)
    network.kill_learner(1)
    network.send_rows(network.create_rows(IDS, np.arange(100) * 0.3))
    network.run_rounds(210)
    if request.param == 5:
        store_backlog_as_version_5(network)
    stop_learner(network)
    assert not network.shared_rows
    return network


@pytest.mark.parametrize("second_restart", [None, "clean", "crash"])
@pytest.mark.parametrize("isolated_round_count", [0, 100])
def test_backlog_enters_gradually_after_a_quick_start(
    network, second_restart, isolated_round_count
):
    network.start_learner(0, delay_s=DELAY_S)
    if not isolated_round_count:
        network.start_learner(1)
    if second_restart:
        network.run_rounds(25)
        stop_learner(network) if second_restart == "clean" else network.kill_learner(0)
        network.start_learner(0, delay_s=DELAY_S)
    assert get_status(network).waiting_row_count == len(IDS)
    if isolated_round_count:
        network.run_rounds(isolated_round_count)
        network.start_learner(1)
    for _ in range(55):
        shared_count = len(network.shared_rows)
        network.run_rounds(7)
        assert len(network.shared_rows) - shared_count <= 20
    assert list_shared_ids(network) == IDS
    assert (get_status(network).waiting_row_count, get_status(network).skipped_row_count) == (0, 0)


def test_late_start_skips_the_backlog(network):
    network.run_rounds(50)
    network.start_learner(0, delay_s=DELAY_S)
    network.start_learner(1)
    network.run_rounds(150)
    assert (network.shared_rows, get_status(network).skipped_row_count) == ([], len(IDS))


@pytest.mark.parametrize("fault", ["image", "clocks"])
def test_neither_an_image_nor_slow_clocks_repeat_the_backlog(network, fault):
    image = network.copy_disk(0)
    network.start_learner(0, delay_s=DELAY_S)
    network.start_learner(1)
    start_s = network.time_s
    while not network.shared_rows and network.time_s < start_s + 60:
        network.run_rounds(1)
    if fault == "image":
        network.replace_disk(0, image, delay_s=DELAY_S)
    else:
        network.wall_errors_s = dict.fromkeys(range(2), start_s - network.time_s)
        network.restart_learner(0, delay_s=DELAY_S)
        network.restart_learner(1)
    network.run_rounds(300)
    assert len(set(network.shared_rows)) == len(network.shared_rows) > 0


@pytest.mark.parametrize("round_count", [3, 5, 8])
def test_raised_delay_does_not_make_an_old_stop_recent(tmp_path, round_count):
    network = Network(tmp_path, 5)
    network.run_rounds(60)
    shared = network.learners[0]._shared
    shared.receive_payload = lambda *_: None
    network.run_rounds(40)
    network.send_rows(network.create_rows([101]))
    network.run_rounds(170)
    stop_learner(network)
    image = network.copy_disk(0)
    network.start_learner(0)
    network.run_rounds(45)
    assert list_shared_ids(network) == [101]
    network.replace_disk(0, image, delay_s=40)
    network.run_rounds(round_count)
    network.restart_learner(0, delay_s=40)
    network.run_rounds(150)
    assert list_shared_ids(network) == [101]


def test_erasure_removes_only_its_rows_from_the_backlog(network):
    ids, directory = np.array(IDS[:50], np.uint64), network.directory / "0/data"
    erase_stored_rows(LocalFileSystem(), directory, BENCHMARK_FEATURES, ids, ids[:0], None)
    network.start_learner(0, delay_s=DELAY_S)
    network.start_learner(1)
    network.run_rounds(400)
    assert list_shared_ids(network) == IDS[50:]
    assert (get_status(network).waiting_row_count, get_status(network).skipped_row_count) == (0, 0)
