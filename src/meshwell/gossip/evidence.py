"""A learner's authenticated position in its ledger, which neighbors store and echo.

An echo that is past the ledger proves to the learner that its disk was restored or wiped. Only the
learner holds the key, so a neighbor can withhold that proof but cannot forge it.
"""

import hmac
import struct
from typing import NamedTuple

EVIDENCE_BYTES = 56

FIELDS = struct.Struct("<QQQdd")
TAG_BYTES = EVIDENCE_BYTES - FIELDS.size
NO_EVIDENCE = bytes(EVIDENCE_BYTES)


class Evidence(NamedTuple):
    incarnation: int  # random per process
    epoch: int
    reserved_round: int
    # What the process's ledger would say after it had spent its full limit.
    mu_squared: float
    exhausted_mu_squared: float


def seal_evidence(evidence: Evidence, key: bytes) -> bytes:
    fields = FIELDS.pack(*evidence)
    return fields + hmac.digest(key, fields, "sha256")[:TAG_BYTES]


def open_evidence(sealed: bytes, key: bytes) -> Evidence | None:
    """Return the content of `sealed`, or None if it was not sealed with `key`."""
    evidence = Evidence(*FIELDS.unpack_from(sealed))
    return evidence if hmac.compare_digest(sealed, seal_evidence(evidence, key)) else None
