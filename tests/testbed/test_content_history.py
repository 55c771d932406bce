"""A return toward earlier content is a rollback, unless the member learned it from new sums."""

import numpy as np
import pytest

from meshwell_testbed import records
from meshwell_testbed.checker import ContentHistory, MemberChecker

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
        snapshot = records.SnapshotServed(float(index), index, logits, learned_logits, 0.0)
        results.append(history.add_snapshot(snapshot) is not None)
    assert results == [False, False, is_rollback]


@pytest.mark.parametrize(
    ("gain_shares", "is_rollback"),
    [((0, -0.1, 0), False), ((0, 0.01, 0), False), ((0, 0.05, 0), True), ((None,) * 3, True)],
)
def test_learned_return_must_lose_no_accuracy(gain_shares, is_rollback):
    history = ContentHistory()
    for index, (share, gain_share) in enumerate(zip((0, 1, 0.1), gain_shares, strict=True)):
        logits = tuple((share * MOVE).tolist())
        snapshot = records.SnapshotServed(float(index), index, logits, logits, gain_share)
        found = history.add_snapshot(snapshot)
    assert (found is not None) == is_rollback


@pytest.mark.parametrize(("round_number", "is_violation"), [(90, True), (101, False)])
def test_round_must_exceed_the_true_round_after_a_lost_offset(round_number, is_violation):
    checker, logits = MemberChecker(0, 0.0, 1.0), tuple(MOVE.tolist())
    checker.add_entry(records.SnapshotServed(99.0, 5_000, logits))
    checker.add_entry(records.DiskLost(100.0, offset_free_round=100))
    checker.add_entry(records.SnapshotServed(110.0, round_number, logits))
    assert bool(checker.find_violations()) == is_violation
