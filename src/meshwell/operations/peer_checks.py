"""The doctor's checks of the path to other members, and of the clock against theirs."""

import socket
import ssl
import statistics
import time
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor

import msgspec

from meshwell.config import Alliance, MemberConfig, PeerIdentityError, PeerTls, RosterEntry
from meshwell.config.tls import ProbeReply
from meshwell.core.peers import set_overlay_roster
from meshwell.gossip import WIRE_VERSION, Overlay
from meshwell.gossip.clock import TOLERANCE_S
from meshwell.operations.findings import FAILURE, OK, WARNING, Finding

PROBE_TIMEOUT_S = 5.0
PROBE_THREAD_COUNT = 16
MAX_REPLY_BYTES = 1_024


def select_neighbors(
    config: MemberConfig, alliance: Alliance, linked_ids: Collection[str], include_all: bool
) -> list[RosterEntry]:
    """Return the members that a starting learner dials first, and those in `linked_ids`."""
    own_slot = alliance.get_member(config.member_id).slot
    overlay, member_ids = Overlay(own_slot), {entry.slot: entry.id for entry in alliance.members}
    set_overlay_roster(overlay, alliance, member_ids, config.blocked_members)
    dial_slots = overlay.advance_tick(1).dial_slots
    return [
        entry
        for entry in alliance.members
        if entry.slot != own_slot
        and entry.address
        and entry.id not in config.blocked_members
        and (include_all or entry.slot in dial_slots or entry.id in linked_ids)
    ]


def check_peers(tls: PeerTls, alliance: Alliance, entries: list[RosterEntry]) -> Iterator[Finding]:
    with ThreadPoolExecutor(PROBE_THREAD_COUNT) as executor:
        results = list(executor.map(lambda entry: _check_peer(tls, alliance, entry), entries))
    yield from (finding for finding, _ in results)
    yield _check_clock([offset_s for _, offset_s in results if offset_s is not None])


def _check_peer(
    tls: PeerTls, alliance: Alliance, entry: RosterEntry
) -> tuple[Finding, float | None]:
    """Return the finding and, after a reply, how far the local clock is ahead of the peer's."""
    subject = f"neighbor {entry.id}"
    host, port = tls.get_dial_address(entry.slot)
    try:
        reply, round_trip_s = _send_probe(tls, entry)
    except (OSError, PeerIdentityError, msgspec.DecodeError, UnicodeDecodeError) as error:
        return Finding(FAILURE, subject, f"{host}:{port}: {_explain_error(error)}"), None
    offset_s = time.time() - reply.wall_time_s
    if reply.alliance_id != alliance.alliance_id:
        message = "runs another alliance; compare `meshwell alliance fingerprint` with that member"
        return Finding(FAILURE, subject, message), offset_s
    if reply.link_version != WIRE_VERSION:
        is_newer = reply.link_version > WIRE_VERSION
        release = "a newer release" if is_newer else "an older release"
        lagging_party = "you upgrade" if is_newer else "all have upgraded"
        message = (
            f"runs {release} (wire version {reply.link_version}, yours is {WIRE_VERSION}); the two "
            f"versions form two networks, which train separately until {lagging_party}"
        )
        return Finding(WARNING, subject, message), offset_s
    if reply.alliance_version != alliance.version:
        lagging_party = "you" if reply.alliance_version > alliance.version else "that member"
        message = (
            f"runs alliance version {reply.alliance_version} and you run {alliance.version}; "
            f"{lagging_party} should apply the newer one"
        )
        return Finding(WARNING, subject, message), offset_s
    if reply.fingerprint not in ("", tls.get_fingerprint()):
        message = (
            f"runs another file of alliance version {alliance.version}; build the next version "
            "on one of the two, with the changes of the other, and have all members apply it"
        )
        return Finding(FAILURE, subject, message), offset_s
    message = f"{host}:{port}: mutual TLS in {round_trip_s * 1e3:.0f} ms"
    return Finding(OK, subject, message), offset_s


def _send_probe(tls: PeerTls, entry: RosterEntry) -> tuple[ProbeReply, float]:
    context = tls.create_probe_context(entry.slot)
    start_s = time.monotonic()
    with (
        socket.create_connection(tls.get_dial_address(entry.slot), PROBE_TIMEOUT_S) as connection,
        context.wrap_socket(connection, server_hostname=tls.server_hostname) as tls_connection,
    ):
        tls.identify_peer(tls_connection)
        data = tls_connection.recv(MAX_REPLY_BYTES)  # The reply is one TLS record.
    if not data:
        raise ConnectionResetError
    return msgspec.json.decode(data, type=ProbeReply), time.monotonic() - start_s


def _explain_error(error: Exception) -> str:
    match error:
        case socket.gaierror():
            return "the host name does not resolve; check DNS and the address in its card"
        case ConnectionRefusedError():
            return "connection refused; ask that member whether its learner runs on this port"
        case TimeoutError():
            return f"no answer in {PROBE_TIMEOUT_S:g} s; check the firewalls on both sides"
        case ssl.SSLCertVerificationError() | PeerIdentityError():
            return (
                "its certificate is not the one in your roster; apply the newest alliance "
                "version, and exempt this path from TLS inspection"
            )
        case ssl.SSLError(reason="WRONG_VERSION_NUMBER") | msgspec.DecodeError() | UnicodeError():
            return "the service on this port is not a learner's peer listener; check the address"
        case ssl.SSLError() | ConnectionError():
            return (
                "it refused your certificate; ask that member whether it has applied a version "
                "with your current card, and whether it has blocked or revoked you"
            )
    return f"{error}; check the route to this address"


def _check_clock(offsets_s: list[float]) -> Finding:
    if not offsets_s:
        return Finding(WARNING, "clock", "not checked, because no neighbor answered")
    offset_s = statistics.median(offsets_s)
    direction = "ahead of" if offset_s > 0 else "behind"
    message = f"{abs(offset_s):.1f} s {direction} the median of {len(offsets_s)} neighbors"
    if abs(offset_s) > TOLERANCE_S:
        return Finding(FAILURE, "clock", f"{message}; enable NTP")
    return Finding(OK, "clock", message)
