"""journal/disk-writes.md has the measured gain."""

def pack_table(table: bytes | bytearray | memoryview, column_sizes: bytes, /) -> bytes:
    """Pack rows whose columns have 1, 2, 4 or 8 bytes each, and are read as unsigned integers.

    The result is `row count u32 | column count u16 | column_sizes`, then for each column a bit
    width of at least 1, the smallest value, and each row's difference from it, least significant
    bit first and padded to a byte. A table without rows has no bytes.

    A column of 8 bytes is stored as other integers if that restores it exactly and they are near
    each other. 16 is added to its size if they are the inputs of `mix_bits`, as for the hashes of
    ids that count up, and 32 if they are the milliseconds of float64 times.
    """

def unpack_table(packed: bytes, /) -> bytes:
    """Invert `pack_table`. Ignores trailing bytes, and raises ValueError for malformed input."""

def stamp_sectors(data: bytes, stamp: bytes, /) -> bytes:
    """Return `data` with the 8 bytes of `stamp` after every 504."""
