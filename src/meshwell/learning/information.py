"""How much a state has learned, so that the better informed of two states can be recognized.

A cycle's *gain* is the signal-to-noise ratio of its averaged sums. A state's *information* is the
sum of its gains at three half-lives, longest first. It depends on noised values only.
"""

import math
import struct

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.learning.averaging import AllianceSums
from meshwell.learning.windows import CycleWindows

CLEAR_RATIO, CLEAR_MARGIN = 1.2, 1.0  # of a lead that chance does not explain
MIN_HALF_LIFE_CYCLES, MAX_HALF_LIFE_TIME_SCALES = 8, 2
MAX_HALF_LIFE_COUNT = 64  # of one gap. Nothing remains by then, but a retention is never 0.
MAX_ANSWER_AGE_CYCLES = 6  # No join takes longer, so a larger difference is a wrong date.
RESIDUAL_INFORMATION = 2 * CLEAR_MARGIN  # which never decays, so no trained state counts as empty
SIGNIFICANCE_DEVIATIONS = 4.0
# Each cycle adds this at the shortest half-life, so that the newer of two idle states has more.
RECENCY_GAIN = 0.01
# Of a trained state that was stored without any. More would decay from the day of each member's
# upgrade, so a late member would outrank those that have learned since.
ASSUMED_INFORMATION = (RESIDUAL_INFORMATION, 0.0, 0.0)
_RECORD = struct.Struct("<7d")  # the cycle, the total and the gathered information
RECORD_BYTES = _RECORD.size
ROUNDING_TOLERANCE = 1e-5  # Votes have single precision.


def compute_gain(windows: CycleWindows, sums: AllianceSums) -> float:
    """Return 0 unless the sums clearly have rows, so that an idle alliance gathers nothing."""
    is_due = windows.is_due
    variance = float(np.square(windows.curvature_units[is_due]) @ sums.variances[is_due])
    noise = SIGNIFICANCE_DEVIATIONS * math.sqrt(sums.inflation * variance)
    return math.sqrt(max(0.0, float(sums.curvatures[is_due].sum()) - noise) / sums.inflation)


def is_ahead(first: Float64Array, second: Float64Array) -> bool:
    """Return whether `first` is clearly more, at the longest half-life with a clear difference."""
    for first_value, second_value in zip(first.tolist(), second.tolist(), strict=True):
        if first_value > CLEAR_RATIO * second_value + CLEAR_MARGIN:
            return True
        if second_value > CLEAR_RATIO * first_value + CLEAR_MARGIN:
            break
    return False


def is_older(first: Float64Array, second: Float64Array) -> bool:
    """Return whether `first` is less at some half-life and more at none, by however little."""
    return bool((first <= second).all() and (first < second).any())


def is_newer(first: Float64Array, second: Float64Array) -> bool:
    """Return whether `first` is more at the shortest half-life, beyond the rounding of a vote."""
    return first.item(-1) > (1 + ROUNDING_TOLERANCE) * second.item(-1)


def encode_estimated_record(cycle: int, long_term: float, medium_term: float = 0.0) -> bytes:
    """Return the record of a state that has no information at the shortest half-life."""
    return _RECORD.pack(cycle, *(long_term, medium_term, 0.0) * 2)


