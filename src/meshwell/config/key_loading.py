"""Loads Ed25519 keys without `cryptography.x509`, which would add to every learner's memory."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from meshwell.config.card import identify_key
from meshwell.config.files import read_file
from meshwell.config.validation import ConfigError

KEY_INFO_PREFIX, KEY_BYTES = bytes.fromhex("302a300506032b6570032100"), 32  # RFC 8410


def load_private_key(path: Path) -> Ed25519PrivateKey:
    key_pem = read_file(path)
    try:
        private_key = load_pem_private_key(key_pem, password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        raise ConfigError(f"{path}: not an unencrypted PEM private key") from None
    if not isinstance(private_key, Ed25519PrivateKey):
        raise ConfigError(f"{path}: not an Ed25519 key")
    return private_key


def is_signed_by(certificates: Iterable[str], signature: bytes, message: bytes) -> bool:
    """`keys.parse_certificate` must have accepted them, so only fixed fields precede each key."""
    for certificate_pem in certificates:
        data = identify_key(certificate_pem).partition(KEY_INFO_PREFIX)[2]
        with contextlib.suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(data[:KEY_BYTES]).verify(signature, message)
            return True
    return False
