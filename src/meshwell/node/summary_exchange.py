"""Leaves the `LedgerSummary` with the neighbors, and returns theirs to them in each link hello.

A summary ends the frames that have newly closed windows, so no neighbor has their sums without it.
It is authenticated with the member's secret, like a process claim.
"""

import hmac
import struct
from collections.abc import Callable, Sequence

from meshwell.privacy.ledger_summary import COLUMN_BIT_COUNT, LedgerSummary

SUMMARY_FORMAT = b"meshwell-summary/2"
SUMMARY_FLAG = 128  # in a frame's second byte
_BITMAP_BYTES, _TAG_BYTES = COLUMN_BIT_COUNT // 8, 16
_BODY = struct.Struct(f"<4dQ3d{_BITMAP_BYTES}s")
SUMMARY_BYTES = _BODY.size + _TAG_BYTES


class SummaryExchange:
    def __init__(self, keys: Sequence[bytes], on_echo: Callable[[LedgerSummary], None]) -> None:
        self.keys, self._on_echo = keys, on_echo  # the listed claim keys, oldest first
        self._peer_summaries: dict[int, bytes] = {}

    def get_echo(self, slot: int) -> bytes:
        return self._peer_summaries.get(slot, b"")

    def receive_echo(self, echo: bytes) -> None:
        body = echo[: _BODY.size]
        if any(hmac.compare_digest(echo, _append_tag(key, body)) for key in self.keys):
            values = _BODY.unpack(body)
            bitmap = int.from_bytes(values[8], "little")
            self._on_echo(LedgerSummary._make((*values[:5], values[5:8], bitmap)))

    def append_summary(
        self, frames: list[tuple[int, bytes]], summary: LedgerSummary, max_frame_bytes: int
    ) -> None:
        bitmap = summary.local_column_bitmap.to_bytes(_BITMAP_BYTES, "little")
        body = _BODY.pack(*summary[:5], *summary.used_watermarks_s, bitmap)
        data = _append_tag(self.keys[0], body)
        for index, (slot, frame) in enumerate(frames):
            if len(frame) + len(data) <= max_frame_bytes:
                frames[index] = slot, _toggle_flag(frame) + data

    def remove_summary(self, slot: int, frame: bytes) -> bytes:
        """Keep the summary of `frame`, if it has one, and return the rest."""
        if len(frame) >= SUMMARY_BYTES + 2 and frame[1] & SUMMARY_FLAG:
            frame, self._peer_summaries[slot] = split_summary(frame)
        return frame


def split_summary(frame: bytes) -> tuple[bytes, bytes]:
    """Return `frame` without its summary, and that summary, which may be empty."""
    if len(frame) < SUMMARY_BYTES + 2 or not frame[1] & SUMMARY_FLAG:
        return frame, b""
    return _toggle_flag(frame[:-SUMMARY_BYTES]), frame[-SUMMARY_BYTES:]


def _toggle_flag(frame: bytes) -> bytes:
    return bytes((frame[0], frame[1] ^ SUMMARY_FLAG)) + frame[2:]


def _append_tag(key: bytes, body: bytes) -> bytes:
    return body + hmac.digest(key, SUMMARY_FORMAT + body, "sha256")[:_TAG_BYTES]
