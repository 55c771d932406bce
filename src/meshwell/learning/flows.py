"""Limits what one link changes in total, over a cycle's steps and over many cycles.

A link's *difference* is its value minus the learner's own, and a *flow* sums its admitted
differences. Honest ones are mostly noise, so their flows grow with the square root of their number,
and a persistent bias soon exceeds them. A flow's *energy* is its weighted mean square.
"""

from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, IntArray
from meshwell.learning import limits
from meshwell.learning.limits import MemberLimits
from meshwell.learning.payload import CHANNEL_COUNT

MAX_RECORDED_LINK_COUNT = 16  # whose flows are kept, so that reconnecting does not reset them
DIFFERENCE_RETENTION = 31 / 32  # per round
MIN_REPORTED_ENERGY_RATIO = 3.0  # to the median link's. Below it, chance often limits a link.


class FlowArguments(NamedTuple):
    flows: Float32Array  # (row, flow, column): each channel's in this cycle, then the long one
    difference_sums: Float32Array  # (row, 2): decaying sums of the refused and of all differences
    rows: bytes  # (link)
    energy_weights: Float32Array  # (flow, column)
    peaks: Float32Array  # (column): of the long flow
    energy_limits: Float32Array  # (energy, link)
    peak_factors: Float32Array  # (link)
    min_reported_energy_ratio: float = MIN_REPORTED_ENERGY_RATIO
    difference_retention: float = DIFFERENCE_RETENTION


class LinkFlows:
    def __init__(self, member_limits: MemberLimits, parameter_count: int) -> None:
        self._limits = member_limits
        self._difference_sums = np.zeros((MAX_RECORDED_LINK_COUNT, 2), np.float32)
        self._rows: dict[int, int] = {}  # by slot, least recently mixed first
        self._long_flows: list[Float32Array] = []  # by row
        self._long_variances = np.zeros(parameter_count + 1, np.float32)
        self._indexes = np.zeros(0, np.int64)
        self._flows = np.zeros((0, CHANNEL_COUNT + 1, 0), np.float32)
        self._columns = slice(0, None)
        self._select_links(())

    def start_cycle(
        self,
        indexes: IntArray,
        scales: Float32Array,
        snrs: Float32Array,
        durations: Float32Array,
    ) -> None:
        """`indexes` are those of the last columns of `scales`. The others have no limit.

        `durations` are the windows' lengths in time scales.
        """
        long_flows = self._long_flows
        for row, row_flows in zip(long_flows, self._flows[:, -1, self._columns], strict=True):
            row[self._indexes] = row_flows
        self._indexes, self._columns = indexes, slice(-len(indexes), None)
        retentions = np.exp(durations * (-1 / limits.LONG_FLOW_TIME_SCALES))
        self._flows = np.zeros((len(long_flows), CHANNEL_COUNT + 1, scales.shape[1]), np.float32)
        for row, row_flows in zip(long_flows, self._flows[:, -1, self._columns], strict=True):
            np.multiply(row[indexes], retentions, out=row_flows)
        variances = np.square(scales[[0, 1, 2, 0], self._columns])
        variances[-1] += self._long_variances[indexes] * np.square(retentions)
        self._long_variances[indexes] = variances[-1]
        self._weights = np.zeros(self._flows.shape[1:], np.float32)
        self._weights[:, self._columns] = self._limits.compute_energy_weights(snrs) / variances
        self._peaks = np.full(scales.shape[1], np.inf, np.float32)
        peak_shares = (snrs / limits.MIN_SCALE).clip(limits.MIN_PEAK_SHARE, 1)
        self._peaks[self._columns] = np.sqrt(variances[-1]) * peak_shares

    def get_arguments(self, slots: tuple[int, ...]) -> FlowArguments:
        if slots != self.mixed_slots:
            self._select_links(slots)
        rows, energies, factors = self._link_arguments
        return FlowArguments(
            self._flows, self._difference_sums, rows, self._weights, self._peaks, energies, factors
        )

    def get_limited_share(self, slot: int) -> float:
        refused, total = self._difference_sums[self._rows[slot]] if slot in self._rows else (0, 0)
        return float(refused / max(total, 1 / (1 - DIFFERENCE_RETENTION)))

    def _select_links(self, slots: tuple[int, ...]) -> None:
        self.mixed_slots = slots
        energies, peak_factors = self._limits.compute_flow_limits(slots)
        self._link_arguments = bytes(map(self._assign_row, slots)), energies, peak_factors

    def _assign_row(self, slot: int) -> int:
        row = self._rows.pop(slot, None)
        if row is None and len(self._rows) == MAX_RECORDED_LINK_COUNT:
            row = self._rows.pop(next(iter(self._rows)))
            self._long_flows[row][:] = self._flows[row] = self._difference_sums[row] = 0
        elif row is None:
            row = len(self._rows)
            self._long_flows.append(np.zeros_like(self._long_variances))
            self._flows = np.insert(self._flows, row, 0, axis=0)
        self._rows[slot] = row
        return row
