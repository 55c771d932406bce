"""Open windows survive a restart, and no sum is released twice, whichever disk returns."""

import random
import shutil

import numpy as np
import pytest

from meshwell.gossip.clock import STEP_CONFIRMATION_S
from meshwell.learning import ScheduleSettings
from meshwell.privacy import WindowMechanism
from tests.core.network import GENESIS_TIME_S, Network

DAY_S = 86_400


@pytest.fixture
def old_network(tmp_path):
    """An alliance in which the windows of rare parameters last for hours."""
    network = Network(tmp_path, 3)
    assert network.alliance.schedule == ScheduleSettings()
    network.time_s = 2 * DAY_S
    for slot in range(3):
        network.restart_learner(slot)
    network.run_rounds(60 + round(STEP_CONFIRMATION_S / 0.2))
    return network


def get_mechanism(network):
    return network.learners[0]._gate._mechanism


def stop_learner(network, is_clean):
    learner = network.learners[0]
    learner.stop_sharing() if is_clean else learner.request_checkpoint()
    network.execute_writes(0)
    network.kill_learner(0)


def add_rows(network):
    """Return the parameters of the largest field that the rows activate."""
    rows = network.create_rows(range(1, 201))
    network.send_rows(rows)
    network.run_rounds(30)
    assert len(network.shared_rows) == 200
    return np.unique(rows.indexes[:, -1])


@pytest.mark.parametrize("clock_error_s", [0, 4, -3_600])
@pytest.mark.parametrize("is_clean", [False, True])
def test_restart_keeps_the_long_windows(old_network, is_clean, clock_error_s):
    indexes = add_rows(old_network)
    expected = get_mechanism(old_network)._sums[indexes]
    stop_learner(old_network, is_clean)
    old_network.run_rounds(50)
    old_network.wall_errors_s[0] = clock_error_s
    old_network.start_learner(0)
    old_network.run_rounds(60)
    is_kept = (get_mechanism(old_network)._sums[indexes] == expected).all(1)
    assert expected.any(1).mean() > 0.95
    assert is_kept.mean() > 0.9


@pytest.mark.parametrize("clock_error_s", [0, -DAY_S])
def test_start_after_the_hold_discards_the_windows(old_network, clock_error_s):
    add_rows(old_network)
    stop_learner(old_network, is_clean=True)
    old_network.time_s += DAY_S
    old_network.wall_errors_s[0] = clock_error_s
    old_network.start_learner(0)
    assert get_mechanism(old_network)._sums.any()
    old_network.run_rounds(60)
    assert not get_mechanism(old_network)._sums.any()


def test_ledger_discards_the_windows_although_every_clock_went_back(old_network):
    add_rows(old_network)
    old_network.learners[0].request_checkpoint()
    old_network.execute_writes(0)
    data_directory = old_network.directory / "0" / "data"
    copy = shutil.copytree(data_directory, old_network.directory / "copy")
    old_network.time_s += DAY_S
    old_network.run_rounds(60)
    old_network.kill_learner(0)
    for path in (*copy.glob("batches*"), *copy.glob("checkpoint*")):
        shutil.copy(path, data_directory)
    old_network.wall_errors_s = dict.fromkeys(range(3), -DAY_S)
    for slot in (1, 2):
        old_network.restart_learner(slot)
    old_network.start_learner(0)
    assert get_mechanism(old_network)._sums.any()
    old_network.run_rounds(60)
    assert not get_mechanism(old_network)._sums.any()


class ZeroNoise:
    def fill_bytes(self, buffer):
        buffer[:] = 255  # The radius of the Box-Muller transform is then 0.


@pytest.mark.parametrize("seed", range(20))
def test_no_order_of_checkpoints_and_restores_releases_a_row_twice(seed):
    """Each row adds its own power of two, so an output shows the rows in it."""
    rng, images, released_rows, time_s = random.Random(seed), [], [], GENESIS_TIME_S
    mechanism, index = WindowMechanism((1,), 16.0, ZeroNoise()), np.array([0])
    for row_index in range(20):
        mechanism._sums[0, 0] += 2**row_index
        for _ in range(rng.randrange(1, 16)):
            mechanism.time_s = time_s = time_s + 1
            action = rng.choice(["store", "store", "restore", "close"])
            if action == "store":
                images.append(mechanism.store_windows(np.full(2, rng.uniform(0, 12))))
            elif action == "restore" and images:
                mechanism = WindowMechanism((1,), 16.0, ZeroNoise())
                mechanism.load_windows(rng.choice(images[-4:]))
                mechanism.retain_windows(time_s)
            elif mechanism.find_closable(index).all():
                total = int(mechanism.close_windows(index).gradients[0])
                released_rows += [bit for bit in range(20) if total >> bit & 1]
            else:
                with pytest.raises(ValueError, match="held window"):
                    mechanism.close_windows(index)
    assert released_rows
    assert len(released_rows) == len(set(released_rows))


@pytest.mark.parametrize(("is_clean", "is_kept"), [(True, True), (False, False)])
def test_quick_restart_keeps_windows_whose_hold_ends_in_the_downtime(
    old_network, is_clean, is_kept
):
    indexes, mechanism = add_rows(old_network), get_mechanism(old_network)
    settings = old_network.create_settings(0, delay_s=10)
    old_network.learners[0].apply_settings(settings, old_network.alliance)
    expected = mechanism._sums[indexes]
    mechanism._hold_times_s[indexes] = old_network.now.wall_s + 1
    stop_learner(old_network, is_clean)
    old_network.run_rounds(20)
    old_network.start_learner(0, delay_s=10)
    old_network.run_rounds(30)
    assert expected.any()
    assert np.array_equal(get_mechanism(old_network)._sums[indexes], expected * is_kept)
