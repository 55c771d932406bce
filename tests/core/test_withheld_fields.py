"""Nothing that a member sends depends on a field that one transaction changes in other rows."""

from unittest.mock import Mock

import numpy as np
import pytest

from meshwell.config import load_member_config
from meshwell.core import LearnerSettings
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec, Field
from meshwell.privacy.withheld_fields import list_velocity_fields, randomize_fields
from tests.config.support import create_alliance, get_config_path
from tests.core.network import Network, SeededSource


def read_outputs(directory, field_name, value):
    network = Network(directory, 3)
    mechanism = network.restart_learner(0, is_velocity_withheld=True)._gate._mechanism
    add_rows = mechanism.add_rows = Mock(wraps=mechanism.add_rows)
    network.run_rounds(30)
    rows = network.create_rows(range(1, 2_001), label=1)
    field_index = BENCHMARK_FEATURES.field_names.index(field_name)
    rows.indexes[:, field_index] = sum(BENCHMARK_FEATURES.field_sizes[:field_index]) + value
    network.send_rows(rows)
    network.run_rounds(100)
    assert len(network.shared_rows) == rows.row_count
    return network.releases[0], [call.args[1].tobytes() for call in add_rows.call_args_list]


@pytest.mark.parametrize(("field_name", "is_withheld"), [("txn_count_1h", True), ("amount", False)])
def test_releases_do_not_depend_on_a_velocity_field(tmp_path, field_name, is_withheld):
    first, second = (read_outputs(tmp_path / str(value), field_name, value) for value in (1, 5))
    assert (first == second) == is_withheld


def test_default_member_file_withholds_velocity_fields(tmp_path):
    member_id = create_alliance(tmp_path).members[0].id
    config = load_member_config(get_config_path(tmp_path, member_id))
    assert LearnerSettings.from_config(config).is_velocity_withheld


def test_every_parameter_of_a_withheld_field_or_cross_keeps_training():
    fields = Field(("card_velocity",), 3), Field(("mcc",), 2), Field(("mcc", "card_velocity"), 4)
    indexes = np.tile(np.array([0, 1, 4, 6], np.uint16), (200, 1))
    spec = FeatureSpec("is_fraud", fields)
    randomize_fields(indexes, list_velocity_fields(spec), SeededSource(0))
    assert list(map(set, indexes.T.tolist())) == [{0}, {1, 2, 3}, {4}, {6, 7, 8, 9}]
