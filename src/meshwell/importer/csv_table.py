"""The data rows of a CSV file, without blank rows, repeated headers, totals and footers."""

import re
from collections.abc import Iterable, Iterator
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from meshwell.features import InvalidInputError
from meshwell.features.csv_layout import (
    REPORT_FOOTER_PATTERN,
    SUMMARY_LABEL_PATTERN,
    is_summary_row,
)
from meshwell.features.spelling import normalize_column_name
from meshwell.importer.chunk import LineNumbers, TableChunk, UnterminatedLine
from meshwell.importer.csv_header import (
    CsvLayout,
    check_quoted_line_breaks,
    describe_second_header,
    split_line,
)
from meshwell.importer.text_input import MAX_ROW_LENGTH, terminate_line

# Above the length of a block. Only blank lines, which Arrow expands to whole rows, can exceed it.
MAX_BLOCK_CELL_COUNT = 2**22
_OPEN_QUOTE_DEFECT = (
    "a quoted cell does not end; check the quotation marks, and that the file is complete"
)


def read_csv_chunks(blocks: Iterable[str], layout: CsvLayout) -> Iterator[TableChunk]:
    """Parse `blocks` of lines, the first of which follows the header."""
    next_line_number, open_record = layout.line_count + 1, ""
    open_line_numbers = np.empty(0, np.int64)
    for raw_block in blocks:
        block = terminate_line(raw_block)
        is_terminated = len(block) == len(raw_block)
        line_count = block.count("\n")
        line_indexes = np.arange(line_count)
        if line_count * layout.row_width > MAX_BLOCK_CELL_COUNT:
            block, line_indexes = _remove_blank_lines(block)
        # The last record is the blank line added here, unless a quoted cell is still open.
        text = f"{open_record}{block}\n"
        text_line_numbers = np.concatenate(
            [open_line_numbers, next_line_number + line_indexes, [next_line_number + line_count]]
        )
        next_line_number += line_count
        cells, irregular_records = _parse_records(text, layout)
        is_regular = np.ones(len(cells) + len(irregular_records), bool)
        is_regular[list(irregular_records)] = False
        line_counts, open_record = np.ones(len(is_regular), np.int64), ""
        if len(is_regular) < len(text_line_numbers):
            line_counts[is_regular] += sum(pc.count_substring(x, "\n").to_numpy() for x in cells)
            for index, record in irregular_records.items():
                line_counts[index] += record.count("\n")
            open_record = _check_multiline_records(text, line_counts, text_line_numbers, layout)
        starts = np.cumsum(line_counts) - line_counts
        line_numbers, open_line_numbers = (
            text_line_numbers[starts],
            text_line_numbers[starts[-1] : -1],
        )
        if open_record:
            cells = cells[: is_regular[:-1].sum()]
            irregular_records.pop(len(is_regular) - 1, None)
        irregular_rows = {
            int(line_numbers[index]): split_line(record.replace("\n", " "), layout.delimiter)
            for index, record in irregular_records.items()
        }
        chunk = _select_data_rows(
            cells, line_numbers[is_regular][: len(cells)], irregular_rows, layout
        )
        if not is_terminated:
            number = int(line_numbers[-1 if open_record else -2])
            line = UnterminatedLine(number, layout.row_width - 1, raw_block.endswith('"'))
            chunk = replace(chunk, unterminated_line=line)
            if open_record.count("\n") == 1:  # More lines may be rows after a stray quotation mark.
                chunk.defects[number], open_record = _OPEN_QUOTE_DEFECT, ""
        yield chunk
        if len(open_record) > MAX_ROW_LENGTH:
            break
    if open_record:
        raise InvalidInputError(f"line {open_line_numbers[0]}: {_OPEN_QUOTE_DEFECT}")


def _remove_blank_lines(block: str) -> tuple[str, LineNumbers]:
    """Return the other lines and their indexes. No value depends on a quoted blank line."""
    lines = block.split("\n")
    indexes = [index for index, line in enumerate(lines) if line]
    return "".join(f"{lines[index]}\n" for index in indexes), np.array(indexes, np.int64)


