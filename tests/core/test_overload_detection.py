from unittest.mock import Mock

import pytest

from meshwell.core import Instant
from meshwell.core.round_timer import RoundTimer


@pytest.mark.parametrize(
    ("late_rounds", "expected_rounds"),
    [([3], []), ([3, 9], []), ([3, 5], [5]), ([3, 4, 5], [4, 5, 6])],
)
def test_overload_needs_two_late_rounds_and_ends_after_them(late_rounds, expected_rounds):
    learner, overloaded_rounds = Mock(), []
    timer = RoundTimer(learner, 1.1)
    for index in range(15):
        learner.next_deadline_s = timer.due_s = 1.1 * index
        timer.start_attempt(Instant(1.1 * index + 0.06 * (index in late_rounds), 0))
        if learner.set_overloaded.call_args.args[0]:
            overloaded_rounds.append(index)
    assert overloaded_rounds == expected_rounds
