"""JSON request bodies: an array of rows, or an object of columns."""

import json
import re
from array import array
from collections.abc import Generator

from meshwell.features.batch import EncodedBatch
from meshwell.features.errors import InvalidInputError, InvalidValueError, format_value
from meshwell.features.rules import Role
from meshwell.features.schema import STEP_BYTES, RowSchema, convert_value, extend_codes
from meshwell.native import _encoder

START_PATTERN = re.compile(rb"(?:\xef\xbb\xbf)?[ \t\r\n]*+([\[{])")


def _decode_value(text: bytes) -> object:
    """An array or object is never valid, so its content is not decoded."""
    if text.startswith((b"[", b"{")):
        return [] if text.startswith(b"[") else {}
    return json.loads(text.decode())


def encode_json_body(schema: RowSchema, body: bytes) -> Generator[None, None, EncodedBatch]:
    """Encode `body` in steps, yielding between them."""
    match = START_PATTERN.match(body)
    if match is None:
        raise InvalidInputError(
            "expected a JSON array of rows or a JSON object of columns, "
            f"got {format_value(body[:256].decode(errors='replace'))}"
        )
    names, has_rows = schema.column_names, match[1] == b"["

    def convert_deferred(row_index: int, column_index: int, text: bytes) -> int:
        if not text:
            raise InvalidInputError(
                f"row {row_index + 1}: required columns are absent: {names[column_index]!r}"
            )
        rule, value = schema.rules[column_index], _decode_value(text)
        if rule.role is Role.ID and isinstance(value, float) and b"e" in text.lower():
            reason = "a number with an exponent may be rounded; send the id as text"
            raise InvalidValueError(row_index, rule.name, text.decode(), reason)
        return convert_value(rule, row_index, value)

    def find_column(key: bytes) -> int:
        name = _decode_value(key)
        return names.index(name) if name in names else -1

    codes, value_counts = schema.allocate_codes(body), array("q", [-1]) * len(names)
    position = (match.start(1), 0, 0, 0)
    while True:
        try:
            position = _encoder.scan_json(
                schema.native_columns,
                codes,
                convert_deferred,
                STEP_BYTES,
                body,
                has_rows,
                find_column,
                value_counts,
                position,
            )
        except ValueError as error:
            raise InvalidInputError(str(error)) from None
        offset, row_count, _, _ = position
        if offset == len(body):
            break
        codes = extend_codes(codes, row_count)
        yield
    if not has_rows:
        row_count = schema.check_lengths(value_counts)
    if row_count and -1 in value_counts:
        absent_indexes = [index for index, count in enumerate(value_counts) if count < 0]
        schema.check_absent_columns([schema.rules[index] for index in absent_indexes])
        for index in () if has_rows else absent_indexes:  # The scan completes each row itself.
            codes[index, :row_count] = schema.rules[index].compute_code(None)
    return (yield from schema.create_batch_in_steps(codes, row_count))
