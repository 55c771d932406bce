"""Record the snapshots, rows and holdouts of 12 members of an alliance, for `replay.py`.

Usage: python record.py OUTPUT_DIRECTORY WORKLOAD:SEED MEMBER_COUNT
"""

import pickle
import sys
from pathlib import Path

import numpy as np

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.evaluation import get_evaluation_rounds
from meshwell_testbed.evaluation.members import create_member_holdout
from meshwell_testbed.simulation import Simulation, SimulationSettings

MEMBER_COUNT, ROUND_COUNT = int(sys.argv[3]), 1_500


def get_snapshot(machine):
    return machine.get_learner()._logged.snapshot.copy() if machine.slot == 0 else None


name, seed = sys.argv[2].split(":")
directory = Path(sys.argv[1]) / f"{name}{MEMBER_COUNT}-{seed}"
directory.mkdir(exist_ok=True)
for delay_s in (0, 20):
    settings = SimulationSettings(MEMBER_COUNT, ROUND_COUNT, int(seed), name, label_delay_s=delay_s)
    workload, snapshots, last = settings.create_workload(), {}, None
    with Simulation(settings, workload) as simulation:
        for round_number in range(0, ROUND_COUNT + 1, 2):
            simulation.run_rounds(round_number - simulation.round_index)
            if not np.array_equal(snapshot := simulation.call_machines(get_snapshot)[0], last):
                snapshots[round_number] = last = snapshot
    (directory / f"snapshots-{delay_s}").write_bytes(pickle.dumps(snapshots))
encoder, members = RowEncoder(BENCHMARK_FEATURES), np.flatnonzero(workload.rates[:12]).tolist()
rounds = [workload.encode_round(index, members, encoder) for index in range(ROUND_COUNT)]
for member, batches in zip(members, zip(*rounds, strict=False), strict=False):
    holdouts = {
        r: create_member_holdout(workload, member, r) for r in get_evaluation_rounds(ROUND_COUNT)
    }
    record = (
        workload.declared_base_rate,
        np.concatenate([batch.indexes for batch in batches]),
        np.concatenate([batch.labels for batch in batches]),
        np.cumsum([0] + [batch.row_count for batch in batches]),
        {r: (holdout.indexes, holdout.targets) for r, holdout in holdouts.items()},
    )
    (directory / f"member-{member}").write_bytes(pickle.dumps(record))
