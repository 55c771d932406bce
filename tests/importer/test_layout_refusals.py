"""A layout that would change the meaning of values is refused, even if rows may be rejected."""

from dataclasses import replace
from datetime import UTC
from itertools import permutations

import pytest

from meshwell.features import DEFAULT_FEATURES, FeatureSpec, Field, InvalidInputError
from meshwell.importer import ReadOptions, open_file_reader
from meshwell.importer.identity import read_anonymous_chunks
from tests.features.samples import ROW, SPEC, format_csv, format_json_lines, generate_rows
from tests.importer.test_time_spellings import FORMATS

AMOUNT_SPEC = FeatureSpec(
    "is_fraud", (Field(("amount",), edges=(10.0, 100.0), format="amount"),), version=2
)
AMOUNTS = [12.5, 80, 3, -20, 150, 7, 45]
OPTIONS = ReadOptions()


def count_valid_rows(path, spec=AMOUNT_SPEC, **options):
    with open_file_reader(path, spec, replace(OPTIONS, **options)) as reader:
        return sum(chunk.batch.row_count for chunk in reader.read_chunks())


@pytest.mark.parametrize("format_rows", FORMATS)
def test_purchases_as_negative_amounts_are_refused(format_rows, write_input):
    path = write_input(format_rows([{"amount": -x, "is_fraud": 0} for x in AMOUNTS]))
    with pytest.raises(InvalidInputError, match=r"6 of 7 amounts are negative.*--signed-amounts"):
        count_valid_rows(path)
    assert count_valid_rows(path, has_signed_amounts=True) == len(AMOUNTS)


@pytest.mark.parametrize("markers", [("D", "C"), ("Debit", "Credit"), ("DR", "CR"), ("+", "-")])
@pytest.mark.parametrize("format_rows", FORMATS)
def test_sign_in_its_own_column_is_refused(markers, format_rows, write_input):
    def write_rows(name, format_amount):
        rows = [{"amount": format_amount(x), name: markers[x < 0], "is_fraud": 0} for x in AMOUNTS]
        return write_input(format_rows(rows))

    with pytest.raises(InvalidInputError, match="'Type' marks a positive 'amount' as a credit"):
        count_valid_rows(write_rows("Type", abs))
    assert count_valid_rows(write_rows("Type", float), has_signed_amounts=True) == len(AMOUNTS)
    assert count_valid_rows(write_rows("Type", abs), ignored_columns=["type"]) == len(AMOUNTS)
    assert count_valid_rows(write_rows("Card Type", abs)) == len(AMOUNTS)


@pytest.mark.parametrize("spell_name", [str.upper, lambda name: name.replace("_", " ").title()])
def test_second_header_in_another_spelling_and_order_is_refused(spell_name, write_input):
    rows = generate_rows(4)
    for names in list(permutations(rows[0]))[::7]:
        other_rows = [{spell_name(name): row[name] for name in names} for row in rows]
        path = write_input(format_csv(rows) + format_csv(other_rows))
        if list(names) == list(rows[0]):
            assert count_valid_rows(path, SPEC) == 8
        else:
            with pytest.raises(InvalidInputError, match="line 6 is a second header"):
                count_valid_rows(path, SPEC)


@pytest.mark.parametrize(
    ("name", "codes"), [("state", "CCCPCCC"), ("rating", "ACDDCDA"), ("channel_code", "DDCDDCD")]
)
def test_other_codes_are_no_signs(name, codes, write_input):
    rows = [{"amount": 5, name: code, "is_fraud": 0} for code in codes]
    assert count_valid_rows(write_input(format_csv(rows))) == len(rows)


@pytest.mark.parametrize(("positive_count", "negative_count"), [(90, 10), (0, 2), (100_000, 1)])
def test_late_change_of_the_sign_convention_is_refused(write_input, positive_count, negative_count):
    purchase, refund = (f"{amount},0,{'x' * 100}\n" for amount in (12.5, -2.5))
    text = "amount,is_fraud,memo\n" + purchase * positive_count + refund * negative_count
    with pytest.raises(InvalidInputError, match=r"amounts are negative.*--signed-amounts"):
        count_valid_rows(write_input(text))
    row_count = positive_count + negative_count
    assert count_valid_rows(write_input(text), has_signed_amounts=True) == row_count
    assert count_valid_rows(write_input(text.replace("-2.5", "2.5 CR"))) == row_count


def test_negative_amount_of_an_invalid_row_does_not_refuse_the_others(write_input):
    assert count_valid_rows(write_input("amount,is_fraud\n5,0\n-$12.00,pending\n")) == 1


@pytest.mark.parametrize("row_count", [1, 3, 500])
def test_rows_that_are_shifted_into_an_empty_last_column_are_refused(write_input, row_count):
    path = write_input("is_fraud,amount,mcc,merchant_id,memo\n" + "0,2,50,5411,shop,\n" * row_count)
    with pytest.raises(InvalidInputError, match=r"6 cells.*header has 5.*--trailing-delimiters"):
        count_valid_rows(path, SPEC)
    assert count_valid_rows(path, SPEC, has_trailing_delimiters=True) == row_count


@pytest.mark.parametrize("complete_count", [0, 1, 100_000])
def test_json_line_with_a_feature_under_another_key_is_refused(write_input, complete_count):
    row = {"amt" if name == "amount" else name: value for name, value in ROW.items()}
    path = write_input(format_json_lines([ROW] * complete_count + [row]))
    message = f"line {complete_count + 1} has no 'amount', but has the unread keys 'amt'"
    with pytest.raises(InvalidInputError, match=f"{message}.*--ignore-column"):
        count_valid_rows(path, SPEC)
    assert count_valid_rows(path, SPEC, ignored_columns=["amt"]) == complete_count + 1
    path = write_input(format_json_lines([ROW, row | {"amount": None}]))
    assert count_valid_rows(path, SPEC) == 2


@pytest.mark.parametrize("second", range(10))  # One of these is a valid check digit.
def test_compact_timestamp_is_not_taken_for_a_card_number(write_input, second):
    spec = FeatureSpec(
        "is_fraud", tuple(x for x in DEFAULT_FEATURES.fields if x.name == "hour"), version=2
    )
    path = write_input(f"event_time,amount,is_fraud\n2026030109150{second},2.50,0\n")
    with open_file_reader(path, spec, ReadOptions(time_zone=UTC)) as reader:
        assert "hour" in reader.column_indexes
        assert sum(chunk.batch.row_count for chunk in read_anonymous_chunks(reader)) == 1
