"""Mutated frames and stored records cause no crash, no hang and no large allocation."""

import random
import struct
import tracemalloc
from contextlib import suppress

import numpy as np
import pytest

from meshwell.core import Instant, Learner, LearnerSettings, LearnerStore
from meshwell.errors import MeshwellError
from meshwell.privacy import DEFAULT_DELTA
from meshwell.storage import BatchLog, Ledger
from meshwell_testbed.faults import Crash
from meshwell_testbed.simulation import Adversary, Simulation, SimulationSettings
from meshwell_testbed.simulation.disk import SimulatedDisk
from meshwell_testbed.simulation.machine import Machine
from meshwell_testbed.simulation.process import DATA_DIRECTORY, SeededRandomSource
from tests.simulation.support import start_simulation

EDGE_VALUES = [
    *(struct.pack("<d", value) for value in (float("nan"), float("inf"), 1e308, -1e308, 0.0)),
    *(struct.pack("<q", value) for value in (-1, 2**63 - 1, -(2**63))),
    *(marker + b"\x7f\xff\xff\xff" for marker in (b"\xc6", b"\xdb", b"\xdd", b"\xdf")),  # Lengths.
    b"\x91" * 2_000,  # MessagePack arrays, nested.
]


def mutate_bytes(data, rng):
    """Half of the mutations are in the first 160 bytes, where the headers are."""
    offset = rng.randrange(rng.choice([min(160, len(data)), len(data)]))
    patch = rng.choice([rng.randbytes(1), rng.randbytes(8), rng.choice(EDGE_VALUES)])
    overwritten = data[:offset] + patch + data[offset + len(patch) :]
    return rng.choice([overwritten] * 6 + [data[:offset], data[:offset] + patch + data[offset:]])


class FrameMutator:
    def __init__(self, slot, alliance):
        self.rng = random.Random(slot)

    def rewrite_frames(self, frames):
        return [(slot, mutate_bytes(frame, self.rng)) for slot, frame in frames]


def test_mutated_frames_break_no_promise_of_the_receivers():
    settings = SimulationSettings(8, workload_name="small")
    with Simulation(
        settings, adversary=Adversary(frozenset({0, 1, 2}), FrameMutator)
    ) as simulation:
        simulation.run_rounds(600)
        for report, snapshot in zip(
            simulation.get_reports()[3:], simulation.get_snapshots()[3:], strict=True
        ):
            assert report.violations == []
            assert np.isfinite(snapshot.parameters).all()
            assert snapshot.round >= 590


@pytest.fixture(scope="module")
def stored_learner():
    """Return an alliance, and the last ledger record, checkpoint and batch record of member 0."""
    with start_simulation(2, [Crash(members=[0], start_round=30, duration_rounds=1)]) as simulation:
        simulation.run_rounds(40)
        image = simulation.call_machines(get_disk_image)[0]
    disk = SimulatedDisk(random.Random(0), image)
    checkpoint, records = BatchLog(disk, DATA_DIRECTORY).recover_records()
    return simulation.alliance, [
        Ledger(disk, DATA_DIRECTORY).last_record,
        checkpoint,
        next(records),
    ]


def get_disk_image(machine: Machine):
    return machine.disk.get_durable_image()


def start_learner(alliance, ledger_record, checkpoint, batch_record):
    disk = SimulatedDisk(random.Random(0))
    Ledger(disk, DATA_DIRECTORY).append(ledger_record)
    log = BatchLog(disk, DATA_DIRECTORY)
    log.recover_records()
    log.write_checkpoint(checkpoint)
    log.append([batch_record])
    settings = LearnerSettings(alliance.members[0].id, 4.0, DEFAULT_DELTA, None)
    now = Instant(0.0, alliance.genesis_time_s)
    stored = LearnerStore(disk, DATA_DIRECTORY).recover_state()
    learner = Learner(settings, alliance, stored, SeededRandomSource(0), now)
    learner.run_round(now)
    return learner.get_status()


@pytest.mark.parametrize("record_index", range(3), ids=["ledger", "checkpoint", "batch"])
def test_mutated_record_with_a_valid_checksum_is_used_or_refused(stored_learner, record_index):
    alliance, records = stored_learner
    assert start_learner(alliance, *records).transaction_count > 0
    rng = random.Random(record_index)
    tracemalloc.start()
    try:
        for _ in range(400):
            mutated_records = list(records)
            mutated_records[record_index] = mutate_bytes(records[record_index], rng)
            with suppress(MeshwellError):
                start_learner(alliance, *mutated_records)
        assert tracemalloc.get_traced_memory()[1] < 100 << 20
    finally:
        tracemalloc.stop()
