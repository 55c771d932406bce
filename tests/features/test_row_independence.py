"""A row's result depends neither on its batch, nor on the format or the spelling of its id."""

import json
import random
import uuid

import numpy as np
import pytest

from meshwell.features import DEFAULT_FEATURES, InvalidInputError, RowEncoder, RowKind
from tests.features.samples import ENCODER, ROW, create_body, encode_body, hash_transaction_ids
from tests.features.twin import compute_fnv, mix_code

FEATURES = {"amount": 12.5, "mcc": 5411, "merchant_id": "Corner Shop", "device": "pos"}
TIMED_ROW = FEATURES | {"transaction_id": "t1", "event_time": 1.8e9}
ROWS_BY_KIND = {
    None: FEATURES,
    RowKind.LABELLED: TIMED_ROW | {"is_fraud": 1},
    RowKind.TRANSACTIONS: TIMED_ROW,
    RowKind.FRAUD_REPORTS: TIMED_ROW | {"reported_at": 1.8e9},
}
ALL_FORMATS = ("objects", "rows", "columns", "csv")


def encode_last_row(rows, kind, body_format):
    """Return the indexes, or None for a refusal."""
    try:
        if body_format == "objects":
            batch = ENCODER.encode_rows(rows, kind)
        else:
            batch = encode_body(*create_body(rows, body_format), kind=kind)
    except InvalidInputError:
        return None
    assert batch.row_count == len(rows)
    return tuple(batch.indexes[-1])


@pytest.mark.parametrize("kind", ROWS_BY_KIND)
def test_row_with_absent_keys_has_one_result_in_any_batch(kind):
    rng, full_row, outcomes = random.Random(0), ROWS_BY_KIND[kind], set()
    for _ in range(300):
        row = {
            name.title() if rng.random() < 0.05 else name: None if rng.random() < 0.1 else value
            for name, value in full_row.items()
            if rng.random() < 0.8
        }
        (result,) = {
            encode_last_row(rows, kind, body_format)
            for rows in ([row], [full_row, row])
            for body_format in ("objects", "rows")
        }
        if result is not None:
            assert result == encode_last_row([dict.fromkeys(full_row) | row], kind, "columns")
        outcomes.add(result is None)
    assert outcomes == {False, True}


@pytest.mark.parametrize("kind", ROWS_BY_KIND)
@pytest.mark.parametrize("name", FEATURES)
def test_absent_feature_is_missing(kind, name):
    row = ROWS_BY_KIND[kind] | {name: None, "is_retracted": None}  # an unused key
    expected = encode_last_row([row], kind, "csv")
    del row[name]
    assert encode_last_row([row], kind, "rows") == expected is not None


@pytest.mark.parametrize("key", ["merchantId", "MERCHANT_ID", "Merchant ID"])
def test_misspelled_key_is_refused_beside_a_complete_row(key):
    row = {key if name == "merchant_id" else name: value for name, value in ROW.items()}
    with pytest.raises(InvalidInputError, match=r"row 2: .*absent: 'merchant_id'"):
        encode_body(json.dumps([ROW, row]))


@pytest.mark.parametrize("body_format", ALL_FORMATS)
@pytest.mark.parametrize("value", [None, "", "N/A"])
@pytest.mark.parametrize("names", [["transaction_id"], ["reported_at"]])
def test_report_without_a_required_value_is_refused(body_format, names, value):
    report = ROWS_BY_KIND[RowKind.FRAUD_REPORTS]
    rows = [report, report | dict.fromkeys(names, value)]
    assert encode_last_row(rows, RowKind.FRAUD_REPORTS, body_format) is None


@pytest.mark.parametrize("merchant", [None, "-", "Total", "Corner Shop"])
def test_every_csv_row_gets_a_score(merchant):
    row = dict.fromkeys(FEATURES) | {"merchant_id": merchant}
    for rows in ([row], [row, FEATURES], [FEATURES, row, FEATURES]):
        batch = encode_body(*create_body(rows, "csv"), kind=None)
        assert batch.indexes.tolist() == ENCODER.encode_rows(rows, None).indexes.tolist()


