"""What a privacy cap means, computed from public values alone."""

from collections.abc import Sequence

import msgspec

from meshwell.privacy import compute_epsilon, compute_mu_limit


class Budget(msgspec.Struct, frozen=True):
    epsilon_cap: float
    delta: float
    noise_multiplier: float
    epsilon_limit: float  # the whole cost of sharing one transaction with this noise
    is_exhausted: bool  # that cost is above the cap, so the learner shares nothing
    epsilon_by_transaction_count: dict[int, float]


def compute_budget(
    epsilon_cap: float, delta: float, noise_multiplier: float, transaction_counts: Sequence[int]
) -> Budget:
    is_exhausted = 1 / noise_multiplier > compute_mu_limit(epsilon_cap, delta)
    spent_mu = 0.0 if is_exhausted else 1 / noise_multiplier
    return Budget(
        epsilon_cap,
        delta,
        noise_multiplier,
        compute_epsilon(1 / noise_multiplier, delta),
        is_exhausted,
        # Group privacy: k rows change the sums by at most k times what one row does.
        {count: compute_epsilon(count * spent_mu, delta) for count in transaction_counts},
    )
