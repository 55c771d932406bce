"""A campaign that had most of the frauds is withdrawn soon after its end."""

import numpy as np
import pytest

from meshwell_testbed.evaluation import create_holdout
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.studies.measures import collect_snapshots
from meshwell_testbed.workload import StandardWorkload

START_ROUND, END_ROUND, MERCHANT_ID = 150, 400, 2


class CampaignWorkload(StandardWorkload):
    """One merchant has 2% of the rows, and 60% of them are fraud for a while."""

    def _adjust_rows(self, columns, members, row_counts, time_s):
        if START_ROUND <= time_s / self.round_interval_s < END_ROUND:
            columns["true_probability"][columns["merchant_id"] == MERCHANT_ID] = 0.6


@pytest.mark.parametrize("seed", range(3))
def test_ended_campaign_lowers_its_own_weight_and_not_the_other_scores(seed):
    workload = CampaignWorkload(4, seed, has_drift=False)
    settings = SimulationSettings(4, END_ROUND + 125, seed)
    with Simulation(settings, workload) as simulation:
        snapshots = collect_snapshots(simulation, range(END_ROUND, END_ROUND + 126, 25), 1)[:, 0]
    holdout = create_holdout(workload, END_ROUND + 1, 50_000)
    index = np.bincount(holdout.indexes[:, -1], snapshots[0, holdout.indexes[:, -1]]).argmax()
    assert snapshots[0, index] > 3 and snapshots[-1, index] < 1.5
    is_other = holdout.indexes[:, -1] != index
    rates = np.exp(snapshots[:, holdout.indexes[is_other]].sum(2)).mean(1)
    assert rates.min() > 0.6 * holdout.targets[is_other].mean()
