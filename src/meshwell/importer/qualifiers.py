"""Refuses a file in which an unread column, or a sign convention, changes what values mean."""

import re
from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.arrays import BoolArray, Float64Array
from meshwell.features import RETRACTION_COLUMN, InvalidInputError, format_value
from meshwell.importer.chunk import ConvertedColumn
from meshwell.importer.options import ReadOptions
from meshwell.importer.time_agreement import list_wall_times
from meshwell.importer.times import normalize_separators

PREVIEW_ROW_COUNT = 100
MIN_MIDNIGHT_COUNT = 8

_MERIDIEM_PATTERN = r"(?i)^\s*([ap]\.?( ?m\.?)?)?\s*$"
_HALF_PATTERN = r"(?i)\d\W*[ap]\.? ?m\b"  # A time that has its own AM or PM.
_MIDNIGHT_PATTERN = (
    r"(?i)\d[ t](0?0:00(:00(\.0+)?)?|12:00(:00(\.0+)?)? ?am) ?(z|utc|[-+][\d:]+)?\s*$"
)
_DEBIT_WORDS, _CREDIT_WORDS = (
    "d|dr|db|dbit|debit|purchase|sale|charge",
    "c|cr|crdt|credit|refund|return",
)
_DIRECTION_PATTERN = rf"(?i)^\s*({_DEBIT_WORDS}|{_CREDIT_WORDS}|[-+])?[.\s]*$"
_CREDIT_PATTERN = rf"(?i)^\s*({_CREDIT_WORDS})[.\s]*$"
_DEBIT_PATTERN = rf"(?i)^\s*({_DEBIT_WORDS}|\+)?[.\s]*$"
_DIRECTION_NAME_PATTERN = re.compile(r"(?i)type|debit|credit|sign|direction|ind|dr?\W?c|cr?\W?d")
_OTHER_NAME_PATTERN = re.compile(
    r"(?i)^(?!.*(dr[\W_]?cr|cr[\W_]?dr))"
    r".*(card|product|funding|account|acct|payment|method|tender|status|grade|channel)"
)
# A date states a retraction under "Withdrawn On", but no outcome under "Resolution Due".
_OUTCOME_NAME_PATTERN = re.compile(r"(?i)status|outcome|resolution|disposition|decision")
_RETRACTION_NAME_PATTERN = re.compile(r"(?i)retract|withdrawn|reversed|cancell?ed")
_PERSON_NAME_PATTERN = re.compile(r"(?i)(first|last|given|family|middle|sur|holder)[\W_]?name")
_DATE_OR_BLANK_PATTERN = r"^(\d+[-/.]\w+[-/.]\d|$)"
_OUTCOME_PATTERN = r"(?i)^\W*(won|withdrawn|retracted)\W*$"


def check_outcomes(
    retraction_flags: ConvertedColumn | None, unread_columns: Mapping[str, pa.Array]
) -> None:
    """Refuse a dispute file with an unread column that may state that a report is no fraud.

    Which outcomes mean fraud depends on the member's side in the dispute, so none is interpreted.
    """
    for name, cells in unread_columns.items():
        if retraction_flags is None and _RETRACTION_NAME_PATTERN.search(name):
            outcomes = cells.filter(pc.not_equal(cells, ""))
        elif retraction_flags is None and _OUTCOME_NAME_PATTERN.search(name):
            is_date = pc.match_substring_regex(cells, _DATE_OR_BLANK_PATTERN)
            outcomes = cells.filter(pc.invert(is_date))
        elif _PERSON_NAME_PATTERN.search(name):
            continue
        else:
            reports = (
                cells if retraction_flags is None else cells.filter(retraction_flags.codes != 1)
            )
            outcomes = reports.filter(pc.match_substring_regex(reports, _OUTCOME_PATTERN))
        if len(outcomes):
            values = ", ".join(map(format_value, outcomes.unique()[:5].to_pylist()))
            raise InvalidInputError(
                f"column {format_value(name)} has outcomes such as {values}, but is not read, so "
                f"those rows would count as fraud. Set a column {RETRACTION_COLUMN} to true in the "
                f"rows that are no fraud, or pass --column {RETRACTION_COLUMN}=FILE_COLUMN for "
                f"such a flag. If the others are frauds, pass --ignore-column {format_value(name)}"
            )


