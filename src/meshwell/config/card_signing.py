"""Signs, verifies, loads and saves member cards."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config.alliance import Alliance
from meshwell.config.card import MemberCard, identify_key
from meshwell.config.files import read_json_file, write_json_file
from meshwell.config.keys import create_certificate, parse_certificate
from meshwell.config.validation import ConfigError, prefix_errors

CARD_FORMAT = "meshwell-card/1"


def sign_card(card: MemberCard, private_keys: Sequence[Ed25519PrivateKey]) -> MemberCard:
    """Return `card` with the certificates and signatures of `private_keys`."""
    certificates = tuple(create_certificate(key) for key in private_keys)
    card = msgspec.structs.replace(card, certificates=certificates)
    message = _encode_signed_message(card)
    signatures = tuple(key.sign(message) for key in private_keys)
    return msgspec.structs.replace(card, signatures=signatures)


def verify_card(card: MemberCard) -> None:
    """Require a signature by every listed key, so that no card can claim another member's key."""
    try:
        if not 1 <= len(card.certificates) == len(card.signatures) <= 2:
            raise ConfigError("expected 1 or 2 certificates and one signature for each")
        message = _encode_signed_message(card)
        for certificate, signature in zip(card.certificates, card.signatures, strict=True):
            parse_certificate(certificate).verify(signature, message)
    except InvalidSignature:
        raise ConfigError(
            f"card of {card.id}: invalid signature: the card was changed after it was signed"
        ) from None
    except ConfigError as error:
        raise ConfigError(f"card of {card.id}: {error}") from None


def verify_alliance(alliance: Alliance, verified_cards: Iterable[MemberCard] = ()) -> None:
    """Verify each card's signatures, except `verified_cards`, and that each key has one slot."""
    known_cards = set(verified_cards)
    for entry in alliance.members:
        if entry not in known_cards:
            verify_card(entry)
    owner_ids: dict[bytes, str] = {}
    for holder in alliance.get_slot_holders():
        for key in map(identify_key, holder.certificates):
            if owner_ids.setdefault(key, holder.id) != holder.id:
                raise ConfigError(f"{owner_ids[key]} and {holder.id} list the same key")


def load_card(path: Path) -> MemberCard:
    """Load a card and verify its signatures."""
    card = read_json_file(path, MemberCard, CARD_FORMAT)
    with prefix_errors(path):
        verify_card(card)
    return card


def save_card(card: MemberCard, path: Path) -> None:
    write_json_file(path, card, CARD_FORMAT)


def _encode_signed_message(card: MemberCard) -> bytes:
    # MessagePack stores a float as its 8 bytes, so no number formatting enters a signature.
    return msgspec.msgpack.encode(
        [
            CARD_FORMAT,
            card.id,
            card.address,
            float(card.declared_rate),
            float(card.noise_multiplier),
            card.revision,
            card.issue_time_s,
            card.certificates,
        ]
    )
