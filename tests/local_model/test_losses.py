"""The losses in the status compare the local model with the same model without a snapshot."""

import numpy as np
import pytest

from tests.local_model.member import PRIOR, ROW_COUNT, TRUTH, Member, create_history, remove_labels
from tests.local_model.support import TERMINAL, create_reports


def create_batches(seed, has_reports):
    """Terminals turn fraudulent one after another, which only the ratios can follow."""
    rows, numbers = create_history(seed=seed), np.arange(0, ROW_COUNT, 250)
    rows.indexes[numbers, -1], rows.labels[numbers] = TERMINAL - numbers // 3_000, 1
    return [remove_labels(rows), create_reports(rows, 600)] if has_reports else [rows]


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("truth_share", [0, 0.001, 1])
def test_alone_loss_is_the_local_loss_without_a_snapshot(truth_share, seed, has_reports):
    batches = create_batches(seed, has_reports)
    snapshot = PRIOR + np.float32(truth_share) * (TRUTH - PRIOR)
    losses, expected = (
        Member(item).send_rows(*batches).model.get_losses() for item in (snapshot, PRIOR)
    )
    assert losses.alone == pytest.approx(expected.local, rel=0.01)
    assert expected.alone == pytest.approx(expected.local)
