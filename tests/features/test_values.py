"""The mapping from values to indexes."""

from decimal import Decimal
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from meshwell.features import (
    FeatureSpec,
    Field,
    InvalidInputError,
    InvalidValueError,
    RowEncoder,
    load_feature_spec,
)
from tests.features import twin
from tests.features.samples import (
    ENCODER,
    ROW,
    SPEC,
    assert_batch_matches,
    convert_to_columns,
    generate_rows,
)


def encode_value(column, value):
    return ENCODER.encode_rows([{**ROW, column: value}]).indexes[0].tolist()


@pytest.mark.parametrize("edge_count", [1, 2, 15, 16, 17, 33, 100])
def test_buckets_match_the_twin_at_and_between_edges(edge_count):
    spec = FeatureSpec("is_fraud", (Field(("amount",), edges=tuple(range(edge_count))),))
    rows = [{"amount": value / 2} for value in range(-2, 2 * edge_count + 2)]
    batch = RowEncoder(spec).encode_rows(rows, kind=None)
    assert batch.indexes.tolist() == [twin.encode_row(spec, row) for row in rows]


@pytest.mark.parametrize("dtype", ["i1", "u2", ">i4", "i8", "u8", "f4", "f8", "?", "U4", "O"])
def test_arrays_match_the_twin(dtype):
    rng = np.random.default_rng(4)
    columns = {name: rng.integers(0, 120, 3_000).astype(dtype)[::2] for name in SPEC.column_names}
    if dtype == "?":  # A numeric column refuses booleans.
        columns["amount"] = columns["amount"].astype(int)
    batch = ENCODER.encode_columns(columns, kind=None)
    rows = [
        dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)
    ]
    assert batch.indexes.tolist() == [twin.encode_row(SPEC, row) for row in rows]
    assert len(batch.labels) == 0


def test_encoding_version_1_does_not_change():
    """Members on different releases must agree, so these values are part of the protocol."""
    spec = load_feature_spec(Path(__file__).with_name("default-0.1.0.toml"))
    row = dict.fromkeys(spec.column_names, 7)
    row |= {"amount": 42.5, "mcc": 5411, "merchant_id": "Café Noir", "device_type": None}
    batch = RowEncoder(spec).encode_rows([row], kind=None)
    assert batch.indexes.tolist() == [
        [0, 8, 20, 29, 46, 56, 80, 92, 104, 112, 128, 136, 200, 641, 1293, 4293, 11957]
    ]
    assert spec.compute_hash().startswith("5320a557e83947dd")


@pytest.mark.parametrize(
    ("column", "spellings"),
    [
        ("merchant_id", [5411, 5411.0, "5411", " 5411 ", "05411", "5411.00", "+5411", "5 411"]),
        ("merchant_id", [5411, np.int16(5411), Decimal("5411.0"), "5.411E+03", "\uff15411"]),
        ("merchant_id", [12345678901234567890123, "12345678901234567890123"]),
        ("merchant_id", ["corner shop", "CORNER SHOP", " Corner\u00a0 Shop.", "corner shop\0\0"]),
        ("merchant_id", ["Café d'Or", "CAFE\u0301 D\u2019OR"]),
        ("merchant_id", [None, "", "  ", "NULL", "N/A", "#N/A"]),
        ("merchant_id", [True, 1, "TRUE", "yes"]),
        ("merchant_id", [1.5, "1.50"]),
        ("amount", [1234.5, "1234.50", "$1,234.50", "1 234.5 EUR", "1'234.50", "1.2345e3"]),
        ("amount", [-5, "-5", "(5.00)", "-$5", "$-5", "($5)", "5-", "\u22125"]),
        ("amount", [-12, "12.00 CR", "$12.00cr", "12.00 USD Cr.", "'-$12.00", "12.00 -"]),
        ("amount", [12, "12.00 DR", "12.00+", "+12.00", '="12.00"', "$ 12.00 DB"]),
        ("amount", [0, "$-", " $ -   ", "- \u20ac", "-0.00"]),
        ("mcc", [742, '="0742"', "'0742", '=" 742"']),
        ("amount", [None, "", "NA", "n/a", "-"]),
    ],
)
def test_spellings_of_one_value_share_their_indexes(column, spellings):
    assert len({tuple(encode_value(column, value)) for value in spellings}) == 1


