"""The on-disk format of both logs, and the rule that tells a torn write from corruption.

A log file is a 16-byte file header, one or more frames, then at least 16 zero bytes. A frame is

    marker u32 | payload length u32 | payload CRC u32 | header CRC u32 | payload | padding to 8

in little-endian order. The header CRC also covers the frame's offset. Every 8-byte word of a frame
is XORed with `_MASK`, so that no word of a complete frame is zero.

Frames are written one at a time, over zeros that are already durable. A power loss can therefore
leave only one incomplete frame: the last, with at least one zero word. Any other invalid frame is
corruption. That includes a flipped bit in the last frame, and a truncated file.
"""

import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from zlib import crc32

import numpy as np

from meshwell.storage._mask import apply_mask
from meshwell.storage.errors import CorruptionError, StorageError
from meshwell.storage.file_system import ReadableFile

FORMAT_VERSION = 1
FILE_HEADER_BYTES = 16
FRAME_HEADER_BYTES = 16
MAX_PAYLOAD_BYTES = 1 << 30

_WORD_BYTES = 8
_MASK = struct.pack("<Q", 0x9E3779B97F4A7C15)
_MARKER = 0x4D415246
_SEARCH_BLOCK_BYTES = 1 << 20
_READ_ATTEMPT_COUNT = 3
_pack_header, _pack_checked_fields = struct.Struct("<IIII").pack, struct.Struct("<IIIQ").pack


def encode_file_header(magic: bytes, version: int = FORMAT_VERSION) -> bytes:
    """Return the header for a log whose type is identified by the 8 bytes of `magic`."""
    fields = struct.pack("<8sI", magic, version)
    return fields + struct.pack("<I", crc32(fields))


def get_frame_size(payload_length: int) -> int:
    return FRAME_HEADER_BYTES + payload_length + -payload_length % _WORD_BYTES


def encode_frame(offset: int, payload: bytes) -> bytes:
    """Return the frame that stores `payload` at `offset`."""
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise StorageError(f"payload of {len(payload)} bytes exceeds {MAX_PAYLOAD_BYTES} bytes")
    padded_payload = payload + b"\0" * (-len(payload) % _WORD_BYTES)
    header = _encode_header(offset, len(payload), crc32(padded_payload))
    return apply_mask(header + padded_payload, _MASK)


def _encode_header(offset: int, payload_length: int, payload_checksum: int) -> bytes:
    header_checksum = crc32(_pack_checked_fields(_MARKER, payload_length, payload_checksum, offset))
    return _pack_header(_MARKER, payload_length, payload_checksum, header_checksum)


def _has_zero_word(data: bytes) -> bool:
    return not np.frombuffer(data, "<u8").all()


class FrameReader:
    """Reads the frames of one file. Safe beside a process that is appending to it."""

    def __init__(self, file: ReadableFile, path: Path) -> None:
        self._file = file
        self._path = path

    def check_file_header(self, magic: bytes) -> None:
        path, header = self._path, self._file.read(0, FILE_HEADER_BYTES)
        version = int.from_bytes(header[8:12], "little")
        if header != encode_file_header(magic, version):
            raise CorruptionError(path, "invalid file header")
        if version != FORMAT_VERSION:
            raise StorageError(f"{path} has format version {version}, expected {FORMAT_VERSION}")

    def read_frames(self, offset: int = FILE_HEADER_BYTES) -> Iterator[tuple[int, bytes]]:
        """Yield (offset, payload) from the frame at `offset` to the last complete frame."""
        while (payload := self._read_frame_with_retry(offset)) is not None:
            yield offset, payload
            offset += get_frame_size(len(payload))
        if offset == FILE_HEADER_BYTES:
            raise CorruptionError(self._path, "the first frame is incomplete")

    def salvage_payloads(self) -> Iterator[bytes]:
        """Yield the payload of every frame with valid checksums, and skip everything else."""
        offset = self.find_frame(FILE_HEADER_BYTES)
        while offset is not None:
            with suppress(CorruptionError):
                while (payload := self._read_frame(offset)) is not None:
                    yield payload
                    offset += get_frame_size(len(payload))
            offset = self.find_frame(offset + _WORD_BYTES)

    def find_frame(self, start_offset: int) -> int | None:
        """Return the offset of the first valid frame header at or after `start_offset`."""
        start_offset += -start_offset % _WORD_BYTES
        masked_marker = _MARKER ^ int.from_bytes(_MASK[:4], "little")
        for block_offset in range(start_offset, self._file.get_size(), _SEARCH_BLOCK_BYTES):
            block = self._file.read(block_offset, _SEARCH_BLOCK_BYTES)
            markers = np.frombuffer(block, "<u4", len(block) // 4)[::2]
            for word_index in np.flatnonzero(markers == masked_marker):
                offset = block_offset + int(word_index) * _WORD_BYTES
                if self._decode_header(offset, self._file.read(offset, FRAME_HEADER_BYTES)):
                    return offset
        return None

    def _read_frame_with_retry(self, offset: int) -> bytes | None:
        # A concurrent writer can complete this frame and start the next between two reads, which
        # looks like corruption. Real corruption is still there on the next attempt.
        for _ in range(_READ_ATTEMPT_COUNT - 1):
            try:
                return self._read_frame(offset)
            except CorruptionError:
                continue
        return self._read_frame(offset)

    def _read_frame(self, offset: int) -> bytes | None:
        """Return the payload at `offset`, or None at the end of the log or at a torn tail."""
        frame = self._read_exactly(offset, FRAME_HEADER_BYTES)
        if header := self._decode_header(offset, frame):
            payload_length, payload_checksum = header
            frame = self._read_exactly(offset, get_frame_size(payload_length))
            padded_payload = apply_mask(frame, _MASK)[FRAME_HEADER_BYTES:]
            if crc32(padded_payload) == payload_checksum:
                return padded_payload[:payload_length]
        if _has_zero_word(frame) and self.find_frame(offset + len(frame)) is None:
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
        header = apply_mask(masked_header, _MASK)
        payload_length, payload_checksum = struct.unpack_from("<II", header, 4)
        is_valid = header == _encode_header(offset, payload_length, payload_checksum)
        if not is_valid or payload_length > MAX_PAYLOAD_BYTES:
            return None
        return payload_length, payload_checksum
