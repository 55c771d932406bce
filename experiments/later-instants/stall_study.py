"""Gain share after every producer stalls, for several growth factors of the series."""

import sys

import numpy as np

from meshwell.privacy import later_instants
from meshwell_testbed.evaluation import encode_holdout
from meshwell_testbed.evaluation.measures import compute_log_loss
from meshwell_testbed.faults import ProducerStall
from meshwell_testbed.simulation import Simulation, SimulationSettings

MEMBER_COUNT, REPORTED_ROUNDS = 16, (0, 15, 30, 50, 100, 200, 300)
growth, seed, start_round, stall_rounds = float(sys.argv[1]), *map(int, sys.argv[2:5])
if growth:
    later_instants.GROWTH = growth
else:  # No row gets a later instant.
    later_instants.MAX_LATENESS_S = 0
settings = SimulationSettings(MEMBER_COUNT, seed=seed, label_delay_s=float(sys.argv[5]))
stall = ProducerStall(
    members=range(MEMBER_COUNT), start_round=start_round, duration_rounds=stall_rounds
)
with Simulation(settings, faults=[stall]) as simulation:
    simulation.run_rounds(start_round + stall_rounds)
    time_s = simulation.round_index * settings.schedule.round_interval_s
    columns = simulation.workload.generate_holdout(time_s, 50_000, np.random.default_rng(0))
    holdout = encode_holdout(columns, settings.features)
    base_loss, true_loss = (
        compute_log_loss(np.log(rates / (1 - rates)), holdout.targets)
        for rates in (np.array([simulation.workload.declared_base_rate]), holdout.targets)
    )
    shares = []
    for _ in range(0, REPORTED_ROUNDS[-1] + 1, 5):
        logits = [item.parameters[holdout.indexes].sum(1) for item in simulation.get_snapshots()]
        loss = max(compute_log_loss(item, holdout.targets) for item in logits)
        shares.append(round(float((base_loss - loss) / (base_loss - true_loss)), 3))
        simulation.run_rounds(5)
    print(sys.argv[1:], [shares[index // 5] for index in REPORTED_ROUNDS], "min", min(shares))
