"""Checks a proposed alliance file on behalf of one member, and installs it."""

import contextlib
from collections.abc import Collection
from pathlib import Path

from meshwell.config.alliance import Alliance, load_alliance
from meshwell.config.card_signing import verify_alliance
from meshwell.config.checked_alliance import (
    check_replacement,
    list_accepted_copy_paths,
    load_checked_copy,
    load_pending_copy,
    save_applied_alliance,
    save_checked_copy,
)
from meshwell.config.files import UnreadableFileError
from meshwell.config.member import MemberConfig, load_member_config
from meshwell.config.member_edits import update_member_file
from meshwell.config.model_changes import check_started_retirements
from meshwell.config.succession import check_key_continuity, check_succession
from meshwell.config.tls import get_own_entry
from meshwell.config.validation import ConfigError, prefix_errors
from meshwell.features import check_cardholder_columns
from meshwell.paths import is_present


def load_verified_alliance(path: Path) -> Alliance:
    alliance = load_alliance(path)
    with prefix_errors(path):
        verify_alliance(alliance)
    return alliance


def load_installed_alliance(config_path: Path, alliance_id: str) -> Alliance | None:
    """Return the installed file, or the last checked copy if a learner would refuse that file."""
    config = load_member_config(config_path)
    checked_copy = load_checked_copy(
        config_path, config, alliance_id, _get_uninstalled_copy_path(config)
    )
    if checked_copy is None:
        return load_alliance(config.alliance_path) if is_present(config.alliance_path) else None
    try:
        check_replacement(checked_copy, installed := load_alliance(config.alliance_path))
    except ConfigError as error:
        if isinstance(error, UnreadableFileError) and is_present(config.alliance_path):
            raise  # It may be newer than `checked_copy`.
        return checked_copy
    return installed


def check_proposal(
    config_path: Path,
    proposed: Alliance,
    new_key_member_ids: Collection[str] = (),
    may_change_slots: bool = False,
) -> None:
    """Raise unless the verified file `proposed` may replace the member's installed one."""
    config = load_member_config(config_path)
    current = load_installed_alliance(config_path, proposed.alliance_id)
    if current is None:  # A member must be able to apply a later version, such as a revocation.
        check_cardholder_columns(proposed.features)
    else:
        check_succession(current, proposed, may_change_slots)
        check_started_retirements(current, proposed)
        new_names = set(proposed.features.column_names) - set(current.features.column_names)
        if names := new_names & {name for name, _ in config.local_columns}:
            raise ConfigError(
                f"it appends {min(names)!r}; remove that from [local_features.columns]"
            )
        if proposed != load_pending_copy(config_path, config, current):  # or approvers checked it
            # `get_own_entry` compares the member's own card with its own key.
            check_key_continuity(current, proposed, (*new_key_member_ids, config.member_id))
    if proposed.version < config.minimum_alliance_version:
        raise ConfigError(
            f"version {proposed.version} is older than version {config.minimum_alliance_version}, "
            "which this member has applied"
        )
    if not (current and is_member_removed(config, proposed) and _has_key_change(current, proposed)):
        get_own_entry(config, proposed)


def _has_key_change(current: Alliance, proposed: Alliance) -> bool:
    certificates = {holder.id: holder.certificates for holder in proposed.get_slot_holders()}
    return any(certificates[item.id] != item.certificates for item in current.get_slot_holders())


def is_member_removed(config: MemberConfig, alliance: Alliance) -> bool:
    return any(
        item.id == config.member_id and not item.is_revoked for item in alliance.former_members
    )


def save_uninstalled_alliance(config: MemberConfig, alliance: Alliance) -> None:
    """Keep a version without this member, to check the one with which it returns against it."""
    save_checked_copy(alliance, _get_uninstalled_copy_path(config))


def _get_uninstalled_copy_path(config: MemberConfig) -> Path:
    return config.alliance_path.with_name(f".{config.alliance_path.name}.checked")


def install_alliance(config_path: Path, alliance: Alliance) -> None:
    """Replace the member's alliance file. A running learner reloads it."""
    config = load_member_config(config_path)
    save_applied_alliance(alliance, config.alliance_path)
    # These may outlive the applied copy.
    for accepted_path in filter(is_present, list_accepted_copy_paths(config_path, config)):
        with contextlib.suppress(ConfigError):  # A full data disk must not fail a revocation.
            save_checked_copy(alliance, accepted_path)
    update_member_file(config_path, {"minimum_alliance_version": alliance.version})
