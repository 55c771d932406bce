"""The alliance file, the member file, member cards and keys.

Only what a learner needs is imported here, so that it loads neither cryptography.x509 nor tomlkit.
"""

from meshwell.config.alliance import (
    Alliance,
    RosterEntry,
    load_alliance,
    save_alliance,
)
from meshwell.config.card import MemberCard
from meshwell.config.marker_location import get_start_marker_name, get_start_marker_path
from meshwell.config.member import (
    DEFAULT_EPSILON_CAP,
    MEMBER_FILE_NAME,
    MemberConfig,
    ShareDelays,
    get_card_path,
    load_member_alliance,
    load_member_config,
)
from meshwell.config.tls import PROBE_PROTOCOL, PeerIdentityError, PeerTls, encode_probe_reply
from meshwell.config.tokens import Tokens
from meshwell.config.validation import ConfigError, parse_address
from meshwell.config.watcher import ConfigWatcher

__all__ = [
    "DEFAULT_EPSILON_CAP",
    "MEMBER_FILE_NAME",
    "PROBE_PROTOCOL",
    "Alliance",
    "ConfigError",
    "ConfigWatcher",
    "MemberCard",
    "MemberConfig",
    "PeerIdentityError",
    "PeerTls",
    "RosterEntry",
    "ShareDelays",
    "Tokens",
    "encode_probe_reply",
    "get_card_path",
    "get_start_marker_name",
    "get_start_marker_path",
    "load_alliance",
    "load_member_alliance",
    "load_member_config",
    "parse_address",
    "save_alliance",
]
