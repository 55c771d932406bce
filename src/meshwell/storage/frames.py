"""The on-disk format of an append-only log, and the rule that tells a torn write from corruption.

A log file is a file header, one or more frames, then at least 16 zero bytes, all little-endian:

    file header: magic 8 bytes | version u32 | CRC u32 | confirmed offset / 8 u40 | CRC u24
    frame: marker u32 | payload length u32 | payload CRC u32 | header CRC u32 | payload | padding

Version 1 has no confirmed offset. A frame's header CRC also covers its offset. A frame is padded
to 8-byte words, and each is XORed with `_MASK`, so that no word of a complete frame is zero.

Frames are written one at a time, over zeros that are already durable, and the confirmed offset
moves past a frame after its sync. A power loss can therefore leave only one incomplete frame: the
last, at or after the confirmed offset, with at least one zero word. Any other invalid frame is
corruption. The confirmed offset needs no sync of its own, because an older value is also true.
"""

import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar
from zlib import crc32

import numpy as np
from numpy.typing import NDArray

from meshwell.storage.errors import CorruptionError, StorageError
from meshwell.storage.file_system import ReadableFile

FORMAT_VERSION = 2
CONFIRMED_FIELD_OFFSET = 16
FILE_HEADER_BYTES = 24
FRAME_HEADER_BYTES = 16
MAX_PAYLOAD_BYTES = 1 << 30
COUNTER_BITS = 40
PAGE_BYTES = 4096

_WORD_BYTES = 8
_MASK = np.array(0x9E3779B97F4A7C15, "<u8")
_MARKER = 0x4D415246
_SEARCH_BLOCK_BYTES = 1 << 20
_READ_ATTEMPT_COUNT = 3
_pack_header, _pack_checked_fields = struct.Struct("<IIII").pack, struct.Struct("<IIIQ").pack

Result = TypeVar("Result")


def encode_file_header(magic: bytes, version: int = FORMAT_VERSION) -> bytes:
    """Return the header up to the confirmed offset. The 8 bytes of `magic` identify the log."""
    fields = struct.pack("<8sI", magic, version)
    return fields + struct.pack("<I", crc32(fields))


