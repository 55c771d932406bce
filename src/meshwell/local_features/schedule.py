"""When the trees are fitted again. It changes no fit's result."""

from meshwell.arrays import IntArray

# A fit follows a change of this share of the rows or frauds, or of this many rows. After a smaller
# change it waits for an interval that grows with the rows.
BULK_SHARE, BULK_ROW_COUNT = 0.03, 2_000_000
FIT_INTERVAL_S, FITTED_ROWS_PER_S = 300.0, 2_000
# Of one core, while rows keep arriving. A change is urgent if the rows grow by URGENT_ROW_GROWTH,
# if BULK_SHARE of them are backfilled, or if that share of the frauds exceeds what new rows have
# at FRAUD_RATE_MARGIN times the old rate.
MAX_CPU_SHARE, MAX_URGENT_CPU_SHARE = 0.005, 0.03
URGENT_ROW_GROWTH, FRAUD_RATE_MARGIN = 3, 1.1


class FitSchedule:
    def __init__(self) -> None:
        self.cpu_s = 0.0  # since the start of the last fit
        self.backfilled_count = 0  # of the rows since then: resent, or a day behind the feed
        self._start_s, self._change_time_s, self._change_count = 0.0, 0.0, 0
        self._excess_cpu_s = 0.0  # of the earlier fits, over MAX_CPU_SHARE

    def start_fit(self, wall_s: float) -> None:
        self._excess_cpu_s = max(0, self._compute_excess(wall_s))
        self._start_s, self.cpu_s, self.backfilled_count = wall_s, 0.0, 0

    def is_due(self, wall_s: float, change_counts: IntArray, sizes: IntArray) -> bool:
        """`sizes` has the numbers of rows and frauds, and `change_counts` those of new ones."""
        if self._change_count != change_counts.sum():
            self._change_time_s, self._change_count = wall_s, change_counts.sum()
        age_s, idle_s = abs(wall_s - self._start_s), abs(wall_s - self._change_time_s)
        old_counts = (sizes - change_counts).clip(1)
        row_growth, fraud_growth = change_counts / old_counts
        is_urgent = row_growth > URGENT_ROW_GROWTH or self.backfilled_count > BULK_SHARE * sizes[0]
        is_urgent |= fraud_growth > FRAUD_RATE_MARGIN * row_growth + BULK_SHARE
        is_affordable = self.cpu_s <= age_s * (MAX_URGENT_CPU_SHARE if is_urgent else MAX_CPU_SHARE)
        # A feed with regular pauses raises the excess until they are too short.
        if not (is_affordable or idle_s > max(0, self._compute_excess(wall_s))):
            return False
        is_old = age_s >= FIT_INTERVAL_S + sizes[0] / FITTED_ROWS_PER_S
        limits = 0 if is_old else (BULK_SHARE * sizes).clip(max=BULK_ROW_COUNT)
        return bool((change_counts > limits).any())

    def _compute_excess(self, wall_s: float) -> float:
        return self._excess_cpu_s + self.cpu_s - MAX_CPU_SHARE * abs(wall_s - self._start_s)
