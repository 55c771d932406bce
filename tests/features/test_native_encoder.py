"""Whatever the native encoder converts by itself, it converts as the rules do."""

import contextlib
import datetime
import random

import numpy as np
import pyarrow
import pytest
from msgspec.structs import replace

from meshwell.features import (
    BENCHMARK_FEATURES,
    DecimalMark,
    Field,
    InvalidInputError,
    Role,
    RowEncoder,
    RowKind,
    create_column_rules,
)
from meshwell.features.spelling import LABEL_WORDS, RESERVED_WORDS
from meshwell.importer import ReadOptions
from meshwell.importer.columns import ColumnConverter
from tests.features import twin
from tests.features.samples import SPEC, create_body, format_csv, generate_rows, run_to_completion

DECLARED_SPEC = replace(
    BENCHMARK_FEATURES,
    fields=(*BENCHMARK_FEATURES.fields, Field(("device",), codes=(("a", 1), "na", -1, "1.5"))),
)
FRAGMENTS = [*"0001159..,,-+ eE$aZ'=\"{}:#\t\0é", "000", "e+14", "CR", "am", "US", "Total"]
WORDS = [*RESERVED_WORDS, *LABEL_WORDS, "us", "usa", "namibia", "total", "a", "a.", "a  b"]


def draw_timestamp(rng):
    zone = datetime.timezone(datetime.timedelta(minutes=rng.randrange(-48, 48) * 15))
    text = datetime.datetime.fromtimestamp(rng.uniform(9e8, 4.2e9), zone).isoformat(
        rng.choice("T "), rng.choice(["seconds", "milliseconds", "microseconds"])
    )
    text = rng.choice([text, f"{text[:-6]}Z", f"{text[:-6]}987Z", f"{text[:5]}02-29{text[10:]}"])
    zones = ("+00", "-0530", " +01:00", " -0800", " UTC", "UTC", " Z", "  Z", "+1", "+01:", " ")
    text = rng.choice([text, text[:19] + rng.choice(zones)])
    index = rng.randrange(2 * len(text))
    return text[:index] + rng.choice("0369:") * (index < len(text)) + text[index + 1 :]


def draw_amount(rng):
    """Return a formatted amount, of which about a third have one character inserted or replaced."""
    digits = f"{rng.uniform(0, 10 ** rng.randrange(8)):{rng.choice(['', ','])}.{rng.randrange(5)}f}"
    marks = {",": rng.choice(",,..' \u00a0\u202f"), ".": rng.choice(".,")}
    digits = digits.translate(str.maketrans(marks))
    currency = rng.choice(["", *"$€£¥", "USD", "EUR", "GBP", "CHF", "CAD", "AUD", "XYZ"])
    parts = rng.choice([(currency, digits), (digits, currency)] * 3 + [(currency, digits, "€")])
    text = rng.choice(["", "", "-"]) + rng.choice(["", " ", "\u00a0", "\u202f"]).join(parts)
    index = rng.randrange(3 * len(text))
    inserted = rng.choice("05.,-' $€") * (index <= len(text))
    return text[:index] + inserted + text[index + rng.randrange(2) :]


def draw_value(rng):
    integer = rng.choice([1, 1, -1]) * rng.getrandbits(
        rng.choice([1, 4, 10, 31, 53, 54, 63, 64, 80])
    )
    number = round(rng.uniform(0, 10 ** rng.randrange(11)), rng.randrange(12))
    return rng.choice(
        [
            *(integer, str(integer), f"0{integer}", f"{integer}.0", float(integer)),
            *(number, -number, f"{number:.{rng.randrange(12)}f}", str(number).replace(".", ",")),
            *("".join(rng.choices(FRAGMENTS, k=rng.randrange(7))) for _ in range(6)),
            rng.choice([str.lower, str.upper, str.title])(rng.choice(WORDS)),
            rng.choice([None, True, False, float("nan"), float("inf"), 2**63 + 1, -(2**63) + 1]),
            *(draw_timestamp(rng) for _ in range(4)),
            *(draw_amount(rng) for _ in range(4)),
            rng.choice([str.lower, str.upper])("123e4567-e89b-12d3-a456-426614174000"),
        ]
    )


def encode_with_twin(spec, row, decimal_mark):
    with contextlib.suppress(ValueError):
        codes = twin.compute_codes(spec, row, decimal_mark, RowKind.LABELLED)
        names = ("is_fraud", "transaction_id", "event_time")
        return [*twin.map_codes(spec, codes), *(codes[name] for name in names)]


