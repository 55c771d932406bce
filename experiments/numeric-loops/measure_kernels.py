"""CPU time of native kernels against the same work in NumPy. See journal/numeric-loops.md.

Usage: PYTHONPATH=. python experiments/numeric-loops/measure_kernels.py   (at commit 75f0767)
"""

import time
import timeit

import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.learning.local_model_filters import Filters
from meshwell.native import _averaging, _hash_table
from meshwell.privacy import RowWeighting, SystemRandomSource, WindowMechanism
from meshwell.testbed.workload import StandardWorkload
from tests.learning import averaging_twin, local_model_twin
from tests.privacy import mechanism_twin

ROW_COUNT, BATCH_ROW_COUNT, COLUMN_COUNT = 2_100, 300, 800
SIZES, RNG = DEFAULT_FEATURE_SPEC.field_sizes, np.random.default_rng(0)
ROWS = RowEncoder(DEFAULT_FEATURE_SPEC).encode_columns(
    StandardWorkload(2).generate_batch(0, 0.0, ROW_COUNT, RNG)
)


def compare_times(name, run_native, run_numpy):
    native_us, numpy_us = (
        1e6 * min(timeit.repeat(function, timer=time.process_time, number=1, repeat=15))
        for function in (run_native, run_numpy)
    )
    print(f"{name}: {native_us:.1f} us, NumPy {numpy_us:.1f} us")


def measure_mechanism():
    weighting = RowWeighting(
        *RNG.random((3, sum(SIZES) + 1), np.float32), np.zeros(sum(SIZES) + 1, bool)
    )
    mechanism = WindowMechanism(SIZES, 1.5, SystemRandomSource())
    compare_times(
        "add_rows",
        lambda: mechanism.add_rows(weighting, ROWS.indexes, ROWS.labels),
        lambda: mechanism_twin.compute_sums(weighting, ROWS.indexes, ROWS.labels),
    )


def measure_local_model():
    filters, snapshot = Filters(SIZES, 0.003), np.zeros(sum(SIZES), np.float32)
    snapshot[0], weights = np.log(0.003), np.ones(ROW_COUNT, np.float32)
    rows = list(zip(ROWS.indexes, ROWS.labels.tolist(), strict=True))
    compare_times(
        "run_filters",
        lambda: filters.run_rows(snapshot, ROWS.indexes, ROWS.labels, weights),
        lambda: [local_model_twin.learn_row(filters, snapshot, *row, 1.0) for row in rows],
    )


def measure_trimmed_means():
    columns, means = np.arange(COLUMN_COUNT), np.zeros((3, COLUMN_COUNT), np.float32)
    parts = [(columns, RNG.integers(-999, 999, means.shape, np.int16)) for _ in range(6)]
    compare_times(
        "compute_trimmed_means",
        lambda: _averaging.compute_trimmed_means(means, columns, parts, 7, 2),
        lambda: averaging_twin.compute_trimmed_means(means, columns, parts, 7, 2),
    )


def measure_hash_table():
    """NumPy has no hash table. It only inserts into a sorted array, and keeps no values."""
    keys, values = np.zeros(65_536, np.uint64), np.zeros(65_536, np.uint32)
    sorted_ids = np.sort(RNG.bit_generator.random_raw(24_000))

    def merge_ids(ids):
        stored_values, flags = bytes(4 * len(ids)), bytearray(len(ids))
        _hash_table.merge_entries(keys, values, ids.tobytes(), 1, stored_values, flags, 256, 0)

    def insert_ids(ids):
        ids.sort()
        return np.insert(sorted_ids, sorted_ids.searchsorted(ids), ids)

    merge_ids(sorted_ids)
    compare_times(
        "merge_entries",
        lambda: merge_ids(RNG.bit_generator.random_raw(BATCH_ROW_COUNT)),
        lambda: insert_ids(RNG.bit_generator.random_raw(BATCH_ROW_COUNT)),
    )


if __name__ == "__main__":
    measure_mechanism()
    measure_local_model()
    measure_trimmed_means()
    measure_hash_table()
