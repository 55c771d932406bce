"""A return toward earlier content is a rollback, unless the member learned it from new sums."""

import numpy as np
import pytest

from meshwell.testbed import records
from meshwell.testbed.checker import ContentHistory

MOVE = np.linspace(-0.5, 0.5, records.PROBE_ROW_COUNT)


@pytest.mark.parametrize(
    ("final_share", "final_learned_share", "is_rollback"),
    [
        pytest.param(0.1, 0.1, False, id="updates made the return"),
        pytest.param(0.1, 1, True, id="no update"),
        pytest.param(0.1, 0.4, True, id="updates made two thirds of it"),
        pytest.param(0.1, 1.9, True, id="updates led the other way"),
        pytest.param(0, 0, True, id="an exact return"),
    ],
)
def test_return_is_reported_unless_updates_made_it(final_share, final_learned_share, is_rollback):
    history, results = ContentHistory(), []
    for index, shares in enumerate([(0, 0), (1, 1), (final_share, final_learned_share)]):
        logits, learned_logits = (tuple((share * MOVE).tolist()) for share in shares)
        snapshot = records.SnapshotServed(float(index), index, logits, learned_logits)
        results.append(history.add_snapshot(snapshot) is not None)
    assert results == [False, False, is_rollback]
