"""Validation of path and query parameters."""

import re
from typing import TypeVar

from meshwell.features.errors import format_value
from meshwell.node.http_messages import HttpError, Target

MAX_PRODUCER_ID_BYTES = 128
MAX_CURSOR_BYTES = 1024
LIVE_MODEL_NAMES = "local", "snapshot"

Choice = TypeVar("Choice", bound=str)


def parse_producer_id(target: Target) -> str:
    producer_id = target.path_parameters[0]
    if len(producer_id.encode()) > MAX_PRODUCER_ID_BYTES or not producer_id.isprintable():
        expected = f"at most {MAX_PRODUCER_ID_BYTES} bytes of printable characters"
        raise _create_parameter_error("producer_id", producer_id, expected)
    return producer_id


def parse_cursor(target: Target) -> str | None:
    cursor = target.query.get("cursor")
    if cursor is not None and len(cursor.encode()) > MAX_CURSOR_BYTES:
        raise _create_parameter_error("cursor", cursor, f"at most {MAX_CURSOR_BYTES} bytes")
    return cursor


def parse_integer(name: str, text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) <= 18):
        raise _create_parameter_error(name, text, "a non-negative integer of at most 18 digits")
    return int(text)


def parse_share(target: Target, name: str, default: float) -> float:
    text = target.query.get(name, str(default))
    if not (re.fullmatch(r"[0-9]*\.?[0-9]+([eE]-?[0-9]+)?", text) and 0 < float(text) <= 1):
        raise _create_parameter_error(name, text, "a number above 0 and at most 1")
    return float(text)


def parse_model_name(text: str, names: tuple[str, ...] = LIVE_MODEL_NAMES) -> str:
    if text not in names and not re.fullmatch("[0-9a-f]{32}", text):
        expected = " or ".join([*names, "a model_id of 32 hexadecimal digits"])
        raise _create_parameter_error("model", text, expected)
    return text


def parse_choice(target: Target, name: str, choices: tuple[Choice, ...]) -> Choice:
    """The first choice is the default."""
    if (value := target.query.get(name)) is None:
        return choices[0]
    if value not in choices:
        raise _create_parameter_error(name, value, " or ".join(choices))
    return choices[choices.index(value)]


def _create_parameter_error(name: str, value: str, expected: str) -> HttpError:
    return HttpError(400, "invalid_request", f"{name} = {format_value(value)}: expected {expected}")
