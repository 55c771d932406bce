"""How long ids are remembered, and which reports are fenced because their id may have expired.

A labelled row claims its report too. So it is remembered as long as a report, unless the member has
no late reports. Then, and for that period afterwards, a report must arrive within the shorter time.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.features import RowKind
from meshwell.privacy.id_memory import DAY_S
from meshwell.storage.records import UnixTime

SHORT_RETENTION_S, LONG_RETENTION_S = 7 * DAY_S, 60 * DAY_S
LABELLED, TRANSACTIONS = RowKind.LABELLED, RowKind.TRANSACTIONS


class IdRetention(msgspec.Struct, array_like=True):
    is_labelled_short: bool = False
    short_until_s: UnixTime = 0.0  # No labelled row with a later time had the short retention.

    def get_retention_s(self, kind: RowKind, is_clock_ahead: bool = False) -> float:
        """With `is_clock_ahead`, a row's time may be after the end of the short period."""
        is_short = self.is_labelled_short and kind is LABELLED and not is_clock_ahead
        return SHORT_RETENTION_S if is_short or kind is TRANSACTIONS else LONG_RETENTION_S

    def end_short_period(self, latest_s: float) -> None:
        """`latest_s` bounds the times of rows with the short retention, and depends on no row."""
        self.is_labelled_short, self.short_until_s = False, max(self.short_until_s, latest_s)

    def find_expired(self, times_s: Float64Array, expiry_limit_s: float) -> NDArray[np.bool_]:
        """Return whether the id of a labelled row or a report with each time may have expired."""
        is_short = (times_s <= self.short_until_s) | self.is_labelled_short
        return times_s + np.where(is_short, SHORT_RETENTION_S, LONG_RETENTION_S) < expiry_limit_s
