"""Proves, without trusting a neighbor or a clock, that two processes run as this member.

Each link hello carries the sender's claim, and echoes the last two claims that the receiver's slot
sent. A claim is authenticated with the member's secret, so neighbors can only relay it. It holds
its process's random nonce, and the nonce of the claim that the same neighbor last echoed.

A valid claim with a foreign nonce that has seen ours was created after our nonce, and not by us:
two processes were running at once. A predecessor's claim can never contain our nonce. The process
with the later start stops. Their uptimes decide that where they contradict their wall clocks.

During a key rotation, two copies may have only one secret in common, so a claim has a tag for each.
"""

import hmac
import math
import secrets
from collections.abc import Callable
from typing import Annotated

import msgspec
from msgspec.structs import astuple, replace

from meshwell.config.claim_keys import ClaimKeys
from meshwell.node.summary_exchange import SummaryExchange

CLAIM_FORMAT = b"meshwell-claim/1"
NONCE_BYTES = 16
TAG_BYTES = 32
UPTIME_TAG_BYTES = 5  # fills a claim's 128 bytes; a forgery only reorders two real copies
# Copies of one memory image have equal nonces until this renewal. It also expires withheld proofs.
NONCE_LIFETIME_S = 60.0
UPTIME_TOLERANCE_S = 5.0  # for the time that a claim takes to arrive


class Claim(msgspec.Struct, frozen=True, array_like=True):
    start_time_s: float
    nonce: bytes
    seen_nonce: bytes
    second_tag: bytes = b""  # of the fields above, under the second key
    uptime_s: float = math.nan
    uptime_tag: bytes = b""  # of the fields above, under the second key


class ClaimMessage(msgspec.Struct, frozen=True, array_like=True):
    claim: Annotated[bytes, msgspec.Meta(max_length=128)]  # the tag, then the encoded Claim
    echoes: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=2)]
    summary_echo: bytes = b""  # for `SummaryExchange`


class DuplicateDetector:
    """Calls `on_overlap` with whether this process must stop, and the other one's start time."""

    def __init__(
        self,
        own_slot: int,
        keys: ClaimKeys,
        start_time_s: float,
        on_overlap: Callable[[bool, float], None],
        summaries: SummaryExchange | None = None,
        start_monotonic_s: float = 0.0,
    ) -> None:
        self.keys, self._summaries = keys, summaries
        self.is_superseded = False  # It then sends no claim, which could stop the live copy.
        self._own_slot = own_slot
        self._start_time_s, self._start_monotonic_s = start_time_s, start_monotonic_s
        self._on_overlap = on_overlap
        self._nonce = secrets.token_bytes(NONCE_BYTES)
        self._nonce_expiry_s = -math.inf
        self._seen_nonces: dict[int, bytes] = {}
        self._peer_claims: dict[int, tuple[bytes, ...]] = {}

    def encode_message(self, slot: int, monotonic_s: float) -> bytes:
        """Return the `process_claim` of a hello to `slot`."""
        if self.is_superseded:
            return b""
        if monotonic_s >= self._nonce_expiry_s:
            self._nonce = secrets.token_bytes(NONCE_BYTES)
            self._nonce_expiry_s = monotonic_s + NONCE_LIFETIME_S
        seen_nonce, uptime_s = (
            self._seen_nonces.get(slot, b""),
            monotonic_s - self._start_monotonic_s,
        )
        claim = Claim(self._start_time_s, self._nonce, seen_nonce, uptime_s=uptime_s)
        first_key, *other_keys = self.keys.listed + self.keys.withdrawn
        if other_keys:
            claim = replace(claim, second_tag=_compute_second_tag(other_keys[0], claim))
            claim = replace(claim, uptime_tag=_compute_uptime_tag(other_keys[0], claim))
        body = msgspec.msgpack.encode(claim)
        echoes = self._peer_claims.get(slot, ())
        summary_echo = self._summaries.get_echo(slot) if self._summaries else b""
        message = ClaimMessage(_compute_tag(first_key, body) + body, echoes, summary_echo)
        return msgspec.msgpack.encode(message)

    def receive_message(self, slot: int, data: bytes, monotonic_s: float = 0.0) -> bool:
        """Return whether the message has a claim of another process, which may have ended."""
        try:
            message = msgspec.msgpack.decode(data, type=ClaimMessage)
        except (msgspec.DecodeError, RecursionError):
            return False
        if slot == self._own_slot:
            return self._receive_own_claim(slot, message.claim, monotonic_s)
        if self._summaries:
            self._summaries.receive_echo(message.summary_echo)
        self._peer_claims[slot] = (*self._peer_claims.get(slot, ())[-1:], message.claim)
        return sum(self._receive_own_claim(slot, echo, monotonic_s) for echo in message.echoes) > 0

    def _receive_own_claim(self, slot: int, data: bytes, monotonic_s: float) -> bool:
        tag, body = data[:TAG_BYTES], data[TAG_BYTES:]
        try:
            claim = msgspec.msgpack.decode(body, type=Claim)
        except (msgspec.DecodeError, RecursionError):
            return False
        valid_keys = {
            key
            for key in self.keys.listed + self.keys.withdrawn
            if hmac.compare_digest(tag, _compute_tag(key, body))
            or hmac.compare_digest(claim.second_tag, _compute_second_tag(key, claim))
        }
        if not valid_keys or claim.nonce == self._nonce:
            return False
        if not any(
            hmac.compare_digest(tag, _compute_tag(key, body))
            or hmac.compare_digest(claim.uptime_tag, _compute_uptime_tag(key, claim))
            for key in valid_keys
        ):
            claim = replace(claim, uptime_s=math.nan)
        self._seen_nonces[slot] = claim.nonce
        if claim.seen_nonce == self._nonce and not valid_keys.isdisjoint(self.keys.listed):
            self._on_overlap(self._has_later_start(claim, monotonic_s), claim.start_time_s)
        return True

    def _has_later_start(self, claim: Claim, monotonic_s: float) -> bool:
        """`claim` was created after our nonce and before now, which bounds the lead of our start.

        If wrong clocks leave the order unclear, both processes may stop.
        """
        max_lead_s = monotonic_s - self._start_monotonic_s - claim.uptime_s
        min_lead_s = max_lead_s - (monotonic_s - self._nonce_expiry_s + NONCE_LIFETIME_S)
        wall_lead_s, tolerance_s = claim.start_time_s - self._start_time_s, UPTIME_TOLERANCE_S
        if wall_lead_s < min_lead_s - tolerance_s or wall_lead_s > max_lead_s + tolerance_s:
            return max_lead_s < tolerance_s  # A wall clock is wrong.
        return (self._start_time_s, self._nonce) > (claim.start_time_s, claim.nonce)


def _compute_tag(key: bytes, body: bytes) -> bytes:
    return hmac.digest(key, CLAIM_FORMAT + body, "sha256")


def _compute_second_tag(key: bytes, claim: Claim) -> bytes:
    return _compute_tag(key, msgspec.msgpack.encode((*astuple(claim)[:3], b"")))


def _compute_uptime_tag(key: bytes, claim: Claim) -> bytes:
    body = msgspec.msgpack.encode(replace(claim, uptime_tag=b""))
    return _compute_tag(key, body)[:UPTIME_TAG_BYTES]
