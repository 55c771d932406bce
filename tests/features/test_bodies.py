"""Request bodies in each format."""

import csv
import io
import json
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from meshwell.features import (
    MAX_BODY_BYTES,
    MAX_ROW_COUNT,
    InputTooLargeError,
    InvalidInputError,
    UnsupportedMediaTypeError,
    json_body,
)
from meshwell.native import _encoder
from tests.features.samples import (
    ENCODER,
    ROW,
    assert_batch_matches,
    convert_to_columns,
    create_body,
    encode_body,
    generate_rows,
)

all_formats = pytest.mark.parametrize("body_format", ["rows", "columns", "csv"])
all_sizes = pytest.mark.parametrize("row_count", [1, 300, 10_000])
ROW_TEXT = json.dumps(ROW)
HEADER = "amount,mcc,merchant_id,is_fraud\n"


@all_formats
@all_sizes
def test_formats_agree(body_format, row_count):
    rows = generate_rows(row_count)
    assert_batch_matches(encode_body(*create_body(rows, body_format)), rows)


@all_formats
def test_only_slow_bodies_yield(body_format):
    def count_yields(rows):
        return len(list(ENCODER.encode_body(*create_body(rows, body_format))))

    assert count_yields([ROW] * 300) == 0
    assert count_yields(generate_rows(10_000)) >= 5
    # The native encoder defers a currency code in lower case.
    formatted_rows = [{**row, "amount": f"{row['amount']} usd"} for row in generate_rows(3_000)]
    assert count_yields(formatted_rows) >= 30
    assert_batch_matches(encode_body(*create_body(formatted_rows, body_format)), formatted_rows)


@all_formats
@all_sizes
@pytest.mark.parametrize(("column", "value"), [("amount", float("nan")), ("is_fraud", 7)])
def test_invalid_value_is_located_in_any_chunk(body_format, row_count, column, value):
    rows = generate_rows(row_count)
    rows[-1][column] = value
    with pytest.raises(InvalidInputError, match=f"row {row_count}, column '{column}': "):
        encode_body(*create_body(rows, body_format))


@all_formats
@all_sizes
@pytest.mark.parametrize("column", ["mcc", "is_fraud"])
def test_absent_column_is_named(body_format, row_count, column):
    rows = generate_rows(row_count)
    for row in rows:
        value = row.pop(column)
        if (body_format, column) == ("rows", "mcc"):  # Otherwise the value would be missing.
            row["MCC"] = value
    with pytest.raises(InvalidInputError, match=f"absent: '{column}'"):
        encode_body(*create_body(rows, body_format))


@all_formats
def test_scoring_ignores_labels_and_unused_columns(body_format):
    body = create_body([{**ROW, "is_fraud": "?", "note": {"a": [float("inf")]}}], body_format)
    batch = encode_body(*body, kind=None)
    assert batch.indexes.tolist() == ENCODER.encode_rows([ROW]).indexes.tolist()


@pytest.mark.parametrize("body_format", ["rows", "columns"])
def test_key_of_an_unused_column_is_not_decoded(body_format):
    body = create_body([ROW | {"note": "n"}] * 3, body_format)
    with patch.object(json_body, "json", wraps=json) as json_module:
        assert_batch_matches(encode_body(*body), [ROW] * 3)
    assert json_module.loads.call_count == 0


def test_key_absent_from_some_rows_is_missing():
    rows = generate_rows(5_000)
    for row in rows[:-1]:
        del row["mcc"], row["id"]
    assert_batch_matches(encode_body(json.dumps(rows)), [{"mcc": None, **row} for row in rows])


def test_plain_and_other_chunks_of_rows_combine():
    rows = [{**row, "merchant_id": 7} for row in generate_rows(10_000)]
    rows[5_000]["merchant_id"] = "Café"
    assert_batch_matches(encode_body(json.dumps(rows)), rows)
    rows[-1]["is_fraud"] = 7
    with pytest.raises(InvalidInputError, match="row 10000, column 'is_fraud'"):
        encode_body(json.dumps(rows))


