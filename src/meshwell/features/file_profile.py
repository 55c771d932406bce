"""How a file maps onto a feature specification."""

from dataclasses import dataclass, field

import numpy as np

from meshwell.arrays import IndexArray
from meshwell.features.encoder import RowEncoder
from meshwell.features.file_reader import FileChunk, FileReader
from meshwell.features.spec import FeatureSpec
from meshwell.features.spelling import DecimalMark, normalize_category

MAX_EXAMPLE_COUNT = 10
MAX_DISTINCT_COUNT = 100_000


@dataclass
class ColumnProfile:
    """`file_column` is None for an absent optional column. `example` is its first value."""

    name: str
    kind: str
    file_column: str | None = None
    missing_count: int = 0
    example: object = None
    distinct_count: int | None = None  # Categorical columns only; stops near MAX_DISTINCT_COUNT.
    missing_collision: object = None  # A value with the same parameter as a missing value.


@dataclass
class FieldProfile:
    """`active_parameter_count` of the field's `size` parameters occur in the file."""

    name: str
    size: int
    active_parameter_count: int


@dataclass
class FileProfile:
    """Counts cover the valid rows. `rejections` describes the first few invalid ones."""

    columns: list[ColumnProfile]
    fields: list[FieldProfile] = field(default_factory=list)
    ignored_columns: list[str] = field(default_factory=list)
    valid_row_count: int = 0
    fraud_row_count: int = 0
    rejected_row_count: int = 0
    rejections: list[str] = field(default_factory=list)


def profile_file(reader: FileReader, spec: FeatureSpec) -> FileProfile:
    """Read the whole file and summarize it."""
    numeric_columns = spec.bucket_edges
    columns = [
        ColumnProfile(name, "numeric" if name in numeric_columns else "categorical")
        for name in spec.column_names
    ]
    profile = FileProfile([*columns, ColumnProfile(spec.label_column, "label")])
    is_active = np.zeros(spec.parameter_count, bool)
    spellings: dict[str, set[object]] = {
        name: set() for name in spec.column_names if name not in numeric_columns
    }
    missing_row = dict.fromkeys(spec.column_names)
    missing_indexes = RowEncoder(spec).encode_rows([missing_row], kind=None).indexes[0]
    for chunk in reader.read_chunks():
        _find_missing_collisions(columns, spec, missing_indexes, chunk)
        for name, values in spellings.items():
            if len(values) < MAX_DISTINCT_COUNT:
                values.update(chunk.columns[name])
        _add_chunk(profile, reader, chunk)
        is_active[chunk.batch.indexes] = True
    for column in columns:
        if column.name in spellings:
            values = {normalize_category(x, DecimalMark.POINT) for x in spellings[column.name]}
            column.distinct_count = len(values - {None})
    field_activity = np.split(is_active, np.cumsum(spec.field_sizes)[:-1])
    profile.fields = [
        FieldProfile(name, len(activity), int(activity.sum()))
        for name, activity in zip(spec.field_names[1:], field_activity[1:], strict=True)
    ]
    return profile


def _find_missing_collisions(
    columns: list[ColumnProfile], spec: FeatureSpec, missing_indexes: IndexArray, chunk: FileChunk
) -> None:
    field_indexes = {field.columns: index for index, field in enumerate(spec.fields, start=1)}
    for column in columns:
        index = field_indexes.get((column.name,))
        if index is not None and column.missing_collision is None:
            row_indexes = np.flatnonzero(chunk.batch.indexes[:, index] == missing_indexes[index])
            values = map(chunk.columns[column.name].__getitem__, row_indexes)
            column.missing_collision = next((x for x in values if x not in (None, "")), None)


def _add_chunk(profile: FileProfile, reader: FileReader, chunk: FileChunk) -> None:
    header, positions = chunk.source.header, reader.positions
    profile.valid_row_count += chunk.batch.row_count
    profile.fraud_row_count += int(chunk.batch.labels.sum())
    profile.rejected_row_count += len(chunk.rejected_rows)
    example_rows = list(chunk.rejected_rows)[: MAX_EXAMPLE_COUNT - len(profile.rejections)]
    profile.rejections += [reader.describe_rejection(chunk, index) for index in example_rows]
    used_positions = set(positions.values())
    profile.ignored_columns = [name for i, name in enumerate(header) if i not in used_positions]
    for column in profile.columns:
        values = chunk.columns[column.name]
        column.file_column = header[positions[column.name]] if column.name in positions else None
        # The reader has replaced every other spelling of a missing value with None.
        column.missing_count += values.count(None) + values.count("")
        if column.example is None:
            column.example = next((value for value in values if value not in (None, "")), None)
