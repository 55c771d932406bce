"""The native operations on columns against NumPy."""

import itertools

import numpy as np
import pytest

from meshwell.native._rows import (
    apply_rules,
    are_rows_sorted,
    classify_rows,
    count_outcomes,
    mask_times,
)
from meshwell.privacy.row_buffer import create_row_dtype
from meshwell.privacy.row_counts import ROW_OUTCOMES, encode_fenced_time

TIMES = [np.nan, -np.inf, 0.5, 1.0, 1.5, 2.0, 2.5, np.inf]


@pytest.mark.parametrize("row_count", [0, 1, 2, 3, 1_000])
def test_kernels_equal_numpy(row_count):
    rng = np.random.default_rng(row_count)
    times, start_times = rng.choice(TIMES, (2, row_count))
    ids = rng.integers(3, size=row_count, dtype="u8") << np.uint64(62)
    labels, classes = rng.integers(5, size=(2, row_count), dtype="u1")
    indexes = rng.integers(2**16, size=(row_count, 3), dtype="u2")

    is_kept = (ids != 0) & (start_times > 1) & (times > 1) & (times <= 2)
    masked_times, masked_count = mask_times(times, start_times, ids, 1, 2)
    np.testing.assert_array_equal(np.frombuffer(masked_times), np.where(is_kept, times, np.nan))
    assert masked_count == np.count_nonzero(~is_kept)

    expected_classes = 3 * labels + (times <= 1) + 2 * np.isnan(times)
    assert list(classify_rows(labels, times, 1)) == expected_classes.tolist()

    rules = rng.integers(3, size=(5, 64, 2), dtype="u1")
    flags = rng.integers(256, size=row_count, dtype="u1")
    groups, training_labels = rules[classes, flags % 64].T
    rows = np.rec.fromarrays([times, ids, indexes, labels], create_row_dtype(3))[groups == 0]
    expected = groups.tobytes(), training_labels.tobytes(), rows.tobytes(), (flags >= 128).sum()
    assert apply_rules(rules, classes, flags, times, ids, indexes, labels, 3) == expected


def test_rows_are_sorted_if_no_time_decreases():
    for times in map(np.array, itertools.product(TIMES, repeat=3)):
        rows = np.zeros(3, create_row_dtype(3))
        rows["time"] = times
        assert are_rows_sorted(rows.tobytes(), rows.itemsize) == all(times[:-1] <= times[1:])


def test_outcome_counts_equal_a_plain_count():
    rng = np.random.default_rng(0)
    times, start_times = rng.choice(TIMES, (2, 2_000))
    ids, groups = rng.integers(3, size=2_000, dtype="u8"), rng.integers(4, size=2_000, dtype="u1")
    conditions = {
        "old_transaction": rng.random(2_000) < 0.1,
        "local_only": rng.random(2_000) < 0.1,
        "no_time": np.isnan(times) | np.isnan(start_times),
        "no_id": ids == 0,
        "future_time": times > 2,
        "before_fence": (times <= 1) | (start_times <= 1),
    }
    causes = np.select(list(conditions.values()), list(conditions), "lost_id")
    share_times = np.frombuffer(mask_times(times, start_times, ids, 1, 2)[0]).copy()
    for cause in ("old_transaction", "local_only"):
        share_times[causes == cause] = encode_fenced_time(cause)
    group_names = np.array(["scheduled", "late", "fenced", "duplicate"])[groups]
    outcomes = np.where((groups == 2) | (causes == "local_only"), causes, group_names).tolist()
    expected_counts = tuple(map(outcomes.count, ROW_OUTCOMES))
    assert all(expected_counts)
    assert count_outcomes(groups, share_times) == (expected_counts, 1.5)


@pytest.mark.parametrize(
    ("kernel", "arguments"),
    [
        (mask_times, [bytes(8), bytes(8), bytes(8), 0, 0]),
        (classify_rows, [bytes(1), bytes(8), 0]),
        (are_rows_sorted, [bytes(16), 8]),
        (count_outcomes, [bytes(1), bytes(8)]),
        (apply_rules, [*map(bytes, (128, 1, 1, 8, 8, 6, 1)), 3]),
    ],
)
def test_each_short_buffer_is_refused(kernel, arguments):
    kernel(*arguments)
    for index, argument in enumerate(arguments):
        if isinstance(argument, bytes):
            with pytest.raises(ValueError, match="requires"):
                kernel(*arguments[:index], argument[1:], *arguments[index + 1 :])