def test_large_integers_keep_every_digit():
    rows = [{**ROW, "merchant_id": 10**digit_count + 1} for digit_count in range(14, 30)]
    for body_format in ("rows", "columns", "csv"):
        assert_batch_matches(encode_body(*create_body(rows, body_format)), rows)


@pytest.mark.parametrize(
    ("body", "message"),
    [
        ("", "expected a JSON array"),
        (f"[{ROW_TEXT}, 5]", "row 2 must be a JSON object"),
        (f'[{ROW_TEXT}, {ROW_TEXT[:-1]}, "mcc": 1}}]', "row 2: column 'mcc' appears twice"),
        ('{"mcc": [1], "mcc": [2]}', "column 'mcc' appears twice"),
        ('{"mcc": [' + "1," * 40_000 + '1], "mcc": [2]}', "column 'mcc' appears twice"),
        (f'[{ROW_TEXT[:-1]}, "is_\\u0066raud": 1}}]', "row 1: column 'is_fraud' appears twice"),
        ('{"\\u006dcc": [1], "mcc": [2]}', "column 'mcc' appears twice"),
        (json.dumps(convert_to_columns([ROW]) | {"mcc": []}), "'mcc' has 0 values, but 'amount'"),
        (ROW_TEXT, "column 'amount' must be an array"),
        (f"[{ROW_TEXT}", "malformed JSON"),
        (f"[{ROW_TEXT}] []", "data after the document"),
        (f"[{ROW_TEXT.replace('12.5', '1e999')}]", "row 1, column 'amount': not a finite"),
        (f"[{ROW_TEXT}]".encode().replace(b"Shop", b"\xff"), "utf-8"),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_malformed_json_names_the_cause(body, message):
    with pytest.raises(InvalidInputError, match=message):
        encode_body(body)


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        ("1,2,a,0\n1,2,0\n", r"row 2 \(line 3\): 3 cells, expected 4"),
        ("12,50,2,a,0\n", "5 cells, expected 4"),
        ("1,2,a,0\n1,5,2,0,\n", "5 cells, expected 4"),
        ('1,2,"a,0\n1,2,b,0\n', "line 2: malformed CSV"),
    ],
)
def test_malformed_csv_names_the_cause(lines, message):
    with pytest.raises(InvalidInputError, match=message):
        encode_body(HEADER + lines, "text/csv")


def test_duplicate_csv_column_is_named():
    with pytest.raises(InvalidInputError, match="column 'mcc' appears twice"):
        encode_body("MCC," + HEADER, "text/csv")


def test_content_type_selects_the_parser_and_charset():
    body = (HEADER + "12.5,5411,Café,0").encode("cp1252")
    batch = encode_body(body, "Text/CSV; charset=Windows-1252")
    assert_batch_matches(batch, [{**ROW, "merchant_id": "café"}])
    with pytest.raises(InvalidInputError, match="not utf-8 text"):
        encode_body(body, "text/csv")
    for content_type in ("text/plain", "text/csv; charset=rot13"):
        with pytest.raises(UnsupportedMediaTypeError):
            encode_body(body, content_type)


@all_formats
@pytest.mark.parametrize("content_type", ["", "application/x-www-form-urlencoded"])
def test_body_without_a_declared_type_is_json_or_csv(body_format, content_type):
    rows = generate_rows(5)
    assert_batch_matches(encode_body(create_body(rows, body_format)[0], content_type), rows)


@all_formats
@pytest.mark.parametrize("value", [True, False])
def test_boolean_is_not_a_number(body_format, value):
    with pytest.raises(InvalidInputError, match="row 2, column 'amount': expected a number"):
        encode_body(*create_body([ROW, {**ROW, "amount": value}], body_format))


@all_formats
def test_row_limit(body_format):
    assert encode_body(*create_body([ROW] * MAX_ROW_COUNT, body_format)).row_count == MAX_ROW_COUNT
    with pytest.raises(InputTooLargeError):
        encode_body(*create_body([ROW] * (MAX_ROW_COUNT + 1), body_format))


