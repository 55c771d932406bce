"""Closes long windows early when their group's sum shows unexpected frauds.

A flood of fraud at a quiet merchant would otherwise be unseen until the merchant's window closes.
A group has one gradient sum and a short window. Its *level* is a one-sided cumulative sum of its
scores. Members average their levels with each new score, so that the copies stay equal and a
joiner needs none. Groups close in batches, and each batch raises at most one alarm: whatever
members send, they close at most one group's windows early per batch.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from meshwell.arrays import BoolArray, Float32Array, IntArray
from meshwell.privacy import GROUP_COUNT, NO_GROUP, assign_groups

BATCH_COUNT = 8
BATCH_SIZE = GROUP_COUNT // BATCH_COUNT
BATCHES_PER_TIME_SCALE = 430
MAX_GROUPED_COUPLING = 9.0  # per time scale: six of a group's windows
# In deviations of a score's noise.
LEVEL_DRIFT, ALARM_LEVEL, MAX_LEVEL = 0.75, 2.5, 10.0
MIN_RELAYED_LEVEL_SHARE, MAX_SECOND_LEVEL_SHARE = 0.8, 0.99
MAX_TRUE_ALARM_SHARE = 0.5
# A clean stop gives up the alarms of this many of a group's windows, to outlast its downtime.
STOP_HOLD_WINDOW_COUNT = 4


class Alarm(NamedTuple):
    indexes: IntArray  # of the parameters
    levels: Float32Array  # from 1 on, the window is due
    # All parameters of the groups that are nearly due. Members differ on which windows are long.
    marginal_indexes: IntArray = np.zeros(0, np.int64)


def count_batch_cycles(time_scale_cycles: float) -> int:
    """Return the cycles from one batch to the next."""
    return 1 << max(0, round(math.log2(time_scale_cycles / BATCHES_PER_TIME_SCALE)))


def compute_flood_probabilities(
    alarm_levels: Float32Array, campaign_rates: Float32Array, field_sizes: IntArray
) -> Float32Array:
    """Return the probability, given its alarm, that a campaign has started at each parameter.

    A group's level times 2 * LEVEL_DRIFT is the log of its likelihood ratio for a flood.
    """
    ratios = np.expm1(2 * LEVEL_DRIFT * ALARM_LEVEL * alarm_levels)
    probabilities = ratios * (BATCH_COUNT / BATCHES_PER_TIME_SCALE) * campaign_rates
    max_probabilities = MAX_TRUE_ALARM_SHARE * GROUP_COUNT / field_sizes
    return np.asarray(np.minimum(probabilities, max_probabilities), np.float32)


class GroupAlarms:
    def __init__(self, field_sizes: Sequence[int]) -> None:
        self._groups = assign_groups(field_sizes)
        self._members = [np.flatnonzero(self._groups == group) for group in range(GROUP_COUNT)]
        self._levels = np.zeros(GROUP_COUNT, np.float32)
        self._batch = np.zeros(0, np.int64)  # the groups being averaged
        self._alarm: Alarm | None = None
        self.alarm_count = 0

    def start_batch(self, cycle: int, time_scale_cycles: float) -> tuple[IntArray, Float32Array]:
        """Return the groups that close in `cycle`, which may be none, and BATCH_SIZE levels."""
        batch_number, remainder = divmod(cycle, count_batch_cycles(time_scale_cycles))
        groups = np.arange(batch_number % BATCH_COUNT, GROUP_COUNT, BATCH_COUNT)
        self._batch = groups[: 0 if remainder else None]
        return self._batch, self._levels[groups]

    def end_batch(self, sums: Float32Array, is_grouped: BoolArray) -> None:
        """Each of `sums` is the members' mean level plus the new score."""
        if not len(self._batch):
            return
        self._levels[self._batch] = levels = (sums - LEVEL_DRIFT).clip(0, MAX_LEVEL)
        if (top_level := levels.max()) < MIN_RELAYED_LEVEL_SHARE * ALARM_LEVEL:
            return
        # False levels can hold all groups at MAX_LEVEL, so the rank is that of the unclipped sums.
        positions = sums.argsort()[-2:]  # Other members may find the second one the highest.
        groups, levels = self._batch[positions], levels[positions] / max(top_level, ALARM_LEVEL)
        if top_level >= ALARM_LEVEL:
            self._levels[groups[-1]] = 0
            self.alarm_count += 1
        levels[0] = min(levels[0], MAX_SECOND_LEVEL_SHARE)
        parts = [self._members[group][is_grouped[self._members[group]]] for group in groups]
        self._alarm = Alarm(
            np.concatenate(parts),
            levels.repeat([len(part) for part in parts]),
            np.flatnonzero(np.isin(self._groups, groups[levels >= MIN_RELAYED_LEVEL_SHARE])),
        )

    def take_alarm(self) -> Alarm | None:
        alarm, self._alarm = self._alarm, None
        return alarm

    def limit_holds(
        self,
        cycle_counts: IntArray,
        is_grouped: BoolArray,
        cycle: int,
        time_scale_cycles: float,
        is_stopping: bool,
    ) -> None:
        """Lower `cycle_counts` to the cycles until an alarm can next close each grouped window."""
        batch_cycles = count_batch_cycles(time_scale_cycles)
        window_cycles = BATCH_COUNT * batch_cycles
        counts = 1 + (self._groups % BATCH_COUNT * batch_cycles - cycle) % window_cycles
        counts += is_stopping * STOP_HOLD_WINDOW_COUNT * window_cycles
        is_limited = is_grouped & (self._groups != NO_GROUP)
        np.minimum(cycle_counts, counts, out=cycle_counts, where=is_limited)
