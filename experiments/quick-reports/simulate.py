"""The snapshot of `meshwell study production`, without the study's other runs.

Usage: simulate.py MEMBER_COUNT MEDIAN_RATE ROUND_COUNT SEED [FRAUD_RATE [--no-cuts]]

A higher fraud rate stands for a larger alliance, whose rows would not fit in memory.
"""

import dataclasses
import functools
import sys

import msgspec
import numpy as np

from meshwell.privacy import report_ages
from meshwell_testbed.evaluation import create_evaluator, create_holdout
from meshwell_testbed.studies import production
from meshwell_testbed.studies.measures import compute_prior_loss
from meshwell_testbed.studies.settings import StudySettings

member_count, production.MEDIAN_RATE = int(sys.argv[1]), float(sys.argv[2])
settings = production.create_production_settings(
    StudySettings(member_count, *map(int, sys.argv[3:5]), 1)
)
if sys.argv[5:]:
    rate = float(sys.argv[5])
    production.CreditUnionWorkload = functools.partial(
        production.CreditUnionWorkload, fraud_rate=rate
    )
    settings = dataclasses.replace(
        settings, schedule=msgspec.structs.replace(settings.schedule, base_rate=rate)
    )
if "--no-cuts" in sys.argv:
    report_ages.MIN_COUNT = np.inf
workload = production.create_workload(settings, production.SLOW_DRIFT_FACTOR)
models = {
    "snapshot": production.simulate_alliance(settings, workload, has_outages=False),
    "median member alone": production.train_median_member(settings, workload),
}
rounds, row_count = production.list_evaluated_rounds(settings), production.HOLDOUT_ROW_COUNT
evaluator = create_evaluator(workload, rounds, row_count, thread_count=1)
prior_losses = np.array(
    [compute_prior_loss(workload, create_holdout(workload, item, row_count)) for item in rounds]
)
for name, snapshots in models.items():
    gains = production.compute_gains(
        list(map(evaluator.evaluate_round, rounds, snapshots)), prior_losses
    )
    print(
        *sys.argv[1:],
        name,
        "gain share {:.3f}, lowest {:.3f}, calibration {:.2f} to {:.2f}".format(*gains),
    )
