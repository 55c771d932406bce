"""Members that release nothing still give each other their states."""

import numpy as np
import pytest

from meshwell_testbed.faults import DiskRollback, DiskWipe, SettingsChange
from tests.simulation.support import get_violations, start_simulation

TIMING = {"members": [0], "start_round": 200, "duration_rounds": 5}


@pytest.mark.parametrize("member_count", [2, 3, 12])
@pytest.mark.parametrize(
    "loss", [DiskWipe(**TIMING), DiskRollback(**TIMING, age_rounds=170, is_declared=True)]
)
def test_member_without_its_disk_adopts_the_model_of_exhausted_members(member_count, loss):
    exhaustion = SettingsChange(members=range(member_count), start_round=120, cap_factor=0.25)
    with start_simulation(member_count, [exhaustion, loss]) as simulation:
        simulation.run_rounds(199)
        expected = simulation.get_snapshots()[0]
        simulation.run_rounds(100)
        snapshot = simulation.get_snapshots()[0]
        assert snapshot is not None
        np.testing.assert_allclose(snapshot.parameters, expected.parameters, atol=0.05)
        assert get_violations(simulation) == []