def encode_natively(spec, rows, body=None):
    encoder = RowEncoder(spec)
    with contextlib.suppress(InvalidInputError):
        batch = (
            run_to_completion(encoder.encode_body(*body)).unpack_columns()
            if body
            else encoder.encode_rows(rows)
        )
        arrays = (
            batch.indexes[0],
            batch.labels,
            batch.id_hashes,
            batch.event_times.view(np.uint64),
        )
        return [value for array in arrays for value in array.tolist()]


def assert_file_cell_matches(spec, row, rule, mark, expected):
    """The value that `meshwell ingest` sends for a cell, and the code that it reports."""
    cell = row[rule.name]
    converter = ColumnConverter({rule.name: rule}, ReadOptions())
    [column] = converter.convert_columns({rule.name: pyarrow.array([cell])}, mark, []).values()
    if column.errors:
        assert expected is None or "the id is missing" in str(column.errors[0]), cell
    else:
        body = create_body([row | {rule.name: column.get_value(0)}], "rows")
        assert encode_natively(spec, [], body) == expected, cell
        assert column.codes[0] == rule.compute_code(rule.parse_value(cell, mark)), cell


@pytest.mark.parametrize(
    ("spec", "column"),
    [
        *((SPEC, name) for name in ("amount", "mcc", "is_fraud", "transaction_id", "event_time")),
        *((DECLARED_SPEC, name) for name in ("amount", "distance_km", "hour", "mcc")),
        *((DECLARED_SPEC, name) for name in ("merchant_country", "merchant_id", "device")),
    ],
)
def test_every_input_format_matches_the_twin(spec, column):
    rng, rule = random.Random(column), create_column_rules(spec, RowKind.LABELLED)[column]
    valid_count = 0
    for _ in range(1_500):
        row = dict.fromkeys(("note", *spec.column_names, "is_fraud"), 1) | {column: draw_value(rng)}
        expected = encode_with_twin(spec, row, DecimalMark.ASSUMED_POINT)
        valid_count += expected is not None
        for body in (None, create_body([row], "rows"), create_body([row], "columns")):
            assert encode_natively(spec, [row], body) == expected, row[column]
        row[column] = str(row[column])
        mark = rng.choice([DecimalMark.POINT, DecimalMark.COMMA, DecimalMark.UNKNOWN])
        content_type = "text/csv" + f"; decimal={mark.value}" * (mark is not DecimalMark.UNKNOWN)
        body = format_csv([row], delimiter=";").encode(), content_type
        expected = encode_with_twin(spec, row, mark)
        assert encode_natively(spec, [row], body) == expected, row[column]
        if rule.role is not Role.TIME:  # A file may spell a time in more ways than a body.
            assert_file_cell_matches(spec, row, rule, mark, expected)
    assert valid_count >= 20


@pytest.mark.parametrize("mark", DecimalMark)
def test_formatted_amount_has_the_value_that_the_rule_gives(mark):
    positive_edges = np.geomspace(0.01, 1e9, 100).tolist()
    edges = sorted(sign * edge for edge in positive_edges for sign in (-1, 1))
    spec = replace(SPEC, fields=(Field(("amount",), edges=tuple(edges)),), optional_columns=())
    rng = random.Random(2)
    is_declared = mark in (DecimalMark.POINT, DecimalMark.COMMA)
    content_type = "text/csv" + f"; decimal={mark.value}" * is_declared
    for _ in range(5_000):
        row = {"amount": draw_amount(rng), "note": 123, "is_fraud": 1}
        body = format_csv([row], delimiter=";" if mark is DecimalMark.UNKNOWN else ",").encode()
        expected = encode_with_twin(spec, row, mark)
        assert encode_natively(spec, [], (body, content_type)) == expected, row


@pytest.mark.parametrize(
    ("column", "text"),
    [
        *(("amount", text) for text in ("12,50", "12,50 €", "1.234,50\u00a0€", "1 234,50 EUR")),
        *(("amount", text) for text in ("$12", "$1,234.50", "£12.50", "CHF 1'234.50")),
        *(("event_time", f"2026-03-01 09:15:00{zone}") for zone in ("Z", "+00", " -0500", " UTC")),
        *(("transaction_id", text) for text in ("TX-000123", "000123", "ch_3MmlLrLkdIwHu7ix")),
    ],
)
def test_common_spelling_needs_no_python_call(column, text, monkeypatch):
    row = dict.fromkeys((*BENCHMARK_FEATURES.column_names, "is_fraud"), 1) | {column: text}
    monkeypatch.setattr("meshwell.features.csv_body.convert_value", lambda *_: pytest.fail(text))
    body = format_csv([row], delimiter=";").encode(), "text/csv"
    assert encode_natively(BENCHMARK_FEATURES, [], body) is not None


