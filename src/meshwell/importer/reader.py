"""The file reader behind `ingest`, `data check`, `data infer` and `backtest`."""

import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from datetime import UTC
from itertools import chain
from pathlib import Path
from typing import get_args

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    ColumnRule,
    DecimalMark,
    EncodedBatch,
    FeatureSpec,
    InvalidInputError,
    Role,
    RowKind,
    concatenate_batches,
    create_column_rules,
    format_value,
)
from meshwell.features.batch import CARD_COLUMN
from meshwell.features.cardholders import is_cardholder_key
from meshwell.features.collisions import CollisionTracker
from meshwell.features.rules import Codes
from meshwell.features.schema import get_row_schema
from meshwell.features.spec import list_standard_keys
from meshwell.features.spelling import normalize_column_name
from meshwell.importer.chunk import ConvertedColumn, FileChunk, TableChunk, list_rows
from meshwell.importer.columns import ColumnConverter
from meshwell.importer.csv_table import is_repeated_header
from meshwell.importer.decimal_mark import DecimalMarkDetector
from meshwell.importer.json_table import check_alias_keys, check_omitted_keys
from meshwell.importer.options import TIME_COLUMNS, DateOrder, ReadOptions
from meshwell.importer.qualifiers import (
    check_meridiems,
    check_midnights,
    check_outcomes,
    check_signs,
)
from meshwell.importer.rejects import REJECT_COLUMNS, add_recorded_options, unescape_cells
from meshwell.importer.tables import FileTable, open_table
from meshwell.importer.time_columns import (
    check_time_aliases,
    check_unjoined_time,
    find_instant_column,
    join_time_columns,
)
from meshwell.importer.times import AmbiguousTimeError, UndeclaredTimeError, parse_times
from meshwell.importer.unterminated_line import read_complete_rows

MAX_LISTED_COLUMN_COUNT = 40
# Further from the present, a date such as 1970-01-01 or 9999-12-31 means "not reported".
MAX_REPORT_AGE_S = 20 * 365 * 86_400


