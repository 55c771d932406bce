"""journal/disk-writes.md has the measured gain."""

def pack_table(table: bytes | bytearray | memoryview, column_sizes: bytes, /) -> bytes:
    """Pack rows whose columns have 1, 2, 4 or 8 bytes each, and are read as unsigned integers.

    The result is `row count u32 | column count u16 | column_sizes`, then for each column a bit
    width of at least 1, the smallest value, and each row's difference from it, least significant
    bit first and padded to a byte. A table without rows has no bytes.
    """

def unpack_table(packed: bytes, /) -> bytes:
    """Invert `pack_table`. Ignores trailing bytes, and raises ValueError for malformed input."""

def stamp_sectors(data: bytes, stamp: bytes, /) -> bytes:
    """Return `data` with the 8 bytes of `stamp` after every 504."""
