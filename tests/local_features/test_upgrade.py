"""The trees of release 0.6.0 read their rows' own labels."""

import msgspec
import numpy as np

from meshwell.core import WriteQueue, logged_state
from meshwell.migrations.version_5 import LOCAL_FEATURES_FIELD_INDEX
from tests.local_features import test_learner
from tests.local_features.test_learner import assert_equal_terms, create_history

shrink_limits, member = test_learner.shrink_limits, test_learner.member


def test_trees_of_version_5_never_score_and_are_fitted_again(member, monkeypatch):
    later, encode_checkpoint = create_history()[1], logged_state.encode_checkpoint
    expected = member.score_rows(later)

    def encode_version_5(*arguments):
        fields = msgspec.msgpack.decode(encode_checkpoint(*arguments)[1:])
        del (state := fields[LOCAL_FEATURES_FIELD_INDEX])[7:]
        state[4][-1:-1] = b"", b""  # the probes
        return b"\5" + msgspec.msgpack.encode(fields)

    with monkeypatch.context() as patch:
        patch.setattr(logged_state, "encode_checkpoint", encode_version_5)
        member.write_checkpoint()
    member.network.stalled_queues.add((0, WriteQueue.REFITS))
    member.restart_learner()
    assert not member.model.has_trees
    assert np.isnan(member.score_rows(later)).all()
    member.network.stalled_queues.clear()
    member.network.run_rounds(30)
    assert_equal_terms(member.score_rows(later), expected)
