"""Each test breaks the product in one way, and expects the promise's checker to report it."""

import msgspec
import pytest

from meshwell.core import Learner, spend
from meshwell.core.producers import ProducerTable
from meshwell.core.records import BatchRecord
from meshwell.core.witness import WitnessWriter
from meshwell.gossip import decode_frame, decode_release, encode_frame, encode_release
from meshwell.learning import Mixer
from meshwell.learning.local_model import LocalModel
from meshwell.privacy import Accountant
from meshwell.storage import BatchLog
from meshwell.testbed.simulation import SimulationSettings, run_simulation
from meshwell.testbed.simulation.faults import (
    ClockFault,
    Crash,
    DiskFault,
    DiskRollback,
    DiskWipe,
    SettingsChange,
)
from meshwell.testbed.simulation.producer import PRODUCER_ID
from tests.simulation.support import get_violations, start_simulation

ALL_SLOTS = range(4)
POWER_LOSS = Crash(members=ALL_SLOTS, start_round=40, duration_rounds=2)


@pytest.fixture
def find_violations(monkeypatch):
    """Return the violations under `faults` with `owner.name` replaced by `replacement`.

    The replacement gets the original as its first argument. The intact product must pass.
    """

    def run_faults(faults):
        with start_simulation(len(ALL_SLOTS), faults) as simulation:
            simulation.run_rounds(130)
            return "\n".join(map(str, get_violations(simulation)))

    def run_broken_product(owner, name, replacement, *faults):
        assert run_faults(faults) == ""
        original = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: replacement(original, *arguments))
        return run_faults(faults)

    return run_broken_product


def expect_violation(violations, promise, message):
    assert any(line.startswith(promise) and message in line for line in violations.splitlines())


def rewrite_frames(output, rewrite_frame):
    frames = [
        (slot, encode_frame(rewrite_frame(decode_frame(data)))) for slot, data in output.frames
    ]
    return msgspec.structs.replace(output, frames=frames)


def test_send_before_sync(find_violations):
    def treat_record_as_durable(take_record, ledger, *arguments):
        record = take_record(ledger, *arguments)
        ledger.durable = record or ledger.durable
        return record

    failure = DiskFault(
        members=[0], start_round=20, duration_rounds=None, sync_failure_probability=1
    )
    violations = find_violations(spend.SpendLedger, "take_record", treat_record_as_durable, failure)
    expect_violation(violations, "P2", "but the device holds")


def test_fresh_noise_on_a_retransmission(find_violations):
    def repeat_even_round(frame):
        if not frame.release:
            return frame
        release = decode_release(frame.release)
        return frame._replace(release=encode_release(release._replace(round=release.round & ~1)))

    violations = find_violations(
        Learner,
        "run_round",
        lambda run_round, *arguments: rewrite_frames(run_round(*arguments), repeat_even_round),
    )
    expect_violation(violations, "P3", "sent new bytes for round")


def test_acknowledgement_before_sync(find_violations):
    def append_previous_records(append, log, records):
        previous_records, log.unsynced_records = getattr(log, "unsynced_records", []), records
        append(log, previous_records)

    violations = find_violations(BatchLog, "append", append_previous_records, POWER_LOSS)
    expect_violation(violations, "P4", "batches were acknowledged")


def test_replay_into_the_residual(find_violations):
    def replay_everywhere(initialize, learner, settings, alliance, stored, *arguments):
        records = list(stored.log_records)
        initialize(learner, settings, alliance, stored._replace(log_records=records), *arguments)
        for record in records:
            if isinstance(record, BatchRecord):
                batch = record.decode_batch(len(alliance.features.field_sizes))
                learner._shared.add_rows(batch.indexes, batch.labels)

    violations = find_violations(Learner, "__init__", replay_everywhere, POWER_LOSS)
    expect_violation(violations, "P1", "entered the residuals without a submission")


def test_lower_snapshot_round(find_violations):
    def take_round_from_clock(initialize, learner, settings, alliance, stored, *arguments):
        record = msgspec.structs.replace(stored.ledger_record, reserved_round=0)
        initialize(learner, settings, alliance, stored._replace(ledger_record=record), *arguments)

    slow_clock = ClockFault(members=ALL_SLOTS, start_round=40, duration_rounds=None, offset_s=-8)
    violations = find_violations(Learner, "__init__", take_round_from_clock, POWER_LOSS, slow_clock)
    expect_violation(violations, "P5", "published a new snapshot")


def test_resent_rows_are_not_fenced(find_violations):
    wipe = DiskWipe(members=[1], start_round=50, duration_rounds=2, is_machine_replaced=True)
    violations = find_violations(ProducerTable, "is_fenced", lambda *_: False, wipe)
    expect_violation(violations, "P1", "is released again")


def test_witness_is_not_written(find_violations):
    rollback = DiskRollback(
        members=ALL_SLOTS,
        start_round=60,
        duration_rounds=2,
        age_rounds=30,
        is_data_directory_only=True,
    )
    violations = find_violations(WitnessWriter, "write_record", lambda *_: None, rollback)
    expect_violation(violations, "P1", "is released again")


def test_producer_id_in_a_frame(find_violations):
    def add_producer_id(frame):
        return frame._replace(evidence=PRODUCER_ID.encode())

    violations = find_violations(
        Learner,
        "run_round",
        lambda run_round, *arguments: rewrite_frames(run_round(*arguments), add_producer_id),
    )
    expect_violation(violations, "P1", "a frame contains")


def test_less_noise_than_is_charged(find_violations):
    violations = find_violations(
        Accountant, "charge_draw", lambda charge_draw, *arguments: charge_draw(*arguments) / 2
    )
    expect_violation(violations, "P2", "but the device holds")


def test_lowered_cap_is_ignored(find_violations):
    change = SettingsChange(members=[0], start_round=30, duration_rounds=None, cap_factor=0.25)
    violations = find_violations(
        spend.SpendLedger,
        "set_cap",
        lambda set_cap, ledger, _, delta: set_cap(ledger, 4.0, delta),
        change,
    )
    expect_violation(violations, "P2", "above epsilon_cap=1.0")


def test_checkpointed_local_model_is_not_loaded(find_violations):
    violations = find_violations(
        Learner,
        "__init__",
        lambda initialize, learner, settings, alliance, stored, *arguments: initialize(
            learner, settings, alliance, _reset_local_model(stored, alliance), *arguments
        ),
        POWER_LOSS,
        Crash(members=ALL_SLOTS, start_round=60, duration_rounds=2),
    )
    expect_violation(violations, "P4", "the local model was not trained")


def _reset_local_model(stored, alliance):
    if stored.checkpoint is None:
        return stored
    state = LocalModel(alliance.features.parameter_count, None).encode_state()
    return stored._replace(checkpoint=msgspec.structs.replace(stored.checkpoint, local_model=state))


def test_neighbors_are_not_mixed(monkeypatch):
    mix_releases = Mixer.mix_releases
    monkeypatch.setattr(Mixer, "mix_releases", lambda *arguments: mix_releases(*arguments[:4], []))
    settings = SimulationSettings(4, 100, workload_name="small", faults="partition-half")
    violations = "\n".join(map(str, run_simulation(settings).violations))
    expect_violation(violations, "P5", "not met")
