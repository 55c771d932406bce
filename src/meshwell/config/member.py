"""The member file: one member's private settings."""

import re
import tomllib
from pathlib import Path
from typing import Literal, get_args

import msgspec

from meshwell.config.alliance import Alliance, load_alliance
from meshwell.config.card import NOISE_MULTIPLIER_RANGE
from meshwell.config.files import UnreadableFileError, read_file
from meshwell.config.tokens import TokenSettings
from meshwell.config.validation import (
    ConfigError,
    check_member_id,
    check_range,
    convert_document,
    create_setting_error,
    parse_address,
)
from meshwell.features.column_policy import ColumnDecision, ColumnPolicy
from meshwell.features.local_columns import LocalColumns, list_local_columns
from meshwell.paths import is_present
from meshwell.privacy import DEFAULT_DELTA, is_delta_deliverable

MEMBER_FILE_NAME = "member.toml"
MEMBER_FORMAT = "meshwell-member/2"
MEMBER_FORMAT_1 = "meshwell-member/1"
DEFAULT_EPSILON_CAP = 4.0
DEFAULT_PEER_LISTEN_ADDRESS = "0.0.0.0:7400"
DEFAULT_API_LISTEN_ADDRESS = "127.0.0.1:7401"
DAY_S = 86_400
DEFAULT_DISPUTE_HORIZON_DAYS, MAX_DISPUTE_HORIZON_DAYS = 120, 1_000
MAX_SHARE_DELAY_S = 180 * DAY_S
# The age of the oldest row that a feed delivers. A nightly export may skip a three-day weekend.
FEED_SHARE_DELAYS_S = {"live": 60, "hourly": 3 * 3_600, "nightly": 5 * DAY_S, "weekly": 10 * DAY_S}
# A day of delay costs about 0.03 gain share, so older reports rely on their later instants.
REPORT_SHARE_DELAYS_S = FEED_SHARE_DELAYS_S | {"nightly": DAY_S, "weekly": 7 * DAY_S}
ChangeKind = Literal[
    "joins",
    "departures",
    "revocations",
    "addresses",
    "declarations",
    "keys",
    "approvers",
    "label_delay",
]