def check_meridiems(
    name: str,
    cells: pa.Array,
    unread_columns: Mapping[str, pa.Array],
    options: ReadOptions,
    is_24_hour_clock: bool,
) -> bool:
    """Refuse a column that would change an hour as its AM or PM. Return `is_24_hour_clock`.

    A and P can also be statuses, such as approved and pending. An hour that no 12-hour clock has,
    in this chunk or an earlier one, proves that.
    """
    for column_name, meridiems in _find_columns(unread_columns, _MERIDIEM_PATTERN):
        is_morning, is_afternoon, is_word = (
            np.asarray(pc.match_substring_regex(meridiems, f"(?i){letter}")) for letter in "apm"
        )
        if not (is_morning | is_afternoon).any():
            continue
        hours = _read_written_hours(cells, options)
        is_24_hour_clock |= bool(((hours == 0) | (hours > 12)).any())
        is_changed = (is_morning & (hours == 12)) | (is_afternoon & (hours >= 1) & (hours < 12))
        if (is_changed & (is_word | (not is_24_hour_clock))).any():
            raise InvalidInputError(
                f"column {format_value(column_name)} has the AM or PM of {name!r}; write it in the "
                "same cell or export 24-hour times, or pass --ignore-column "
                f"{format_value(column_name)} if it is unrelated"
            )
    return is_24_hour_clock


def _read_written_hours(cells: pa.Array, options: ReadOptions) -> Float64Array:
    """Return the hour of each timestamp, time of day or hour without an AM or PM, or else NaN."""
    texts = pc.extract_regex(cells, r"^\s*(?P<hour>\d\d?)(?:[:.]\d\d|\s*$)")
    hours = np.array(texts.flatten()[0].cast(pa.float64()).to_numpy(zero_copy_only=False))
    for times in list_wall_times(cells, options):
        is_parsed = np.isfinite(times.written)
        hours[is_parsed] = np.where(times.is_date, np.nan, times.written // 3_600 % 24)[is_parsed]
    hours[np.asarray(pc.match_substring_regex(cells, _HALF_PATTERN))] = np.nan
    return hours


def check_midnights(name: str, file_column: str, cells: pa.Array) -> None:
    """Refuse to derive the hour `name` from timestamps that may be dates."""
    times = normalize_separators(cells.filter(pc.not_equal(cells, "")))
    if (
        len(times) >= MIN_MIDNIGHT_COUNT
        and pc.all(pc.match_substring_regex(times, _MIDNIGHT_PATTERN)).as_py()
    ):
        raise InvalidInputError(
            f"the first {len(times)} times are all midnight. If they are dates, pass --column "
            f"{name}= --time-resolution day. If they are exact, or such rows were already ingested "
            f"without those options, pass --column {name}={format_value(file_column)}"
        )


def check_signs(
    name: str, column: ConvertedColumn, unread_columns: Mapping[str, pa.Array], is_valid: BoolArray
) -> None:
    """Refuse valid rows whose amount's sign may not tell a refund from a purchase."""
    direction_columns = list(_find_columns(unread_columns, _DIRECTION_PATTERN))
    if not (direction_columns or pc.starts_with(pc.ascii_ltrim(column.texts, '"'), "-").true_count):
        return
    amounts = np.where(is_valid, column.parse_numbers(), np.nan)
    advice = (
        "export purchases as positive and refunds as negative amounts, or pass --signed-amounts if "
        "they already are"
    )
    is_unexplained = amounts < 0
    is_credit = pc.match_substring_regex(column.cells.filter(is_unexplained), r"(?i)cr\W*$")
    is_unexplained[is_unexplained] = ~np.asarray(is_credit)
    for other_name, directions in direction_columns:
        is_credit = pc.match_substring_regex(directions, _CREDIT_PATTERN)
        if pc.equal(directions, "+").true_count:  # Otherwise "-" is a missing value.
            is_credit = pc.equal(directions, "-")
        debit_count = pc.match_substring_regex(directions, _DEBIT_PATTERN).true_count
        is_direction = not _OTHER_NAME_PATTERN.search(other_name) and (
            _DIRECTION_NAME_PATTERN.search(other_name) or 2 * debit_count > len(directions)
        )
        if is_direction and is_credit.filter(amounts > 0).true_count:
            raise InvalidInputError(
                f"column {format_value(other_name)} marks a positive {name!r} as a credit; {advice}"
            )
        if is_direction:
            is_unexplained &= ~np.asarray(is_credit)
    if negative_count := np.count_nonzero(is_unexplained):
        raise InvalidInputError(
            f"column {name!r}: {negative_count} of {len(amounts)} amounts are negative, which can "
            f"mean a refund or a debit; {advice}"
        )


def _find_columns(columns: Mapping[str, pa.Array], pattern: str) -> Iterator[tuple[str, pa.Array]]:
    """Yield the columns in which most values match `pattern`, which must match an empty cell."""
    for name, cells in columns.items():
        is_match = pc.match_substring_regex(cells[:PREVIEW_ROW_COUNT], pattern)
        if 2 * is_match.true_count > len(is_match):
            values = cells.filter(pc.not_equal(cells, ""))
            if 2 * pc.match_substring_regex(values, pattern).true_count > len(values):
                yield name, cells
