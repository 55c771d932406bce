import gc
import itertools
import os

import numpy as np
import psutil

from meshwell.arrays import HUGE_PAGE_BYTES, allocate_array, compute_median


def test_arrays_of_any_size_are_zero_aligned_and_disjoint():
    sizes = [0, 1, 63, 20_000, HUGE_PAGE_BYTES // 8, 3, HUGE_PAGE_BYTES + 1, 5]
    cases = list(itertools.product(sizes, [np.uint8, np.float64]))
    arrays = [allocate_array((size, 1), dtype) for size, dtype in cases]
    for index, (array, (size, dtype)) in enumerate(zip(arrays, cases, strict=True)):
        assert (array.shape, array.dtype, array.any()) == ((size, 1), dtype, False)
        assert size == 0 or array.ctypes.data % 64 == 0
        array.fill(index + 1)
    assert all(np.all(array == index + 1) for index, array in enumerate(arrays))


def test_a_forked_process_writes_to_its_own_copy():
    array = allocate_array((10,), np.uint8)
    if (process_id := os.fork()) == 0:
        array.fill(1)
        os._exit(0)
    os.waitpid(process_id, 0)
    assert not array.any()


def test_memory_is_freed_with_its_arrays():
    gc.collect()
    initial_bytes = psutil.Process().memory_info().rss
    for _ in range(200):
        allocate_array((1 << 20,), np.uint8).fill(1)
    assert psutil.Process().memory_info().rss - initial_bytes < 50 << 20


def test_median_equals_that_of_numpy():
    rng = np.random.default_rng(0)
    for count in range(1, 40):
        values = rng.normal(size=count).round(1)
        assert compute_median(values) == np.median(values)
