"""Mutual TLS 1.3, pinned to the roster.

Each context trusts one member's certificates only. A client names its own slot in the server name
indication, and the server switches to that member's context before it verifies the client. A
learner therefore parses the certificates of its few neighbors, not those of the whole roster.
"""

import contextlib
import functools
import os
import ssl
from collections.abc import Iterator

import msgspec

from meshwell.config.alliance import Alliance, RosterEntry
from meshwell.config.claim_keys import load_claim_keys
from meshwell.config.files import read_file
from meshwell.config.key_loading import load_private_key
from meshwell.config.member import MemberConfig
from meshwell.config.validation import ConfigError, parse_address
from meshwell.errors import MeshwellError

PROBE_PROTOCOL = "meshwell-probe/1"
CONTEXT_CACHE_SIZE = 32


class PeerIdentityError(MeshwellError):
    """The peer's certificate belongs to no member that this learner accepts."""


class ProbeReply(msgspec.Struct, frozen=True):
    """Sent, in place of frames, to an authenticated member that negotiates PROBE_PROTOCOL."""

    alliance_id: str
    alliance_version: int
    wall_time_s: float
    link_version: int = 1  # Release 0.2.0 omits it.
    fingerprint: str = ""  # of the alliance file. Releases up to 0.4.0 omit it.


def encode_probe_reply(
    alliance: Alliance, wall_time_s: float, link_version: int, fingerprint: str = ""
) -> bytes:
    reply = ProbeReply(
        alliance.alliance_id, alliance.version, wall_time_s, link_version, fingerprint
    )
    return msgspec.json.encode(reply)


@contextlib.contextmanager
def _open_pipe(content: bytes) -> Iterator[str]:
    """Yield a path from which `content` can be read once. `ssl` loads keys only from paths."""
    read_descriptor, write_descriptor = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    with open(read_descriptor, "rb"):
        with open(write_descriptor, "wb") as file:
            file.write(content)
        yield f"/proc/self/fd/{read_descriptor}"


class PeerTls:
    """The TLS contexts and peer identities for one member file and one alliance version."""

    def __init__(self, config: MemberConfig, alliance: Alliance) -> None:
        self._config = config
        own_entry = get_own_entry(config, alliance)
        self.own_slot = own_entry.slot
        self.server_hostname = f"slot-{own_entry.slot}"
        excluded_ids = set(config.blocked_members)
        self._peers = {
            entry.slot: entry for entry in alliance.members if entry.id not in excluded_ids
        }
        self._slots_by_certificate = {
            certificate: slot
            for slot, entry in self._peers.items()
            for certificate in entry.certificates
        }
        # The event loop creates the contexts, so it must not need the disk for them.
        with self._convert_key_errors():
            self._own_pems = config.certificate_path.read_bytes(), config.key_path.read_bytes()
        self._get_context = functools.lru_cache(CONTEXT_CACHE_SIZE)(self._create_context)
        self.server_context = self._create_context(ssl.PROTOCOL_TLS_SERVER, None)
        self.server_context.sni_callback = self._select_server_context
        self.get_fingerprint = functools.cache(alliance.compute_fingerprint)
        self.private_key = load_private_key(config.key_path)
        self.claim_keys = load_claim_keys(config, alliance)

    def get_client_context(self, slot: int) -> ssl.SSLContext:
        return self._get_context(ssl.PROTOCOL_TLS_CLIENT, slot)

    def create_probe_context(self, slot: int) -> ssl.SSLContext:
        context = self._create_context(ssl.PROTOCOL_TLS_CLIENT, slot)
        context.set_alpn_protocols([PROBE_PROTOCOL])
        return context

    def get_dial_address(self, slot: int) -> tuple[str, int]:
        if not (entry := self._get_peer(slot)).address:
            raise PeerIdentityError(f"{entry.id} is outbound-only")
        return parse_address(self._config.peer_address_overrides.get(entry.id, entry.address))

    def identify_peer(self, connection: ssl.SSLSocket | ssl.SSLObject) -> RosterEntry:
        """Return the member that lists exactly the certificate presented in the handshake."""
        certificate = ssl.DER_cert_to_PEM_cert(connection.getpeercert(binary_form=True) or b"")
        if certificate not in self._slots_by_certificate:
            raise PeerIdentityError("the peer's certificate is not in the roster, or is blocked")
        return self._peers[self._slots_by_certificate[certificate]]

    def _get_peer(self, slot: int) -> RosterEntry:
        if slot not in self._peers:
            raise PeerIdentityError(f"slot {slot} is not in the roster, or is blocked")
        return self._peers[slot]

    def _select_server_context(
        self, connection: ssl.SSLSocket | ssl.SSLObject, server_name: str | None, _: object
    ) -> int | None:
        with contextlib.suppress(ValueError, MeshwellError):
            slot = int((server_name or "").removeprefix("slot-"))
            connection.context = self._get_context(ssl.PROTOCOL_TLS_SERVER, slot)
            return None
        return ssl.ALERT_DESCRIPTION_ACCESS_DENIED

    def _create_context(self, protocol: int, slot: int | None) -> ssl.SSLContext:
        """Return a context that trusts the member in `slot`, or nobody if `slot` is None."""
        peer = None if slot is None else self._get_peer(slot)
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # The identity is the pinned certificate, not a name.
        context.verify_mode = ssl.CERT_REQUIRED
        if protocol == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0  # A resumed session would skip certificate verification.
            context.set_alpn_protocols([PROBE_PROTOCOL])
        with self._convert_key_errors(), contextlib.ExitStack() as stack:
            certificate_path, key_path = map(stack.enter_context, map(_open_pipe, self._own_pems))
            # The empty password makes an encrypted key fail, where OpenSSL would prompt for one.
            context.load_cert_chain(certificate_path, key_path, "")
        if peer is not None:
            try:
                context.load_verify_locations(cadata="".join(peer.certificates))
            except (ssl.SSLError, ValueError, TypeError):
                raise PeerIdentityError(f"the certificate of {peer.id} is invalid") from None
        return context

    @contextlib.contextmanager
    def _convert_key_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise ConfigError(
                f"{self._config.key_path}: not a readable private key for "
                f"{self._config.certificate_path}: {error.strerror}"
            ) from None


def get_own_entry(config: MemberConfig, alliance: Alliance) -> RosterEntry:
    """Return the member's own entry, which must list the certificate that it presents."""
    entry = alliance.get_member(config.member_id)
    if read_file(config.certificate_path) not in [pem.encode() for pem in entry.certificates]:
        raise ConfigError(
            f"version {alliance.version} of the alliance does not list {config.certificate_path} "
            f"for {config.member_id}"
        )
    return entry
