"""Files as people and spreadsheets save them."""

import csv
import gzip
import json
import random
import uuid

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from meshwell.features import DecimalMark, InvalidInputError
from meshwell.importer import ReadOptions, open_file_reader, read_file, text_input
from meshwell.importer.chunk import format_json_columns
from tests.features.samples import (
    ENCODER,
    SPEC,
    assert_batch_matches,
    encode_body,
    format_csv,
    format_json_lines,
    generate_rows,
)
from tests.importer.support import format_parquet, read_batch

ROWS = generate_rows(2_500)
CLEAN_TEXT = format_csv(ROWS)
HEADER_LINE, _, DATA_TEXT = CLEAN_TEXT.partition("\r\n")


def format_variant(column, format_value, **dialect):
    return format_csv([{**row, column: format_value(row[column])} for row in ROWS], **dialect)


def format_german(amount):
    return f"{amount:,.2f}".translate(str.maketrans(",.", ".,"))


CSV_VARIANTS = {
    "clean": CLEAN_TEXT,
    "bom": "\ufeff" + CLEAN_TEXT,
    "carriage returns": format_csv(ROWS, lineterminator="\r"),
    "all quoted": format_csv(ROWS, quoting=csv.QUOTE_ALL),
    "tabs": format_csv(ROWS, delimiter="\t"),
    "separator line": "sep=;\r\n" + format_csv(ROWS, delimiter=";"),
    "title": 'Amount,,,,\r\n"March, all cards",,,,\r\n,,,,\r\n' + CLEAN_TEXT,
    "header spelling": "ID, Amount ,MCC,Merchant ID,isFraud\r\n" + DATA_TEXT,
    "blank rows": CLEAN_TEXT.replace("\r\n", "\r\n\r\n , ,,,\r\n"),
    "trailing delimiters": CLEAN_TEXT.replace("\r\n", ",,\r\n"),
    "concatenated": format_csv(ROWS[:900]) + "\ufeff" + format_csv(ROWS[900:]),
    "decimal commas": format_variant("amount", format_german, delimiter=";"),
    "quoted decimal commas": format_variant("amount", lambda x: f"{format_german(x)}\u00a0€"),
    "dollars": format_variant("amount", lambda x: f"${x:,.2f}" if x > 0 else f"(${-x:.2f})"),
    "grouped codes": format_variant("mcc", "{:,}".format),
    "boolean labels": format_variant("is_fraud", lambda label: "TRUE" if label else "FALSE"),
    "upper case": CLEAN_TEXT.upper(),
    "space after delimiters": format_csv(ROWS, delimiter="|", quoting=csv.QUOTE_ALL).replace(
        "|", ", "
    ),
    "utf-16": CLEAN_TEXT.encode("utf-16"),
    "big-endian utf-16": ("\ufeff" + CLEAN_TEXT).encode("utf-16-be"),
    "gzip": gzip.compress(CLEAN_TEXT.encode()),
    "gzip of utf-16": gzip.compress(CLEAN_TEXT.encode("utf-16")),
    "gzip of json lines": gzip.compress(format_json_lines(ROWS).encode()),
    "no final line break": CLEAN_TEXT.rstrip(),
    "code fence": f"```csv\n{CLEAN_TEXT}```\n",
    "text formulas": format_variant("mcc", '="0{}"'.format),
}


@pytest.mark.parametrize("variant", CSV_VARIANTS)
def test_csv_variant_gives_the_clean_result(variant, write_input):
    text = CSV_VARIANTS[variant]
    path = write_input(text)
    assert_batch_matches(read_batch(path), ROWS)
    with open_file_reader(path, SPEC, ReadOptions()) as reader:
        [chunk] = reader.read_chunks()
    assert_batch_matches(encode_body(format_json_columns(chunk.columns)), ROWS)


def test_json_lines_and_parquet_give_the_clean_result(write_input):
    path = write_input("\ufeff" + format_json_lines(ROWS).replace("\n", "\r\n\r\n"))
    assert_batch_matches(read_batch(path), ROWS)
    table = pyarrow.Table.from_pylist(ROWS)
    times = pyarrow.array(range(len(ROWS)), pyarrow.timestamp("ns"))
    pyarrow.parquet.write_table(table.append_column("time", times), path, row_group_size=1_000)
    assert_batch_matches(read_batch(path, column_mapping={"event_time": ""}), ROWS)


