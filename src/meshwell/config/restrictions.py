"""A copy of the member file's restrictions, which outlasts a replacement of that file.

A learner keeps it in its data directory and beside its start marker, as either can be lost.
"""

from pathlib import Path
from typing import Self, get_args

import msgspec

from meshwell.config.files import read_json_file, write_json_file
from meshwell.config.marker_location import get_start_marker_path
from meshwell.config.member import ChangeKind, MemberConfig
from meshwell.config.validation import ConfigError
from meshwell.paths import is_present

RESTRICTIONS_FORMAT = "meshwell-restrictions/1"


class Restrictions(msgspec.Struct, frozen=True):
    local_columns: frozenset[str] = frozenset()
    blocked_members: frozenset[str] = frozenset()
    manual_changes: frozenset[str] = frozenset()  # the kinds that `automatic_changes` lacks
    lost_columns: frozenset[str] = frozenset()  # local, although a restored file says "shared"

    @classmethod
    def from_config(cls, config: MemberConfig) -> Self:
        return cls(
            frozenset(name for name, decision in config.columns.items() if decision == "local"),
            frozenset(config.blocked_members),
            frozenset(get_args(ChangeKind)).difference(config.automatic_changes),
        )


def list_restriction_paths(config_path: Path, config: MemberConfig) -> list[Path]:
    marker_path = get_start_marker_path(config_path, config)
    return [
        marker_path.with_name(f"{marker_path.name}.restrictions"),
        config.data_directory / "restrictions.json",
    ]


def save_restrictions(restrictions: Restrictions, path: Path) -> None:
    write_json_file(path, restrictions, RESTRICTIONS_FORMAT)


def load_restrictions(config_path: Path, config: MemberConfig) -> Restrictions:
    """Return the union of the intact copies. Raises if there are copies, but none is intact."""
    copies, errors = [], []
    for path in filter(is_present, list_restriction_paths(config_path, config)):
        try:
            copies.append(read_json_file(path, Restrictions, RESTRICTIONS_FORMAT))
        except ConfigError as error:
            errors.append(error)
    if errors and not copies:
        raise ConfigError(f"{errors[0]}; check [columns] in {config_path}, and delete that copy")
    return merge_restrictions(*copies)


def merge_restrictions(*copies: Restrictions) -> Restrictions:
    value_sets = zip(*map(msgspec.structs.astuple, copies), strict=True)
    return Restrictions(*(frozenset().union(*values) for values in value_sets))
