"""One adoption ends a lag, even while each update is a clear lead."""

import pytest

from meshwell.learning import CYCLE_ROUND_COUNT, shared_model
from tests.learning.lockstep import LockstepAlliance


@pytest.mark.parametrize("lagging_count", [1, 2])
def test_adoptions_do_not_repeat_while_the_gain_rises(monkeypatch, lagging_count):
    alliance = LockstepAlliance(8, 0)
    alliance.run_cycles(10)
    monkeypatch.setattr(
        shared_model, "compute_gain", lambda *_: 1.5 ** (alliance._round // CYCLE_ROUND_COUNT)
    )
    for model in alliance.models[:lagging_count]:
        model._windows = None  # It misses one update.
    behind_counts = []
    for _ in range(10 * CYCLE_ROUND_COUNT):
        alliance.run_round()
        behind_counts.append(sum(model.is_outdated for model in alliance.models))
    assert max(behind_counts) == lagging_count
    assert not any(behind_counts[3 * CYCLE_ROUND_COUNT :])
