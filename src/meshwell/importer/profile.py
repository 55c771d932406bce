"""How a file maps onto a feature specification."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import IndexArray
from meshwell.features import EVENT_TIME_COLUMN, LabelCode, Role, RowEncoder, redact_text
from meshwell.features.cardholders import has_card_number
from meshwell.importer.chunk import FileChunk
from meshwell.importer.identity import read_anonymous_chunks
from meshwell.importer.reader import FileReader

MAX_EXAMPLE_COUNT = 10
TIME_READING_COUNT = 3  # Of each time column.
MAX_DISTINCT_COUNT = 100_000
_KIND_BY_ROLE = {
    Role.CATEGORY: "categorical",
    Role.NUMBER: "numeric",
    Role.LABEL: "label",
    Role.ID: "id",
    Role.TIME: "time",
}


@dataclass
class ColumnProfile:
    """`file_column` is None for an absent optional column. `example` is its first value."""

    name: str
    kind: str
    file_column: str | None = None
    missing_count: int = 0
    example: str | None = None
    distinct_count: int | None = None  # Categorical columns only; stops near MAX_DISTINCT_COUNT.
    missing_collision: str | None = None  # A value with the same parameter as a missing value.


@dataclass
class FieldProfile:
    """`active_parameter_count` of the field's `size` parameters occur in the file."""

    name: str
    size: int
    active_parameter_count: int


@dataclass
class TimeReading:
    """How the text `cell` of a time column was read. `hour` is the row's hour feature, if any."""

    name: str
    cell: str
    time_s: int
    hour: str | None


@dataclass
class FileProfile:
    """Counts cover the valid rows. `rejections` describes the first few invalid ones."""

    columns: list[ColumnProfile]
    fields: list[FieldProfile] = field(default_factory=list)
    ignored_columns: list[str] = field(default_factory=list)
    valid_row_count: int = 0
    fraud_row_count: int = 0
    retraction_count: int = 0
    duplicate_row_count: int = 0  # Rows with the id of an earlier row.
    rejected_row_count: int = 0
    rejections: list[str] = field(default_factory=list)
    time_range: tuple[int, int] | None = None  # Unix seconds.
    first_times: list[TimeReading] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)


def profile_file(reader: FileReader) -> FileProfile:
    """Read the whole file and summarize it."""
    spec = reader.spec
    profile = FileProfile(
        [ColumnProfile(name, _KIND_BY_ROLE[rule.role]) for name, rule in reader.rules.items()]
    )
    is_active = np.zeros(spec.parameter_count, bool)
    distinct_codes: dict[str, set[int]] = {name: set() for name in reader.rules}
    missing_row = dict.fromkeys(spec.column_names)
    missing_indexes = RowEncoder(spec).encode_rows([missing_row], None).indexes[0]
    id_hashes = bytearray()
    for chunk in read_anonymous_chunks(reader):
        _add_counts(profile, reader, chunk)
        profile.first_times = profile.first_times or _list_time_readings(reader, chunk)
        for column in profile.columns:
            _update_column(column, reader, chunk, missing_indexes, distinct_codes[column.name])
        batch = chunk.batch
        is_active[batch.indexes] = True
        id_hashes += batch.id_hashes[batch.labels != LabelCode.RETRACTION].tobytes()
    sorted_hashes = np.frombuffer(id_hashes, np.uint64)
    sorted_hashes.sort()
    is_duplicate = sorted_hashes[1:] == sorted_hashes[:-1]
    profile.duplicate_row_count = int(np.count_nonzero(sorted_hashes[1:][is_duplicate]))
    field_activity = np.split(is_active, np.cumsum(spec.field_sizes)[:-1])
    profile.fields = [
        FieldProfile(name, len(activity), int(activity.sum()))
        for name, activity in zip(spec.field_names[1:], field_activity[1:], strict=True)
    ]
    if not reader.has_features:
        profile.columns = [column for column in profile.columns if column.file_column]
        profile.fields = []
    profile.notes = list(filter(None, [*reader.table.notes, reader.describe_absent_columns()]))
    for column in profile.columns:
        is_utc_hour = reader.rules[column.name].format == "hour" and (
            column.example or ""
        ).endswith("Z")
        is_derived = reader.column_indexes.get(column.name) == reader.column_indexes.get(
            EVENT_TIME_COLUMN
        )
        is_mapped = column.name in reader.options.column_mapping
        if is_utc_hour and (is_mapped or not is_derived) and reader.options.time_zone is None:
            profile.notes.append(
                f"Warning: {column.name!r} is in UTC; pass --time-zone for the local hour."
            )
    return profile