def test_comma_as_delimiter_and_decimal_mark_needs_no_python_call(monkeypatch):
    row = dict.fromkeys((*BENCHMARK_FEATURES.column_names, "is_fraud"), 1) | {"amount": "12,50 €"}
    expected = encode_with_twin(BENCHMARK_FEATURES, row, DecimalMark.COMMA)
    monkeypatch.setattr("meshwell.features.csv_body.convert_value", lambda *_: pytest.fail())
    body = format_csv([row]).encode(), "text/csv; decimal=comma"
    assert expected is not None and encode_natively(BENCHMARK_FEATURES, [], body) == expected


@pytest.mark.parametrize("body_format", ["rows", "columns", "csv"])
def test_damaged_body_is_refused_or_gives_valid_indexes(body_format):
    rng, encoder = random.Random(1), RowEncoder(SPEC)
    body, content_type = create_body(generate_rows(4), body_format)
    for _ in range(5_000):
        start = rng.randrange(len(body) + 1)
        inserted = bytes(rng.choices(b'\0\xff"\\,:[]{}-.e0 a\r\n', k=rng.randrange(3)))
        damaged = body[:start] + inserted + body[start + rng.choice([0, 1, 1, 8, len(body)]) :]
        with contextlib.suppress(InvalidInputError):
            batch = run_to_completion(encoder.encode_body(damaged, content_type)).unpack_columns()
            assert (batch.indexes < SPEC.parameter_count).all() and (batch.labels <= 1).all()


def draw_number_text(rng):
    text = str(rng.randrange(10 ** rng.choice([1, 1, 2, 2, 3, 4, 7, 8, 9, 10, 10, 14, 15, 16])))
    if rng.random() < 0.3:
        text += "." + "".join(rng.choices("0000123456789", k=rng.randint(1, 9)))
    return rng.choice([text] * 20 + [f"-{text}", f"{text}e0", f'"{text}"', '"1,2],3"', "null"])


@pytest.mark.parametrize("edge_count", [1, 32, 33])
@pytest.mark.parametrize(
    "column",
    ["amount", "hour", "merchant_id", "merchant_country", "transaction_id", "event_time", "note"],
)
def test_column_that_is_parsed_in_blocks_equals_its_rows(column, edge_count):
    """Rows are parsed one value at a time, which the tests above compare with the twin."""
    fields = [x for x in BENCHMARK_FEATURES.fields if x.columns == (column,) != ("amount",)]
    fields.append(Field(("amount",), edges=tuple(2.5 * 2**index for index in range(edge_count))))
    spec = replace(BENCHMARK_FEATURES, fields=tuple(fields))
    rng, encoder = random.Random(column), RowEncoder(spec)
    others = [name for name in (*spec.column_names, "is_fraud") if name != column]

    def encode_text(text):
        with contextlib.suppress(InvalidInputError):
            return run_to_completion(encoder.encode_body(text.encode(), "application/json"))

    def encode_as_rows(values):
        prefix = "".join(f'"{name}":1,' for name in others)
        return encode_text("[" + ",".join(f'{{{prefix}"{column}":{x}}}' for x in values) + "]")

    texts = [draw_number_text(rng) for _ in range(3_000)]
    valid_texts, refusal_count = [text for text in texts if encode_as_rows([text])], 0
    for _ in range(400):
        values = rng.choices(valid_texts, k=rng.choice([1, 20, 300]))
        value, index = rng.choice([rng.choice(values), rng.choice(texts)]), rng.randrange(16)
        insertion = rng.choice(["", "", *"0.. /:e-é"])
        values[rng.randrange(len(values))] = value[:index] + insertion + value[index + 1 :]
        separator, ones = rng.choice([",", ", ", ", ", " ,\n "]), ",".join("1" * len(values))
        parts = [f'"{column}":[{separator.join(values)}]', *(f'"{x}":[{ones}]' for x in others)]
        expected = encode_as_rows(values)
        assert encode_text("{" + ",".join(rng.sample(parts, len(parts))) + "}") == expected, values
        refusal_count += expected is None
    assert 10 < refusal_count < 350
