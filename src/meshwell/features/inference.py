"""Proposes a feature specification for a labelled file with any columns."""

import re
from collections import Counter
from collections.abc import Callable, Collection, Sequence
from itertools import islice, pairwise
from pathlib import Path
from typing import Any

import numpy as np

from meshwell.features import spelling
from meshwell.features.errors import FeatureSpecError, HeaderNotFoundError, InvalidInputError
from meshwell.features.spec import (
    DEFAULT_FEATURE_SPEC,
    HASH_STRIDE,
    MAX_FIELD_COUNT,
    MAX_PARAMETER_COUNT,
    MAX_UNHASHED_SIZE,
    FeatureSpec,
    Field,
)
from meshwell.features.spelling import CanonicalValue, DecimalMark, normalize_column_name
from meshwell.features.tables import ReadOptions, open_table

LABEL_NAMES = (
    *("is_fraud", "fraud", "is_fraudulent", "fraudulent", "fraud_flag", "fraud_label"),
    *("label", "class", "target"),
)
SAMPLE_ROW_COUNT = 50_000
BUCKET_COUNT = 16
MAX_CODE_COUNT = 32  # An integer column with at most this many values is categorical.
MIN_NUMERIC_SHARE = 0.95  # Beyond it, the other values are errors instead of categories.
MAX_DISTINCT_SHARE = 0.9  # Beyond it, a categorical column is a row identifier.
PARAMETERS_PER_CATEGORY = 8
MAX_CATEGORICAL_SIZE = 8_191
_CODE_NAME_PATTERN = re.compile(
    r"(?i:(^|[ _-])(id|code|mcc|zip|postal|postcode|bin|no|num|number|country|region)$)|[a-z]I[Dd]$"
)
# A date or time is not a useful category, because future rows never repeat it.
DATE_PATTERN = re.compile(
    r"\d{1,4}([-/.])\w{1,3}\1\d{1,4}([ t].*)?$|\d{1,2}:\d\d"
    r"|(\w+, )?(\d{1,2} [a-z]{3,9}|[a-z]{3,9} \d{1,2}),? \d{4}\b"
)
_DATE_NAME_PATTERN = re.compile(r"(?i)(^|[ _-])(date|datetime|timestamp)$|^time$")
# The years 2000 to 2049 as spreadsheet day numbers, Unix seconds and Unix milliseconds.
_DATE_NUMBER_RANGES = ((36_526, 54_789), (9.46e8, 2.53e9), (9.46e11, 2.53e12))


def infer_feature_spec(
    path: Path | None,
    label_column: str | None = None,
    options: ReadOptions | None = None,
    excluded_columns: Collection[str] = (),
) -> FeatureSpec:
    """Return a specification with a field per useful column in the first rows of `path`.

    Bucket edges are rounded quantiles of those rows. If the file has every column of the default
    specification and none of them is excluded, that specification is returned instead.
    """
    options = options or ReadOptions()
    label_names = (label_column,) if label_column else LABEL_NAMES
    try:
        header, columns, decimal_mark = _read_sample(path, label_names, options)
        labels = options.find_positions(header, label_names)
    except HeaderNotFoundError:
        labels = {}
    if not labels:
        raise InvalidInputError(
            f"the file has no label column named {' or '.join(label_names)}; "
            "name it with --label-column"
        )
    label_name, label_position = next(iter(labels.items()))
    excluded = options.find_positions(header, tuple(excluded_columns))
    for name in excluded_columns:
        if name not in excluded:
            raise InvalidInputError(f"cannot exclude {name!r}: the file has no such column")
    unused_positions = {label_position, *excluded.values()}
    default_names = DEFAULT_FEATURE_SPEC.column_names
    default_positions = set(options.find_positions(header, default_names).values())
    if len(default_positions - unused_positions) == len(default_names):
        return FeatureSpec(label_name, DEFAULT_FEATURE_SPEC.fields)
    mapped = options.find_positions(header, tuple(options.column_mapping))
    names = dict(enumerate(header)) | {position: name for name, position in mapped.items()}
    fields = [
        _infer_field(names[position], values, decimal_mark)
        for position, values in enumerate(columns[: len(header)])
        if position not in unused_positions and normalize_column_name(names[position])
    ]
    return _build_spec(label_name, [field for field in fields if field is not None])


def _read_sample(
    path: Path | None, label_names: tuple[str, ...], options: ReadOptions
) -> tuple[tuple[str, ...], list[tuple[Any, ...]], DecimalMark]:
    """Return the header, the columns of the first well-formed rows, and the decimal mark."""
    with open_table(path, label_names, options) as table:
        chunk = table.read_chunk(SAMPLE_ROW_COUNT)
        if chunk is None:
            raise InvalidInputError("the file has no rows")
        rows = [row for index, row in enumerate(chunk.rows) if index not in chunk.malformed_rows]
        columns = list(zip(*rows, strict=False))
        detector = table.decimal_detector
        decimal_mark = detector.mark if detector.is_fixed else _find_majority_mark(columns)
        return chunk.header, columns, decimal_mark


