"""Open defects of the shared model. Each test names the journal file of its attempted fixes."""

import numpy as np
import pytest

from meshwell.learning import ScheduleSettings, quorum
from meshwell.learning.alarms import Alarm
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.rule import InformationFilter
from meshwell.learning.state import SharedState
from meshwell.learning.windows import DUE_THRESHOLD
from meshwell_testbed.checker import ContentHistory
from meshwell_testbed.faults import ProducerStall, create_partition
from meshwell_testbed.records import PROBE_ROW_COUNT, SnapshotServed
from meshwell_testbed.simulation import Simulation, SimulationSettings
from tests.learning import test_staleness, test_step_holds
from tests.learning.lockstep import RING_COUNT
from tests.learning.test_late_labels import CYCLE_S, run_reports
from tests.learning.test_rule import BASE_RATE, FIELD_SIZE, ROW_SHARES, PoissonStream
from tests.learning.test_state_exchange import OWN_WEIGHT, Member
from tests.simulation.test_false_states import SITUATIONS, trace_gain_shares


def mark_open(journal_name):
    return pytest.mark.xfail(
        strict=True, raises=AssertionError, reason=f"journal/{journal_name}.md"
    )


@mark_open("equal-information")
def test_only_holder_of_a_weight_is_not_outvoted():
    member = Member()
    member.run_cycle([(0, 1)] * 6)
    assert member.weight > OWN_WEIGHT / 4


@mark_open("restarted-steps")
def test_members_with_equal_states_publish_a_large_step_together():
    step, weights = 0.5, []
    for dissent_count in (1, 2):
        votes = {i: test_step_holds.create_vote(step * (i >= dissent_count)) for i in range(6)}
        holds = test_step_holds.create_holds(step)
        weights.append(test_step_holds.publish_weights(holds, step, votes))
    assert weights[0] == pytest.approx(weights[1], abs=0.15)


@mark_open("listener-lag")
def test_member_that_applies_no_sums_takes_a_large_update_in_the_same_cycle():
    """The neighbors lead by about one cycle's gain, as in random seed 9600639."""
    member = Member(cycle_count=3)
    member.run_cycle([(1, 1.3)] * 6, gain=0, answers=False)
    assert member.weight == pytest.approx(1, abs=0.15)


@mark_open("merge-oscillation")
def test_converging_merges_never_return_a_weight_to_an_earlier_value():
    """Three of nine members have taken a small step, as in random seed 9500354."""
    for overlay_seed in range(100):
        rng = np.random.default_rng(overlay_seed)
        rings = [rng.permutation(9).tolist() for _ in range(RING_COUNT)]
        states, histories = [SharedState(2) for _ in range(9)], [ContentHistory() for _ in range(9)]
        for state, step in zip(states, (0.03, 0.031, 0.051), strict=False):
            state.weights[1] = step
        for cycle in range(6):
            parts = [state.decode_part(state.encode_part()) for state in states]
            for slot, (state, history) in enumerate(zip(states, histories, strict=True)):
                neighbors = {ring[(ring.index(slot) + k) % 9] for ring in rings for k in (-1, 1)}
                state.merge_parts([parts[item] for item in neighbors], 1, True, is_bridging=True)
                logits = (state.weights.item(1), *[0.0] * (PROBE_ROW_COUNT - 1))
                assert history.add_snapshot(SnapshotServed(cycle, cycle, logits)) is None


def run_dense_alliance(faults, round_count):
    with Simulation(
        SimulationSettings(8, workload_name="small-dense"), faults=faults
    ) as simulation:
        simulation.run_rounds(round_count)
        return simulation.get_reports()


@mark_open("minority-pause")
def test_partition_that_outlasts_the_pause_costs_little_gain_share(monkeypatch):
    monkeypatch.setattr(quorum, "PAUSE_TIMEOUT_CYCLES", 1)
    partition = create_partition([[0, 1], [2, 3], [4, 5], [6, 7]], 20, 180)
    stall = ProducerStall(members=range(8), start_round=200)
    expected, actual = (
        min(report.model_trace[-1].gain_share for report in run_dense_alliance(faults, 700))
        for faults in ([stall], [stall, *partition])
    )
    assert actual > expected - 0.02


@mark_open("intercept-evidence")
@pytest.mark.parametrize(("declared_ratio", "first_cycle"), [(1, 0), (0.2, 100)])
def test_small_alliance_stays_within_a_fifth_of_its_fraud_rate(declared_ratio, first_cycle):
    for seed in range(20):
        stream = PoissonStream(seed, declared_base_rate=declared_ratio * BASE_RATE)
        stream.true_rates, stream.row_counts = np.full(FIELD_SIZE, BASE_RATE), 100 * ROW_SHARES
        stream.rule.set_declared_snr(100 / CYCLE_S)
        stream.run_cycles(first_cycle)
        for _ in range(first_cycle, 200):
            stream.run_cycles(1)
            rate = np.average(stream.get_rates(), weights=ROW_SHARES)
            assert rate == pytest.approx(BASE_RATE, rel=0.2)


