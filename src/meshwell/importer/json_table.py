"""JSON Lines. Arrow's reader is not used, because one invalid line or mixed type fails a block."""

import json
from collections.abc import Iterable, Iterator
from itertools import chain
from operator import methodcaller
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshwell.features import InputTooLargeError, InvalidInputError
from meshwell.features.limits import MAX_COLUMN_COUNT
from meshwell.importer.chunk import UNSUPPORTED_CELL, TableChunk

_CONSTANT_CELLS = {None: "", True: "true", False: "false"}


def read_json_chunks(blocks: Iterable[str], mark_character: str) -> Iterator[TableChunk]:
    """Parse `blocks` of whole lines. A chunk's header has every key so far."""
    decoder = json.JSONDecoder(
        parse_float=methodcaller("replace", ".", mark_character),
        parse_int=str,
        parse_constant=str,
        object_pairs_hook=tuple,
    )
    names: list[str] = []
    line_count = 0
    for block in blocks:
        values: list[Any] = []  # Row after row, each in the order of `names`.
        row_widths, defects = {}, {}
        for line_number, line in enumerate(block.split("\n"), line_count + 1):
            try:
                row = _decode_row(decoder, line)
            except (ValueError, RecursionError) as error:
                if line.strip():
                    reason = getattr(error, "msg", error)
                    defects[line_number] = f"expected one JSON object per line ({reason})"
                continue
            if list(row) != names:
                row = dict.fromkeys(names) | row
                if len(names := list(row)) > MAX_COLUMN_COUNT:
                    raise InputTooLargeError(f"the file has more than {MAX_COLUMN_COUNT} columns")
            values += row.values()
            row_widths[line_number] = len(row)
        line_count += block.count("\n")
        if names:
            columns = _split_columns(values, np.fromiter(row_widths.values(), int), len(names))
            line_numbers = np.fromiter(row_widths, np.int64)
            yield TableChunk(pa.record_batch(columns, names), line_numbers, defects)
        elif defects:
            raise InvalidInputError(f"line {min(defects)}: {defects[min(defects)]}")
    if not names:
        raise InvalidInputError("the file has no columns")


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


def _split_columns(values: list[Any], widths: NDArray[Any], column_count: int) -> list[pa.Array]:
    if not set(map(type, values)) <= {str, type(None)}:
        values = [value if type(value) is str else _format_cell(value) for value in values]
    cells, starts = pa.array(values, pa.string()), np.cumsum(widths) - widths
    return [
        cells.take(pa.array(starts + index, mask=widths <= index)).fill_null("")
        for index in range(column_count)
    ]


def _format_cell(value: Any) -> str:
    return UNSUPPORTED_CELL if type(value) in (list, tuple) else _CONSTANT_CELLS.get(value, value)
