"""Unequal privacy caps: does the model lose anything by including the strictest members?"""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import IntArray
from meshwell.features import EncodedBatch, RowEncoder
from meshwell_testbed.evaluation import get_evaluation_rounds
from meshwell_testbed.report import Table
from meshwell_testbed.studies.measures import collect_snapshots, compute_true_shares
from meshwell_testbed.studies.settings import StudySettings
from meshwell_testbed.workload import StandardWorkload

EPSILON_CAPS = (0.5, 1.0, 2.0, 4.0, 8.0)


class _SelectedMembers:
    """The stream of an alliance that only `members` of the workload have joined."""

    def __init__(self, workload: StandardWorkload, members: IntArray) -> None:
        self._workload, self._members = workload, members
        self.declared_rates = workload.declared_rates[members]
        self.declared_base_rate = workload.declared_base_rate

    def encode_round(
        self, round_number: int, member_indexes: Sequence[int], encoder: RowEncoder
    ) -> list[EncodedBatch]:
        members = self._members.take(member_indexes).tolist()
        return self._workload.encode_round(round_number, members, encoder)


def study_budgets(settings: StudySettings) -> Table:
    """Shares run from 0 (the base rate) to 1 (the true model), on all members' traffic."""
    workload = StandardWorkload(settings.member_count, settings.seed)
    caps = np.resize(EPSILON_CAPS, settings.member_count)
    rounds = get_evaluation_rounds(settings.round_count)
    rows = []
    for min_cap in EPSILON_CAPS[:3]:
        members = np.flatnonzero(caps >= min_cap)
        stream, member_caps = _SelectedMembers(workload, members), tuple(caps[members].tolist())
        with settings.start_simulation(stream, epsilon_caps=member_caps) as simulation:
            snapshots = collect_snapshots(simulation, rounds)
        shares = compute_true_shares(workload, rounds, snapshots).mean(axis=0)
        rows.append((min_cap, len(members), *np.quantile(shares, [0.5, 0.01]).tolist()))
    return Table(("strictest cap included", "members", "median share", "worst 1%"), rows)
