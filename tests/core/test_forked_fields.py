"""Members whose versions give one index to different fields mix nothing for those fields."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.config.model_changes import plan_change
from meshwell.features import BENCHMARK_FEATURES, Field
from meshwell.storage.records import RecordError
from tests.core.network import GENESIS_TIME_S, Network

COMMON_FIELD, FOUNDING_COUNT = Field(("channel",), 5), BENCHMARK_FEATURES.parameter_count


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize(("name", "size"), [("terminal", 7), ("wallet", 7), ("wallet", 4)])
def test_only_equal_appended_fields_are_mixed(tmp_path, name, size, is_wiped):
    """Three members have trained `channel` and `terminal`. Member 0 has `channel` and `name`."""
    network = Network(tmp_path, 4)
    base = network.alliance
    network.run_rounds(60)
    for slot in 1, 2, 3, 0:
        field = Field(("terminal",), 7) if slot else Field((name,), size)
        features = replace(base.features, fields=(*base.features.fields, COMMON_FIELD, field))
        network.alliance = replace(base, **plan_change(base, GENESIS_TIME_S, features, None))
        is_replaced = is_wiped and slot == 0
        (network.replace_disk if is_replaced else network.restart_learner)(slot)
    for (_, learner), (slot, peer) in itertools.permutations(network.learners.items(), 2):
        learner.set_peer_fields(slot, peer.field_digests)
    for slot in 1, 2, 3:
        network.learners[slot]._shared.rule.state.weights[FOUNDING_COUNT + np.array([0, 5])] = 2
    network.run_rounds(200)
    weights = network.learners[0]._shared.rule.state.weights[FOUNDING_COUNT:]
    assert weights[0] > 1
    assert (weights[5] > 1) == (name == "terminal")
    assert all(learner.get_status().neighbors for learner in network.learners.values())


@pytest.mark.xfail(strict=True, raises=RecordError, reason="stored rows cannot lose a field")
def test_member_keeps_its_rows_when_it_leaves_the_fields_of_its_fork(tmp_path):
    network = Network(tmp_path, 2)
    base = network.alliance
    network.run_rounds(60)
    network.send_rows(network.create_rows(range(1, 101)))
    for name in "wallet", "terminal":
        features = replace(base.features, fields=(*base.features.fields, Field((name,), 7)))
        network.alliance = replace(base, **plan_change(base, GENESIS_TIME_S, features, None))
        learner = network.restart_learner(0)
        network.run_rounds(10)
    assert learner.get_status().transaction_count == 100


@pytest.mark.parametrize("is_wiped", [False, True])
def test_peers_that_send_no_digests_mix_their_appended_fields(tmp_path, is_wiped):
    """Release 0.6.0 sends none, and counts the votes of a member that would ignore its weights."""
    network = Network(tmp_path, 4)
    base = network.alliance
    network.run_rounds(60)
    features = replace(base.features, fields=(*base.features.fields, COMMON_FIELD))
    network.alliance = replace(base, **plan_change(base, GENESIS_TIME_S, features, None))
    for slot in 1, 2, 3:
        network.restart_learner(slot)._shared.rule.state.weights[FOUNDING_COUNT] = 2
    (network.replace_disk if is_wiped else network.restart_learner)(0)
    for slot in 1, 2, 3:
        network.learners[0].set_peer_fields(slot, b"")
    network.run_rounds(200)
    assert all(x._shared.rule.state.weights[FOUNDING_COUNT] > 1 for x in network.learners.values())
