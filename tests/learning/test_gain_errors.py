"""Each member estimates a cycle's gain from its own probes, so the estimates differ."""

import numpy as np
import pytest

from tests.learning.lockstep import LockstepAlliance


@pytest.mark.parametrize("cycle_count", [4, 5, 6])
@pytest.mark.parametrize("inflation_factor", [2, 3])
def test_member_that_underestimates_a_gain_misses_no_snapshot(
    monkeypatch, cycle_count, inflation_factor
):
    alliance = LockstepAlliance(12, 0)
    averager = alliance.models[0].averager
    get_sums = averager.get_sums

    def get_inflated_sums():
        sums = get_sums()
        return sums._replace(inflation=inflation_factor * sums.inflation)

    alliance.run_cycles(cycle_count)
    with monkeypatch.context() as patch:
        patch.setattr(averager, "get_sums", get_inflated_sums)
        alliance.run_round()
    for _ in range(28):
        alliance.run_round()
        assert not alliance.models[0].is_outdated
        assert np.ptp([model.update_count for model in alliance.models]) == 0
