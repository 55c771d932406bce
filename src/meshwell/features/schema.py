"""The columns that one kind of row has, and the step from their codes to a batch."""

import contextlib
import copy
import functools
import re
from array import array
from collections.abc import Collection, Container, Generator, Iterable, Sequence
from itertools import accumulate, chain
from typing import cast

import numpy as np

from meshwell.features import categories
from meshwell.features.batch import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_ALIASES,
    RETRACTION_COLUMN,
    EarlierIdHash,
    EncodedBatch,
    PackedBatch,
    RowKind,
)
from meshwell.features.errors import (
    AbsentColumnsError,
    FeatureSpecError,
    InvalidInputError,
    InvalidValueError,
    format_value,
)
from meshwell.features.limits import MAX_ROW_COUNT, check_name_lengths, check_row_count
from meshwell.features.local_columns import (
    LocalColumns,
    ValueRule,
    create_local_rules,
    find_amount_field,
)
from meshwell.features.rules import Codes, ColumnRule, LabelRule, NumberRule
from meshwell.features.spec import FeatureSpec, Field, list_standard_keys
from meshwell.features.spelling import DecimalMark, normalize_column_name
from meshwell.features.transactions import IdRule, TimeRule, compute_earlier_id_hash
from meshwell.native import _encoder

# Each is under a millisecond of work.
STEP_BYTES = 192 * 1024
STEP_ROW_COUNT = 8_192
TYPICAL_MIN_ROW_BYTES = 20
CODE_BYTES = 8
_RETRACTION_KEY_PATTERN = re.compile(  # in any case and punctuation
    f"(?i)_({'|'.join([RETRACTION_COLUMN, *RETRACTION_ALIASES])})_".replace("_", r"[\W_]*+")
)


@functools.lru_cache(maxsize=512)
def _create_feature_rule(spec: FeatureSpec, name: str) -> ColumnRule:
    is_required = name not in spec.optional_columns
    fields = (field for field in spec.fields if field.columns == (name,))
    field = next(fields, None)  # The others are refinements.
    if field and field.edges:
        return NumberRule(field, is_required)
    if field and field.codes and not field.size:
        codes, size = field.index_codes(), field.parameter_count
        for value in chain.from_iterable(item.index_codes() for item in fields):
            codes.setdefault(value, (len(codes) + 2) * size - 1)  # `field` takes it as missing.
        return categories.CodeListRule(name, is_required, codes)
    if spec.version == 1:
        return categories.Version1CategoryRule(name, is_required)
    rule = _create_category_rule(name, is_required, field)
    if field and field.codes:
        rule.declare_codes(field.index_codes())
    return rule


def index_refinement(spec: FeatureSpec, field: Field) -> dict[int, int]:
    """Map codes of the column to indexes in `field`. Any other code has the index 0."""
    rule, indexes = _create_feature_rule(spec, field.columns[0]), dict[int, int]()
    for value, index in (*field.index_codes().items(), (None, len(field.codes))):
        try:
            code = rule.compute_code(rule.parse_value(value, DecimalMark.POINT))
        except ValueError as error:
            raise FeatureSpecError(f"code {value!r} of {field.name!r}: {error}") from None
        if indexes.setdefault(code, 1 + index) != 1 + index:
            raise FeatureSpecError(f"code {value!r} of {field.name!r} is a spelling of another")
    earlier_codes = map_earlier_codes(spec, field.columns[0], field.refinement)
    indexes |= {new: indexes.get(old, 0) for new, old in earlier_codes.items()}
    return dict(sorted(indexes.items()))


def map_earlier_codes(spec: FeatureSpec, name: str, refinement: int = 0) -> dict[int, int]:
    """Map the codes that refinements after `refinement` gave to valid values to their earlier ones.

    A closed list takes a word such as "unknown" as missing, until it is appended as a code.
    """
    codes: dict[int, int] = {}
    for index, field in enumerate(spec.fields):
        if field.columns == (name,) and field.refinement > refinement:
            earlier_spec = FeatureSpec(spec.label_column, spec.fields[:index], (), spec.version)
            rules = _create_feature_rule(spec, name), _create_feature_rule(earlier_spec, name)
            for value in field.index_codes():
                with contextlib.suppress(ValueError):
                    new, old = (
                        x.compute_code(x.parse_value(value, DecimalMark.POINT)) for x in rules
                    )
                    codes[new] = codes.get(old, old)
    return {new: old for new, old in codes.items() if new != old}