@pytest.mark.parametrize(
    ("amount", "delimiter", "decimal_mark"),
    [
        ("1.234", ";", DecimalMark.COMMA),
        ("1,234", ";", DecimalMark.POINT),
        ("1,234", "\t", DecimalMark.POINT),
    ],
)
def test_ambiguous_number_needs_the_decimal_mark(amount, delimiter, decimal_mark, write_input):
    path = write_input(format_csv([{**ROWS[0], "amount": amount}], delimiter=delimiter))
    with pytest.raises(InvalidInputError, match=r"line 2, column 'amount'.*ambiguous"):
        read_batch(path)
    batch = read_batch(path, decimal_mark=decimal_mark)
    assert_batch_matches(batch, [{**ROWS[0], "amount": 1_234}])


def test_mixed_decimal_marks_are_refused(write_input):
    path = write_input(CSV_VARIANTS["decimal commas"] + "1;12.5;5411;a;0\r\n")
    with pytest.raises(InvalidInputError, match=r"line 2502.*decimal comma"):
        read_batch(path)


def test_column_mapping_and_encoding(write_input):
    path = write_input(("amount,Betrag,mcc,merchant_id,is_fraud\r\n" + DATA_TEXT).encode("cp1252"))
    batch = read_batch(path, column_mapping={"amount": "betrag"}, encoding="cp1252")
    assert_batch_matches(batch, ROWS)


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("", {}, "is empty"),
        (HEADER_LINE, {}, "no rows"),
        (DATA_TEXT, {}, "no header"),
        (CLEAN_TEXT.replace("mcc", "code"), {}, "absent: 'mcc'.*--column"),
        (CLEAN_TEXT, {"column_mapping": {"mcc": "code"}}, "no column 'code'"),
        (CLEAN_TEXT, {"column_mapping": {"code": "mcc"}}, "cannot map 'code'"),
        (CLEAN_TEXT.encode("cp1252"), {}, "not utf-8 text"),
        (CLEAN_TEXT, {"encoding": "base64"}, "not a text encoding"),
        (json.dumps(ROWS, indent=1), {}, "JSON array"),
        (json.dumps(ROWS[0], indent=1), {}, "one JSON object per line"),
        (b"PK\x03\x04", {}, "workbook"),
        (b"ARROW1\0\0\xff\xff\xff\xff", {}, "Arrow or Feather"),
        (b"FEA1\0\0\0\0\xff", {}, "Feather"),
        (b"\xff\xff\xff\xff\x78\0\0\0", {}, "Arrow stream"),
        (gzip.compress(CLEAN_TEXT.encode())[:-100], {}, "gzip file is damaged or incomplete"),
        (format_csv(ROWS[:1]) + '1,2,3,a,"0\n4,5,6,b,1\n', {}, "line 3.*not end"),
        (CLEAN_TEXT + "id,mcc,amount,merchant_id,is_fraud\n", {}, "line 2502 is a second header"),
        (CLEAN_TEXT + "x" * 2**22, {}, "a line is longer"),
        (CLEAN_TEXT, {"implied_decimals": {"mcc": 2}}, "not a numeric column"),
        (b"PAR1 truncated", {}, "cannot read the Parquet file"),
    ],
    ids=lambda value: value[:20] if isinstance(value, str) else type(value).__name__,
)
def test_unreadable_file_names_the_cause(content, options, message, write_input):
    with pytest.raises(InvalidInputError, match=message):
        read_batch(write_input(content), **options)


@pytest.mark.parametrize(
    ("text", "first_line_number"),
    [
        (format_csv(ROWS[:2]) + '1,"a\nb",1,a,0\r\n1,2\r\n', 4),
        (format_json_lines(ROWS[:2]) + '{"amount": 1, "amount": 2}\n\n[1]\n', 3),
    ],
)
def test_invalid_rows_are_reported_and_the_others_kept(text, first_line_number, write_input):
    with open_file_reader(write_input(text), SPEC, ReadOptions()) as reader:
        [chunk] = reader.read_chunks()
    assert_batch_matches(chunk.batch, ROWS[:2])
    assert list(chunk.rejections) == [first_line_number, first_line_number + 2]


