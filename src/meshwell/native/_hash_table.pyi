import numpy as np
from numpy.typing import NDArray

def merge_entries(
    table_keys: NDArray[np.uint64],
    table_values: NDArray[np.uint32],
    ids: bytes,
    multiplier: int,
    stored_values: bytes,
    flags: bytearray,
    expiry: int,
    min_value: int,
    /,
) -> int:
    """Merge `expiry | flags` into each id's entry, in order. Return the number of new entries.

    An id's key is `id * multiplier % 2**64`. Key 0 marks an empty slot, and is never stored. The
    previous value is the larger of the entry and the stored value, or 0 if that is below
    `min_value`. Its low 8 bits are written to `flags`. Merging takes the union of the low 8 bits
    and the maximum of the others.
    """

def add_to_filter(
    blocks: NDArray[np.uint8], first_block: int, block_count: int, keys: NDArray[np.uint64], /
) -> None:
    """`blocks` is the part from `first_block` on of a filter with `block_count` blocks of 1 KiB.

    The last 64 bytes of each block are not used.
    """

def find_filter_matches(blocks: memoryview, ids: bytes, multiplier: int, /) -> bytes:
    """Return 1 for each id whose key may have been added or whose line is damaged, else 0."""
