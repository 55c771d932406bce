"""An authenticated connection to one member, with its limits."""

import asyncio
import contextlib
import time

from meshwell.config import RosterEntry
from meshwell.gossip import PeerProtocolError
from meshwell.node.counters import TransportCounters
from meshwell.node.frame_stream import FrameStream
from meshwell.node.rate_limit import TokenBucket
from meshwell.node.sender import FrameSender

# An honest peer sends one frame per round, and the jitter puts up to two in one read. Further ones
# are a backlog, which is limited to one per round in the long run.
FREE_FRAMES_PER_READ = 2
FRAME_BURST_COUNT = 32


class Link:
    __slots__ = (
        "_counters",
        "_frame_bucket",
        "_pending_frame",
        "_sender",
        "is_waiting_for_writable",
        "open_time_s",
        "peer",
        "stream",
    )

    def __init__(
        self,
        stream: FrameStream,
        peer: RosterEntry,
        round_interval_s: float,
        counters: TransportCounters,
        sender: FrameSender,
    ) -> None:
        self.stream = stream
        self.peer = peer
        self.open_time_s = time.monotonic()
        self._counters = counters
        self._sender = sender
        self._frame_bucket = TokenBucket(1 / round_interval_s, FRAME_BURST_COUNT)
        self._pending_frame: bytes | None = None
        self.is_waiting_for_writable = False

    def charge_backlog(self, frame_count: int) -> None:
        """Account for a read of `frame_count` frames. Raises PeerProtocolError beyond the limit."""
        for _ in range(frame_count - FREE_FRAMES_PER_READ):
            if not self._frame_bucket.take_token():
                raise PeerProtocolError(f"more than {FREE_FRAMES_PER_READ} frames per round")

    def defer_frame(self, frame: bytes) -> None:
        """Keep `frame` as the only pending frame, while `is_waiting_for_writable`."""
        self._counters.replaced_frame_count += self._pending_frame is not None
        self._pending_frame = frame

    def send_remainder(self, data: bytes) -> None:
        """Send encrypted `data` now or once the socket has room. Raises OSError."""
        self.stream.unsent += data
        if not self.stream.flush_output():
            self.is_waiting_for_writable = True
            asyncio.get_running_loop().add_writer(self.stream.descriptor, self._resume_sending)

    def close(self) -> None:
        self._cancel_writer()
        self._sender.cancel_send(self.stream.descriptor)
        self.stream.socket.close()

    def _resume_sending(self) -> None:
        try:
            if not self.stream.flush_output():
                return
        except OSError:
            self._pending_frame = None  # The next round's read reports the failure.
        self._cancel_writer()
        frame, self._pending_frame = self._pending_frame, None
        if frame is not None:
            with contextlib.suppress(OSError):
                self.send_remainder(self.stream.encrypt_frame(frame))

    def _cancel_writer(self) -> None:
        if self.is_waiting_for_writable:
            self.is_waiting_for_writable = False
            asyncio.get_running_loop().remove_writer(self.stream.descriptor)