@mark_open("floor-limits")
def test_snapshot_is_no_worse_than_the_declared_rate_when_a_campaign_has_just_ended():
    stream = PoissonStream(0)
    declared_regret = stream.compute_regret()
    stream.true_rates[0] *= 30
    stream.run_cycles(100)
    stream.true_rates[0] /= 30
    assert stream.compute_regret() < 1.02 * declared_regret


@mark_open("change-of-feed")
def test_first_transactions_after_labelled_rows_are_measured_within_eight_cycles():
    stream = PoissonStream(0)
    stream.run_cycles(60)
    assert stream.rule.planner.couplings[-1] > DUE_THRESHOLD / 8


@mark_open("early-alarms")
def test_flood_is_learned_from_windows_that_alarms_close_early():
    """Nine windows with 2.5 deviations of excess frauds each have 7.5 together."""
    rule = InformationFilter(ScheduleSettings(0.2, 3_000), (1, 16_000))
    rule.set_declared_snr(1_000)
    rule.state.log_variances[0] = -6
    rule.plan_cycle(0)
    for _ in range(9):
        for _ in range(8):
            rule.windows.end_cycle()
        windows = rule.windows.close_windows(0, None, Alarm(np.array([1]), np.float32([1])))
        sums = AllianceSums(*np.float32([[-2.5], [0.01], [1]]), 1.0)
        rule.end_cycle(windows.select_windows(windows.indexes == 1), sums)
    assert rule.state.weights[1] > 2


@mark_open("rate-before-reports")
def test_scores_follow_a_fraud_rate_that_changes_before_it_is_reported():
    delay_cycles, rate_ratios = 300, np.repeat([1, 3], [900, 200])
    reported_counts = 10_000 * np.append(np.zeros(delay_cycles), rate_ratios[:-delay_cycles])
    schedule = ScheduleSettings(0.2, 3_000, BASE_RATE, delay_cycles * CYCLE_S)
    _, ratios = run_reports(schedule, np.full(len(rate_ratios), 10_000), reported_counts)
    assert ratios[-1] == pytest.approx(rate_ratios[-1], rel=0.2)


@mark_open("plausible-lies")
def test_one_liar_does_not_replace_the_model_of_a_wiped_majority(monkeypatch):
    traces = trace_gain_shares(monkeypatch, "inverted", SITUATIONS["most are wiped"])
    assert min(trace.min() for trace in traces) > -0.02


@mark_open("scale-swings")
def test_falling_scale_does_not_take_the_snapshot_back():
    """All weights share one scale, so the others' drift also withdraws a lasting weight."""
    rule = InformationFilter(test_staleness.SCHEDULE, test_staleness.FIELD_SIZES)
    rule.state.log_variances[-1] -= 1
    rng, published_weights = np.random.default_rng(0), []
    for epoch in range(30, 42):
        rule.state.weights[1:-1] = 3, *rng.normal(size=test_staleness.VALUE_COUNT - 1)
        rule.staleness.update_scale(epoch * test_staleness.DELAY_CYCLES // 3 + 1)
        published_weights.append(rule.compute_snapshot()[1])
    assert published_weights[-1] > max(published_weights) / 4


@mark_open("staggered-windows")
@pytest.mark.parametrize("value_count", [2, 4, 24])
@pytest.mark.parametrize("fraud_ratio", [0.6, 1.5])
def test_equal_sums_of_all_values_do_not_take_the_snapshot_back(value_count, fraud_ratio):
    """Each value's window has `fraud_ratio` times its predicted frauds, as in seed 42500019."""
    window_cycles, predicted_count, history = 32, 5, ContentHistory()
    rule = InformationFilter(ScheduleSettings(0.2, 3_000, BASE_RATE), (1, value_count, 200))
    rule.set_declared_snr(100)
    rule.state.log_variances[0] = -6
    rule.plan_cycle(0)
    rule.planner.couplings[:] = 1 / window_cycles
    sums = np.float32([[predicted_count * (1 - fraud_ratio)], [predicted_count], [1]])
    previous_logits = None
    for cycle in range(2 * window_cycles):
        rule.windows.end_cycle()
        windows = rule.windows.close_windows(cycle)
        windows = windows.select_windows(windows.is_due & (windows.field_indexes == 1))
        if cycle >= window_cycles and len(windows.indexes):  # The first windows are shorter.
            rule.end_cycle(windows, AllianceSums(*sums.repeat(len(windows.indexes), 1), 1.0))
        logits = tuple(rule.compute_snapshot()[1 : 1 + value_count].tolist())
        if logits != previous_logits:
            assert history.add_snapshot(SnapshotServed(cycle, cycle, logits)) is None
        previous_logits = logits
    assert min(np.multiply(logits, np.sign(fraud_ratio - 1))) > 0.2
