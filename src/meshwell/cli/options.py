"""Options that several commands share."""

import math
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from meshwell.config import MEMBER_FILE_NAME
from meshwell.paths import is_directory, is_present

Command = Callable[..., None]

INPUT_PATH = click.Path(exists=True, dir_okay=False, path_type=Path)
FILE_PATH = click.Path(dir_okay=False, path_type=Path)
DIRECTORY_PATH = click.Path(file_okay=False, path_type=Path)
UNIT_SECONDS = {"": 1, "s": 1, "m": 60, "h": 3_600, "d": 86_400}


class FiniteRange(click.FloatRange):
    """`click.FloatRange` accepts NaN, which compares as within any bounds."""

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        number = float(super().convert(value, param, ctx))
        if not math.isfinite(number):
            self.fail(f"{value} is not a finite number", param, ctx)
        return number


def check_output_path(
    context: click.Context, parameter: click.Parameter, path: Path | None
) -> Path | None:
    """An option callback that refuses an unwritable file before a long run instead of after it."""
    if path and not (
        is_directory(path.parent) and os.access(path if is_present(path) else path.parent, os.W_OK)
    ):
        raise click.BadParameter(f"cannot write to {path}.")
    return path


def parse_duration(
    context: click.Context, option: click.Parameter, text: str | None
) -> float | None:
    if text is None:
        return None
    if match := re.fullmatch(r"(\d{1,10}(?:\.\d*)?) ?([smhd]?)", text.lower()):
        return float(match[1]) * UNIT_SECONDS[match[2]]
    raise click.BadParameter("expected a duration such as 7d, 12h, 30m or 90s")


def create_report_option(default_name: str) -> Callable[[Command], Command]:
    return click.option(
        "--report",
        "report_path",
        type=FILE_PATH,
        default=default_name,
        callback=check_output_path,
        help="Write a self-contained HTML report to this file.",
    )


config_option = click.option(
    "--config",
    "config_path",
    type=FILE_PATH,
    default=MEMBER_FILE_NAME,
    envvar="MESHWELL_CONFIG",
    show_envvar=True,
    help="The member file.",
)
json_option = click.option("--json", "is_json", is_flag=True, help="Print one JSON object.")
