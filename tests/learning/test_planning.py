"""The plan's kernel against its twin."""

import numpy as np
import pytest

from meshwell.features import BENCHMARK_FEATURES
from meshwell.learning.fields import Fields
from meshwell.learning.planning import WindowPlanner
from meshwell.learning.state import CODES_PER_UNIT, MAX_CODES, MIN_CODES, SharedState
from tests.learning import planning_twin


def draw_state(rng, parameter_count, is_extreme):
    """Values are within the ranges that a merge allows. Extreme ones are at their ends."""
    state = SharedState(parameter_count)
    rows = state.weights, state.log_variances, state.log_exposures
    kinds = np.isin(np.arange(parameter_count + 1), [0, parameter_count]).astype(int)
    lows, highs = ((codes / CODES_PER_UNIT)[:, kinds] for codes in (MIN_CODES, MAX_CODES))
    for row, low, high in zip(rows, lows, highs, strict=True):
        shares = rng.random(len(row)) ** rng.choice([0.5, 1, 4])
        row[:] = low + (high - low) * (shares.round() if is_extreme else shares)
    return state


@pytest.mark.parametrize("is_extreme", [False, True])
@pytest.mark.parametrize("field_sizes", [(1, 2), (1, 7, 33, 500), BENCHMARK_FEATURES.field_sizes])
def test_plan_equals_that_of_the_twin(field_sizes, is_extreme):
    rng, fields = np.random.default_rng(len(field_sizes)), Fields(field_sizes)
    for _ in range(30):
        state = draw_state(rng, sum(field_sizes), is_extreme)
        arguments = int(rng.choice([0, 20, 10**6])), float(rng.choice([8, 429, 4e5]))
        plans = []
        for planner in (WindowPlanner(state, fields), planning_twin.WindowPlanner(state, fields)):
            planner.plan_cycle(*arguments)
            arrays = planner.exposures, planner.allocations, planner.couplings, planner.odds
            logits = [planner.estimate_mean_logit(scale * state.weights) for scale in (1, 0.4)]
            plans.append((np.stack([*arrays, *planner.weighting[:4]]), logits))
        np.testing.assert_allclose(plans[0][0], plans[1][0], rtol=1e-3, equal_nan=False)
        assert plans[0][1] == pytest.approx(plans[1][1], abs=2e-3)
