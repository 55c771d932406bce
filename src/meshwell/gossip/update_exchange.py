"""Transfers signed alliance updates over the open links. It neither reads nor verifies them.

Each end announces its version when a link opens and when its updates change. The end that is
behind pulls one batch, chunk by chunk, from each peer that is ahead, so no peer can delay another.
An end that lacks the updates of versions that it already has asks each peer once for those too.
"""

import enum
import struct
from collections.abc import Callable
from dataclasses import dataclass, field

from meshwell.gossip.wire import PeerProtocolError

UPDATE_FRAME_PREFIX = b"\xff"  # Any other frame starts with the wire version.
MAX_BATCH_BYTES, CHUNK_BYTES = 1 << 20, 8_192
RETRY_DELAY_ROUNDS = 50  # after a batch that did not raise the version
MAX_VERSION = 2**32 - 1
_RANGE = struct.Struct("<II")  # in a request for earlier updates: their base and last version
_HEADER = struct.Struct("<cBI")  # the prefix, the kind and the sender's version


class _Kind(enum.IntEnum):
    ANNOUNCEMENT, REQUEST, CHUNK, LAST_CHUNK = range(4)


@dataclass
class _Transfer:
    peer_version: int = 0
    requested_version: int = 0  # ours when the download started, or 0 for earlier updates
    download: bytearray | None = None  # None unless a chunk was requested
    upload: memoryview = field(default_factory=lambda: memoryview(b""))


