"""Under overload, batches and refits wait for rounds. Snapshots and the stop wait for nothing."""

import pytest
from msgspec.structs import replace

from meshwell.core import BatchRequest, Outcome
from meshwell.core.pacing import MIN_BATCH_RATE, REFERENCE_RATE, REFIT_INTERVAL_ROUNDS, WritePacer
from meshwell.learning import CYCLE_ROUND_COUNT
from tests.core.network import Network

LONG_DELAY_S = 0.5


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


def count_writes(pacer, round_count, is_overloaded, delay_s):
    write_count = 0
    for _ in range(round_count):
        pacer.start_round(is_overloaded, delay_s)
        if pacer.may_write_batches:
            pacer.record_batch_write()
            write_count += 1
    return write_count


@pytest.mark.parametrize(("delay_s", "rate"), [(0.0, 1), (LONG_DELAY_S, MIN_BATCH_RATE)])
def test_batches_slow_down_with_the_overload_and_recover(tmp_path, delay_s, rate):
    network = start_network(tmp_path)
    network.learners[0].set_overloaded(True, delay_s)
    network.run_rounds(20)
    # The credit of the idle rounds advances the writes by less than one of the longest intervals.
    assert count_acknowledgements(network, 120) == 120 * rate + (delay_s > 0)
    network.learners[0].set_overloaded(False)
    network.run_rounds(35)
    assert count_acknowledgements(network, 20) == 20


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_free_cores_end_the_delays_of_a_burst_within_seconds(is_overloaded):
    pacer = WritePacer()
    count_writes(pacer, 100, True, LONG_DELAY_S)
    count_writes(pacer, 15, is_overloaded, 0.0)
    assert count_writes(pacer, 10, is_overloaded, 0.0) >= 5


def test_pacing_ends_on_a_host_whose_timers_are_always_late():
    pacer = WritePacer()
    count_writes(pacer, 100, True, LONG_DELAY_S)
    count_writes(pacer, 250, False, 0.04)
    assert not pacer.start_round(False, 0.04)


def test_a_longer_delay_removes_more_writes():
    counts = [
        count_writes(WritePacer(), 30, True, delay_s) for delay_s in (0.01, 0.06, LONG_DELAY_S)
    ]
    assert counts[0] > counts[1] > counts[2]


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
    network.learners[0].set_overloaded(True, LONG_DELAY_S)
    network.run_rounds(20)
    assert expected_count <= count_acknowledgements(network, 120) <= expected_count + 1


def test_snapshots_do_not_wait_for_paced_batches(tmp_path):
    def list_snapshots(name, is_overloaded):
        network, snapshots = start_network(tmp_path / name), []
        learner = network.learners[0]
        learner.set_overloaded(is_overloaded, is_overloaded * LONG_DELAY_S)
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
    learner.set_overloaded(True, LONG_DELAY_S)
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
    pacer, allowed_rounds = WritePacer(), []
    pacer.phase = 0.5
    for index in range(1, 2 * REFIT_INTERVAL_ROUNDS + 1):
        pacer.start_round(True, 0.0)
        allowed_rounds += [index] * pacer.may_refit
    assert allowed_rounds == [*range(150, 157), *range(450, 457)]  # Each cycle has one poll.
    pacer.start_round(False, 0.0)
    assert pacer.may_refit


def test_learners_that_become_overloaded_together_write_and_refit_in_different_rounds():
    pacers, write_counts, refit_counts = [WritePacer() for _ in range(80)], [], []
    for index, pacer in enumerate(pacers):
        pacer.phase = index / len(pacers)
    for _ in range(2 * REFIT_INTERVAL_ROUNDS):  # No refit starts, so none may save up its turn.
        write_counts.append(sum(count_writes(pacer, 1, True, LONG_DELAY_S) for pacer in pacers))
        refit_counts.append(sum(pacer.may_refit for pacer in pacers))
    assert set(write_counts[20:]) == {2}
    assert max(refit_counts) < 1 + len(pacers) * CYCLE_ROUND_COUNT / REFIT_INTERVAL_ROUNDS
