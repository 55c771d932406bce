"""What the status says is true, and following its advice ends the problem."""

import re

import msgspec
import numpy as np
import pytest

from meshwell.core import LearnerState, PauseReason
from meshwell.features import LabelCode
from meshwell.local_model import LocalModel
from meshwell.node.status_warnings import list_warnings
from tests.core.network import Network
from tests.core.test_ledger_summaries import restore_disk
from tests.node.sample_status import STATUS, create_recent_rows


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, 3)
    network.run_rounds(50)
    network.time_s += 40  # Rows from this pause are late.
    network.run_rounds(50)
    return network


def get_warning_text(network):
    return " ".join(item.message for item in list_warnings(network.learners[0].get_status()))


def apply_settings(network, slot=0, **settings):
    network.learners[slot].apply_settings(
        network.create_settings(slot, **settings), network.alliance
    )


def test_advised_share_delay_ends_the_lateness_after_the_named_pause(network):
    def send_old_rows(duration_s):
        for _ in range(duration_s):
            first_id = 1_000 * round(network.time_s)
            network.send_rows(network.create_rows(range(first_id, first_id + 20), -29.5))
            network.run_rounds(5)

    send_old_rows(2)
    apply_settings(network, delay_s=int(re.search(r"above (\d+)", get_warning_text(network))[1]))
    send_old_rows(2)
    text = get_warning_text(network)
    assert "is now enough" in text and "above" not in text
    pause_s = int(re.search(r"resumes in (\d+) s", text)[1])
    send_old_rows(pause_s - 2)
    assert network.shared_rows == []
    send_old_rows(6)
    assert network.shared_rows
    send_old_rows(30)
    assert get_warning_text(network) == ""


def test_warning_of_a_late_file_ends_with_its_remedy_and_no_sooner(network):
    network.send_rows(network.create_rows(range(1, 201), -29.5))
    network.run_rounds(200)
    apply_settings(
        network, delay_s=10 * int(re.search(r"above (\d+)", get_warning_text(network))[1])
    )
    network.run_rounds(2)
    assert get_warning_text(network) == ""


@pytest.mark.parametrize("pause_reason", PauseReason)
def test_present_pause_is_not_given_as_the_cause_of_earlier_skips(pause_reason):
    def describe_skips(reason):
        changes = create_recent_rows(shared=4, skipped=5)
        status = msgspec.structs.replace(STATUS, pause_reason=reason, **changes)
        return [item.message for item in list_warnings(status) if "5 of 9" in item.message]

    assert describe_skips(pause_reason) == describe_skips(None) != []


@pytest.mark.parametrize(
    ("offset_s", "expected_texts"),
    [
        (0, ["45 of 100 recent rows", "For 45, they have no id"]),
        (-20, ["100 of 100 recent rows", "For 55, they are late", "For 45, they have no id"]),
        (7_200, ["For 45, they have no id", "55 of 100 recent rows of kind labelled have a time"]),
    ],
)
def test_each_cause_is_named_with_its_count(network, offset_s, expected_texts):
    network.send_rows(network.create_rows([0] * 45 + list(range(1, 56)), offset_s))
    for text in expected_texts:
        assert text in get_warning_text(network)


@pytest.mark.parametrize("delayed_count", [0, 50, 51, 100])
def test_feed_whose_rows_mostly_need_a_later_instant_is_named(network, delayed_count):
    network.run_rounds(150)
    offsets_s = [-20.0] * delayed_count + [0.0] * (100 - delayed_count)
    assert network.send_rows(network.create_rows(range(1, 101), np.array(offsets_s)))[0] == 100
    text = get_warning_text(network)
    if delayed_count <= 50:
        assert text == ""
        return
    assert f"{delayed_count} of 100 recent rows of kind labelled needed a later instant" in text
    apply_settings(network, delay_s=int(re.search(r"above (\d+)", text)[1]))
    assert "later instant" not in get_warning_text(network)


def test_postponed_reports_and_history_are_not_called_ahead(network):
    apply_settings(network, delay_s=432_000)
    network.learners[0].remove_fence("producer", lambda _: None, is_history=True)
    network.run_rounds(2)
    assert network.send_rows(network.create_rows(range(1, 99), 0, LabelCode.FRAUD_REPORT))[0] == 98
    assert network.send_rows(network.create_rows(range(101, 199), -86_400))[0] == 98
    assert "have a time" not in get_warning_text(network)


def test_exhausted_neighbor_is_down_in_every_round_until_it_shares_again(network):
    for epsilon_cap, expected_ids in (1.0, ["member-2"]), (4.0, []):
        apply_settings(network, 2, epsilon_cap=epsilon_cap)
        network.run_rounds(10)
        for _ in range(40):
            network.run_rounds(1)
            assert network.learners[0].get_status().down_neighbor_ids == expected_ids


def test_restart_under_a_lowered_cap_does_not_change_the_noise_after_the_pause(network):
    expected = network.learners[0].get_status()
    for _ in range(2):
        learner = network.restart_learner(0, epsilon_cap=0.01)
        network.run_rounds(40)
        assert learner.get_status().release_count == 0
    apply_settings(network)
    network.run_rounds(40)
    status = learner.get_status()
    assert status.state is LearnerState.ACTIVE and status.epsilon_spent == expected.epsilon_spent
    assert status.noise_multiplier == pytest.approx(expected.noise_multiplier)


def test_age_of_the_losses_is_that_of_the_last_refit(network, monkeypatch):
    network.send_rows(network.create_rows(range(1, 9)))
    network.run_rounds(50)
    learner = network.restart_learner(0)  # which refits
    monkeypatch.setattr(LocalModel, "create_refit_task", lambda *_: None)
    network.run_rounds(50)
    network.send_rows(network.create_rows(range(9, 19)))
    network.run_rounds(25)
    learner.compute_parameters(False)  # A score makes the model learn its queued rows.
    assert learner.get_status().loss_age_s == pytest.approx(25, abs=2)


def test_age_of_the_losses_survives_a_restart(network):
    network.send_rows(network.create_rows(range(1, 9)))
    network.run_rounds(50)
    learner = network.restart_learner(0)
    network.run_rounds(50)
    assert learner.get_status().loss_age_s == pytest.approx(20, abs=2)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_lost_lower_cap_is_named_until_the_advice_is_followed(network, is_restarted):
    image = network.copy_disk(0)
    apply_settings(network, epsilon_cap=1.0)
    network.run_rounds(60)
    assert get_warning_text(network) == ""
    restore_disk(network, image)
    network.run_rounds(60)
    if is_restarted:
        network.restart_learner(0)
        network.run_rounds(60)
    status = network.learners[0].get_status()
    assert (status.state, status.epsilon_cap) == (LearnerState.EXHAUSTED, 4.0)
    assert "was lower before the disk went back" in get_warning_text(network)
    for epsilon_cap in 3.0, 4.0:
        apply_settings(network, epsilon_cap=epsilon_cap)
        network.run_rounds(30)
        assert get_warning_text(network) == ""
    assert network.learners[0].get_status().state is LearnerState.ACTIVE


def test_too_little_noise_is_not_called_a_lost_cap(network):
    learner = network.restart_learner(0, noise_multiplier=1.0)
    network.run_rounds(60)
    assert learner.get_status().state is LearnerState.EXHAUSTED
    assert get_warning_text(network) == ""
