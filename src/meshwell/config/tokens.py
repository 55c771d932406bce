"""The bearer tokens of the member API, which may be kept outside the member file."""

import os
import re
from pathlib import Path

import msgspec

from meshwell.config.files import read_file
from meshwell.config.validation import ConfigError, prefix_errors

TOKEN_PATTERN = re.compile(r"[A-Za-z0-9._~+/=-]{16,256}")
REFERENCE_PATTERN = re.compile(r"file:(?P<path>/[^\0]+)|env:(?P<variable>\w+)")


class Tokens(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One bearer token per scope of the member API."""

    ingest: str
    score: str
    monitor: str

    def __post_init__(self) -> None:
        _check_tokens(msgspec.structs.asdict(self))

    def __repr__(self) -> str:
        return "Tokens(<redacted>)"


class TokenSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Per scope, a token, "file:/PATH" or "env:NAME". Only a user of the API reads the latter."""

    ingest: str
    score: str
    monitor: str

    def __post_init__(self) -> None:
        values = msgspec.structs.asdict(self).items()
        _check_tokens(
            {scope: value for scope, value in values if not REFERENCE_PATTERN.fullmatch(value)},
            ', "file:" and an absolute path, or "env:" and a name',
        )

    def __repr__(self) -> str:
        return "TokenSettings(<redacted>)"

    def list_paths(self) -> list[Path]:
        references = map(REFERENCE_PATTERN.fullmatch, msgspec.structs.astuple(self))
        return [Path(match["path"]) for match in references if match and match["path"]]

    def load_tokens(self) -> Tokens:
        with prefix_errors("[tokens]"):
            return Tokens(*map(read_token, msgspec.structs.astuple(self)))

    def reload_tokens(self, previous: Tokens) -> tuple[Tokens, list[str]]:
        """Return the tokens and the errors. Only a scope with an error keeps its previous token."""
        old, new, errors = msgspec.structs.asdict(previous), {}, []
        for scope, setting in msgspec.structs.asdict(self).items():
            try:
                _check_tokens({scope: (token := read_token(setting))})
                new[scope] = token
            except ConfigError as error:
                errors.append(f"[tokens]: {error}")
        for _ in old:  # A token that is kept can equal a further new one.
            tokens = list((old | new).values())
            for scope in [x for x in new if new[x] != old[x] and tokens.count(new[x]) > 1]:
                errors.append(f"[tokens]: {scope}: must differ from the other tokens")
                del new[scope]
        return Tokens(**old | new), errors


def read_token(setting: str) -> str:
    if (reference := REFERENCE_PATTERN.fullmatch(setting)) is None:
        return setting
    if reference["path"]:
        return read_file(Path(reference["path"])).decode("utf-8-sig", "replace").strip()
    if reference["variable"] not in os.environ:
        raise ConfigError(f"the environment variable {reference['variable']} is not set")
    return os.environ[reference["variable"]].strip()


def _check_tokens(tokens: dict[str, str], alternatives: str = "") -> None:
    scopes: dict[str, str] = {}
    for scope, token in tokens.items():
        if not TOKEN_PATTERN.fullmatch(token):
            raise ConfigError(
                f"{scope}: expected 16 to 256 characters from A-Za-z0-9._~+/=-{alternatives}"
            )
        if scopes.setdefault(token, scope) != scope:
            raise ConfigError(f"{scope}: must differ from the {scopes[token]} token")
