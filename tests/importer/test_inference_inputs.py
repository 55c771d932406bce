"""`data infer` with a dispute file, separate times and protected attributes."""

import tomllib

import numpy as np
import pandas as pd
import pytest
from click.testing import CliRunner

from meshwell.cli.commands.data import command
from meshwell.importer.inference import infer_feature_spec

ROW_COUNT = 5_000


@pytest.fixture
def frame():
    rng = np.random.default_rng(0)
    amounts = rng.integers(100, 100_000, ROW_COUNT) / 100
    ids = [f"t{index}" for index in range(ROW_COUNT)]
    return pd.DataFrame({"transaction_id": ids, "amount": amounts})


def run_inference(*arguments):
    result = CliRunner().invoke(command, ["infer", *map(str, arguments)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return tomllib.loads(result.stdout)


def test_dispute_file_gives_the_same_fields_as_a_label_column(tmp_path, frame):
    is_fraud, is_retracted = frame["amount"].between(637, 683), frame["amount"].between(310, 370)
    frame.to_csv(tmp_path / "rows.csv", index=False)
    frame.assign(is_fraud=is_fraud).to_csv(tmp_path / "labelled.csv", index=False)
    ids = frame[["transaction_id"]]
    pd.concat(
        [
            ids[is_retracted].assign(reported_at="2026-03-02T09:00Z", is_retracted=1),
            ids[is_fraud | is_retracted].assign(reported_at="2026-03-01T09:00Z", is_retracted=0),
        ]
    ).to_csv(tmp_path / "reports.csv", index=False)
    spec = run_inference(tmp_path / "rows.csv", "--fraud-reports", tmp_path / "reports.csv")
    assert spec == run_inference(tmp_path / "labelled.csv") != run_inference(tmp_path / "rows.csv")


@pytest.mark.parametrize(
    ("name", "values", "is_proposed"),
    [
        *((name, ["a", "b"], False) for name in ("Gender", "cust_sex", "Ethnicity", "isMale")),
        *((name, ["a", "b"], False) for name in ("marital_status", "Religion", "nationality")),
        *((name, range(18, 80), False) for name in ("age", "CustomerAge", "age_group")),
        ("column_7", ["M", "F", ""], False),
        ("segment", ["Male", "Female", "Not stated"], False),
        ("segment", ["Single", "Married", "Divorced"], False),
        ("account_age_days", range(900), True),
        ("trace_type", ["a", "b"], True),
        ("postage_spend", range(900), True),
        ("cvv_result", ["M", "N", "U"], True),
        ("card_tier", ["black", "gold"], True),
    ],
)
def test_no_protected_attribute_is_proposed(tmp_path, frame, name, values, is_proposed):
    frame[name] = np.random.default_rng(1).choice(list(values), ROW_COUNT)
    frame.to_csv(tmp_path / "rows.csv", index=False)
    assert (name in infer_feature_spec(tmp_path / "rows.csv").column_names) == is_proposed


@pytest.mark.parametrize("time_format", ["%H:%M:%S", "%H%M%S"])
def test_date_and_time_columns_give_the_hour(tmp_path, frame, time_format):
    times = pd.date_range("2026-03-01", periods=ROW_COUNT, freq="397s")
    frame["Txn Date"], frame["Txn Time"] = times.strftime("%Y-%m-%d"), times.strftime(time_format)
    frame.to_csv(tmp_path / "rows.csv", index=False)
    assert list(infer_feature_spec(tmp_path / "rows.csv").column_names) == ["amount", "hour"]
