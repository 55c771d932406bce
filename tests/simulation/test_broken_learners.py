"""Each test breaks the product in one way, and expects the checker to report it."""

from collections import Counter

import msgspec
import numpy as np
import pytest

from meshwell.core import Learner, LearnerSettings, LearnerStore
from meshwell.core.logged_state import LoggedState
from meshwell.core.publisher import SnapshotPublisher
from meshwell.core.records import BatchRecord
from meshwell.core.report_join import ReportJoin
from meshwell.core.round_numbers import RoundNumbers
from meshwell.gossip import decode_frame, decode_release, encode_frame, encode_release
from meshwell.learning import SharedModel, served_model
from meshwell.learning.state_exchange import StateExchange
from meshwell.learning.update import StateUpdater
from meshwell.local_model import LocalModel
from meshwell.privacy import WindowMechanism, id_rules, scheduler
from meshwell.privacy.ledger import SpendLedger
from meshwell.privacy.scheduler import RowScheduler
from meshwell.privacy.watermark import Watermark
from meshwell.storage import BatchLog, StorageError
from meshwell_testbed import faults
from meshwell_testbed.records import CANARY_TEXT
from meshwell_testbed.simulation import SimulationSettings, run_simulation
from meshwell_testbed.simulation.liveness import check_liveness
from meshwell_testbed.simulation.process import SeededRandomSource
from tests.simulation.support import get_violations, start_simulation

ALL_SLOTS = range(4)
POWER_LOSS = faults.Crash(members=ALL_SLOTS, start_round=70, duration_rounds=2)
ROLLBACK = faults.DiskRollback(members=ALL_SLOTS, start_round=70, duration_rounds=2, age_rounds=60)


@pytest.fixture
def expect_violation(monkeypatch):
    """Expect `message` under the faults with `owner.name` replaced, and no violation before.

    A replacement that is a function gets the original as its first argument.
    """

    def run_faults(scripted_faults, round_count):
        with start_simulation(len(ALL_SLOTS), scripted_faults) as simulation:
            simulation.run_rounds(round_count)
            return get_violations(simulation)

    def run_broken_product(
        promise, message, owner, name, replacement, *scripted_faults, round_count=150
    ):
        assert run_faults(scripted_faults, round_count) == []
        original = getattr(owner, name)

        def call_replacement(*arguments, **keywords):
            return replacement(original, *arguments, **keywords)

        monkeypatch.setattr(owner, name, call_replacement if callable(replacement) else replacement)
        violations = run_faults(scripted_faults, round_count)
        assert any(v.promise == promise and message in v.message for v in violations), violations

    return run_broken_product


def rewrite_releases(rewrite_release):
    def rewrite_frame(data):
        frame = decode_frame(data)
        if not frame.release:
            return data
        release = encode_release(rewrite_release(decode_release(frame.release)))
        return encode_frame(msgspec.structs.replace(frame, release=release))

    def run_and_rewrite(run_round, *arguments):
        output = run_round(*arguments)
        frames = [(slot, rewrite_frame(data)) for slot, data in output.frames]
        return msgspec.structs.replace(output, frames=frames)

    return Learner, "run_round", run_and_rewrite


def test_producer_id_in_a_frame(expect_violation):
    def add_producer_id(release):
        payload = bytes(release.payload)[len(CANARY_TEXT) :] + CANARY_TEXT.encode()
        return release._replace(payload=payload)

    expect_violation("P1", "a frame contains", *rewrite_releases(add_producer_id))


def test_replay_into_the_mechanism(expect_violation):
    def replay_everywhere(initialize, learner, settings, alliance, stored, *arguments, **keywords):
        records = list(stored.log_records)
        stored = stored._replace(log_records=records)
        initialize(learner, settings, alliance, stored, *arguments, **keywords)
        for record in records:
            if isinstance(record, BatchRecord):
                rows = record.decode_rows(len(alliance.features.field_sizes))
                learner._gate._mechanism.add_rows(
                    learner._shared.weighting, rows.indexes, rows.labels
                )

    message = "without passing the watermark"
    expect_violation("P1", message, Learner, "__init__", replay_everywhere, POWER_LOSS)


