"""A stream is a list of eight items, which `node.frame_stream.FrameStream` creates:

the socket; the incoming `MemoryBIO` and its `write`; the TLS object's `read`; the decrypted bytes
that are not yet part of a frame; the TLS object's `write`; the outgoing `MemoryBIO`'s `read`; and
the encrypted bytes that are not yet sent.
"""

from typing import Any

def receive_input(stream: list[Any], /) -> int:
    """Pass what has arrived to the TLS object, and return its size. Raises OSError at the end."""

def read_frames(
    streams: dict[int, list[Any]],
    max_frame_bytes: int,
    max_frame_count: int,
    incomplete_type: type[Exception],
    oversize_type: type[Exception],
    /,
) -> tuple[dict[int, list[bytes]], dict[int, Exception], int]:
    """Return each stream's frames or else its error, and the number of bytes received.

    A stream without input is left out, so an empty list means that part of a frame has arrived.
    An error is an OSError, or an `oversize_type` for a length over `max_frame_bytes`. The TLS
    object raises `incomplete_type` for an incomplete record.
    """

def send_frames(
    streams: dict[int, list[Any]], frames: list[tuple[int, bytes]], max_unsent_bytes: int, /
) -> tuple[dict[int, Exception], int, int]:
    """Encrypt all `frames`, and then send what each socket accepts. The rest stays in the stream.

    Return the streams' OSErrors, the number of bytes sent, and the number of frames dropped because
    their stream had over `max_unsent_bytes`. A frame without a stream is ignored.
    """
