"""Nothing that a member sends depends on a field that one transaction changes in other rows."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.config.alliance import ModelChange
from meshwell.core import LearnerState, PauseReason
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec, Field
from meshwell.features.column_policy import ColumnPolicy
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.privacy import RowWeighting
from meshwell.privacy.withheld_fields import WithheldField, list_withheld_fields, randomize_fields
from tests.core.network import GENESIS_TIME_S, Network, SeededSource
from tests.learning import lockstep

WAITING_POLICY = ColumnPolicy(undecided="wait")


def read_outputs(directory, policy, field_name, value, changes=()):
    network = Network(directory, 3)
    network.alliance = replace(network.alliance, changes=changes)
    mechanism = network.restart_learner(0, column_policy=policy)._gate._mechanism
    add_rows = mechanism.add_rows = Mock(wraps=mechanism.add_rows)
    network.run_rounds(30)
    rows = network.create_rows(range(1, 2_001), label=1)
    field_index = BENCHMARK_FEATURES.field_names.index(field_name)
    rows.indexes[:, field_index] = sum(BENCHMARK_FEATURES.field_sizes[:field_index]) + value
    network.send_rows(rows)
    network.run_rounds(100)
    assert len(network.shared_rows) == rows.row_count
    return network.releases[0], [call.args[1].tobytes() for call in add_rows.call_args_list]


@pytest.mark.parametrize(
    ("decisions", "field_name", "is_withheld"),
    [
        ({}, "txn_count_1h", True),
        ({"txn_count_1h": "local"}, "txn_count_1h", True),
        ({"txn_count_1h": "shared"}, "txn_count_1h", False),
        ({}, "amount", False),
        ({"distance_km": "local"}, "distance_km", True),
        ({"mcc": "local"}, "mcc*amount", True),
    ],
)
def test_releases_do_not_depend_on_a_local_column(tmp_path, decisions, field_name, is_withheld):
    policy = ColumnPolicy(decisions)
    first, second = (read_outputs(tmp_path / str(x), policy, field_name, x) for x in (1, 5))
    assert (first == second) == is_withheld


@pytest.mark.parametrize(("offset_s", "is_withheld"), [(5.0, True), (1e3, False)])
def test_releases_do_not_depend_on_a_retired_field(tmp_path, offset_s, is_withheld):
    changes = (ModelChange(GENESIS_TIME_S + offset_s, retired_fields=("hour",)),)
    outputs = [read_outputs(tmp_path / str(x), ColumnPolicy(), "hour", x, changes) for x in (1, 5)]
    assert (outputs[0] == outputs[1]) == is_withheld


@pytest.mark.parametrize("restart", [None, "clean", "crash"])
@pytest.mark.parametrize("cause", ["retired", "local"])
def test_no_open_sum_depends_on_a_field_once_it_is_withheld(tmp_path, cause, restart):
    network = Network(tmp_path, 3)
    network.run_rounds(700)
    network.send_rows(network.create_rows(range(1, 2_001)))
    network.run_rounds(30)
    learner, policy = network.learners[0], ColumnPolicy({"hour": "local"}, "shared")
    assert len(network.shared_rows) == 2_000
    assert learner._gate._mechanism._sums.any()
    if cause == "retired":
        changes = (ModelChange(network.now.wall_s + 0.1, retired_fields=("hour",)),)
        network.alliance = replace(network.alliance, changes=changes)
        policy = ColumnPolicy(undecided="shared")
    if restart:
        learner.stop_sharing() if restart == "clean" else learner.request_checkpoint()
        network.execute_writes(0)
        learner = network.restart_learner(0, column_policy=policy)
    else:
        learner.apply_settings(network.create_settings(0, column_policy=policy), network.alliance)
    network.run_rounds(2)
    assert not learner._gate._mechanism._sums.any()
    assert not learner._gate._mechanism._group_sums.any()
    assert learner.get_status().discarded_row_count > 0
    network.run_rounds(100)
    network.send_rows(network.create_rows(range(2_001, 4_001)))
    network.run_rounds(30)
    learner.stop_sharing()
    network.execute_writes(0)
    assert network.restart_learner(0, column_policy=policy)._gate._mechanism._sums.any()


@pytest.mark.parametrize("name", ["hour", "distance_km", None])
def test_sums_of_release_0_6_0_may_depend_on_every_field(tmp_path, name):
    network = Network(tmp_path, 3)
    network.run_rounds(700)
    network.send_rows(network.create_rows(range(1, 2_001)))
    network.run_rounds(30)
    mechanism = network.learners[0]._gate._mechanism
    store_windows = mechanism.store_windows
    mechanism.store_windows = lambda *args: replace(store_windows(*args), summed_fields=None)
    network.learners[0].stop_sharing()
    network.execute_writes(0)
    policy = ColumnPolicy({name: "local"} if name else {}, "shared")
    learner = network.restart_learner(0, column_policy=policy)
    network.run_rounds(2)
    assert learner._gate._mechanism._sums.any() == (name is None)
    assert (learner.get_status().discarded_row_count > 0) == (name is not None)


def decide_count_column(network, slot, decision):
    policy = ColumnPolicy({"txn_count_1h": decision}, "wait")
    settings = network.create_settings(slot, column_policy=policy)
    network.learners[slot].apply_settings(settings, network.alliance)


@pytest.mark.parametrize(
    ("waiting_count", "round_count", "decision"),
    [(1, 100, "local"), (2, 100, "shared"), (4, 100, "local"), (1, 2_200, "local")],
)
def test_rows_wait_for_the_decision(tmp_path, waiting_count, round_count, decision):
    network = Network(tmp_path, 4)
    network.run_rounds(60)
    for slot in range(waiting_count):
        network.restart_learner(slot, column_policy=WAITING_POLICY)
    network.run_rounds(60)
    for first_id in (1, 101):
        network.send_rows(network.create_rows(range(first_id, first_id + 100)))
        network.run_rounds(round_count // 2)
    statuses = [network.learners[slot].get_status() for slot in range(4)]
    assert [item.pause_reason for item in statuses] == [
        PauseReason.COLUMNS_UNDECIDED if slot < waiting_count else None for slot in range(4)
    ]
    assert (statuses[0].release_count, network.shared_rows) == (0, [])
    assert (statuses[0].undecided_columns, statuses[0].waiting_row_count) == (["txn_count_1h"], 200)
    assert network.learners[0].is_ready
    for slot in range(waiting_count):
        decide_count_column(network, slot, decision)
    network.run_rounds(100 + round_count // 2)
    status = network.learners[0].get_status()
    assert (status.state, status.pause_reason) == (LearnerState.ACTIVE, None)
    assert sorted(network.shared_rows) == [(row_id, 0) for row_id in range(1, 201)]
    assert status.local_columns == ["txn_count_1h"] * (decision == "local")


def test_running_learner_stops_releasing_in_the_round_after_its_label_becomes_local(tmp_path):
    network = Network(tmp_path, 3)
    network.run_rounds(60)
    network.send_rows(network.create_rows(range(1, 101)))
    settings = network.create_settings(0, column_policy=ColumnPolicy({"is_fraud": "local"}))
    network.learners[0].apply_settings(settings, network.alliance)
    release_count = network.learners[0].get_status().release_count
    network.run_rounds(60)
    assert network.learners[0].get_status().release_count == release_count
    assert network.shared_rows == []


def test_stop_keeps_the_rows_that_wait_for_a_decision(tmp_path):
    network = Network(tmp_path, 3)
    network.restart_learner(0, column_policy=WAITING_POLICY, delay_s=20)
    network.run_rounds(150)
    network.send_rows(network.create_rows(range(1, 101)))
    network.run_rounds(130)
    network.learners[0].stop_sharing()
    network.execute_writes(0)
    assert network.shared_rows == []
    network.restart_learner(0, column_policy=ColumnPolicy({"txn_count_1h": "local"}), delay_s=20)
    network.run_rounds(200)
    assert len(network.shared_rows) == 100


def test_every_parameter_of_a_withheld_field_or_cross_keeps_training():
    fields = Field(("card_velocity",), 3), Field(("mcc",), 2), Field(("mcc", "card_velocity"), 4)
    indexes = np.tile(np.array([0, 1, 4, 6], np.uint16), (200, 1))
    spec = FeatureSpec("is_fraud", fields)
    weighting = RowWeighting(*np.zeros((5, 11), np.float32))
    randomize_fields(
        indexes,
        np.zeros(200, np.uint8),
        list_withheld_fields(spec, ["card_velocity"]),
        weighting,
        SeededSource(0),
    )
    assert list(map(set, indexes.T.tolist())) == [{0}, {1, 2, 3}, {4}, {6, 7, 8, 9}]


class VelocityAlliance(lockstep.LockstepAlliance):
    """Ten of the 14 values have 3% of the rows, and 20 times the fraud rate."""

    SHARES = np.array([0.97 / 4] * 4 + [0.003] * 10)
    RATES = np.array([0.006] * 4 + [0.12] * 10)
    withheld_fields = ()

    def _add_rows(self, slot):
        offsets = self._rng.choice(14, lockstep.ROWS_PER_CYCLE, p=self.SHARES).astype(np.uint16)
        labels = (self._rng.random(len(offsets)) < self.RATES[offsets]).astype(np.uint8)
        indexes = np.column_stack([np.zeros_like(offsets), 1 + offsets])
        weighting = self.models[slot].weighting
        randomize_fields(indexes, labels, self.withheld_fields, weighting, SeededSource(self._rng))
        self._sources[slot].add_rows(weighting, indexes, labels)

    def measure_levels(self, cycle_count):
        """Return the mean score of the true values over the fraud rate, after each cycle."""
        levels = []
        for _ in range(cycle_count):
            for _ in range(CYCLE_ROUND_COUNT):
                self.run_round()
            parameters = self.models[0].parameters
            scores = 1 / (1 + np.exp(-parameters[0] - parameters[1:]))
            levels.append(self.SHARES @ scores / (self.SHARES @ self.RATES))
        return levels


WRONG_FREQUENCIES = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a young alliance overestimates rare values' rows"
)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("error", [1, pytest.param(4, marks=WRONG_FREQUENCIES)])
def test_snapshot_stays_calibrated_once_a_trained_field_is_withheld(monkeypatch, seed, error):
    monkeypatch.setattr(lockstep, "FIELD_SIZES", (1, 14))
    alliance = VelocityAlliance(4, seed)
    assert alliance.measure_levels(100)[-1] == pytest.approx(1, abs=0.2)
    alliance.withheld_fields = [WithheldField(1, slice(1, 15), 0, is_whole=True)]
    for model in alliance.models:
        model.rule.state.log_exposures[5:15] += np.log(error)
    levels = alliance.measure_levels(300)
    assert levels == pytest.approx([1] * 300, abs=0.2)
