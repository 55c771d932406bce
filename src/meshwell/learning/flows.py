"""Limits what one link changes in total, over a cycle's steps and over many cycles.

A link's *pull* is its value minus the learner's own, and a *flow* is a sum of its admitted pulls.
Honest pulls are mostly noise, so their flows grow with the square root of their number, and a
persistent lie soon exceeds them. A flow's *energy* is its weighted mean square over the columns.
"""

from functools import lru_cache

import numpy as np

from meshwell.arrays import Float32Array, IntArray
from meshwell.learning import limits
from meshwell.learning.limits import MemberLimits
from meshwell.learning.payload import CHANNEL_COUNT
from meshwell.native import _flows

MAX_LINK_COUNT = 16  # whose flows are kept, so that reconnecting does not reset them


class LinkFlows:
    def __init__(self, member_limits: MemberLimits, parameter_count: int) -> None:
        self._limits = member_limits
        self._get_limits = lru_cache(8)(member_limits.compute_flow_limits)
        self._rows: dict[int, int] = {}  # by slot, least recently mixed first
        self._long_flows = np.zeros((MAX_LINK_COUNT, parameter_count + 1), np.float32)
        self._long_variances = np.zeros(parameter_count + 1, np.float32)
        self._indexes = np.zeros(0, np.int64)
        # By row: this cycle's flow of each channel, then the long flow of the scores.
        self._flows = np.zeros((0, CHANNEL_COUNT + 1, 0), np.float32)
        self._limited = slice(0, None)

    def start_cycle(
        self,
        indexes: IntArray,
        scales: Float32Array,
        amplitudes: Float32Array,
        durations: Float32Array,
    ) -> None:
        """`indexes` are those of the last columns of `scales`. The others have no limit.

        `durations` are the windows' lengths in time scales.
        """
        long_flows = self._long_flows[: len(self._rows)]
        for row, row_flows in zip(long_flows, self._flows[:, -1, self._limited], strict=True):
            row[self._indexes] = row_flows
        self._indexes, self._limited = indexes, slice(-len(indexes), None)
        retentions = np.exp(durations * (-1 / limits.LONG_FLOW_TIME_SCALES))
        self._flows = np.zeros((len(long_flows), CHANNEL_COUNT + 1, scales.shape[1]), np.float32)
        self._flows[:, -1, self._limited] = long_flows.take(indexes, axis=1) * retentions
        variances = np.square(scales[[0, 1, 2, 0], self._limited])
        variances[-1] += self._long_variances[indexes] * np.square(retentions)
        self._long_variances[indexes] = variances[-1]
        self._weights = np.zeros(self._flows.shape[1:], np.float32)
        self._weights[:, self._limited] = self._limits.compute_energy_weights(amplitudes) / variances
        self._peaks = np.full(scales.shape[1], np.inf, np.float32)
        self._peaks[self._limited] = np.sqrt(variances[-1])

    def admit_pulls(
        self, deviations: Float32Array, slots: tuple[int, ...], step: int
    ) -> Float32Array:
        """Replace the links' deviations, which follow the learner's own, by their pulls.

        Return, by link, the admitted part of the pulls, and their energy over the median link's.
        """
        rows, factors = bytes(map(self._assign_row, slots)), np.empty((2, len(slots)), np.float32)
        step_limits = self._get_limits(slots), limits.MEDIAN_ENERGY_FACTORS[step]
        _flows.admit_pulls(
            deviations, factors, self._flows, rows, self._weights, self._peaks, *step_limits
        )
        return factors

    def _assign_row(self, slot: int) -> int:
        row = self._rows.pop(slot, None)
        if row is None and len(self._rows) == MAX_LINK_COUNT:
            row = self._rows.pop(next(iter(self._rows)))
            self._long_flows[row] = self._flows[row] = 0
        elif row is None:
            row = len(self._rows)
            self._flows = np.insert(self._flows, row, 0, axis=0)
        self._rows[slot] = row
        return row
