"""The learner's peer links: accepting, dialing, and the exchange of frames once per round."""

import asyncio
import contextlib
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from meshwell.config import Alliance, PeerIdentityError, PeerTls
from meshwell.core import Instant, Learner
from meshwell.errors import MeshwellError
from meshwell.gossip import PeerProtocolError
from meshwell.gossip.link import MAX_TRANSFER_FRAMES
from meshwell.gossip.update_exchange import UPDATE_FRAME_PREFIX, UpdateExchange
from meshwell.node.counters import TransportCounters
from meshwell.node.event_log import EventLog
from meshwell.node.frame_stream import StreamState, read_streams, write_streams
from meshwell.node.handshake import Authenticator, PeerConnection, WireVersionError
from meshwell.node.rate_limit import TokenBucket
from meshwell.node.sockets import (
    are_sockets_connected,
    connect_socket,
    limit_duration,
    wait_until_readable,
)
from meshwell.node.summary_exchange import SummaryExchange
from meshwell.privacy.ledger_summary import LedgerSummary

HANDSHAKE_TIMEOUT_S = 5.0
MAX_INBOUND_HANDSHAKE_COUNT = 128
ACCEPTS_PER_S = 100
ACCEPT_BURST_COUNT = 32
VIOLATION_BAN_S = 10.0
# A learner that has this many links delays each dial at random, so that a failure of many members
# causes no burst of handshakes. The delay leaves a dial two rounds of the overlay's grace period.
DIAL_DELAY_LINK_COUNT, MAX_DIAL_DELAY_ROUNDS = 3, 3
RESOLVER_THREAD_COUNT = 16
# The dialer replaces a connection, and with it the keys, after half to nearly all of this time.
# Otherwise the acceptor closes it.
MAX_KEY_AGE_S = 3_600.0
# An honest peer sends one frame per round. A stalled connection delivers its backlog at once.
MAX_FRAMES_PER_ROUND, FRAME_BURST_COUNT = 3, 48
# Seconds until the next dial of our own advertised address, by what answered the last one.
OWN_DIAL_INTERVALS_S = {"this_process": 60.0, "another_process": 0.5, "nothing": 5.0}
OWN_ACCEPT_DELAY_S = 0.05  # in which this process accepts such a dial, if it leads here


