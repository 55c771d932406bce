import numpy as np
from numpy.typing import NDArray

def merge_entries(
    table_keys: NDArray[np.uint64],
    table_values: NDArray[np.uint32],
    keys: NDArray[np.uint64],
    values: NDArray[np.uint32],
    previous_values: NDArray[np.uint32],
    min_value: int,
    /,
) -> int:
    """Merge each value into its key's entry, in order, and return the number of new entries.

    The previous value is the larger of the entry and the element of `previous_values`, or 0 if that
    is below `min_value`, and is written to that element. Merging takes the union of the low 8 bits
    and the maximum of the others. Key 0 marks an empty slot, and is skipped in `keys`.
    """

def add_to_filter(words: NDArray[np.uint64], keys: NDArray[np.uint64], /) -> None: ...
def find_filter_matches(words: NDArray[np.uint64], keys: NDArray[np.uint64], /) -> list[int]:
    """Return the indexes of the keys that may have been added."""
