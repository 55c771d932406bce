"""Array type aliases and allocation. Arrays passed between packages are C-contiguous."""

import contextlib
import math
import mmap
import sys
import threading
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
ByteArray = NDArray[np.uint8]
BoolArray = NDArray[np.bool_]
# Shape (row_count, field_count): the active parameter of each field in each row.
IndexArray = NDArray[np.uint16]
Element = TypeVar("Element", bound=np.generic)

HUGE_PAGE_BYTES, CACHE_LINE_BYTES = 2 << 20, 64
_arena = threading.local()  # `unused` is the part of the newest mapping that no array has yet


def allocate_array(shape: tuple[int, ...], dtype: type[Element]) -> NDArray[Element]:
    """Return zeros for state that lives as long as a learner, on huge pages if the system has them.

    A learner wakes with a cold TLB, so each small page that it reads costs a page walk. Consecutive
    arrays share a mapping, which is freed with the last of them. See journal/numeric-loops.md.
    """
    byte_count = math.prod(shape) * np.dtype(dtype).itemsize
    unused = getattr(_arena, "unused", None)
    if unused is None or len(unused) < byte_count:
        unused = _map_huge_pages(max(2, math.ceil(byte_count / HUGE_PAGE_BYTES)))
    _arena.unused = unused[byte_count + -byte_count % CACHE_LINE_BYTES :]
    unused[:byte_count] = 0  # Otherwise the page faults would happen during a round.
    return unused[:byte_count].view(dtype).reshape(shape)


def allocate_copy(array: Float32Array) -> Float32Array:
    copy = allocate_array(array.shape, np.float32)
    copy[:] = array
    return copy


def _map_huge_pages(page_count: int) -> ByteArray:
    mapping = mmap.mmap(-1, (page_count + 1) * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # a kernel without transparent huge pages
            mapping.madvise(mmap.MADV_HUGEPAGE)
    memory = np.frombuffer(mapping, np.uint8)
    start = -memory.__array_interface__["data"][0] % HUGE_PAGE_BYTES
    return memory[start : start + page_count * HUGE_PAGE_BYTES]


def compute_median(values: Float64Array) -> float:
    """np.median would import numpy.ma, which adds 3 MB to every learner."""
    ordered, middle = np.sort(values), len(values) // 2
    return (ordered.item(~middle) + ordered.item(middle)) / 2
