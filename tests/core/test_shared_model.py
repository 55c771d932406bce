import math
from unittest import mock

import numpy as np

from meshwell.core.shared_model import ConsensusModel
from meshwell.learning import (
    DRAW_INTERVAL_ROUNDS,
    NeighborRelease,
    ScheduleSettings,
    compute_member_scale,
)
from tests.core.network import SeededSource


def test_snapshot_of_a_listener_ignores_its_last_increment():
    model = ConsensusModel(ScheduleSettings(), (1, 16), 1.5, SeededSource(0), None)
    model.is_adopting = False
    model._step_rule.increment.fill(1)
    payload = model.quantizer.encode_parameters(model.schedule.create_prior(), 0)
    releases = [NeighborRelease(slot, payload, 3, 0.0, 1.0) for slot in range(3)]
    for schedule_round in range(100):
        model.merge_releases(releases, len(releases), schedule_round)
    expected = model.quantizer.decode_parameters(payload)
    np.testing.assert_allclose(model.snapshot.parameters, expected, atol=0.02)


def test_member_scale_is_computed_once_per_draw():
    model = ConsensusModel(ScheduleSettings(), (1, 16), 1.5, SeededSource(0), None)
    get_scale = mock.Mock(return_value=compute_member_scale(np.ones(4), np.ones(4), 0, 4))
    for _ in range(3 * DRAW_INTERVAL_ROUNDS):
        model.create_payload(model.schedule.get_values(0), get_scale, math.inf)
    assert get_scale.call_count == 3