def _parse_records(text: str, layout: CsvLayout) -> tuple[pa.RecordBatch, dict[int, str]]:
    """Return the records of the expected width, and the text of the others by their index."""
    irregular_records = {}

    def record_irregular_row(row: pyarrow.csv.InvalidRow) -> str:
        irregular_records[row.number - 1] = row.text
        return "skip"

    if ' "' in text:  # Arrow takes a quotation mark after a space literally.
        text = re.sub(f'(^|[\n{layout.delimiter}]) *((?:"[^"]*")+)', r"\1\2", text)
    data, names = text.encode(), list(map(str, range(layout.row_width)))
    table = pyarrow.csv.read_csv(
        pa.BufferReader(data),
        pyarrow.csv.ReadOptions(use_threads=False, block_size=len(data) + 1, column_names=names),
        pyarrow.csv.ParseOptions(
            delimiter=layout.delimiter,
            newlines_in_values=True,
            ignore_empty_lines=False,
            invalid_row_handler=record_irregular_row,
        ),
        pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
    )
    return pa.record_batch([x.combine_chunks() for x in table.columns], names), irregular_records


def _check_multiline_records(
    text: str, line_counts: LineNumbers, line_numbers: LineNumbers, layout: CsvLayout
) -> str:
    """Check the complete records, and return the text of the last one if it is incomplete."""
    lines, starts = re.findall(".*\n", text), np.cumsum(line_counts) - line_counts
    for index in np.flatnonzero(line_counts[:-1] > 1):
        check_quoted_line_breaks(
            lines[starts[index] : starts[index + 1]],
            line_numbers[starts[index]],
            layout.delimiter,
            len(layout.header),
        )
    return "".join(lines[starts[-1] : -1])


def _select_data_rows(
    cells: pa.RecordBatch,
    line_numbers: LineNumbers,
    irregular_rows: dict[int, list[str]],
    layout: CsvLayout,
) -> TableChunk:
    header = layout.header
    is_unusual = _find_unusual_rows(cells, layout).to_numpy(zero_copy_only=False)
    is_unusual[:1] = True  # It may hold units.
    unusual_columns = (pc.utf8_trim_whitespace(x).to_pylist() for x in cells.filter(is_unusual))
    unusual_rows = map(list, zip(*unusual_columns, strict=True))
    rows = dict(zip(line_numbers[is_unusual].tolist(), unusual_rows, strict=True)) | irregular_rows
    skipped_line_numbers, summary_line_numbers, defects = [], [], {}
    for line_number, row in sorted(rows.items()):
        if not any(row) or is_repeated_header(row, header, line_number):
            skipped_line_numbers.append(line_number)
        elif is_summary_row(row, header, layout.first_id if len(row) < len(header) else None):
            summary_line_numbers.append(line_number)
        elif len(row) != layout.row_width:
            defects[line_number] = f"{len(row)} cells, expected {layout.row_width}"
        elif len(row) != layout.header_width and any(row[len(header) :]):
            defects[line_number] = f"{len(row)} cells, expected {len(header)}"
    is_data = ~np.isin(line_numbers, [*skipped_line_numbers, *summary_line_numbers, *defects])
    data_cells = pa.record_batch(cells.columns[: len(header)], header)
    data_cells = (
        data_cells[:-1]
        if is_data[:-1].all() and not is_data[-1:].any()
        else data_cells.filter(is_data)
    )
    return TableChunk(data_cells, line_numbers[is_data], defects, summary_line_numbers)


def _find_unusual_rows(cells: pa.RecordBatch, layout: CsvLayout) -> pa.BooleanArray:
    """Mark a superset of the rows that are not data, so that few are examined one by one."""
    is_unusual = pa.repeat(False, len(cells))
    for index, column in enumerate(cells.columns[:2]):
        texts, pattern = pc.utf8_trim_whitespace(column), REPORT_FOOTER_PATTERN
        if index == 0:
            pattern += rf"|{SUMMARY_LABEL_PATTERN}|^\W+$"
        is_unusual = pc.or_(is_unusual, pc.is_in(texts, pa.array(["", *layout.header])))
        is_text = pc.invert(pc.ascii_is_decimal(texts))  # No pattern matches digits alone.
        is_match = pc.match_substring_regex(texts.filter(is_text), pattern)
        is_unusual = pc.or_(is_unusual, pc.replace_with_mask(is_text, is_text, is_match))
    if layout.row_width != layout.header_width:
        for column in cells.columns[len(layout.header) :]:
            is_unusual = pc.or_(is_unusual, pc.not_equal(column, ""))
    return is_unusual


def is_repeated_header(row: list[str], header: list[str], line_number: int) -> bool:
    """Raise InvalidInputError for a header that assigns the rows below it to other columns."""
    keys, header_keys = (list(map(normalize_column_name, cells)) for cells in (row, header))
    if 2 * len(set(keys).intersection(header_keys) - {""}) <= len(header):
        return False
    if keys[: len(header)] != header_keys:
        raise InvalidInputError(describe_second_header(line_number))
    return True