@pytest.mark.parametrize(
    "alphabet", ["0123456789", "0000000001", "0123456789e", "0123456789abcdef"]
)
def test_spellings_of_any_uuid_have_one_hash(alphabet):
    rng = random.Random(0)
    values = {
        uuid.UUID("".join(rng.choices(alphabet, k=rng.randint(1, 32))).zfill(32))
        for _ in range(300)
    }
    id_hashes = set()
    for value in values:
        spellings = [value, str(value), value.hex, value.hex.upper(), f"{{{value}}}".upper()]
        (id_hash,) = set(hash_transaction_ids(spellings).tolist())
        id_hashes.add(id_hash)
    assert len(id_hashes) == len(values)


def test_upper_and_lower_case_of_any_alphabet_have_one_hash():
    rng, alphabet = random.Random(0), "txz7-üéßñçжяλςω\u0131\u0390"
    for _ in range(1_000):
        text = "".join(rng.choices(alphabet, k=6))
        assert len(set(hash_transaction_ids([text, text.upper(), text.upper().lower()]))) == 1
    assert len(set(hash_transaction_ids(["üxy", "ÜXy", "üXY"]))) == 3


@pytest.mark.parametrize(
    ("text", "hashed_text"),
    [
        ("ZÜRICH-17", "zÜrich-17"),
        ("Zürich-17", "Zürich-17"),
        ("注文-a17", "注文-a17"),
    ],
)
def test_id_keeps_the_hash_that_0_4_0_stored(text, hashed_text):
    (expected,) = hash_transaction_ids([text]).tolist()
    assert mix_code(compute_fnv(hashed_text.encode())) == expected


def test_rounded_float32_category_is_refused_in_a_row():
    with pytest.raises(InvalidInputError, match=r"'merchant_id'.*float32"):
        ENCODER.encode_rows([ROW | {"merchant_id": np.float32(123_456_789)}])


def test_row_with_a_time_is_not_scored_without_its_hour():
    encoder = RowEncoder(DEFAULT_FEATURES, unused_keys=["note"])
    row = {"amount": 12.5, "event_time": "2026-03-01T02:15:00Z"}
    rows = [row | {"hour": 2}, row | {"hour": None}, {"amount": 12.5, "note": "unused"}, row]
    with pytest.raises(InvalidInputError, match=r"row 4: .*absent: 'hour'$"):
        encoder.encode_rows(rows, None)
    with pytest.raises(InvalidInputError, match=r"row 4: .*absent: 'hour'$"):
        list(encoder.encode_body(json.dumps(rows).encode(), "application/json", kind=None))


@pytest.mark.parametrize("kind", [None, RowKind.LABELLED])
@pytest.mark.parametrize(("name", "key"), [("amount", "amt"), ("mcc", "category"), ("mcc", "v7")])
def test_feature_under_another_key_is_refused_until_the_key_is_declared(name, key, kind):
    row = {key if other_name == name else other_name: value for other_name, value in ROW.items()}
    rows = [ROW | {key: 1}, row | {name: None}, row]
    body = json.dumps(rows).encode()
    message = f"row 3: it has the unknown key '{key}'.*unused_keys.*absent: '{name}'$"
    with pytest.raises(InvalidInputError, match=message):
        ENCODER.encode_rows(rows, kind)
    with pytest.raises(InvalidInputError, match=message):
        list(ENCODER.encode_body(body, "application/json", kind))
    encoder = RowEncoder(ENCODER.spec, unused_keys=[key])
    _, null_indexes, omitted_indexes = encoder.encode_rows(rows, kind).indexes.tolist()
    assert null_indexes == omitted_indexes
    list(encoder.encode_body(body, "application/json", kind))
