"""The feature specification and its file."""

import string
from contextlib import suppress

import pytest
from msgspec.structs import replace

from meshwell.features import (
    BENCHMARK_FEATURES,
    DEFAULT_FEATURES,
    DecimalMark,
    FeatureSpecError,
    Field,
    create_column_rules,
    format_feature_spec,
    load_feature_spec,
)
from tests.features.samples import SPEC, encode_default_field

CODE_LISTS = [
    ("hour", range(24)),
    ("entry_mode", range(32)),
    ("entry_mode", ["00", "01", "02", "05", "07", "10", "80", "81", "90", "91", "95"]),
    ("entry_mode", ["chip", "contactless", "swipe", "manual", "ecommerce", "recurring"]),
    ("entry_mode", ["chip", "contactless", "swipe", "keyed", "online"]),
    ("card_product", ["debit", "credit", "prepaid", "business"]),
    (
        "card_product",
        [
            "classic",
            "gold",
            "platinum",
            "signature",
            "infinite",
            "business",
            "corporate",
            "prepaid",
        ],
    ),
    ("cvv_result", "MNPSUX"),
    ("cvv_result", ["match", "no match", "not processed", "not provided"]),
    ("avs_result", "ABCDEFGIMNPRSUWXYZ"),
    ("device_type", ["mobile", "desktop", "tablet", "pos", "atm"]),
    ("device_type", ["ios", "android", "windows", "macos", "linux"]),
    ("mcc", [4121, 4829, 5311, 5411, 5541, 5542, 5732, 5812, 5814, 5816, 6011, 6051, 6540, 7995]),
]


@pytest.mark.parametrize(
    "field",
    [field for field in BENCHMARK_FEATURES.fields if not field.is_hashed],
    ids=lambda field: field.name,
)
def test_no_value_shares_the_default_parameter_of_a_missing_value(field):
    values = [*range(-2_000, 10_000), 1.5, 0.7, 1e300]
    if not field.edges:
        values += [
            f"{letter}-{number}" for letter in string.ascii_uppercase for number in range(99)
        ]
    rule = create_column_rules(BENCHMARK_FEATURES, None)[field.name]
    valid_values = []
    for value in values:
        with suppress(ValueError):
            rule.parse_value(value, DecimalMark.POINT)
            valid_values.append(value)
    missing_index, *indexes = encode_default_field(field.name, [None, *valid_values])
    assert missing_index not in indexes
    assert len(set(indexes)) == field.parameter_count - 1


@pytest.mark.parametrize(("name", "values"), CODE_LISTS)
def test_usual_codes_have_distinct_default_parameters(name, values):
    assert len(set(encode_default_field(name, list(values)))) == len(values)


@pytest.mark.parametrize("spec", [SPEC, BENCHMARK_FEATURES, DEFAULT_FEATURES])
def test_file_round_trip(spec, tmp_path):
    path = tmp_path / "features.toml"
    path.write_text(format_feature_spec(spec))
    assert load_feature_spec(path) == spec
    assert load_feature_spec(path).compute_hash() == spec.compute_hash()


def test_hash_changes_with_the_mapping():
    variants = [
        SPEC,
        replace(SPEC, label_column="label"),
        replace(SPEC, version=2),
        *(
            replace(SPEC, version=2, fields=(*SPEC.fields[:-1], Field(("device",), **options)))
            for options in (
                {"size": 3},
                {"size": 3, "range": (0, 1)},
                {"size": 3, "format": "hour"},
                {"codes": ("a", "b")},
                {"codes": ("b", "a")},
                {"codes": ("b", "a"), "size": 4},
            )
        ),
        replace(SPEC, fields=SPEC.fields[::-1]),
        replace(SPEC, fields=(*SPEC.fields[:-1], Field(("device",), 16))),
        replace(SPEC, fields=(*SPEC.fields[:-1], Field(("device",), 17))),
        replace(SPEC, fields=(Field(("amount",), edges=(0, 1, 2, 3, 4, 5)), *SPEC.fields[1:])),
    ]
    assert len({spec.compute_hash() for spec in variants}) == len(variants)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ("", "expected 1 to"),
        ('{columns = ["a"]}', "needs edges, or a size"),
        ('{columns = ["a"], size = 2018}', "multiple of 1009"),
        ('{columns = ["a"], size = 65536}', "limit is 65536"),
        ('{columns = ["a"], edges = [2, 1]}', "increasing"),
        ('{columns = ["a"], edges = [nan]}', "finite"),
        ('{columns = ["a"], edges = [1], size = 9}', "must be 2 or 3"),
        ('{columns = ["a", "b"], edges = [1]}', "cross"),
        ('{columns = ["a"], size = 4}, {columns = ["A"], size = 4}', "used twice"),
        ('{columns = ["a", "label"], size = 4}', "'label' is empty or used twice"),
        ('{columns = ["a\\n"], size = 4}', "control character"),
        ('{columns = ["a"], edges = [1], has_missing_parameter = true}', "one categorical"),
        ('{columns = ["a"], codes = [1, ["x", "01"]]}', "'01' of 'a' is used twice"),
        ('{columns = ["a"], codes = ["n/a"]}', "marks a missing value"),
        ('{columns = ["a"], codes = [1], size = 2}', "must be at least 3"),
        ('{columns = ["a"], codes = [7], size = 5, range = [0, 5]}', "integers from 0 to 5"),
        ('{columns = ["a"], codes = ["US"], size = 5, format = "country"}', "must be integers"),
        ('{columns = ["a"], codes = [1], size = 30, format = "hour"}', "only one of"),
        ('{columns = ["a"], codes = [1], edges = [5]}', "only one of"),
        ('{columns = ["a"], size = 4, range = [2, 1]}', "finite and increasing"),
        ('{columns = ["a"], size = 4, format = "amount"}', "needs edges"),
        ('{columns = ["a", "b"], size = 4, format = "hour"}', "cross"),
        ('{columns = ["a"], sizes = 4}', "unknown field `sizes`"),
    ],
)
def test_invalid_file_names_the_cause(fields, message, tmp_path):
    path = tmp_path / "features.toml"
    path.write_text(f'label_column = "label"\nfields = [{fields}]')
    with pytest.raises(FeatureSpecError, match=message):
        load_feature_spec(path)


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig"])
def test_file_without_a_version_has_version_2(encoding, tmp_path):
    path = tmp_path / "features.toml"
    text = 'label_column = "label"\nfields = [{columns = ["a"], codes = [1, 2]}]'
    path.write_text(text, encoding)
    assert load_feature_spec(path).version == 2
    path.write_text(f"version = 1\n{text}", encoding)
    with pytest.raises(FeatureSpecError, match="need `version = 2`"):
        load_feature_spec(path)
