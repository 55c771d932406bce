"""The public encoder."""

import codecs
import re
from collections.abc import Collection, Generator, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from operator import itemgetter
from typing import Any

import numpy as np
from msgspec.structs import replace

from meshwell.features.batch import EncodedBatch, PackedBatch, RowKind, concatenate_batches
from meshwell.features.collisions import CollisionTracker
from meshwell.features.columns import Columns, ColumnValues, convert_column
from meshwell.features.csv_body import encode_csv_body
from meshwell.features.errors import (
    AbsentColumnsError,
    InputTooLargeError,
    InvalidInputError,
    UnsupportedMediaTypeError,
    format_value,
)
from meshwell.features.json_body import START_PATTERN, JsonEncoder
from meshwell.features.limits import MAX_BODY_BYTES
from meshwell.features.local_columns import LocalColumns
from meshwell.features.raw_values import RecordingSchema
from meshwell.features.rules import Role
from meshwell.features.schema import RowSchema, convert_value, get_row_schema
from meshwell.features.spec import FeatureSpec
from meshwell.features.spelling import DecimalMark
from meshwell.native import _encoder

ROWS_PER_CONVERSION = 16_384  # Bounds the memory for codes.
# curl and urllib send the second one for any body unless the caller sets the header.
_UNDECLARED_MEDIA_TYPES = ("", "application/x-www-form-urlencoded")
_FILE_SIGNATURES = {b"\x1f\x8b\x08": "gzip", b"PK\x03": "ZIP or Excel"}
_CSV_CHARSETS = ("utf-8", "us-ascii", "utf-16", "iso-8859-1", "windows-1252")


class RowEncoder:
    """Maps rows to one parameter index per field, as `spec` prescribes.

    With `kind` None, for scoring, only features are read. Other columns are ignored. Bad input
    raises InvalidInputError. Fraud reports have no features if their table lacks a required one.
    A row that omits a feature may have no unknown key other than `unused_keys`.
    Only `encode_body` returns the codes of `local_columns`.
    """

    def __init__(
        self,
        spec: FeatureSpec,
        collisions: CollisionTracker | None = None,
        unused_keys: Collection[str] = (),
        local_columns: LocalColumns = (),
    ) -> None:
        self._collisions, self._unused_keys = collisions, unused_keys
        self._local_columns = local_columns
        self._compile_spec(spec)

    def set_optional_columns(self, names: Collection[str]) -> None:
        """This changes no index. `names` may have columns that `spec` lacks."""
        names = tuple(name for name in names if name in self.spec.column_names)
        if names != self.spec.optional_columns:
            self._compile_spec(replace(self.spec, optional_columns=names))

    def _compile_spec(self, spec: FeatureSpec) -> None:
        self.spec, self._schemas = spec, dict[RowKind | None, RowSchema]()
        for kind in None, *RowKind:
            schema = get_row_schema(spec, kind, True, self._local_columns)
            if self._collisions:
                schema = schema.track_collisions(self._collisions.table)
            self._schemas[kind] = schema.declare_unused_keys(self._unused_keys)
        self._json_encoders = {kind: JsonEncoder(item) for kind, item in self._schemas.items()}

    @cached_property
    def _featureless_schema(self) -> RowSchema:
        schema = RowSchema(self.spec, RowKind.FRAUD_REPORTS, has_features=False)
        return schema.declare_unused_keys(self._unused_keys)

    def encode_columns(
        self, columns: Columns, kind: RowKind | None = RowKind.LABELLED
    ) -> EncodedBatch:
        """Encode a mapping from column name to values."""
        schema = self._schemas[kind]
        if kind == RowKind.FRAUD_REPORTS and not all(
            map(columns.__contains__, schema.required_names)
        ):
            schema = self._featureless_schema
        sources = [
            convert_column(rule.name, columns[rule.name], rule.role is not Role.NUMBER)
            if rule.name in columns
            else None
            for rule in schema.rules
        ]
        row_count = schema.check_lengths([-1 if x is None else len(x) for x in sources])
        return _encode_sources(schema, [[None] * row_count if x is None else x for x in sources])

    def encode_rows(
        self, rows: Sequence[Mapping[str, Any]], kind: RowKind | None = RowKind.LABELLED
    ) -> EncodedBatch:
        """Encode mappings from column name to value. An absent key is a missing value."""
        schema = self._schemas[kind]
        names = schema.column_names
        if len(names) > 1 and set(map(type, rows)) == {dict}:
            with suppress(KeyError):
                sources = list(zip(*map(itemgetter(*names), rows), strict=True))
                return _encode_sources(schema, sources)
        for number, row in enumerate(rows, start=1):
            if not isinstance(row, dict | Mapping):
                raise InvalidInputError(
                    f"row {number} must be a mapping, got a {type(row).__name__}"
                )
            schema.check_row_keys(number - 1, row)
        return _encode_sources(schema, [[row.get(name) for row in rows] for name in names])

    def encode_body(
        self,
        body: bytes,
        content_type: str,
        kind: RowKind | None = RowKind.LABELLED,
        invalid_rows: dict[str, list[int]] | None = None,
    ) -> Generator[None, None, PackedBatch]:
        """Encode a JSON array of rows, a JSON object of columns, or CSV.

        The generator yields after about each millisecond of work, so that an event loop can serve
        other requests, and returns the batch. A typical 300-row body never yields.
        With `invalid_rows`, for scoring, an invalid value is missing, and its row is added there.
        """
        if len(body) > MAX_BODY_BYTES:
            raise InputTooLargeError(f"the body is larger than {MAX_BODY_BYTES} bytes")
        if file_format := _FILE_SIGNATURES.get(body[:3]):
            raise UnsupportedMediaTypeError(
                f"the body is a {file_format} file: send uncompressed JSON or CSV"
            )
        schema, json_encoder = self._schemas[kind], self._json_encoders[kind]
        if invalid_rows is not None:
            schema = schema.tolerate_invalid_values(invalid_rows)
            json_encoder = JsonEncoder(schema)
        if is_json := content_type == "application/json" or _is_json(body, content_type):
            steps = json_encoder.encode_body(body)
        else:
            steps = _encode_csv(schema, body, content_type)
        if kind == RowKind.FRAUD_REPORTS:
            return self._encode_reports(steps, body, content_type, is_json)
        return steps

    def read_values(self, body: bytes, content_type: str) -> Generator[None, None, Columns]:
        """Return the values, as they were sent, of a body that `encode_body` read for scoring."""
        schema = RecordingSchema(self._schemas[None])
        if _is_json(body, content_type):
            yield from JsonEncoder(schema).encode_body(body)
        else:
            yield from _encode_csv(schema, body, content_type)
        return schema.columns

    def _encode_reports(
        self,
        steps: Generator[None, None, PackedBatch],
        body: bytes,
        content_type: str,
        is_json: bool,
    ) -> Generator[None, None, PackedBatch]:
        """Repeat `steps` without the features if a required column is absent."""
        with suppress(AbsentColumnsError):
            return (yield from steps)
        if is_json:
            return (yield from JsonEncoder(self._featureless_schema).encode_body(body))
        return (yield from _encode_csv(self._featureless_schema, body, content_type))


