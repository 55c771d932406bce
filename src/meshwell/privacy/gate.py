"""The release gate: takes durable rows and public weights, and returns only noised sums.

It owns the scheduler, the mechanism and the ledger, and checks the ledger itself. Whatever its
caller does, no row enters and no sum leaves beyond the last durable reservation.
"""

from collections.abc import Callable, Sequence

from meshwell.arrays import BoolArray, ByteArray, Float32Array, Float64Array, IntArray
from meshwell.privacy.deferred_rows import DeferredRows
from meshwell.privacy.ledger import ReservationError, SpendLedger
from meshwell.privacy.mechanism import NoisedSums, RowWeighting, StoredWindows, WindowMechanism
from meshwell.privacy.random_source import RandomSource
from meshwell.privacy.row_buffer import RowArray
from meshwell.privacy.scheduler import RowScheduler
from meshwell.privacy.watermark import RoundTime
from meshwell.storage.key_segments import KeyArray


class ReleaseGate:
    def __init__(
        self,
        scheduler: RowScheduler,
        ledger: SpendLedger,
        field_sizes: Sequence[int],
        windows: StoredWindows,
        random_source: RandomSource,
        create_mechanism: Callable[..., WindowMechanism] = WindowMechanism,
        on_rows_shared: Callable[[KeyArray, ByteArray], object] | None = None,
    ) -> None:
        """`on_rows_shared` gets the id hashes and labels of the rows that enter the mechanism."""
        self._scheduler, self._ledger, self._on_rows_shared = scheduler, ledger, on_rows_shared
        self.noise_multiplier = ledger.draft.noise_multiplier
        self._mechanism = create_mechanism(field_sizes, self.noise_multiplier, random_source)
        self._mechanism.load_windows(windows)
        self._earlier_end_s = ledger.reserved_time_s  # No process in the ledger got further.
        self._deferred = DeferredRows()
        self._has_time, self._start_s = False, 0.0
        self._round_number: int | None = None

    def advance_time(self, now: RoundTime) -> IntArray | None:
        """Return the windows that were discarded because another process may have closed them."""
        if not now.is_agreed:
            return None
        discarded_indexes = None
        if now.is_resumed or not self._has_time:
            for rows in self._deferred.take_all():
                self._scheduler.count_due_rows(rows, is_shared=False)
            self._deferred = DeferredRows()
            discarded_indexes = self._mechanism.retain_windows(
                max(now.start_s, self._earlier_end_s)
            )
        elif now.start_s > self._start_s:  # after a pause
            discarded_indexes = self._mechanism.discard_missed_holds(now.start_s)
        self._has_time, self._start_s = True, now.start_s
        self._mechanism.time_s = min(now.time_s, self._ledger.reserved_time_s)
        return discarded_indexes

    def admit_rows(
        self,
        now: RoundTime,
        weighting: RowWeighting,
        is_enabled: bool,
        cycle: int = 0,
        is_deferred: bool = False,
    ) -> None:
        """Advance the watermarks. The rows that they pass enter the mechanism, or are skipped.

        With `is_deferred`, `weighting` may be outdated, so they enter in a later `cycle`.
        """
        is_admitting = is_enabled and self._has_time and self._ledger.is_open
        due_rows = self._scheduler.take_due_rows(now, is_admitting)
        if is_admitting:
            due_rows = self._deferred.exchange_rows(due_rows, cycle, is_deferred)
        self._add_rows(due_rows, weighting)

    def admit_deferred_rows(self, weighting: RowWeighting) -> None:
        """Call before the last `store_windows`, which stores sums only."""
        self._add_rows(self._deferred.take_all(), weighting)

    def start_release(self, round_number: int) -> None:
        """Allow `close_windows` until `commit_release`. Raises ReservationError."""
        self._ledger.check_release(round_number)
        self._round_number = round_number

    def find_closable(self, parameter_indexes: IntArray) -> BoolArray:
        return self._mechanism.find_closable(parameter_indexes)

    def close_windows(self, parameter_indexes: IntArray) -> NoisedSums:
        """Raises ReservationError."""
        self._check_release()
        return self._mechanism.close_windows(parameter_indexes)

    def close_groups(self, groups: IntArray) -> Float32Array:
        """Raises ReservationError."""
        self._check_release()
        return self._mechanism.close_groups(groups)

    def commit_release(self, release: bytes) -> None:
        """Call before `release` leaves. Raises ReservationError."""
        round_number, self._round_number = self._round_number, None
        if round_number is None:
            raise ReservationError("commit_release was called outside a release")
        self._ledger.commit_release(round_number, release)

    def discard_rows(self, parameters: IntArray | slice = slice(None)) -> None:
        self._mechanism.discard_rows(parameters)

    def store_windows(self, durations_s: Float64Array) -> StoredWindows:
        """Return exact sums, for the checkpoint only. See `WindowMechanism.store_windows`."""
        return self._mechanism.store_windows(durations_s * self._has_time)

    def _check_release(self) -> None:
        if self._round_number is None:
            raise ReservationError("sums were requested outside a release")
        self._ledger.check_release(self._round_number)

    def _add_rows(self, row_arrays: Sequence[RowArray], weighting: RowWeighting) -> None:
        for rows in row_arrays:
            labels = rows["label"].copy()
            self._mechanism.add_rows(weighting, rows["indexes"].copy(), labels)
            self._scheduler.count_due_rows(rows, is_shared=True)
            if self._on_rows_shared is not None:
                self._on_rows_shared(rows["id"].copy(), labels)
