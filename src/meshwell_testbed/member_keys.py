"""Keys of simulated members. They follow from the member's id, so a seed replays exactly."""

import hashlib
from functools import cache

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from meshwell.config.keys import create_certificate


@cache
def derive_private_key(member_id: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(hashlib.sha256(member_id.encode()).digest())


@cache
def derive_certificates(member_id: str) -> tuple[str]:
    return (create_certificate(derive_private_key(member_id)),)