def _is_json(body: bytes, content_type: str) -> bool:
    media_type = content_type.lower().partition(";")[0].strip()
    if media_type in _UNDECLARED_MEDIA_TYPES:
        return START_PATTERN.match(body) is not None
    return media_type == "application/json"


def _encode_csv(
    schema: RowSchema, body: bytes, content_type: str
) -> Generator[None, None, PackedBatch]:
    media_type, _, parameters = content_type.lower().partition(";")
    if media_type.strip() not in ("text/csv", *_UNDECLARED_MEDIA_TYPES):
        raise UnsupportedMediaTypeError(
            f"Content-Type must be application/json or text/csv, got {format_value(content_type)}"
        )
    charset = _get_parameter(parameters, "charset", _CSV_CHARSETS)
    if charset is None or charset == "us-ascii":
        is_utf16 = body.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        charset = "utf-16" if is_utf16 else "utf-8"
    mark_name = _get_parameter(parameters, "decimal", ("point", "comma"))
    decimal_mark = DecimalMark(mark_name) if mark_name else None
    is_padded = _get_parameter(parameters, "trailing", ("delimiters",)) is not None
    try:
        return (yield from encode_csv_body(schema, body, charset, decimal_mark, is_padded))
    except OverflowError as error:
        raise InputTooLargeError(str(error)) from None


def _get_parameter(parameters: str, name: str, choices: Collection[str]) -> str | None:
    if name not in parameters:
        return None
    match = re.search(rf'\b{name}="?([^";\s]*)', parameters)
    if match and match[1] not in choices:
        raise UnsupportedMediaTypeError(
            f"{name} must be one of {', '.join(choices)}, got {format_value(match[1])}"
        )
    return match[1] if match else None


def _encode_sources(schema: RowSchema, sources: Sequence[ColumnValues]) -> EncodedBatch:
    def convert_deferred(row_index: int, column_index: int, value: object) -> int:
        return convert_value(schema.rules[column_index], start + row_index, value)

    batches = []
    for start in range(0, len(sources[0]) or 1, ROWS_PER_CONVERSION):
        block = tuple([values[start : start + ROWS_PER_CONVERSION] for values in sources])
        codes = np.empty((len(block), len(block[0])), np.uint64)
        _encoder.convert_columns(schema.native_columns, codes, convert_deferred, block, ord("."))
        batches.append(schema.create_batch(codes, 0, codes.shape[1]))
    return concatenate_batches(batches)
