"""Refuses a file in which an unread column, or a sign convention, changes what values mean."""

import re
from collections import Counter
from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from meshwell.features import InvalidInputError, format_value
from meshwell.importer.chunk import ConvertedColumn
from meshwell.importer.times import normalize_separators

PREVIEW_ROW_COUNT = 100
MIN_NEGATIVE_COUNT = 3  # A small file of an ordinary feed can have fewer refunds and nothing else.
MAX_REFUND_SHARE = 0.2  # Of the rows up to a chunk that is mostly negative.
MIN_MIDNIGHT_COUNT = 8

_MERIDIEM_PATTERN = r"(?i)^\s*([ap]\.?( ?m\.?)?)?\s*$"
_MERIDIEM_NAME_PATTERN = re.compile(r"(?i)am(.?or)?.?pm|meridi|^a.?p$")
# The hours, without a zone or a suffix, that each half of the day would change.
_HOURS_BY_MERIDIEM = {"a": "12", "p": "(0?[1-9]|1[01])"}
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


def check_meridiems(name: str, cells: pa.Array, unread_columns: Mapping[str, pa.Array]) -> None:
    for column_name, meridiems in _find_columns(unread_columns, _MERIDIEM_PATTERN):
        # Under another name, A and P can be statuses, such as approved and pending.
        suffix = "m?" if _MERIDIEM_NAME_PATTERN.search(column_name) else "m"
        for letter, hour in _HOURS_BY_MERIDIEM.items():
            is_marked = pc.match_substring_regex(meridiems, rf"(?i)^\s*{letter}\.? ?{suffix}\b")
            marked_cells = normalize_separators(cells.filter(is_marked))
            pattern = rf"(^|[ T]){hour}[:.]\d\d([:.,]\d+)*\s*$|^{hour}$"
            if pc.match_substring_regex(marked_cells, pattern).true_count:
                raise InvalidInputError(
                    f"column {format_value(column_name)} has the AM or PM of {name!r}; write it in "
                    "the same cell or export 24-hour times, or remove the column if it is unrelated"
                )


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
    name: str,
    column: ConvertedColumn,
    unread_columns: Mapping[str, pa.Array],
    counts: Counter[str],
) -> None:
    """Refuse amounts whose sign may not tell a refund from a purchase.

    `counts` accumulates the signs of the file's chunks, because its refunds may be adjacent.
    """
    amounts = column.distinct_values.astype(float)[column.indexes]
    advice = (
        "export purchases as positive and refunds as negative amounts, or pass --signed-amounts if "
        "they already are"
    )
    negative_count, positive_count = int(np.sum(amounts < 0)), int(np.sum(amounts > 0))
    counts.update(negative=negative_count, all=negative_count + positive_count)
    is_negative = negative_count >= MIN_NEGATIVE_COUNT and negative_count > positive_count
    if is_negative and counts["negative"] > MAX_REFUND_SHARE * counts["all"]:
        raise InvalidInputError(
            f"column {name!r}: {negative_count} of {len(amounts)} amounts are negative; {advice}"
        )
    for other_name, directions in _find_columns(unread_columns, _DIRECTION_PATTERN):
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


def _find_columns(columns: Mapping[str, pa.Array], pattern: str) -> Iterator[tuple[str, pa.Array]]:
    """Yield the columns in which most values match `pattern`, which must match an empty cell."""
    for name, cells in columns.items():
        is_match = pc.match_substring_regex(cells[:PREVIEW_ROW_COUNT], pattern)
        if 2 * is_match.true_count > len(is_match):
            values = cells.filter(pc.not_equal(cells, ""))
            if 2 * pc.match_substring_regex(values, pattern).true_count > len(values):
                yield name, cells
