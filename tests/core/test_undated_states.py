"""A state that 0.3.0 stored has no information, and never outranks one that has learned since."""

import pytest

from meshwell.learning import SharedModel
from tests.core.test_information import check_model_spreads, train_until_idle


@pytest.mark.parametrize("late_slots", [[4], [2, 3, 4]])
def test_late_upgrade_adopts_the_model_of_earlier_ones(network, monkeypatch, late_slots):
    old_snapshot = network.learners[0].get_snapshot().parameters
    old_snapshot[1] = 0.01
    served_logits, progress = train_until_idle(network)
    initialize_model = SharedModel.__init__

    def load_old_state(model, settings, field_sizes, source, *_):
        initialize_model(model, settings, field_sizes, source, old_snapshot.copy(), b"")

    monkeypatch.setattr(SharedModel, "__init__", load_old_state)
    for slot in late_slots:
        network.restart_learner(slot)
    check_model_spreads(network, served_logits, progress, keeper_slots=(0, 1))
