"""Postpones the expiry of ids that arrived while the clock may have been behind.

Such an id is remembered from too early a time. Once the neighbors show by how much at most, all ids
last that much longer, until those ids have had their full period. No row affects this.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from meshwell.features import RowKind
from meshwell.privacy.id_memory import DAY_S
from meshwell.privacy.id_retention import LONG_RETENTION_S
from meshwell.storage.records import UnixTime

MAX_IGNORED_LAG_S = 600


def compute_expiry_limit(watermarks_s: Sequence[float]) -> float:
    """Ids expire by the watermarks of the kinds that claim a transaction, whatever the delays.

    The watermark of reports is days behind, so a report is fenced if its id may have expired.
    """
    pairs = zip(RowKind, watermarks_s, strict=True)
    return min(time_s for kind, time_s in pairs if kind is not RowKind.FRAUD_REPORTS)


class ExpiryHold(msgspec.Struct, frozen=True, array_like=True):
    # The earliest arrival time that a row can have had since the clock was last confirmed.
    unconfirmed_arrival_s: UnixTime | None = None
    lag_s: UnixTime = 0
    min_limit_s: UnixTime = 0  # Ids may have expired by this limit before the lag was known.
    end_s: UnixTime = 0

    def lower_limit(self, limit_s: float) -> float:
        """Return the time at which ids expire, given a result of `compute_expiry_limit`."""
        if limit_s >= self.end_s:
            return limit_s
        return min(limit_s, max(self.min_limit_s, limit_s - self.lag_s))

    def record_agreed_time(self, time_s: float, watermarks_s: Sequence[float]) -> "ExpiryHold":
        """The unconfirmed arrivals may have been as late as `time_s`."""
        arrival_s = self.unconfirmed_arrival_s
        if arrival_s is None or time_s - arrival_s <= MAX_IGNORED_LAG_S:
            return self
        limit_s = compute_expiry_limit(watermarks_s)
        lag_s = time_s - arrival_s + self.lag_s * (limit_s < self.end_s)
        end_s = max(self.end_s, time_s + LONG_RETENTION_S + DAY_S)
        return ExpiryHold(time_s, lag_s, self.lower_limit(limit_s), end_s)

    def record_arrival_time(self, arrival_s: float, is_confirmed: bool) -> "ExpiryHold":
        if self.unconfirmed_arrival_s is not None:
            arrival_s = min(arrival_s, self.unconfirmed_arrival_s)
        return replace(self, unconfirmed_arrival_s=None if is_confirmed else arrival_s)