class PeerNetwork:
    def __init__(
        self,
        learner: Learner,
        member_id: str,
        alliance: Alliance,
        tls: PeerTls,
        counters: TransportCounters,
        log: EventLog,
        updates: UpdateExchange,
    ) -> None:
        self._learner, self._updates = learner, updates
        self._own_slot = alliance.get_member(member_id).slot
        self._round_interval_s = alliance.schedule.round_interval_s
        self._summaries = SummaryExchange(tls.claim_keys.listed, learner.receive_summary)
        self._authenticator = Authenticator(
            tls, alliance, counters, self._handle_overlap, self._summaries
        )
        self._counters = counters
        self._log = log
        self._connections: dict[int, PeerConnection] = {}
        self._streams: dict[int, StreamState] = {}  # of `_connections`
        self._frame_buckets: dict[int, TokenBucket] = {}  # which outlive their connections
        self._delayed_frame_counts: dict[int, int] = {}  # one per round that a large frame took
        self._partial_frame_slots: set[int] = set()
        self._rekey_timers: dict[int, asyncio.TimerHandle] = {}
        self._dials: dict[int, asyncio.Task[None]] = {}
        self._inbound_handshakes: dict[asyncio.Task[None], socket.socket] = {}  # Oldest first.
        self._ban_end_times_s: dict[int, float] = {}
        self._resolver = ThreadPoolExecutor(RESOLVER_THREAD_COUNT, "resolver")

    def apply_roster(self, alliance: Alliance, tls: PeerTls) -> None:
        """Close the links of members that were removed or blocked, or whose key was revoked."""
        self._authenticator.alliance, self._authenticator.tls = alliance, tls
        self._authenticator.detector.keys = tls.claim_keys
        self._summaries.keys = tls.claim_keys.listed
        for slot, connection in list(self._connections.items()):
            try:
                tls.identify_peer(connection.stream.tls)
            except PeerIdentityError as error:
                self._drop_link(slot, error)

    def deliver_frames(self, now: Instant, is_repeated: bool = False) -> None:
        """`is_repeated` is for each further call before one round."""
        learner = self._learner
        frames, errors = read_streams(self._streams, learner.max_frame_bytes, self._counters)
        if self._partial_frame_slots:
            for slot in () if is_repeated else self._partial_frame_slots:
                count = self._delayed_frame_counts[slot] + 1
                self._delayed_frame_counts[slot] = min(count, MAX_TRANSFER_FRAMES)
            self._partial_frame_slots.difference_update(frames)
        for slot, link_frames in frames.items():
            try:
                if not link_frames:
                    self._partial_frame_slots.add(slot)
                    learner.record_partial_frame(slot)
                is_extra = is_repeated
                for frame in link_frames:
                    if is_extra:
                        self._count_extra_frame(slot)
                    is_extra = True
                    if frame[:1] == UPDATE_FRAME_PREFIX:
                        self._updates.receive_frame(slot, frame)
                        continue
                    learner.receive_frame(slot, self._summaries.remove_summary(slot, frame), now)
            except PeerProtocolError as error:
                self._drop_link(slot, error)
        while errors:
            self._drop_link(*errors.popitem())

    def append_summary(self, frames: list[tuple[int, bytes]], summary: LedgerSummary) -> None:
        self._summaries.append_summary(frames, summary, self._learner.max_frame_bytes)

    def send_frames(self, frames: list[tuple[int, bytes]]) -> None:
        if self._updates.is_active:
            frames = self._updates.create_frames() + frames  # The peer needs our fields first.
        errors = write_streams(self._streams, frames, self._counters)
        while errors:
            self._drop_link(*errors.popitem())
        self._drop_superseded_links()

    def start_dial(self, slot: int) -> None:
        if slot not in self._dials and not self._learner.has_left_network:
            dial = self._dial_peer(slot, self._connections.get(slot))
            self._dials[slot] = asyncio.create_task(dial)

    def close_link(self, slot: int) -> None:
        """Close a link at the learner's request."""
        if slot in self._connections:
            reason = "the link timed out or is no longer needed"
            self._log_closed_link(self._close_connection(slot), reason)

    def close_all_links(self) -> None:
        for task in (*self._dials.values(), *self._inbound_handshakes):
            task.cancel()
        for slot in list(self._connections):
            self._close_connection(slot)
        self._resolver.shutdown(wait=False, cancel_futures=True)

    async def accept_connections(self, listener: socket.socket | None) -> None:
        if listener is None:  # The member is outbound-only.
            return
        self._dials[self._own_slot] = asyncio.create_task(self._dial_own_address())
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
                next(iter(self._inbound_handshakes)).cancel()
            task = asyncio.create_task(self._admit_peer(connection, address[0]))
            self._inbound_handshakes[task] = connection
            task.add_done_callback(self._inbound_handshakes.pop)

    async def _admit_peer(self, peer_socket: socket.socket, host: str) -> None:
        with contextlib.ExitStack() as cleanup:
            cleanup.enter_context(peer_socket)
            try:
                async with limit_duration("handshake", HANDSHAKE_TIMEOUT_S):
                    connection = await self._authenticator.authenticate_inbound(peer_socket)
                if connection is None or self._learner.has_left_network:
                    return
                if connection.peer.slot != self._own_slot:
                    if not self._open_link(connection):
                        return
                    cleanup.pop_all()
                self._authenticator.send_hello(connection.stream)
            except (OSError, MeshwellError) as error:
                if isinstance(error, WireVersionError):
                    self._learner.record_other_release()
                self._counters.rejected_connection_count += 1
                reason = str(error)
                self._log.write_event("warning", "connection_rejected", host=host, reason=reason)

    async def _dial_peer(self, slot: int, replaced: PeerConnection | None) -> None:
        authenticator, is_refused = self._authenticator, False
        with contextlib.ExitStack() as cleanup:
            try:
                if len(self._connections) >= DIAL_DELAY_LINK_COUNT:
                    max_delay_s = MAX_DIAL_DELAY_ROUNDS * self._round_interval_s
                    # The lower slot uses the first half, so that few links are dialed twice.
                    fraction = (random.random() + (slot < self._own_slot)) / 2
                    await asyncio.sleep(fraction * max_delay_s)
                if self._connections.get(slot, replaced) is not replaced:  # The peer dialed first.
                    return
                self._check_ban(slot)
                address = authenticator.tls.get_dial_address(slot)
                peer_socket = cleanup.enter_context(await connect_socket(*address, self._resolver))
                async with limit_duration("handshake", HANDSHAKE_TIMEOUT_S):
                    connection = await authenticator.authenticate_outbound(peer_socket, slot)
                if self._open_link(connection):
                    cleanup.pop_all()
            except (OSError, UnicodeError, MeshwellError) as error:
                is_refused = isinstance(error, ConnectionRefusedError)
                if slot not in self._connections:
                    self._log.write_event("info", "dial_failed", slot=slot, reason=str(error))
            finally:
                del self._dials[slot]
                if slot not in self._connections:
                    self._learner.close_link(slot, is_refused)
                elif self._connections[slot] is replaced:
                    self._drop_link(slot, TimeoutError("the keys expired and the redial failed"))

    async def _dial_own_address(self) -> None:
        while not self._learner.is_superseded:
            responder = "nothing"
            with contextlib.suppress(OSError, UnicodeError, MeshwellError):
                address = self._authenticator.tls.get_dial_address(self._own_slot)
                with await connect_socket(*address, self._resolver) as peer_socket:
                    responder = await self._identify_responder(peer_socket)
            await asyncio.sleep(OWN_DIAL_INTERVALS_S[responder])

    async def _identify_responder(self, peer_socket: socket.socket) -> str:
        """Exchange hellos with the copy of this member to which its advertised address leads.

        If this process holds both ends of the TCP connection, the answer needs no handshake.
        """
        await asyncio.sleep(OWN_ACCEPT_DELAY_S)
        for task, accepted_socket in self._inbound_handshakes.items():
            if are_sockets_connected(peer_socket, accepted_socket):
                task.cancel()
                return "this_process"
        async with limit_duration("handshake", HANDSHAKE_TIMEOUT_S):
            connection = await self._authenticator.authenticate_outbound(
                peer_socket, self._own_slot
            )
        return "another_process" if connection.has_foreign_claim else "this_process"

    def _count_extra_frame(self, slot: int) -> None:
        if self._delayed_frame_counts[slot]:
            self._delayed_frame_counts[slot] -= 1
        elif not self._frame_buckets[slot].take_token():
            raise PeerProtocolError(f"over {MAX_FRAMES_PER_ROUND} frames per round")

    def _handle_overlap(self, must_stop: bool, other_start_time_s: float) -> None:
        stopping_copy = "this" if must_stop else "other"
        self._log.write_event("error", "duplicate_detected", stopping_copy=stopping_copy)
        if must_stop and not self._learner.is_superseded:
            self._learner.record_overlap(other_start_time_s)
            self._authenticator.detector.is_superseded = True
            self._drop_superseded_links()

    def _drop_superseded_links(self) -> None:
        if self._learner.has_left_network:
            for slot in list(self._connections):
                self._drop_link(slot, ConnectionError("another copy of this member is running"))

    def _open_link(self, connection: PeerConnection) -> bool:
        slot = connection.peer.slot
        self._check_ban(slot)
        current = self._connections.get(slot)
        if current is not None and self._has_precedence(current, connection):
            return False
        if self._learner.has_left_network or not self._learner.open_link(slot):
            return False
        if current is not None:
            self._close_connection(slot)
        self._connections[slot], self._streams[slot] = connection, connection.stream.state
        # The first frame of a round needs no token.
        frames_per_s = (MAX_FRAMES_PER_ROUND - 1) / self._round_interval_s
        self._frame_buckets.setdefault(slot, TokenBucket(frames_per_s, FRAME_BURST_COUNT))
        self._delayed_frame_counts[slot] = 0
        self._updates.open_link(slot)
        loop = asyncio.get_running_loop()
        if connection.stream.tls.server_side:
            error = TimeoutError(f"the dialer did not replace the keys within {MAX_KEY_AGE_S:g} s")
            self._rekey_timers[slot] = loop.call_later(MAX_KEY_AGE_S, self._drop_link, slot, error)
        else:
            delay_s = random.uniform(0.5, 0.95) * MAX_KEY_AGE_S
            self._rekey_timers[slot] = loop.call_later(delay_s, self.start_dial, slot)
        self._log.write_event("info", "link_opened", peer=connection.peer.id)
        return True

    def _has_precedence(self, current: PeerConnection, candidate: PeerConnection) -> bool:
        """Of two simultaneous dials, both ends keep the one from the lower slot.

        Otherwise the new connection wins: its dialer has lost the old one, or changes the keys.
        """
        is_inbound = current.stream.tls.server_side
        return (
            is_inbound != candidate.stream.tls.server_side
            and is_inbound == (current.peer.slot < self._own_slot)
            and time.monotonic() - current.open_time_s < HANDSHAKE_TIMEOUT_S
        )

    def _check_ban(self, slot: int) -> None:
        if time.monotonic() < self._ban_end_times_s.get(slot, 0.0):
            raise PeerProtocolError(
                f"slot {slot} is refused for {VIOLATION_BAN_S:g} s after a protocol violation"
            )

    def _close_connection(self, slot: int) -> PeerConnection:
        connection = self._connections.pop(slot)
        connection.stream.socket.close()
        del self._streams[slot], self._delayed_frame_counts[slot]
        self._partial_frame_slots.discard(slot)
        self._updates.close_link(slot)
        if timer := self._rekey_timers.pop(slot, None):
            timer.cancel()
        return connection

    def _drop_link(self, slot: int, error: Exception) -> None:
        connection, reason = self._close_connection(slot), str(error)
        self._learner.close_link(slot)
        if isinstance(error, PeerProtocolError):
            self._counters.dropped_link_count += 1
            self._ban_end_times_s[slot] = time.monotonic() + VIOLATION_BAN_S
            self._log.write_event("warning", "link_dropped", peer=connection.peer.id, reason=reason)
        else:
            self._log_closed_link(connection, reason)

    def _log_closed_link(self, connection: PeerConnection, reason: str) -> None:
        if connection.stream.buffered_bytes:
            reason += f"; a frame was incomplete after {connection.stream.buffered_bytes} bytes"
        self._log.write_event("info", "link_closed", peer=connection.peer.id, reason=reason)
