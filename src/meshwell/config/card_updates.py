"""Issues new revisions of a member's own card: changed values, and the two steps of a rotation."""

import time
from collections.abc import Sequence
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config.card import MemberCard
from meshwell.config.card_signing import load_card, save_card, sign_card
from meshwell.config.checked_alliance import load_applied_alliance
from meshwell.config.claim_keys import save_previous_claim_key
from meshwell.config.creation import select_noise_multiplier
from meshwell.config.files import read_file
from meshwell.config.key_loading import load_private_key
from meshwell.config.keys import create_certificate, generate_key_files, get_key_paths
from meshwell.config.member import MemberConfig, get_card_path, load_member_config
from meshwell.config.member_edits import update_member_file
from meshwell.config.validation import ConfigError
from meshwell.paths import is_present


def update_card(
    config_path: Path, *, address: str | None = None, declared_rate: float | None = None
) -> MemberCard:
    """Issue a card with the given values and the member file's current noise multiplier."""
    config = load_member_config(config_path)
    card = _load_own_card(config_path, config)
    updated_card = msgspec.structs.replace(
        card,
        address=card.address if address is None else address,
        declared_rate=card.declared_rate if declared_rate is None else declared_rate,
        noise_multiplier=select_noise_multiplier(
            config.epsilon_cap, config.delta, config.noise_multiplier
        ),
    )
    if updated_card.address and not config.peer_listen_address:
        raise ConfigError(
            "a card with an address needs a listener; set peer_listen_address and restart the "
            "learner first, or pass --outbound-only"
        )
    if updated_card == card:
        raise ConfigError(f"nothing differs from revision {card.revision} of the card")
    keys = [_load_key(config_path, config, certificate) for certificate in card.certificates]
    return _issue_card(config_path, updated_card, keys)


def begin_key_rotation(config_path: Path) -> MemberCard:
    """Generate a key and issue a card that lists, and is signed by, the old and the new key."""
    config = load_member_config(config_path)
    card = _load_own_card(config_path, config)
    if len(card.certificates) > 1:
        raise ConfigError("a key rotation is in progress; complete it with --finish")
    old_key = _load_key(config_path, config, card.certificates[0])
    return _issue_card(config_path, card, [old_key, generate_key_files(config_path.parent)])


def finish_key_rotation(config_path: Path) -> MemberCard:
    """Switch the member file to the new key and issue a card without the old one."""
    config = load_member_config(config_path)
    card = _load_own_card(config_path, config)
    if len(card.certificates) == 1:
        raise ConfigError("no key rotation is in progress; begin one without --finish")
    new_certificate = card.certificates[1]
    alliance = load_applied_alliance(config_path, config)
    if new_certificate not in alliance.get_member(config.member_id).certificates:
        raise ConfigError(
            f"version {alliance.version} of the alliance does not list the new key; "
            f"all members must first apply a version with revision {card.revision} of the card"
        )
    new_key = _load_key(config_path, config, new_certificate)
    key_path, certificate_path = get_key_paths(config_path.parent, new_certificate)
    save_previous_claim_key(config, alliance, key_path)
    update_member_file(
        config_path, {"key_path": key_path.name, "certificate_path": certificate_path.name}
    )
    return _issue_card(config_path, card, [new_key])


def _load_own_card(config_path: Path, config: MemberConfig) -> MemberCard:
    """Return the newer of the card file, which may be from a backup, and the roster's card."""
    card = load_card(get_card_path(config_path.parent, config.member_id))
    is_installed = is_present(config.alliance_path)
    for entry in load_applied_alliance(config_path, config).members if is_installed else ():
        if entry.revision >= card.revision and set(entry.certificates) & set(card.certificates):
            card = entry.get_card()
    for certificate in card.certificates[1:]:
        is_in_use = read_file(config.certificate_path) == certificate.encode()
        if not (is_in_use or is_present(get_key_paths(config_path.parent, certificate)[0])):
            # The new key is lost, which ends its rotation.
            return msgspec.structs.replace(card, certificates=card.certificates[:1])
    return card


def _load_key(config_path: Path, config: MemberConfig, certificate: str) -> Ed25519PrivateKey:
    current_key = load_private_key(config.key_path)
    if create_certificate(current_key) == certificate:
        return current_key
    return load_private_key(get_key_paths(config_path.parent, certificate)[0])


def _issue_card(
    config_path: Path, card: MemberCard, private_keys: Sequence[Ed25519PrivateKey]
) -> MemberCard:
    card = msgspec.structs.replace(card, revision=card.revision + 1, issue_time_s=int(time.time()))
    card = sign_card(card, private_keys)
    save_card(card, get_card_path(config_path.parent, card.id))
    return card
