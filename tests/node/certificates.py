"""API certificates with a chosen expiry."""

from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from meshwell.config.api_certificate import generate_api_certificate
from meshwell.config.member_edits import update_member_file


def install_certificate_chain(config_path, remaining_days):
    """Give the member a self-signed certificate for each of `remaining_days`, in one file."""
    settings = generate_api_certificate(config_path.parent, "127.0.0.1:1", [])
    config = update_member_file(config_path, settings)
    key = serialization.load_pem_private_key(config.api_key_path.read_bytes(), None)
    template = x509.load_pem_x509_certificate(config.api_certificate_path.read_bytes())
    builder = x509.CertificateBuilder(extensions=list(template.extensions))
    builder = builder.subject_name(template.subject).issuer_name(template.issuer)
    builder = builder.public_key(key.public_key()).not_valid_before(template.not_valid_before_utc)
    chain = [
        builder.serial_number(x509.random_serial_number())
        .not_valid_after(datetime.now(UTC) + timedelta(days=day_count))
        .sign(key, hashes.SHA256())
        .public_bytes(serialization.Encoding.PEM)
        for day_count in remaining_days
    ]
    config.api_certificate_path.write_bytes(b"".join(chain))
    return config
