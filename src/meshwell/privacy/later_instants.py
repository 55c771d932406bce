"""The fixed series of instants that follow a row's own time, for a row that arrives too late.

The series depends only on the row's time and id. It is independent of the share delay, so every
process computes the same one. Lemma 3 of docs/proof/privacy.md relies on that.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.privacy.row_buffer import RowArray

# Instant k is FIRST_STEP_S * (GROWTH ** (k + phase) - 1) after the row's time. A denser series
# admits a backlog sooner, but at a higher rate; see journal/later-instants.md.
FIRST_STEP_S, GROWTH = 4.0, 1.25
# The last instant is then days before the id can expire. Reports have the long retention.
MAX_LATENESS_S, MAX_REPORT_LATENESS_S = 26 * 3_600, 7 * 86_400
MARK_STEP = 4  # exceeds the range of one kind's label codes. A row misses at most 56 instants.
MAX_ROUNDING_ERROR_S = 1e-6


def compute_offsets_s(exponents: Float64Array) -> Float64Array:
    return FIRST_STEP_S * (GROWTH**exponents - 1)


def compute_exponents(offsets_s: Float64Array) -> Float64Array:
    return np.log1p(offsets_s / FIRST_STEP_S) / math.log(GROWTH)


def compute_phases(id_hashes: NDArray[np.uint64]) -> Float64Array:
    return (id_hashes >> 32) / 2**32  # They spread the rows that have one time.


def count_missed_instants(offsets_s: Float64Array, id_hashes: NDArray[np.uint64]) -> Float64Array:
    """`offsets_s` are the times from the rows' first instants to the ones that they got."""
    counts = np.round(compute_exponents(offsets_s) - compute_phases(id_hashes)) + 1
    return np.where(offsets_s > 0, counts, 0)


def compute_instant_offsets_s(
    counts: NDArray[np.uint8], id_hashes: NDArray[np.uint64]
) -> Float64Array:
    """The inverse of `count_missed_instants`."""
    return (counts > 0) * compute_offsets_s(counts - 1.0 + compute_phases(id_hashes))


def mark_labels(labels: bytes, offsets_s: Float64Array, id_hashes: NDArray[np.uint64]) -> bytes:
    """Add to each label the number of instants that its row has missed, for `unmark_rows`."""
    marks = (MARK_STEP * count_missed_instants(offsets_s, id_hashes)).astype(np.uint8)
    return (np.frombuffer(labels, np.uint8) + marks).tobytes()


def unmark_rows(rows: RowArray, min_label: int, foreign_until_s: float) -> RowArray:
    """Restore the labels, and remove the rows whose first instant is up to `foreign_until_s`."""
    if rows["label"].max(initial=0) < min_label + MARK_STEP:
        return rows
    counts = (rows["label"] - min_label) // MARK_STEP
    offsets_s = compute_instant_offsets_s(counts, rows["id"])
    is_kept = (counts == 0) | (rows["time"] - offsets_s > foreign_until_s + MAX_ROUNDING_ERROR_S)
    rows = rows.compress(is_kept)
    rows["label"] -= MARK_STEP * counts[is_kept]
    return rows


def select_instants(
    times_s: Float64Array,
    id_hashes: NDArray[np.uint64],
    passed_times_s: Sequence[float],
    is_report: bool = False,
) -> Float64Array:
    """Return each row's first instant that is in none of the ranges of `passed_times_s`.

    One process must have passed those ranges, so that no other can have shared a row in them.
    """
    instants_s = times_s.copy()
    for after_s, until_s in zip(passed_times_s[-2::-2], passed_times_s[::-2], strict=True):
        is_missed = (after_s < instants_s) & (instants_s <= until_s)
        is_missed &= times_s > until_s - (MAX_REPORT_LATENESS_S if is_report else MAX_LATENESS_S)
        missed_times_s = times_s[is_missed]
        phases = compute_phases(id_hashes[is_missed])
        exponents = compute_exponents(until_s - missed_times_s)
        indexes = np.maximum(0, np.round(exponents - phases))
        nearest_s, next_s = (
            missed_times_s + compute_offsets_s(item + phases) for item in (indexes, indexes + 1)
        )
        instants_s[is_missed] = np.where(nearest_s > until_s, nearest_s, next_s)
    return instants_s