class Information:
    def __init__(self, record: bytes = b"", is_trained: bool = False) -> None:
        """`record` is empty or from `encode_record`. Raises ValueError if it is malformed."""
        self._cycle: float = math.inf  # of `_values`. Nothing decays before it.
        # The total, the part that this learner gathered itself, its estimate of what it missed,
        # and the total with which it last joined.
        self._values = np.zeros((4, 3))
        if record:
            if len(record) != _RECORD.size:
                raise ValueError(f"information has {len(record)} bytes, expected {_RECORD.size}")
            self._cycle, *values = _RECORD.unpack(record)
            self._values[:2] = np.reshape(values, (2, 3))
        elif is_trained:
            self._values[:2] = ASSUMED_INFORMATION
        self.set_cycle(0, MIN_HALF_LIFE_CYCLES)

    @property
    def age_cycles(self) -> float:
        """Since the last update or merge. Infinite if there was none."""
        return abs(self._present_cycle - self._cycle)

    @property
    def is_empty(self) -> bool:
        return bool(self.total[0] <= CLEAR_MARGIN)

    @property
    def is_deficient(self) -> bool:
        """Whether the state is empty, or lacks a clear part of its information through gaps."""
        total = self.total[0]
        return self.is_empty or bool(total + self._missed[0] > CLEAR_RATIO * total)

    @property
    def age_share(self) -> float:
        """The mean gain over the recent one if that is clearly higher, as after a heal, else 1."""
        recent_gain = self.total.item(-1) * (1 - 0.5 ** (1 / MIN_HALF_LIFE_CYCLES))
        return min(1.0, (CLEAR_RATIO * self._mean_gain + CLEAR_MARGIN) / max(recent_gain, 1e-9))

    def encode_record(self) -> bytes:
        return _RECORD.pack(self._cycle, *self._values[:2].flat)

    def set_cycle(self, cycle: int, time_scale_cycles: float) -> None:
        """Decay the values. `cycle` may be wrong, so that is reversible until they change."""
        cycle, longest = max(0, cycle), MAX_HALF_LIFE_TIME_SCALES * time_scale_cycles
        self._half_lives = longest, (longest * MIN_HALF_LIFE_CYCLES) ** 0.5, MIN_HALF_LIFE_CYCLES
        elapsed = max(0.0, cycle - self._cycle)
        self._present_cycle, self._present = cycle, self._values * self._compute_retentions(cycle)
        for row in (0, 1):
            residual = min(self._values.item(row, 0), RESIDUAL_INFORMATION)
            self._present[row, 0] = max(self._present.item(row, 0), residual)
        self.total, self.gathered, self._missed, self.at_join = self._present
        # A cycle that the learner did not see had the mean gain, or the recent one if it is higher.
        age_share = 1 - 0.5 ** (max(1.0, min(cycle, self._cycle)) / longest)
        self._mean_gain = self._values.item(0) * math.log(2) / (longest * age_share)
        missed_share = 1 - 0.5 ** (max(0.0, elapsed - 1) / longest)
        recent_gain = self._values.item(2) * math.log(2) / MIN_HALF_LIFE_CYCLES
        self._missed += max(self._mean_gain, recent_gain) * missed_share * longest / math.log(2)

    def align_values(self, values: Float64Array, cycle: int) -> Float64Array:
        """Decay a neighbor's `values` from `cycle` to the present one, as the learner's own did."""
        present = self._present_cycle
        cycle = min(max(0, cycle, present - MAX_ANSWER_AGE_CYCLES), present + 1)
        return values * (self._compute_retentions(present) / self._compute_retentions(cycle))

    def add_gain(self, gain: float, is_alliance_split: bool) -> None:
        self._present[:2] += gain, gain, gain + RECENCY_GAIN
        self._missed += is_alliance_split * max(0.0, self._mean_gain / 2 - gain)  # beyond a lull
        self._commit_values()

    def set_total(self, total: Float64Array) -> None:
        """Take the information of a merged or adopted state. It does not count as gathered."""
        self._missed[:] = np.maximum(self._missed - np.maximum(total - self.total, 0), 0)
        self.total[:] = total
        self._commit_values()

    def forget_adopted(self) -> None:
        self.at_join[:] = np.minimum(self.at_join, self.gathered)
        self.set_total(np.minimum(self.total, self.gathered))

    def record_join(self) -> None:
        self.at_join[:] = self.total
        self._values[3] = self._values[0]

    def _compute_retentions(self, cycle: int) -> Float64Array:
        # Values with a future date have an unknown age, and must not pass for recent ones.
        ages = (max(0.0, cycle - self._cycle), *[abs(cycle - self._cycle)] * 2)
        terms = zip(ages, self._half_lives, strict=True)
        return np.array(
            [0.5 ** min(age / half_life, MAX_HALF_LIFE_COUNT) for age, half_life in terms]
        )

    def _commit_values(self) -> None:
        self._cycle, self._values = self._present_cycle, self._present.copy()
