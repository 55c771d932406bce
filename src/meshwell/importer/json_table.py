"""JSON Lines. Arrow's reader is not used, because one invalid line or mixed type fails a block."""

import json
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import Any

import numpy as np
import pyarrow as pa

from meshwell.features import InputTooLargeError, InvalidInputError
from meshwell.features.limits import MAX_COLUMN_COUNT
from meshwell.importer.chunk import UNSUPPORTED_CELL, TableChunk

_CONSTANT_CELLS = {None: "", True: "true", False: "false"}


def read_json_chunks(blocks: Iterable[str], mark_character: str) -> Iterator[TableChunk]:
    """Parse `blocks` of whole lines. A chunk's header has every key so far."""
    decoder = json.JSONDecoder(
        parse_float=lambda text: text.replace(".", mark_character),
        parse_int=str,
        parse_constant=str,
        object_pairs_hook=tuple,
    )
    names: dict[str, None] = {}
    line_count = 0
    for block in blocks:
        rows, defects = {}, {}
        for line_number, line in enumerate(block.split("\n"), line_count + 1):
            try:
                if line.strip():
                    rows[line_number] = _decode_row(decoder, line)
            except (ValueError, RecursionError) as error:
                reason = getattr(error, "msg", error)
                defects[line_number] = f"expected one JSON object per line ({reason})"
        line_count += block.count("\n")
        names.update(dict.fromkeys(chain.from_iterable(rows.values())))
        if len(names) > MAX_COLUMN_COUNT:
            raise InputTooLargeError(f"the file has more than {MAX_COLUMN_COUNT} columns")
        if names:
            columns = [
                pa.array([row.get(name, "") for row in rows.values()], pa.string())
                for name in names
            ]
            line_numbers = np.array(list(rows), np.int64)
            yield TableChunk(pa.record_batch(columns, list(names)), line_numbers, defects)
        elif defects:
            raise InvalidInputError(f"line {min(defects)}: {defects[min(defects)]}")
    if not names:
        raise InvalidInputError("the file has no columns")


def _decode_row(decoder: json.JSONDecoder, line: str) -> dict[str, str]:
    pairs = decoder.decode(line)
    if not isinstance(pairs, tuple):
        raise ValueError("the value is not an object")
    row = {key: value if type(value) is str else _format_cell(value) for key, value in pairs}
    if len(row) < len(pairs):
        raise ValueError("a key appears twice")
    if "\\u" in line:
        "".join(chain(row, row.values())).encode()  # Raises a ValueError for a lone surrogate.
    return row


def _format_cell(value: Any) -> str:
    return UNSUPPORTED_CELL if isinstance(value, list | tuple) else _CONSTANT_CELLS[value]
