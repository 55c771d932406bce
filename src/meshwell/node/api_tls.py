"""TLS for the member API."""

import socket
import ssl
from pathlib import Path

from meshwell.config import ConfigError, MemberConfig
from meshwell.node.sockets import is_loopback_listener


def create_api_tls_context(config: MemberConfig, listener: socket.socket) -> ssl.SSLContext | None:
    """Return None for plain HTTP, which is refused off loopback: requests contain raw rows."""
    if config.api_certificate_path is None:
        if is_loopback_listener(listener):
            return None
        raise ConfigError(
            f'api_listen_address = "{config.api_listen_address}" is not a loopback address, so the '
            "API requires TLS: run `meshwell card api-certificate HOST`, or set "
            "api_certificate_path and api_key_path"
        )
    return load_tls_context(config.api_certificate_path, config.api_key_path)


def load_tls_context(certificate_path: Path, key_path: Path | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    try:
        # Without a password argument, OpenSSL would prompt on the terminal for an encrypted key.
        context.load_cert_chain(certificate_path, key_path, password=b"")
    except OSError as error:
        raise ConfigError(
            f"{certificate_path} and {key_path} must be a PEM certificate chain and its "
            f"unencrypted key: {error.strerror}"
        ) from None
    return context
