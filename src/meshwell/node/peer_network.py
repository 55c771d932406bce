"""The learner's peer links: accepting, dialing, and the exchange of frames once per round."""

import asyncio
import contextlib
import random
import socket
import time

from meshwell.config import Alliance, PeerIdentityError, PeerTls
from meshwell.core import Instant, Learner
from meshwell.errors import MeshwellError
from meshwell.gossip import PeerProtocolError
from meshwell.node.counters import TransportCounters
from meshwell.node.event_log import EventLog
from meshwell.node.frame_stream import FrameStream
from meshwell.node.handshake import authenticate_inbound, authenticate_outbound, encode_hello
from meshwell.node.link import FREE_FRAMES_PER_READ, Link
from meshwell.node.rate_limit import TokenBucket
from meshwell.node.sender import FrameSender
from meshwell.node.sockets import connect_socket, wait_until_readable

HANDSHAKE_TIMEOUT_S = 5.0
MAX_INBOUND_HANDSHAKE_COUNT = 128
ACCEPTS_PER_S = 100  # A handshake costs 1 to 2 ms of CPU.
ACCEPT_BURST_COUNT = 32
VIOLATION_BAN_S = 10.0
# A learner that has this many links delays each dial at random, so that a failure of many members
# causes no burst of handshakes. The delay leaves a dial two rounds of the overlay's grace period.
DIAL_DELAY_LINK_COUNT, MAX_DIAL_DELAY_ROUNDS = 3, 3


