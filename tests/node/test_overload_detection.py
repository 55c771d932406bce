import asyncio
from unittest.mock import Mock

import pytest

from meshwell.core import Instant, RoundOutput
from meshwell.node.counters import TransportCounters
from meshwell.node.round_driver import RoundDriver


@pytest.mark.parametrize(
    ("late_rounds", "expected_rounds"),
    [([3], []), ([3, 9], []), ([3, 5], [5]), ([3, 4, 5], [4, 5, 6])],
)
def test_overload_needs_two_late_rounds_and_ends_after_them(late_rounds, expected_rounds):
    learner, overloaded_rounds = Mock(schedule_round=0), []
    learner.run_round.return_value = RoundOutput([], (), (), [], ())
    learner.set_overloaded(False)

    async def run_rounds():
        others = Mock(), Mock(), Mock(), TransportCounters(), Mock(), Mock(), Mock()
        driver = RoundDriver(learner, 1.1, *others)
        driver.stop_rounds()
        for index in range(15):
            learner.next_deadline_s = 1.1 * index
            driver._run_round(Instant(1.1 * index + 0.06 * (index in late_rounds), 0))
            if learner.set_overloaded.call_args.args[0]:
                overloaded_rounds.append(index)

    asyncio.run(run_rounds())
    assert overloaded_rounds == expected_rounds
