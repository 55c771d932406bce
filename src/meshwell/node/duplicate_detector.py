"""Proves, without trusting a neighbor or a clock, that two processes run as this member.

Each link hello carries the sender's claim, and echoes the last two claims that the receiver's slot
sent. A claim is authenticated with the member's secret, so neighbors can only relay it. It holds
its process's random nonce, and the nonce of the claim that the same neighbor last echoed.

A valid claim with a foreign nonce that has seen ours was created after our nonce, and not by us:
two processes were running at once. A predecessor's claim can never contain our nonce. The process
with the later start stops.
"""

import hmac
import math
import secrets
from collections.abc import Callable
from typing import Annotated

import msgspec

CLAIM_FORMAT = b"meshwell-claim/1"
NONCE_BYTES = 16
TAG_BYTES = 32
# Copies of one memory image have equal nonces until this renewal. It also expires withheld proofs.
NONCE_LIFETIME_S = 60.0


class Claim(msgspec.Struct, frozen=True, array_like=True):
    start_time_s: float
    nonce: bytes
    seen_nonce: bytes


class ClaimMessage(msgspec.Struct, frozen=True, array_like=True):
    claim: Annotated[bytes, msgspec.Meta(max_length=128)]  # the tag, then the encoded Claim
    echoes: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=2)]


class DuplicateDetector:
    """Calls `on_overlap` with whether this process is the one that must stop."""

    def __init__(
        self, own_slot: int, key: bytes, start_time_s: float, on_overlap: Callable[[bool], None]
    ) -> None:
        self.key = key
        self._own_slot = own_slot
        self._start_time_s = start_time_s
        self._on_overlap = on_overlap
        self._nonce = secrets.token_bytes(NONCE_BYTES)
        self._nonce_expiry_s = -math.inf
        self._seen_nonces: dict[int, bytes] = {}
        self._peer_claims: dict[int, tuple[bytes, ...]] = {}

    def encode_message(self, slot: int, monotonic_s: float) -> bytes:
        """Return the `process_claim` of a hello to `slot`."""
        if monotonic_s >= self._nonce_expiry_s:
            self._nonce = secrets.token_bytes(NONCE_BYTES)
            self._nonce_expiry_s = monotonic_s + NONCE_LIFETIME_S
        claim = Claim(self._start_time_s, self._nonce, self._seen_nonces.get(slot, b""))
        body = msgspec.msgpack.encode(claim)
        echoes = self._peer_claims.get(slot, ())
        return msgspec.msgpack.encode(ClaimMessage(self._compute_tag(body) + body, echoes))

    def receive_message(self, slot: int, data: bytes) -> bool:
        """Return whether the message has a claim of another process, which may have ended."""
        try:
            message = msgspec.msgpack.decode(data, type=ClaimMessage)
        except (msgspec.DecodeError, RecursionError):
            return False
        if slot == self._own_slot:
            return self._receive_own_claim(slot, message.claim)
        self._peer_claims[slot] = (*self._peer_claims.get(slot, ())[-1:], message.claim)
        return sum(self._receive_own_claim(slot, echo) for echo in message.echoes) > 0

    def _receive_own_claim(self, slot: int, data: bytes) -> bool:
        tag, body = data[:TAG_BYTES], data[TAG_BYTES:]
        if not hmac.compare_digest(tag, self._compute_tag(body)):
            return False
        claim = msgspec.msgpack.decode(body, type=Claim)
        if claim.nonce == self._nonce:
            return False
        self._seen_nonces[slot] = claim.nonce
        if claim.seen_nonce == self._nonce:
            self._on_overlap((self._start_time_s, self._nonce) > (claim.start_time_s, claim.nonce))
        return True

    def _compute_tag(self, body: bytes) -> bytes:
        return hmac.digest(self.key, CLAIM_FORMAT + body, "sha256")
