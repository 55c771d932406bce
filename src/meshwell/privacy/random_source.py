"""Random bytes for noise."""

from os import urandom
from typing import Protocol

from meshwell.arrays import ByteArray


class RandomSource(Protocol):
    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        """Overwrite `buffer` with uniform random bytes."""


class SystemRandomSource:
    """The operating system's generator. It has no state that a forked process could repeat."""

    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        memoryview(buffer)[:] = urandom(len(buffer))  # type: ignore[arg-type]


def draw_integer(random_source: RandomSource, byte_count: int) -> int:
    """Return a uniform integer below `256 ** byte_count`."""
    buffer = bytearray(byte_count)
    random_source.fill_bytes(buffer)
    return int.from_bytes(buffer)