def _create_category_rule(
    name: str, is_required: bool, field: Field | None
) -> categories.CategoryRule:
    if field and field.range:
        return categories.IntegerRule(name, is_required, field.range)
    if field and field.format == "hour":
        return categories.HourRule(name, is_required)
    if field and field.format == "country":
        return categories.CountryRule(name, is_required)
    if field and field.format == "entry_mode":
        return categories.EntryModeRule(name, is_required)
    return categories.CategoryRule(name, is_required)


def _create_kind_rules(label_column: str, kind: RowKind) -> list[ColumnRule]:
    """Return the rules in the order in which `_encoder.pack_codes` reads their codes."""
    is_joined = kind != RowKind.LABELLED  # Without an id, a fraud would stay legitimate.
    rules = [IdRule(ID_COLUMN, is_joined), TimeRule(EVENT_TIME_COLUMN, is_required=False)]
    if kind == RowKind.LABELLED:
        reason = "expected a label: 0 or 1, false or true, no or yes"
        return [*rules, LabelRule(label_column, (0, 1), reason)]
    if kind == RowKind.TRANSACTIONS:
        reason = "rows of kind 'transactions' have no label; remove it, or use kind 'labelled'"
        report_reason = "a row with a report time is a fraud report; use kind 'fraud_reports'"
        return [
            *rules,
            LabelRule(label_column, (None,), reason),
            LabelRule(REPORT_TIME_COLUMN, (None,), report_reason),
        ]
    reason = f"every row of kind 'fraud_reports' is a fraud; withdraw one with {RETRACTION_COLUMN}"
    return [
        *rules,
        LabelRule(label_column, (1, None), reason),
        TimeRule(REPORT_TIME_COLUMN, is_required=True),
        LabelRule(RETRACTION_COLUMN, (0, 1, None), "expected 0 or 1, false or true, no or yes"),
    ]


def _list_source_keys(rule: ColumnRule) -> set[str]:
    """Return the normalized names of the columns from which a file's feature would be read."""
    names = [rule.name, EVENT_TIME_COLUMN] if rule.format == "hour" else [rule.name]
    return set(map(normalize_column_name, names))


def create_column_rules(
    spec: FeatureSpec, kind: RowKind | None, local_columns: LocalColumns = ()
) -> dict[str, ColumnRule]:
    """Return the rule of each column that rows of `kind` can have."""
    return {rule.name: rule for rule in get_row_schema(spec, kind, True, local_columns).rules}


def reject_value(
    rule: ColumnRule, row_index: int, reason: str, invalid_rows: dict[str, list[int]] | None
) -> int:
    """Add the row to `invalid_rows` and return the missing code, or raise InvalidValueError."""
    if invalid_rows is None:
        raise InvalidValueError(row_index, rule.name, reason) from None
    invalid_rows.setdefault(rule.name, []).append(row_index)
    return rule.compute_code(None)


def convert_value(
    rule: ColumnRule,
    row_index: int,
    value: object,
    decimal_mark: DecimalMark = DecimalMark.ASSUMED_POINT,
    earlier_id_hashes: dict[int, EarlierIdHash] | None = None,
    invalid_rows: dict[str, list[int]] | None = None,
) -> int:
    """Return the code of a value, or raise InvalidValueError. Add to `earlier_id_hashes`."""
    try:
        code = rule.compute_code(rule.parse_value(value, decimal_mark))
    except ValueError as error:
        return reject_value(rule, row_index, str(error), invalid_rows)
    is_id = isinstance(rule, IdRule) and rule.is_transaction_id and code != 0
    if earlier_id_hashes is not None and is_id and (id_hash := compute_earlier_id_hash(value)):
        earlier_id_hashes[row_index] = id_hash
    return code


_PackedColumns = tuple[bytes, bytes, bytes, bytes, bytes]


