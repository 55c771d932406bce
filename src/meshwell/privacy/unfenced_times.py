"""The times at which the rows of an unfenced producer are due.

A row's time depends on the row, the clocks, public values and fresh randomness, and never on the
number of other rows.
"""

import math
from collections.abc import Callable

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.features import EncodedBatch, RowKind
from meshwell.privacy.id_memory import DAY_S
from meshwell.privacy.id_retention import SHORT_RETENTION_S
from meshwell.privacy.ledger_record import ALL_PRODUCERS, MAX_FUTURE_S
from meshwell.privacy.random_source import RandomSource
from meshwell.privacy.row_counts import RowOutcome, encode_fenced_time
from meshwell.privacy.watermark import Watermark

MAX_HISTORY_SPREAD_S = 30 * DAY_S
FUTURE_TIME = encode_fenced_time(RowOutcome.FUTURE_TIME)


class UnfencedTimes:
    def __init__(
        self,
        random_source: RandomSource,
        tolerance_s: float,
        compute_time_scale_s: Callable[[RowKind], float],
        genesis_time_s: float,
    ) -> None:
        """`compute_time_scale_s` must read only the clock, the settings and noised values."""
        self._random_source, self._tolerance_s = random_source, tolerance_s
        self._compute_time_scale_s = compute_time_scale_s
        self._first_admission_s = genesis_time_s + tolerance_s  # Rows due earlier are skipped.
        self._is_history: dict[str, bool] = {ALL_PRODUCERS: False}
        # No id that was shared under a declaration expires before its end.
        self._end_times_s: dict[str, float] = {}
        self._new_producer_ids, self._expiry_limit_s = {ALL_PRODUCERS}, 0.0

    def set_history(self, producer_id: str, is_history: bool) -> None:
        """`is_history` states whether the producer's rows without an id or time are history too."""
        self._is_history[producer_id], self._end_times_s[producer_id] = is_history, math.inf
        self._new_producer_ids.add(producer_id)

    def advance_time(self, after_s: float, expiry_limit_s: float) -> None:
        """No transaction or labelled row with a time up to `after_s` is shared from now on."""
        self._expiry_limit_s = expiry_limit_s
        while self._new_producer_ids:
            self._end_times_s[self._new_producer_ids.pop()] = after_s + SHORT_RETENTION_S

    def assign_times(
        self,
        producer_id: str,
        kind: RowKind,
        rows: EncodedBatch,
        own_times: Float64Array,
        masked_times: Float64Array,
        watermark: Watermark,
        fence_s: float,
        wall_s: float,
    ) -> Float64Array:
        """Return a time for each row. `masked_times` is `own_times`, with NaN for a fenced row.

        History is spread over the update rule's time scale: a shorter period has too few windows,
        and a longer one is partly forgotten. Other fenced rows are spread over one share delay.
        """
        random_bytes = np.empty(4 * rows.row_count, np.uint8)
        self._random_source.fill_bytes(random_bytes)
        is_history = np.fmin(rows.event_times, rows.transaction_times) <= fence_s
        is_history |= self._is_history.get(producer_id, self._is_history[ALL_PRODUCERS])
        history_spread_s = min(self._compute_time_scale_s(kind), MAX_HISTORY_SPREAD_S)
        spreads_s = np.where(is_history, history_spread_s, watermark.delay_s)
        # The start is late enough for the rows to become durable.
        due_s = max(wall_s, self._first_admission_s) - watermark.delay_s
        start_s = max(watermark.position_s, due_s) + self._tolerance_s
        random_times = start_s + spreads_s * random_bytes.view(np.uint32) / 2**32
        # No row is shared before its own time, at which a later process could share it again.
        is_ahead = (watermark.position_s < own_times) & (rows.id_hashes != 0)
        if kind is not RowKind.FRAUD_REPORTS and self._has_declaration_ended(producer_id):
            # A copy of this history may have been shared, and its id may have expired since.
            random_times = np.where(is_history & (rows.id_hashes != 0), masked_times, random_times)
        times = np.where(is_ahead | ~np.isnan(masked_times), own_times, random_times)
        return np.where(is_ahead & (rows.event_times > wall_s + MAX_FUTURE_S), FUTURE_TIME, times)

    def _has_declaration_ended(self, producer_id: str) -> bool:
        end_s = max(self._end_times_s.get(key, 0.0) for key in (producer_id, ALL_PRODUCERS))
        return end_s < self._expiry_limit_s
