"""Averaging with the neighbors' releases."""

from collections.abc import Sequence

import msgspec
import numpy as np

from meshwell.arrays import Float32Array
from meshwell.learning import _loops
from meshwell.learning.defense import UPDATE_INTERVAL_ROUNDS, FlowLimiter
from meshwell.learning.quantization import Quantizer


class NeighborRelease(msgspec.Struct, gc=False):
    """`_loops.c` reads the fields in this order."""

    slot: int
    payload: bytes
    degree: int  # the larger degree of the link's two ends
    delay_rounds: float  # the link's delay beyond one round
    tolerance: float  # from `compute_tolerances`


class Mixer:
    def __init__(self, quantizer: Quantizer, row_counts: Float32Array) -> None:
        """`row_counts` is the live array `StepRule.row_counts`."""
        self._quantizer = quantizer
        self.limiter = FlowLimiter(quantizer, row_counts)

    def mix_releases(
        self,
        consensus: Float32Array,
        own_release: Float32Array,
        own_payload: bytes,
        neighbors: Sequence[NeighborRelease],
        time_scale_rounds: int,
    ) -> None:
        """Write `own_release + sum of weight * (neighbor payload - own payload)` to `consensus`.

        Both ends of a link use the same weight and the same two payloads, so mixing preserves the
        network's sum. A delayed release holds the network back in proportion to weight times
        delay, so the weight is `1 / ((1 + degree) * (1 + delay_rounds))`.

        Each term of the sum passes through the limiter.
        """
        if not neighbors:
            consensus[:] = own_release
            return
        limiter = self.limiter
        round_index = limiter.round_count
        if round_index % UPDATE_INTERVAL_ROUNDS == 0:
            limiter.update_limits(own_release, time_scale_rounds)
        limiter.round_count += 1
        _loops.mix(
            consensus,
            own_release,
            self._quantizer.blocks,
            own_payload,
            tuple(map(msgspec.structs.astuple, neighbors)),
            limiter.accounts,
            limiter.spreads,
            limiter.shares,
            limiter.packed_limits,
            round_index,
        )

    def adopt_median(self, consensus: Float32Array, neighbors: Sequence[NeighborRelease]) -> None:
        """Move each parameter to the nearest median of the releases, as a rejoining learner does.

        With an even count, the mean of the middle two would let half of them choose the result.
        """
        releases = np.sort([self._quantizer.decode_parameters(n.payload) for n in neighbors], 0)
        middle = len(releases) // 2
        np.clip(consensus, releases[~middle], releases[middle], out=consensus)
