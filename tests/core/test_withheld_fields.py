"""Nothing that a member sends depends on a field that one transaction changes in other rows."""

from unittest.mock import Mock

import numpy as np
import pytest

from meshwell.config import load_member_config
from meshwell.core import LearnerSettings
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec, Field
from meshwell.features.cardholders import is_velocity_column
from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.privacy import RowWeighting
from meshwell.privacy.withheld_fields import list_velocity_fields, randomize_fields
from tests.config.support import create_alliance, get_config_path
from tests.core.network import Network, SeededSource
from tests.learning import lockstep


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
    weighting = RowWeighting(*np.zeros((5, 11), np.float32))
    randomize_fields(indexes, list_velocity_fields(spec), weighting, SeededSource(0))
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
        randomize_fields(indexes, self.withheld_fields, weighting, SeededSource(self._rng))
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
    alliance.withheld_fields = [(1, slice(1, 15))]
    for model in alliance.models:
        model.rule.state.log_exposures[5:15] += np.log(error)
    levels = alliance.measure_levels(300)
    assert levels == pytest.approx([1] * 300, abs=0.2)


VELOCITY_NAMES = """txn_count_1hr txn_count_24hrs txn_count_1w txn_count_10_minutes txn_count_today
txn_count_1h_bucket txns_1h txns_last_hour daily_transaction_count amount_sum_24h avg_amount_30d
seconds_since_last distance_from_last_transaction CUSTOMER_ID_AVG_AMOUNT_7DAY_WINDOW amount_ratio
ratio_to_median_purchase_price prevAmount spend_mtd rolling_spend amount_zscore distinct_merchants
txn_count num_declines is_new_merchant repeat_retailer txns_per_day TERMINAL_ID_RISK_1DAY_WINDOW
daily_spend hourly_count spend_this_month days_since_txn time_delta unique_merchants failed_attempts
consecutive_declines count_1y txncount spend_3d SPEND_24H_USD spend24hUsd spend_3d_authorized"""
ORDINARY_NAMES = """item_count account_age_days days_since_account_open hour txn_hour day_of_week
installment_count total_amount is_3ds 3d_secure IS_3DS distance_from_home card_expiry_month
daily_limit is_weekend transaction_month txn_type number_of_items hour_24 CVV2_MATCH CVV2_STATUS
TRACK2_DATA_PRESENT MCC2DIGIT Cvv2Match secure_3d is_3d 3d_auth p2m_flag recurring_frequency"""


@pytest.mark.parametrize("name", VELOCITY_NAMES.split() + ORDINARY_NAMES.split())
def test_aggregates_and_references_to_earlier_rows_are_velocity_columns(name):
    assert is_velocity_column(name) == (name in VELOCITY_NAMES.split())
