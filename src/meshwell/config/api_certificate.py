"""A self-signed TLS certificate for the member API."""

import ipaddress
import socket
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from meshwell.config.files import PUBLIC_MODE, write_file
from meshwell.config.keys import NOT_VALID_AFTER, NOT_VALID_BEFORE, save_private_key
from meshwell.config.validation import check_host, parse_address

API_CERTIFICATE_FILE_NAME = "api-certificate.pem"
API_KEY_FILE_NAME = "api-key.pem"
LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")


def generate_api_certificate(
    directory: Path, listen_address: str, hosts: Sequence[str]
) -> dict[str, str]:
    """Write a key and a certificate for `hosts` and this host. Return their settings."""
    for host in hosts:
        check_host("api_host", host)
    hosts = (*hosts, parse_address(listen_address)[0], socket.gethostname(), *LOOPBACK_HOSTS)
    private_key = ec.generate_private_key(ec.SECP256R1())  # Browsers do not accept Ed25519.
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "Meshwell member API")])
    alternative_names = map(_create_general_name, dict.fromkeys(hosts))
    certificate = (
        x509.CertificateBuilder()
        .subject_name(name)
        .issuer_name(name)
        .public_key(private_key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(NOT_VALID_BEFORE)
        .not_valid_after(NOT_VALID_AFTER)
        .add_extension(x509.SubjectAlternativeName(alternative_names), critical=False)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage([x509.OID_SERVER_AUTH]), critical=False)
        .sign(private_key, hashes.SHA256())
    )
    save_private_key(private_key, directory / API_KEY_FILE_NAME)
    certificate_pem = certificate.public_bytes(serialization.Encoding.PEM)
    write_file(directory / API_CERTIFICATE_FILE_NAME, certificate_pem, PUBLIC_MODE)
    return {"api_certificate_path": API_CERTIFICATE_FILE_NAME, "api_key_path": API_KEY_FILE_NAME}


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.removesuffix("."))  # A certificate has no absolute names.
