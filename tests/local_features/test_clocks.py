"""A wrong clock at a start leaves the card history intact."""

import numpy as np
import pytest

from meshwell.features import RowKind
from meshwell.local_features import model
from tests.core.network import GENESIS_TIME_S
from tests.local_features import test_learner
from tests.local_features.histories import DAY_S
from tests.local_features.test_learner import assert_equal_terms, create_history, select_rows

shrink_limits, member = test_learner.shrink_limits, test_learner.member


@pytest.mark.parametrize("max_fully_indexed_count", [1_000, 10**6])
def test_rows_from_a_fast_clock_hide_no_scored_row(member, monkeypatch, max_fully_indexed_count):
    monkeypatch.setattr(model, "MAX_FULLY_INDEXED_ROW_COUNT", max_fully_indexed_count)
    later, time_s = create_history()[1], GENESIS_TIME_S + 200 * DAY_S
    expected = member.score_rows(later)
    stamped = select_rows(later, slice(300)) | {"event_time": np.full(300, time_s)}
    stamped["transaction_id"] = stamped["transaction_id"] + 10**9
    batch = member.encode_rows(stamped, RowKind.LABELLED)
    member.model.add_batch(batch, member.model.create_rows(batch, time_s), 0, batch.labels, time_s)
    member.write_checkpoint()
    member.restart_learner()
    assert_equal_terms(member.score_rows(later), expected)


def test_slow_clock_drops_no_card(tmp_path, monkeypatch):
    member, later = test_learner.Member(tmp_path, 3), create_history()[1]
    member.network.run_rounds(60)  # The ledger gets a time on which the members agree.
    monkeypatch.setattr(type(member.learner), "wall_s", GENESIS_TIME_S - 3 * DAY_S)
    member.send_rows(later)
    assert member.model.get_status().history_row_count == len(later["hour"])