class UpdateExchange:
    """Call `create_frames` in each round in which `is_active` is set.

    `load_batch(base_version, last_version, on_done)` passes the updates between them to `on_done`.
    `apply_batch(slot, batch, on_done)` calls `announce_version`, if it can, and then `on_done`.
    Each slot has at most one call of each in progress.
    Announcements also carry `field_digests`, which the peer passes to its `set_peer_fields`.
    """

    def __init__(
        self,
        load_batch: Callable[[int, int, Callable[[bytes], None]], None],
        apply_batch: Callable[[int, bytes, Callable[[], None]], None],
        field_digests: bytes = b"",
        set_peer_fields: Callable[[int, bytes], None] = lambda slot, field_digests: None,
    ) -> None:
        self._field_digests, self._set_peer_fields = field_digests, set_peer_fields
        self._load_batch, self._apply_batch = load_batch, apply_batch
        self.version = 0  # while the alliance has no approvers
        self.is_active = False
        self._transfers: dict[int, _Transfer] = {}
        self._outbox: dict[tuple[int, _Kind], bytes] = {}
        # These outlive a link, so that a redial does not reset a limit.
        self._loading_slots: set[int] = set()
        self._applying_slots: set[int] = set()
        self._retry_round_counts: dict[int, int] = {}
        self._missing_versions = range(0)
        self._queried_slots: set[int] = set()  # for `_missing_versions`

    def announce_version(self, version: int, missing_versions: range = range(0)) -> None:
        """`missing_versions` are at most `version`, and `load_batch` lacks their updates."""
        if has_other_updates := missing_versions != self._missing_versions:
            self._missing_versions, self.is_active = missing_versions, True
            self._queried_slots.clear()
        if version > self.version or has_other_updates:
            self.version = max(version, self.version)
            for slot in self._transfers:
                self._queue_frame(slot, _Kind.ANNOUNCEMENT, self._field_digests)

    def open_link(self, slot: int) -> None:
        self._transfers[slot] = _Transfer()
        self._set_peer_fields(slot, b"")
        if self.version or self._field_digests:
            self._queue_frame(slot, _Kind.ANNOUNCEMENT, self._field_digests)

    def close_link(self, slot: int) -> None:
        if (transfer := self._transfers.pop(slot, None)) and transfer.download is not None:
            self._queried_slots.discard(slot)
        self._outbox = {key: data for key, data in self._outbox.items() if key[0] != slot}

    def receive_frame(self, slot: int, frame: bytes) -> None:
        """Raises PeerProtocolError."""
        if not _HEADER.size <= len(frame) <= _HEADER.size + CHUNK_BYTES:
            raise PeerProtocolError(f"update frame has {len(frame)} bytes")
        transfer, (_, kind, version) = self._transfers[slot], _HEADER.unpack_from(frame)
        if kind == _Kind.ANNOUNCEMENT and version == transfer.peer_version:  # It has gained some.
            self._queried_slots.discard(slot)
        transfer.peer_version, self.is_active = version, True
        if kind == _Kind.REQUEST:
            self._answer_request(slot, transfer, frame[_HEADER.size :])
        elif kind in (_Kind.CHUNK, _Kind.LAST_CHUNK) and transfer.download is not None:
            transfer.download += frame[_HEADER.size :]
            if len(transfer.download) > MAX_BATCH_BYTES:
                raise PeerProtocolError(f"update batch exceeds {MAX_BATCH_BYTES} bytes")
            if kind == _Kind.CHUNK:
                self._queue_frame(slot, _Kind.REQUEST)
            else:
                batch, transfer.download = bytes(transfer.download), None
                self._start_application(slot, batch, transfer.requested_version)
        elif kind == _Kind.ANNOUNCEMENT:
            self._set_peer_fields(slot, frame[_HEADER.size :])
        else:
            raise PeerProtocolError(f"update frame of kind {kind} was not requested")

    def create_frames(self) -> list[tuple[int, bytes]]:
        """Return at most one frame per link."""
        counts = self._retry_round_counts
        counts = self._retry_round_counts = {slot: n - 1 for slot, n in counts.items() if n > 1}
        missing, queried_slots = self._missing_versions, self._queried_slots
        for slot, transfer in self._transfers.items():
            is_idle = transfer.download is None and slot not in self._applying_slots
            if not is_idle or slot in counts:
                continue
            if 0 < self.version < transfer.peer_version:
                transfer.download, transfer.requested_version = bytearray(), self.version
                self._queue_frame(slot, _Kind.REQUEST)
            elif missing and missing[-1] <= transfer.peer_version and slot not in queried_slots:
                queried_slots.add(slot)
                transfer.download, transfer.requested_version = bytearray(), 0
                self._queue_frame(slot, _Kind.REQUEST, _RANGE.pack(missing[0] - 1, missing[-1]))
        frames: dict[int, bytes] = {}
        for slot, kind in list(self._outbox):
            if slot not in frames:
                header = _HEADER.pack(UPDATE_FRAME_PREFIX, kind, self.version)
                frames[slot] = header + self._outbox.pop((slot, kind))
        self.is_active = bool(self._outbox or counts)
        return list(frames.items())

    def _queue_frame(self, slot: int, kind: _Kind, data: bytes = b"") -> None:
        self._outbox[slot, kind], self.is_active = data, True

    def _answer_request(self, slot: int, transfer: _Transfer, data: bytes) -> None:
        def start_upload(batch: bytes) -> None:
            self._loading_slots.remove(slot)
            if self._transfers.get(slot) is transfer:
                self._send_chunk(slot, transfer, memoryview(batch))

        if (slot, _Kind.CHUNK) in self._outbox or (slot, _Kind.LAST_CHUNK) in self._outbox:
            raise PeerProtocolError("update request precedes the answer to the previous one")
        if transfer.upload or slot in self._loading_slots:  # An empty batch causes a retry.
            self._send_chunk(slot, transfer, transfer.upload)
        else:
            self._loading_slots.add(slot)
            limits = _RANGE.unpack(data) if len(data) == _RANGE.size else None
            base_version, last_version = limits or (transfer.peer_version, MAX_VERSION)
            self._load_batch(base_version, last_version, start_upload)

    def _send_chunk(self, slot: int, transfer: _Transfer, data: memoryview) -> None:
        transfer.upload = data[CHUNK_BYTES:] or memoryview(b"")  # which frees the batch
        kind = _Kind.CHUNK if transfer.upload else _Kind.LAST_CHUNK
        self._queue_frame(slot, kind, bytes(data[:CHUNK_BYTES]))

    def _start_application(self, slot: int, batch: bytes, requested_version: int) -> None:
        def finish_application() -> None:
            self._applying_slots.remove(slot)
            if self.version == requested_version or (batch and not requested_version):
                self._retry_round_counts[slot] = RETRY_DELAY_ROUNDS
            self.is_active = True

        self._applying_slots.add(slot)
        self._apply_batch(slot, batch, finish_application)
