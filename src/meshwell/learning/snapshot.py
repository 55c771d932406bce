"""The published model: a moving average of the consensus state that follows jumps quickly."""

import numpy as np

from meshwell.arrays import Float32Array, allocate_array, allocate_copy
from meshwell.learning import _loops

BLOCK_SAMPLE_COUNT = 5  # samples are averaged in blocks first, which hides their rounding noise
# Per round. It does not decay with the schedule, so that snapshots agree soon after a partition.
SMOOTHING = 0.027
# The smoothing doubles at a squared difference of JUMP_VARIANCE + JUMP_PER_NOISE * noise variance.
# The noise is measured per parameter, because it is larger at and next to a heavy member. It
# comes in bursts of several blocks, which a lower JUMP_PER_NOISE would take for jumps.
JUMP_VARIANCE = 0.012
JUMP_PER_NOISE = 40.0
NOISE_SMOOTHING = 0.1  # per block
# A learner's own increment moves its state before it has spread to the others. Subtracting this
# multiple of it brings the sample closer to the network's mean. See journal/snapshot-noise.md.
OWN_INCREMENT_SHARE = 0.25
WARM_UP_SAMPLE_COUNT = 2 * BLOCK_SAMPLE_COUNT


class SnapshotAverage:
    def __init__(self, parameters: Float32Array) -> None:
        self.parameters = allocate_copy(parameters)
        self.update_count = 0  # increases whenever `parameters` may have changed
        self._warm_up_parameters: Float32Array | None = None
        self._state = allocate_array((3, len(parameters)), np.float32)  # as `step.h` describes
        self._state[1] = parameters
        self._block_total = self._state[0]
        self._sample_count = BLOCK_SAMPLE_COUNT * round(1 / SMOOTHING)

    @property
    def is_warming_up(self) -> bool:
        return self._warm_up_parameters is not None

    def restart(self) -> None:
        """Forget the average. `parameters` keeps its value until the warm-up ends."""
        self._warm_up_parameters = self.parameters.copy()
        self._block_total.fill(0)
        self._sample_count = 0

    def add_sample(
        self, consensus: Float32Array, own_increment: Float32Array | None = None
    ) -> None:
        """`own_increment` is that of the own release that was just mixed into `consensus`."""
        if own_increment is None:
            self._block_total += consensus
        else:
            _loops.add_sample(self._block_total, consensus, own_increment, OWN_INCREMENT_SHARE)
        self._sample_count += 1
        if self._sample_count % BLOCK_SAMPLE_COUNT:
            return
        average = self.parameters if self._warm_up_parameters is None else self._warm_up_parameters
        _loops.update_average(
            average,
            self._state,
            BLOCK_SAMPLE_COUNT,
            BLOCK_SAMPLE_COUNT / self._sample_count,
            SMOOTHING * BLOCK_SAMPLE_COUNT,
            JUMP_VARIANCE,
            JUMP_PER_NOISE,
            NOISE_SMOOTHING,
        )
        self.update_count += 1
        if self._sample_count == WARM_UP_SAMPLE_COUNT:
            self.parameters[:], self._warm_up_parameters = average, None
