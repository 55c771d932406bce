"""A small file cannot expand to a large chunk."""

import json
import subprocess
import sys

import pyarrow
import pyarrow.parquet
import pytest

from meshwell.importer import ReadOptions
from meshwell.importer.tables import open_table

WIDE_ROW = {f"k{index}": "1" for index in range(1_000)}
MAX_CHUNK_BYTES = 2**26


def read_line_numbers(path):
    line_numbers = []
    with open_table(path, ["k0", "k1"], ReadOptions()) as table:
        for chunk in table.chunks:
            assert chunk.cells.get_total_buffer_size() < MAX_CHUNK_BYTES
            line_numbers += [*chunk.line_numbers.tolist(), *chunk.defects]
    return line_numbers


def write_memo_file(path, row_count, memo_length):
    memo = pyarrow.DictionaryArray.from_arrays([0] * row_count, ["x" * memo_length])
    pyarrow.parquet.write_table(pyarrow.table({"memo": memo}), path, store_schema=False)
    return path


def test_blank_lines_are_not_expanded_and_keep_the_line_numbers(write_input):
    row, blank_lines = ",".join(WIDE_ROW.values()) + "\n", "\n" * 1_500_000
    text = ",".join(WIDE_ROW) + "\n" + row + blank_lines + '"a\n\nb"' + row[1:] + blank_lines + row
    assert read_line_numbers(write_input(text)) == [2, 1_500_003, 3_000_006]


@pytest.mark.parametrize("wide_row_index", [0, 20_000, 40_000])
def test_sparse_json_rows_are_not_expanded(wide_row_index, write_input):
    lines = ['{"k0": 1}\n'] * 40_000
    lines.insert(wide_row_index, json.dumps(WIDE_ROW) + "\n")
    assert read_line_numbers(write_input("".join(lines) + "{}\n")) == list(range(1, 40_002))


def test_parquet_dictionary_is_expanded_in_steps(tmp_path):
    path = write_memo_file(tmp_path / "input", 4_000, 50_000)
    assert read_line_numbers(path) == list(range(1, 4_001))


def test_parquet_dictionary_of_long_values_bounds_the_peak_memory(tmp_path):
    path = write_memo_file(tmp_path / "input", 4_000, 200_000)
    code = (
        "import sys, pathlib, pyarrow; from tests.importer.test_memory import read_line_numbers;"
        "read_line_numbers(pathlib.Path(sys.argv[1]));"
        "print(pyarrow.default_memory_pool().max_memory())"
    )
    peak_bytes = int(subprocess.check_output([sys.executable, "-c", code, path]))
    assert peak_bytes < 8 * MAX_CHUNK_BYTES