class ShareDelays(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Per kind of row, the seconds from a row's time to the one instant at which it is shared."""

    labelled: float = FEED_SHARE_DELAYS_S["live"]
    transactions: float = FEED_SHARE_DELAYS_S["live"]
    fraud_reports: float = REPORT_SHARE_DELAYS_S["nightly"]

    def __post_init__(self) -> None:
        for kind, delay_s in msgspec.structs.asdict(self).items():
            check_range(kind, delay_s, 0, MAX_SHARE_DELAY_S)


DEFAULT_SHARE_DELAYS = ShareDelays()


def select_share_delays(feed: str, report_feed: str) -> ShareDelays:
    for key, value in ("feed", feed), ("report_feed", report_feed):
        if value not in FEED_SHARE_DELAYS_S:
            raise create_setting_error(key, value, f"expected {' or '.join(FEED_SHARE_DELAYS_S)}")
    delay_s = FEED_SHARE_DELAYS_S[feed]
    return ShareDelays(delay_s, delay_s, REPORT_SHARE_DELAYS_S[report_feed])


class LocalFeatures(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Card history and the member's own columns. `card_key` is the key of the cards' hashes."""

    card_key: str
    columns: dict[str, Literal["number", "category"]] = {}

    def __post_init__(self) -> None:
        if not re.fullmatch("[0-9a-fA-F]{64}", self.card_key):
            raise ConfigError(
                "card_key: expected 64 hexadecimal digits; run `openssl rand -hex 32`"
            )

    def __repr__(self) -> str:
        return f"columns {self.columns} and a card_key"


class MemberConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format: str = MEMBER_FORMAT
    member_id: str
    epsilon_cap: float
    delta: float = DEFAULT_DELTA
    noise_multiplier: float | None = None  # None: the learner calibrates it from epsilon_cap.
    share_delay_s: ShareDelays = DEFAULT_SHARE_DELAYS
    # False stores no labelled row for a later report, and remembers its id for 7 days instead of
    # 60. That takes a fiftieth of the disk, but a report on such a row then waits until the row
    # is resent. Set it for a large feed of labelled rows alone. See journal/id-store.md.
    has_late_reports: bool = True
    # How long after its arrival a transaction is stored for reports, and a report waits for one.
    dispute_horizon_days: int = DEFAULT_DISPUTE_HORIZON_DAYS
    label_maturity_s: float | None = None  # until a row's label counts for quality
    model_history_mb: int = 1_000  # of served models; the oldest are deleted first
    # For synthetic data only: shares rows without a time, again each time that they are submitted.
    is_test_member: bool = False
    # For the benchmark only: shares undecided columns, which exceeds the cap unless each row's
    # value is drawn independently. See journal/velocity-field-exceeds-cap.md.
    has_synthetic_rows: bool = False
    columns: dict[str, ColumnDecision] = msgspec.field(default_factory=dict)
    # `init` writes "local". A file without the key is from a release that shared those columns.
    undecided_columns: Literal["local", "wait"] = "wait"
    unused_keys: tuple[str, ...] = ()  # of JSON rows; none is a feature under another name
    local_features: LocalFeatures | None = None  # `init` writes it.
    peer_listen_address: str = DEFAULT_PEER_LISTEN_ADDRESS
    api_listen_address: str = DEFAULT_API_LISTEN_ADDRESS
    api_certificate_path: Path | None = None  # None: the API uses plain HTTP.
    api_key_path: Path | None = None
    alliance_path: Path
    minimum_alliance_version: int = 1
    automatic_changes: tuple[ChangeKind, ...] = get_args(ChangeKind)  # of signed versions
    data_directory: Path
    start_marker_path: Path | None = None  # None: beside the member file.
    key_path: Path
    certificate_path: Path
    blocked_members: tuple[str, ...] = ()
    peer_address_overrides: dict[str, str] = msgspec.field(default_factory=dict)
    tokens: TokenSettings

    def __post_init__(self) -> None:
        if self.format != MEMBER_FORMAT:
            raise create_setting_error("format", self.format, f'expected "{MEMBER_FORMAT}"')
        check_member_id("member_id", self.member_id)
        check_privacy_settings(self.epsilon_cap, self.delta, self.noise_multiplier)
        check_listen_addresses(self.peer_listen_address, self.api_listen_address)
        if (self.api_certificate_path is None) != (self.api_key_path is None):
            raise ConfigError("api_certificate_path and api_key_path: set both or neither")
        check_range("dispute_horizon_days", self.dispute_horizon_days, 1, MAX_DISPUTE_HORIZON_DAYS)
        check_range("label_maturity_s", self.label_maturity_s or 0, 0, MAX_SHARE_DELAY_S)
        check_range("model_history_mb", self.model_history_mb, 1, 1e7)
        check_range("minimum_alliance_version", self.minimum_alliance_version, 1, 1e9)
        for member_id in self.blocked_members:
            check_member_id("blocked_members", member_id)
        if self.member_id in self.blocked_members:
            raise create_setting_error(
                "blocked_members", self.member_id, "a member cannot block itself"
            )
        for member_id, address in self.peer_address_overrides.items():
            check_member_id("peer_address_overrides", member_id)
            parse_address(address, f"peer_address_overrides.{member_id}")

    @property
    def column_policy(self) -> ColumnPolicy:
        is_synthetic = self.is_test_member or self.has_synthetic_rows
        return ColumnPolicy(self.columns, "shared" if is_synthetic else self.undecided_columns)

    @property
    def local_columns(self) -> LocalColumns:
        return list_local_columns(self.local_features.columns) if self.local_features else ()

    @property
    def api_url(self) -> str:
        """The base URL of the member API, for clients on the learner's machine."""
        host, port = parse_address(self.api_listen_address)
        host = {"0.0.0.0": "127.0.0.1", "::": "::1"}.get(host, host)
        scheme = "http" if self.api_certificate_path is None else "https"
        return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"


def check_privacy_settings(
    epsilon_cap: float, delta: float, noise_multiplier: float | None
) -> None:
    check_range("epsilon_cap", epsilon_cap, 1e-3, 1e3)
    check_range("delta", delta, 1e-30, 1e-3)
    if not is_delta_deliverable(epsilon_cap, delta):
        raise create_setting_error(
            "delta",
            delta,
            f"the noise sampler's tails are too short for it at epsilon_cap = {epsilon_cap:g}; "
            "raise delta or lower epsilon_cap",
        )
    if noise_multiplier is not None:
        check_range("noise_multiplier", noise_multiplier, *NOISE_MULTIPLIER_RANGE)


def check_listen_addresses(peer_listen_address: str, api_listen_address: str) -> None:
    if peer_listen_address:  # An outbound-only member has none.
        parse_address(peer_listen_address, "peer_listen_address")
    parse_address(api_listen_address, "api_listen_address")
    if peer_listen_address == api_listen_address:
        raise create_setting_error(
            "api_listen_address", api_listen_address, "must differ from peer_listen_address"
        )


def get_card_path(directory: Path, member_id: str) -> Path:
    return directory / f"{member_id}.card.json"


def load_member_config(path: Path) -> MemberConfig:
    if not is_present(path):
        raise ConfigError(f"{path}: no member file; pass --config, or run `meshwell init`")
    return parse_member_config(read_file(path), path)


def check_alliance_installed(config: MemberConfig) -> None:
    if not is_present(config.alliance_path):
        raise UnreadableFileError(
            f"{config.alliance_path}: no alliance file; install one with `meshwell alliance apply`"
        )


def load_member_alliance(config: MemberConfig) -> Alliance:
    """Load the member's alliance file, and refuse a version older than the last one applied."""
    check_alliance_installed(config)
    alliance = load_alliance(config.alliance_path)
    if alliance.version < config.minimum_alliance_version:
        raise ConfigError(
            f"{config.alliance_path}: version {alliance.version} is older than "
            f"minimum_alliance_version = {config.minimum_alliance_version} in the member file; "
            "install the newest version with `meshwell alliance apply`"
        )
    return alliance


def parse_member_config(content: bytes, path: Path) -> MemberConfig:
    try:
        document = tomllib.loads(content.decode("utf-8-sig"))
    except (ValueError, RecursionError) as error:
        raise ConfigError(f"{path}: invalid TOML: {error}") from None
    if document.get("format", MEMBER_FORMAT_1) == MEMBER_FORMAT_1:
        document["format"] = MEMBER_FORMAT
        document.pop("evidence_key_path", None)
    return convert_document(document, MemberConfig, path)
