"""CSV request bodies as spreadsheets and reports write them."""

import csv
import random
from itertools import combinations, product

import pytest

from meshwell.features import InvalidInputError
from tests.features.samples import ROW, assert_batch_matches, encode_body, format_csv, generate_rows

ROWS = generate_rows(500)
CLEAN_TEXT = format_csv(ROWS)
DATA_TEXT = CLEAN_TEXT.partition("\r\n")[2]


def format_variant(column, format_cell, **dialect):
    return format_csv([{**row, column: format_cell(row[column])} for row in ROWS], **dialect)


def format_german(amount):
    return f"{amount:,.2f}".translate(str.maketrans(",.", ".,"))


VARIANTS = {
    "bom": "\ufeff" + CLEAN_TEXT,
    "utf-16": CLEAN_TEXT.encode("utf-16"),
    "carriage returns": format_csv(ROWS, lineterminator="\r"),
    "all quoted": format_csv(ROWS, quoting=csv.QUOTE_ALL),
    "tabs": format_csv(ROWS, delimiter="\t"),
    "separator line": "sep=;\r\n" + format_csv(ROWS, delimiter=";"),
    "title": 'Amount,,,,\r\n"March, all cards",,,,\r\n,,,,\r\n' + CLEAN_TEXT,
    "header spelling": "ID, Amount ,MCC,Merchant ID,isFraud\r\n" + DATA_TEXT,
    "line break in the header": '"row\nnumber",amount,mcc,"merchant\r\nid",is_fraud\n' + DATA_TEXT,
    "line break in a cell": format_variant("id", lambda _: "1 Main St, 2\r\nA, B, C, D, E\nBend"),
    "blank rows": CLEAN_TEXT.replace("\r\n", "\r\n\r\n , ,,,\r\n"),
    "trailing delimiters": CLEAN_TEXT.replace("\r\n", ",,\r\n"),
    "concatenated": format_csv(ROWS[:90]) + "\ufeff" + format_csv(ROWS[90:]),
    "totals": CLEAN_TEXT + "Total,1234.5,,,1\r\n,,,Grand Total:,1\r\nTotal records: 500\r\n\x1a",
    "decimal commas": format_variant("amount", format_german, delimiter=";"),
    "dollars": format_variant("amount", lambda x: f"${x:,.2f}" if x > 0 else f"(${-x:.2f})"),
    "boolean labels": format_variant("is_fraud", lambda label: "TRUE" if label else "FALSE"),
    "upper case": CLEAN_TEXT.upper(),
}


@pytest.mark.parametrize("variant", VARIANTS)
def test_variant_gives_the_clean_result(variant):
    assert_batch_matches(encode_body(VARIANTS[variant], "text/csv"), ROWS)


def test_rows_that_are_wider_than_the_header_need_a_declaration():
    text = CLEAN_TEXT.replace("\r\n", ",\r\n").replace(",\r\n", "\n", 1)
    with pytest.raises(
        InvalidInputError, match=r"row 1 .*6 cells, expected 5.*trailing=delimiters"
    ):
        encode_body(text, "text/csv")
    assert_batch_matches(encode_body(text, "text/csv; trailing=delimiters"), ROWS)


@pytest.mark.parametrize(
    "label",
    [
        "Total",
        "** TOTALS **",
        "Grand total:",
        "Subtotal",
        "Summe",
        "Count",
        "Average",
        "Page total",
    ],
)
def test_row_with_a_sum_in_every_column_is_skipped(label):
    assert_batch_matches(encode_body(f"{CLEAN_TEXT}{label},12.5,5411,0,1", "text/csv"), ROWS)


def test_merchant_named_total_is_data():
    row = {"merchant_id": "Total", "amount": 5, "mcc": 5541, "is_fraud": 1}
    assert_batch_matches(encode_body(format_csv([row]), "text/csv"), [row])


@pytest.mark.parametrize(
    ("text", "mark"),
    [
        (format_variant("amount", format_german), "comma"),
        (format_variant("amount", format_german, delimiter="\t"), "comma"),
        (format_variant("mcc", "{:,}".format), "point"),
        (format_variant("amount", "{:.3f}".format, delimiter=";"), "point"),
    ],
    ids=range(4),
)
def test_decimal_mark_is_declared_and_never_inferred(text, mark):
    with pytest.raises(InvalidInputError, match="text/csv; decimal="):
        encode_body(text, "text/csv")
    assert_batch_matches(encode_body(text, f"text/csv; decimal={mark}"), ROWS)


@pytest.mark.parametrize("delimiter", ",;\t|")
def test_row_is_read_as_it_is_alone(delimiter):
    def encode_rows(rows):
        try:
            return encode_body(format_csv(rows, delimiter=delimiter), "text/csv").indexes.tolist()
        except InvalidInputError:
            return [None]

    rng, cells = random.Random(0), ["1.234", "1,234", "2,50", "2.50", "7", "1.234,5", "1,234.5"]
    for _ in range(300):
        rows = [ROW | {"amount": rng.choice(cells), "mcc": rng.choice(cells)} for _ in range(3)]
        expected = [encode_rows([row])[0] for row in rows]
        assert encode_rows(rows) == ([None] if None in expected else expected)


@pytest.mark.parametrize("delimiter", ",;\t|")
@pytest.mark.parametrize("line_ending", ["\n", "\r", "\r\n\r\n"])
def test_stray_quotation_marks_do_not_join_rows(delimiter, line_ending):
    header, row = ["note", *ROW, "memo"], ["a", *map(str, ROW.values()), "b"]
    positions = [(0, 5), *product(range(1, 5), [0, 3, 5])]
    for (first_line, first_column), (last_line, last_column) in combinations(positions, 2):
        if first_line != last_line:
            lines = [list(cells) for cells in (header, row, row, row, row)]
            lines[first_line][first_column] = '"rush'
            lines[last_line][last_column] = 'pizza 12"'
            text = "".join(delimiter.join(cells) + line_ending for cells in lines)
            with pytest.raises(InvalidInputError, match=r"line \d+.*quotation marks"):
                encode_body(text, "text/csv")


@pytest.mark.parametrize("title", ["", "March 2026\n"])
@pytest.mark.parametrize("header_index", [1, 2, 29])
def test_rows_above_the_header_are_not_skipped_as_titles(title, header_index):
    header, *lines = format_csv(ROWS[:29]).splitlines(keepends=True)
    lines.insert(header_index, header)
    with pytest.raises(InvalidInputError, match=f"line {1 + bool(title)}: a data row precedes"):
        encode_body(title + "".join(lines), "text/csv")