@pytest.mark.parametrize(
    "line",
    [
        "Total,1234.50,,,1",
        "TOTAL:,1234.50,88211,,1",
        'Grand Total,"$1,234.50",88211,17,0',
        ",Subtotal,,,1",
        "Total records: 1",
        "Total records:,1",
        "TRAILER,000002500,1234.50",
        "(2500 rows affected)",
        "Generated on 2026-03-01 09:15,,,,",
        "*** END OF REPORT ***",
        "----------",
        "--,------,---,-----------,--------",
        ",USD,-,,-",
    ],
)
@pytest.mark.parametrize("row_count", [1, 30])
def test_totals_and_footers_are_skipped_and_reported(line, row_count, write_input):
    text = format_csv(ROWS[:row_count]) + f"{line}\n" + format_csv(ROWS[50:55]) + f"{line}\n"
    result = read_file(write_input(text), SPEC, ReadOptions())
    assert_batch_matches(result.batch, ROWS[:row_count] + ROWS[50:55])
    notes = [note for note in result.notes if "share a parameter" not in note]  # of random mccs
    assert notes == [f"Skipped 2 lines of totals or footers, first line {row_count + 2}."]


@pytest.mark.parametrize("other_cells", [{}, {"mcc": "", "posted": "2026-03-01"}])
@pytest.mark.parametrize("name", ["Total", "Total Wine", "TOTAL 0412"])
def test_merchant_named_total_is_a_transaction(name, other_cells, write_input):
    rows = [{"merchant_id": name} | ROWS[0] | {"merchant_id": name} | other_cells]
    assert_batch_matches(read_batch(write_input(format_csv(rows))), rows)


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines, format_parquet])
@pytest.mark.parametrize("label", [None, "Razem", "Total"])
@pytest.mark.parametrize("row_count", [2, 20])
def test_totals_without_a_leading_label_are_invalid(row_count, label, format_rows, write_input):
    amount = round(sum(row["amount"] for row in ROWS[:row_count]), 2)
    totals = {"id": None, "amount": amount, "mcc": None, "merchant_id": label, "is_fraud": 1}
    with pytest.raises(InvalidInputError, match="sum of the rows above"):
        read_batch(write_input(format_rows([*ROWS[:row_count], totals])))


@pytest.mark.parametrize("line", ["1000", "1000,12.5", "1;12.5;5411;Corner Shop;0"])
def test_damaged_row_is_not_a_footer(line, write_input):
    with pytest.raises(InvalidInputError, match=r"line 2502, . cells, expected 5"):
        read_batch(write_input(f"{CLEAN_TEXT}{line}\n"))


@pytest.mark.parametrize("block_length", [90, 101, 257])
def test_block_boundaries_change_no_row_or_line_number(block_length, write_input, monkeypatch):
    rows = [{**row, "memo": "a,\n" * (index % 70)} for index, row in enumerate(ROWS[:80])]
    text = format_csv(rows) + "1,2\n"
    monkeypatch.setattr(text_input, "BLOCK_LENGTH", block_length)
    assert_batch_matches(read_batch(write_input(format_csv(rows))), rows)
    with pytest.raises(InvalidInputError, match=f"line {len(text.splitlines())}, 2 cells"):
        read_batch(write_input(text))


def test_implied_decimals(write_input):
    amounts = {"000000001250": 12.5, "-00000150": -1.5, "00000150-": -1.5, "0000": 0, "9.99": 9.99}
    path = write_input(format_csv([ROWS[0] | {"amount": text} for text in amounts]))
    batch = read_batch(path, implied_decimals={"amount": 2})
    assert_batch_matches(batch, [ROWS[0] | {"amount": x} for x in amounts.values()])


def test_parquet_page_checksum_is_verified(write_input):
    content = format_parquet(ROWS, compression="none", write_page_checksum=True)
    with pytest.raises(InvalidInputError, match=r"damaged.*CRC"):
        read_batch(write_input(content.replace(b"Noir", b"Nair", 1)))


@pytest.mark.parametrize(
    ("value", "column_type"),
    [
        (uuid.UUID(int=2**127 + 5).bytes, pyarrow.uuid()),
        (2**62, pyarrow.timestamp("ns", "Z")),
        (2**62, pyarrow.timestamp("ms")),
        (5, pyarrow.duration("s")),
        (b"\xff", pyarrow.binary()),
        ([1], pyarrow.list_(pyarrow.int8())),
        (None, pyarrow.null()),
        (np.float16(1.5), pyarrow.float16()),
        (float("inf"), pyarrow.float64()),
    ],
    ids=str,
)
def test_unused_parquet_column_may_have_any_type(value, column_type, write_input):
    path = write_input("")
    table = pyarrow.Table.from_pylist(ROWS[:5])
    column = pyarrow.array([value] * 5, column_type)
    pyarrow.parquet.write_table(table.append_column("other", column), path)
    assert_batch_matches(read_batch(path), ROWS[:5])


