"""Forecasts of privacy spend from public values, with the learner's own schedule and accountant."""

import math
from collections.abc import Sequence

import msgspec

from meshwell.features import FeatureSpec
from meshwell.learning import DRAW_INTERVAL_ROUNDS, Schedule, ScheduleSettings
from meshwell.privacy import Accountant, compute_epsilon, compute_mu_limit

FORECAST_ROUND_COUNTS = (5, 50, 300, 1_500, 18_000)


class SpendPoint(msgspec.Struct, frozen=True):
    time_s: float
    epsilon: float


class BudgetForecast(msgspec.Struct, frozen=True):
    """Spend of a learner that starts at genesis and releases in every round.

    Spend converges to `epsilon_limit`. If that is above the cap, the learner stops sending at
    `exhaustion_time_s`, which is None if it does not stop within the forecast. `field_noise` is the
    smallest standard deviation that a draw adds to the gradient sum of a field's parameter.
    """

    epsilon_cap: float
    delta: float
    noise_multiplier: float
    epsilon_limit: float
    exhaustion_time_s: float | None
    spend: list[SpendPoint]
    epsilon_by_transaction_count: dict[int, float]
    field_noise: dict[str, float]


def forecast_budget(
    epsilon_cap: float,
    delta: float,
    noise_multiplier: float,
    features: FeatureSpec,
    settings: ScheduleSettings,
    transaction_counts: Sequence[int],
) -> BudgetForecast:
    schedule = Schedule(settings, features.field_sizes)
    mu_cap = compute_mu_limit(epsilon_cap, delta)
    mu_by_round = _project_mu(schedule, noise_multiplier, mu_cap)
    last_round = len(mu_by_round) - 1
    is_exhausted = last_round < FORECAST_ROUND_COUNTS[-1]
    spend = [
        SpendPoint(
            round_count * settings.round_interval_s,
            compute_epsilon(mu_by_round[min(round_count, last_round)], delta),
        )
        for round_count in FORECAST_ROUND_COUNTS
    ]
    accountant = Accountant(schedule.budget_shares, noise_multiplier)
    deviations = accountant.charge_draw(schedule.get_values(0).max_couplings, math.inf)
    final_mu = min(mu_cap, 1 / noise_multiplier)
    return BudgetForecast(
        epsilon_cap,
        delta,
        noise_multiplier,
        compute_epsilon(1 / noise_multiplier, delta),
        last_round * settings.round_interval_s if is_exhausted else None,
        spend,
        # Group privacy: k rows change the sums by at most k times what one row does.
        {count: compute_epsilon(count * final_mu, delta) for count in transaction_counts},
        dict(zip(features.field_names, deviations.tolist(), strict=True)),
    )


def _project_mu(schedule: Schedule, noise_multiplier: float, mu_cap: float) -> list[float]:
    """Return mu after 0, 1, 2, ... rounds, up to the last release that the cap allows."""
    accountant = Accountant(schedule.budget_shares, noise_multiplier)
    mu_by_round = [0.0]
    for round_number in range(FORECAST_ROUND_COUNTS[-1]):
        couplings = schedule.get_values(round_number).max_couplings
        mu = math.sqrt(accountant.project_spend(couplings, 1))
        if mu > mu_cap:
            break
        if round_number % DRAW_INTERVAL_ROUNDS == 0:
            accountant.charge_draw(couplings, math.inf)
        mu_by_round.append(math.sqrt(accountant.project_spend(couplings, 0)))
    return mu_by_round