class FileReader:
    """Encodes the rows of an open table and reports the invalid ones.

    `head` previews the first rows. `column_indexes` locates the columns in the latest header.
    """

    def __init__(
        self, table: FileTable, spec: FeatureSpec, options: ReadOptions, kind: RowKind
    ) -> None:
        self.table, self.spec, self.kind = table, spec, kind
        self.rules = _create_file_rules(spec, kind, options)
        self._chunks = read_complete_rows(table, self.rules, options)
        self.head = next(self._chunks)
        options = add_recorded_options(options, self.head.header)
        self.has_features = kind is not RowKind.FRAUD_REPORTS or self._has_all_features(options)
        self.options = options = options if self.has_features else self._omit_features(options)
        self._schema = get_row_schema(spec, kind, True, options.local_columns)
        self._collisions = CollisionTracker(spec)
        self._converter = ColumnConverter(self.rules, options)
        self._detector = DecimalMarkDetector(
            self.rules, options.decimal_mark or table.decimal_mark, table.delimiter
        )
        self._is_time_ignored = False
        self._hourless_line_numbers: dict[str, int] = {}  # Other rows would decide their hour.
        self._has_24_hour_clock = dict.fromkeys(self.rules, False)
        self.blank_names = [x for x in spec.column_names if options.column_mapping.get(x) == ""]
        self._check_kind()
        self._locate_columns(self.head.header)
        joined_head = self._join_times(self.head)
        self._drop_unreadable_time_alias(joined_head)
        self._check_times(joined_head)
        self._note_absent_local_columns()
        for name in self._derived_hour_names:
            index = self.column_indexes[name]
            check_midnights(name, joined_head.header[index], joined_head.cells[index])

    @property
    def date_order(self) -> DateOrder | None:
        return self._converter.date_order

    @property
    def decimal_mark(self) -> DecimalMark:
        return self._detector.mark

    def read_chunks(self) -> Iterator[FileChunk]:
        """Yield every chunk from the head on. Call it once."""
        first_line_numbers: list[int] = []
        summary_row_count = 0
        for source in chain([self.head], self._chunks):
            summary_row_count += len(source.summary_line_numbers)
            first_line_numbers = first_line_numbers or source.summary_line_numbers
            yield self._encode_chunk(source)
        self.table.notes += (f"Warning: {x}." for x in self._collisions.describe_collisions())
        if first_line_numbers:
            self.table.notes.append(
                f"Skipped {summary_row_count} lines of totals or footers, first line "
                f"{first_line_numbers[0]}."
            )

    def create_batch(self, codes_by_name: Mapping[str, Codes], row_count: int) -> EncodedBatch:
        return self._schema.create_batch(self._stack_codes(codes_by_name, row_count), 0, row_count)

    def select_local_codes(self, chunk: FileChunk) -> Codes:
        codes = {name: column.codes for name, column in chunk.columns.items()}
        return self._schema.select_local_codes(self._stack_codes(codes, chunk.batch.row_count))

    def _stack_codes(self, codes_by_name: Mapping[str, Codes], row_count: int) -> Codes:
        codes = np.empty((len(self._schema.rules), row_count), np.uint64)
        for index, rule in enumerate(self._schema.rules):
            codes[index] = codes_by_name.get(rule.name, rule.compute_code(None))
        return codes

    def describe_rejection(self, chunk: FileChunk, line_number: int) -> str:
        return f"{self.table.location_unit} {line_number}, {chunk.rejections[line_number]}"

    def describe_empty_file(self) -> str:
        return ". ".join(["the file has no rows", *self.table.notes[:1]])

    def describe_absent_columns(self) -> str | None:
        """Return why the file's rows are fenced, if it lacks the id or the time."""
        names = [name for name in (ID_COLUMN, EVENT_TIME_COLUMN) if name not in self.column_indexes]
        if not names or self.kind is RowKind.FRAUD_REPORTS:
            return None
        return (
            f"Rows without {' and '.join(names)} are not shared: export "
            f"{'it' if len(names) == 1 else 'them'}, or pass --column {names[0]}=FILE_COLUMN."
        )

    def _note_absent_local_columns(self) -> None:
        unread_names = self._get_unread_columns(self.head)
        for name in (
            self.rules.keys() & dict(self.options.local_columns)
        ) - self.column_indexes.keys():
            if self.options.column_mapping.get(name) == "":
                continue
            if name != CARD_COLUMN:
                self.table.notes.append(f"Warning: the file lacks the local column {name!r}.")
            elif other_name := next(filter(is_cardholder_key, unread_names), None):
                self.table.notes.append(
                    f"For card history, pass --column {name}={format_value(other_name)}, and send "
                    f"the same values as {name} with rows to be scored."
                )

    def _has_all_features(self, options: ReadOptions) -> bool:
        """A column that is mapped to "" is present but empty, and an hour comes from the time."""
        indexes = options.find_column_indexes(self.head.header, list(self.rules))
        return bool(indexes.keys() & self.spec.column_names) and all(
            name in indexes
            or name in self.spec.optional_columns
            or options.column_mapping.get(name) == ""
            or (self.rules[name].format == "hour" and EVENT_TIME_COLUMN in indexes)
            for name in self.spec.column_names
        )

    def _omit_features(self, options: ReadOptions) -> ReadOptions:
        """The learner takes a report's features and event time from its transaction."""
        omitted = dict.fromkeys([*self.spec.column_names, EVENT_TIME_COLUMN], "")
        return replace(options, column_mapping={**options.column_mapping, **omitted})

    def _join_times(self, chunk: TableChunk) -> TableChunk:
        names = [EVENT_TIME_COLUMN]
        if self.kind is RowKind.FRAUD_REPORTS:
            names = [name for name in TIME_COLUMNS if name in self.column_indexes]
        return join_time_columns(chunk, self.options, names)

    def _check_kind(self) -> None:
        """Refuse fraud reports as transactions, which would make every fraud legitimate."""
        if self.kind is not RowKind.TRANSACTIONS or not len(self.head.cells):
            return
        report_time_keys = self.options.list_column_keys([REPORT_TIME_COLUMN])
        for name, cells in zip(self.head.header, self.head.cells.columns, strict=True):
            if normalize_column_name(name) in report_time_keys and _has_only_times(cells):
                raise InvalidInputError(
                    f"the rows have a report time in column {format_value(name)}: pass --kind "
                    f"fraud_reports, or --column {REPORT_TIME_COLUMN}= if they are transactions"
                )

    def _locate_columns(self, header: list[str]) -> None:
        self.column_indexes = indexes = self.options.find_column_indexes(header, list(self.rules))
        is_report_time = indexes.get(EVENT_TIME_COLUMN, -1) == indexes.get(REPORT_TIME_COLUMN)
        if is_report_time and EVENT_TIME_COLUMN not in self.options.column_mapping:
            del indexes[EVENT_TIME_COLUMN]
        self._derived_hour_names = [
            name
            for name, rule in self.rules.items()
            if rule.format == "hour"
            and name not in (*indexes, *self.blank_names)
            and EVENT_TIME_COLUMN in indexes
        ]
        for name in self._derived_hour_names:
            indexes[name] = indexes[EVENT_TIME_COLUMN]
        if self._is_time_ignored:
            del indexes[EVENT_TIME_COLUMN]
        absent_names = [
            name
            for name, rule in self.rules.items()
            if rule.is_required and name not in (*indexes, *self.blank_names)
        ]
        may_omit = not self.table.has_header  # See `check_omitted_keys`.
        may_omit &= bool((indexes.keys() - self._derived_hour_names) & {*self.spec.column_names})
        self.omitted_names = [x for x in absent_names if may_omit and x in self.spec.column_names]
        if absent_names := [name for name in absent_names if name not in self.omitted_names]:
            file_columns = ", ".join(map(format_value, header[:MAX_LISTED_COLUMN_COUNT]))
            advice = "map a column with --column NAME=FILE_COLUMN"
            if self.spec.label_column in absent_names:
                advice += ", or pass --kind for rows without a label"
            raise InvalidInputError(
                f"required columns are absent: {', '.join(map(repr, absent_names))}. The file has "
                f"{file_columns}; {advice}"
            )

    def _drop_unreadable_time_alias(self, head: TableChunk) -> None:
        """Replace, refuse or ignore an alias of the event time that has no valid value."""
        index = self.column_indexes.get(EVENT_TIME_COLUMN)
        if index is None or EVENT_TIME_COLUMN in self.options.column_mapping:
            return
        name, cells = head.header[index], head.cells[index]
        is_alias = normalize_column_name(name) != normalize_column_name(EVENT_TIME_COLUMN)
        if self.options.time_zone or (ID_COLUMN in self.column_indexes and not is_alias):
            return
        times = self._converter.convert_times(EVENT_TIME_COLUMN, cells)
        if (errors := times.errors) and times.is_missing.all():
            if other_name := find_instant_column(self.head, head, index, self.options):
                mapping = {**self.options.column_mapping, EVENT_TIME_COLUMN: f"{other_name}+"}
                self.options = replace(self.options, column_mapping=mapping)
                self._locate_columns(head.header)
                return
            for row_index, error in sorted(errors.items()):
                if isinstance(error, AmbiguousTimeError) and self.kind is not RowKind.FRAUD_REPORTS:
                    raise InvalidInputError(
                        f"{self.table.location_unit} {head.line_numbers[row_index]}, column "
                        f"{format_value(name)}, value {format_value(cells[row_index].as_py())}: "
                        f"{error}, or --column {EVENT_TIME_COLUMN}= to leave the column unread"
                    )
            self._is_time_ignored = True
            del self.column_indexes[EVENT_TIME_COLUMN]
            self.table.notes.append(
                f"Column {format_value(name)} is not read as {EVENT_TIME_COLUMN}: "
                f"{errors[min(errors)]}."
            )

    def _check_times(self, head: TableChunk) -> None:
        name = REPORT_TIME_COLUMN if self.kind is RowKind.FRAUD_REPORTS else EVENT_TIME_COLUMN
        if (index := self.column_indexes.get(name)) is None:
            return
        check_unjoined_time(name, head, index, self._get_unread_columns(head), self.options)
        if self._derived_hour_names and self.options.time_zone is None:
            self.table.notes.append(
                f"Column {self._derived_hour_names[0]!r} is the hour of {EVENT_TIME_COLUMN} in "
                "UTC; pass --time-zone for the local hour."
            )

    def _get_unread_columns(self, source: TableChunk) -> dict[str, pa.Array]:
        used_indexes = {*self.column_indexes.values(), *source.joined_indexes.values()}
        ignored_keys = set(map(normalize_column_name, self.options.ignored_columns))
        if not self.has_features:
            ignored_keys.update(map(normalize_column_name, self.spec.column_names))
        return {
            name: source.cells[index]
            for index, name in enumerate(source.header)
            if index not in used_indexes and normalize_column_name(name) not in ignored_keys
        }

    def _check_omitted_keys(self, source: TableChunk) -> None:
        keys = {name: source.header[index] for name, index in self.column_indexes.items()}
        required_keys = {
            name: keys.get(name)
            for name in self.spec.column_names
            if self.rules[name].is_required
            and name not in (*self.blank_names, *self._derived_hour_names)
        }
        unread_keys = self._get_unread_columns(source).keys() - list_standard_keys(self.spec)
        label_key = keys.get(self.spec.label_column) if self.kind is RowKind.LABELLED else None
        check_omitted_keys(source, required_keys, unread_keys, label_key)
        time_key = keys.get(EVENT_TIME_COLUMN)
        for name, key in keys.items():
            if self.rules[name].format != "hour":
                continue
            for row_keys, line_number in source.key_lists.items():
                if time_key in row_keys and (key == time_key or key not in row_keys):
                    self._hourless_line_numbers.setdefault(name, line_number)
            if key != time_key and name in self._hourless_line_numbers:
                raise InvalidInputError(
                    f"line {self._hourless_line_numbers[name]} has a time but no {name!r}, which "
                    f"other rows have; write it in every row, if need be as null, or in none"
                )

    def _check_qualifiers(
        self, source: TableChunk, converted: dict[str, ConvertedColumn], is_valid: NDArray[np.bool_]
    ) -> None:
        unread_columns = self._get_unread_columns(source)
        if self.kind is RowKind.FRAUD_REPORTS:
            check_outcomes(converted.get(RETRACTION_COLUMN), unread_columns)
        # The amounts of fraud reports are those of their transactions.
        is_sign_known = self.options.has_signed_amounts or self.kind is RowKind.FRAUD_REPORTS
        for name, index in self.column_indexes.items():
            rule = self.rules[name]
            if rule.role is Role.TIME or rule.format == "hour":
                clocks, options = (
                    self._has_24_hour_clock,
                    replace(self.options, date_order=self.date_order),
                )
                clocks[name] = check_meridiems(
                    name, source.cells[index], unread_columns, options, clocks[name]
                )
            elif rule.format == "amount" and not is_sign_known:
                check_signs(name, converted[name], unread_columns, is_valid)

    def _encode_chunk(self, original: TableChunk) -> FileChunk:
        self._locate_columns(original.header)
        source = self._join_times(original)
        if not self.table.has_header:
            check_alias_keys(source, list(self.rules), self.options)
            self._check_omitted_keys(source)
        for name in self.rules.keys() & TIME_COLUMNS:
            check_time_aliases(name, original, source, self.options)
        cells = {name: source.cells[index] for name, index in self.column_indexes.items()}
        if self.has_features:
            empty_cells = pa.repeat("", len(source.cells))
            cells |= dict.fromkeys(self.blank_names + self.omitted_names, empty_cells)
        if source.header[0] == REJECT_COLUMNS[0]:
            cells = {name: unescape_cells(column) for name, column in cells.items()}
        self._detector.scan_chunk(cells, source.line_numbers)
        converted = self._converter.convert_columns(
            cells, self._detector.mark, self._derived_hour_names
        )
        rejections, is_valid = dict(source.defects), np.ones(len(source.cells), bool)
        invalid_cells: set[str] = set()
        for name, column in converted.items():
            indexes = {self.column_indexes.get(name), source.joined_indexes.get(name)} - {None}
            for row_index, error in sorted(column.errors.items()):
                line_number, cell = int(source.line_numbers[row_index]), cells[name][row_index]
                invalid_cells.update(original.cells[i][row_index].as_py() for i in indexes)
                defect = f"column {name!r}, value {format_value(cell.as_py())}: {error}"
                if isinstance(error, UndeclaredTimeError):
                    raise InvalidInputError(f"{self.table.location_unit} {line_number}, {defect}")
                rejections.setdefault(line_number, defect)
                is_valid[row_index] = False
        self._check_qualifiers(source, converted, is_valid)
        invalid_rows = list_rows(original.cells.take(np.flatnonzero(~is_valid)))
        for number, row in zip(source.line_numbers[~is_valid].tolist(), invalid_rows, strict=True):
            if is_repeated_header(row, source.header, number):
                del rejections[number]
        if ID_COLUMN not in cells and self._converter.ends_with_totals(converted):
            rejections[int(source.line_numbers[-1])] = (
                "the sum of the rows above; remove the totals"
            )
            is_valid[-1] = False
        rows = slice(None) if is_valid.all() else np.flatnonzero(is_valid)
        columns = {name: column.select_rows(rows) for name, column in converted.items()}
        codes = self._stack_codes({x: y.codes for x, y in columns.items()}, int(is_valid.sum()))
        schema = self._schema.track_collisions(self._collisions.table)
        batch = schema.create_batch(codes, 0, codes.shape[1])
        for name, column in columns.items():
            self._collisions.add_spellings(name, column.codes, column.cells)
        rejections = dict(sorted(rejections.items()))
        return FileChunk(
            source, original.cells, rejections, invalid_cells, is_valid, columns, batch
        )


