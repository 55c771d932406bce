"""Two values never share a parameter of a small field without a message."""

import json
import random
import string

import pytest

from meshwell.features import BENCHMARK_FEATURES, DEFAULT_FEATURES, InvalidInputError, RowEncoder
from meshwell.features.collisions import CollisionTracker
from meshwell.features.standard_codes import REGIONS, read_countries
from meshwell.importer import ReadOptions, open_file_reader, read_file
from meshwell.importer.profile import profile_file
from tests.features import twin
from tests.features.samples import create_body, format_csv, run_to_completion
from tests.features.test_spec import CODE_LISTS

SMALL_NAMES = "entry_mode card_product cvv_result avs_result device_type merchant_region"
VISA_PRODUCT_IDS = "A B C D F G G1 G3 G4 G5 I I1 J3 K K1 L N N1 P Q S S1 S2 U V"
LONG_ENTRY_MODES = (
    "01",
    "02",
    "03",
    "05",
    "07",
    "09",
    "10",
    "79",
    "80",
    "81",
    "82",
    "90",
    "91",
    "95",
)
DISTINCT_VALUES = [
    *CODE_LISTS,
    ("avs_result", ["match", "mismatch", "partial", "zip", "address", "unavailable"]),
    ("cvv_result", ["match", "mismatch", "not processed", True, False]),
    ("entry_mode", ["ecommerce", "atm", "chip", "swipe", "contactless", "moto", "fallback"]),
    *((name, string.ascii_uppercase) for name in SMALL_NAMES.split()[:4]),
    *((name, ["valid", "invalid", "declined", 0, 1, 2, 3]) for name in SMALL_NAMES.split()[2:4]),
    ("card_product", VISA_PRODUCT_IDS.split()),
    ("merchant_region", [entry[0] for entry in REGIONS] + list(range(100))),
    ("merchant_country", [names[0] for _, names in read_countries()]),
]


def create_rows(spec, name, values):
    return [dict.fromkeys(spec.column_names) | {name: value, "is_fraud": 0} for value in values]


def encode_values(spec, name, values, body_format="rows", tracker=None):
    encoder = RowEncoder(spec, tracker)
    steps = encoder.encode_body(*create_body(create_rows(spec, name, values), body_format))
    return run_to_completion(steps).view_indexes()[:, spec.field_names.index(name)].tolist()


def test_specification_of_existing_alliances_and_the_benchmark_is_unchanged():
    assert (
        BENCHMARK_FEATURES.compute_hash()
        == "5a96db40b042bf8b06405c7aac94a176a444a8dc6340358cd7b691c935d73cc6"
    )
    assert DEFAULT_FEATURES.parameter_count == BENCHMARK_FEATURES.parameter_count == 20_000


@pytest.mark.parametrize(("name", "values"), DISTINCT_VALUES)
def test_usual_codes_have_distinct_parameters_in_a_new_alliance(name, values):
    assert len(set(encode_values(DEFAULT_FEATURES, name, [None, *values]))) == len(values) + 1


@pytest.mark.parametrize("filler", ["", "0"], ids=["three digits", "four digits"])
def test_entry_modes_with_a_pin_digit_share_no_parameter_with_another_mode(filler):
    modes_by_index = {}
    for mode in LONG_ENTRY_MODES:
        values = [f"{mode}{digit}{filler}" for digit in "01238"]
        for index in encode_values(DEFAULT_FEATURES, "entry_mode", values):
            assert modes_by_index.setdefault(index, mode) == mode


@pytest.mark.parametrize("body_format", ["rows", "columns", "csv"])
@pytest.mark.parametrize("mode", range(1, 10))
def test_entry_mode_with_a_leading_zero_is_its_first_two_digits(mode, body_format):
    values = [10 * mode, mode, *(f"0{mode}{x}" for x in ("", 0, 1, 2, "00", 10, "0 "))]
    other, *indexes = encode_values(DEFAULT_FEATURES, "entry_mode", values, body_format)
    assert len(set(indexes)) == 1
    assert (other in indexes) == (5 <= mode <= 7)  # The modes 50, 60 and 70 do not exist.


def test_file_keeps_the_leading_zero_of_an_entry_mode(tmp_path):
    rows = create_rows(DEFAULT_FEATURES, "entry_mode", ["010", "10", "090", "90"])
    (path := tmp_path / "rows.csv").write_text(format_csv(rows))
    indexes = read_file(path, DEFAULT_FEATURES, ReadOptions()).batch.indexes
    expected = encode_values(DEFAULT_FEATURES, "entry_mode", [1, 10, 9, 90])
    assert indexes[:, DEFAULT_FEATURES.field_names.index("entry_mode")].tolist() == expected


