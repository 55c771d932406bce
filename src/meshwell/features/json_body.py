"""JSON request bodies: an array of rows, or an object of columns."""

import json
import re
from collections.abc import Generator
from functools import partial

from meshwell.features.batch import (
    EVENT_TIME_COLUMN,
    RETRACTION_COLUMN,
    EarlierIdHash,
    PackedBatch,
    RowKind,
)
from meshwell.features.errors import InputTooLargeError, InvalidInputError
from meshwell.features.rules import Role
from meshwell.features.schema import STEP_BYTES, RowSchema, convert_value, reject_value
from meshwell.features.spelling import DecimalMark
from meshwell.native import _encoder

START_PATTERN = re.compile(rb"(?:\xef\xbb\xbf)?[ \t\r\n]*+[\[{]")
LEFT_BRACKET = ord("[")
_ROW_DECODER = json.JSONDecoder(parse_int=str)  # `int` refuses over 4,300 digits.


def _decode_value(text: bytes) -> object:
    """An array or object is never valid, so its content is not decoded."""
    if text.startswith((b"[", b"{")):
        return [] if text.startswith(b"[") else {}
    return json.loads(text.decode())


def _convert_deferred(
    schema: RowSchema,
    earlier_id_hashes: dict[int, EarlierIdHash],
    row_index: int,
    column_index: int,
    text: bytes,
) -> int:
    rule = schema.rules[column_index]
    try:
        value = _decode_value(text or b"null")
    except (json.JSONDecodeError, UnicodeDecodeError):
        raise
    except ValueError:  # `int` refuses over 4,300 digits.
        return reject_value(rule, row_index, "the number has too many digits", schema.invalid_rows)
    if rule.role is Role.ID and isinstance(value, float) and b"e" in text.lower():
        reason = "a number with an exponent may be rounded; send the id as text"
        return reject_value(rule, row_index, reason, schema.invalid_rows)
    return convert_value(
        rule, row_index, value, DecimalMark.ASSUMED_POINT, earlier_id_hashes, schema.invalid_rows
    )


def _check_row(schema: RowSchema, row_index: int, text: bytes) -> None:
    schema.check_row_keys(row_index, _ROW_DECODER.decode(text.decode(errors="replace")))


def _find_column(schema: RowSchema, key: bytes) -> int:
    """The scan has already compared a `key` without escapes with every column's name."""
    if schema.kind != RowKind.FRAUD_REPORTS and b"\\" not in key:
        return -1
    if (name := json.loads(key.decode(errors="replace"))) in schema.column_names:
        return schema.column_names.index(name)
    schema.check_retraction_keys([name])
    return -1


class JsonEncoder:
    def __init__(self, schema: RowSchema) -> None:
        self._schema = schema
        self._find_column = partial(_find_column, schema)
        self._check_row = partial(_check_row, schema)
        # A feature or the retraction flag is checked only beside an unused key, which is flag 2.
        # A scored row's time is none with a card.
        has_time = schema.kind is None and EVENT_TIME_COLUMN in schema.column_names
        self._required_flags = bytes(
            2
            if x.name == RETRACTION_COLUMN
            else x.is_required
            << (x.name in schema.feature_keys and not (has_time and x.format == "hour"))
            for x in schema.rules
        )
        self._absent_counts = b"\xff" * (8 * len(schema.rules))  # int64 -1 for each column

    def encode_body(self, body: bytes) -> Generator[None, None, PackedBatch]:
        """Encode `body` in steps, yielding between them."""
        schema, offset = self._schema, 0
        if not body or body[0] not in b"[{":
            if (match := START_PATTERN.match(body)) is None:
                raise InvalidInputError(
                    "expected a JSON array of rows or a JSON object of columns, "
                    "but the body starts with neither '[' nor '{'"
                )
            offset = match.end() - 1
        has_rows, position = body[offset] == LEFT_BRACKET, (offset, 0, 0, 0)
        codes, value_counts = schema.allocate_codes(body), bytearray(self._absent_counts)
        earlier_id_hashes: dict[int, EarlierIdHash] = {}
        convert_deferred = partial(_convert_deferred, schema, earlier_id_hashes)
        while True:
            try:
                position, row_count = _encoder.scan_json(
                    schema.native_columns,
                    codes,
                    convert_deferred,
                    STEP_BYTES,
                    body,
                    has_rows,
                    self._find_column,
                    self._required_flags,
                    self._check_row,
                    value_counts,
                    position,
                )
            except ValueError as error:
                raise InvalidInputError(str(error)) from None
            except OverflowError as error:
                raise InputTooLargeError(str(error)) from None
            if position[0] == len(body):
                break
            codes = schema.extend_codes(codes, position[1])
            yield
        if has_rows:  # The scan completes each row.
            row_count = position[1]
        elif row_count < 0:
            counts = memoryview(value_counts).cast("q").tolist()
            row_count = schema.check_lengths(counts)
            for index, count in enumerate(counts):
                if count < 0:
                    code = schema.rules[index].compute_code(None)
                    schema.view_codes(codes)[index, :row_count] = code
        return (yield from schema.pack_codes(codes, row_count, earlier_id_hashes))