class RowSchema:
    """A specification compiled for one kind of row, or for scoring if `kind` is None.

    Its codes are uint64, indexed by column and then by row. Without `has_features`, which only
    fraud reports may lack, it reads no feature column. Fraud reports have no `local_columns`.
    """

    def __init__(
        self,
        spec: FeatureSpec,
        kind: RowKind | None,
        has_features: bool = True,
        local_columns: LocalColumns = (),
    ) -> None:
        self.kind = kind
        feature_names, fields = (spec.column_names, spec.fields) if has_features else ((), ())
        self.rules = [_create_feature_rule(spec, name) for name in feature_names]
        self.feature_keys = {rule.name: _list_source_keys(rule) for rule in self.rules}
        self._missing_codes = np.array([x.compute_code(None) for x in self.rules], np.uint64)
        for rule in _create_kind_rules(spec.label_column, RowKind(kind)) if kind else ():
            if rule.name in spec.column_names:  # Version 1 did not reserve these names.
                rule.name = f"row_{rule.name}"
            self.rules.append(rule)
        self._shared_names = {rule.name for rule in self.rules}
        self._local_indexes: list[int] = []
        self._amount_index: int | None = None
        if local_columns and kind != RowKind.FRAUD_REPORTS:
            self._add_local_rules(spec, local_columns)
        self.column_names = tuple(rule.name for rule in self.rules)
        self.required_names = {rule.name for rule in self.rules if rule.is_required}
        self.native_columns = tuple(rule.native_column for rule in self.rules)
        self._layout = _encoder.compile_layout(
            tuple(
                (
                    field.parameter_count,
                    field.modulus,
                    field.is_small,
                    array("H", map(feature_names.index, field.columns)).tobytes(),
                )
                for field in fields
            ),
            len(feature_names),
            kind or "",
        )
        self._refinements = [
            (index + 1, feature_names.index(field.columns[0]), offset, np.array(table, np.uint64).T)
            for index, (field, offset) in enumerate(
                zip(fields, accumulate(spec.field_sizes), strict=False)
            )
            if field.refinement and (table := [*index_refinement(spec, field).items()])
        ]
        self._earlier_codes = [
            (index, *pair)
            for index, name in enumerate(feature_names)
            for pair in map_earlier_codes(spec, name).items()
        ]
        self._known_keys = list_standard_keys(spec).union(self.column_names)
        self.invalid_rows: dict[str, list[int]] | None = None
        self._collision_table: Codes = np.empty(0, np.uint64)
        self._field_count, self._row_bytes = len(spec.fields) + 1, CODE_BYTES * len(self.rules)

    def _add_local_rules(self, spec: FeatureSpec, columns: LocalColumns) -> None:
        if amount := find_amount_field(spec):
            index = self._amount_index = spec.column_names.index(amount.name)
            self.rules[index] = ValueRule(amount, self.rules[index].is_required)
        if self.kind is None:
            self.rules += _create_kind_rules(spec.label_column, RowKind.LABELLED)[:2]
        id_index, start = len(spec.column_names), len(self.rules)
        self.rules += create_local_rules(spec, columns)
        amount_index = id_index if self._amount_index is None else self._amount_index
        self._local_indexes = [id_index, id_index + 1, amount_index, *range(start, len(self.rules))]

    def select_local_codes(self, codes: Codes) -> Codes:
        """Return a copy of the codes of the id, the time, the amount and each local column.

        This leaves in `codes` only the amount's bucket, so the indexes are as without them.
        """
        local_codes = codes[self._local_indexes]
        if self._amount_index is not None:
            codes[self._amount_index] &= 2**32 - 1
        elif self._local_indexes:
            local_codes[2] = 0
        return local_codes

    def track_collisions(self, table: Codes) -> "RowSchema":
        """Return a schema that records its rows' codes in the `table` of a `CollisionTracker`."""
        schema = copy.copy(self)
        schema._collision_table = table
        return schema

    def declare_unused_keys(self, keys: Collection[str]) -> "RowSchema":
        """Return a schema that takes none of `keys` for a feature under another name."""
        schema = copy.copy(self)
        schema._known_keys = self._known_keys.union(keys)
        return schema

    def tolerate_invalid_values(self, invalid_rows: dict[str, list[int]]) -> "RowSchema":
        """Return a schema that reads an invalid value as missing, and lists its row by column."""
        schema = copy.copy(self)
        schema.invalid_rows = invalid_rows
        return schema

    def require_columns(self, present_columns: Container[str]) -> None:
        """Raise an error that names every required column that is not in `present_columns`."""
        absent_rules = [rule for rule in self.rules if rule.name not in present_columns]
        if self.kind == RowKind.FRAUD_REPORTS:  # An error in a report's own columns is final.
            own_rules = [rule for rule in absent_rules if rule.name not in self.feature_keys]
            self.check_absent_columns(own_rules, "in a fraud report, ")
        self.check_absent_columns(absent_rules)

    def check_retraction_keys(self, keys: Iterable[object]) -> None:
        """Refuse an unread one of `keys` that would leave its retractions counted as reports."""
        for key in map(str, keys) if self.kind == RowKind.FRAUD_REPORTS else ():
            if key not in self._known_keys and _RETRACTION_KEY_PATTERN.fullmatch(key):
                raise InvalidInputError(
                    f"{format_value(key)} is not read, so a retraction would count as a report; "
                    f"rename it to {RETRACTION_COLUMN}, or list it in unused_keys"
                )

    def check_row_keys(self, row_index: int, keys: Collection[str]) -> None:
        """An absent feature is missing, unless an unknown key may hold it or all the features.

        A fraud report needs no feature.
        """
        absent_rules = [rule for rule in self.rules if rule.name not in keys]
        unused_names = [str(key) for key in keys if key not in self._shared_names]
        check_name_lengths(unused_names)
        if RETRACTION_COLUMN not in keys:
            self.check_retraction_keys(unused_names)
        unused_keys = set(map(normalize_column_name, unused_names))
        has_features = any(name in keys for name in self.feature_keys)
        if self.kind == RowKind.FRAUD_REPORTS and not has_features:
            unused_keys.clear()
        unknown_names = [name for name in unused_names if name not in self._known_keys]
        if unknown_names and has_features and self.kind != RowKind.FRAUD_REPORTS:
            prefix = (
                f"row {row_index + 1}: it has the unknown key {format_value(unknown_names[0])} "
                "(write nulls, or list it in unused_keys if it is no feature), and "
            )
            self.check_absent_columns(
                [x for x in absent_rules if x.name in self.feature_keys], prefix
            )
        if not unused_keys or has_features:
            absent_rules = [
                rule
                for rule in absent_rules
                if rule.name not in self.feature_keys or self.feature_keys[rule.name] & unused_keys
            ]
        if any(rule.is_required for rule in absent_rules):
            self.check_absent_columns(absent_rules, f"row {row_index + 1}: ")

    def check_absent_columns(self, absent_rules: Sequence[ColumnRule], prefix: str = "") -> None:
        if names := [repr(rule.name) for rule in absent_rules if rule.is_required]:
            message = f"{prefix}required columns are absent: {', '.join(names)}"
            if self.kind == RowKind.LABELLED and any(
                isinstance(x, LabelRule) for x in absent_rules
            ):
                message += "; rows without a label need kind 'transactions' or 'fraud_reports'"
            raise InvalidInputError(message) if prefix else AbsentColumnsError(message)
        if len(absent_rules) == len(self.rules):
            raise InvalidInputError("the input has no column of the feature specification")

    def check_lengths(self, lengths: Sequence[int]) -> int:
        """Return the row count, given each column's length, or -1 if it is absent."""
        if lengths.count(lengths[0]) == len(lengths) and lengths[0] >= 0:
            return lengths[0]
        named_lengths = zip(self.column_names, lengths, strict=True)
        present = {name: length for name, length in named_lengths if length >= 0}
        self.require_columns(present)
        first_name, row_count = next(iter(present.items()))
        for name, length in present.items():
            if length != row_count:
                raise InvalidInputError(
                    f"column {name!r} has {length} values, but {first_name!r} has {row_count}"
                )
        return row_count

    def allocate_codes(self, body: bytes) -> bytearray:
        """Return space for the rows that `body` probably has. `extend_codes` adds to it."""
        row_count = len(body) // TYPICAL_MIN_ROW_BYTES
        capacity = 1 + (row_count if row_count < MAX_ROW_COUNT else MAX_ROW_COUNT)
        return _encoder.allocate_bytes(capacity * self._row_bytes)

    def extend_codes(self, codes: bytearray, row_count: int) -> bytearray:
        """Return `codes`, or a longer copy if `row_count` rows fill it."""
        check_row_count(row_count)
        if row_count * self._row_bytes < len(codes):
            return codes
        capacity = min(4 * row_count, MAX_ROW_COUNT + 1)
        extended_codes = _encoder.allocate_bytes(capacity * self._row_bytes)
        self.view_codes(extended_codes)[:, :row_count] = self.view_codes(codes)
        return extended_codes

    def view_codes(self, codes: bytearray) -> Codes:
        return np.frombuffer(codes, np.uint64).reshape(len(self.rules), -1)

    def create_batch(self, codes: Codes, start: int, stop: int) -> EncodedBatch:
        """Return the rows from `start` to `stop`. The batch shares no memory with `codes`."""
        if self._local_indexes:
            self.select_local_codes(codes := codes.copy())
        refined_codes = codes[:, start:stop]
        if self._earlier_codes:
            self._restore_earlier_codes(codes := codes.copy())
        columns = _encoder.pack_codes(
            self._layout, codes, len(codes), start, stop, self._collision_table
        )
        if self._refinements:
            columns = self._refine_indexes(columns, refined_codes)
        if self.kind == RowKind.FRAUD_REPORTS:
            columns = self._clear_absent_features(columns, codes[:, start:stop])
        writable_columns = cast(_PackedColumns, map(bytearray, columns))
        return PackedBatch(stop - start, self._field_count, *writable_columns).unpack_columns()

    def pack_codes(
        self, codes: bytearray, row_count: int, earlier_id_hashes: dict[int, EarlierIdHash]
    ) -> Generator[None, None, PackedBatch]:
        """Return the first `row_count` rows, in steps."""
        layout, column_count, table = self._layout, len(self.rules), self._collision_table
        local_codes = b""
        if self._local_indexes:
            values = self.select_local_codes(self.view_codes(codes)[:, :row_count])
            local_codes = values.tobytes() if len(values) > 4 or values[3].any() else b""
        refined_codes = codes
        if self._earlier_codes:
            self._restore_earlier_codes(self.view_codes(codes := codes.copy()))
        stop = row_count if row_count < STEP_ROW_COUNT else STEP_ROW_COUNT
        columns = _encoder.pack_codes(layout, codes, column_count, 0, stop, table)
        if row_count > STEP_ROW_COUNT:
            check_row_count(row_count)
            parts = [columns]
            for start in range(STEP_ROW_COUNT, row_count, STEP_ROW_COUNT):
                yield
                stop = min(row_count, start + STEP_ROW_COUNT)
                parts.append(_encoder.pack_codes(layout, codes, column_count, start, stop, table))
            columns = tuple(map(b"".join, zip(*parts, strict=True)))
        if self._refinements:
            columns = self._refine_indexes(columns, self.view_codes(refined_codes)[:, :row_count])
        if self.kind == RowKind.FRAUD_REPORTS:
            columns = self._clear_absent_features(columns, self.view_codes(codes)[:, :row_count])
        packed = cast(_PackedColumns, columns)
        return PackedBatch(row_count, self._field_count, *packed, earlier_id_hashes, local_codes)

    def _restore_earlier_codes(self, codes: Codes) -> None:
        """Only its refinement reads an appended code, so no other field's index changes."""
        for column_index, code, earlier_code in self._earlier_codes:
            codes[column_index, codes[column_index] == code] = earlier_code

    def _refine_indexes(self, columns: Sequence[bytes], codes: Codes) -> tuple[bytes, ...]:
        indexes = np.frombuffer(columns[0], np.uint16).reshape(-1, self._field_count).copy()
        for field_index, column_index, offset, (keys, values) in self._refinements:
            positions = keys.searchsorted(codes[column_index]) % len(keys)
            is_listed = keys[positions] == codes[column_index]
            indexes[:, field_index] = offset + values[positions] * is_listed
        return indexes.tobytes(), *columns[1:]

    def _clear_absent_features(self, columns: Sequence[bytes], codes: Codes) -> tuple[bytes, ...]:
        """Set to 0 all indexes of each report in which every feature is missing."""
        has_features = (self._missing_codes != codes[: len(self._missing_codes)].T).any(axis=1)
        indexes = np.zeros((len(has_features), self._field_count), np.uint16)
        if has_features.any():
            indexes = np.ndarray(indexes.shape, np.uint16, columns[0]) * has_features[:, None]
        return indexes.tobytes(), *columns[1:]


get_row_schema = functools.lru_cache(maxsize=32)(RowSchema)


def compute_missing_indexes(spec: FeatureSpec) -> tuple[int, ...]:
    """Return the parameters of a row in which every value is missing, without the bias."""
    schema = get_row_schema(spec, None)
    codes = np.array([[rule.compute_code(None)] for rule in schema.rules], np.uint64)
    return tuple(schema.create_batch(codes, 0, 1).indexes[0, 1:].tolist())