def _create_file_rules(
    spec: FeatureSpec, kind: RowKind, options: ReadOptions
) -> dict[str, ColumnRule]:
    """An export of transactions may have a report time in some rows; see `_check_kind`."""
    rules = create_column_rules(spec, kind, options.local_columns)
    if kind is RowKind.TRANSACTIONS:
        del rules[
            f"row_{REPORT_TIME_COLUMN}"
            if REPORT_TIME_COLUMN in spec.column_names
            else REPORT_TIME_COLUMN
        ]
    return rules


def _has_only_times(cells: pa.Array) -> bool:
    readings = (parse_times(cells, UTC, order)[0] for order in get_args(DateOrder))
    return any((np.abs(times - time.time()) < MAX_REPORT_AGE_S).all() for times in readings)


@contextmanager
def open_file_reader(
    path: Path | None, spec: FeatureSpec, options: ReadOptions, kind: RowKind = RowKind.LABELLED
) -> Iterator[FileReader]:
    """Open `path`, or standard input if it is None."""
    rules = _create_file_rules(spec, kind, options)
    # A backtest reads transactions and fraud reports with the same options.
    names = {*create_column_rules(spec, RowKind.FRAUD_REPORTS), *dict(options.local_columns)}
    for name in options.column_mapping.keys() - names:
        raise InvalidInputError(f"cannot map {name!r}: the columns are {', '.join(rules)}")
    for name in options.implied_decimals:
        if name not in rules or rules[name].role is not Role.NUMBER:
            raise InvalidInputError(f"cannot imply decimals in {name!r}: not a numeric column")
    with open_table(path, list(rules), options) as table:
        yield FileReader(table, spec, options, kind)


