"""One machine's view of the network: ordered connections that fail as TCP connections do."""

import enum
import heapq
import math
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from meshwell.core import Instant, Learner, RoundOutput
from meshwell.gossip import PeerProtocolError
from meshwell_testbed.faults import LinkFault
from meshwell_testbed.simulation.adversary import FrameRewriter
from meshwell_testbed.simulation.settings import SimulationSettings

DIAL_TIMEOUT_ROUNDS = 25
# The frames that a connection holds while it is blocked or slow, or its receiver is paused.
BUFFERED_FRAME_COUNT = 4


class MessageKind(enum.IntEnum):
    DIAL = enum.auto()
    ACCEPT = enum.auto()
    FRAME = enum.auto()
    RESET = enum.auto()
    PARTIAL_FRAME = enum.auto()  # in each round of a frame's transmission
    REFUSAL = enum.auto()  # of a dial, by a machine on which no learner listens


class Message(msgspec.Struct, array_like=True, order=True, gc=False):
    """The first three fields are unique, and order a machine's input."""

    arrival_tick: int
    source: int
    sequence: int
    target: int
    kind: MessageKind
    connection_id: tuple[int, int]  # The dialer's slot and its dial count.
    frame: bytes


@dataclass(slots=True)
class _Connection:
    id: tuple[int, int]
    start_tick: int
    received_frames: list[bytes] = field(default_factory=list)
    has_partial_frame: bool = False
    # Of the newest messages that a fault delayed.
    arrival_ticks: deque[float] = field(default_factory=lambda: deque(maxlen=BUFFERED_FRAME_COUNT))


