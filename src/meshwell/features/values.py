"""Parsed values to parameter indexes: the Python side of the native encoder."""

from array import array
from collections.abc import Callable, Container, Iterable, Sequence

import msgspec
import numpy as np
from numpy import frombuffer

from meshwell.features import _encode, spelling
from meshwell.features.batch import EncodedBatch as EncodedBatch
from meshwell.features.batch import concatenate_batches as concatenate_batches
from meshwell.features.errors import InvalidInputError, InvalidValueError
from meshwell.features.limits import MAX_ROW_COUNT
from meshwell.features.spec import FeatureSpec
from meshwell.features.spelling import CanonicalValue, DecimalMark

_RESERVED_CODES = array("Q", map(_encode.compute_text_code, spelling.RESERVED_WORDS)).tobytes()
_DIRECT, _HASHED, _DIRECT_WITH_MISSING_PARAMETER = range(3)  # The mappings of codes.h.
_MARK_CHARACTERS = {
    DecimalMark.POINT: ord("."),
    DecimalMark.ASSUMED_POINT: ord("."),
    DecimalMark.COMMA: ord(","),
    DecimalMark.UNKNOWN: -1,
}

Row = tuple[object, ...]
# (row_index, column_index, value) -> canonical value
Normalizer = Callable[[int, int, object], CanonicalValue]


class ValueEncoder:
    """A specification compiled for the native encoder, with or without its label column."""

    def __init__(self, spec: FeatureSpec, with_labels: bool) -> None:
        self.spec = spec
        self.with_labels = with_labels
        feature_columns, bucket_edges = spec.column_names, spec.bucket_edges
        self.column_names = (*feature_columns, *([spec.label_column] if with_labels else []))
        self.numeric_columns = tuple(bucket_edges)
        self._field_count = len(spec.field_sizes)
        self._edges = (
            *(array("d", bucket_edges.get(name, ())).tobytes() for name in feature_columns),
            None,
        )
        self._normalizers: list[Callable[[object, DecimalMark], CanonicalValue]] = [
            spelling.normalize_number if name in bucket_edges else spelling.normalize_category
            for name in feature_columns
        ]
        self._normalizers.append(spelling.normalize_label)
        self._fields = _pack_fields(spec)
        self.column_indexes = tuple(range(len(self.column_names)))
        self._row_type = np.dtype((np.uint16, (self._field_count,)))
        self._plain_body_plan = (
            MAX_ROW_COUNT,
            tuple(name.encode() for name in self.column_names),
            bytes(name in spec.optional_columns for name in self.column_names),
            self._edges,
            self._fields,
            _RESERVED_CODES,
        )
        self._no_positions = (-1,) * len(self.column_names)

    def require_columns(self, present_columns: Container[str]) -> None:
        """Raise an error that names every required column that is not in `present_columns`."""
        absent_columns = [
            name
            for name in self.column_names
            if name not in present_columns and name not in self.spec.optional_columns
        ]
        if absent_columns:
            raise InvalidInputError(
                f"required columns are absent: {', '.join(map(repr, absent_columns))}"
            )

    def find_absent_columns(self, rows: Sequence[Row], candidates: Iterable[int]) -> list[int]:
        """Return those column indexes in `candidates` that are UNSET in every row."""
        if rows and not any(value is msgspec.UNSET for value in rows[0]):
            return []
        return [i for i in candidates if all(row[i] is msgspec.UNSET for row in rows)]

    def reject_absent_columns(self, column_indexes: Sequence[int]) -> None:
        if column_indexes:
            self.require_columns(
                [name for i, name in enumerate(self.column_names) if i not in column_indexes]
            )

    def encode_rows(self, rows: Sequence[Row]) -> EncodedBatch:
        """Encode a list of rows, each with a value or UNSET per entry of `column_names`."""
        normalize = self.create_normalizer()
        sources = (rows,) * len(self.column_indexes)
        return self.encode_values(sources, len(rows), normalize, self.column_indexes)

    def encode_plain_body(self, body: bytes, csv_layout: bytes = b"") -> EncodedBatch | None:
        """Encode `body` in one pass, or return None if it is not plain (see `plain_body.h`).

        `body` is JSON, or with `csv_layout` the lines below a CSV header.
        """
        result = _encode.encode_plain_body(body, csv_layout, self._plain_body_plan)
        if result is None:
            return None
        indexes, labels = result
        return EncodedBatch(frombuffer(indexes, self._row_type), frombuffer(labels, np.uint8))

    def create_normalizer(
        self, first_row_index: int = 0, decimal_mark: DecimalMark = DecimalMark.ASSUMED_POINT
    ) -> Normalizer:
        """Return the callback for values that are not plain. It raises InvalidValueError."""

        def normalize_value(row_index: int, column_index: int, value: object) -> CanonicalValue:
            value = None if value is msgspec.UNSET else value
            try:
                return self._normalizers[column_index](value, decimal_mark)
            except ValueError as error:
                column = self.column_names[column_index]
                row_index += first_row_index
                raise InvalidValueError(row_index, column, value, str(error)) from None

        return normalize_value

    def encode_values(
        self,
        sources: Sequence[object],
        row_count: int,
        normalize: Normalizer,
        positions: tuple[int, ...] | None = None,
        decimal_mark: DecimalMark = DecimalMark.ASSUMED_POINT,
        cell_text: bytes = b"",
    ) -> EncodedBatch:
        """Encode one source per entry of `column_names`.

        A source is a list, tuple, int64 array or float64 array of values; a uint32 array of
        (offset, length) in `cell_text`; or, where `positions` gives an index other than -1, a list
        of rows that hold the value at that index.
        """
        indexes = np.empty((row_count, self._field_count), np.uint16)
        labels = np.empty(row_count if self.with_labels else 0, np.uint8)
        _encode.encode_values(
            tuple(sources),
            positions or self._no_positions,
            self._edges,
            self._fields,
            _RESERVED_CODES,
            normalize,
            msgspec.UNSET,
            _MARK_CHARACTERS[decimal_mark],
            cell_text,
            row_count,
            indexes,
            labels,
        )
        return EncodedBatch(indexes, labels)


def _pack_fields(spec: FeatureSpec) -> bytes:
    """Pack each field as offset, size, mapping, column count and column indexes."""
    column_names = spec.column_names
    words, offset = array("I", [0, 1, _DIRECT, 0]), 1  # The bias.
    for field in spec.fields:
        size = field.parameter_count
        mapping = _HASHED if field.is_hashed else _DIRECT
        if field.has_missing_parameter:
            mapping = _DIRECT_WITH_MISSING_PARAMETER
        words.extend([offset, size, mapping, len(field.columns)])
        words.extend(map(column_names.index, field.columns))
        offset += size
    return words.tobytes()
