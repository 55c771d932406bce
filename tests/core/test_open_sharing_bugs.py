"""Known issues in the sharing of rows. Each test asserts the correct behavior."""

import pytest

from meshwell.core import WriteQueue
from meshwell.features import BENCHMARK_FEATURES, LabelCode


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open_bug("a lost disk takes the claims of the ids with it")
def test_id_with_a_new_time_is_shared_once_across_a_wipe(network):
    network.send_rows(network.create_rows([1]))
    network.run_rounds(50)
    network.replace_disk(0)
    network.run_rounds(100)
    network.send_rows(network.create_rows([1]))
    network.run_rounds(100)
    assert len(network.shared_rows) <= 1


@mark_open_bug("an image takes back both the ledger and the start marker")
def test_recorded_spend_survives_an_image(network):
    image = network.copy_disk(0)
    ledger = network.restart_learner(0, epsilon_cap=8.0)._gate.ledger
    network.run_rounds(60)
    restored_ledger = network.replace_disk(0, image)._gate.ledger
    network.run_rounds(60)
    assert restored_ledger.durable.mu_squared >= ledger.durable.mu_squared


@mark_open_bug("the age of the last ledger record is taken for downtime")
def test_restart_on_a_full_disk_keeps_scoring(network):
    network.failing_queues.update((0, queue) for queue in WriteQueue)
    network.run_rounds(150)
    network.restart_learner(0)
    network.run_rounds(300)
    assert network.learners[0].scoring_round is not None


@mark_open_bug("check_reports reads id segments on the thread that runs the rounds")
def test_report_check_reads_no_segment_on_the_calling_thread(network, monkeypatch):
    learner, id_hashes = network.learners[0], []

    def read_values(id_hash):
        id_hashes.append(id_hash)
        return {}

    monkeypatch.setattr(learner._gate.scheduler.ids.store, "create_reader", lambda: read_values)
    reports = network.create_rows([1], label=LabelCode.FRAUD_REPORT)
    next(learner.check_reports(BENCHMARK_FEATURES, reports))
    assert not id_hashes
