"""Bounds what one neighbor can do to the model. The loops are in `defense.h`.

A link's *pull* is its term in one round of mixing, and a *flow* is a decaying sum of admitted
pulls. The long flow is what moves the network's mean, and the short flow is what moves this
learner's snapshot. Honest flows are random walks, so a link that keeps pulling one way stands out
even when each release is well within the noise.

- A link is judged by its *offset*: how far its flow is outside the range from zero to the median
  link's. When most neighbors pull the same way the median follows them, so a learner that is behind
  catches up. A link that was absent or limited has not followed, and is not penalized for it.
- Offsets are measured in *spreads*: the parameter's median absolute deviation of short flows,
  averaged over time. A minority of links cannot set it, and it follows the step rule, the member
  count and the quantization without knowing them.
- Each offset stays below a peak, which is far beyond honest noise. That bounds a targeted attack.
- The *row energy* of the offsets is their sum of squares, weighted by each parameter's *share* of
  the frauds in its field. It stays within a small multiple of the median link's. That bounds how
  far a link moves the logits of typical rows, and leaves room for a member that knows much more
  than its neighbors about a few parameters.
- Pulls with one sign in every field add up in a row's logit, while honest ones mostly cancel. So
  the short flow of the mean logit has a peak of its own.
- In each block, the plain energy of the long offsets in spreads is limited in the same way. That
  bounds a broad attack on the rare parameters, which have little share but are restored slowly.
- A pull is only ever reduced toward zero, so mixing stays an average.

journal/dishonest-members.md has the measurements behind the constants.
"""

import math
import struct
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, Float64Array, allocate_array, compute_median
from meshwell.learning.quantization import BLOCK_SIZE, Quantizer
from meshwell.learning.schedule import compute_relative_signals

FLOW_UNIT = 2.0**-9  # in logits, as in defense.h
UPDATE_INTERVAL_ROUNDS = 32
SHORT_RETENTION = 0.5  # per interval
SHORT_RETENTION_PER_ROUND = SHORT_RETENTION ** (1 / UPDATE_INTERVAL_ROUNDS)
# The long flow decays over this part of the schedule's time scale, so the sustained pull of a
# neighbor shrinks with the honest steps that oppose it.
MEMORY_PER_TIME_SCALE = 0.5
SPREAD_SMOOTHING = 0.125  # per interval
# In logits. The minimum admits real differences between members where there is little noise.
MIN_SPREAD, INITIAL_SPREAD = 0.04, 0.15
MAX_OFFSET = 12.0  # in logits, whatever the spread and the tolerance
SHORT_PEAK, LONG_PEAK, MEAN_PEAK = 8.0, 30.0, 6.0  # in spreads
# An energy's budget is ENERGY_FACTOR * max(median link's energy, energy with all offsets at their
# level) + ENERGY_ALLOWANCE * (the largest term of the latter). The levels are root mean squares in
# spreads that honest links rarely exceed. They matter where few parameters dominate, and on new
# links.
SHORT_LEVEL, LONG_LEVEL = 0.7, 2.2
ENERGY_FACTOR, ENERGY_ALLOWANCE = 3.0, 16.0
SHARE_INTERVAL_COUNT = 4  # the shares are recomputed once in this many intervals
# A parameter's share is its noised row count times its odds ratio, up to this weight in logits.
# Each count is raised by this part of its field's mean, so that no parameter is free to move.
MAX_SHARE_WEIGHT, UNIFORM_COUNT_SHARE = 3.0, 0.1
MAX_ACCOUNT_COUNT = 16
TRANSIT_VARIANCE = 0.2  # the flow that a link relays, relative to an average member's own
OWN_VARIANCE_SHARE = 0.5  # a learner's own noise, which links of unequal delay carry unequally
# A neighbor is reported if this share of its pull is rejected, or this many spreads of one pull.
REPORTED_SHARE, REPORTED_EXCESS = 0.25, 8.0
GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
LIMITS = struct.Struct("i17f")  # the Limits struct of defense.h
ACCOUNT_HEADER = struct.Struct("q3f44x")  # the Account struct of defense.h, up to its blocks


class LimitStatus(NamedTuple):
    is_limited: bool
    limited_share: float


class LinkAccounts(dict[int, memoryview]):
    """By slot. Accounts outlive their links, so reconnecting gains nothing."""

    def __init__(self, account_bytes: int) -> None:
        self._account_bytes = account_bytes

    def __missing__(self, slot: int) -> memoryview:
        if len(self) < MAX_ACCOUNT_COUNT:
            memory = np.zeros(self._account_bytes + 64, np.uint8)  # `Account` is 64-byte aligned
            account = memory[-memory.ctypes.data % 64 :][: self._account_bytes].data
        else:  # reuse the least recently mixed
            account = self.pop(min(self, key=lambda key: ACCOUNT_HEADER.unpack_from(self[key])[0]))
            account[:] = bytes(len(account))
        self[slot] = account
        return account


