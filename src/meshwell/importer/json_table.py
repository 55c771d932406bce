"""JSON Lines. Arrow's reader is not used, because one invalid line or mixed type fails a block."""

import json
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import replace
from itertools import chain
from operator import methodcaller
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.features import InputTooLargeError, InvalidInputError, format_value
from meshwell.features.limits import MAX_COLUMN_COUNT
from meshwell.features.spelling import normalize_column_name
from meshwell.importer.chunk import UNSUPPORTED_CELL, TableChunk, UnterminatedLine
from meshwell.importer.options import ReadOptions

MAX_CHUNK_CELL_COUNT = 2**23
MAX_LISTED_KEY_COUNT = 40
_CONSTANT_CELLS = {None: "", True: "true", False: "false"}


class _SparseRows:
    """The values that rows have, in order. `widths` and `defects` are by line number."""

    def __init__(self) -> None:
        self.values: list[Any] = []
        self.column_indexes: list[int] = []
        self.widths: dict[int, int] = {}
        self.defects: dict[int, str] = {}
        self.key_lists: dict[tuple[str, ...], int] = {}

    def create_chunk(self, names: list[str]) -> TableChunk:
        values, row_count = self.values, len(self.widths)
        if not set(map(type, values)) <= {str, type(None)}:
            values = [value if type(value) is str else _format_cell(value) for value in values]
        cells = pa.array([*values, ""], pa.string()).fill_null("")
        row_indexes = np.repeat(np.arange(row_count), np.fromiter(self.widths.values(), int))
        column_indexes = np.array(self.column_indexes, np.intp)
        value_indexes = np.full((len(names), row_count), len(values), np.int32)
        value_indexes[column_indexes, row_indexes] = np.arange(len(values))
        columns = [pa.repeat("", row_count)] * len(names)
        for index in np.flatnonzero(np.bincount(column_indexes)):
            columns[index] = cells.take(value_indexes[index])
        line_numbers = np.fromiter(self.widths, np.int64)
        batch = pa.record_batch(columns, names)
        return TableChunk(batch, line_numbers, self.defects, key_lists=self.key_lists)


def read_json_chunks(blocks: Iterable[str], mark_character: str) -> Iterator[TableChunk]:
    """Parse `blocks` of lines. A chunk's header has every key so far. `{}` is a blank row."""
    decoder = json.JSONDecoder(
        parse_float=methodcaller("replace", ".", mark_character),
        parse_int=str,
        parse_constant=str,
        object_pairs_hook=tuple,
    )
    indexes_by_name: dict[str, int] = {}
    keys: tuple[str, ...] = ()  # Those of the latest row, whose columns are `key_indexes`.
    key_indexes: list[int] = []
    line_count = 0
    for block in blocks:
        rows = _SparseRows()
        for line_number, line in enumerate(block.split("\n"), line_count + 1):
            try:
                row = _decode_row(decoder, line) if line.strip() else {}
            except (ValueError, RecursionError) as error:
                reason = getattr(error, "msg", error)
                rows.defects[line_number] = f"expected one JSON object per line ({reason})"
                continue
            if not row:
                continue
            if tuple(row) != keys:
                keys = tuple(row)
                key_indexes = [indexes_by_name.setdefault(x, len(indexes_by_name)) for x in keys]
                if len(indexes_by_name) > MAX_COLUMN_COUNT:
                    raise InputTooLargeError(f"the file has more than {MAX_COLUMN_COUNT} columns")
            if len(rows.widths) * len(indexes_by_name) > MAX_CHUNK_CELL_COUNT:
                yield rows.create_chunk(list(indexes_by_name))
                rows = _SparseRows()
            rows.values += row.values()
            rows.column_indexes += key_indexes
            rows.widths[line_number] = len(row)
            rows.key_lists.setdefault(keys, line_number)
        line_count += block.count("\n")
        if indexes_by_name:
            last_line = None if block.endswith("\n") else UnterminatedLine(line_count + 1)
            yield replace(rows.create_chunk(list(indexes_by_name)), unterminated_line=last_line)
        elif rows.defects:
            raise InvalidInputError(f"line {min(rows.defects)}: {rows.defects[min(rows.defects)]}")
    if not indexes_by_name:
        raise InvalidInputError("the file has no columns")


def check_alias_keys(chunk: TableChunk, names: list[str], options: ReadOptions) -> None:
    """Refuse a row that would lose a value, because another row has a preferred key for it."""
    for name, index in options.find_column_indexes(chunk.header, names).items():
        alias_keys, is_empty = options.list_column_keys([name]), pc.equal(chunk.cells[index], "")
        for key, cells in zip(chunk.header, chunk.cells.columns, strict=True):
            if len(alias_keys) == 1 or normalize_column_name(key) not in alias_keys:
                continue
            for row_index in np.flatnonzero(pc.and_(is_empty, pc.not_equal(cells, "")))[:1]:
                raise InvalidInputError(
                    f"line {chunk.line_numbers[row_index]} has {format_value(key)}, but no "
                    f"{format_value(chunk.header[index])}; choose one with --column {name}=KEY"
                )


def check_omitted_keys(
    chunk: TableChunk,
    required_keys: Mapping[str, str | None],
    unread_keys: Collection[str],
    label_key: str | None,
) -> None:
    """Refuse a row in which an unread key could be an omitted feature under another name.

    `required_keys` has each feature's key, or None if no row has had it. A row without
    `label_key` is invalid anyway.
    """
    for keys, line_number in chunk.key_lists.items() if unread_keys else ():
        absent_names = [name for name, key in required_keys.items() if key not in keys]
        other_keys = [key for key in keys if key in unread_keys]
        if absent_names and other_keys and (label_key is None or label_key in keys):
            raise InvalidInputError(
                f"line {line_number} has no {absent_names[0]!r}, but has the unread keys "
                f"{', '.join(map(format_value, other_keys[:MAX_LISTED_KEY_COUNT]))}; map it with "
                "--column, write nulls, or pass --ignore-column KEY for each that is no feature"
            )


def _decode_row(decoder: json.JSONDecoder, line: str) -> dict[str, Any]:
    pairs = decoder.decode(line)
    if not isinstance(pairs, tuple):
        raise ValueError("the value is not an object")
    row = dict(pairs)
    if len(row) < len(pairs):
        raise ValueError("a key appears twice")
    if "\\u" in line:
        "".join(map(_format_cell, chain(row, row.values()))).encode()  # Refuses a lone surrogate.
    return row


def _format_cell(value: Any) -> str:
    return UNSUPPORTED_CELL if type(value) in (list, tuple) else _CONSTANT_CELLS.get(value, value)
