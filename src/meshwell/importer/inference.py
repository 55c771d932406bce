"""Proposes a feature specification for a file with any columns."""

import re
from collections import Counter
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.features import (
    DEFAULT_FEATURES,
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    ColumnRule,
    DecimalMark,
    FeatureSpec,
    FeatureSpecError,
    Field,
    InvalidInputError,
    RowKind,
    create_column_rules,
    find_cardholder_columns,
    redact_text,
)
from meshwell.features.batch import ROW_COLUMNS
from meshwell.features.cardholders import (
    MAX_ANONYMOUS_CATEGORY_COUNT,
    is_cardholder_key,
    is_public_column,
    split_words,
)
from meshwell.features.errors import HeaderNotFoundError
from meshwell.features.rules import ZERO_PADDED_PATTERN, NumberRule
from meshwell.features.spec import LATEST_SPEC_VERSION, MAX_FIELD_COUNT, MAX_PARAMETER_COUNT
from meshwell.features.transactions import IdRule
from meshwell.importer.cursor import DATE_PATTERN
from meshwell.importer.identity import describe_many_categories
from meshwell.importer.implied_decimals import imply_decimals
from meshwell.importer.inferred_fields import (
    create_categorical_field,
    find_edges,
    fit_categorical_field,
)
from meshwell.importer.options import ReadOptions
from meshwell.importer.protected_attributes import find_protected_columns
from meshwell.importer.sample import read_sample

LABEL_NAMES = (
    *("is_fraud", "fraud", "is_fraudulent", "fraudulent", "fraud_flag", "fraud_label"),
    *("tx_fraud", "is_fraud?", "fraud_bool", "label", "class", "target"),
)
SAMPLE_ROW_COUNT = 100_000
MIN_VALID_SHARE = 0.95  # Beyond it, a column's other values are errors instead of categories.
MAX_CODE_COUNT = 32  # An integer column with at most this many values is categorical.
MAX_DISTINCT_SHARE = 0.9  # Beyond it, a categorical column is a row identifier.
MIN_CARD_NUMBER = 3e12  # Above any time in Unix milliseconds.
MAX_FIELD_SIZE = 40_000
# Rank correlations with time beyond which a column is a counter: in general, and if it never
# falls for one cardholder.
MAX_TREND, MAX_MONOTONIC_TREND = 0.7, 0.2
MIN_TREND_ROW_COUNT = 30
# A constant of each cardholder identifies them if this share is in groups smaller than this size.
MAX_EXPOSED_SHARE, MIN_GROUP_SIZE = 0.2, 10

# These match the words of a name.
_CODE_PATTERN = re.compile(
    r"\b(id|code|mcc|zip|postal|postcode|bin|no|num|number|country|region|currency|mid|tid)$"
    r"|^(merchant|terminal|store)( name)?$"
)
_AMOUNT_PATTERN = re.compile(r"\b(amount|amt)\b")
_HOUR_PATTERN = re.compile(r"^(\w+ )?(hour|hr)( of day)?$")
_CYCLE_PATTERN = re.compile(r"\b(weekday|weekend|night|dow|day of week)\b")
_GROWING_PATTERN = re.compile(
    r"\b(date|datetime|timestamp|year)$|\b(unix|epoch|cumulative|sequence|seq)\b"
)
# The years 2000 to 2049 as spreadsheet day numbers, Unix seconds and Unix milliseconds.
_DATE_NUMBER_RANGES = ((36_526, 54_789), (9.46e8, 2.53e9), (9.46e11, 2.53e12))
_DEFAULT_FIELDS = {field.name: field for field in DEFAULT_FEATURES.fields}
_GROWING_REASON = "it is a date or a counter, whose values future rows never repeat"
_NUMBER_RULE = NumberRule(Field(("number",), edges=(0.0,)), is_required=True)


def _compute_ranks(values: NDArray[Any]) -> Float64Array:
    _, indexes, counts = np.unique(values, return_inverse=True, return_counts=True)
    ranks: Float64Array = (np.cumsum(counts) - counts / 2)[indexes]
    return ranks


def _number_cells(cells: list[str]) -> NDArray[np.int64]:
    """Give equal cells the same number, counting from 0."""
    numbers: dict[str, int] = {}
    return np.array([numbers.setdefault(cell, len(numbers)) for cell in cells], np.int64)


