"""JSON request bodies: an array of rows, or an object of columns."""

import re
from collections.abc import Generator, Iterator
from typing import Any

import msgspec
from msgspec.structs import astuple

from meshwell.features.columns import select_columns
from meshwell.features.errors import InputTooLargeError, InvalidInputError, format_value
from meshwell.features.json_text import STRING_PATTERN, decode_json, find_chunk_end
from meshwell.features.limits import MAX_COLUMN_COUNT, check_row_count
from meshwell.features.steps import StepEncoder
from meshwell.features.values import EncodedBatch, ValueEncoder

# Each is about a millisecond of work.
ROWS_CHUNK_BYTES = 128 * 1024
COLUMNS_CHUNK_BYTES = 64 * 1024

START_PATTERN = re.compile(rb"(?:\xef\xbb\xbf)?[ \t\r\n]*([\[{])")
_KEY_PATTERN = re.compile(rb"[ \t\r\n]*(%s)[ \t\r\n]*:[ \t\r\n]*" % STRING_PATTERN)
_SPACE_PATTERN = re.compile(rb"[ \t\r\n]*")
_VALUES_DECODER = msgspec.json.Decoder(list[Any])


class JsonBodyEncoder:
    """Encodes a JSON body in steps. Each generator yields between steps, never after the last."""

    def __init__(self, encoder: ValueEncoder) -> None:
        self._encoder = encoder
        attributes = {f"column_{i}": name for i, name in enumerate(encoder.column_names)}
        # Decoding into a struct skips unused columns without creating their values.
        record_type: Any = msgspec.defstruct(
            "Record",
            [(attribute, Any, msgspec.UNSET) for attribute in attributes],
            rename=attributes,
            gc=False,
        )
        self._rows_decoder = msgspec.json.Decoder(list[record_type])
        self._columns_decoder = msgspec.json.Decoder(record_type)

    def encode_body(self, body: bytes) -> Generator[None, None, EncodedBatch]:
        match = START_PATTERN.match(body)
        if match is None:
            raise InvalidInputError(
                "expected a JSON array of rows or a JSON object of columns, "
                f"got {format_value(body[:80].decode(errors='replace'))}"
            )
        if match[1] == b"[":
            return self._encode_rows(body, match.end())
        return self._encode_columns(body, match.end())

    def _encode_rows(self, body: bytes, start: int) -> Generator[None, None, EncodedBatch]:
        encoder, steps = self._encoder, StepEncoder(self._encoder)
        absent_columns = list(encoder.column_indexes)
        while True:
            end = find_chunk_end(body, start, ROWS_CHUNK_BYTES, 1, steps.row_count)
            is_last_chunk = not body.startswith(b",", end)
            if batch := encoder.encode_plain_body(_create_array(body, start, end)):
                check_row_count(steps.row_count + batch.row_count)
                steps.add_batch(batch)
                absent_columns = []  # A plain chunk has every required column.
            else:
                rows = self._decode_rows(body, start, end, steps.row_count)
                check_row_count(steps.row_count + len(rows))
                absent_columns = encoder.find_absent_columns(rows, absent_columns)
                lacks_labels = encoder.with_labels and encoder.column_indexes[-1] in absent_columns
                if rows and (is_last_chunk or lacks_labels):
                    encoder.reject_absent_columns(absent_columns)
                sources = [rows] * len(encoder.column_indexes)
                yield from steps.add_rows(sources, encoder.column_indexes)
            if is_last_chunk:
                _require_document_end(body, end, b"]")
                return steps.get_batch()
            start = end + 1
            yield

    def _decode_rows(
        self, body: bytes, start: int, end: int, first_row_index: int
    ) -> list[tuple[Any, ...]]:
        try:
            return list(map(astuple, _decode_elements(body, start, end, self._rows_decoder)))
        except msgspec.ValidationError:
            values = _decode_elements(body, start, end, _VALUES_DECODER)
        index, value = next(item for item in enumerate(values) if not isinstance(item[1], dict))
        raise InvalidInputError(
            f"row {first_row_index + index + 1} must be a JSON object, got {format_value(value)}"
        )

    def _encode_columns(self, body: bytes, start: int) -> Generator[None, None, EncodedBatch]:
        encoder = self._encoder
        if len(body) <= COLUMNS_CHUNK_BYTES:
            _require_document_end(body, find_chunk_end(body, start, len(body), 0), b"}")
            record = decode_json(body[start - 1 :], self._columns_decoder, start - 1)
            named_values = zip(encoder.column_names, astuple(record), strict=True)
            columns = {name: values for name, values in named_values if values is not msgspec.UNSET}
        else:
            columns = yield from _decode_large_columns(body, start, encoder.column_names)
            yield
        steps = StepEncoder(encoder)
        yield from steps.add_rows(select_columns(encoder, columns))
        return steps.get_batch()