def encode_counter(value: int) -> bytes:
    """Return one word, which a power loss cannot tear if it is aligned."""
    field = value.to_bytes(COUNTER_BITS // 8, "little")
    return field + crc32(field).to_bytes(4, "little")[:3]


def decode_counter(word: bytes) -> int | None:
    value = int.from_bytes(word[: COUNTER_BITS // 8], "little")
    return value if word == encode_counter(value) else None


def encode_confirmed_offset(offset: int) -> bytes:
    return encode_counter(offset // _WORD_BYTES)


def get_frame_size(payload_length: int) -> int:
    return FRAME_HEADER_BYTES + payload_length + -payload_length % _WORD_BYTES


def encode_frame(offset: int, payload: bytes) -> bytearray:
    """Return the frame that stores `payload` at `offset`."""
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise StorageError(f"payload of {len(payload)} bytes exceeds {MAX_PAYLOAD_BYTES} bytes")
    padding = bytes(-len(payload) % _WORD_BYTES)
    header = _encode_header(offset, len(payload), crc32(padding, crc32(payload)))
    frame = bytearray().join((header, payload, padding))
    words = np.frombuffer(frame, _MASK.dtype)
    words ^= _MASK  # In place, because a checkpoint has megabytes.
    return frame


def _encode_header(offset: int, payload_length: int, payload_checksum: int) -> bytes:
    header_checksum = crc32(_pack_checked_fields(_MARKER, payload_length, payload_checksum, offset))
    return _pack_header(_MARKER, payload_length, payload_checksum, header_checksum)


def _apply_mask(data: bytes) -> bytes:
    words: NDArray[np.uint64] = np.frombuffer(data, _MASK.dtype) ^ _MASK
    return words.tobytes()


def _has_zero_word(data: bytes) -> bool:
    return not np.frombuffer(data, "<u8").all()


def _read_with_retry(read_value: Callable[[], Result]) -> Result:
    """A concurrent write can look like corruption. Real corruption fails every attempt."""
    for _ in range(_READ_ATTEMPT_COUNT - 1):
        with suppress(CorruptionError):
            return read_value()
    return read_value()


class FrameReader:
    """Reads the frames of one file. Safe beside a process that is appending to it."""

    def __init__(self, file: ReadableFile, path: Path) -> None:
        self._file = file
        self._path = path
        self.version = FORMAT_VERSION
        self._first_offset = self._confirmed_offset = FILE_HEADER_BYTES

    def read_file_header(self, magic: bytes) -> None:
        header = self._file.read(0, CONFIRMED_FIELD_OFFSET)
        self.version = int.from_bytes(header[8:12], "little")
        if header != encode_file_header(magic, self.version):
            raise CorruptionError(self._path, "invalid file header")
        if self.version == 1:
            self._first_offset = CONFIRMED_FIELD_OFFSET
        elif self.version == FORMAT_VERSION:
            self._confirmed_offset = _read_with_retry(self._read_confirmed_offset)
        else:
            raise StorageError(
                f"{self._path} has format version {self.version}, expected 1 to {FORMAT_VERSION}"
            )

    def read_frames(self, start_offset: int = 0) -> Iterator[tuple[int, bytes]]:
        """Yield (offset, payload) from the frame at `start_offset` to the last complete frame."""
        offset = max(start_offset, self._first_offset)
        while (payload := _read_with_retry(partial(self._read_frame, offset))) is not None:
            yield offset, payload
            offset += get_frame_size(len(payload))
        if offset == self._first_offset:
            raise CorruptionError(self._path, "the first frame is incomplete")

    def salvage_payloads(self) -> Iterator[bytes]:
        """Yield the payload of every frame with valid checksums, and skip everything else."""
        offset = self.find_frame(0)
        while offset is not None:
            with suppress(CorruptionError):
                while (payload := self._read_frame(offset)) is not None:
                    yield payload
                    offset += get_frame_size(len(payload))
            offset = self.find_frame(offset + _WORD_BYTES)

    def find_frame(self, start_offset: int) -> int | None:
        """Return the offset of the first valid frame header at or after `start_offset`."""
        start_offset += -start_offset % _WORD_BYTES
        masked_marker = _MARKER ^ int(_MASK) % 2**32
        for block_offset in range(start_offset, self._file.get_size(), _SEARCH_BLOCK_BYTES):
            block = self._file.read(block_offset, _SEARCH_BLOCK_BYTES)
            markers = np.frombuffer(block, "<u4", len(block) // 4)[::2]
            for word_index in np.flatnonzero(markers == masked_marker):
                offset = block_offset + int(word_index) * _WORD_BYTES
                if self._decode_header(offset, self._file.read(offset, FRAME_HEADER_BYTES)):
                    return offset
        return None

    def _read_confirmed_offset(self) -> int:
        word_count = decode_counter(self._read_exactly(CONFIRMED_FIELD_OFFSET, _WORD_BYTES))
        if word_count is None:
            raise CorruptionError(self._path, "invalid confirmed offset in the file header")
        return word_count * _WORD_BYTES

    def _read_frame(self, offset: int) -> bytes | None:
        """Return the payload at `offset`, or None at the end of the log or at a torn tail."""
        frame = self._read_exactly(offset, FRAME_HEADER_BYTES)
        if header := self._decode_header(offset, frame):
            payload_length, payload_checksum = header
            frame = self._read_exactly(offset, get_frame_size(payload_length))
            padded_payload = _apply_mask(frame)[FRAME_HEADER_BYTES:]
            if crc32(padded_payload) == payload_checksum:
                return padded_payload[:payload_length]
        may_be_torn = offset >= self._confirmed_offset and _has_zero_word(frame)
        if may_be_torn and self.find_frame(offset + len(frame)) is None:
            return None
        raise CorruptionError(self._path, f"checksum mismatch in the frame at offset {offset}")

    def _read_exactly(self, offset: int, length: int) -> bytes:
        file_size = self._file.get_size()
        if offset + length > file_size:
            raise CorruptionError(self._path, f"truncated to {file_size} bytes")
        return self._file.read(offset, length)

    @staticmethod
    def _decode_header(offset: int, masked_header: bytes) -> tuple[int, int] | None:
        """Return (payload length, payload checksum), or None if the header is invalid."""
        if len(masked_header) != FRAME_HEADER_BYTES:
            return None
        header = _apply_mask(masked_header)
        payload_length, payload_checksum = struct.unpack_from("<II", header, 4)
        is_valid = header == _encode_header(offset, payload_length, payload_checksum)
        if not is_valid or payload_length > MAX_PAYLOAD_BYTES:
            return None
        return payload_length, payload_checksum
