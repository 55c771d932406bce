"""Leaves out a last line without a line break, unless no continuation could change its row.

Only the content decides: a writer can be on another host, paused for any time, or dead.
"""

import re
from collections.abc import Iterator, Mapping
from dataclasses import replace

import pyarrow as pa

from meshwell.features import ID_COLUMN, ColumnRule, Role
from meshwell.features.spelling import LABEL_WORDS, normalize_text
from meshwell.importer.chunk import TableChunk, UnterminatedLine
from meshwell.importer.options import ReadOptions
from meshwell.importer.tables import FileTable
from meshwell.importer.time_columns import list_time_indexes

_LABELS = {**LABEL_WORDS, "0": 0, "1": 1, "0.0": 0, "1.0": 1}
_ZONED_TIME_PATTERN = re.compile(r"(?i):\d\d([.,]\d+)? ?(z|[-+]\d\d:?\d\d)$")


def read_complete_rows(
    table: FileTable, rules: Mapping[str, ColumnRule], options: ReadOptions
) -> Iterator[TableChunk]:
    for chunk in table.chunks:
        if (line := chunk.unterminated_line) is None or _is_final(chunk, line, rules, options):
            yield chunk
            continue
        table.unread_line_warning = (
            f"Warning: line {line.number} was not read, because it has no line break and may be "
            "truncated. If the file is finished, run again with --complete."
        )
        table.notes.append(table.unread_line_warning)
        is_kept = chunk.line_numbers != line.number
        yield replace(
            chunk,
            cells=chunk.cells.filter(is_kept),
            line_numbers=chunk.line_numbers[is_kept],
            defects={number: x for number, x in chunk.defects.items() if number != line.number},
        )


def _is_final(
    chunk: TableChunk, line: UnterminatedLine, rules: Mapping[str, ColumnRule], options: ReadOptions
) -> bool:
    if line.number not in chunk.line_numbers or (index := line.last_cell_index) is None:
        return line.number not in chunk.defects
    if index in list_time_indexes(chunk.header, options):
        return line.is_quoted or bool(_ZONED_TIME_PATTERN.search(chunk.cells[index][-1].as_py()))
    indexes = options.find_column_indexes(chunk.header, list(rules))
    if index not in indexes.values():  # Without ids, every cell of the first row names the file.
        return ID_COLUMN in indexes or len(chunk.cells) > 1 or index >= len(chunk.header)
    # In free text, a quotation mark can be the first of a pair.
    return all(
        (line.is_quoted and rules[name].is_closed)
        or (rules[name].role is Role.LABEL and _ends_with_whole_label(chunk.cells[index]))
        for name, column_index in indexes.items()
        if column_index == index
    )


def _ends_with_whole_label(cells: pa.Array) -> bool:
    """Return whether the last cell is a label, and the start of no other, as "f" is of "fraud"."""
    text = normalize_text(cells[-1].as_py())
    spellings = {*_LABELS, *map(normalize_text, cells.unique().to_pylist())}
    return text in _LABELS and all(
        _LABELS.get(spelling) == _LABELS[text]
        for spelling in spellings
        if spelling.startswith(text)
    )
