"""The native conversion of a file's cells follows the rules, and so does the body that is sent."""

import json
import random

import numpy as np
import pyarrow as pa
import pytest

from meshwell.features import DEFAULT_FEATURES, DecimalMark, Role, RowKind, create_column_rules
from meshwell.importer import ReadOptions
from meshwell.importer.columns import ColumnConverter
from meshwell.importer.row_digests import _hash_rows

NUMBERS = ["0", "1", "7", "-3", "-0", "12.5", "1.000", "5411", "9" * 19, "0." + "1" * 30, ""]
WORDS = [
    "007",
    "true",
    "No",
    "n/a",
    "US",
    "chip",
    "Corner Shop",
    "1e3",
    "+4",
    "2,50",
    "$5",
    "x" * 40,
]
ESCAPED = ['a"b', "a\\b", "a\tb", "1\x002", "Café", " 5", "y" * 2_000, "[redacted]"]


@pytest.mark.parametrize("kind", list(RowKind))
@pytest.mark.parametrize("mark", [DecimalMark.POINT, DecimalMark.COMMA])
def test_codes_and_sent_values_are_those_of_the_rules(kind, mark):
    rules, rng = create_column_rules(DEFAULT_FEATURES, kind), random.Random(0)
    converter = ColumnConverter(rules, ReadOptions())
    for name, rule in rules.items():
        for _ in range(0 if rule.role is Role.TIME else 25):
            pool = rng.choice([NUMBERS, NUMBERS + WORDS, NUMBERS + WORDS + ESCAPED])
            cells = rng.choices(pool, k=rng.randint(1, 6))
            array = pa.array(["skipped", *cells])[1:]
            column = converter.convert_columns({name: array}, mark, [])[name]
            values = json.loads(column.format_json())
            assert len(values) == len(cells)
            for row, (cell, sent) in enumerate(zip(cells, values, strict=True)):
                try:
                    value = rule.parse_value(cell, mark)
                except ValueError:
                    assert row in column.errors, (name, cell)
                    continue
                if row in column.errors:
                    assert cell == "[redacted]" or (value, rule.role) == (None, Role.ID)
                    continue
                sent_code = rule.compute_code(rule.parse_value(sent, DecimalMark.ASSUMED_POINT))
                assert column.codes[row] == sent_code == rule.compute_code(value), (name, cell)
                assert column.is_missing[row] == (value is None), (name, cell)


@pytest.mark.parametrize("dtype", [np.uint16, np.uint64])
def test_row_hashes_are_those_that_histories_have_stored(dtype):
    matrix = np.random.default_rng(0).integers(np.iinfo(dtype).max, size=(50, 14), dtype=dtype)
    expected = np.zeros(50, np.uint64)
    for column in matrix.T[::2]:
        expected = (expected ^ expected >> np.uint64(32) ^ column) * np.uint64(0x9E3779B97F4A7C15)
    assert np.array_equal(_hash_rows(matrix[:, ::2]), expected)
