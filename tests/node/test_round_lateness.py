"""`expect_rounds_on_time` fails for a learner that delays its rounds, and not for a starved one."""

import functools
import time
from datetime import UTC, datetime

import pytest

from meshwell.core import Learner
from tests.node.support import (
    SAMPLE_INTERVAL_S,
    ThreadSample,
    compute_own_lateness_s,
    expect_rounds_on_time,
    run_cluster,
)

DELAY_S = 0.11


def compute_for(duration_s):
    end_s = time.thread_time() + duration_s
    while time.thread_time() < end_s:
        pass


def delay_rounds(delay, member):
    run_round = Learner.run_round
    Learner.run_round = lambda *arguments: delay(DELAY_S) or run_round(*arguments)


@pytest.mark.usefixtures("export_test_modules")
@pytest.mark.parametrize("delay", [compute_for, time.sleep])
def test_learner_that_computes_or_blocks_past_the_limit_is_detected(tmp_path, delay):
    with (
        run_cluster(tmp_path, 2, [0], functools.partial(delay_rounds, delay)) as cluster,
        pytest.raises(AssertionError, match="on_time_round_count"),
        expect_rounds_on_time(cluster.members[0]),
    ):
        pass


@pytest.mark.parametrize(("interval_s", "is_blocked"), [(SAMPLE_INTERVAL_S, False), (1.0, True)])
def test_waiting_for_a_core_and_a_frozen_machine_are_not_the_learners_lateness(
    interval_s, is_blocked
):
    samples = [ThreadSample(index * interval_s, 7.0, is_blocked) for index in range(400)]
    event = {"time": datetime.fromtimestamp(1.0, UTC).isoformat(), "lateness_s": 1.0}
    assert compute_own_lateness_s(event, samples) <= 2 * SAMPLE_INTERVAL_S
