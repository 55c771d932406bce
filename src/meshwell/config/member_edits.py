"""Atomic edits of the member file that keep its comments."""

import os
import stat
from collections.abc import Callable, Mapping
from pathlib import Path

import tomlkit

from meshwell.config.files import SECRET_MODE, lock_file, read_file, write_file
from meshwell.config.member import MemberConfig, load_member_config, parse_member_config
from meshwell.config.restrictions import Restrictions, load_restrictions, merge_restrictions


def save_member_file(path: Path, text: str, mode: int = SECRET_MODE) -> MemberConfig:
    """Write `text` to `path` if it is a valid member file."""
    config = parse_member_config(text.encode(), path)
    write_file(path, text.encode(), mode)
    return config


def update_member_file(path: Path, changes: Mapping[str, object]) -> MemberConfig:
    """Set top-level keys atomically and keep all comments. The value None removes a key."""
    return _edit_member_file(path, lambda _: changes)


def set_member_blocked(path: Path, member_id: str, is_blocked: bool) -> MemberConfig:
    def compute_changes(config: MemberConfig) -> Mapping[str, object]:
        other_ids = set(config.blocked_members) - {member_id}
        return {"blocked_members": sorted(other_ids | {member_id} if is_blocked else other_ids)}

    return _edit_member_file(path, compute_changes)


def reinstate_restrictions(config_path: Path) -> list[str]:
    """Add the stored restrictions to a member file that may be new or old, and describe each."""
    config = load_member_config(config_path)
    stated = Restrictions.from_config(config)
    merged = merge_restrictions(stated, load_restrictions(config_path, config))
    changes: dict[str, object] = {}
    # A column that the file omits stays local anyway, and the operator may yet add its line.
    if names := merged.local_columns.intersection(config.columns) - stated.local_columns:
        changes["columns"] = config.columns | dict.fromkeys(sorted(names), "local")
    if merged.blocked_members != stated.blocked_members:
        changes["blocked_members"] = sorted(merged.blocked_members - {config.member_id})
    if merged.manual_changes != stated.manual_changes:
        changes["automatic_changes"] = sorted({*config.automatic_changes} - merged.manual_changes)
    if changes:
        update_member_file(config_path, changes)
    return [f"the member file keeps the earlier {key} = {value}" for key, value in changes.items()]


def _edit_member_file(
    path: Path, compute_changes: Callable[[MemberConfig], Mapping[str, object]]
) -> MemberConfig:
    with lock_file(path):
        content = read_file(path)
        changes = compute_changes(parse_member_config(content, path))
        document = tomlkit.parse(content.decode("utf-8-sig"))
        for key, value in changes.items():
            if value is None:
                document.pop(key, None)
            else:
                document[key] = value
        status, mode = path.stat(), SECRET_MODE
        if os.geteuid() == 0 or status.st_gid in (os.getegid(), *os.getgroups()):
            mode |= status.st_mode & stat.S_IRGRP  # The learner may read the file by its group.
        return save_member_file(path, tomlkit.dumps(document), mode)
