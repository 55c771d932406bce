"""Leaves the `LedgerSummary` with the neighbors, and returns theirs to them in each link hello.

A summary ends the frames that have newly closed windows, so no neighbor has their sums without it.
It is authenticated with the member's secret, like a process claim.
"""

import hmac
import struct
from collections.abc import Callable, Sequence

from meshwell.privacy.ledger_summary import COLUMN_BIT_COUNT, LedgerSummary

SUMMARY_FLAG = 128  # in a frame's second byte
_VALUES, _BITMAP_BYTES = struct.Struct("<4dQ3d"), COLUMN_BIT_COUNT // 8
SUMMARY_BYTES = _VALUES.size + 32  # The HMAC fills what the body leaves.
# By the size of the body, which has a bitmap only if the member has declared a local column.
_FORMATS = {
    _VALUES.size: b"meshwell-summary/1",
    _VALUES.size + _BITMAP_BYTES: b"meshwell-summary/2",
}


class SummaryExchange:
    def __init__(self, keys: Sequence[bytes], on_echo: Callable[[LedgerSummary], None]) -> None:
        self.keys, self._on_echo = keys, on_echo  # the listed claim keys, oldest first
        self._peer_summaries: dict[int, bytes] = {}

    def get_echo(self, slot: int) -> bytes:
        return self._peer_summaries.get(slot, b"")

    def receive_echo(self, echo: bytes) -> None:
        for body in (echo[:size] for size in _FORMATS if len(echo) == SUMMARY_BYTES):
            if any(hmac.compare_digest(echo, _append_tag(key, body)) for key in self.keys):
                values = _VALUES.unpack_from(body)
                bitmap = int.from_bytes(body[_VALUES.size :], "little")
                self._on_echo(LedgerSummary._make((*values[:5], values[5:], bitmap)))

    def append_summary(
        self, frames: list[tuple[int, bytes]], summary: LedgerSummary, max_frame_bytes: int
    ) -> None:
        body = _VALUES.pack(*summary[:5], *summary.used_watermarks_s)
        if bitmap := summary.local_column_bitmap:
            body += bitmap.to_bytes(_BITMAP_BYTES, "little")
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
    return (body + hmac.digest(key, _FORMATS[len(body)] + body, "sha256"))[:SUMMARY_BYTES]