@dataclass(frozen=True)
class FileRows:
    """`extra_columns` has the cells of each row of `batch`. `notes` are sentences for the user."""

    batch: EncodedBatch
    extra_columns: dict[str, list[str]]
    notes: list[str]
    local_codes: Codes  # as from `RowSchema.select_local_codes`


def read_file(
    path: Path | None,
    spec: FeatureSpec,
    options: ReadOptions,
    kind: RowKind = RowKind.LABELLED,
    extra_columns: Sequence[str] = (),
) -> FileRows:
    """Read a whole file, with those `extra_columns` that it has. An invalid row is an error."""
    batches: list[EncodedBatch] = []
    extra_cells: dict[str, list[str]] = {}
    local_codes = []
    with open_file_reader(path, spec, options, kind) as reader:
        for chunk in reader.read_chunks():
            for line_number in chunk.rejections:
                raise InvalidInputError(reader.describe_rejection(chunk, line_number))
            cells: pa.RecordBatch = chunk.source.cells
            for name, index in options.find_column_indexes(
                chunk.source.header, extra_columns
            ).items():
                if name not in extra_cells:  # A key of JSON Lines can first occur in any row.
                    extra_cells[name] = [""] * sum(batch.row_count for batch in batches)
                extra_cells[name] += cells[index].to_pylist()
            batches.append(chunk.batch)
            local_codes.append(reader.select_local_codes(chunk))
    batch = concatenate_batches(batches)
    if batch.row_count == 0:
        raise InvalidInputError(reader.describe_empty_file())
    return FileRows(batch, extra_cells, reader.table.notes, np.hstack(local_codes))
