"""Which states of the shared model become snapshots."""

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.learning import CYCLE_ROUND_COUNT
from meshwell.learning.payload import decode_payload, encode_payload
from meshwell.learning.plausibility import Plausibility, assess_part
from meshwell.learning.rule import InformationFilter
from meshwell.learning.schedule import ScheduleSettings
from meshwell.learning.shared_model import MAX_UNMERGED_UPDATE_COUNT
from tests.learning.test_untrusted_input import SIZES, create_model

SLOTS = [1, 2, 3]


def run_cycles(model, cycles, voting_slots):
    """Each neighbor echoes the model's payloads. Only `voting_slots` include the state."""
    for schedule_round in range(cycles.start * CYCLE_ROUND_COUNT, cycles.stop * CYCLE_ROUND_COUNT):
        if data := model.run_round(schedule_round, SLOTS, True):
            message = decode_payload(data)
            for slot in SLOTS:
                echo = message if slot in voting_slots else replace(message, state=b"")
                model.receive_payload(slot, encode_payload(echo), schedule_round)


@pytest.mark.parametrize("voter_count", range(4))
def test_update_is_published_after_a_majority_vote_or_a_timeout(voter_count):
    model, voting_slots = create_model(), SLOTS[:voter_count]
    run_cycles(model, range(6), SLOTS)
    update_count, timeout_cycle = model.update_count, 6 + MAX_UNMERGED_UPDATE_COUNT
    run_cycles(model, range(6, timeout_cycle), voting_slots)
    assert (model.update_count > update_count) == (voter_count >= 2)
    run_cycles(model, range(timeout_cycle, timeout_cycle + 1), voting_slots)
    assert model.update_count > update_count


def test_vote_of_the_only_remaining_neighbor_confirms_no_update():
    model = create_model()
    run_cycles(model, range(6), SLOTS)
    update_count = model.update_count
    for step in range(CYCLE_ROUND_COUNT):
        schedule_round, slots = 6 * CYCLE_ROUND_COUNT + step, SLOTS[:1] if step else SLOTS
        data = model.run_round(schedule_round, slots, True)
        for slot in slots:
            model.receive_payload(slot, data, schedule_round)
    assert model.update_count == update_count


@pytest.mark.parametrize("has_late_labels", [False, True])
def test_state_that_calls_every_row_fraud_is_impossible(has_late_labels):
    settings = ScheduleSettings()
    own, other = (InformationFilter(settings, SIZES) for _ in range(2))
    other.state.weights[:] += 8
    other.state.log_variances[-1 if has_late_labels else 0] -= 3
    other.state.calibration[1] = np.log(2)  # the age from which the intercept is derived
    part = other.state.decode_part(other.state.encode_part())
    assert assess_part(own, part) is Plausibility.IMPOSSIBLE
