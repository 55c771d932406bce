"""Bounded scanning and decoding of JSON text, with errors that locate their cause."""

import json
import re
from typing import Any, TypeVar

import msgspec

from meshwell.features import _encode
from meshwell.features.errors import InputTooLargeError, InvalidInputError, format_value
from meshwell.features.limits import MAX_COLUMN_COUNT, MAX_JSON_DEPTH, MAX_ROW_BYTES

Decoded = TypeVar("Decoded")

STRING_PATTERN = rb'"(?:[^"\\]|\\.){0,1024}"'
_DUPLICATE_KEY = 1
_LIMIT_MESSAGES = {
    2: f"more than {MAX_COLUMN_COUNT} columns",
    3: f"JSON nested deeper than {MAX_JSON_DEPTH} levels",
    4: f"a row or value longer than {MAX_ROW_BYTES} bytes",
}
_ANY_DECODER: msgspec.json.Decoder[Any] = msgspec.json.Decoder()


def find_chunk_end(
    text: bytes, start: int, min_length: int, key_depth: int, first_row_index: int | None = None
) -> int:
    """Return the offset of the first top-level comma after `min_length` bytes from `start`.

    The scan also ends at the bracket that closes the enclosing container, or at the end of `text`.
    `key_depth` is the depth of the objects whose keys are column names, or -1 if there are none.
    """
    max_length = min_length + MAX_ROW_BYTES
    status, offset, comma_count = _encode.scan_members(
        text, start, min_length, max_length, key_depth, MAX_JSON_DEPTH, MAX_COLUMN_COUNT
    )
    if status == 0:
        return offset
    location = "" if first_row_index is None else f"row {first_row_index + comma_count + 1}: "
    if status == _DUPLICATE_KEY:
        match = re.compile(STRING_PATTERN).match(text, offset)
        name = match[0][1:-1].decode(errors="replace") if match else "..."
        raise InvalidInputError(f"{location}column {format_value(name)} appears twice")
    raise InputTooLargeError(location + _LIMIT_MESSAGES[status])


def decode_json(
    text: bytes, decoder: msgspec.json.Decoder[Decoded] = _ANY_DECODER, text_offset: int = 0
) -> Decoded:
    """Decode `text`, which starts at `text_offset` in its input and has passed `find_chunk_end`.

    Raises msgspec.ValidationError if the JSON is well formed but not of the decoder's type.
    """
    try:
        return decoder.decode(text)
    except (msgspec.DecodeError, UnicodeDecodeError):
        # Python writes NaN and Infinity as bare words, which only its own parser reads. Parsing
        # them lets the encoder name the row and column, or ignore them in an unused column.
        try:
            document = json.loads(text.decode())
            msgspec.json.encode(document)  # Raises a ValueError for a lone surrogate.
        except json.JSONDecodeError as error:
            offset = text_offset + len(error.doc[: error.pos].encode())
            reason = error.msg.removesuffix(" at").removesuffix(" starting")
            raise InvalidInputError(f"malformed JSON at byte {offset}: {reason}") from None
        except ValueError as error:
            raise InvalidInputError(f"malformed JSON: {error}") from None
    decoded: Decoded = msgspec.convert(document, decoder.type)
    return decoded