def test_watermark_that_trusts_the_disk(expect_violation):
    def continue_from_the_ledger(take_interval, watermark, now, reserved_s):
        if not (after_s := watermark.used_until_s):  # A new ledger has no time to continue from.
            return take_interval(watermark, now, reserved_s)
        watermark.used_until_s = max(after_s, min(now.time_s - watermark.delay_s, reserved_s))
        watermark.position_s = watermark.used_until_s
        return after_s, watermark.used_until_s

    message = "transaction entered the mechanism again"
    expect_violation("P1", message, Watermark, "take_interval", continue_from_the_ledger, ROLLBACK)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("scenario", ["disk-rollback-late", "disk-rollback-stop"])
def test_later_instant_for_a_time_that_another_process_passed(
    expect_violation, monkeypatch, scenario, seed
):
    def ignore_other_processes(select_instants, times_s, id_hashes, passed_times_s, *rest):
        monkeypatch.setattr(scheduler, "find_unbroken_start_s", lambda _: 0.0)  # the second check
        return select_instants(times_s, id_hashes, (0.0, max(passed_times_s)), *rest)

    settings = SimulationSettings(
        4, seed=seed, faults=scenario, fault_start_round=20, fault_round_count=120
    )
    expect_violation(
        "P1",
        "transaction entered the mechanism again",
        *(scheduler, "select_instants", ignore_other_processes),
        *settings.create_faults(),
        round_count=200,
    )


@pytest.mark.parametrize(
    ("part", "claim_flags", "fault"),
    [
        (
            "transaction",
            [0, 0, 1, 2, 0],
            faults.Resend(members=[0], start_round=50, age_rounds=9, is_retimed=True),
        ),
        ("label", [1, 3, 1, 2, 0], faults.RepeatedReports(members=[0])),
    ],
)
def test_ids_are_not_remembered(expect_violation, part, claim_flags, fault):
    flags = dict(enumerate(claim_flags))
    message = f"{part} entered the mechanism again"
    expect_violation("P1", message, id_rules, "CLAIM_FLAGS", flags, fault)


def test_noise_from_a_fixed_seed(expect_violation):
    def use_own_source(initialize, mechanism, *arguments):
        initialize(mechanism, *arguments[:2], SeededRandomSource(0))

    expect_violation("P1", "0 fresh random bytes", WindowMechanism, "__init__", use_own_source)


def test_releases_that_bypass_the_mechanism(expect_violation):
    expect_violation("P1", "follow no output", SharedModel, "_start_cycle", lambda *_: b"")


def test_stored_windows_that_survive_their_release(expect_violation):
    stop = faults.Shutdown(members=ALL_SLOTS, start_round=200, duration_rounds=1)
    rollback = faults.DiskRollback(
        members=ALL_SLOTS, start_round=330, duration_rounds=1, age_rounds=129
    )
    patch = WindowMechanism, "retain_windows", lambda *_: np.zeros(0, int)
    expect_violation("P1", "left the mechanism again", *patch, stop, rollback, round_count=480)


def test_windows_that_are_not_reset(expect_violation):
    def keep_sums(close_windows, mechanism, indexes):
        sums = mechanism._sums.copy()
        noised, mechanism._sums = close_windows(mechanism, indexes), sums
        return noised

    expect_violation("P1", "kept their rows", WindowMechanism, "close_windows", keep_sums)


def test_groups_that_are_not_reset(expect_violation):
    def keep_sums(close_groups, mechanism, groups):
        sums = mechanism._group_sums.copy()
        noised, mechanism._group_sums = close_groups(mechanism, groups), sums
        return noised

    patch = WindowMechanism, "close_groups", keep_sums
    expect_violation("P1", "kept their rows", *patch, round_count=300)


