"""Checks of single settings, and one-line errors that name the file, the key and the value."""

import contextlib
import ipaddress
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from meshwell.errors import MeshwellError

StructType = TypeVar("StructType", bound=msgspec.Struct)

MEMBER_ID_PATTERN = re.compile(r"[a-z0-9][a-z0-9._-]{0,62}")
ADDRESS_PATTERN = re.compile(
    r"(?:\[([0-9A-Fa-f:.]{2,45})\]|((?:[A-Za-z0-9_-]{1,63}\.){0,16}[A-Za-z0-9_-]{1,63}\.?))"
    r":([0-9]{1,5})"
)
MAX_QUOTED_LENGTH = 80


class ConfigError(MeshwellError, ValueError):
    """An invalid member file, card or alliance file. As a ValueError, msgspec adds its location."""


def quote_value(value: object) -> str:
    """Return `value` as one short line without control characters."""
    text = json.dumps(value, default=str)
    return text if len(text) <= MAX_QUOTED_LENGTH else f"{text[:MAX_QUOTED_LENGTH]}..."


def create_setting_error(key: str, value: object, problem: str) -> ConfigError:
    return ConfigError(f"{key} = {quote_value(value)}: {problem}")


@contextlib.contextmanager
def prefix_errors(subject: object) -> Iterator[None]:
    """Name `subject` at the start of each ConfigError's message."""
    try:
        yield
    except ConfigError as error:
        raise ConfigError(f"{subject}: {error}") from None


def check_member_id(key: str, member_id: str) -> None:
    if not MEMBER_ID_PATTERN.fullmatch(member_id):
        raise create_setting_error(
            key,
            member_id,
            "expected 1 to 63 characters from a-z, 0-9, '.', '_' and '-', "
            "starting with a letter or digit",
        )


def check_range(key: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise create_setting_error(key, value, f"expected a number from {minimum:g} to {maximum:g}")


def parse_address(address: str, key: str = "address") -> tuple[str, int]:
    """Return the host and port of "host:port" or "[ipv6]:port". `key` names it in the error."""
    match = ADDRESS_PATTERN.fullmatch(address)
    if match is None or not 0 < int(match[3]) < 65_536:
        raise create_setting_error(
            key, address, "expected host:port or [ipv6]:port, with a port from 1 to 65535"
        )
    return match[1] or match[2], int(match[3])


def check_host(key: str, host: str) -> None:
    if not ADDRESS_PATTERN.fullmatch(f"[{host}]:1" if host.count(":") > 1 else f"{host}:1"):
        raise create_setting_error(key, host, "expected a host name or IP address, without a port")


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def convert_document(
    document: Any, struct_type: type[StructType], path: Path, is_strict: bool = True
) -> StructType:
    """Convert the parsed content of `path`. Relative paths in it start at the file's directory."""

    def decode_path(_: type, value: object) -> Path:
        if not isinstance(value, str) or not value or "\0" in value:
            raise TypeError("Expected a path")
        return path.absolute().parent / value

    try:
        return msgspec.convert(document, struct_type, strict=is_strict, dec_hook=decode_path)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{path}: {_describe_error(error, document)}") from None
    except MeshwellError as error:
        raise ConfigError(f"{path}: {error}") from None


def _describe_error(error: msgspec.ValidationError, document: Any) -> str:
    problem, _, location = str(error).partition(" - at `$")
    keys = [name or int(index) for name, index in re.findall(r"\.(\w+)|\[(\d+)\]", location)]
    location = location.removeprefix(".").removesuffix("`").removesuffix("[...]")
    prefix = f"{location}." if location else ""
    if isinstance(error.__cause__, ConfigError):
        return f"{prefix}{error.__cause__}"
    if missing := re.fullmatch(r"Object missing required field `(.*)`", problem):
        return f"{prefix}{missing[1]} is missing"
    if unknown := re.fullmatch(r"Object contains unknown field `(.*)`", problem, re.DOTALL):
        keys.append(unknown[1])
        location, problem = prefix + quote_value(unknown[1])[1:-1], "unknown key"
    problem = problem[:1].lower() + problem[1:]
    if not location:
        return problem
    value = document
    for key in keys:
        value = value[key]
    if "token" in location or isinstance(value, dict):  # A table may contain a token.
        return f"{location}: {problem}"
    return str(create_setting_error(location, value, problem))
