"""A start marker that no image includes reveals the settings of the process that an image lost."""

import shutil

import pytest

from tests.core.test_sharing import list_shared_ids


def restore_image(network, image, **settings):
    """No neighbor returns a summary, and the marker keeps its content."""
    shutil.copy(network.directory / "0" / "started", image / "started")
    return network.replace_disk(0, image, **settings)


def set_delay(network, delay_s):
    network.learners[0].apply_settings(
        network.create_settings(0, delay_s=delay_s), network.alliance
    )


@pytest.mark.parametrize("image_age_rounds", [0, 40])
@pytest.mark.parametrize("ending", ["crash", "raise", "restart", "raise_by_restart"])
def test_row_is_shared_once_if_an_image_takes_back_a_lowered_delay(
    network, image_age_rounds, ending
):
    network.restart_learner(0, delay_s=30)
    network.run_rounds(100)
    network.send_rows(network.create_rows([1], 0.2 * image_age_rounds))
    image = network.copy_disk(0)
    network.run_rounds(image_age_rounds)
    set_delay(network, 3)
    network.run_rounds(30)
    assert list_shared_ids(network) == [1]
    if ending == "raise":
        set_delay(network, 30)
    elif ending != "crash":
        network.restart_learner(0, delay_s=3 if ending == "restart" else 30)
    network.run_rounds(5)
    restore_image(network, image, delay_s=30)
    network.send_rows(network.create_rows([2], 10))
    network.run_rounds(250)
    assert list_shared_ids(network) == [1, 2]


def test_recorded_spend_survives_an_image(network):
    image = network.copy_disk(0)
    learner = network.restart_learner(0, epsilon_cap=8.0)
    network.run_rounds(60)
    epsilon_spent = learner.get_status().epsilon_spent
    assert restore_image(network, image).get_status().epsilon_spent >= epsilon_spent > 7.9


@pytest.mark.parametrize("round_count", [0, 1, 20])
def test_changed_delays_on_an_intact_disk_are_no_loss(network, round_count):
    for delay_s in (30, 3, 300, 10):
        set_delay(network, delay_s)
        network.run_rounds(round_count)
        assert not network.restart_learner(0, delay_s=delay_s)._gate.ledger.draft.rollback_id
        network.run_rounds(round_count)
