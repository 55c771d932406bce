"""A cardholder's identity is neither a feature nor part of a message."""

import random
import re

import pytest

from meshwell.features import (
    BENCHMARK_FEATURES,
    InvalidInputError,
    find_cardholder_columns,
    format_value,
)
from tests.features.samples import ROW, create_body, encode_body

# Numbers that the card networks publish for tests.
CARD_NUMBERS = ["4111111111111111", "5555 5555 5555 4444", "3782-822463-10005", 6011111111111117]
IDENTIFYING_NAMES = """
    cc_num acct_num CUSTOMER_ID card_id cardNumber card_token card1 Card# PAN masked_pan User SSN
    member_ssn accountnumber card_number_hash card_last4 first last name FirstName cardholder_name
    street billing_address addr1 dob date_of_birth email phone_number ip_address device_id lat long
    home_zip nameOrig iban
"""
OTHER_NAMES = """
    TERMINAL_ID merchant merchant_name merch_lat merchant_street card_acceptor_id card_type company
    card_present card_bin account_type customer_age email_domain ip_country address_match category
    device
    is_first_purchase days_since_last_txn seconds_since_last time_span store_number is_phone_order
"""


def test_names_that_identify_a_cardholder():
    samples = dict.fromkeys((IDENTIFYING_NAMES + OTHER_NAMES).split(), ())
    assert list(find_cardholder_columns(samples)) == IDENTIFYING_NAMES.split()


@pytest.mark.parametrize(
    ("values", "reason"),
    [
        ([*CARD_NUMBERS, None, ""], "card numbers"),
        (["411111******1111", "XXXX-XXXX-XXXX-4444"], "masked card numbers"),
        (["000-12-3456", "000-65-4321"], "Social Security"),
        (["a@example.com", "b@example.org"], "email"),
        (["192.0.2.1", "192.0.2.2"], "IP addresses"),
    ],
)
def test_values_that_identify_a_cardholder(values, reason):
    assert f"its values are {reason}" in find_cardholder_columns({"reference": values})["reference"]


@pytest.mark.parametrize("row_count", [1, 3, 1_000])
def test_long_merchant_ids_are_not_card_numbers(row_count):
    rng = random.Random(0)
    for _ in range(30):
        ids = [rng.randrange(4 * 10**14, 5 * 10**14) for _ in range(row_count)]
        samples = dict.fromkeys(BENCHMARK_FEATURES.column_names, ()) | {"merchant_id": ids}
        assert find_cardholder_columns(samples) == {}


@pytest.mark.parametrize("secret", [*CARD_NUMBERS, "000-12-3456", "000123456", 4111111111111111.0])
def test_no_message_has_a_card_number_or_ssn(secret):
    values = [secret, f"card {secret}", f"{'x' * 50}{secret}", [secret], {str(secret): 1}]
    bodies = [
        *(create_body([ROW | {"is_fraud": x}], form) for x in values for form in ("rows", "csv")),
        (f"{secret},1", "text/csv"),
        (f"{','.join(ROW)}\n{secret}", "text/csv"),
        (f"{secret}", "application/json"),
        (f'["{secret}"]', "application/json"),
    ]
    for body in bodies:
        with pytest.raises(InvalidInputError) as caught:
            encode_body(*body)
        assert not re.search(r"\d{3}", str(caught.value))


@pytest.mark.parametrize("value", ["2026-03-01 09:15:00", "$1,234,567.50", 12345678, "0742"])
def test_ordinary_values_are_shown(value):
    assert format_value(value) == repr(value)
