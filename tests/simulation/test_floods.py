"""Floods at quiet merchants, which only an alarm shows before their windows close."""

import pytest

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell.learning import planning
from meshwell_testbed.simulation import Simulation, SimulationSettings
from meshwell_testbed.workload import StandardWorkload

MERCHANT_IDS, START_ROUND, END_ROUND = range(60_000, 60_008), 700, 900


class FloodWorkload(StandardWorkload):
    def _adjust_rows(self, columns, members, row_counts, time_s):
        if time_s >= START_ROUND * self.round_interval_s:
            is_flood = columns["card_id"] % 50 == 0
            columns["merchant_id"][is_flood] = (
                MERCHANT_IDS[0] + columns["card_id"][is_flood] // 50 % 8
            )
            columns["true_probability"][is_flood] = 0.6


def count_learned_floods(label_delay_s, seed=3):
    workload = FloodWorkload(4, seed, 600)
    settings = SimulationSettings(4, END_ROUND, seed, label_delay_s=label_delay_s)
    with Simulation(settings, workload) as simulation:
        simulation.run_rounds(END_ROUND)
        assert [report.violations for report in simulation.get_reports()] == [[]] * 4
        parameters = simulation.get_snapshots()[0].parameters
    columns = {name: values[:8] for name, values in workload.generate_round(0).columns.items()}
    columns["merchant_id"][:] = MERCHANT_IDS
    indexes = RowEncoder(BENCHMARK_FEATURES).encode_columns(columns).indexes[:, -1]
    return (parameters[indexes] > 2).sum()


@pytest.mark.parametrize("label_delay_s", [0, 2])
def test_most_floods_at_new_merchants_are_learned_within_40_s(label_delay_s):
    assert count_learned_floods(label_delay_s) >= 5


def test_floods_wait_for_their_windows_without_alarms(monkeypatch):
    monkeypatch.setattr(planning, "MAX_GROUPED_COUPLING", 0)
    assert count_learned_floods(0) <= 1


@pytest.mark.parametrize("label_delay_s", [0, 2])
def test_most_floods_are_learned_on_average(label_delay_s):
    assert sum(count_learned_floods(label_delay_s, seed) for seed in range(10)) >= 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/early-alarms.md")
def test_most_floods_are_learned_in_every_run():
    for seed in range(30):
        for label_delay_s in (0, 2):
            assert count_learned_floods(label_delay_s, seed) >= 5