def _find_majority_mark(columns: list[tuple[str, ...]]) -> DecimalMark:
    """Return the mark under which more cells are numbers. The numeric columns are not yet known."""
    sample: Counter[str] = Counter()
    for cells in filter(_has_formatted_numbers, columns):
        sample.update(islice((cell for cell in cells if "," in cell or "." in cell), 200))
    return max(
        (DecimalMark.POINT, DecimalMark.COMMA),
        key=lambda mark: _normalize_counts(sample, spelling.normalize_number, mark).total(),
    )


def _has_formatted_numbers(values: Sequence[Any]) -> bool:
    """Return whether the first values are mostly numbers under some decimal mark."""
    sample = Counter(value for value in values[:200] if isinstance(value, str))
    return any(
        _normalize_counts(sample, spelling.normalize_number, mark).total() > 0.5 * sample.total()
        for mark in (DecimalMark.POINT, DecimalMark.COMMA)
    )


def _normalize_counts(
    counts: Counter[Any],
    normalize: Callable[[object, DecimalMark], CanonicalValue],
    decimal_mark: DecimalMark,
) -> Counter[Any]:
    """Count canonical values, leaving out those that `normalize` refuses."""
    canonical_counts: Counter[Any] = Counter()
    for value, count in counts.items():
        try:
            canonical_counts[normalize(value, decimal_mark)] += count
        except ValueError:
            continue
    return canonical_counts


def _infer_field(name: str, values: Sequence[Any], decimal_mark: DecimalMark) -> Field | None:
    """Return None for a column that is constant, nested, a date or a row identifier."""
    if _DATE_NAME_PATTERN.search(name) or any(isinstance(value, list | dict) for value in values):
        return None
    # An ambiguous number must keep its column numeric, so that encoding reports it.
    mark = decimal_mark if decimal_mark is DecimalMark.COMMA else DecimalMark.POINT
    counts = Counter(values)
    numbers = _normalize_counts(counts, spelling.normalize_number, mark)
    present_count = len(values) - numbers.pop(None, 0)
    has_code_name = _CODE_NAME_PATTERN.search(name) is not None
    if numbers and numbers.total() >= MIN_NUMERIC_SHARE * present_count and not has_code_name:
        is_integer = all(number.is_integer() for number in numbers)
        is_counter = is_integer and all(b - a == 1 for a, b in pairwise(numbers))
        if is_counter and len(numbers) == len(values):
            return None
        if any(low <= min(numbers) and max(numbers) <= high for low, high in _DATE_NUMBER_RANGES):
            return None
        if not is_integer or len(numbers) > MAX_CODE_COUNT:
            return _create_numeric_field(name, numbers)
    categories = _normalize_counts(counts, spelling.normalize_category, mark)
    date_count = sum(
        count for value, count in categories.items() if DATE_PATTERN.match(str(value)) is not None
    )
    max_category_count = MAX_DISTINCT_SHARE * len(values)
    if 2 * date_count > present_count or not 1 < len(categories) <= max_category_count:
        return None
    codes = [value for value in categories if value is not None]
    if all(isinstance(code, int) and 0 <= code < MAX_UNHASHED_SIZE - 1 for code in codes):
        return _create_categorical_field(name, max(codes) + 2)
    # Collisions are unlikely only if the size is well above the square of the count.
    size = max(PARAMETERS_PER_CATEGORY * len(codes), min(4 * len(codes) ** 2, 256), 32)
    return _create_categorical_field(name, min(size, MAX_CATEGORICAL_SIZE))


def _create_numeric_field(name: str, numbers: Counter[float]) -> Field | None:
    if len(numbers) < 2:
        return None
    # Fraud is rare and often extreme, so each tail gets a bucket of its own.
    levels = [0.01, *np.arange(1, BUCKET_COUNT) / BUCKET_COUNT, 0.99]
    quantiles = np.quantile(
        list(numbers), levels, weights=list(numbers.values()), method="inverted_cdf"
    )
    spread = max(quantiles[-1] - quantiles[0], np.finfo(float).tiny)
    edges = set()
    for quantile in quantiles:
        digit_count = 3 + int(np.log10(min(max(1, abs(quantile) / spread), 1e12)))
        edges.add(float(f"{quantile:.{digit_count}g}"))
    # Separates the smallest value from the others even if nearly every row has it.
    smallest, second_smallest = sorted(numbers)[:2]
    edges = {edge for edge in edges if edge > smallest} or {second_smallest}
    return Field((name,), edges=tuple(sorted(edges)))


def _create_categorical_field(name: str, size: int) -> Field:
    size -= size % HASH_STRIDE == 0
    return Field((name,), size, has_missing_parameter=size <= MAX_UNHASHED_SIZE)


def _build_spec(label_column: str, fields: list[Field]) -> FeatureSpec:
    """Shrink the largest categorical fields until the parameters fit."""
    if not 0 < len(fields) < MAX_FIELD_COUNT:
        raise FeatureSpecError(
            f"the file has {len(fields)} usable columns, expected 1 to {MAX_FIELD_COUNT - 1}; "
            "constant columns, dates and row identifiers are not used, and --exclude drops others"
        )
    size_limit = MAX_CATEGORICAL_SIZE
    while sum(min(field.parameter_count, size_limit) for field in fields) >= MAX_PARAMETER_COUNT:
        size_limit = size_limit * 9 // 10
    fields = [
        _create_categorical_field(field.name, size_limit)
        if field.parameter_count > size_limit
        else field
        for field in fields
    ]
    return FeatureSpec(label_column, tuple(fields))
