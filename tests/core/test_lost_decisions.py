"""A neighbor's summary keeps a column local that an older member file shares."""

from unittest.mock import Mock

import pytest

from meshwell.features import BENCHMARK_FEATURES
from meshwell.features.column_policy import ColumnPolicy
from meshwell.operations import audit_ledger
from tests.core.test_ledger_summaries import create_summary
from tests.core.test_outages import stop_learner
from tests.core.test_rollback import lose_disk

FIELD_INDEX = BENCHMARK_FEATURES.field_names.index("distance_km")


def declare_column(network, name, decision):
    """Return the summary of the next round."""
    learner, policy = network.learners[0], ColumnPolicy({name: decision}, "shared")
    learner.apply_settings(network.create_settings(0, column_policy=policy), network.alliance)
    outputs, run_round = [], learner.run_round
    learner.run_round = lambda now: outputs.append(run_round(now)) or outputs[-1]
    network.run_rounds(1)
    assert (name in learner.get_status().local_columns) == (decision == "local")
    return outputs[-1].summary


@pytest.mark.parametrize(
    ("kind", "round_count"), [("image", 150), ("restore", 150), ("restore", 0), ("wipe", 0)]
)
@pytest.mark.parametrize("name", ["distance_km", "is_fraud"])
def test_column_stays_local_after_the_loss_of_the_whole_machine(network, kind, round_count, name):
    network.send_rows(network.create_rows(range(1, 201), 60))
    image = network.copy_disk(0)
    network.run_rounds(round_count)
    summary = declare_column(network, name, "local")
    learner = lose_disk(network, kind, image)
    learner.receive_summary(summary)
    add_rows = learner._gate._mechanism.add_rows = Mock(wraps=learner._gate._mechanism.add_rows)
    rows = network.create_rows(range(1_001, 1_201), 40)
    rows.indexes[:, FIELD_INDEX] = rows.indexes[0, FIELD_INDEX]
    network.send_rows(rows)
    network.run_rounds(250)
    assert learner.get_status().local_columns == [name]
    if name == "is_fraud":
        assert network.shared_rows == []
    else:
        assert len(set(add_rows.call_args.args[1][:, FIELD_INDEX].tolist())) > 1
    for decision in "local", "shared":
        declare_column(network, name, decision)
    learner.receive_summary(summary)
    assert learner.columns.local_names == []


@pytest.mark.parametrize(
    "settings",
    [
        {"column_policy": ColumnPolicy({"is_fraud": "local"}, "shared")},
        {"column_policy": ColumnPolicy({"distance_km": "local"}, "shared"), "delay_s": 10_800},
        {"epsilon_cap": 1.0},
        {"epsilon_cap": 1.0, "delay_s": 10_800},
    ],
)
def test_restriction_of_a_lost_process_that_used_no_row_returns(network, settings):
    stop_learner(network)
    image = network.copy_disk(0)
    learner = network.start_learner(0, **settings)
    network.run_rounds(150)
    expected = learner.get_status()
    summary = create_summary(network)._replace(local_column_bitmap=learner.columns.bitmap)
    learner = lose_disk(network, "image", image)
    learner.receive_summary(summary)
    network.send_rows(network.create_rows(range(1, 201)))
    network.run_rounds(150)
    assert learner.get_status().local_columns == expected.local_columns
    assert (learner.get_status().release_count > 0) == (expected.local_columns == ["distance_km"])
    assert audit_ledger(network.directory / "0/data").violations == []


def test_summary_of_the_previous_process_does_not_undo_an_edit(network):
    summary = declare_column(network, "distance_km", "local")
    learner = network.restart_learner(0)
    learner.receive_summary(summary)
    assert learner.columns.local_names == []