class PeerNetwork:
    def __init__(
        self,
        learner: Learner,
        member_id: str,
        alliance: Alliance,
        tls: PeerTls,
        counters: TransportCounters,
        log: EventLog,
    ) -> None:
        self._learner = learner
        self._own_slot = alliance.get_member(member_id).slot
        self._alliance = alliance
        self._tls = tls
        self._counters = counters
        self._log = log
        self._links: dict[int, Link] = {}
        self._dials: dict[int, asyncio.Task[None]] = {}
        self._inbound_handshakes: list[asyncio.Task[None]] = []  # Oldest first.
        self._ban_end_times_s: dict[int, float] = {}
        self.sender = FrameSender(
            alliance.schedule.round_interval_s, counters, self._send_remainders
        )

    def apply_roster(self, alliance: Alliance, tls: PeerTls) -> None:
        """Close the links of members that were removed or blocked, or whose key was revoked."""
        self._alliance, self._tls = alliance, tls
        for slot, link in list(self._links.items()):
            try:
                tls.identify_peer(link.stream.tls)
            except PeerIdentityError as error:
                self._drop_link(slot, error)

    def deliver_frames(self, now: Instant) -> None:
        learner = self._learner
        for slot, link in self._links.copy().items():
            try:
                frames = link.stream.read_frames(learner.max_frame_bytes)
                if len(frames) > FREE_FRAMES_PER_READ:
                    link.charge_backlog(len(frames))
                for frame in frames:
                    learner.receive_frame(slot, frame, now)
            except (OSError, PeerProtocolError) as error:
                self._drop_link(slot, error)

    def send_frames(self, frames: list[tuple[int, bytes]]) -> None:
        """Encrypt and schedule a round's frames, once `sender.complete_sends` has returned True."""
        messages = []
        for slot, frame in frames:
            if (link := self._links.get(slot)) is None:
                continue
            if link.is_waiting_for_writable:
                link.defer_frame(frame)
                continue
            try:
                messages.append((link.stream.descriptor, link.stream.encrypt_frame(frame)))
            except OSError as error:
                self._drop_link(slot, error)
        self.sender.start_sends(messages)

    def start_dial(self, slot: int) -> None:
        if slot not in self._dials:
            self._dials[slot] = asyncio.create_task(self._dial_peer(slot))

    def close_link(self, slot: int) -> None:
        """Close a link at the learner's request."""
        if (link := self._links.pop(slot, None)) is not None:
            link.close()
            self._log_closed_link(link, "the link timed out or is no longer needed")

    def close_all_links(self) -> None:
        """Shut down. Frames that are still scheduled are discarded."""
        for task in (*self._dials.values(), *self._inbound_handshakes):
            task.cancel()
        while self._links:
            self._links.popitem()[1].close()
        self.sender.stop_thread()

    async def accept_connections(self, listener: socket.socket) -> None:
        bucket = TokenBucket(ACCEPTS_PER_S, ACCEPT_BURST_COUNT)
        while True:
            await wait_until_readable(listener)
            if not bucket.take_token():
                await asyncio.sleep(1 / ACCEPTS_PER_S)
                continue
            try:
                connection, address = listener.accept()
            except OSError as error:
                self._log.write_event("warning", "accept_failed", reason=str(error))
                continue
            if len(self._inbound_handshakes) >= MAX_INBOUND_HANDSHAKE_COUNT:
                self._inbound_handshakes[0].cancel()
            task = asyncio.create_task(self._admit_peer(connection, address[0]))
            self._inbound_handshakes.append(task)
            task.add_done_callback(self._inbound_handshakes.remove)

    async def _admit_peer(self, connection: socket.socket, host: str) -> None:
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(connection)
            try:
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    stream = await authenticate_inbound(
                        connection, self._tls, self._alliance, self._counters
                    )
                if stream is not None and (link := self._open_link(stream)):
                    cleanup.pop_all()
                    self._send_hello(link)
            except (OSError, MeshwellError) as error:
                self._counters.rejected_connection_count += 1
                reason = _describe_failure(error)
                self._log.write_event("warning", "connection_rejected", host=host, reason=reason)

    async def _dial_peer(self, slot: int) -> None:
        with contextlib.ExitStack() as cleanup:
            try:
                if len(self._links) >= DIAL_DELAY_LINK_COUNT:
                    max_delay_s = MAX_DIAL_DELAY_ROUNDS * self._alliance.schedule.round_interval_s
                    await asyncio.sleep(random.uniform(0, max_delay_s))
                if slot in self._links:  # The peer dialed first.
                    return
                self._check_ban(slot)
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    connection = await connect_socket(*self._tls.get_dial_address(slot))
                    cleanup.enter_context(connection)
                    stream = await authenticate_outbound(
                        connection, slot, self._tls, self._alliance, self._counters
                    )
                if self._open_link(stream):
                    cleanup.pop_all()
            except (OSError, UnicodeError, MeshwellError) as error:
                if slot not in self._links:
                    reason = _describe_failure(error)
                    self._log.write_event("info", "dial_failed", slot=slot, reason=reason)
            finally:
                del self._dials[slot]
                if slot not in self._links:
                    self._learner.close_link(slot)

    def _open_link(self, stream: FrameStream) -> Link | None:
        peer = self._tls.identify_peer(stream.tls)  # The roster may change during a handshake.
        self._check_ban(peer.slot)
        current = self._links.get(peer.slot)
        if current is not None and self._has_precedence(current, stream):
            return None
        if not self._learner.open_link(peer.slot):
            return None
        if current is not None:
            current.close()
        round_interval_s = self._alliance.schedule.round_interval_s
        link = Link(stream, peer, round_interval_s, self._counters, self.sender)
        self._links[peer.slot] = link
        self._log.write_event("info", "link_opened", peer=peer.id)
        return link

    def _send_hello(self, link: Link) -> None:
        try:
            link.send_remainder(link.stream.encrypt_frame(encode_hello(self._alliance)))
        except OSError as error:
            self._drop_link(link.peer.slot, error)

    def _send_remainders(self, data_by_descriptor: dict[int, bytes]) -> None:
        for slot, link in list(self._links.items()):
            if data := data_by_descriptor.get(link.stream.descriptor):
                try:
                    link.send_remainder(data)
                except OSError as error:
                    self._drop_link(slot, error)

    def _has_precedence(self, current: Link, candidate: FrameStream) -> bool:
        """Of two simultaneous dials, both ends keep the one from the lower slot.

        Otherwise the new connection wins: a peer dials again only if it has lost the old one.
        """
        is_inbound = current.stream.tls.server_side
        return (
            is_inbound != candidate.tls.server_side
            and is_inbound == (current.peer.slot < self._own_slot)
            and time.monotonic() - current.open_time_s < HANDSHAKE_TIMEOUT_S
        )

    def _check_ban(self, slot: int) -> None:
        if time.monotonic() < self._ban_end_times_s.get(slot, 0.0):
            raise PeerProtocolError(
                f"slot {slot} is refused for {VIOLATION_BAN_S:g} s after a protocol violation"
            )

    def _drop_link(self, slot: int, error: Exception) -> None:
        link = self._links.pop(slot)
        link.close()
        self._learner.close_link(slot)
        reason = _describe_failure(error)
        if isinstance(error, PeerProtocolError):
            self._counters.dropped_link_count += 1
            self._ban_end_times_s[slot] = time.monotonic() + VIOLATION_BAN_S
            self._log.write_event("warning", "link_dropped", peer=link.peer.id, reason=reason)
        else:
            self._log_closed_link(link, reason)

    def _log_closed_link(self, link: Link, reason: str) -> None:
        if link.stream.buffered_bytes:
            reason += f"; a frame was incomplete after {link.stream.buffered_bytes} bytes"
        self._log.write_event("info", "link_closed", peer=link.peer.id, reason=reason)


def _describe_failure(error: Exception) -> str:
    return str(error) or f"no handshake within {HANDSHAKE_TIMEOUT_S:g} s"
