"""Random bytes for noise."""

from os import urandom
from typing import Protocol

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from meshwell.arrays import ByteArray

KEY_BYTES, TAG_BYTES, NONCE = 32, 16, bytes(12)
ZEROS = memoryview(bytes(1 << 17))


class RandomSource(Protocol):
    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        """Overwrite `buffer` with uniform random bytes."""


class SystemRandomSource:
    """The operating system's generator, expanded with AES-256-GCM under a new key for each buffer.

    The ciphertext of zeros is the CTR key stream, and the tag is masked with a further block of it.
    OpenSSL computes this mode twice as fast as CTR itself.

    It has no state. A forked process or a resumed memory image therefore repeats earlier noise only
    if the operating system's generator does.
    """

    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        if type(buffer) is bytearray and len(buffer) <= KEY_BYTES:  # needs no memoryview
            buffer[:] = urandom(len(buffer))
            return
        view = memoryview(buffer)  # type: ignore[arg-type]
        while len(view) > KEY_BYTES:
            chunk, view = view[: len(ZEROS)], view[len(ZEROS) :]
            cipher = AESGCM(urandom(KEY_BYTES))
            cipher.encrypt_into(NONCE, ZEROS[: len(chunk) - TAG_BYTES], None, chunk)
        if view:
            view[:] = urandom(len(view))


def draw_integer(random_source: RandomSource, byte_count: int) -> int:
    """Return a uniform integer below `256 ** byte_count`."""
    buffer = bytearray(byte_count)
    random_source.fill_bytes(buffer)
    return int.from_bytes(buffer)
