"""The one-pass encoders either decline a body or agree with the general encoder."""

import json
import random
from unittest.mock import patch

import pytest

from meshwell.features import InvalidInputError, RowEncoder, RowKind, csv_body, run_to_completion
from meshwell.features.values import ValueEncoder
from tests.features.samples import ENCODER, SPEC, assert_batch_matches, format_csv, generate_rows

VALUES = [
    *"0 1 -0 -1 7 5411 1.5 1.0 -0.0 0.1 1e2 1E-2 2e+3 1e999 1e-999 true false null NaN".split(),  # noqa: SIM905
    *"01 1. .5 - +1 1e 0x1 tru nul [] {} [1] 1.4999999999999999999 99.99999999999999".split(),  # noqa: SIM905
    *(str(sign * 10**power + 1) for sign in (1, -1) for power in (14, 15, 16, 17, 18, 19, 70)),
    *map(json.dumps, ["", " ", "5411", "05411", "1.50", "1,5", "1.", "-", "Shop", "a b", "a  b"]),
    *map(json.dumps, ["a ", " a", "a.", "n/a", "NULL", "true", "1e5", 'a"b', "é", "a" * 1025]),
    *"1234567 12345678 0000001 00.5 0.0000001 9999999.9999999 1.12345678 1.5e1 1.5E1 1E1".split(),  # noqa: SIM905
    '"é"',
    '"\x7f"',
    '"a\tb"',
]


CELLS = [
    *VALUES,
    "",
    "",
    "$5",
    "$",
    "5$",
    "FALSE",
    "True",
    "no",
    "mcc",
    '"1,234"',
    '"1,234.5"',
    '"1',
    "a,b",
]


def draw_number(rng, has_long_form=True):
    digit_counts = [None, None, 2, *[11, 15] * has_long_form]
    return str(round(rng.uniform(-5, 3000), rng.choice(digit_counts)))


def create_csv(rng):
    names = ["amount", "mcc", "Merchant ID", "is_fraud", "device", "unused"]
    names = [name for name in names if rng.random() < 0.95]
    names += rng.sample(["MCC", "", "7", '"a', "a;b", "a\rb", "é"], rng.random() < 0.1)
    rng.shuffle(names)

    def draw_cell(name):
        if rng.random() < 0.1:
            return rng.choice(CELLS)
        return rng.choice("01") if name == "is_fraud" else draw_number(rng, name == "amount")

    rows = [names, *(list(map(draw_cell, names)) for _ in range(rng.randrange(4)))]
    if rng.random() < 0.2:
        rows.insert(rng.randrange(len(rows) + 1), rng.choice([names, [""] * len(names), []]))
    line_end = rng.choice(["\n", "\r\n"] * 5 + ["\r"])
    text = line_end.join(map(rng.choice(",,,,,,;\t").join, rows)) + rng.choice(["", line_end])
    return text.encode(rng.choice(["utf-8", "utf-8-sig"]))


def create_document(rng):
    names = ["amount", "mcc", "merchant_id", "is_fraud", "device", "unused"]
    rng.shuffle(names)
    names = [name for name in names if rng.random() < 0.95] + names[: rng.random() < 0.05]
    space = rng.choice(["", " ", "\r\n\t"])

    def draw_value(name):
        if rng.random() < 0.15:
            return rng.choice(VALUES)
        if name == "is_fraud":
            return rng.choice("01")
        return draw_number(rng)

    def join_items(items, brackets):
        return f"{brackets[0]}{space}{f'{space},{space}'.join(items)}{space}{brackets[1]}"

    def format_object(create_value):
        return join_items((f'"{name}"{space}:{space}{create_value(name)}' for name in names), "{}")

    rows = range(rng.randrange(4))
    if rng.random() < 0.5:
        return join_items((format_object(draw_value) for _ in rows), "[]").encode()
    return format_object(lambda name: join_items((draw_value(name) for _ in rows), "[]")).encode()


def mutate_document(rng, body):
    start = rng.randrange(len(body) + 1)
    inserted = rng.choice([b"", bytes([rng.choice(b'\0\xff"\\,:[]{}-.e0 a\r\n')])])
    return body[:start] + inserted + body[start + rng.choice([0, 1, 1, 8, len(body)]) :]


@pytest.mark.parametrize("with_labels", [True, False])
@pytest.mark.parametrize(
    ("create_body", "content_type"),
    [(create_document, "application/json"), (create_csv, "text/csv")],
)
def test_plain_bodies_agree_with_the_general_encoder(create_body, content_type, with_labels):
    rng, general_encoder = random.Random(5), RowEncoder(SPEC)
    bodies = [create_body(rng) for _ in range(40_000)]
    bodies[::2] = [mutate_document(rng, body) for body in bodies[::2]]
    batches = {body: ENCODER.encode_plain_body(body, content_type, with_labels) for body in bodies}
    plain_batches = {body: batch for body, batch in batches.items() if batch is not None}
    assert len(plain_batches) > 3_000
    with patch.object(ValueEncoder, "encode_plain_body", return_value=None):
        for body, batch in plain_batches.items():
            try:
                steps = general_encoder.encode_body(
                    body, content_type, RowKind.LABELLED if with_labels else None
                )
                expected = run_to_completion(steps)
            except InvalidInputError as error:
                pytest.fail(f"{body!r} was accepted, but is invalid: {error}")
            assert batch.indexes.tolist() == expected.indexes.tolist(), body
            assert batch.labels.tolist() == expected.labels.tolist(), body


@pytest.mark.parametrize("last_merchant", ["Shop", "Café", "a\nb"])
def test_csv_chunks_combine_whether_or_not_the_last_is_plain(last_merchant):
    rows = [{**row, "merchant_id": row["id"]} for row in generate_rows(200)]
    rows[-1]["merchant_id"] = last_merchant
    with (
        patch.object(csv_body, "PLAIN_CHUNK_BYTES", 500),
        patch.object(csv_body, "_encode_lines", wraps=csv_body._encode_lines) as encode_lines,
    ):
        batch = run_to_completion(ENCODER.encode_body(format_csv(rows).encode(), "text/csv"))
    assert_batch_matches(batch, rows)
    assert encode_lines.called == (last_merchant != "Shop")


@pytest.mark.parametrize("column", ["mcc", "is_fraud"])
def test_runs_of_single_digits_agree_for_every_byte_at_every_position(column):
    columns = {"amount": [1] * 10, "mcc": list(range(10)), "merchant_id": [7] * 10}
    columns["is_fraud"] = [0, 1] * 5
    body = json.dumps(columns, separators=(",", ":")).encode()
    assert ENCODER.encode_plain_body(body, "application/json").row_count == 10
    start = body.index(b"[", body.index(column.encode())) + 1
    for position in range(start, start + 19):
        for byte in range(256):
            changed = body[:position] + bytes([byte]) + body[position + 1 :]
            if batch := ENCODER.encode_plain_body(changed, "application/json"):
                expected = ENCODER.encode_columns(json.loads(changed))
                assert batch.indexes.tolist() == expected.indexes.tolist()
                assert batch.labels.tolist() == expected.labels.tolist()