def _add_counts(profile: FileProfile, reader: FileReader, chunk: FileChunk) -> None:
    label_counts = np.bincount(chunk.batch.labels, minlength=len(LabelCode)).tolist()
    profile.valid_row_count += chunk.batch.row_count
    profile.fraud_row_count += label_counts[LabelCode.FRAUD] + label_counts[LabelCode.FRAUD_REPORT]
    profile.retraction_count += label_counts[LabelCode.RETRACTION]
    profile.rejected_row_count += len(chunk.rejections)
    line_numbers = list(chunk.rejections)[: MAX_EXAMPLE_COUNT - len(profile.rejections)]
    profile.rejections += [reader.describe_rejection(chunk, number) for number in line_numbers]
    used_indexes = {*reader.column_indexes.values(), *chunk.source.joined_indexes.values()}
    profile.ignored_columns = [
        redact_text(name) for i, name in enumerate(chunk.source.header) if i not in used_indexes
    ]
    times = np.append(chunk.batch.event_times, profile.time_range or ())
    if not np.isnan(times).all():
        profile.time_range = (int(np.nanmin(times)), int(np.nanmax(times)))


def _list_time_readings(reader: FileReader, chunk: FileChunk) -> list[TimeReading]:
    readings = []
    hour_columns = [x for name, x in chunk.columns.items() if reader.rules[name].format == "hour"]
    for name, column in chunk.columns.items():
        if reader.rules[name].role is not Role.TIME:
            continue
        for row_index in np.flatnonzero(~column.is_missing)[:TIME_READING_COUNT]:
            hour = None
            if hour_columns and name == EVENT_TIME_COLUMN:
                value = hour_columns[0].get_value(row_index)
                hour = None if value is None else str(value).removesuffix(".0")
            cell = column.cells[row_index].as_py()
            cell = redact_text(cell) if has_card_number(cell) else cell
            readings.append(TimeReading(name, cell, int(column.get_value(row_index)), hour))
    return readings


def _update_column(
    column: ColumnProfile,
    reader: FileReader,
    chunk: FileChunk,
    missing_indexes: IndexArray,
    distinct_codes: set[int],
) -> None:
    if column.name not in chunk.columns:
        column.missing_count += chunk.batch.row_count
        return
    converted = chunk.columns[column.name]
    is_present = ~converted.is_missing
    if reader.rules[column.name].role is Role.CATEGORY:
        if len(distinct_codes) < MAX_DISTINCT_COUNT:
            distinct_codes.update(np.unique(converted.codes[is_present]).tolist())
        column.distinct_count = len(distinct_codes)

    def find_first_cell(is_selected: NDArray[np.bool_]) -> str | None:
        for index in np.flatnonzero(is_selected)[:1]:
            return redact_text(converted.cells[index].as_py())
        return None

    if column.name in reader.column_indexes:
        column.file_column = chunk.source.header[reader.column_indexes[column.name]]
    column.missing_count += len(is_present) - int(np.count_nonzero(is_present))
    column.example = column.example or find_first_cell(is_present)
    if column.missing_collision is None and column.name in reader.spec.field_names[1:]:
        field_index = reader.spec.field_names.index(column.name, 1)
        has_missing_parameter = chunk.batch.indexes[:, field_index] == missing_indexes[field_index]
        column.missing_collision = find_first_cell(has_missing_parameter & is_present)
