"""The member card: a member's public values, signed by each of its keys."""

import ssl

import msgspec

from meshwell.config.validation import (
    check_member_id,
    check_range,
    create_setting_error,
    parse_address,
)

WILDCARD_HOSTS = ("0.0.0.0", "::")
NOISE_MULTIPLIER_RANGE = (1e-3, 1e6)
MAX_DECLARED_RATE = 1e7
MAX_CALENDAR_TIME_S = 253_370_764_800  # The start of the year 9999.
SIGNATURE_BYTES = 64


class MemberCard(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, gc=False):
    id: str
    address: str  # Empty for an outbound-only member, which accepts no connection.
    declared_rate: float  # Transactions per second.
    noise_multiplier: float
    revision: int = 1  # Increases with each change, so that an old card cannot replace a new one.
    issue_time_s: int = 0
    certificates: tuple[str, ...] = ()  # PEM: one, or the old and the new during a key rotation.
    signatures: tuple[bytes, ...] = ()  # One per certificate.

    def __post_init__(self) -> None:
        check_member_id("id", self.id)
        if self.address and parse_address(self.address)[0] in WILDCARD_HOSTS:
            raise create_setting_error(
                "address", self.address, "other members cannot connect to a wildcard address"
            )
        check_range("declared_rate", self.declared_rate, 0, MAX_DECLARED_RATE)
        check_range("noise_multiplier", self.noise_multiplier, *NOISE_MULTIPLIER_RANGE)
        check_range("revision", self.revision, 1, 1e9)
        check_range("issue_time_s", self.issue_time_s, 0, MAX_CALENDAR_TIME_S)


def identify_key(certificate_pem: str) -> bytes:
    """Return the certificate without its signature, which is all that its key determines.

    The holder of a key can make many valid signatures, so equal keys can have different texts.
    """
    try:
        return ssl.PEM_cert_to_DER_cert(certificate_pem)[:-SIGNATURE_BYTES]
    except ValueError:
        return certificate_pem.encode()
