import pickle
from dataclasses import replace

import numpy as np
import pytest
from scipy import stats

from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.workload import (
    CreditUnionWorkload,
    FamilyWorkload,
    StandardWorkload,
    create_workload,
    get_campaign_merchants,
)
from meshwell_testbed.workload.family import draw_parameters
from meshwell_testbed.workload.floods import FloodParameters
from tests.testbed import numpy_workload


@pytest.fixture(scope="module")
def workload():
    return StandardWorkload(60, seed=11)


def test_every_column_is_distributed_like_the_plain_twin(workload):
    rng = np.random.default_rng(0)
    actual = workload.generate_batch(57, 300.0, 300_000, rng)
    expected = numpy_workload.generate_batch(workload, 57, 300, 300_000, rng)
    assert actual.keys() == expected.keys()
    for name, values in expected.items():
        assert actual[name].dtype == values.dtype, name
        assert stats.ks_2samp(actual[name], values).pvalue > 1e-4, name


def test_true_probability_follows_from_the_columns(workload):
    rows = workload.generate_holdout(2_000.5, 20_000, np.random.default_rng(0))
    expected = numpy_workload.compute_true_probabilities(workload, rows, 2_000)
    # The twin sees numeric columns after rounding.
    assert np.quantile(np.abs(np.log(rows["true_probability"] / expected)), 0.95) < 0.01


def test_draws_are_uncorrelated_across_columns_rows_members_and_rounds():
    workload = StandardWorkload(2, seed=11, mean_rate=400_000)
    names = ["hour", "entry_mode", "device_type", "merchant_id", "card_id", "amount", "distance_km"]
    series = [
        workload.generate_member_round(member_index, round_number)[name][shift : shift + 30_000]
        for member_index, round_number, shift in [(0, 0, 0), (0, 0, 1), (1, 0, 0), (0, 1, 0)]
        for name in names
    ]
    correlations = stats.spearmanr(series, axis=1).statistic - np.eye(len(series))
    assert np.abs(correlations).max() < 5 / np.sqrt(30_000)


@pytest.mark.parametrize("workload_name", ["standard", "card-testing", "uneven", "family"])
def test_stream_is_a_function_of_seed_member_and_round(workload_name):
    workload = create_workload(workload_name, 60, 11)
    rows = workload.generate_round(123)
    assert np.array_equal(np.diff(rows.member_offsets), workload.count_rows(123))
    assert "true_probability" not in rows.columns
    copy = pickle.loads(pickle.dumps(workload))
    for index in range(workload.member_count):
        start, end = rows.member_offsets[index : index + 2]
        for name, values in copy.generate_member_round(index, 123).items():
            assert np.array_equal(values, rows.columns[name][start:end])
    assert not np.array_equal(StandardWorkload(60, 12).count_rows(123), workload.count_rows(123))


@pytest.mark.parametrize("fraud_rate", [0.0002, 0.003, 0.5])
def test_fraud_rate_is_calibrated(fraud_rate):
    rows = StandardWorkload(20, 11, fraud_rate=fraud_rate).generate_holdout(
        0.0, 1_000_000, np.random.default_rng(0)
    )
    assert rows["true_probability"].mean() == pytest.approx(fraud_rate, rel=0.05)
    assert rows["is_fraud"].mean() == pytest.approx(fraud_rate, abs=5e-3 * np.sqrt(fraud_rate))


def test_campaigns_start_and_end():
    early, late = (set(get_campaign_merchants(11, second)) for second in (0, 700))
    assert 15 < len(early) < 40
    assert len(early & late) < 5


def test_credit_unions_are_small_uneven_and_sometimes_idle():
    workload = CreditUnionWorkload(600, seed=11)
    assert np.median(workload.rates) == pytest.approx(2)
    assert np.sum(workload.rates == 0) == 60
    assert np.sort(workload.rates)[-30:].sum() > 0.35 * workload.rates.sum()
    idle_index = int(workload.rates.argmin())
    assert len(workload.generate_member_round(idle_index, 5)["amount"]) == 0
    rows = workload.generate_holdout(86_400.0, 5_000, np.random.default_rng(0))
    expected = numpy_workload.compute_true_probabilities(workload, rows, 600)
    assert np.median(np.abs(np.log(rows["true_probability"] / expected))) < 0.01


def test_uneven_workload_changes_only_the_rates():
    uneven, standard = create_workload("uneven", None, 11), create_workload("standard", None, 11)
    assert (uneven.member_count, uneven.bias) == (600, standard.bias)
    assert uneven.rates.mean() == pytest.approx(15)
    assert np.log(uneven.declared_rates).std() == pytest.approx(1.8, abs=0.25)


@pytest.mark.parametrize("local_share", [0, 1])
def test_floods_have_their_share_of_rows_and_their_fraud_rate(local_share):
    class FloodedWorkload(StandardWorkload):
        flood_parameters = FloodParameters(60, 10, new_merchant_share=1, local_share=local_share)

    workload, time_s = FloodedWorkload(40, 11, mean_rate=150_000), 300.0
    rows, floods = workload.generate_round(1_500), workload.floods.list_floods(time_s)
    owners = np.repeat(range(40), np.diff(rows.member_offsets))
    assert floods
    for flood in floods:
        is_flood = rows.columns["merchant_id"] == flood.values["merchant_id"]
        expected = flood.row_shares @ workload.count_rows(1_500)
        assert is_flood.sum() == pytest.approx(expected, abs=4 * np.sqrt(expected))
        fraud_rate = rows.columns["is_fraud"][is_flood].mean()
        assert fraud_rate == pytest.approx(flood.probability, abs=2 / np.sqrt(expected))
        assert len(set(rows.columns["amount"][is_flood])) == 1
        assert (len(set(owners[is_flood])) < 8) == local_share


def test_family_volume_and_hour_follow_the_day():
    parameters = replace(draw_parameters(100), day_s=240.0, daily_amplitude=0.8, idle_share=0.0)
    workload, rng = FamilyWorkload(8, 100, parameters), np.random.default_rng(0)
    rates = {
        workload.generate_batch(3, time_s, 1, rng)["hour"][0]: workload.get_rates(time_s)[3]
        for time_s in range(0, 240, 10)
    }
    assert sorted(rates) == list(range(24))
    assert np.mean(list(rates.values())) == pytest.approx(workload.rates[3])
    assert rates[15] > 7 * rates[3]


@pytest.mark.parametrize("seed", range(100, 104))
def test_family_labels_follow_the_drawn_fraud_rate(seed):
    workload = create_workload("family", None, seed)
    rows = workload.generate_holdout(0.0, 1_000_000, np.random.default_rng(0))
    assert rows["is_fraud"].mean() == pytest.approx(draw_parameters(seed).fraud_rate, rel=0.25)
    assert workload.declared_base_rate != workload.fraud_rate
    assert (workload.declared_rates > 0).all()


def test_encoding_a_group_of_members_equals_encoding_each(workload):
    encoder, member_indexes = RowEncoder(BENCHMARK_FEATURES), [3, 59, 10]
    batches = workload.encode_round(17, member_indexes, encoder)
    for member_index, batch in zip(member_indexes, batches, strict=True):
        expected = workload.encode_member_round(member_index, 17, encoder)
        assert batch.indexes.tolist() == expected.indexes.tolist()
        assert batch.labels.tolist() == expected.labels.tolist()
