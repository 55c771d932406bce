"""A stop makes one more attempt to write its state, and reports whether that failed."""

import pytest

from meshwell.core import WriteQueue


@pytest.mark.parametrize("is_repaired", [False, True])
@pytest.mark.parametrize("queue", [WriteQueue.LEDGER, WriteQueue.BATCH_LOG])
def test_stop_fails_only_while_a_write_fails(network, queue, is_repaired):
    learner = network.learners[0]
    network.failing_queues.add((0, queue))
    learner.request_checkpoint()
    network.run_rounds(2)
    if is_repaired:
        network.failing_queues.clear()
    learner.stop_sharing()
    network.execute_writes(0)
    assert learner.has_stop_failed != is_repaired
