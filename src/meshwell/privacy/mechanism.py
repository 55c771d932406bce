"""Draining residuals and the noise that masks them."""

import math
from collections.abc import Sequence

import numpy as np

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray, allocate_array
from meshwell.privacy import _mechanism
from meshwell.privacy.accountant import Accountant
from meshwell.privacy.random_source import RandomSource

# (p - label)^2 + (2.5 p (1 - p))^2 <= 1 for every p in [0, 1] and label in {0, 1}.
CURVATURE_GAIN = 2.5
CHANNEL_COUNT = 3
RANDOM_BYTES_PER_PAIR = 16  # of normals
MAX_CHUNK_PARAMETER_COUNT = 4_096  # so that the random bytes of a chunk stay in the cache


class ResidualMechanism:
    """Holds each parameter's gradient, curvature and count residuals, in memory only.

    Nothing returns or stores them. They leave through `draw_noised_residuals` alone.
    """

    def __init__(
        self,
        field_sizes: Sequence[int],
        budget_shares: Float64Array,
        noise_multiplier: float,
        random_source: RandomSource,
    ) -> None:
        self.accountant = Accountant(budget_shares, noise_multiplier)
        self._random_source = random_source
        self._field_offsets = np.cumsum([0, *field_sizes], dtype=np.int64)
        parameter_count = sum(field_sizes)
        self._residuals = allocate_array((parameter_count, CHANNEL_COUNT), np.float64)
        self._noised_residuals = allocate_array((CHANNEL_COUNT, parameter_count), np.float32)
        chunk_count = math.ceil(parameter_count / MAX_CHUNK_PARAMETER_COUNT)
        self._chunk_size = math.ceil(parameter_count / chunk_count)
        pair_count = math.ceil(CHANNEL_COUNT * self._chunk_size / 2)
        self._random_bytes = allocate_array((RANDOM_BYTES_PER_PAIR * pair_count,), np.uint8)

    def add_rows(
        self, consensus: Float32Array, indexes: IndexArray | bytes, labels: ByteArray | bytes
    ) -> None:
        """Add each row's derivatives at `consensus`, which must depend on noised values only.

        Raises ValueError, before any change, if a row has an index outside its field or a label
        other than 0 or 1, because the sensitivity bound would not hold.
        """
        _mechanism.add_rows(
            self._residuals, consensus, indexes, labels, self._field_offsets, CURVATURE_GAIN
        )

    def discard_rows(self) -> None:
        self._residuals.fill(0)

    def draw_noised_residuals(
        self, couplings: Float32Array, max_couplings: Float64Array, reserved_mu_squared: float
    ) -> Float32Array:
        """Charge one draw, drain the residuals and return them noised, one row per channel.

        `couplings` has one element per parameter and must depend on noised values only. It is
        clamped in place to its field's element of `max_couplings`, which is what the draw is
        charged for. The result is valid until the next draw.
        """
        min_deviations = self.accountant.charge_draw(max_couplings, reserved_mu_squared)
        for start in range(0, len(self._residuals), self._chunk_size):
            self._random_source.fill_bytes(self._random_bytes)
            _mechanism.mask_and_drain(
                self._residuals,
                self._noised_residuals,
                self._random_bytes,
                couplings,
                self._field_offsets,
                min_deviations,
                max_couplings,
                start,
                start + self._chunk_size,
            )
        return self._noised_residuals
