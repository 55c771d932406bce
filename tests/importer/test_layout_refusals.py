"""A layout that would change the meaning of values is refused, even if rows may be rejected."""

from dataclasses import replace
from datetime import UTC
from itertools import permutations

import pytest

from meshwell.features import DEFAULT_FEATURES, FeatureSpec, Field, InvalidInputError
from meshwell.importer import ReadOptions, open_file_reader
from meshwell.importer.identity import read_anonymous_chunks
from tests.features.samples import SPEC, format_csv, generate_rows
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
    assert count_valid_rows(write_rows("Type", float)) == len(AMOUNTS)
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


def test_adjacent_refunds_are_told_from_a_change_of_the_sign_convention(write_input):
    purchase, refund = (f"{amount},0,{'x' * 100}\n" for amount in (12.5, -2.5))
    text = "amount,is_fraud,memo\n" + purchase * 500_000 + refund * 100_000
    assert count_valid_rows(write_input(text)) == 600_000
    with pytest.raises(InvalidInputError, match="amounts are negative"):
        count_valid_rows(write_input(text + refund * 100_000))


@pytest.mark.parametrize("second", range(10))  # One of these is a valid check digit.
def test_compact_timestamp_is_not_taken_for_a_card_number(write_input, second):
    spec = FeatureSpec(
        "is_fraud", tuple(x for x in DEFAULT_FEATURES.fields if x.name == "hour"), version=2
    )
    path = write_input(f"event_time,amount,is_fraud\n2026030109150{second},2.50,0\n")
    with open_file_reader(path, spec, ReadOptions(time_zone=UTC)) as reader:
        assert "hour" in reader.column_indexes
        assert sum(chunk.batch.row_count for chunk in read_anonymous_chunks(reader)) == 1
