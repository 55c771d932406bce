"""The public encoder."""

import re
from collections.abc import Generator, Mapping, Sequence
from typing import Any

from meshwell.features.batch import RowKind
from meshwell.features.columns import Columns, select_columns, select_rows
from meshwell.features.csv_body import encode_csv_body, encode_plain_csv
from meshwell.features.errors import InputTooLargeError, UnsupportedMediaTypeError, format_value
from meshwell.features.json_body import START_PATTERN, JsonBodyEncoder
from meshwell.features.limits import MAX_BODY_BYTES
from meshwell.features.spec import FeatureSpec
from meshwell.features.values import EncodedBatch, ValueEncoder

MAX_PLAIN_JSON_BYTES = 384 * 1024  # About a millisecond of work.
# curl and urllib send the second one for any body unless the caller sets the header.
_UNDECLARED_MEDIA_TYPES = ("", "application/x-www-form-urlencoded")
_CHARSET_PATTERN = re.compile(r'charset="?([^";\s]*)')
_CSV_ENCODINGS = {
    "utf-8": "utf-8-sig",
    "us-ascii": "utf-8-sig",
    "utf-16": "utf-16",
    "iso-8859-1": "iso-8859-1",
    "windows-1252": "windows-1252",
}


class RowEncoder:
    """Maps rows to one parameter index per field, as `spec` prescribes.

    Columns that `spec` does not use are ignored. Bad input raises InvalidInputError.
    """

    def __init__(self, spec: FeatureSpec) -> None:
        self.spec = spec
        self._encoders = {flag: ValueEncoder(spec, with_labels=flag) for flag in (False, True)}
        self._json_encoders = {
            flag: JsonBodyEncoder(encoder) for flag, encoder in self._encoders.items()
        }

    def encode_columns(
        self, columns: Columns, kind: RowKind | None = RowKind.LABELLED
    ) -> EncodedBatch:
        """Encode a mapping from column name to values."""
        encoder = self._encoders[kind is RowKind.LABELLED]
        sources = select_columns(encoder, columns)
        return encoder.encode_values(sources, len(sources[0]), encoder.create_normalizer())

    def encode_rows(
        self, rows: Sequence[Mapping[str, Any]], kind: RowKind | None = RowKind.LABELLED
    ) -> EncodedBatch:
        """Encode mappings from column name to value. A column absent from some rows is missing."""
        encoder = self._encoders[kind is RowKind.LABELLED]
        return encoder.encode_rows(select_rows(encoder, rows))

    def encode_body(
        self, body: bytes, content_type: str, kind: RowKind | None = RowKind.LABELLED
    ) -> Generator[None, None, EncodedBatch]:
        """Encode a JSON array of rows, a JSON object of columns, or CSV.

        The generator yields after about each millisecond of work, so that an event loop can serve
        other requests, and returns the batch. A typical 300-row body never yields.
        """
        with_labels = kind is RowKind.LABELLED
        if len(body) > MAX_BODY_BYTES:
            raise InputTooLargeError(f"the body is larger than {MAX_BODY_BYTES} bytes")
        if batch := self.encode_plain_body(body, content_type, with_labels):
            return batch
        if encoding := _find_csv_encoding(body, content_type):
            return (yield from encode_csv_body(self._encoders[with_labels], body, encoding))
        return (yield from self._json_encoders[with_labels].encode_body(body))

    def encode_plain_body(
        self, body: bytes, content_type: str, with_labels: bool = True
    ) -> EncodedBatch | None:
        """Return the result of `encode_body` if one native pass yields it, and otherwise None."""
        encoder = self._encoders[with_labels]
        if content_type != "application/json" and (
            encoding := _find_csv_encoding(body, content_type)
        ):
            return encode_plain_csv(encoder, body, encoding)
        return encoder.encode_plain_body(body) if len(body) <= MAX_PLAIN_JSON_BYTES else None


def _find_csv_encoding(body: bytes, content_type: str) -> str | None:
    """Return the text encoding of a CSV body, or None for a JSON body."""
    media_type, _, parameters = content_type.lower().partition(";")
    media_type = media_type.strip()
    is_undeclared = media_type in _UNDECLARED_MEDIA_TYPES
    if media_type == "application/json" or (is_undeclared and START_PATTERN.match(body)):
        return None
    if media_type != "text/csv" and not is_undeclared:
        raise UnsupportedMediaTypeError(
            f"Content-Type must be application/json or text/csv, got {format_value(content_type)}"
        )
    match = _CHARSET_PATTERN.search(parameters) if parameters else None
    charset = match[1] if match else "utf-8"
    if charset not in _CSV_ENCODINGS:
        raise UnsupportedMediaTypeError(
            f"charset must be one of {', '.join(_CSV_ENCODINGS)}, got {format_value(charset)}"
        )
    return _CSV_ENCODINGS[charset]


def run_to_completion(steps: Generator[None, None, EncodedBatch]) -> EncodedBatch:
    """Run `RowEncoder.encode_body` without interleaving other work."""
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        batch: EncodedBatch = stop.value
        return batch
