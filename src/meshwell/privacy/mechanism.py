"""Sums of rows over disjoint windows, and the noise that masks them."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from meshwell.arrays import BoolArray, ByteArray, Float32Array, Float64Array, IndexArray, IntArray
from meshwell.features import LabelCode
from meshwell.native import _mechanism
from meshwell.privacy import report_ages
from meshwell.privacy.groups import GROUP_COUNT, GROUP_SHARE, assign_groups
from meshwell.privacy.random_source import RandomSource
from meshwell.storage.records import Count, RecordError

# The count's part of the norm that a row's gradient leaves. The curvature has the rest.
COUNT_GAIN = 0.5
# A fraud report has norm at most REPORT_GAIN. A transaction's gradient is at most REPORT_GAIN *
# PROBABILITY_CLIP, and its curvature and count take what is left of the pair's unit norm.
REPORT_GAIN, PROBABILITY_CLIP = 0.92, 0.2
TRANSACTION_SIDE_NORM = math.sqrt(1 - REPORT_GAIN**2 * (1 + PROBABILITY_CLIP**2))
AGE_GAIN = REPORT_GAIN * math.sqrt(report_ages.COUNT_NORM_SHARE)  # of a report in its age's count
# Outputs are rounded to multiples of z / GRID_RESOLUTION. Their low-order bits would otherwise
# tell which floating-point sums are possible.
GRID_RESOLUTION = 16


class RowWeighting(NamedTuple):
    """How rows enter the sums. It must depend on noised values only, but may have any values.

    Each array has one element per parameter, and a last one for the intercept that replaces
    parameter 0 in transactions and fraud reports.
    """

    weights: Float32Array  # the model at which derivatives are taken
    allocations: Float32Array  # a row's squared norm is split in proportion to their squares
    curvature_gains: Float32Array
    is_grouped: BoolArray  # whether a row also adds its gradient to the group, if there is one
    log_exposures: Float32Array  # of the expected frauds; for withheld fields and slow reports


class NoisedSums(NamedTuple):
    """Each element has independent noise whose standard deviation is the noise multiplier."""

    gradients: Float32Array
    curvatures: Float32Array
    counts: Float32Array


class StoredWindows(msgspec.Struct, frozen=True, array_like=True):
    """Open windows in a checkpoint. No process closes one before its hold time."""

    indexes: bytes = b""  # uint32
    hold_times_s: bytes = b""  # float64
    sums: bytes = b""  # float64, exact
    row_counts: bytes = b""  # int64; empty before version 5
    open_entry_count: Count = 0  # `count_open_entries`, which includes the windows not stored
    report_counts: tuple[float, float] = (0.0, 0.0)  # noised, as in `report_ages`
    # The indexes of the fields on whose values `sums` may depend. None before version 6.
    summed_fields: tuple[int, ...] | None = None

    def decode_indexes(self) -> IntArray:
        return np.frombuffer(self.indexes, "<u4").astype(np.int64)


class WindowSource(Protocol):
    """All that the update rule can do with rows."""

    noise_multiplier: float

    def find_closable(self, parameter_indexes: IntArray) -> BoolArray: ...
    def close_windows(self, parameter_indexes: IntArray) -> NoisedSums: ...
    def close_groups(self, groups: IntArray) -> Float32Array: ...
    def discard_rows(self, parameters: IntArray | slice = ...) -> None: ...


def draw_normals(random_source: RandomSource, count: int) -> Float64Array:
    """Return standard normals by the Box-Muller transform, with a 128-bit uniform per radius."""
    pair_count = (count + 1) // 2
    random_bytes, normals = np.empty(24 * pair_count, np.uint8), np.empty(2 * pair_count)
    random_source.fill_bytes(random_bytes)
    _mechanism.compute_normals(normals, random_bytes)
    return normals[:count]


class WindowMechanism:
    """Holds exact sums. Only their noised values, from the `close_` methods, affect an output."""

    def __init__(
        self, field_sizes: Sequence[int], noise_multiplier: float, random_source: RandomSource
    ) -> None:
        self.noise_multiplier = noise_multiplier
        self._random_source = random_source
        self._field_offsets = np.cumsum([0, *field_sizes], dtype=np.int64)
        self._sums = np.zeros((sum(field_sizes) + 1, len(NoisedSums._fields)))
        self._hold_times_s = np.zeros(len(self._sums))
        self._groups = assign_groups(field_sizes).astype(np.int16)
        self._group_sums = np.zeros(GROUP_COUNT)  # never stored, so they need no hold
        # The declared frauds in a label delay at one row per cycle, or 0 if no report is cut.
        self.delay_fraud_count = 0.0
        self._age_sums, self._report_counts = np.zeros((2, 2))  # exact, and noised
        self._summed_fields: set[int] = set()  # as in `StoredWindows`
        self.time_s = 0.0  # not after the true time, nor after the ledger's reservation
        # For the status alone. An entry is one row in one window other than an intercept's.
        self._row_counts, self._discarded_entry_count = np.zeros(len(self._sums), np.int64), 0

    def add_rows(self, weighting: RowWeighting, indexes: IndexArray, labels: ByteArray) -> None:
        """Add each row to the open windows of its parameters.

        Raises ValueError, before any change, if a row has an index outside its field or an unknown
        label code, because the sensitivity bound would not hold.
        """
        count_share, cuts = 0.0, report_ages.NO_CUTS
        if self.delay_fraud_count and labels.max(initial=0) > LabelCode.FRAUD:
            count_share, deviation = report_ages.COUNT_NORM_SHARE, self.noise_multiplier / AGE_GAIN
            # Unlike the exposure, the volume does not fall while reports pause, as at weekends.
            log_volume = weighting.log_exposures.item(-1) - weighting.weights.item(-1)
            log_snr = log_volume + math.log(self.delay_fraud_count)
            cuts = report_ages.compute_cuts(self._report_counts, deviation, log_snr)
        _mechanism.add_rows(
            self._sums,
            self._group_sums,
            self._row_counts,
            weighting.weights,
            weighting.allocations,
            weighting.curvature_gains,
            weighting.is_grouped,
            indexes,
            labels,
            self._field_offsets,
            self._groups,
            GROUP_SHARE,
            COUNT_GAIN,
            REPORT_GAIN * math.sqrt(1 - count_share),
            PROBABILITY_CLIP,
            TRANSACTION_SIDE_NORM,
            weighting.log_exposures,
            *cuts,
        )
        if count_share:
            self._age_sums += (
                AGE_GAIN * np.bincount(labels, minlength=7)[report_ages.QUICK_REPORT :]
            )

    def count_open_entries(self) -> int:
        """Loaded windows that an earlier process has closed do not count."""
        return max(0, int(self._row_counts.sum()) + min(0, self._discarded_entry_count))

    def count_discarded_rows(self) -> int:
        """A row counts by the share of its windows that were discarded."""
        field_count = max(1, len(self._field_offsets) - 2)
        return max(0, math.ceil(self._discarded_entry_count / field_count))

    def discard_rows(self, parameters: IntArray | slice = slice(None)) -> None:
        self._discarded_entry_count += int(self._row_counts[parameters].sum())
        self._sums[parameters] = self._row_counts[parameters] = 0

    def withhold_fields(self, field_indexes: Collection[int]) -> bool:
        """Discard all open sums if they may depend on one of these fields, and return whether.

        A row's gradient in every window depends on all of its values, through its score.
        """
        if is_discarded := not self._summed_fields.isdisjoint(field_indexes):
            self.discard_rows()
            self._group_sums[:] = self._age_sums[:] = 0
        self._summed_fields = set(range(len(self._field_offsets) - 1)).difference(field_indexes)
        return is_discarded

    def store_windows(self, durations_s: Float64Array) -> StoredWindows:
        """Hold each window for its duration, if that is positive, and return all that are held.

        A hold is replaced only once it has passed. Copies of the same sums thus have the same hold,
        and only the process that runs at that instant can release them.
        """
        is_replaced = (self._hold_times_s <= self.time_s) & (durations_s > 0)
        self._hold_times_s[is_replaced] = self.time_s + durations_s[is_replaced]
        indexes = np.flatnonzero(self._hold_times_s > self.time_s)
        return StoredWindows(
            indexes.astype("<u4").tobytes(),
            self._hold_times_s[indexes].tobytes(),
            self._sums.take(indexes, 0).tobytes(),
            self._row_counts[indexes].tobytes(),
            self.count_open_entries(),
            (self._report_counts.item(0), self._report_counts.item(1)),
            tuple(sorted(self._summed_fields)),
        )

    def load_windows(self, windows: StoredWindows) -> None:
        self._summed_fields = set(windows.summed_fields or ())
        try:
            indexes, self._report_counts[:] = windows.decode_indexes(), windows.report_counts
            self._hold_times_s[indexes] = np.frombuffer(windows.hold_times_s, "<f8")
            self._sums[indexes] = np.frombuffer(windows.sums, "<f8").reshape(
                -1, self._sums.shape[1]
            )
            if windows.row_counts:
                self._row_counts[indexes] = np.frombuffer(windows.row_counts, "<i8")
        except (ValueError, IndexError) as error:
            raise RecordError(f"the stored windows are malformed: {error}") from error

    def count_lost_entries(self, open_entry_count: int) -> None:
        """Call after `load_windows`, with the last count that the previous process logged."""
        self._discarded_entry_count = open_entry_count - int(self._row_counts.sum())

    def retain_windows(self, start_s: float) -> IntArray:
        """Discard the windows that a process may have closed by `start_s`, and return them."""
        self._group_sums[:] = self._age_sums[:] = 0
        indexes = np.flatnonzero(~(self._hold_times_s > start_s))
        self.discard_rows(indexes)
        self._hold_times_s[indexes] = 0
        return indexes

    def find_closable(self, parameter_indexes: IntArray) -> BoolArray:
        return self._hold_times_s[parameter_indexes] <= self.time_s

    def close_windows(self, parameter_indexes: IntArray) -> NoisedSums:
        """Return the noised sums of `parameter_indexes`, and reset them to zero.

        The indexes must depend on noised values only.
        """
        if not self.find_closable(parameter_indexes).all():
            raise ValueError(
                "parameter_indexes has a held window, which a restart would release too"
            )
        sums = NoisedSums(*self._release_sums(self._sums, parameter_indexes))
        self._row_counts[parameter_indexes] = 0
        return sums

    def close_groups(self, groups: IntArray) -> Float32Array:
        """Return the noised gradient sums of `groups`, and reset them to zero."""
        return self._release_sums(self._group_sums, groups)

    def close_report_counts(self) -> None:
        """Add the noised counts of the quick and the slow reports to their decaying sums."""
        self._report_counts *= report_ages.COUNT_RETENTION
        self._report_counts += self._release_sums(self._age_sums, np.arange(2)) / AGE_GAIN

    def _release_sums(self, all_sums: Float64Array, indexes: IntArray) -> Float32Array:
        """Raises ValueError unless `indexes` increase, or a window could be released twice."""
        outputs = np.empty((*all_sums.shape[1:], len(indexes)), np.float32)
        normals = draw_normals(self._random_source, outputs.size)
        _mechanism.release_sums(
            outputs,
            all_sums,
            len(all_sums),
            indexes,
            normals,
            self.noise_multiplier,
            GRID_RESOLUTION,
        )
        return outputs
