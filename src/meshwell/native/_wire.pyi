from collections.abc import Callable
from typing import Any, TypeVar

_Frame = TypeVar("_Frame")

def decode_frame(
    frame_type: Callable[..., _Frame],
    error_type: type[Exception],
    decode_ballot: Callable[[bytes, int], tuple[object, int]],
    default_ballot: object,
    data: bytes,
    /,
) -> _Frame:
    """Call `frame_type` with the fields of `gossip.wire.Frame`, or raise `error_type`.

    `decode_ballot` takes `data` and the ballot's offset, and also returns the offset of its end.
    """

def encode_frame(fields: tuple[Any, ...], encoded_ballot: bytes, /) -> bytes:
    """`fields` are those of `gossip.wire.Frame`, in order."""

def split_release(error_type: type[Exception], data: bytes, /) -> tuple[int, int, bytes]:
    """Return the round number, the schedule round and the payload."""

def encode_release(release: tuple[int, int, bytes], /) -> bytes:
    """The inverse of `split_release`."""