@pytest.mark.parametrize(
    ("column", "first", "second"),
    [
        ("merchant_id", "12e3", 12_000),
        ("merchant_id", "NA", None),
        ("merchant_id", 2**53, 2**53 + 1),
        ("mcc", 0, None),
        ("amount", -1, None),
        ("amount", 9.99, 10),
    ],
)
def test_different_values_have_different_indexes(column, first, second):
    assert encode_value(column, first) != encode_value(column, second)


def test_label_spellings():
    labels = [1, 1.0, True, "1", "1.0", "TRUE", " Yes", "y", 0, False, "0", "false", "NO", "f"]
    batch = ENCODER.encode_rows([{**ROW, "is_fraud": label} for label in labels])
    assert batch.labels.tolist() == [1] * 8 + [0] * 6


@pytest.mark.parametrize(
    ("column", "value", "reason"),
    [
        *[(name, float("nan"), "finite") for name in ("amount", "mcc", "is_fraud")],
        *[(name, [1], "got a list") for name in ("amount", "mcc", "is_fraud")],
        *[("is_fraud", value, "label") for value in (2, -1, 0.5, None, "", "maybe", 2**64)],
        ("amount", "-Infinity", "finite"),
        ("amount", 10**400, "out of range"),
        ("amount", "1e999", "out of range"),
        ("amount", "1,234", "ambiguous"),
        ("amount", "12,5", "decimal point"),
        ("amount", "1_000", "expected a number"),
        ("mcc", "#DIV/0!", "formula error"),
        ("mcc", "\ud800", "surrogate"),
        ("merchant_id", "1.23457E+14", "rounded"),
        ("merchant_id", "x" * 2_000, "longer than"),
    ],
)
def test_invalid_value_names_row_and_column(column, value, reason):
    with pytest.raises(InvalidValueError, match=reason) as caught:
        ENCODER.encode_rows([ROW, ROW, {**ROW, column: value}])
    assert str(caught.value).startswith(f"row 3, column {column!r}: ")
    assert len(str(caught.value)) < 250


def test_invalid_value_in_a_large_array_is_reported():
    columns = {name: np.ones(5_000) for name in (*SPEC.column_names, "is_fraud")}
    columns["amount"][4_321] = np.inf
    with pytest.raises(InvalidValueError, match="row 4322, column 'amount': not a finite"):
        ENCODER.encode_columns(columns)


def test_boolean_array_is_not_numeric():
    with pytest.raises(InvalidValueError, match="boolean"):
        ENCODER.encode_columns(convert_to_columns([ROW]) | {"amount": np.array([True])})


def test_masked_array_elements_are_missing():
    columns = convert_to_columns([ROW]) | {"amount": np.ma.array([5.0], mask=[True])}
    assert ENCODER.encode_columns(columns).indexes[0].tolist() == encode_value("amount", None)


@pytest.mark.parametrize(
    ("amounts", "message"),
    [([1, 2], "has 3 values, but 'amount' has 2"), ("123", "array"), (np.ones((3, 1)), "array")],
)
def test_malformed_columns_are_refused(amounts, message):
    with pytest.raises(InvalidInputError, match=message):
        ENCODER.encode_columns(convert_to_columns(generate_rows(3)) | {"amount": amounts})


@pytest.mark.parametrize(
    "create_column",
    [
        pa.array,
        pl.Series,
        lambda values: pa.chunked_array([values]),
        lambda values: pa.array(values).dictionary_encode(),
        lambda values: pd.Series(values, dtype="Int64", index=[9, 8, 7]),
        lambda values: pd.Series(values, dtype="int64[pyarrow]"),
        lambda values: pd.Series(values, dtype="Int64").astype("category"),
        lambda values: pd.Series(values, dtype="Int64").astype("string"),
        lambda values: list(pd.array(values, dtype="Int64")),
    ],
)
def test_nulls_of_a_library_are_missing_and_round_no_other_value(create_column):
    values = [2**53 + 1, None, 7]
    rows = [{**ROW, "merchant_id": value, "transaction_id": value} for value in values]
    columns = dict.fromkeys(("merchant_id", "transaction_id"), create_column(values))
    assert_batch_matches(ENCODER.encode_columns(convert_to_columns(rows) | columns), rows)


@pytest.mark.parametrize("create_frame", [pd.DataFrame, pl.DataFrame])
def test_data_frame_with_nulls(create_frame):
    rows = [ROW, {**ROW, "mcc": None, "amount": None, "merchant_id": None}]
    assert_batch_matches(ENCODER.encode_columns(create_frame(rows)), rows)
