"""What the user declares about a file, and how its columns are found."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import tzinfo
from functools import lru_cache
from typing import Literal

from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
    DecimalMark,
    InvalidInputError,
    format_value,
)
from meshwell.features.batch import RETRACTION_ALIASES
from meshwell.features.local_columns import LocalColumns
from meshwell.features.spelling import normalize_column_name

FileFormat = Literal["csv", "jsonl", "parquet"]
DateOrder = Literal["dmy", "mdy", "ymd"]
# The last two describe a column with the time of day.
DIGIT_LAYOUTS = (
    *("YYMMDD", "DDMMYY", "MMDDYY", "YYYYMMDDhh", "YYMMDDhhmm", "DDMMYYhhmm", "MMDDYYhhmm"),
    *("YYYYMMDDhhmm", "DDMMYYYYhhmm", "MMDDYYYYhhmm", "YYMMDDhhmmss", "DDMMYYhhmmss"),
    *("MMDDYYhhmmss", "DDMMYYYYhhmmss", "MMDDYYYYhhmmss", "YYYYMMDDhhmmssff", "CYYMMDDhhmmss"),
    *("hhmm", "hhmmss"),
)

TIME_COLUMNS = (EVENT_TIME_COLUMN, REPORT_TIME_COLUMN)
_TRANSACTION_WORDS = ("transaction", "trans", "tran", "txn", "trx", "tx")
_TIME_WORDS = ("timestamp", "datetime", "date", "time")
# Any other alias of the event time could name another event, such as the load into a warehouse.
TRANSACTION_TIME_ALIASES = (
    "trans_date_trans_time",
    *(f"{word}_{suffix}" for suffix in _TIME_WORDS for word in _TRANSACTION_WORDS),
)
# In order of preference. "id" is no alias: it is often a row number, which the next export reuses.
COLUMN_ALIASES = {
    ID_COLUMN: (
        *(f"{word}_{suffix}" for suffix in ("id", "uuid") for word in _TRANSACTION_WORDS),
        "trans_num",
    ),
    EVENT_TIME_COLUMN: (
        *TRANSACTION_TIME_ALIASES,
        *(
            f"{word}_{suffix}"
            for suffix in _TIME_WORDS
            for word in ("event", "auth", "authorization", "")
        ),
        *("authorized_at", "occurred_at"),
    ),
    REPORT_TIME_COLUMN: tuple(
        f"{word}_{suffix}"
        for suffix in ("at", *_TIME_WORDS, "on")
        for word in ("reported", "report", "disputed", "dispute", "chargeback")
    ),
    RETRACTION_COLUMN: RETRACTION_ALIASES,
}
_normalize_name = lru_cache(maxsize=4_096)(normalize_column_name)  # Each chunk repeats them.


@dataclass(frozen=True)
class ReadOptions:
    """`file_format`, `decimal_mark` and `date_order` are found from the content if they are None.

    `column_mapping` maps a column to its name in the file, or to "" if it is not to be read. A
    time can be mapped to "DATE_COLUMN+TIME_COLUMN". `time_digits` is "unix", "days" (of a
    spreadsheet) or one of DIGIT_LAYOUTS.
    `implied_decimals` gives the number of fraction digits of a column without a decimal mark.
    `time_zone` applies to the times that state none. `anonymous_columns` identify no cardholder,
    however many categories they have. `is_complete` states that the last line is not truncated.
    `has_signed_amounts` states that exactly the negative amounts are refunds.
    `has_trailing_delimiters` states that rows are wider than the header for that reason alone.
    `ignored_columns` are unread file columns that neither replace nor qualify any other.
    """

    file_format: FileFormat | None = None
    column_mapping: Mapping[str, str] = field(default_factory=dict)
    decimal_mark: DecimalMark | None = None
    encoding: str = "utf-8"
    implied_decimals: Mapping[str, int] = field(default_factory=dict)
    time_zone: tzinfo | None = None
    date_order: DateOrder | None = None
    time_resolution_s: float = 0.0
    anonymous_columns: Sequence[str] = ()
    time_digits: str | None = None
    is_complete: bool = False
    has_signed_amounts: bool = False
    has_trailing_delimiters: bool = False
    ignored_columns: Sequence[str] = ()
    local_columns: LocalColumns = ()  # of the member file

    def remove_report_mapping(self) -> "ReadOptions":
        """Return the options for a file of transactions, if these also describe a dispute file."""
        mapping = {
            name: x
            for name, x in self.column_mapping.items()
            if name != REPORT_TIME_COLUMN or not x
        }
        return replace(self, column_mapping=mapping)

    def find_column_indexes(self, header: Sequence[str], names: Sequence[str]) -> dict[str, int]:
        """Map each of `names` that the file has to its index in `header`."""
        keys = list(map(_normalize_name, header))
        indexes = {}
        for name in names:
            key = next((key for key in self.list_column_keys([name]) if key in keys), None)
            if key is None:
                if file_column := self.column_mapping.get(name):
                    raise InvalidInputError(
                        f"the file has no column {file_column!r} to map to {name!r}"
                    )
            elif keys.count(key) > 1:
                raise InvalidInputError(
                    f"column {format_value(header[keys.index(key)])} appears twice"
                )
            else:
                indexes[name] = keys.index(key)
        return indexes

    def list_column_keys(self, names: Iterable[str]) -> list[str]:
        """Return the normalized names under which a file may have the columns `names`."""
        file_columns = []
        for name in names:
            if name in self.column_mapping:
                file_columns.append(self.column_mapping[name])
                if name in TIME_COLUMNS and "+" in self.column_mapping[name]:
                    file_columns.append(self.column_mapping[name].partition("+")[0])
            else:
                file_columns += [name, *COLUMN_ALIASES.get(name, ())]
        return [_normalize_name(name) for name in file_columns if name]
