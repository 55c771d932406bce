"""Version 2: a value has its clean spelling's parameter, or is refused with the cause."""

import string

import pytest
from msgspec.structs import replace

from meshwell.features import (
    BENCHMARK_FEATURES,
    FeatureSpec,
    Field,
    InvalidValueError,
    RowEncoder,
    create_column_rules,
    format_feature_spec,
    load_feature_spec,
)
from meshwell.features.rules import DEFERRED_CODE
from tests.features.samples import ROW, SPEC, encode_default_field


@pytest.mark.parametrize(
    ("name", "spellings"),
    [
        ("mcc", [742, '="0742"', "'0742", "0742", 742.0]),
        ("mcc", [5411, "5,411", "5,411.00", "5 411"]),
        ("hour", [9, "09", "09:00", "9 AM", "9:59:59 a.m.", "2026-03-01T09:15:00-05:00"]),
        ("hour", [21, "9 PM", "9pm", "21:15:00.123Z", "3/1/2026 9:15 PM", "01.03.2026 21:15"]),
        ("hour", [0, "12 AM", "00:30"]),
        ("hour", [12, "12:30 PM"]),
        ("merchant_country", ["US", "USA", 840, "840", "u.s.a.", "United States", '="840"']),
        ("merchant_country", ["AU", "AUS", "036", 36]),
        ("merchant_country", ["NO", "NOR", 578, "Norway", " no "]),
        ("merchant_country", ["NA", "NAM", 516]),
        ("merchant_country", ["GB", "UK", "GBR"]),
        ("amount", [12.5, "000000012.50", "12.50 DR"]),
        ("amount", [0, "000000000000", "$-", 0.5]),
        ("amount", [-0.5, -5_000, "12.00 CR", "(12.00)"]),
        ("merchant_id", ["m-7", "'M-7", '="M-7"']),
    ],
)
def test_spellings_share_a_parameter_that_is_not_the_missing_one(name, spellings):
    missing_index, *indexes = encode_default_field(name, [None, *spellings])
    assert len(set(indexes)) == 1 and missing_index not in indexes


@pytest.mark.parametrize("name", BENCHMARK_FEATURES.column_names)
def test_markers_for_a_missing_value(name):
    markers = [None, "", "NULL", "N/A", "None", "<NA>", "(blank)", "?", "-", "Unknown", '=""']
    assert len(set(encode_default_field(name, markers))) == 1


@pytest.mark.parametrize(
    ("name", "values", "reason"),
    [
        (
            "hour",
            [0.385, "0.385", 24, -1, 9.5, "0900", "13 PM", "2026-03-01", "9-10"],
            "whole hour",
        ),
        ("mcc", [-1, 10_000, "grocery", 54.11], "range, 0 to 9999"),
        ("mcc", ["5,000"], "ambiguous"),
        ("merchant_country", ["XY", "U", 1_000, -1, 8.4, "yes", True], "ISO 3166"),
        ("amount", ["000000001250", "-0001250", "0001250+", "01250 CR"], "implied decimals"),
        ("distance_km", [-1, -999], "outside the declared range"),
        ("merchant_id", ["1,23457E+14", "1.23457E14", "########", "#SPILL!", 1e17], "as text"),
    ],
)
def test_value_outside_the_declaration_is_refused(name, values, reason):
    for value in values:
        with pytest.raises(InvalidValueError, match=reason):
            encode_default_field(name, [value])


def test_refund_shares_no_parameter_with_a_purchase():
    rows = [dict.fromkeys(BENCHMARK_FEATURES.column_names, 1) | {"amount": x} for x in (-9, 0.5)]
    refund, purchase = RowEncoder(BENCHMARK_FEATURES).encode_rows(rows, kind=None).indexes
    names = BENCHMARK_FEATURES.field_names
    assert [names[i] for i in (refund != purchase).nonzero()[0]] == ["amount", "mcc*amount"]


def test_major_countries_and_small_integers_have_distinct_parameters():
    indexes = encode_default_field("merchant_country", list(range(1_000)))
    assert len(set(indexes[:60])) == 60
    for index in encode_default_field("merchant_country", ["US", "CA", "MX", "GB", "CN", "NG"]):
        assert indexes.count(index) == 1


def test_country_table_has_every_two_letter_code():
    rule = create_column_rules(BENCHMARK_FEATURES, None)["merchant_country"]
    pairs = [a + b for a in string.ascii_uppercase for b in string.ascii_uppercase]
    assert (rule.convert_plain_values(pairs) != DEFERRED_CODE).sum() == 249 + len(["UK", "XK"])


def test_code_list_gives_each_entry_a_parameter(tmp_path):
    field = Field(("mode",), codes=(("chip", "05"), "none", 90))
    path = tmp_path / "features.toml"
    path.write_text(format_feature_spec(FeatureSpec("label", (field,), version=2)))
    encoder = RowEncoder(load_feature_spec(path))
    batch = encoder.encode_columns({"mode": ["CHIP", 5, "None", "90", None, "?"]}, kind=None)
    assert batch.indexes[:, 1].tolist() == [1, 1, 2, 3, 4, 4]
    with pytest.raises(InvalidValueError, match="'mode': expected one of the codes"):
        encoder.encode_columns({"mode": ["swipe"]}, kind=None)


def test_version_1_keeps_categories_that_version_2_calls_missing():
    rows = [ROW | {"merchant_id": value} for value in (None, "unknown", "NA", "-")]
    for version, expected_count in ((1, 4), (2, 1)):
        indexes = RowEncoder(replace(SPEC, version=version)).encode_rows(rows).indexes
        assert len(set(indexes[:, 3])) == expected_count


def test_default_mapping_does_not_change():
    """Members on different releases must agree, so these values are part of the protocol."""
    row = dict.fromkeys(BENCHMARK_FEATURES.column_names, 7) | ROW | {"merchant_country": "IS"}
    assert RowEncoder(BENCHMARK_FEATURES).encode_rows([row]).indexes.tolist() == [
        [0, 6, 22, 32, 50, 61, 86, 119, 131, 144, 177, 201, 366, 506, 1293, 4439, 10584]
    ]
    assert BENCHMARK_FEATURES.compute_hash().startswith("5a96db40b042bf8b")
    assert BENCHMARK_FEATURES.parameter_count == 20_000
