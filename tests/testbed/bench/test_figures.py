"""The benchmark's figures, from records whose answers are known."""

from types import SimpleNamespace

import pytest

from meshwell_testbed import records
from meshwell_testbed.bench.figures import compute_figures, summarize_costs
from meshwell_testbed.bench.results import compute_local_model_figures
from meshwell_testbed.bench.settings import BenchSettings, Run
from meshwell_testbed.row_tally import RowTally, summarize_row_counts


def create_approximation(expected):
    """Latencies are stored as float16."""
    return pytest.approx(expected, rel=2**-11)


def create_batch_entries(due_s, latency_s):
    return [
        records.BatchSent(due_s + 0.001, 0, 0, 10, True, due_s),
        records.BatchAcknowledged(due_s + latency_s, 0, 0, 0, records.Receipt(9, 1)),
    ]


def create_status_entry(step):
    counters = records.ObservedCounters(4 * step, 3 * step, step, 1_000 * step)
    return records.StatusReceived(
        step, records.ObservedStatus("active", 0, 0, 0, step, 0, 0, counters)
    )


def compute_run_figures(*member_entries, **settings):
    run = Run(BenchSettings(2, 600, **settings), 0.0, (), [], 1)
    start = [records.ProcessStarted(-3.0), records.ProcessReady(-1.0)]
    return compute_figures(run, [summarize_costs(start + entries) for entries in member_entries])


def test_each_merged_batch_has_its_own_latency():
    sent = records.BatchSent(2.0, 0, 0, 30, True, 0.0, [1.0, 2.0])
    costs = summarize_costs([sent, records.BatchAcknowledged(2.5, 0, 0, 0, records.Receipt(30))])
    assert costs.acknowledgements.tolist() == [[0.0, 2.5], [1.0, 1.5], [2.0, 0.5]]


def test_latency_counts_from_the_due_time_and_skipped_rounds_count_as_late():
    survivor = [records.CpuSampled(0.0, 5.0), records.CpuSampled(2.0, 5.03)]
    for step in range(3):
        survivor += [*create_batch_entries(step, 0.2), create_status_entry(step + 1)]
    killed = [records.FaultEnded(1.5, 1.0, True), *create_batch_entries(1, 8.0)]
    figures = compute_run_figures(survivor, killed)
    assert figures["ack_p50_ms"] == create_approximation(200)
    assert figures["ack_p99_ms"] > 7_000
    assert figures["survivor_ack_p99_ms"] == create_approximation(200)
    assert figures["rounds_on_time"] == create_approximation(0.6)
    assert figures["sent_bytes_per_round"] == create_approximation(200)
    assert figures["cpu_ms_per_round"] == create_approximation(3)
    assert figures["start_s"] == create_approximation(2)


def test_written_bytes_and_the_cpu_of_each_step_are_means_over_the_members():
    figures = compute_run_figures(
        *(
            [
                records.CpuSampled(0.0, 0.0, 500),
                records.CpuSampled(2.0, 0.0, 500 + 10_000 * factor),
                records.StepsSampled(2.0, (0.001 * factor, 0.001, 0.0)),
            ]
            for factor in (1, 3)
        )
    )
    assert figures["written_bytes_per_round"] == create_approximation(2_000)
    assert figures["step_0_cpu_ms"] == figures["peak_step_cpu_ratio"] == create_approximation(2)


def test_each_restart_counts_until_its_first_acknowledgement():
    entries = create_batch_entries(0, 9.0)
    for start_s, latency_s in [(10, 0.3), (20, 0.5), (30, 4.0)]:
        entries.append(records.ProcessStarted(start_s))
        entries += create_batch_entries(start_s, latency_s) + create_batch_entries(start_s + 5, 1)
    figures = compute_run_figures(entries)
    assert figures["restart_ack_median_s"] == create_approximation(0.5)
    assert figures["restart_ack_max_s"] == create_approximation(4.0)


def test_the_worst_window_after_a_heal_leaves_out_the_time_before_it():
    latencies_s = {20: 0.9, 21: 0.9, 85: 0.3, 86: 0.3}  # The heal is at 80 s.
    entries = []
    for second in range(120):
        entries += create_batch_entries(second, latencies_s.get(second, 0.01))
    figures = compute_run_figures(entries, faults="partition")
    assert figures["heal_ack_p99_ms"] == create_approximation(300)
    assert figures["worst_10s_ack_p99_ms"] == create_approximation(900)
    assert compute_run_figures(entries)["heal_ack_p99_ms"] is None


def test_the_worst_window_of_scores_is_that_of_the_undisturbed_members():
    def create_score_entries(slow_s):
        due_times_s = [index / 20 for index in range(2_400)]
        return [
            records.ScoreReturned(due_s + (slow_s if 50 <= due_s < 50.5 else 0.002), due_s, True)
            for due_s in due_times_s
        ]

    restarted = [records.ProcessStarted(1.0), *create_score_entries(2.0)]
    figures = compute_run_figures(create_score_entries(0.25), restarted)
    assert figures["score_p99_ms"] == create_approximation(2)
    assert figures["worst_10s_score_p99_ms"] == create_approximation(250)
    assert compute_run_figures([])["worst_10s_score_p99_ms"] is None


def test_the_local_model_is_compared_with_the_better_of_the_other_two():
    losses = [(1.0, 1.0, 2.0), (1.0, 2.0, 0.995), (1.0, 0.5, 2.0), (1.0, 2.0, 0.5)]
    members = [
        SimpleNamespace(scores=records.HoldoutScored(0.0, local, snapshot, 1.1), alone_loss=alone)
        for local, snapshot, alone in losses
    ]
    figures = compute_local_model_figures([*members, SimpleNamespace(scores=None)])
    assert figures["local_within_1_percent"] == 2 / 5
    assert figures["local_excess_p99"] == 1.0
    assert figures["local_per_snapshot_loss"] == 0.75


def test_shared_rows_are_summed_over_a_member_s_processes():
    tally = RowTally()
    entries = [*create_batch_entries(0, 0.1), create_status_entry(2), create_status_entry(5)]
    for entry in [*entries, records.ProcessStarted(6.0), create_status_entry(3)]:
        tally.add_entry(entry)
    figures = summarize_row_counts([tally.counts, tally.counts])
    assert (figures["shared_row_share"], figures["late_row_count"]) == (0.8, 2)