class FlowLimiter:
    def __init__(self, quantizer: Quantizer, row_counts: Float32Array) -> None:
        self._quantizer, self._row_counts = quantizer, row_counts
        shape = (len(quantizer.blocks), BLOCK_SIZE)
        self.spreads = allocate_array(shape, np.int16)
        self.spreads.fill(INITIAL_SPREAD / FLOW_UNIT)
        self.shares = allocate_array(shape, np.float32)
        self._statistics_offset = ACCOUNT_HEADER.size + 2 * self.spreads.nbytes
        self.accounts = LinkAccounts(self._statistics_offset + 8 * len(quantizer.blocks))
        self.round_count = 0
        self.packed_limits = b""
        self._row_variance = self._largest_variance = self._mean_spread = 0.0

    def update_limits(self, parameters: Float32Array, time_scale_rounds: int) -> None:
        """Start an interval. In it the blocks take turns to decay, so all rounds cost the same."""
        interval_count = self.round_count // UPDATE_INTERVAL_ROUNDS
        if interval_count < SHARE_INTERVAL_COUNT or interval_count % SHARE_INTERVAL_COUNT == 0:
            self._update_shares(parameters)
        memory_rounds = MEMORY_PER_TIME_SCALE * time_scale_rounds
        squared_levels = SHORT_LEVEL**2, LONG_LEVEL**2
        self.packed_limits = LIMITS.pack(
            UPDATE_INTERVAL_ROUNDS,
            # A block's first interval is incomplete, so it is not measured.
            max(SPREAD_SMOOTHING, 1 / (1 + interval_count)) if interval_count else 0.0,
            interval_count * GOLDEN_RATIO % 1,  # the dither that makes the decay unbiased
            *(SHORT_RETENTION, 1 - UPDATE_INTERVAL_ROUNDS / memory_rounds),
            SHORT_RETENTION_PER_ROUND,
            *(MIN_SPREAD / FLOW_UNIT, MAX_OFFSET / FLOW_UNIT, SHORT_PEAK, LONG_PEAK),
            *(MEAN_PEAK * self._mean_spread, ENERGY_FACTOR),
            *(LONG_LEVEL**2, ENERGY_ALLOWANCE * LONG_LEVEL**2),
            *(level * self._row_variance for level in squared_levels),
            *(level * ENERGY_ALLOWANCE * self._largest_variance for level in squared_levels),
        )

    def _update_shares(self, parameters: Float32Array) -> None:
        sizes = np.array(self._quantizer.field_sizes)
        starts = np.cumsum(sizes) - sizes
        counts = np.maximum(self._row_counts, 1e-6)
        counts *= np.exp(np.clip(parameters, -MAX_SHARE_WEIGHT, MAX_SHARE_WEIGHT))
        totals = np.add.reduceat(counts, starts) * (1 + UNIFORM_COUNT_SHARE)
        uniform_shares = UNIFORM_COUNT_SHARE / (1 + UNIFORM_COUNT_SHARE) / sizes.astype(np.float32)
        is_parameter = np.arange(BLOCK_SIZE) < self._quantizer.blocks[:, 1:2]
        self.shares[is_parameter] = counts / totals.repeat(sizes) + uniform_shares.repeat(sizes)
        spreads = np.maximum(self.spreads, np.float32(MIN_SPREAD / FLOW_UNIT))
        variances = self.shares * spreads**2
        self._row_variance, self._largest_variance = float(variances.sum()), float(variances.max())
        self._mean_spread = math.sqrt((self.shares * variances).sum())

    def get_status(self, slot: int) -> LimitStatus:
        if slot not in self.accounts:
            return LimitStatus(False, 0.0)
        statistics = np.frombuffer(self.accounts[slot], np.float32, offset=self._statistics_offset)
        share = float(statistics[::2].sum()) / len(self._row_counts)
        excess = float(statistics[1::2].max())
        return LimitStatus(share >= REPORTED_SHARE or excess >= REPORTED_EXCESS, share)


def compute_tolerances(
    rates: Float64Array, noise_multipliers: Float64Array, own_index: int
) -> Float64Array:
    """Return the factor on the limits of a link from each member to member `own_index`.

    A member with more weight adds more noise, at either end of the link.
    """
    variances = compute_relative_signals(rates, noise_multipliers) ** 2 + TRANSIT_VARIANCE
    # A light member gets the median's limits, because its rounding adds as much noise.
    ratios: Float64Array = np.maximum(1, variances / compute_median(variances))
    return np.sqrt(ratios + OWN_VARIANCE_SHARE * (ratios.item(own_index) - 1))