@pytest.mark.parametrize(
    ("create_text", "content_type"),
    [
        (lambda: " " * (MAX_BODY_BYTES + 1), "application/json"),
        (lambda: "[" * 100_000, "application/json"),
        (lambda: json.dumps([{"note": "x" * 2**21}]), "application/json"),
        (lambda: json.dumps([dict.fromkeys(range(5_000))]), "application/json"),
        (lambda: json.dumps(dict.fromkeys(range(50_000), ())), "application/json"),
        (lambda: HEADER + "," * 2**21, "text/csv"),
        (lambda: HEADER + "\n" * 2**21, "text/csv"),
    ],
)
def test_input_past_a_limit_is_refused(create_text, content_type):
    with pytest.raises(InputTooLargeError):
        encode_body(create_text(), content_type)


@settings(max_examples=1_500)
@given(st.data(), st.sampled_from(["rows", "columns"]), st.integers(1, 200))
def test_chunked_json_agrees_with_the_standard_parser(data, body_format, chunk_bytes):
    """Damage a body, split it anywhere, and expect what `json.loads` leads to."""
    rows = [{**row, "note": {"a": ["\\", '"]', {}]}} for row in generate_rows(3)]
    text = create_body(rows, body_format)[0].decode()
    start = data.draw(st.integers(0, len(text)))
    stop = start + data.draw(st.integers(0, 2))
    text = text[:start] + data.draw(st.text('[]{}",:\\ 1', max_size=2)) + text[stop:]
    try:
        document = json.loads(text)
        encode = ENCODER.encode_rows if isinstance(document, list) else ENCODER.encode_columns
        expected = encode(document).indexes.tolist()
    except (ValueError, InvalidInputError):
        expected = None
    with patch.object(json_body, "STEP_BYTES", chunk_bytes):
        try:
            actual = encode_body(text).indexes.tolist()
        except InvalidInputError:
            actual = None
    assert actual == expected


@settings(max_examples=2_000)
@given(st.text('01,;"\n\r a\xe9', max_size=14), st.sampled_from(",;"))
def test_csv_records_agree_with_the_csv_module(text, delimiter):
    stream = io.StringIO(text, newline="")
    try:
        reader = csv.reader(stream, delimiter=delimiter, skipinitialspace=True, strict=True)
        expected = [record or [""] for record in reader]
    except csv.Error:
        expected = None
    body, offset, actual = text.encode(), 0, []
    try:
        while offset < len(body):
            cells, offset = _encoder.read_csv_record(body, offset, delimiter)
            actual.append([cell.decode() for cell in cells])
    except ValueError:
        actual = None
    assert actual == expected


@pytest.mark.parametrize("body_format", ["rows", "columns"])
def test_escaped_key_names_its_column(body_format):
    body = create_body([ROW, {**ROW, "is_fraud": 1}], body_format)[0]
    assert encode_body(body.replace(b"is_f", b"is_\\u0066")).labels.tolist() == [0, 1]


@pytest.mark.parametrize("body_format", ["rows", "columns"])
def test_nested_value_is_refused_in_the_first_step(body_format):
    body = create_body([ROW] * 20_000, body_format)[0].replace(b"12.5", b"[" * 21 + b"]" * 21)
    with pytest.raises(InvalidInputError, match=r"row 1, column 'amount': .* got a list"):
        next(ENCODER.encode_body(body, "application/json"))


def test_rows_shorter_than_expected_extend_the_buffer():
    rows = [{"is_fraud": index % 2} for index in range(999)] + [ROW]
    assert_batch_matches(encode_body(json.dumps(rows)), rows)
    rows = [dict.fromkeys(ROW, index % 2) for index in range(999)]
    for body_format in ("columns", "csv"):
        assert_batch_matches(encode_body(*create_body(rows, body_format)), rows)


def test_empty_batches_have_no_rows():
    empty_columns = json.dumps(dict.fromkeys(convert_to_columns([ROW]), ()))
    for body in [("[]",), (empty_columns,), (HEADER, "text/csv")]:
        assert encode_body(*body).indexes.shape == (0, 6)