def _decode_large_columns(
    body: bytes, start: int, used_columns: tuple[str, ...]
) -> Generator[None, None, dict[str, Any]]:
    """Decode the members of the object that opens before `start`, keeping `used_columns`."""
    columns: dict[str, Any] = {}
    yield_offset = start + COLUMNS_CHUNK_BYTES
    while True:
        match = _KEY_PATTERN.match(body, start)
        if match is None:
            raise InvalidInputError(f"malformed JSON at byte {start}: expected a column name")
        name: str = decode_json(match[1], text_offset=match.start(1))
        start = match.end()
        if name in columns:
            raise InvalidInputError(f"column {format_value(name)} appears twice")
        if len(columns) == MAX_COLUMN_COUNT:
            raise InputTooLargeError(f"more than {MAX_COLUMN_COUNT} columns")
        if body.startswith(b"[", start):
            values = []
            for chunk, end in _iterate_array_chunks(body, start + 1):
                values += chunk
                check_row_count(len(values))
                if end > yield_offset:
                    yield_offset = end + COLUMNS_CHUNK_BYTES
                    yield
            end = _skip_bracket(body, end, b"]")
        else:
            end = find_chunk_end(body, start, 0, -1)
            values = decode_json(body[start:end], text_offset=start)
            yield
        columns[name] = values if name in used_columns else None
        if not body.startswith(b",", end):
            _require_document_end(body, end, b"}")
            return columns
        start = end + 1


def _iterate_array_chunks(body: bytes, start: int) -> Iterator[tuple[list[Any], int]]:
    """Yield the elements of the array that opens before `start`, and where each chunk ends."""
    while True:
        end = find_chunk_end(body, start, COLUMNS_CHUNK_BYTES, -1)
        yield _decode_elements(body, start, end, _VALUES_DECODER), end
        if not body.startswith(b",", end):
            return
        start = end + 1


def _create_array(body: bytes, start: int, end: int) -> bytes:
    return b"".join((b"[", memoryview(body)[start:end], b"]"))


def _decode_elements(
    body: bytes, start: int, end: int, decoder: msgspec.json.Decoder[list[Any]]
) -> list[Any]:
    """Decode the consecutive array elements in `body[start:end]`."""
    elements = decode_json(_create_array(body, start, end), decoder, start - 1)
    if not elements and (body.startswith(b",", start - 1) or body.startswith(b",", end)):
        raise InvalidInputError(f"malformed JSON at byte {end}: expected a value")
    return elements


def _skip_bracket(body: bytes, offset: int, bracket: bytes) -> int:
    """Return the offset after the closing `bracket` at `offset` and any whitespace."""
    match = _SPACE_PATTERN.match(body, offset + 1)
    if match is None or not body.startswith(bracket, offset):
        raise InvalidInputError(f"malformed JSON at byte {offset}: expected {bracket.decode()!r}")
    return match.end()


def _require_document_end(body: bytes, offset: int, bracket: bytes) -> None:
    offset = _skip_bracket(body, offset, bracket)
    if offset != len(body):
        raise InvalidInputError(f"malformed JSON at byte {offset}: data after the document")
