"""How due rows wait while the learner has no current model to sum them at.

The watermarks stand still, so the rows stay in their buffers and segments. Afterwards the
watermarks catch up at a rate that depends on their lag, and never on the number of rows. New rows
thus queue behind old ones, which would otherwise undo what the new ones taught.
"""

import math

import msgspec
import numpy as np

from meshwell.privacy.row_buffer import RowArray
from meshwell.storage.records import UnixTime

MAX_DEFERRED_CYCLE_COUNT = 256  # 6 minutes. A longer lag is logged, so that it survives a crash.
# The part of the waiting cycles that enters in each cycle, rounded up. A constant rate would end
# abruptly, and leave the exposures too high.
CATCH_UP_SHARE = 1 / 20
MAX_CATCH_UP_CYCLE_COUNT = 9  # A round of 0.2 s advances the watermarks by at most 2 s.


class StoredBacklog(msgspec.Struct, frozen=True, array_like=True):
    """Rows behind the watermarks, which a clean stop stored up to format version 5.

    Only a process that continues from `stop_s` may use them.
    """

    stop_s: UnixTime
    cycles: list[list[bytes]]

    def decode_cycles(self, dtype: np.dtype[np.void]) -> list[list[RowArray]]:
        return [[np.frombuffer(data, dtype) for data in cycle] for cycle in self.cycles]


def count_catch_up_cycles(waiting_cycle_count: float) -> int:
    """Return how many waiting cycles enter per cycle, besides the one that falls due."""
    return min(math.ceil(CATCH_UP_SHARE * waiting_cycle_count), MAX_CATCH_UP_CYCLE_COUNT)
