"""Sums a few hundred parameters' statistics over the alliance, in one cycle of rounds.

Each step averages the neighbors' values and subtracts a part of the learner's own earlier value, so
that no value returns to its sender. With six neighbors, the error's variance then falls fivefold
per step. *Probes* are further values whose true sum is zero. What is left of them measures how much
of the alliance the result covers, whether links are slow or the network is partitioned.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache
from hashlib import shake_128
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, IntArray
from meshwell.learning import limits
from meshwell.learning.flows import LinkFlows
from meshwell.learning.limits import MemberLimits
from meshwell.learning.payload import CHANNEL_COUNT, CODE_VALUES, encode_values
from meshwell.native import _averaging

PROBE_COLUMN_COUNT, PROBE_AMPLITUDE = 8, 100.0
PROBE_COLUMNS = np.arange(-PROBE_COLUMN_COUNT, 0)
NOMINAL_DEGREE = 6
MOMENTUM = 1 / (NOMINAL_DEGREE - 1)
LIMITED_SHARE_SMOOTHING = 1 / 32
MIN_REPORTED_ENERGY_RATIO = 3.0  # Pulls of an ordinary size are often limited by chance.


class Codes(NamedTuple):
    """One member's values in one step."""

    columns: IntArray
    data: bytes


class AllianceSums(NamedTuple):
    scores: Float32Array
    curvatures: Float32Array
    variances: Float32Array  # of the scores, if all members had equal weight in the average
    inflation: float  # of those variances: the member count over the members covered


@dataclass
class LinkRecord:
    is_mixed: bool = False  # in the last step
    limited_share: float = 0.0  # the part of its pulls that was refused, recently


def list_columns(indexes: IntArray, parameter_count: int) -> IntArray:
    """Return the probes, `indexes`, and the intercept of transactions and fraud reports."""
    return np.concatenate([PROBE_COLUMNS, indexes, [parameter_count]])


class Averager:
    def __init__(self, member_limits: MemberLimits, own_slot: int, parameter_count: int) -> None:
        self._limits, self._own_slot = member_limits, own_slot
        self._get_step_limits = lru_cache(32)(member_limits.compute_step_limits)
        self._flows = LinkFlows(member_limits, parameter_count)
        is_member = member_limits.is_member
        random_bytes = shake_128(b"probes").digest(len(is_member) * CHANNEL_COUNT)
        bits = np.unpackbits(np.frombuffer(random_bytes, np.uint8)).reshape(
            len(is_member), CHANNEL_COUNT, PROBE_COLUMN_COUNT
        )
        self._probes = 2 * PROBE_AMPLITUDE * (bits[own_slot] - bits[is_member].mean(0))
        self.links: dict[int, LinkRecord] = {}

    def start_cycle(
        self,
        columns: IntArray,
        sums: Float32Array,
        amplitudes: Float32Array,
        durations: Float32Array,
    ) -> bytes:
        """Return the codes of step 0.

        The windows' `amplitudes` are expected signal-to-noise ratios, and `durations` time scales.
        """
        scales, member_count = limits.compute_scales(amplitudes), self._limits.member_count
        self._limits.fit_own_sums(sums, scales, self._own_slot)
        self._min_variances = limits.MIN_VARIANCE_SHARE * scales[2]
        probe_scales = np.full_like(self._probes, PROBE_AMPLITUDE)
        self._scales = np.hstack([probe_scales, member_count * scales], dtype=np.float32)
        self._flows.start_cycle(columns[PROBE_COLUMN_COUNT:], self._scales, amplitudes, durations)
        self._values = np.hstack([self._probes, member_count * sums], dtype=np.float32)
        self._own_codes = Codes(columns, encode_values(self._values))
        self._earlier_step, self._earlier_values = -2, self._values
        return self._own_codes.data

    def mix_step(self, step: int, neighbor_codes: Mapping[int, Codes]) -> bytes:
        """Mix the codes that the neighbors sent in `step`, by slot. Return the next step's."""
        slots, sources = tuple(neighbor_codes), [self._own_codes, *neighbor_codes.values()]
        values = np.empty((len(sources), *self._scales.shape), np.float32)
        _averaging.decode_sources(values, sources, CODE_VALUES)
        own_values = self._limit_deviations(values, step, (self._own_slot, *slots))
        own_values += values[0]
        factors, energy_ratios = self._flows.admit_pulls(values, slots, step)
        refused_shares = (1 - factors) * (energy_ratios > MIN_REPORTED_ENERGY_RATIO)
        self._record_links(dict(zip(slots, refused_shares.tolist(), strict=True)))
        # An absent neighbor has no pull.
        factors /= max(NOMINAL_DEGREE, len(neighbor_codes))
        pulls = values.reshape(len(sources), -1)[1:]
        mixed = own_values + (factors @ pulls).reshape(own_values.shape)
        if self._earlier_step == step - 1:
            mixed += MOMENTUM * (mixed - self._earlier_values)
        self._earlier_step, self._earlier_values = step, own_values
        self._values, self._own_codes = mixed, Codes(sources[0].columns, encode_values(mixed))
        return self._own_codes.data

    def get_sums(self) -> AllianceSums:
        probes = self._values[:, :PROBE_COLUMN_COUNT] / PROBE_AMPLITUDE
        scores, curvatures, variances = self._values[:, PROBE_COLUMN_COUNT:]
        inflation = 1 + self._limits.member_count * float(np.square(probes).mean())
        return AllianceSums(
            scores, curvatures, np.maximum(variances, self._min_variances), inflation
        )

    def _limit_deviations(
        self, values: Float32Array, step: int, slots: tuple[int, ...]
    ) -> Float32Array:
        """Return the sources' medians, and replace `values` by their limited deviations."""
        variances = values[:, 2, PROBE_COLUMN_COUNT:]
        np.maximum(variances, 0, out=variances)
        step_limits, medians = self._get_step_limits(step, slots), np.empty_like(self._scales)
        for arguments in (
            (step_limits.probe_deviations, limits.PROBE_RANGE_FACTOR, 0, PROBE_COLUMN_COUNT),
            (step_limits.deviations, limits.RANGE_FACTOR, PROBE_COLUMN_COUNT, medians.shape[1]),
        ):
            _averaging.limit_deviations(values, medians, self._scales, *arguments)
        return medians

    def _record_links(self, refused_shares: Mapping[int, float]) -> None:
        for slot, refused_share in refused_shares.items():
            link = self.links.get(slot) or self.links.setdefault(slot, LinkRecord())
            link.limited_share += LIMITED_SHARE_SMOOTHING * (refused_share - link.limited_share)
        for slot, link in self.links.items():
            link.is_mixed = slot in refused_shares
