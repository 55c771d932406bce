"""Options that several commands share."""

import os
import re
from pathlib import Path

import click

from meshwell.config import MEMBER_FILE_NAME
from meshwell.paths import is_directory, is_present

FILE_PATH = click.Path(dir_okay=False, path_type=Path)
DIRECTORY_PATH = click.Path(file_okay=False, path_type=Path)
UNIT_SECONDS = {"": 1, "s": 1, "m": 60, "h": 3_600, "d": 86_400}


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