class _Sample:
    """The first rows of a file."""

    def __init__(
        self,
        columns: dict[str, list[str]],
        decimal_mark: DecimalMark,
        label_cells: list[str],
        time_cells: list[str],
        anonymous_columns: Collection[str],
    ) -> None:
        self._anonymous_columns = anonymous_columns
        self._columns, self._decimal_mark = columns, decimal_mark
        self._rules = create_column_rules(DEFAULT_FEATURES, RowKind.LABELLED)
        row_count = len(next(iter(columns.values())))
        labels = self._parse_cells(self._rules["is_fraud"], label_cells) or [0] * row_count
        self._labels = np.array([label or 0 for label in labels], np.float64)
        self._cardholders = [_number_cells(columns[x]) for x in columns if is_cardholder_key(x)]
        # Numbers and ISO 8601 sort by time. For other spellings, the order of the file remains.
        self._times = np.arange(row_count, dtype=np.float64)
        numbers = self._parse_cells(_NUMBER_RULE, time_cells)
        if numbers:
            self._times = _compute_ranks(np.array(numbers, np.float64))
        elif time_cells and re.match(r"\d{4}-", time_cells[0]):
            self._times = _compute_ranks(np.array(time_cells, "U32"))
        hours = self._parse_cells(self._rules["hour"], time_cells[:: row_count // 500 + 1])
        is_unix_time = bool(numbers) and (numbers[0] or 0) >= _DATE_NUMBER_RANGES[1][0]
        self.has_time_of_day = is_unix_time or (not numbers and len(set(hours) - {None}) > 1)

    def _parse_cells(self, rule: ColumnRule, cells: list[str]) -> list[Any]:
        """Return the canonical values, or an empty list unless nearly all are valid."""
        values, present_count, invalid_count = {}, 0, 0
        for cell, count in Counter(cells).items():
            try:
                values[cell] = rule.parse_value(cell, self._decimal_mark)
                present_count += count * (values[cell] is not None)
            except ValueError:
                invalid_count += count
                if invalid_count > (1 - MIN_VALID_SHARE) * len(cells):
                    return []
        is_valid = present_count >= MIN_VALID_SHARE * (present_count + invalid_count)
        return list(map(values.get, cells)) if is_valid else []

    def fits_default_column(self, name: str, default_name: str) -> bool:
        return bool(self._parse_cells(self._rules[default_name], self._columns[name][:2_000]))

    def infer_local_type(self, name: str) -> str | None:
        """Return the type of a column that only the member's own model reads, if it can be one."""
        field = self.infer_field(name, is_local=True)
        if isinstance(field, str) or field.format == "hour":
            return None
        return "number" if field.edges else "category"

    def infer_field(self, name: str, is_local: bool = False) -> Field | str:
        """Return the field for a column, or the reason why it must not have one."""
        words, cells = split_words(name), self._columns[name]
        if redact_text(name) != name:
            return "its name may be a card or account number; check that the file has a header"
        if len(set(cells)) < 2:
            return "it is constant"
        if _HOUR_PATTERN.search(words) and self.fits_default_column(name, "hour"):
            return replace(_DEFAULT_FIELDS["hour"], columns=(name,))
        if "country" in words and self.fits_default_column(name, "merchant_country"):
            return replace(_DEFAULT_FIELDS["merchant_country"], columns=(name,))
        if _GROWING_PATTERN.search(words):
            return _GROWING_REASON
        if not is_local and self._is_cardholder_attribute(cells):
            return "it is constant for each cardholder, and few of them share a value"
        if not _CODE_PATTERN.search(words) and (field := self._infer_numeric_field(name)):
            return field
        return self._infer_categorical_field(name, is_local)

    def _infer_numeric_field(self, name: str) -> Field | str | None:
        """Return None if the column is categorical."""
        words = split_words(name)
        values = np.array(self._parse_cells(_NUMBER_RULE, self._columns[name]), np.float64)
        rows = np.flatnonzero(~np.isnan(values))
        numbers = values[rows]
        distinct = np.unique(numbers)
        if len(distinct) < 2:
            return None
        if abs(distinct).max() >= MIN_CARD_NUMBER:
            return "some values are as long as a card number, which an edge would reveal"
        if _AMOUNT_PATTERN.search(words):
            if any(map(ZERO_PADDED_PATTERN.fullmatch, self._columns[name])):
                raise InvalidInputError(
                    f"column {name!r} is zero-padded; state its decimals with "
                    f"--implied-decimals {name}=2"
                )
            # All refunds have one parameter. Mostly negative amounts are signed purchases.
            rows = rows[numbers >= 0]
            if len(rows) > 0.75 * len(numbers) and distinct[-2] >= 0:
                edges = find_edges(values[rows], self._labels[rows])
                return Field((name,), edges=edges, format="amount")
            return Field((name,), edges=find_edges(numbers, self._labels[~np.isnan(values)]))
        is_date = any(
            low <= distinct[0] and distinct[-1] <= high for low, high in _DATE_NUMBER_RANGES
        )
        if is_date or (not _CYCLE_PATTERN.search(words) and self._is_growing(numbers, rows)):
            return _GROWING_REASON
        if len(distinct) <= MAX_CODE_COUNT and not (distinct % 1).any():
            return None
        return Field((name,), edges=find_edges(numbers, self._labels[rows]))

    def _infer_categorical_field(self, name: str, is_local: bool) -> Field | str:
        cells = self._columns[name]
        counts = Counter(self._parse_cells(self._rules["merchant_id"], cells))
        if len(counts) < 2:
            return "it is constant" if counts else "too many of its values are invalid"
        del counts[None]
        if 2 * sum(bool(DATE_PATTERN.match(str(value))) for value in counts) > len(counts):
            return _GROWING_REASON
        if 2 * sum(str(value).startswith(("[", "{")) for value in counts) > len(counts):
            return "its values are nested"
        if not is_public_column(name) and name not in self._anonymous_columns:
            if len(counts) > MAX_DISTINCT_SHARE * len(cells):
                return "it identifies a row"
            if len(counts) > MAX_ANONYMOUS_CATEGORY_COUNT and not is_local:
                return f"it has {describe_many_categories(name)}"
        return fit_categorical_field(name, counts, MAX_FIELD_SIZE)

    def _is_growing(self, numbers: Float64Array, rows: NDArray[np.intp]) -> bool:
        times = self._times[rows]
        if len(rows) < MIN_TREND_ROW_COUNT or np.ptp(times) == 0:
            return False
        trend = abs(np.corrcoef(_compute_ranks(numbers), times)[0, 1])
        for cardholders in self._cardholders if trend > MAX_MONOTONIC_TREND else ():
            order = np.lexsort((times, cardholders[rows]))
            steps = np.sign(np.diff(numbers[order]))[np.diff(cardholders[rows][order]) == 0]
            if abs(steps.sum()) > MIN_VALID_SHARE * np.count_nonzero(steps):
                return True
        return bool(trend > MAX_TREND)

    def _is_cardholder_attribute(self, cells: list[str]) -> bool:
        """Return whether a column is an attribute, such as a town, that few cardholders share."""
        values = _number_cells(cells)
        for cardholders in self._cardholders:
            first_values = values[np.unique(cardholders, return_index=True)[1]]
            repeat_count = len(values) - len(first_values)
            change_count = np.count_nonzero(values != first_values[cardholders])
            exposed_share = np.mean(np.bincount(first_values)[first_values] < MIN_GROUP_SIZE)
            is_attribute = change_count + 1 < (1 - MIN_VALID_SHARE) * repeat_count
            if is_attribute and exposed_share > MAX_EXPOSED_SHARE:
                return True
        return False


def infer_feature_spec(
    path: Path | None,
    label_column: str | None = None,
    options: ReadOptions | None = None,
    excluded_columns: Collection[str] = (),
    report_omission: Callable[[str, str], None] = lambda name, reason: None,
    test_rows: Collection[int] = (),
    fraud_ids: Collection[int] | None = None,
    report_local_column: Callable[[str, str], None] = lambda name, column_type: None,
) -> FeatureSpec:
    """Return a specification with a field per useful column in the first rows of `path`.

    If the file's columns fit the default specification, its fields are returned instead.
    The labels of the rows with the indexes in `test_rows` influence no field. `fraud_ids`, the
    hashes of the reported ids, replaces the label column. `report_local_column` gets each other
    column that the member's own model can use, with "card" for a cardholder's key.
    """
    options = options or ReadOptions()
    label_names = (label_column,) if label_column else LABEL_NAMES
    columns: dict[str, list[str]] = {}
    with suppress(HeaderNotFoundError):
        columns, mark = read_sample(path, options, (*label_names, *ROW_COLUMNS), SAMPLE_ROW_COUNT)
    header = list(columns)

    def find_columns(names: Collection[str]) -> dict[str, str]:
        indexes = ReadOptions().find_column_indexes(header, list(names))
        return {name: header[index] for name, index in indexes.items()}

    labels, row_columns = find_columns(label_names), find_columns(ROW_COLUMNS)
    # Transactions whose fraud reports come later have an id, but no label.
    if fraud_ids is not None and ID_COLUMN not in row_columns:
        raise InvalidInputError(
            f"the transactions have no {ID_COLUMN} by which to match the fraud reports; name it "
            f"with --column {ID_COLUMN}=FILE_COLUMN"
        )
    if not labels and (label_column or ID_COLUMN not in row_columns):
        raise InvalidInputError(
            f"the file has no label column named {' or '.join(label_names)}; "
            "name it with --label-column"
        )
    label_name = next(iter(labels), DEFAULT_FEATURES.label_column)
    excluded = find_columns(excluded_columns)
    for name in set(excluded_columns).difference(excluded):
        raise InvalidInputError(f"cannot exclude {name!r}: the file has no such column")
    for name, file_column in find_columns(options.implied_decimals).items():
        cells, _ = imply_decimals(
            pa.array(columns[file_column]), options.implied_decimals[name], mark
        )
        columns[file_column] = cells.to_pylist()
    label_cells = columns.get(labels.get(label_name, ""), [])
    if fraud_ids is not None:
        label_cells = _label_ids(columns[row_columns[ID_COLUMN]], fraud_ids)
    time_cells = columns.get(row_columns.get(EVENT_TIME_COLUMN, ""), [])
    known_labels = ["0" if row in test_rows else cell for row, cell in enumerate(label_cells)]
    sample = _Sample(columns, mark, known_labels, time_cells, options.anonymous_columns)
    unused_names = {labels.get(label_name), *row_columns.values(), *excluded.values()}
    candidates = {name: cells for name, cells in columns.items() if name not in unused_names}
    reasons = find_protected_columns(candidates) | find_cardholder_columns(candidates)
    reasons |= _find_label_copies(candidates, label_cells)
    fitting_names = {
        default_name
        for default_name, name in find_columns(DEFAULT_FEATURES.column_names).items()
        if name in candidates.keys() - reasons and sample.fits_default_column(name, default_name)
    }
    is_default = fitting_names == set(DEFAULT_FEATURES.column_names)
    default_names = find_columns(DEFAULT_FEATURES.column_names).values() if is_default else ()
    fields = []
    for name in (name for name in candidates if name not in default_names):
        result = reasons.get(name) or (
            "the default lacks it" if is_default else sample.infer_field(name)
        )
        if isinstance(result, Field):
            fields.append(result)
            continue
        if not is_default:
            report_omission(name, result)
        if is_cardholder_key(name):
            report_local_column(name, "card")
        elif column_type := name not in reasons and sample.infer_local_type(name):
            report_local_column(name, column_type)
    if is_default:
        return replace(DEFAULT_FEATURES, label_column=label_name)
    has_hour = find_columns(["hour"]) or any(field.format == "hour" for field in fields)
    is_time_excluded = row_columns.get(EVENT_TIME_COLUMN) in excluded.values()
    if sample.has_time_of_day and not has_hour and not is_time_excluded:
        fields.append(_DEFAULT_FIELDS["hour"])  # The file reader derives it from the event time.
    return _build_spec(label_name, fields)


def _label_ids(id_cells: list[str], fraud_ids: Collection[int]) -> list[str]:
    """Return the label of each id. An invalid id matches no report."""
    rule, labels = IdRule(ID_COLUMN, is_required=False), ["0"] * len(id_cells)
    for row, cell in enumerate(id_cells):
        with suppress(ValueError):
            if rule.compute_code(rule.parse_value(cell, DecimalMark.POINT)) in fraud_ids:
                labels[row] = "1"
    return labels


def _find_label_copies(columns: dict[str, list[str]], label_cells: list[str]) -> dict[str, str]:
    """Find columns, such as the type of fraud, with one value on exactly the legitimate rows."""
    labels = _number_cells(label_cells)
    if not labels.any() or len(labels) < MIN_TREND_ROW_COUNT:
        return {}
    is_legitimate = labels == np.bincount(labels).argmax()
    return {
        name: "it restates the label, which is unknown when a transaction is scored"
        for name, values in zip(columns, map(_number_cells, columns.values()), strict=True)
        if np.array_equal(values == values[is_legitimate.argmax()], is_legitimate)
    }


def _build_spec(label_column: str, fields: list[Field]) -> FeatureSpec:
    """Shrink the largest categorical fields until the parameters fit."""
    if not 0 < len(fields) < MAX_FIELD_COUNT:
        raise FeatureSpecError(
            f"the file has {len(fields)} usable columns, expected 1 to {MAX_FIELD_COUNT - 1}; "
            "constants, dates and identifiers of rows or cardholders are not used, "
            "and --exclude drops others"
        )
    while sum(field.parameter_count for field in fields) >= MAX_PARAMETER_COUNT:
        largest = max(fields, key=lambda field: field.parameter_count)
        smaller = create_categorical_field(largest.name, largest.parameter_count * 9 // 10)
        fields[fields.index(largest)] = smaller
    return FeatureSpec(label_column, tuple(fields), version=LATEST_SPEC_VERSION)
