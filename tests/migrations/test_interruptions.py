"""A crash or a full disk at any write of the first start after an upgrade loses nothing."""

import itertools
import json
import random
from contextlib import suppress
from functools import partial

import numpy as np
import pytest

from meshwell.config import load_alliance, load_member_config
from meshwell.core import Instant, Learner, LearnerSettings
from meshwell.features import RowEncoder
from meshwell.storage import StorageError
from meshwell.storage.batch_log import read_checkpoint
from meshwell.storage.records import RECORD_VERSION
from meshwell_testbed.simulation.disk import SimulatedCrash, SimulatedDisk
from meshwell_testbed.simulation.process import DATA_DIRECTORY, LearnerProcess, SeededRandomSource
from tests.formats.generate import PROBE_ROWS, SAMPLE_DIRECTORY

VERSION_2_ID_FILE_NAME = "segment-efc670487e3f03.bin"


def start_learner(directory, disk):
    settings = LearnerSettings.from_config(load_member_config(directory / "member.toml"))
    alliance = load_alliance(directory / "alliance.json")
    now = Instant(0.0, alliance.genesis_time_s + 3_600)
    process = LearnerProcess(Learner, settings, alliance, disk, SeededRandomSource(0), now)
    process.run_writes(0, random.Random(0))
    return process.learner, RowEncoder(alliance.features)


def read_contents(directory, disk):
    """Return the exact values, and the scores."""
    learner, encoder = start_learner(directory, disk)
    assert read_checkpoint(disk, DATA_DIRECTORY)[0] == RECORD_VERSION
    status, indexes = learner.get_status(), encoder.encode_rows(PROBE_ROWS, kind=None).indexes
    read_values = learner._logged.scheduler.ids.create_reader()
    ids = learner._logged.scheduler.ids
    rows = [{**PROBE_ROWS[0], "is_fraud": 0, "transaction_id": f"t{index}"} for index in range(340)]
    id_hashes = encoder.encode_rows(rows).id_hashes.tobytes()
    arguments = bytes(340), bytes(2 * 340), bytes(8 * 340), read_values(id_hashes), 0, 0, 0
    values = (
        (status.transaction_count, status.fraud_report_count, status.damaged_file_count),
        (status.epsilon_spent, status.is_history_incomplete, status.is_rollback_unresolved),
        learner.get_producer("queue"),
        ids.add_flags(id_hashes, *arguments),
    )
    return values, [learner.score_rows(indexes, use_snapshot) for use_snapshot in (False, True)]


def inject_fault(disk, fault, operation_indexes, fault_index, _):
    if next(operation_indexes) == fault_index:
        if fault == "crash":
            raise SimulatedCrash
        disk.is_full = True


@pytest.mark.parametrize("fault", ["crash", "full-disk"])
@pytest.mark.parametrize("name", ["v1", "v2", "v3", "v3-striped", "v4", "v5"])
def test_interrupted_migration_gives_the_same_state(name, fault):
    directory = SAMPLE_DIRECTORY.with_name(name) / "member"
    image = {
        DATA_DIRECTORY / path.name: path.read_bytes() for path in (directory / "data").iterdir()
    }
    expected_values, expected_scores = read_contents(
        directory, SimulatedDisk(random.Random(0), image)
    )
    written = json.loads((directory.parent / "expected.json").read_text())
    assert expected_values[0][0] == written["transaction_count"]
    assert all(expected_values[-1]) == (name != "v1")  # which has no ids
    for fault_index in itertools.count():
        disk, operation_indexes = (
            SimulatedDisk(random.Random(fault_index), image),
            itertools.count(),
        )
        disk.on_operation = partial(inject_fault, disk, fault, operation_indexes, fault_index)
        with suppress(SimulatedCrash, StorageError):
            start_learner(directory, disk)
        disk.on_operation, disk.is_full = lambda _: None, False
        disk.lose_power()
        values, scores = read_contents(directory, disk)
        assert values == expected_values
        assert name != "v2" or not disk.has_file(DATA_DIRECTORY / VERSION_2_ID_FILE_NAME)
        np.testing.assert_allclose(scores, expected_scores, rtol=0.01)
        if next(operation_indexes) <= fault_index:
            break
    assert fault_index > 10
