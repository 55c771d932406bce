"""The textbook rule as a baseline: one decaying weight on everything that a learner hears.

A learner keeps its exact model, sends it with noise, and moves toward its neighbors' noised models
with the coupling weight. Both forms are favored in two ways: the accounting assumes that gradient
steps are non-expansive, and they are evaluated on exact models, which they may not publish.
"""

from collections.abc import Sequence
from enum import Enum

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float32Array, Float64Array
from meshwell.features import EncodedBatch, compute_probabilities
from meshwell.learning import ScheduleSettings
from meshwell.privacy import DEFAULT_DELTA, calibrate_noise_multiplier
from meshwell_testbed.evaluation.measures import compute_logits, create_thread_pool

DECAY_ROUNDS, STEP_DECAY, COUPLING_DECAY = 1_000, 0.77, 0.65
GROUP_SIZE = 8  # members per task of the thread pool


class TextbookNoise(Enum):
    LAPLACE = "laplace"  # as published: the budget is the sum of every round's epsilon
    GAUSSIAN = "gaussian"  # favored again: exact composition of Gaussian mechanisms


# (initial step, initial coupling) at TUNED_MEMBER_COUNT, from the grids in journal/update-rule.md.
# Fewer or stricter members leave more noise in the mean, so their best step is smaller.
TUNED_MEMBER_COUNT, TUNED_EPSILON, PRECISION_EXPONENT = 600, 4.0, 0.375
INITIAL_RATES = {TextbookNoise.LAPLACE: (0.018, 0.8), TextbookNoise.GAUSSIAN: (0.06, 0.2)}


def compute_rates(noise: TextbookNoise, round_index: int) -> tuple[float, float]:
    """Return the round's step and coupling weight."""
    step, coupling = INITIAL_RATES[noise]
    age = 1 + round_index / DECAY_ROUNDS
    return step * age**-STEP_DECAY, coupling * age**-COUPLING_DECAY


def compute_noise_scale(noise: TextbookNoise, round_index: int, field_count: int) -> float:
    """Return the noise scale for epsilon 1 (Laplace) or for noise multiplier 1 (Gaussian).

    A row moves `field_count` parameters by at most one step each, and that difference shrinks by
    `1 - coupling` per round. These scales make its cost over all later rounds telescope to 1, up to
    the step's decay during those rounds, which is ignored in the baseline's favor.
    """
    step, coupling = compute_rates(noise, round_index)
    if noise is TextbookNoise.LAPLACE:
        return step * field_count / coupling
    return step * float(np.sqrt(field_count / (coupling * (2 - coupling))))


class TextbookNetwork:
    """All members in synchronous rounds. `models` has one row of parameters per member."""

    def __init__(
        self,
        noise: TextbookNoise,
        epsilon_caps: Sequence[float],
        field_sizes: Sequence[int],
        settings: ScheduleSettings,
        seed: int,
    ) -> None:
        """`epsilon_caps` has one element per member."""
        self.models: Float32Array = np.zeros((len(epsilon_caps), sum(field_sizes)), np.float32)
        self.models[:, 0] = np.log(settings.base_rate / (1 - settings.base_rate))
        self._releases = np.empty_like(self.models)
        self._noise, self._field_count = noise, len(field_sizes)
        self._noise_factors = [
            1 / cap
            if noise is TextbookNoise.LAPLACE
            else calibrate_noise_multiplier(cap, DEFAULT_DELTA)
            for cap in epsilon_caps
        ]
        precision = sum((cap / TUNED_EPSILON) ** 2 for cap in epsilon_caps) / TUNED_MEMBER_COUNT
        self.step_factor: float = min(1.0, precision**PRECISION_EXPONENT)
        self._generators = np.random.default_rng([seed, 12]).spawn(len(epsilon_caps))

    def run_round(
        self, round_index: int, batches: Sequence[EncodedBatch], adjacency: NDArray[np.int64]
    ) -> None:
        """`adjacency` has one row of neighbors per member, in which -1 is no neighbor."""
        step, coupling = compute_rates(self._noise, round_index)
        scale = compute_noise_scale(self._noise, round_index, self._field_count)
        member_count = len(self.models)
        step, scale = step * self.step_factor, scale * self.step_factor
        groups = np.array_split(range(member_count), -(-member_count // GROUP_SIZE))

        def create_releases(members: NDArray[np.int64]) -> None:
            for member in members:
                self.models[member] -= step * self._compute_gradient(member, batches[member])
                noise = self._draw_noise(member) * (scale * self._noise_factors[member])
                np.add(self.models[member], noise, out=self._releases[member])

        def mix_releases(members: NDArray[np.int64]) -> None:
            for member in members:
                if len(neighbors := adjacency[member][adjacency[member] >= 0]):
                    mean = self._releases[neighbors].mean(axis=0)
                    self.models[member] += coupling * (mean - self.models[member])

        with create_thread_pool(None) as pool:
            list(pool.map(create_releases, groups))
            list(pool.map(mix_releases, groups))

    def _compute_gradient(self, member: int, batch: EncodedBatch) -> Float64Array:
        probabilities = compute_probabilities(compute_logits(self.models[member], batch.indexes))
        errors = np.repeat(probabilities - batch.labels, self._field_count)
        gradient = np.bincount(batch.indexes.ravel(), errors, self.models.shape[1])
        return gradient.astype(np.float64, copy=False)

    def _draw_noise(self, member: int) -> Float32Array:
        generator, size = self._generators[member], len(self.models[member])
        if self._noise is TextbookNoise.GAUSSIAN:
            return generator.standard_normal(size, np.float32)
        noise = generator.standard_exponential(size, np.float32)
        noise -= generator.standard_exponential(size, np.float32)
        return noise
