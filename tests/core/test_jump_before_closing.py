"""A memory image may resume between the admission of rows and the closing of their windows."""

import pytest

from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.privacy import WindowMechanism


@pytest.mark.parametrize("step", range(CYCLE_ROUND_COUNT))
def test_no_window_closes_between_a_jump_and_the_discard(network, monkeypatch, step):
    learner, calls = network.learners[0], []
    while (learner.schedule_round + 1) % CYCLE_ROUND_COUNT != step:
        network.run_rounds(1)

    def record_calls(name):
        method = getattr(WindowMechanism, name)

        def call_method(mechanism, *arguments):
            calls.extend([name] * (mechanism is learner._gate._mechanism))
            return method(mechanism, *arguments)

        monkeypatch.setattr(WindowMechanism, name, call_method)

    record_calls("retain_windows")
    record_calls("close_windows")
    network.wall_errors_s[0] = 100.0
    network.run_rounds(2 * CYCLE_ROUND_COUNT)
    assert calls[0] == "retain_windows"
    assert "close_windows" in calls
