"""The mapping from values to indexes."""

from decimal import Decimal
from pathlib import Path

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshwell.features import (
    DEFAULT_FEATURE_SPEC,
    DecimalMark,
    FeatureSpec,
    Field,
    InvalidInputError,
    InvalidValueError,
    RowEncoder,
    load_feature_spec,
)
from meshwell.features.spelling import normalize_label
from meshwell.features.values import ValueEncoder
from tests.features import twin
from tests.features.samples import ENCODER, ROW, SPEC, convert_to_columns, generate_rows

VALUES = st.one_of(
    st.none(),
    st.booleans(),
    st.integers(-(2**70), 2**70),
    st.floats(),
    st.text(max_size=6),
    st.text("0123456789.,-+ eE$aZ\0\t", max_size=20),
    st.from_regex(r"\$?-?[0-9]{0,18}[.,]?[0-9]{0,18}", fullmatch=True),
    st.sampled_from(
        ["NULL", "True", "no", "N/A", "NaN", "NAN", "-inf", "#REF!", "\\N", "a.", "a  b"]
    ),
)


def encode_value(column, value):
    return ENCODER.encode_rows([{**ROW, column: value}]).indexes[0].tolist()


@settings(max_examples=4_000)
@given(VALUES, st.sampled_from(["amount", "mcc", "merchant_id"]), st.sampled_from(DecimalMark))
def test_native_encoder_matches_its_twin(value, column, decimal_mark):
    row, encoder = {**ROW, column: value}, ValueEncoder(SPEC, with_labels=False)
    sources = [[row.get(name)] for name in encoder.column_names]
    arguments = (sources, 1, encoder.create_normalizer(0, decimal_mark), None, decimal_mark)
    try:
        expected = twin.encode_row(SPEC, row, decimal_mark)
    except ValueError:
        with pytest.raises(InvalidValueError):
            encoder.encode_values(*arguments)
    else:
        assert encoder.encode_values(*arguments).indexes.tolist() == [expected]


FORMATTED_NUMBER_PATTERN = (
    r"[$£€ ]{0,2}-?[0-9]{0,4}([.,][0-9]{3}){0,2}[.,]?([0-9]{0,3}|[0-9]{16})[$£€ ]{0,2}"
)


@settings(max_examples=4_000)
@given(
    st.from_regex(FORMATTED_NUMBER_PATTERN, fullmatch=True),
    st.sampled_from(DecimalMark),
)
def test_formatted_numbers_in_cells_match_the_twin(text, decimal_mark):
    encoder, cell_text = ValueEncoder(SPEC, with_labels=False), text.encode()
    row = {**ROW, "amount": text}
    sources = [np.array([[0, len(cell_text)]], np.uint32)]
    sources += [[row.get(name)] for name in encoder.column_names[1:]]
    normalize = encoder.create_normalizer(0, decimal_mark)
    arguments = (sources, 1, normalize, None, decimal_mark, cell_text)
    try:
        expected = twin.encode_row(SPEC, row, decimal_mark)
    except ValueError:
        with pytest.raises(InvalidValueError):
            encoder.encode_values(*arguments)
    else:
        assert encoder.encode_values(*arguments).indexes.tolist() == [expected]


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
    assert DEFAULT_FEATURE_SPEC.compute_hash().startswith("cbbbbe10a1f46ca7")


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


@given(st.from_regex(r"(?i)(false|true|no|yes|n|y|0|1)[ .a0]?", fullmatch=True), st.integers(1, 6))
@settings(max_examples=500)
def test_native_labels_match_the_spelling_rules(text, length):
    rows = [{**ROW, "is_fraud": text[:length]}]
    try:
        expected = normalize_label(text[:length], DecimalMark.ASSUMED_POINT)
    except ValueError:
        with pytest.raises(InvalidValueError):
            ENCODER.encode_rows(rows)
    else:
        assert ENCODER.encode_rows(rows).labels.tolist() == [expected]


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
def test_invalid_value_names_row_column_and_value(column, value, reason):
    with pytest.raises(InvalidValueError, match=reason) as caught:
        ENCODER.encode_rows([ROW, ROW, {**ROW, column: value}])
    assert str(caught.value).startswith(f"row 3, column {column!r}, value {repr(value)[:5]}")
    assert len(str(caught.value)) < 250


def test_invalid_value_in_a_large_array_is_reported():
    columns = {name: np.ones(5_000) for name in (*SPEC.column_names, "is_fraud")}
    columns["amount"][4_321] = np.inf
    with pytest.raises(InvalidValueError, match="row 4322, column 'amount', value inf"):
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
