"""The options of every command that reads a file of rows."""

import functools
from collections.abc import Callable
from datetime import tzinfo
from pathlib import Path
from typing import Any

import click

from meshwell.features import DecimalMark, RowKind
from meshwell.importer import ReadOptions
from meshwell.importer.options import DIGIT_LAYOUTS
from meshwell.importer.times import parse_time_zone

RESOLUTIONS_S = {"minute": 60, "hour": 3_600, "day": 86_400}


def _parse_pairs(
    context: click.Context, parameter: click.Parameter, pairs: tuple[str, ...]
) -> dict[str, str]:
    mapping = {}
    for pair in pairs:
        name, separator, value = pair.partition("=")
        if not name or not separator:
            raise click.BadParameter(f"expected {parameter.metavar}, got {pair!r}")
        if name in mapping:
            raise click.BadParameter(f"{name!r} is given twice")
        mapping[name] = value
    return mapping


def _parse_implied_decimals(
    context: click.Context, parameter: click.Parameter, pairs: tuple[str, ...]
) -> dict[str, int]:
    return {
        name: click.IntRange(0, 9)(text, parameter, context)
        for name, text in _parse_pairs(context, parameter, pairs).items()
    }


def _parse_time_zone(
    context: click.Context, parameter: click.Parameter, text: str | None
) -> tzinfo | None:
    try:
        return None if text is None else parse_time_zone(text)
    except ValueError as error:
        raise click.BadParameter(f"{error}.") from None


def _parse_input_path(context: click.Context, parameter: click.Parameter, text: str) -> Path | None:
    return None if text == "-" else Path(text)


# Passes `input_path`, which is None for standard input.
input_argument = click.argument(
    "input_path",
    metavar="FILE",
    type=click.Path(exists=True, dir_okay=False, allow_dash=True),
    callback=_parse_input_path,
)
kind_option = click.option(
    "--kind",
    type=click.Choice(RowKind, case_sensitive=False),
    default="labelled",
    help="Rows with a label, transactions without one, or reports of fraud.",
)
label_column_option = click.option(
    "--label-column",
    help="The label's column.  [default: is_fraud, fraud, label, class or a similar name]",
)
reports_option = click.option(
    "--fraud-reports",
    "reports_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The dispute file for FILE, which then has no label column. Ids and report times suffice.",
)
exclude_option = click.option(
    "--exclude", "excluded_columns", multiple=True, help="Ignore this column. Repeatable."
)


def add_read_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the options, and pass them to `command` as one argument, `read_options`."""

    @click.option(
        "--column",
        "column_mapping",
        metavar="NAME=FILE_COLUMN",
        multiple=True,
        callback=_parse_pairs,
        help="Read the column NAME from FILE_COLUMN, or not at all if that is empty. Repeatable.",
    )
    @click.option(
        "--format",
        "file_format",
        type=click.Choice(["csv", "jsonl", "parquet"]),
        help="The file's format, if its first bytes do not show it.",
    )
    @click.option(
        "--decimal-mark",
        type=click.Choice(["point", "comma"]),
        help="How to read a number such as 1,234, if the file's other numbers do not show it.",
    )
    @click.option(
        "--implied-decimals",
        metavar="NAME=DIGITS",
        multiple=True,
        callback=_parse_implied_decimals,
        help="With amount=2, read the amount 000000001250 as 12.50. Repeatable.",
    )
    @click.option("--encoding", default="utf-8", help="The text encoding, such as cp1252.")
    @click.option(
        "--time-zone",
        callback=_parse_time_zone,
        help="The zone of times without a UTC offset, such as America/Chicago.",
    )
    @click.option(
        "--date-order",
        type=click.Choice(["dmy", "mdy", "ymd"]),
        help="How to read a date such as 01/02/2026, if the file's other dates do not show it.",
    )
    @click.option(
        "--time-digits",
        metavar="LAYOUT",
        type=click.Choice(["unix", "days", *DIGIT_LAYOUTS]),
        help="How to read a time of only digits: unix, days (of a spreadsheet), or a layout such "
        "as YYMMDDhhmm or hhmm.",
    )
    @click.option(
        "--time-resolution",
        type=click.Choice(list(RESOLUTIONS_S)),
        help="The times are truncated to this unit, so spread the rows over it.",
    )
    @click.option(
        "--anonymous-column",
        "anonymous_columns",
        metavar="NAME",
        multiple=True,
        help="State that the many categories of NAME identify no cardholder. Repeatable.",
    )
    @click.option(
        "--complete",
        "is_complete",
        is_flag=True,
        help="State that the file is finished, so that a last line without a line break is read.",
    )
    @click.option(
        "--signed-amounts",
        "has_signed_amounts",
        is_flag=True,
        help="State that negative amounts are refunds and all others purchases.",
    )
    @click.option(
        "--trailing-delimiters",
        "has_trailing_delimiters",
        is_flag=True,
        help="State that every row ends with delimiters that the header lacks.",
    )
    @click.option(
        "--ignore-column",
        "ignored_columns",
        metavar="FILE_COLUMN",
        multiple=True,
        help="State that this unread column neither replaces nor qualifies another. Repeatable.",
    )
    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        decimal_mark = arguments.pop("decimal_mark")
        read_options = ReadOptions(
            file_format=arguments.pop("file_format"),
            column_mapping=arguments.pop("column_mapping"),
            decimal_mark=DecimalMark(decimal_mark) if decimal_mark else None,
            encoding=arguments.pop("encoding"),
            implied_decimals=arguments.pop("implied_decimals"),
            time_zone=arguments.pop("time_zone"),
            date_order=arguments.pop("date_order"),
            time_digits=arguments.pop("time_digits"),
            time_resolution_s=RESOLUTIONS_S.get(arguments.pop("time_resolution"), 0),
            anonymous_columns=arguments.pop("anonymous_columns"),
            is_complete=arguments.pop("is_complete"),
            has_signed_amounts=arguments.pop("has_signed_amounts"),
            has_trailing_delimiters=arguments.pop("has_trailing_delimiters"),
            ignored_columns=arguments.pop("ignored_columns"),
        )
        command(read_options=read_options, **arguments)

    return run_command