@pytest.mark.parametrize(
    ("name", "spellings"),
    [
        ("entry_mode", ["05", 5, 5.0, "Chip", "EMV"]),
        ("entry_mode", ["ecommerce", "E-Commerce", "e_commerce", "online", "81"]),
        ("entry_mode", ["chip", "050", "051", "052", "0510"]),
        ("entry_mode", ["online", "810", "812", "8120"]),
        ("cvv_result", ["N", "incorrect", "does_not_match"]),
        ("avs_result", ["N", "mismatch", "NO_MATCH", "no match"]),
        ("merchant_region", ["NY", "us-ny", "New York"]),
        ("merchant_country", ["NO", "Norway", "NOR", 578]),
        ("mcc", ["0742", 742]),
    ],
)
def test_spellings_of_one_code_have_one_parameter_and_no_message(name, spellings):
    tracker = CollisionTracker(DEFAULT_FEATURES)
    assert len(set(encode_values(DEFAULT_FEATURES, name, spellings, tracker=tracker))) == 1
    assert list(tracker.describe_collisions()) == []


@pytest.mark.parametrize(
    ("name", "value"), [("mcc", "food"), ("mcc", 10_000), ("merchant_country", "XY")]
)
def test_range_and_format_still_refuse_values_beside_codes(name, value):
    with pytest.raises(InvalidInputError, match=name):
        encode_values(DEFAULT_FEATURES, name, [value])


def draw_values(name, rng):
    """Return different values, none of which is another spelling of a standard code."""
    if name in ("mcc", "merchant_country"):
        return rng.sample(range(3_000 if name == "mcc" else 1_000), rng.randrange(2, 40))
    words = [f"code {rng.random()}" for _ in range(9)] + list(string.ascii_uppercase)
    field = DEFAULT_FEATURES.fields[DEFAULT_FEATURES.field_names.index(name)]
    other_spellings = {code for x in field.codes if isinstance(x, tuple) for code in x[1:]}
    numbers = [number for number in range(2_000) if number not in other_spellings]
    return rng.sample([*words, *numbers, 0.5, 2**70][:: rng.choice([1, 50])], 9)


@pytest.mark.parametrize("spec", [DEFAULT_FEATURES, BENCHMARK_FEATURES], ids=["new", "existing"])
@pytest.mark.parametrize("name", [*SMALL_NAMES.split(), "mcc", "merchant_country"])
def test_message_appears_exactly_if_two_values_collide(spec, name):
    rng = random.Random(name)
    for body_format in ("rows", "columns", "csv") * 5:
        values, tracker = draw_values(name, rng), CollisionTracker(spec)
        indexes = encode_values(spec, name, values[:1] * 2, body_format, tracker)[:1]
        indexes += encode_values(spec, name, values[1:], body_format, tracker)
        expected_rows = [twin.encode_row(spec, row) for row in create_rows(spec, name, values)]
        assert indexes == [row[spec.field_names.index(name)] for row in expected_rows]
        messages = list(tracker.describe_collisions())
        assert [repr(name) in x for x in messages] == [True] * (len(set(indexes)) < len(values))


def test_learner_names_standard_codes_and_no_other_text():
    tracker, names = CollisionTracker(BENCHMARK_FEATURES), [f"Person {i}" for i in range(99)]
    encode_values(BENCHMARK_FEATURES, "avs_result", ["match", "mismatch"], tracker=tracker)
    encode_values(BENCHMARK_FEATURES, "device_type", names, tracker=tracker)
    encode_values(BENCHMARK_FEATURES, "card_product", range(10**7, 10**7 + 99), tracker=tracker)
    text = " ".join(tracker.describe_collisions())
    assert "'match' and 'mismatch'" in text and "device_type" in text and "card_product" in text
    assert "Person" not in text and "10000" not in text
    assert text.count("`meshwell data check` can name") == 2  # once per column


def test_check_names_values_that_collide_in_different_chunks(tmp_path):
    values = [f"kind {index}" for index in range(40)]
    indexes = encode_values(BENCHMARK_FEATURES, "card_product", values)
    other_value = values[indexes.index(indexes[0], 1)]
    rows = create_rows(BENCHMARK_FEATURES, "card_product", [values[0]] * 30_000 + [other_value])
    (path := tmp_path / "rows.csv").write_text(format_csv([x | {"memo": "x" * 99} for x in rows]))
    with open_file_reader(path, BENCHMARK_FEATURES, ReadOptions()) as reader:
        assert len(reader.head.cells) < 30_000
        notes = profile_file(reader).notes
    assert f"'kind 0' and '{other_value}'" in json.dumps(notes)