def test_no_charge_after_a_wipe(expect_violation):
    wipe = faults.DiskWipe(members=[0], start_round=70, duration_rounds=2)
    patch = LearnerStore, "mark_restored", lambda *_: None
    expect_violation("P2", "epsilon_spent=0", *patch, wipe)


def test_send_before_sync(expect_violation):
    def treat_record_as_durable(take_record, ledger, *arguments):
        record = take_record(ledger, *arguments)
        ledger.durable = record or ledger.durable
        return record

    fault = faults.DiskFault(members=[0], start_round=20, sync_failure_probability=1)
    expect_violation("P2", "but has", SpendLedger, "take_record", treat_record_as_durable, fault)


def test_less_noise_than_is_charged(expect_violation):
    def charge_for_double_noise(initialize, ledger, *arguments):
        initialize(ledger, *arguments)
        ledger._release_cost /= 4

    expect_violation("P2", "but has", SpendLedger, "__init__", charge_for_double_noise)


def test_lowered_cap_is_ignored(expect_violation):
    def keep_cap(set_cap, ledger, _, delta):
        set_cap(ledger, 4.0, delta)

    change = faults.SettingsChange(members=[0], start_round=30, cap_factor=0.25)
    expect_violation("P2", "above epsilon_cap=1.0", SpendLedger, "set_cap", keep_cap, change)


def test_fresh_noise_on_a_retransmission(expect_violation):
    rewrite = rewrite_releases(lambda release: release._replace(round=release.round & ~1))
    expect_violation("P3", "sent new bytes for round", *rewrite)


def test_acknowledgement_before_sync(expect_violation):
    def append_earlier_records(append, log, records):
        log.unsynced_writes = [*getattr(log, "unsynced_writes", [[], []]), records]
        return append(log, log.unsynced_writes.pop(0))

    expect_violation("P4", "next_sequence", BatchLog, "append", append_earlier_records, POWER_LOSS)


def test_refused_batch_that_is_stored(expect_violation):
    def fail_after_sync(append, log, records):
        byte_count = append(log, records)
        log.append_count = getattr(log, "append_count", 0) + 1
        if log.append_count > 60:
            raise StorageError("the sync failed")
        return byte_count

    expect_violation("P4", "after its refusal", BatchLog, "append", fail_after_sync, POWER_LOSS)


def test_checkpointed_local_model_is_not_loaded(expect_violation):
    def drop_state(initialize, model, *arguments):
        initialize(model, *arguments[:3], None, *arguments[4:])

    stop = faults.Shutdown(members=[0], start_round=40, duration_rounds=2)
    expect_violation("P4", "local model's row", LocalModel, "__init__", drop_state, stop)


def test_resent_rows_train_the_local_model_again(expect_violation, monkeypatch):
    monkeypatch.setattr(ReportJoin, "is_lookup_needed", lambda *_: False)  # It also finds a copy.
    flags = dict.fromkeys(id_rules.SEEN_FLAGS, 0)
    resend = faults.Resend(members=[0], start_round=9, age_rounds=5)
    expect_violation("P4", "local model's row", id_rules, "SEEN_FLAGS", flags, resend)


@pytest.mark.parametrize(("promise", "message"), [("P3", "new bytes"), ("P5", "round fell")])
def test_round_numbers_that_trust_the_disk(monkeypatch, expect_violation, promise, message):
    def count_from_the_ledger(_, rounds, schedule_round, uptime_rounds):
        rounds.current_round = max(0, min(schedule_round, rounds.current_round + 1))
        return True

    # Otherwise the count passes the served round before the first snapshot.
    monkeypatch.setattr(SharedModel, "is_snapshot_unconfirmed", False)
    expect_violation(
        promise, message, RoundNumbers, "advance_round", count_from_the_ledger, ROLLBACK
    )