@pytest.mark.parametrize("amount_type", [pyarrow.float32(), pyarrow.decimal128(12, 2)])
@pytest.mark.parametrize("zone", ["Z", "America/Chicago"])
def test_parquet_types_equal_their_text(amount_type, zone, write_input):
    rows = [
        row | {"transaction_id": uuid.UUID(int=2**127 + i), "event_time": 1_772_356_500 + i}
        for i, row in enumerate(ROWS[:200])
    ]
    types = {
        "transaction_id": pyarrow.binary(16),
        "event_time": pyarrow.timestamp("s", zone),
        "amount": amount_type,
        "mcc": pyarrow.float32(),
        "merchant_id": pyarrow.dictionary(pyarrow.int32(), pyarrow.string()),
    }
    typed_rows = [row | {"transaction_id": row["transaction_id"].bytes} for row in rows]
    batch = read_batch(write_input(format_parquet(typed_rows, types)))
    expected = ENCODER.encode_rows(rows)
    assert_batch_matches(batch, rows)
    assert batch.id_hashes.tolist() == expected.id_hashes.tolist()
    assert batch.event_times.tolist() == expected.event_times.tolist()


@pytest.mark.parametrize(
    ("first_id", "column_type"), [(2**24, pyarrow.float32()), (2**53, pyarrow.float64())]
)
def test_ids_that_a_float_column_has_rounded_are_invalid(first_id, column_type, write_input):
    rows = [row | {"transaction_id": first_id + i} for i, row in enumerate(ROWS[:9])]
    with pytest.raises(InvalidInputError, match="rounded"):
        read_batch(write_input(format_parquet(rows, {"transaction_id": column_type})))


@pytest.mark.parametrize("column", ["transaction_id", "merchant_id"])
def test_ids_that_a_spreadsheet_has_cut_to_15_digits_are_refused(column, write_input):
    rows = [row | {column: (111_222_333_444_555 + i) * 1_000} for i, row in enumerate(ROWS[:9])]
    with pytest.raises(InvalidInputError, match=f"'{column}'.*15th digit"):
        read_batch(write_input(format_csv(rows)))


def test_extra_columns_are_aligned_with_the_rows(write_input):
    rows = [row | {"Card Token": f"c{i}"} for i, row in enumerate(ROWS[:3])]
    path = write_input(format_csv(rows).replace("\r\n", "\n\n"))
    result = read_file(path, SPEC, ReadOptions(), extra_columns=("card_token", "score"))
    assert result.extra_columns == {"card_token": ["c0", "c1", "c2"]}


def test_parquet_without_rows_has_its_columns(write_input):
    path = write_input("")
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(ROWS)[:0], path)
    with open_file_reader(path, SPEC, ReadOptions()) as reader:
        assert [chunk.batch.row_count for chunk in reader.read_chunks()] == [0]


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_cells_equal_those_that_were_written(quoting, write_input):
    rng = random.Random(0)
    memos = ["".join(rng.choices('a ",\n', k=rng.randrange(7))).lstrip(" ") for _ in ROWS]
    rows = [row | {"memo": memo} for row, memo in zip(ROWS, memos, strict=True)]
    path = write_input(format_csv(rows, quoting=quoting))
    assert (
        read_file(path, SPEC, ReadOptions(), extra_columns=["memo"]).extra_columns["memo"] == memos
    )


@pytest.mark.parametrize("format_rows", [format_csv, format_json_lines, format_parquet])
def test_damaged_file_raises_only_invalid_input(format_rows, write_input):
    rng, refusal_count = random.Random(0), 0
    rows = [row | {"txn_id": row["id"], "event_time": "2026-03-01T09:15Z"} for row in ROWS[:3]]
    original = write_input(format_rows(rows)).read_bytes()
    for _ in range(150):
        content = bytearray(original)
        for index in rng.sample(range(len(content) - 1), 3):
            content[index] = rng.choice(b'\0\n\r ",;.:{}[e9\xff')
        try:
            read_batch(write_input(content))
        except InvalidInputError:
            refusal_count += 1
    assert refusal_count > 50


def test_json_keys_may_be_absent_and_in_any_order(write_input):
    rng = random.Random(0)
    rows = [row | {"device": i, "flag": True} if i % 3 == 2 else row for i, row in enumerate(ROWS)]
    rows = [dict(rng.sample(list(row.items()), len(row))) for row in rows]
    assert_batch_matches(read_batch(write_input(format_json_lines(rows))), rows)
