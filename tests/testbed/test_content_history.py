"""A return toward earlier content is a rollback, whatever its cause."""

import numpy as np
import pytest

from meshwell_testbed import records
from meshwell_testbed.checker import ContentHistory, MemberChecker

MOVE = np.linspace(-0.5, 0.5, records.PROBE_ROW_COUNT)


@pytest.mark.parametrize(("final_share", "is_rollback"), [(0, True), (0.1, True), (0.3, False)])
def test_return_of_three_quarters_is_reported(final_share, is_rollback):
    history, results = ContentHistory(), []
    for index, share in enumerate([0, 1, final_share]):
        snapshot = records.SnapshotServed(float(index), index, tuple((share * MOVE).tolist()))
        results.append(history.add_snapshot(snapshot) is not None)
    assert results == [False, False, is_rollback]


@pytest.mark.parametrize(("round_number", "is_violation"), [(90, True), (101, False)])
def test_round_must_exceed_the_true_round_after_a_lost_offset(round_number, is_violation):
    checker, logits = MemberChecker(0, 0.0, 1.0), tuple(MOVE.tolist())
    checker.add_entry(records.SnapshotServed(99.0, 5_000, logits))
    checker.add_entry(records.DiskLost(100.0, offset_free_round=100))
    checker.add_entry(records.SnapshotServed(110.0, round_number, logits))
    assert bool(checker.find_violations()) == is_violation
