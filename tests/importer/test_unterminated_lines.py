"""A file that ends at any byte yields only rows of the complete file."""

import csv
import gzip
import os
from dataclasses import replace
from datetime import UTC

import pytest

from meshwell.importer import ReadOptions, read_file
from meshwell.importer.cursor import ResumeError
from tests.features.samples import SPEC, format_csv, format_json_lines, generate_rows

ROWS = [
    row
    | {"txn_id": f"t{index}9", "Day": "2026-03-15", "Clock": "09:15:42 PM", "memo": 'é, "a"'}
    | {"amount": "2500.00", "merchant_id": 'Café "É"', "is_fraud": "fraud"}
    for index, row in enumerate(generate_rows(3))
]
OPTIONS = ReadOptions(time_zone=UTC, column_mapping={"event_time": "Day+Clock"})
FORMATS = {
    "csv": format_csv,
    "quoted": lambda rows: format_csv(rows, quoting=csv.QUOTE_ALL),
    "jsonl": format_json_lines,
}


def move_to_end(rows, name):
    return [{key: row[key] for key in sorted(row, key=name.__eq__)} for row in rows]


def list_rows(batch):
    columns = (batch.indexes, batch.labels, batch.id_hashes, batch.event_times.view("u8"))
    return list(zip(*(column.tolist() for column in columns), strict=True))


@pytest.mark.parametrize(
    ("last_name", "file_format", "encoding"),
    [
        *((name, "csv", "utf-8") for name in ROWS[0]),
        *((name, "quoted", "utf-8") for name in ("amount", "merchant_id")),
        ("amount", "csv", "utf-16"),
        ("mcc", "jsonl", "utf-8"),
    ],
)
def test_truncated_line_is_read_correctly_or_reported(
    last_name, file_format, encoding, write_input
):
    rows, format_rows = move_to_end(ROWS, last_name), FORMATS[file_format]
    content = format_rows(rows).encode(encoding)
    line_count = len(format_rows(rows).splitlines())
    expected = list_rows(read_file(write_input(content), SPEC, OPTIONS).batch)
    for length in range(len(format_rows(rows[:2]).encode(encoding)) + 1, len(content)):
        os.utime(path := write_input(content[:length]), (0, 0))
        result = read_file(path, SPEC, OPTIONS)
        is_reported = any(f"line {line_count}" in note for note in result.notes)
        assert list_rows(result.batch) == expected[: 2 if is_reported else 3], length


def test_truncated_zero_padded_label_is_not_read(write_input):
    rows = [row | {"is_fraud": "01"} for row in generate_rows(3)]
    assert read_file(write_input(format_csv(rows)[:-3]), SPEC, ReadOptions()).batch.row_count == 2


@pytest.mark.parametrize(
    ("content", "is_complete"),
    [
        (format_csv(ROWS).rstrip(), False),
        (format_csv(move_to_end(ROWS, "is_fraud")).rstrip(), False),
        (FORMATS["quoted"](move_to_end(ROWS, "amount")).rstrip(), False),
        (format_json_lines(ROWS).rstrip(), False),
        (gzip.compress(format_csv(move_to_end(ROWS, "amount")).rstrip().encode()), False),
        (format_csv(move_to_end(ROWS, "amount")).rstrip(), True),
    ],
    ids=["unread column", "label", "quoted number", "jsonl", "gzip", "declared"],
)
def test_line_that_cannot_change_needs_no_line_break(content, is_complete, write_input):
    result = read_file(write_input(content), SPEC, replace(OPTIONS, is_complete=is_complete))
    assert (result.batch.row_count, result.notes) == (3, [])


def test_ingest_sends_the_last_line_once_it_is_declared_complete(driver):
    text = format_csv(move_to_end(driver.rows[:5], "mcc")).rstrip()
    assert driver.ingest_text(text[:-2]) == (4, 0, 0)
    assert "line 6" in driver.output_lines[1]
    assert driver.ingest_text(text, "--complete") == (1, 4, 0)
    with pytest.raises(ResumeError, match=r"line 6.*--complete"):
        driver.ingest_text(text)
