"""A check of fraud reports reads stored ids in the batch log's queue, not on the calling thread."""

import pytest

from meshwell.core import BatchRequest, WriteQueue
from meshwell.features import LabelCode
from tests.core.test_read_errors import fail_reads
from tests.core.test_storage_faults import send_batches, use_small_segments  # noqa: F401


def submit_check(network, on_done):
    reports = network.create_rows(range(1, 101), label=LabelCode.FRAUD_REPORT)
    network.learners[0].check_reports(reports, on_done)


def test_report_check_reads_no_segment_on_the_calling_thread(network):
    send_batches(network, range(3))
    learner, checks = network.learners[0], []
    with fail_reads("open", pytest.fail):
        submit_check(network, checks.append)
        write = learner.take_write(WriteQueue.BATCH_LOG)
    network.stores[0].execute_write(write)
    with fail_reads("open", pytest.fail):
        learner.complete_write(write, None)
    assert [check.known_row_count for check in checks] == [100]


@pytest.mark.parametrize("has_failed_write", [False, True])
def test_failed_lookup_is_answered_and_does_not_change_the_write_status(network, has_failed_write):
    send_batches(network, range(3))
    network.failing_queues.update([(0, WriteQueue.BATCH_LOG)] * has_failed_write)
    network.send_rows(network.create_rows([10**6]))
    network.failing_queues.clear()
    submit_check(network, (checks := []).append)
    with fail_reads("read"):
        network.execute_writes(0)
    assert checks == [None]
    assert network.learners[0].get_status().is_batch_log_failing == has_failed_write


def test_lookups_and_batches_alternate(network):
    learner, answers = network.learners[0], []

    def submit_batch(result=None):
        answers.extend(["batch"] * bool(result))
        if (sequence := answers.count("batch")) < 3:
            request = BatchRequest("feed", sequence, None, network.create_rows([sequence + 1]))
            learner.submit_batch(request, submit_batch)

    submit_batch()
    for _ in range(3):
        submit_check(network, lambda check: answers.append("check"))
    network.execute_writes(0)
    assert answers == ["batch", "check"] * 3