def test_restart_returns_to_the_checkpointed_snapshot(expect_violation):
    def replay_batches_only(replay_records, state, records, *arguments):
        replay_records(state, [r for r in records if isinstance(r, BatchRecord)], *arguments)

    isolation = faults.create_partition([[0], [1, 2, 3]], POWER_LOSS.start_round)
    patch = LoggedState, "replay_records", replay_batches_only
    expect_violation("P5", "goes back", *patch, POWER_LOSS, *isolation)


def run_dense_workload(*scripted_faults):
    settings = SimulationSettings(4, 350, workload_name="small-dense", max_recovery_rounds=60)
    return [item.message for item in run_simulation(settings, faults=scripted_faults).violations]


@pytest.mark.parametrize(
    ("factor", "message"), [(0.97, "goes back by"), (0.97, "has the gain share"), (1, None)]
)
def test_snapshots_that_fade_to_the_prior(monkeypatch, factor, message):
    publish_snapshot = SnapshotPublisher.publish_snapshot

    def fade_weights(publisher, round_number, parameters, summary, _):
        parameters = parameters.copy()
        parameters[1:] *= factor ** max(0, round_number - 250)
        publish_snapshot(publisher, round_number, parameters, summary, round_number)

    monkeypatch.setattr(SnapshotPublisher, "publish_snapshot", fade_weights)
    messages = run_dense_workload()
    assert any(message in item for item in messages) if message else messages == []


@pytest.mark.parametrize(
    ("owner", "name", "message"),
    [
        (StateExchange, "merge_parts", "goes back by"),
        (StateUpdater, "apply_sums", "goes back by"),
        (StateUpdater, "apply_sums", "has the gain share"),
    ],
)
def test_state_that_fades_to_the_prior_while_updates_continue(monkeypatch, owner, name, message):
    original, call_counts = getattr(owner, name), Counter()

    def fade_weights(instance, *arguments):
        result = original(instance, *arguments)
        call_counts[instance] += 1
        if call_counts[instance] > 35:
            instance._state.weights[1:-1] *= 0.3
        return result

    monkeypatch.setattr(served_model, "MAX_RETENTION_CYCLES", 0)  # which would mask the defect
    monkeypatch.setattr(owner, name, fade_weights)
    messages = run_dense_workload()
    assert any(message in item for item in messages), messages


@pytest.mark.parametrize(
    ("members", "is_isolated", "is_machine_replaced", "message"),
    [
        ([0], False, True, "has held it in reach"),
        ([0], True, False, "its disk shows the loss"),
        ([0], True, True, None),
        (ALL_SLOTS, False, True, None),
    ],
)
def test_learner_that_serves_before_it_has_caught_up(
    monkeypatch, members, is_isolated, is_machine_replaced, message
):
    """It is excused only if it reaches no copy of its model, and cannot know that it had one."""
    monkeypatch.setattr(Learner, "scoring_round", property(lambda learner: 0))
    wipe = faults.DiskWipe(
        members=members, start_round=160, duration_rounds=1, is_machine_replaced=is_machine_replaced
    )
    isolation = faults.create_partition([[0], [1, 2, 3]], 150, 30) * is_isolated
    messages = run_dense_workload(wipe, *isolation)
    assert any(message in item for item in messages) if message else messages == []


@pytest.mark.parametrize(
    ("owner", "name", "result", "message"),
    [
        (RowScheduler, "take_due_rows", [], "no row was shared"),
        (Learner, "submit_batch", None, "has no acknowledgement"),
        (Learner, "open_link", False, "no path of links"),
        (LearnerSettings, "select_noise_multiplier", None, "is not running"),
    ],
)
def test_learner_that_does_not_recover(monkeypatch, owner, name, result, message):
    monkeypatch.setattr(owner, name, lambda *_, **__: result)
    settings = SimulationSettings(4, 30, 0, "small", faults="partition-half", fault_round_count=10)
    assert any(message in violation.message for violation in run_simulation(settings).violations)


