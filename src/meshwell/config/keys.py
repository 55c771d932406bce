"""Ed25519 keys and the self-signed certificates that the roster pins."""

import datetime
import hashlib
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes

from meshwell.config.files import PUBLIC_MODE, SECRET_MODE, write_file
from meshwell.config.validation import ConfigError

# The roster decides which key is valid, so a wrong clock must not fail a handshake.
NOT_VALID_BEFORE = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)
NOT_VALID_AFTER = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)


def create_certificate(private_key: Ed25519PrivateKey) -> str:
    """Return the PEM certificate of `private_key`. The same key always gives the same text."""
    certificate = _create_builder(private_key.public_key()).sign(private_key, None)
    return certificate.public_bytes(serialization.Encoding.PEM).decode()


def parse_certificate(certificate_pem: str) -> Ed25519PublicKey:
    """Return the public key, if `certificate_pem` is exactly what create_certificate returns.

    This excludes certificate authorities, bundles, expiry dates and another key's subject.
    """
    try:
        certificate = x509.load_pem_x509_certificate(certificate_pem.encode())
        certificate.verify_directly_issued_by(certificate)
        public_key = certificate.public_key()
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion):
        raise ConfigError("a certificate is not a valid self-signed PEM certificate") from None
    if not isinstance(public_key, Ed25519PublicKey):
        raise ConfigError("a certificate's key is not an Ed25519 key")
    # The to-be-signed bytes do not depend on which Ed25519 key signs them.
    expected = _create_builder(public_key).sign(Ed25519PrivateKey.generate(), None)
    if (
        certificate.tbs_certificate_bytes != expected.tbs_certificate_bytes
        or certificate.public_bytes(serialization.Encoding.PEM).decode() != certificate_pem
    ):
        raise ConfigError("a certificate's fields differ from those that `meshwell init` writes")
    return public_key


def compute_key_id(certificate_pem: str) -> str:
    return _hash_public_key(parse_certificate(certificate_pem))


def get_key_paths(directory: Path, certificate_pem: str) -> tuple[Path, Path]:
    """Return the paths at which generate_key_files stores this key and its certificate."""
    suffix = compute_key_id(certificate_pem)[:8]
    return directory / f"key-{suffix}.pem", directory / f"certificate-{suffix}.pem"


def generate_key_files(directory: Path) -> Ed25519PrivateKey:
    private_key = Ed25519PrivateKey.generate()
    certificate_pem = create_certificate(private_key)
    key_path, certificate_path = get_key_paths(directory, certificate_pem)
    save_private_key(private_key, key_path)
    write_file(certificate_path, certificate_pem.encode(), PUBLIC_MODE)
    return private_key


def save_private_key(private_key: PrivateKeyTypes, path: Path) -> None:
    key_pem = private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    write_file(path, key_pem, SECRET_MODE)


def is_signature_valid(public_key_hex: str, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(bytes.fromhex(public_key_hex)).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def _hash_public_key(public_key: Ed25519PublicKey) -> str:
    return hashlib.sha256(public_key.public_bytes_raw()).hexdigest()[:32]


def _create_builder(public_key: Ed25519PublicKey) -> x509.CertificateBuilder:
    # OpenSSL looks trusted certificates up by subject, so each key needs its own.
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, _hash_public_key(public_key))])
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(name)
        .public_key(public_key)
        .serial_number(1)
        .not_valid_before(NOT_VALID_BEFORE)
        .not_valid_after(NOT_VALID_AFTER)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
    )
