"""What a learner gives its neighbors to keep, so that they can show it that its disk went back.

It has only settings and times. A neighbor can withhold or replay one, but cannot forge one.
"""

from typing import NamedTuple

from meshwell.privacy.ledger_record import LedgerRecord

COLUMN_BIT_COUNT = 128


class LedgerSummary(NamedTuple):
    process_start_s: float
    agreed_time_s: float
    mu_squared: float
    mu_squared_cap: float
    round_offset: int
    used_watermarks_s: tuple[float, ...]  # Every output so far has only rows up to these times.
    local_column_bitmap: int = 0  # as in `ColumnDecisions`

    def is_later(self, record: LedgerRecord) -> bool:
        """Return whether its settings are newer than `record`, even if it has used no later row."""
        return self.agreed_time_s > record.agreed_time_s

    def is_ahead(self, record: LedgerRecord) -> bool:
        """Return whether `record` lacks one that was durable before this summary was made."""
        pairs = zip(self.used_watermarks_s, record.watermarks_s, strict=True)
        has_later_rows = any(used_s > reserved_s for used_s, reserved_s in pairs)
        return has_later_rows or self.mu_squared > record.mu_squared
