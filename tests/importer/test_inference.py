"""The specification that `data infer` proposes."""

import numpy as np
import pandas as pd
import pytest

from meshwell.features import (
    BENCHMARK_FEATURES,
    DEFAULT_FEATURES,
    InvalidInputError,
    RowEncoder,
    check_cardholder_columns,
)
from meshwell.importer.inference import infer_feature_spec
from meshwell.importer.inferred_fields import find_edges
from meshwell.importer.options import ReadOptions
from tests.features.samples import format_csv, format_json_lines, generate_rows
from tests.importer.simulated_terminals import generate_transactions

ROWS = generate_rows(2_500)


def get_bucket_edges(spec):
    return {field.name: field.edges for field in spec.fields if field.edges}


@pytest.fixture
def infer_spec(tmp_path):
    def infer_from_text(text, **options):
        path = tmp_path / "input"
        path.write_bytes(text.encode())
        return infer_feature_spec(path, **options)

    return infer_from_text


def test_terminal_simulation(infer_spec):
    frame, reasons = generate_transactions(day_count=6), {}
    spec = infer_spec(frame.to_csv(index=False), report_omission=reasons.__setitem__)
    assert spec.column_names == ("TERMINAL_ID", "TX_AMOUNT", "hour")
    assert list(reasons) == ["CUSTOMER_ID", "TX_TIME_SECONDS", "TX_TIME_DAYS", "TX_FRAUD_SCENARIO"]
    assert min(abs(edge - 220) for edge in get_bucket_edges(spec)["TX_AMOUNT"]) <= 5
    columns = {"TERMINAL_ID": range(12_000), "TX_AMOUNT": range(12_000), "hour": [0] * 12_000}
    assert len(set(RowEncoder(spec).encode_columns(columns, kind=None).indexes[:, 1])) == 12_000


def test_nothing_that_identifies_a_cardholder_is_a_feature(infer_spec):
    rng, frame = np.random.default_rng(0), pd.DataFrame(ROWS)
    cards = rng.integers(0, 200, len(frame))
    attributes = {
        "cc_num": 4_000_000_000_000_000 + np.arange(200),
        "acct_num": rng.integers(10**6, 10**7, 200),
        "first": rng.choice(["a", "b", "c"], 200),
        "street": np.char.add("road ", np.arange(200).astype(str)),
        "town": np.char.add("town ", rng.integers(0, 90, 200).astype(str)),
        "city_pop": rng.integers(100, 10**6, 200),
        "kunde": np.char.add("k", np.arange(200).astype(str)),
        "card_type": rng.choice(["debit", "credit"], 200),
    }
    frame = frame.assign(**{name: values[cards] for name, values in attributes.items()})
    for dropped in ([], ["cc_num", "acct_num", "town", "city_pop"]):
        spec = infer_spec(frame.drop(columns=dropped).to_csv(index=False))
        assert spec.column_names == ("amount", "mcc", "merchant_id", "card_type")
        check_cardholder_columns(spec)


@pytest.mark.parametrize("order", ["oldest first", "newest first", "by amount", "by card"])
def test_counters_are_left_out_in_any_row_order(order, infer_spec):
    frame = generate_transactions(day_count=20, customer_count=100, terminal_count=200)
    frame["purchases_so_far"] = frame.groupby("CUSTOMER_ID").cumcount() + frame.CUSTOMER_ID
    frame["distance"] = np.random.default_rng(0).exponential(9, len(frame)).round(1)
    key = {"by amount": "TX_AMOUNT", "by card": "CUSTOMER_ID"}.get(order, "TX_DATETIME")
    text = frame.sort_values(key, ascending=order != "newest first").to_csv(index=False)
    assert infer_spec(text).column_names == ("TERMINAL_ID", "TX_AMOUNT", "distance", "hour")


@pytest.mark.parametrize("seed", range(5))
def test_random_labels_add_no_edge(seed):
    rng = np.random.default_rng(seed)
    numbers, labels = rng.lognormal(3, 1, 20_000), 1.0 * (rng.random(20_000) < 0.01)
    edges = find_edges(numbers, labels)
    assert edges == find_edges(numbers, 0 * labels)
    assert 10 <= (numbers >= edges[-1]).sum() <= 30


def test_useful_columns_are_kept_whatever_the_formatting(infer_spec):
    rows = [
        {"": i, "date": f"2026-01-{i % 28 + 1:02}", "bank": "A", "shop_id": i % 700 * 13, **row}
        for i, row in enumerate(ROWS)
    ]
    spec = infer_spec(format_csv(rows), excluded_columns=["MCC"])
    assert spec.column_names == ("shop_id", "amount", "merchant_id")
    assert list(get_bucket_edges(spec)) == ["amount"]
    rows = [{**row, "amount": f"{row['amount']:.2f}".replace(".", ",")} for row in rows]
    text = "Report\n" + format_csv(rows, delimiter=";")
    assert infer_spec(text, excluded_columns=["mcc"]) == spec


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines])
def test_many_wide_columns_fit_the_parameter_limit(format_rows, infer_spec):
    rows = [{"y": i % 2} | {f"shop{k}": f"v{i % 1_100}" for k in range(20)} for i in range(2_200)]
    with pytest.raises(InvalidInputError, match="--label-column"):
        infer_spec(format_rows(rows))
    assert len(infer_spec(format_rows(rows), label_column="y").fields) == 20


@pytest.mark.parametrize(
    ("name", "template"),
    [
        ("posted", "{}/3/2026 9:30"),
        ("posted", "Mar {}, 2026"),
        ("posted", "{}-Mar-26"),
        ("Date", "4600{}"),
        ("posted", "4600{}.25"),
        ("posted", "177000000{}"),
        ("posted", "177000000{}000"),
    ],
)
def test_dates_are_left_out(name, template, infer_spec):
    rows = [{**row, name: template.format(row["id"] % 9 + 1)} for row in ROWS[:200]]
    assert name not in infer_spec(format_csv(rows)).column_names


def test_zero_padded_amounts_need_their_decimals(infer_spec):
    rows = [row | {"amount": abs(row["amount"])} for row in ROWS]
    text = format_csv([row | {"amount": f"{round(100 * row['amount']):012}"} for row in rows])
    with pytest.raises(InvalidInputError, match="--implied-decimals amount=2"):
        infer_spec(text)
    options = ReadOptions(implied_decimals={"amount": 2})
    assert infer_spec(text, options=options) == infer_spec(format_csv(rows))


def test_default_specification_is_preferred_if_the_values_fit(infer_spec):
    row = dict.fromkeys((*BENCHMARK_FEATURES.column_names, "is_fraud"), 1)
    assert infer_spec(format_csv([row])) == DEFAULT_FEATURES
    rows = [row | {"mcc": name} for name in ("fuel", "food")]
    assert infer_spec(format_csv(rows)).column_names == ("mcc",)


def test_card_number_in_a_numeric_column_does_not_become_an_edge(infer_spec):
    rows = [row | {"amount": 4012888888881881} for row in ROWS[:50]] + ROWS[50:200]
    assert "amount" not in infer_spec(format_csv(rows)).column_names


def test_anonymous_column_is_kept_despite_many_categories(infer_spec):
    text = format_csv([row | {"browser": f"b{row['id'] % 150}"} for row in ROWS])
    assert "browser" not in infer_spec(text).column_names
    options = ReadOptions(anonymous_columns=["browser"])
    assert "browser" in infer_spec(text, options=options).column_names