@pytest.mark.parametrize(
    ("offset_s", "round_count", "slots", "is_exempt"),
    [
        (5, 60, ALL_SLOTS, False),
        (3_600, 50, ALL_SLOTS, False),
        (3_600, 60, [0, 1], False),
        (3_600, 60, ALL_SLOTS, True),
    ],
)
def test_wait_for_jointly_advanced_clocks_must_end(
    monkeypatch, offset_s, round_count, slots, is_exempt
):
    monkeypatch.setattr(RowScheduler, "take_due_rows", lambda *_: [])
    monkeypatch.setattr(RowScheduler, "is_behind_watermarks", lambda *_: True)
    advances = [
        faults.ClockFault(
            members=slots, start_round=10, duration_rounds=round_count, offset_s=offset_s
        )
    ]
    with start_simulation(len(ALL_SLOTS), advances) as simulation:
        simulation.run_rounds(200)
        reports = dict(enumerate(simulation.get_reports()))
        violations = check_liveness(simulation.settings, advances, reports, 200)
    assert any(v.slot == 0 and "no row was shared" in v.message for v in violations) != is_exempt


@pytest.mark.parametrize(("round_count", "is_overdue"), [(200, False), (300, True)])
@pytest.mark.parametrize(
    "fault",
    [
        faults.Shutdown(members=ALL_SLOTS, duration_rounds=150),
        faults.DiskWipe(members=ALL_SLOTS, start_round=148, duration_rounds=2),
    ],
    ids=["first-start", "wipe"],
)
def test_sharing_age_counts_from_the_fence(monkeypatch, fault, round_count, is_overdue):
    monkeypatch.setattr(RowScheduler, "take_due_rows", lambda *_: [])
    late_start = [fault]
    with start_simulation(len(ALL_SLOTS), late_start) as simulation:
        simulation.run_rounds(round_count)
        reports = dict(enumerate(simulation.get_reports()))
        violations = check_liveness(simulation.settings, late_start, reports, round_count)
    assert any("no row was shared" in item.message for item in violations) == is_overdue


@pytest.mark.parametrize(("round_count", "is_overdue"), [(195, False), (205, True)])
def test_wait_for_a_raised_delay_ends_with_that_delay(monkeypatch, round_count, is_overdue):
    monkeypatch.setattr(RowScheduler, "take_due_rows", lambda *_: [])
    changes = [
        faults.SettingsChange(
            members=ALL_SLOTS, start_round=160, duration_rounds=None, share_delay_factor=2
        )
    ]
    with start_simulation(len(ALL_SLOTS), changes, share_delay_s=4.0) as simulation:
        simulation.run_rounds(round_count)
        reports = dict(enumerate(simulation.get_reports()))
        violations = check_liveness(simulation.settings, changes, reports, round_count)
    assert any("no row was shared" in item.message for item in violations) == is_overdue


@pytest.mark.parametrize(
    ("defect", "workload_name"),
    [("shifted_snapshot", "small"), ("dropped_payloads", "small-dense")],
)
def test_snapshots_that_stay_apart_after_a_heal(monkeypatch, defect, workload_name):
    get_snapshot = Learner.get_snapshot

    def shift_one_member(learner):
        snapshot = get_snapshot(learner)
        snapshot.parameters[0] += 0.3 * (learner.get_status().member_id == "member-0001")
        return snapshot

    if defect == "shifted_snapshot":
        monkeypatch.setattr(Learner, "get_snapshot", shift_one_member)
    else:
        monkeypatch.setattr(SharedModel, "receive_payload", lambda *_: None)
        monkeypatch.setattr(SharedModel, "is_mixing", True)  # Otherwise no member learns.
    settings = SimulationSettings(
        4, 30, 0, workload_name, faults="partition-half", fault_round_count=10
    )
    assert any("not met" in violation.message for violation in run_simulation(settings).violations)
