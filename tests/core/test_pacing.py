"""Under overload, batches and refits wait for rounds. Snapshots and the stop wait for nothing."""

import pytest
from msgspec.structs import replace

from meshwell.core import BatchRequest, Outcome
from meshwell.core.pacing import (
    MAX_BATCH_INTERVAL,
    REFERENCE_RATE,
    REFIT_INTERVAL_ROUNDS,
    WritePacer,
)
from tests.core.network import Network


def start_network(directory):
    network = Network(directory, 2)
    network.run_rounds(60)
    return network


def count_acknowledgements(network, round_count, row_count=1):
    """Each batch follows the previous one's answer, at most once per round."""
    learner, results, sent_count = network.learners[0], [], 0
    for _ in range(round_count):
        if sent_count == len(results):
            sequence, sent_count = learner.get_producer("p").next_sequence, sent_count + 1
            ids = range(sequence * row_count, (sequence + 1) * row_count)
            request = BatchRequest("p", sequence, None, network.create_rows(ids))
            learner.submit_batch(request, results.append)
        network.run_rounds(1)
    return sum(result.outcome is Outcome.ACCEPTED for result in results)


@pytest.mark.parametrize(("is_late", "interval"), [(False, 2), (True, MAX_BATCH_INTERVAL)])
def test_batches_slow_down_with_the_overload_and_recover(tmp_path, is_late, interval):
    network = start_network(tmp_path)
    network.learners[0].set_overloaded(True, is_late)
    network.run_rounds(20)
    # The credit of the idle rounds advances the writes by less than one of the longest intervals.
    assert count_acknowledgements(network, 120) == 120 / interval + is_late
    network.learners[0].set_overloaded(False)
    network.run_rounds(140)
    assert count_acknowledgements(network, 20) == 20


@pytest.mark.parametrize("other_rate", [0, 1e6])
@pytest.mark.parametrize(("rate_factor", "expected_count"), [(0, 3), (4, 12), (100, 120)])
def test_rate_of_writes_follows_only_the_own_declaration(
    tmp_path, rate_factor, expected_count, other_rate
):
    network = start_network(tmp_path)
    rates = rate_factor * REFERENCE_RATE, other_rate
    members = [replace(item, declared_rate=rates[item.slot]) for item in network.alliance.members]
    alliance = replace(network.alliance, members=tuple(members))
    network.learners[0].apply_settings(network.create_settings(0), alliance)
    network.learners[0].set_overloaded(True, True)
    network.run_rounds(20)
    assert expected_count <= count_acknowledgements(network, 120) <= expected_count + 1


def test_snapshots_do_not_wait_for_paced_batches(tmp_path):
    def list_snapshots(name, is_overloaded):
        network, snapshots = start_network(tmp_path / name), []
        learner = network.learners[0]
        learner.set_overloaded(is_overloaded, is_overloaded)
        for sequence in range(40):
            request = BatchRequest("p", sequence, None, network.create_rows([sequence]), True)
            learner.submit_batch(request, id)
            network.run_rounds(1)
            snapshot = learner.get_snapshot()
            snapshots.append((snapshot.round, snapshot.parameters.tobytes()))
        return snapshots

    assert list_snapshots("overloaded", True) == list_snapshots("idle", False)


def test_stop_answers_the_paced_batches(tmp_path):
    network, results = start_network(tmp_path), []
    learner = network.learners[0]
    learner.set_overloaded(True, True)
    network.run_rounds(20)
    for sequence in range(2):
        request = BatchRequest("p", sequence, None, network.create_rows([sequence]))
        learner.submit_batch(request, results.append)
        network.execute_writes(0)
    assert len(results) == 1
    learner.stop_sharing()
    network.execute_writes(0)
    assert [result.outcome for result in results] == [Outcome.ACCEPTED] * 2


def test_refits_continue_at_a_lower_rate():
    pacer, refit_rounds = WritePacer(), []
    for index in range(2 * REFIT_INTERVAL_ROUNDS + 1):
        pacer.start_round(is_overloaded=True, is_late=False)
        if pacer.may_refit:
            pacer.record_refit()
            refit_rounds.append(index)
    assert refit_rounds == [0, REFIT_INTERVAL_ROUNDS, 2 * REFIT_INTERVAL_ROUNDS]
    pacer.start_round(is_overloaded=False, is_late=False)
    assert pacer.may_refit


def test_learners_that_become_overloaded_together_write_in_different_rounds():
    pacers, write_counts = [WritePacer() for _ in range(80)], []
    for index, pacer in enumerate(pacers):
        pacer.phase = index / len(pacers)
    for _ in range(REFIT_INTERVAL_ROUNDS):
        writers = [pacer for pacer in pacers if pacer.start_round(True, True)]
        refitters = [pacer for pacer in pacers if pacer.may_refit]
        for pacer in writers:
            pacer.record_batch_write()
        for pacer in refitters:
            pacer.record_refit()
        write_counts.append((len(writers), len(refitters)))
    assert set(write_counts[20:]) == {(2, 0), (2, 1)}
