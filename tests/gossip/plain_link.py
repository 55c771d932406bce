"""The plain twin of `_link.c`. It also pins the byte layout of wire version 1."""

import math
import struct
from collections import deque

from meshwell.gossip import Frame, PeerProtocolError, Release

FRAME_HEADER, RELEASE_HEADER = struct.Struct("<B??BQQd56s56s"), struct.Struct("<QqH")
SILENCE_TIMEOUT_TICKS = 15
MAX_UNACKNOWLEDGED_FRAMES = 25
MAX_UNACKNOWLEDGED_RELEASES = 4
MAX_RELEASE_AGE_TICKS = 3
MAX_FRAMES_PER_TICK = 64


def encode_frame(frame):
    return FRAME_HEADER.pack(1, *frame[:-1]) + frame.release


def decode_frame(data):
    if len(data) < FRAME_HEADER.size or data[0] != 1:
        raise PeerProtocolError("invalid frame header")
    frame = Frame(*FRAME_HEADER.unpack_from(data)[1:], data[FRAME_HEADER.size :])
    if not math.isfinite(frame.wall_s):
        raise PeerProtocolError("invalid wall_s")
    return frame


def encode_release(release):
    header = RELEASE_HEADER.pack(release.round, release.schedule_round, len(release.ages))
    return header + release.ages + release.payload


def decode_release(data, payload_bytes):
    if len(data) < RELEASE_HEADER.size:
        raise PeerProtocolError("invalid release header")
    round_number, schedule_round, slot_count = RELEASE_HEADER.unpack_from(data)
    offset = RELEASE_HEADER.size + slot_count
    if len(data) != offset + payload_bytes:
        raise PeerProtocolError("invalid release size")
    return Release(round_number, schedule_round, data[RELEASE_HEADER.size : offset], data[offset:])


class PlainLink:
    def __init__(self, tick, echo, payload_bytes):
        self.is_selected = self.is_recipient = False
        self.last_frame = Frame(False, False, 0, 0, 0, 0.0, bytes(56), bytes(56), b"")
        self.wall_offset_s = 0.0
        self._echo, self._payload_bytes = echo, payload_bytes
        self._sent_sequence = self._acknowledged_sequence = self._frame_count_in_tick = 0
        self._last_heard_tick = tick
        self._sent_release_sequences = []
        self._releases = deque(maxlen=2)  # with the tick of arrival

    @property
    def delay_rounds(self):
        return max(0, self._sent_sequence - self._acknowledged_sequence - 1) / 2

    @property
    def schedule_round(self):
        return self._releases[-1][1].schedule_round if self._releases else None

    def has_timed_out(self, tick):
        return (
            tick - self._last_heard_tick > SILENCE_TIMEOUT_TICKS
            or self._sent_sequence - self._acknowledged_sequence > MAX_UNACKNOWLEDGED_FRAMES
        )

    def accept_frame(self, data, tick, monotonic_s):
        frame, previous = decode_frame(data), self.last_frame
        is_same_tick = tick == self._last_heard_tick
        self._frame_count_in_tick = self._frame_count_in_tick + 1 if is_same_tick else 1
        self._last_heard_tick = tick
        if self._frame_count_in_tick > MAX_FRAMES_PER_TICK:
            raise PeerProtocolError("too many frames")
        if frame.acknowledged_sequence > self._sent_sequence:
            raise PeerProtocolError("false acknowledgement")
        if frame.sequence <= previous.sequence:
            return 0
        if frame.release:
            self._releases.append((tick, decode_release(frame.release, self._payload_bytes)))
        self.last_frame, self.wall_offset_s = frame, frame.wall_s - monotonic_s
        self._acknowledged_sequence = max(self._acknowledged_sequence, frame.acknowledged_sequence)
        return (
            (previous.sequence == 0 or frame[:2] != previous[:2])
            + 2 * (frame.evidence != previous.evidence)
            + 4 * (frame.echo != previous.echo)
        )

    def select_release(self, tick, schedule_round, ages):
        for arrival_tick, release in reversed(self._releases):
            age_ticks = tick - arrival_tick
            is_early = age_ticks == 1 and release.schedule_round == schedule_round
            if not is_early and age_ticks <= MAX_RELEASE_AGE_TICKS:
                ages[: len(release.ages)] = bytes(map(min, ages, release.ages))
                return release.payload
        return None

    def create_frame(self, release, is_contributor, degree, wall_s, evidence):
        self._sent_sequence += 1
        open_count = sum(
            item > self._acknowledged_sequence for item in self._sent_release_sequences
        )
        if release and self.is_recipient and open_count < MAX_UNACKNOWLEDGED_RELEASES:
            self._sent_release_sequences.append(self._sent_sequence)
        else:
            release = b""
        roles = is_contributor, self.is_selected, degree
        sequences = self._sent_sequence, self.last_frame.sequence
        return encode_frame(Frame(*roles, *sequences, wall_s, evidence, self._echo, release))
