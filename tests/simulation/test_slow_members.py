"""A member whose links are all slow, so that a full state takes 18 or 53 rounds."""

import pytest

from meshwell_testbed.faults import DiskRollback, DiskWipe, LinkFault, Shutdown, create_partition
from meshwell_testbed.simulation import SimulationSettings, run_simulation

START_ROUND = 150


def create_faults(name, member_count, bytes_per_s):
    others, bits_per_s = range(1, member_count), 8 * bytes_per_s
    timing = {"members": [0], "start_round": START_ROUND}
    return [
        LinkFault(members=[0], start_round=30, bits_per_s=bits_per_s),
        LinkFault(members=others, targets=[0], start_round=30, bits_per_s=bits_per_s),
        *{
            "restart": [Shutdown(**timing, duration_rounds=100)],
            "general_restart": [
                Shutdown(members=range(member_count), start_round=START_ROUND, duration_rounds=5),
                DiskWipe(**timing, duration_rounds=5),
            ],
            "partition": create_partition([[0], others], START_ROUND, 300),
            "wipe": [DiskWipe(**timing, duration_rounds=5)],
            "rollback": [DiskRollback(**timing, duration_rounds=5, age_rounds=120)],
        }[name],
    ]


@pytest.mark.parametrize("name", ["restart", "general_restart", "partition", "wipe", "rollback"])
@pytest.mark.parametrize(("member_count", "bytes_per_s"), [(5, 45_000), (3, 15_000), (2, 45_000)])
def test_slow_member_rejoins_and_serves_no_older_model(name, member_count, bytes_per_s):
    faults = create_faults(name, member_count, bytes_per_s)
    settings = SimulationSettings(member_count, 1, max_recovery_rounds=250)
    assert run_simulation(settings, faults=faults).violations == []
