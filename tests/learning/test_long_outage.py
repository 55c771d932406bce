"""A state that was stored during an outage never outranks one that kept running."""

import pytest

from meshwell.learning.information import Information, is_ahead

TIME_SCALE_CYCLES = 50


def run_cycles(information, cycles, gain):
    for cycle in cycles:
        information.set_cycle(cycle, TIME_SCALE_CYCLES)
        information.add_gain(gain, is_alliance_split=False)


@pytest.mark.parametrize("outage_cycles", [10, 100, 400, 1_000, 10_000])
@pytest.mark.parametrize("later_gain", [0.0, 0.1, 3.0, 40.0])
def test_stored_state_does_not_lead_after_traffic_has_fallen(outage_cycles, later_gain):
    run_cycles(running := Information(), range(300), 40.0)
    stored = Information(running.encode_record())
    run_cycles(running, range(300, 301 + outage_cycles), later_gain)
    stored.set_cycle(300 + outage_cycles, TIME_SCALE_CYCLES)
    assert not is_ahead(stored.total, running.total)
    assert not stored.is_empty
