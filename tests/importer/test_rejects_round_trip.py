"""A corrected rejects file, read with the same options, has the rows of the corrected input."""

from datetime import UTC
from functools import partial

import pytest

from meshwell.importer import ReadOptions, read_file
from tests.features.samples import SPEC, format_csv, format_json_lines
from tests.importer.support import format_parquet
from tests.importer.test_unterminated_lines import list_rows

ISO_TIMES = {"event_time": ["2026-03-01T09:15:00Z"] * 3}
SPLIT_TIMES = ["2026-03-01"] * 3, ["09:15:00"] * 3
# The format, the options, and the cells of two valid rows and the rejected one.
INPUTS = {
    "cp1252": (lambda x: format_csv(x).encode("cp1252"), {"encoding": "cp1252"}, ISO_TIMES),
    "utf-16-le": (lambda x: format_csv(x).encode("utf-16-le"), {"encoding": "utf-16-le"}, {}),
    "utf-16": (lambda x: format_csv(x).encode("utf-16"), {"encoding": "utf-16"}, {}),
    "jsonl": (format_json_lines, {"file_format": "jsonl"}, ISO_TIMES),
    "parquet": (format_parquet, {"file_format": "parquet"}, ISO_TIMES),
    "joined": (format_csv, {}, dict(zip(("Date", "Time"), SPLIT_TIMES, strict=True))),
    "mapped": (
        format_csv,
        {"column_mapping": {"event_time": "Posted+Clock"}},
        dict(zip(("Posted", "Clock"), SPLIT_TIMES, strict=True)),
    ),
    "date order": (format_csv, {}, {"event_time": ["13/02/2026", "14/02/2026", "01/02/2026"]}),
    "decimal comma": (format_csv, {}, {"amount": ["2,50", "3,50", "1.234"]}),
    "decimal point": (format_csv, {}, {"amount": ["2.50", "3.50", "1,234"]}),
    "semicolons": (partial(format_csv, delimiter=";"), {}, {"amount": ["2.50", "3.50", "1.234"]}),
}


@pytest.mark.parametrize("name", INPUTS)
def test_corrected_rejects_equal_the_corrected_input(name, driver, write_input):
    format_rows, options, columns = INPUTS[name]
    rows = [
        row
        | {"txn_id": row["id"], "merchant_id": "CAFÉ MÜLLER", "is_fraud": "0"}
        | {column: cells[index] for column, cells in columns.items()}
        for index, row in enumerate(driver.rows[:3])
    ]
    read_options = ReadOptions(time_zone=UTC, **options)
    expected = list_rows(read_file(write_input(format_rows(rows)), SPEC, read_options).batch)
    arguments = ["--time-zone", "UTC", "--encoding", read_options.encoding]
    arguments += [f"--column={key}={x}" for key, x in read_options.column_mapping.items()]
    arguments += ["--format", read_options.file_format or "csv", "--rejects", driver.rejects_path]
    rows[2]["is_fraud"] = "~"
    assert driver.ingest_text(format_rows(rows), *arguments) == (2, 0, 1)
    path = write_input(driver.rejects_path.read_bytes().replace(b"~", b"0"))
    assert list_rows(read_file(path, SPEC, read_options).batch) == expected[2:]


def test_rejects_of_json_lines_have_the_columns_of_later_chunks(driver, monkeypatch):
    monkeypatch.setattr("meshwell.importer.text_input.BLOCK_LENGTH", 500)
    first_row, *rows, last_row = driver.rows[:30]
    text = format_json_lines([first_row | {"is_fraud": "~"}, *rows, last_row | {"device": 1}])
    assert driver.ingest_text(text, "--rejects", driver.rejects_path) == (29, 0, 1)
    assert driver.ingest_text(driver.rejects_path.read_bytes().replace(b"~", b"0")) == (1, 0, 0)


@pytest.mark.parametrize("name", ["merchant_id", "mcc", "amount"])
def test_rejects_of_json_lines_have_a_column_for_an_omitted_null(driver, name):
    keys = sorted(driver.rows[0].keys() - {name, "id"})
    first_row, *rows = ({key: row[key] for key in keys} for row in driver.rows[:30])
    text = format_json_lines([first_row | {"is_fraud": "~"}, *rows])
    assert driver.ingest_text(text, "--rejects", driver.rejects_path) == (29, 0, 1)
    assert driver.ingest_text(driver.rejects_path.read_bytes().replace(b"~", b"0")) == (1, 0, 0)
