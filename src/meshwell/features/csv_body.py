"""CSV request bodies."""

import functools
import io
from array import array
from collections.abc import Generator, Sequence

from meshwell.features.csv_table import MAX_HEADER_LENGTH, CsvChunk, CsvTable, find_column_positions
from meshwell.features.errors import InputTooLargeError, InvalidInputError
from meshwell.features.limits import MAX_ROW_COUNT, check_row_count
from meshwell.features.steps import StepEncoder
from meshwell.features.values import EncodedBatch, ValueEncoder

# About a millisecond of work if the lines are irregular.
CHUNK_LINE_COUNT = 400
PLAIN_CHUNK_BYTES = 192 * 1024
MAX_LINE_COUNT = 4 * MAX_ROW_COUNT


def encode_csv_body(
    encoder: ValueEncoder, body: bytes, encoding: str
) -> Generator[None, None, EncodedBatch]:
    """Encode `body` in steps, yielding between them."""
    if len(body) > PLAIN_CHUNK_BYTES and (
        batch := (yield from _encode_plain_chunks(encoder, body, encoding))
    ):
        return batch
    table = _open_table(encoder, body, encoding)
    positions = find_column_positions(table.header, encoder.column_names)
    encoder.require_columns(positions)
    steps = StepEncoder(encoder)
    while True:
        lines = table.read_lines(CHUNK_LINE_COUNT)
        yield from _encode_lines(steps, table, positions, lines)
        check_row_count(steps.row_count)
        if table.line_count > MAX_LINE_COUNT:
            raise InputTooLargeError(f"the body has more than {MAX_LINE_COUNT} lines")
        if len(lines) < CHUNK_LINE_COUNT:
            return steps.get_batch()
        yield


def _open_table(encoder: ValueEncoder, body: bytes, encoding: str) -> CsvTable:
    return CsvTable(io.TextIOWrapper(io.BytesIO(body), encoding, newline=""), encoder.column_names)


@functools.lru_cache(maxsize=8)
def _find_plain_layout(encoder: ValueEncoder, line: bytes, encoding: str) -> bytes:
    """Return each cell's index in `encoder.column_names`, or -1, as int16.

    The result is empty unless `line` is a comma-separated header whatever lines follow it.
    """
    names = encoder.column_names
    try:
        table = _open_table(encoder, line, encoding)
        positions = find_column_positions(table.header, names)
    except InvalidInputError:
        return b""
    if (
        table.delimiter != ","
        or encoding == "utf-16"
        or b"\r" in line[:-2]
        or len(positions) <= max(1, len(names) // 2)
        or any(name[:1].isdigit() for name in table.header)
    ):
        return b""
    indexes = {position: names.index(name) for name, position in positions.items()}
    return array("h", [indexes.get(i, -1) for i in range(len(table.header))]).tobytes()


def encode_plain_csv(encoder: ValueEncoder, body: bytes, encoding: str) -> EncodedBatch | None:
    """Encode `body` in one step, or return None if it is large or not plain (see `plain_csv.h`)."""
    start = body.find(b"\n", 0, MAX_HEADER_LENGTH) + 1
    if len(body) > PLAIN_CHUNK_BYTES or not (
        layout := _find_plain_layout(encoder, body[:start], encoding)
    ):
        return None
    return encoder.encode_plain_body(body[start:], layout)


def _encode_plain_chunks(
    encoder: ValueEncoder, body: bytes, encoding: str
) -> Generator[None, None, EncodedBatch | None]:
    """Return None at the first chunk of lines that is not plain."""
    start = body.find(b"\n", 0, MAX_HEADER_LENGTH) + 1
    if not (layout := _find_plain_layout(encoder, body[:start], encoding)):
        return None
    steps = StepEncoder(encoder)
    while True:
        end = body.find(b"\n", start + PLAIN_CHUNK_BYTES) + 1 or len(body)
        is_too_long = end - start > 2 * PLAIN_CHUNK_BYTES
        if is_too_long or (batch := encoder.encode_plain_body(body[start:end], layout)) is None:
            return None
        steps.add_batch(batch)
        check_row_count(steps.row_count)
        if end == len(body):
            return steps.get_batch()
        start = end
        yield


def _encode_lines(
    steps: StepEncoder, table: CsvTable, positions: dict[str, int], lines: list[str]
) -> Generator[None, None, None]:
    encoder, detector = steps.encoder, table.decimal_detector
    line_numbers: Sequence[int] = range(table.line_count + 1, table.line_count + 1 + len(lines))
    sources: dict[str, object]
    if cells := table.split_lines(lines):
        row_count, cell_text, row_positions = len(lines), cells.text, None
        sources = {name: cells.spans[position] for name, position in positions.items()}
        names = [name for name, position in positions.items() if cells.marks[position]]
        rows = cells.decode_rows([positions[name] for name in names])
    else:
        chunk = CsvChunk()
        table.parse_lines(lines, chunk)
        for index, defect in chunk.malformed_rows.items():
            raise InvalidInputError(
                f"row {steps.row_count + index + 1} (line {chunk.line_numbers[index]}): {defect}"
            )
        names, line_numbers = list(positions), chunk.line_numbers
        rows = ([row[position] for position in positions.values()] for row in chunk.rows)
        row_count, cell_text = len(chunk.rows), b""
        row_positions = tuple(positions.get(name, -1) for name in encoder.column_names)
        sources = dict.fromkeys(positions, chunk.rows)
    yield from detector.scan_chunk(rows, line_numbers, names, encoder.numeric_columns)
    missing_values = [None] * row_count
    ordered_sources = [sources.get(name, missing_values) for name in encoder.column_names]
    yield from steps.add_rows(ordered_sources, row_positions, detector.mark, cell_text)
