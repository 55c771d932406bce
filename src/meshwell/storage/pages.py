"""The format of a log that is overwritten in place, and the rule that tells a torn write in it.

    first page: file header as in `frames` | confirmed position | prepared page count | zeros
    frame: byte count with this header | CRC u32 | payload | zeros up to a whole page

A position counts pages over the log's whole life. The last word of each 512-byte sector is its
stamp: the position of the frame that wrote it, or 0 if it is only prepared. Stamps, counts and the
confirmed position are counters with their own checksum, each in a word that cannot be torn.

Frames are written one at a time, over prepared or earlier sectors that are durable. A power loss
can therefore leave only one incomplete frame: the last, at or after the confirmed position, with a
sector that has an earlier stamp. Any other invalid frame is corruption, also one with zeros.
"""

from pathlib import Path
from typing import NamedTuple
from zlib import crc32

import numpy as np

from meshwell.native._storage import stamp_sectors
from meshwell.storage.errors import CorruptionError, StorageError
from meshwell.storage.frames import (
    CONFIRMED_FIELD_OFFSET,
    COUNTER_BITS,
    MAX_PAYLOAD_BYTES,
    PAGE_BYTES,
    decode_counter,
    encode_counter,
    encode_file_header,
)

PAGED_FORMAT_VERSION = 3
PREPARED_PAGE = encode_counter(0) * (PAGE_BYTES // 8)

_SECTOR_WORD_COUNT, _PAGE_SECTOR_COUNT = 64, 8
_PAGE_DATA_BYTES = PAGE_BYTES - 8 * _PAGE_SECTOR_COUNT
_FRAME_HEADER_BYTES = 12


class PagedContents(NamedTuple):
    payloads: list[bytes]
    last_page: int  # the index of the last frame's first page, or `end_page` without a frame
    end_page: int
    prepared_page_count: int
    has_torn_frame: bool
    is_confirmed: bool  # Otherwise the sync of the last frame may not have returned.


def encode_first_page(magic: bytes, confirmed_position: int, prepared_page_count: int) -> bytes:
    counters = encode_counter(confirmed_position) + encode_counter(prepared_page_count)
    return (encode_file_header(magic, PAGED_FORMAT_VERSION) + counters).ljust(PAGE_BYTES, b"\0")


def encode_paged_frame(position: int, payload: bytes) -> bytes:
    if len(payload) > MAX_PAYLOAD_BYTES:
        raise StorageError(f"payload of {len(payload)} bytes exceeds {MAX_PAYLOAD_BYTES} bytes")
    byte_count = _FRAME_HEADER_BYTES + len(payload)
    padding = bytes(-byte_count % _PAGE_DATA_BYTES)
    checksum = crc32(padding, crc32(payload, position % 2**32)).to_bytes(4, "little")
    data = b"".join((encode_counter(byte_count), checksum, payload, padding))
    return stamp_sectors(data, encode_counter(position))


def decode_pages(path: Path, content: bytes, magic: bytes, base_position: int) -> PagedContents:
    """Return the frames from page 1 on. Page `index` has the position `base_position + index`."""
    confirmed_position, prepared_count = (
        decode_counter(content[offset : offset + 8]) or 0
        for offset in (CONFIRMED_FIELD_OFFSET, CONFIRMED_FIELD_OFFSET + 8)
    )
    if content[:PAGE_BYTES] != encode_first_page(magic, confirmed_position, prepared_count):
        raise CorruptionError(path, "invalid file header")
    words = np.frombuffer(content, "<u8", len(content) // PAGE_BYTES * PAGE_BYTES // 8)
    pages = words.reshape(-1, _PAGE_SECTOR_COUNT, _SECTOR_WORD_COUNT)
    payloads, last_page, page = list[bytes](), 1, 1
    while True:
        byte_count = decode_counter(content[page * PAGE_BYTES : page * PAGE_BYTES + 8])
        end_page = page + -(-(byte_count or 0) // _PAGE_DATA_BYTES)
        if max(end_page + 1, prepared_count) > len(pages):
            if byte_count and len(pages) > max(page, prepared_count - 1):
                byte_count, end_page = None, page  # Stale data may look like a byte count.
            else:
                raise CorruptionError(path, f"truncated to {len(content)} bytes")
        position = base_position + page
        payload = pages[page:end_page, :, :-1].tobytes()[_FRAME_HEADER_BYTES:byte_count]
        frame = content[page * PAGE_BYTES : end_page * PAGE_BYTES]
        if frame != encode_paged_frame(position, payload):
            break
        payloads.append(payload)
        last_page, page = page, end_page

    def decode_stamps(stamps: np.typing.NDArray[np.uint64]) -> set[int | None]:
        return {decode_counter(stamp.to_bytes(8, "little")) for stamp in set(stamps.tolist())}

    # Without a valid byte count only the first sector is known to be the frame's.
    stamps = pages[page:, :, -1].ravel()
    own_stamps = decode_stamps(stamps[: max(1, (end_page - page) * _PAGE_SECTOR_COUNT)])
    is_incomplete = byte_count == 0 or any(
        stamp is not None and stamp < position for stamp in own_stamps
    )
    new_stamps = decode_stamps(stamps[stamps % 2**COUNTER_BITS >= position]) - {None}
    if position < confirmed_position or not is_incomplete or new_stamps - {position}:
        raise CorruptionError(path, f"checksum mismatch in the frame at offset {page * PAGE_BYTES}")
    return PagedContents(
        payloads,
        last_page,
        page,
        max(prepared_count, page + 1),
        bool(new_stamps),
        position == confirmed_position,
    )
