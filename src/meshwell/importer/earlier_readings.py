"""How an earlier run, with other options or of an earlier release, may have read the same rows.

Cursors and the history store only digests, so they are compared with those of each such reading.
"""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from itertools import permutations
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.features import ColumnRule, DecimalMark, EncodedBatch
from meshwell.features.column_policy import ColumnPolicy
from meshwell.features.rules import Codes
from meshwell.features.spelling import normalize_column_name
from meshwell.importer.chunk import ValidRows, list_rows
from meshwell.importer.options import ReadOptions
from meshwell.importer.reader import FileReader
from meshwell.importer.row_digests import select_founding_fields
from meshwell.importer.time_agreement import list_wall_times
from meshwell.importer.time_columns import join_cells, list_time_indexes, normalize_clocks


def list_earlier_rows(file_cells: pa.RecordBatch, options: ReadOptions) -> Iterator[list[str]]:
    """Yield the forms of the first row from which releases up to 0.4.0 derived a producer id."""
    cells = file_cells[:1]
    [row] = list_rows(cells)
    yield row
    yield [
        f"{cell}.000" if cell.isdigit() and len(cell) >= 16 else cell for cell in row
    ]  # Decimals
    for index, cell in enumerate(row):
        if len(data := cell.encode()) == 16:
            yield [*row[:index], str(UUID(bytes=data)), *row[index + 1 :]]
    for indexes in permutations(list_time_indexes(cells.schema.names, options), 2):
        [joined] = join_cells(cells[indexes[0]], normalize_clocks(cells[indexes[1]], options))
        for index in indexes if joined.is_valid else ():
            yield [*row[:index], joined.as_py(), *row[index + 1 :]]


def list_encodings(reader: FileReader, rows: ValidRows) -> dict[str, EncodedBatch]:
    """Return `rows.batch`, and by name the batches with other hours or other blanked columns."""
    codes = {name: column.codes for name, column in rows.columns.items()}
    keys = list(map(normalize_column_name, rows.cells.schema.names))
    blanked_codes = {
        name: _encode_cells(reader.rules[name], rows.cells[keys.index(key)], reader.decimal_mark)
        for name in reader.blank_names
        if (key := normalize_column_name(name)) in keys
    }
    variants = {"": {}, **dict(_list_hours(reader, rows))}
    if blanked_codes:
        variants |= {f"{name} unblanked": x | blanked_codes for name, x in variants.items()}
    # The manual of 0.4.0 required a column that is computed from other rows to be blank.
    custom_codes = {
        name: np.full(rows.batch.row_count, reader.rules[name].compute_code(None), np.uint64)
        for name in ColumnPolicy().list_local_columns(reader.spec)
        if name in reader.spec.column_names and name not in reader.blank_names
    }
    if len(custom_codes) == 1:
        variants |= {f"{name} blanked": x | custom_codes for name, x in variants.items()}
    else:
        variants |= {f"{name} blanked": {name: x} for name, x in custom_codes.items()}
    return {
        name: rows.batch
        if all(np.array_equal(codes.get(column, ()), x) for column, x in changes.items())
        else select_founding_fields(
            reader.spec, reader.create_batch(codes | changes, rows.batch.row_count)
        )
        for name, changes in variants.items()
    }


def _list_hours(reader: FileReader, rows: ValidRows) -> Iterator[tuple[str, dict[str, Codes]]]:
    """Yield the hour feature as missing, and from each column with times of day on each clock."""
    header, options = rows.cells.schema.names, replace(reader.options, date_order=reader.date_order)
    for rule in (rule for rule in reader.rules.values() if rule.format == "hour"):
        missing_codes = np.full(rows.batch.row_count, rule.compute_code(None), np.uint64)
        yield f"{rule.name}=", {rule.name: missing_codes}
        indexes = list_time_indexes(header, options) | list_time_indexes(header, ReadOptions())
        for index in indexes.union(options.find_column_indexes(header, [rule.name]).values()):
            file_cells, joined_cells = rows.file_cells[index], rows.cells[index]
            hours = _read_hours(file_cells, options, missing_codes)
            hours += (
                hours
                if joined_cells.equals(file_cells)
                else _read_hours(joined_cells, options, missing_codes)
            )
            for clock_index, codes in enumerate(hours):
                yield f"{rule.name}={index}.{clock_index}", {rule.name: codes}


def _read_hours(cells: pa.Array, options: ReadOptions, missing_codes: Codes) -> list[Codes]:
    """Return the codes on each clock of `WallTimes`."""
    codes = np.tile(missing_codes, (3, 1))
    if pc.match_substring_regex(cells, r"[^:]{6}:|\d{9}|\d{5}[.,]").true_count:
        for times in list_wall_times(cells, options):
            has_hour = np.isfinite(times.written) & ~times.is_date
            codes[:, has_hour] = np.array(times[:3])[:, has_hour] // 3_600 % 24
            if has_hour.all():
                break
    return list(codes)


def _encode_cells(rule: ColumnRule, cells: pa.Array, decimal_mark: DecimalMark) -> Codes:
    encoded_cells = cells.dictionary_encode()
    codes = np.full(len(encoded_cells.dictionary), rule.compute_code(None), np.uint64)
    for index, cell in enumerate(encoded_cells.dictionary.to_pylist()):
        with suppress(ValueError):
            codes[index] = rule.compute_code(rule.parse_value(cell, decimal_mark))
    return np.asarray(codes.take(encoded_cells.indices.to_numpy()))
