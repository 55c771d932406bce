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

def add_to_filter(words: NDArray[np.uint64], keys: NDArray[np.uint64], /) -> None: ...
def find_filter_matches(words: NDArray[np.uint64], ids: bytes, multiplier: int, /) -> list[int]:
    """Return the indexes of the ids whose keys may have been added."""
