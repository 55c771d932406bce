"""The alliance file, the member file, member cards and keys."""

from meshwell.config.alliance import (
    Alliance,
    FormerMember,
    RosterEntry,
    load_alliance,
    save_alliance,
)
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.card import MemberCard, load_card
from meshwell.config.creation import DEFAULT_EPSILON_CAP, create_member, get_card_path
from meshwell.config.member import (
    MEMBER_FILE_NAME,
    MemberConfig,
    ShareDelays,
    Tokens,
    get_start_marker_path,
    load_member_alliance,
    load_member_config,
    set_member_blocked,
    update_member_file,
)
from meshwell.config.tls import PROBE_PROTOCOL, PeerIdentityError, PeerTls, encode_probe_reply
from meshwell.config.validation import ConfigError, parse_address
from meshwell.config.watcher import ConfigWatcher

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
