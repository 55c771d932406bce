"""Creates a new member's directory: key, tokens, member file and signed card."""

import contextlib
import secrets
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec
import tomlkit

from meshwell.config.api_certificate import generate_api_certificate
from meshwell.config.card import MemberCard
from meshwell.config.card_signing import save_card, sign_card
from meshwell.config.keys import generate_key_files, get_key_paths
from meshwell.config.member import (
    DEFAULT_API_LISTEN_ADDRESS,
    DEFAULT_EPSILON_CAP,
    DEFAULT_PEER_LISTEN_ADDRESS,
    DEFAULT_SHARE_DELAYS,
    MEMBER_FILE_NAME,
    MEMBER_FORMAT,
    ShareDelays,
    check_listen_addresses,
    check_privacy_settings,
    get_card_path,
)
from meshwell.config.member_edits import save_member_file
from meshwell.config.validation import ConfigError, check_host, is_loopback_host, parse_address
from meshwell.paths import is_present
from meshwell.privacy import DEFAULT_DELTA, calibrate_noise_multiplier
from meshwell.storage import LocalFileSystem

MEMBER_FILE_TEMPLATE = """\
# Private: this file contains the API tokens. Relative paths start at its directory.
format = {format}
member_id = {member_id}

# The lifetime privacy limit per transaction. No alliance file overrides it.
epsilon_cap = {epsilon_cap}
delta = {delta}
# Without noise_multiplier, the noise is calibrated so that the cap is never reached.
{noise_multiplier_line}

# Local addresses. The address to which other members connect is in the card.
peer_listen_address = {peer_listen_address}
api_listen_address = {api_listen_address}
{optional_lines}
alliance_path = {alliance_path}
# Raised by `meshwell alliance apply`, so that an older file is refused.
minimum_alliance_version = 1
data_directory = {data_directory}
key_path = {key_path}
certificate_path = {certificate_path}

# Edited by `meshwell block` and `meshwell unblock`.
blocked_members = []

# A column outside the default specification is shared only once you declare it under [columns].
# Until then, "local" shares rows without it, and "wait" shares no row.
undecided_columns = "local"

# Column name = "shared" if no other row affects its value, or else "local".
[columns]

# A row is shared this many seconds after its time. Keep it above the age of arriving rows.
[share_delay_s]
{share_delays}
# Member id = the address to dial instead of the one in its card, such as a tunnel.
[peer_address_overrides]

[tokens]
{tokens}"""
LOCAL_FEATURES_TEMPLATE = """
# Rows with a card_id improve the local model. A card is stored only as a hash with this key.
[local_features]
card_key = "{card_key}"

# Your own columns, which no peer sees: name = "number" or "category".
[local_features.columns]
"""


def select_noise_multiplier(
    epsilon_cap: float, delta: float, explicit_value: float | None
) -> float:
    """Return the noise multiplier that a member with these settings declares in its card."""
    check_privacy_settings(epsilon_cap, delta, explicit_value)
    return float(explicit_value or calibrate_noise_multiplier(epsilon_cap, delta))


def create_member(
    directory: Path,
    member_id: str,
    *,
    advertised_address: str,
    declared_rate: float,
    peer_listen_address: str = DEFAULT_PEER_LISTEN_ADDRESS,
    api_listen_address: str = DEFAULT_API_LISTEN_ADDRESS,
    epsilon_cap: float = DEFAULT_EPSILON_CAP,
    delta: float = DEFAULT_DELTA,
    noise_multiplier: float | None = None,
    alliance_path: Path | None = None,
    data_directory: Path | None = None,
    start_marker_path: str | None = None,
    share_delay_s: ShareDelays = DEFAULT_SHARE_DELAYS,
    api_hosts: Sequence[str] = (),
    is_test_member: bool = False,
    has_late_reports: bool = True,
    has_synthetic_rows: bool = False,
    has_local_features: bool = True,
) -> MemberCard:
    """Write a member's files into `directory` and return its card. Never replaces a member.

    The API gets a TLS certificate if it listens off loopback or `api_hosts` is not empty.
    """
    card = MemberCard(
        id=member_id,
        address=advertised_address,
        declared_rate=float(declared_rate),
        noise_multiplier=select_noise_multiplier(epsilon_cap, delta, noise_multiplier),
        issue_time_s=int(time.time()),
    )
    check_listen_addresses(peer_listen_address, api_listen_address)
    for host in api_hosts:
        check_host("api_host", host)
    with _reserve_directory(directory) as config_path:
        card = sign_card(card, [generate_key_files(directory)])
        save_card(card, get_card_path(directory, member_id))
        key_path, certificate_path = get_key_paths(directory, card.certificates[0])
        values: dict[str, str | float] = {
            "format": MEMBER_FORMAT,
            "member_id": member_id,
            "epsilon_cap": float(epsilon_cap),
            "delta": float(delta),
            "peer_listen_address": peer_listen_address,
            "api_listen_address": api_listen_address,
            "alliance_path": str(alliance_path.absolute()) if alliance_path else "alliance.json",
            "data_directory": str(data_directory.absolute()) if data_directory else "data",
            "key_path": key_path.name,
            "certificate_path": certificate_path.name,
        }
        optional_values: dict[str, object] = {"is_test_member": True} if is_test_member else {}
        if start_marker_path:
            optional_values["start_marker_path"] = start_marker_path
        if not has_late_reports:
            optional_values["has_late_reports"] = False
        if has_synthetic_rows:
            optional_values["has_synthetic_rows"] = True
        if api_hosts or not is_loopback_host(parse_address(api_listen_address)[0]):
            hosts = (*api_hosts, *(parse_address(card.address)[:1] if card.address else ()))
            optional_values |= generate_api_certificate(directory, api_listen_address, hosts)
        tokens = {scope: secrets.token_hex(24) for scope in ("ingest", "score", "monitor")}
        comment_marker = "# " if noise_multiplier is None else ""
        text = MEMBER_FILE_TEMPLATE.format(
            **{key: tomlkit.item(value).as_string() for key, value in values.items()},
            noise_multiplier_line=f"{comment_marker}noise_multiplier = {card.noise_multiplier}",
            optional_lines=tomlkit.dumps(optional_values),
            share_delays=tomlkit.dumps(msgspec.structs.asdict(share_delay_s)),
            tokens=tomlkit.dumps(tokens),
        )
        if has_local_features:
            text += LOCAL_FEATURES_TEMPLATE.format(card_key=secrets.token_hex(32))
        save_member_file(config_path, text)  # Last, so that an interrupted call can be repeated.
        return card


@contextlib.contextmanager
def _reserve_directory(directory: Path) -> Iterator[Path]:
    """Yield the path of the member file, which no concurrent call can create meanwhile."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    try:
        lock = LocalFileSystem().acquire_lock(directory)
    except BlockingIOError:
        raise ConfigError(f"{directory} is in use; a new member needs another directory") from None
    with contextlib.closing(lock):
        if is_present(config_path := directory / MEMBER_FILE_NAME):
            raise ConfigError(f"{config_path} already exists; a new member needs another directory")
        yield config_path
