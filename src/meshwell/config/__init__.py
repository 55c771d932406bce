"""The alliance file, the member file, member cards and keys."""

import importlib
from typing import TYPE_CHECKING

from meshwell.config.alliance import (
    Alliance,
    FormerMember,
    RosterEntry,
    load_alliance,
    save_alliance,
)
from meshwell.config.card import MemberCard
from meshwell.config.member import (
    DEFAULT_EPSILON_CAP,
    MEMBER_FILE_NAME,
    MemberConfig,
    ShareDelays,
    Tokens,
    get_card_path,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
)
from meshwell.config.tls import PROBE_PROTOCOL, PeerIdentityError, PeerTls, encode_probe_reply
from meshwell.config.validation import ConfigError, parse_address
from meshwell.config.watcher import ConfigWatcher

# Imported on first use, so that a learner loads neither cryptography.x509 nor tomlkit.
_LAZY_MODULE_NAMES = {
    "build_alliance": "building",
    "build_next_version": "building",
    "create_member": "creation",
    "load_card": "card_signing",
    "set_member_blocked": "member_edits",
    "update_member_file": "member_edits",
}
if TYPE_CHECKING:
    from meshwell.config.building import build_alliance, build_next_version
    from meshwell.config.card_signing import load_card
    from meshwell.config.creation import create_member
    from meshwell.config.member_edits import set_member_blocked, update_member_file
else:

    def __getattr__(name: str) -> object:
        if name not in _LAZY_MODULE_NAMES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(importlib.import_module(f"{__name__}.{_LAZY_MODULE_NAMES[name]}"), name)


__all__ = [
    "DEFAULT_EPSILON_CAP",
    "MEMBER_FILE_NAME",
    "PROBE_PROTOCOL",
    "Alliance",
    "ConfigError",
    "ConfigWatcher",
    "FormerMember",
    "MemberCard",
    "MemberConfig",
    "PeerIdentityError",
    "PeerTls",
    "RosterEntry",
    "ShareDelays",
    "Tokens",
    "build_alliance",
    "build_next_version",
    "create_member",
    "encode_probe_reply",
    "get_card_path",
    "get_start_marker_path",
    "load_alliance",
    "load_card",
    "load_member_alliance",
    "load_member_config",
    "parse_address",
    "save_alliance",
    "set_member_blocked",
    "update_member_file",
]
