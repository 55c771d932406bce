"""When the member API's certificate expires."""

import time
from pathlib import Path

from meshwell.config.files import read_file
from meshwell.config.member import DAY_S
from meshwell.config.validation import ConfigError

EXPIRY_WARNING_S = 30 * DAY_S


def read_expiry_time_s(certificate_path: Path) -> float:
    """Return the Unix time at which the earliest of a PEM chain's certificates expires."""
    from cryptography import x509  # A learner without TLS on its API does not load it.

    try:
        chain = x509.load_pem_x509_certificates(read_file(certificate_path))
    except (ValueError, x509.InvalidVersion):
        message = f"api_certificate_path {certificate_path} is not a PEM certificate chain"
        raise ConfigError(message) from None
    return min(certificate.not_valid_after_utc.timestamp() for certificate in chain)


def describe_expiry(expiry_s: float) -> str | None:
    """Return the predicate of a warning, unless over EXPIRY_WARNING_S remain."""
    if (remaining_s := expiry_s - time.time()) > EXPIRY_WARNING_S:
        return None
    state = f"expires in {remaining_s / DAY_S:.1f} days" if remaining_s > 0 else "has expired"
    return f"{state}; renew api_certificate_path, and restart the learner to load it"