class NetworkInterface:
    """Plays the daemon's peer transport and the kernel below it. Faults apply on sending."""

    def __init__(self, slot: int, settings: SimulationSettings, rng: random.Random) -> None:
        self.faults: list[LinkFault] = []
        self.attacker: FrameRewriter | None = None
        self.on_send: Callable[[], None] = lambda: None
        self.dishonest_slots: frozenset[int] = frozenset()  # Only their frames may be refused.
        self.sent_bytes = 0
        self._slot = slot
        self._ticks_per_round = settings.ticks_per_round
        self._tick_interval_s = settings.tick_interval_s
        self._rng = rng
        self._tick = self._sequence = 0
        self._inbox: list[Message] = []
        self._outbox: list[Message] = []
        self._links: dict[int, _Connection] = {}
        self._dials: dict[int, _Connection] = {}

    def enqueue_message(self, message: Message) -> None:
        heapq.heappush(self._inbox, message)

    def start_tick(self, tick: int) -> None:
        self._tick = tick

    def take_sent_messages(self) -> list[Message]:
        messages, self._outbox = self._outbox, []
        return messages

    def handle_messages(self, learner: Learner) -> None:
        """Buffer the frames that have arrived, and report opened and lost links to `learner`."""
        for message in self._take_arrived_messages():
            slot = message.source
            link, dial = self._links.get(slot), self._dials.get(slot)
            if message.kind is MessageKind.DIAL:
                self._accept_dial(learner, slot, _Connection(message.connection_id, self._tick))
            elif link is not None and link.id == message.connection_id:
                if message.kind is MessageKind.RESET:
                    del self._links[slot]
                    learner.close_link(slot)
                elif message.kind is MessageKind.PARTIAL_FRAME:
                    link.has_partial_frame = True
                else:
                    link.received_frames[BUFFERED_FRAME_COUNT - 1 :] = [message.frame]
            elif dial is not None and dial.id == message.connection_id:
                self._finish_dial(learner, slot, message.kind)
            else:
                self._refuse_message(message)
        for slot, dial in list(self._dials.items()):
            if self._has_timed_out(dial):
                self._finish_dial(learner, slot, MessageKind.RESET)

    def discard_messages(self, is_machine_on: bool) -> None:
        """Handle input while no learner runs: a live kernel answers with resets."""
        for message in self._take_arrived_messages():
            if is_machine_on:
                is_dial = message.kind is MessageKind.DIAL
                self._refuse_message(message, MessageKind.REFUSAL if is_dial else MessageKind.RESET)

    def deliver_frames(self, learner: Learner, now: Instant) -> None:
        for slot, link in list(self._links.items()):
            if link.has_partial_frame and not link.received_frames:
                learner.record_partial_frame(slot)
            link.has_partial_frame = False
            try:
                while link.received_frames:
                    learner.receive_frame(slot, link.received_frames.pop(0), now)
            except PeerProtocolError:
                if slot not in self.dishonest_slots:
                    raise
                self._close_link(slot)
                learner.close_link(slot)

    def run_round(self, learner: Learner, now: Instant) -> RoundOutput:
        """Deliver the buffered frames, run the learner's round, and send what it returns."""
        self.deliver_frames(learner, now)
        output = learner.run_round(now)
        for slot in output.close_slots:
            self._close_link(slot)
        frames = output.frames
        if self.attacker is not None:
            frames = self.attacker.rewrite_frames(frames)
        for slot, frame in frames:
            self.on_send()
            self._send_frame(slot, frame)
        for slot in output.dial_slots:
            self._dial_peer(slot)
        return output

    def drop_connections(self, is_machine_on: bool) -> None:
        """Forget the connections of a process that has ended. A live kernel resets them."""
        if is_machine_on:
            for slot, connection in [*self._links.items(), *self._dials.items()]:
                self._send_message(slot, MessageKind.RESET, connection)
        self._links.clear()
        self._dials.clear()

    def _dial_peer(self, slot: int) -> None:
        if slot not in self._dials:
            self._dials[slot] = _Connection((self._slot, self._sequence), self._tick)
            self._send_message(slot, MessageKind.DIAL, self._dials[slot])

    def _send_frame(self, slot: int, frame: bytes) -> None:
        if (link := self._links.get(slot)) is None:
            return
        self.sent_bytes += len(frame)
        for fault in self._get_faults(slot):
            if self._rng.random() < fault.loss_probability:
                return
            if self._rng.random() < fault.duplicate_probability:
                self._send_message(slot, MessageKind.FRAME, link, frame)
        self._send_message(slot, MessageKind.FRAME, link, frame)

    def _close_link(self, slot: int) -> None:
        if (link := self._links.pop(slot, None)) is not None:
            self._send_message(slot, MessageKind.RESET, link)

    def _take_arrived_messages(self) -> list[Message]:
        messages = []
        while self._inbox and self._inbox[0].arrival_tick <= self._tick:
            messages.append(heapq.heappop(self._inbox))
        return messages

    def _refuse_message(self, message: Message, kind: MessageKind = MessageKind.RESET) -> None:
        if message.kind not in (MessageKind.RESET, MessageKind.REFUSAL):
            connection = _Connection(message.connection_id, self._tick)
            self._send_message(message.source, kind, connection)

    def _accept_dial(self, learner: Learner, slot: int, connection: _Connection) -> None:
        if any(fault.is_blocked for fault in self._get_faults(slot)):
            return  # A handshake needs both directions.
        is_open = self._open_link(learner, slot, connection)
        self._send_message(slot, MessageKind.ACCEPT if is_open else MessageKind.RESET, connection)

    def _finish_dial(self, learner: Learner, slot: int, answer: MessageKind) -> None:
        connection = self._dials.pop(slot)
        if not (answer is MessageKind.ACCEPT and self._open_link(learner, slot, connection)):
            self._send_message(slot, MessageKind.RESET, connection)
            if slot not in self._links:
                learner.close_link(slot, is_refused=answer is MessageKind.REFUSAL)

    def _open_link(self, learner: Learner, slot: int, connection: _Connection) -> bool:
        if (current := self._links.get(slot)) is not None:
            # As in the daemon: of two simultaneous dials, both ends keep the lower slot's.
            if current.id[0] < connection.id[0] and not self._has_timed_out(current):
                return False
            self._close_link(slot)
            learner.close_link(slot)
        if not learner.open_link(slot):
            return False
        self._links[slot] = connection
        return True

    def _has_timed_out(self, connection: _Connection) -> bool:
        return self._tick - connection.start_tick >= DIAL_TIMEOUT_ROUNDS * self._ticks_per_round

    def _get_faults(self, target: int) -> list[LinkFault]:
        if not self.faults:
            return []
        return [fault for fault in self.faults if fault.matches_link(self._slot, target)]

    def _send_message(
        self, target: int, kind: MessageKind, connection: _Connection, frame: bytes = b""
    ) -> None:
        self._sequence += 1
        arrival_tick = self._tick + 1
        if (faults := self._get_faults(target)) or connection.arrival_ticks:
            if any(fault.is_reset for fault in faults):
                kind, frame = MessageKind.RESET, b""
            if (delayed_tick := self._delay_message(connection, len(frame), faults)) is None:
                return
            arrival_tick = math.floor(delayed_tick)
            start_tick = math.ceil(
                delayed_tick - self._count_transmission_ticks(len(frame), faults)
            )
            fields = self._slot, self._sequence, target, MessageKind.PARTIAL_FRAME, connection.id
            for tick in range(start_tick, arrival_tick, self._ticks_per_round):
                self._outbox.append(Message(tick, *fields, b""))
        self._outbox.append(
            Message(arrival_tick, self._slot, self._sequence, target, kind, connection.id, frame)
        )

    def _count_transmission_ticks(self, frame_bytes: int, faults: list[LinkFault]) -> float:
        rates = (fault.bits_per_s for fault in faults if fault.bits_per_s is not None)
        return sum(8 * frame_bytes / bits_per_s / self._tick_interval_s for bits_per_s in rates)

    def _delay_message(
        self, connection: _Connection, frame_bytes: int, faults: list[LinkFault]
    ) -> float | None:
        """Return the tick of its arrival, in order, or None if it is lost or finds no room."""
        ticks, arrival_tick = connection.arrival_ticks, self._tick + 1.0
        arrival_tick += sum(fault.delay_s for fault in faults) / self._tick_interval_s
        if frame_bytes and len(ticks) == BUFFERED_FRAME_COUNT and ticks[0] > arrival_tick:
            return None
        arrival_tick = max([arrival_tick, *ticks])
        arrival_tick += self._count_transmission_ticks(frame_bytes, faults)
        for fault in faults:
            if fault.is_blocked:  # Retransmissions deliver frames after the end.
                if fault.end_round is None or not frame_bytes:
                    return None
                arrival_tick = max(arrival_tick, fault.end_round * self._ticks_per_round)
        ticks.append(arrival_tick)
        return arrival_tick
