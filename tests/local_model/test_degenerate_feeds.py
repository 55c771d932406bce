"""A fit gives finite weights on any valid rows, however few or alike they are."""

import itertools

import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.local_model import LocalModel
from tests.local_model.member import NOW_S, PRIOR, TRUTH, create_history, remove_times
from tests.local_model.support import OFFSETS, SIZES, START_S, change_code, create_reports

MISSING_INDEXES = (OFFSETS[2:] - 1).tolist()


def create_rows(row_count, fraud_share, values, times):
    rows = create_history(row_count)
    rows.labels[:] = np.arange(row_count) < fraud_share * row_count
    if values == "one-merchant":
        rows.indexes[:, -1] = OFFSETS[-2]
    elif values != "distinct":
        rows.indexes[:, 1:] = MISSING_INDEXES if values == "missing" else OFFSETS[1:-1]
    if times == "equal":
        rows.event_times[:] = rows.transaction_times[:] = START_S
    return remove_times(rows) if times == "none" else rows


@pytest.mark.parametrize("kind", ["labelled", "reports", "only-reports", "retractions"])
@pytest.mark.parametrize("row_count", [1, 2, 30, 400, 5_000])
def test_degenerate_feed_gives_finite_weights(row_count, kind):
    for *traits, snapshot in itertools.product(
        [0, 0.001, 0.5, 0.99, 1],
        ["distinct", "one-merchant", "equal", "missing"],
        ["distinct", "equal", "none"],
        [PRIOR, TRUTH],
    ):
        rows = create_rows(row_count, *traits)
        transactions, reports = change_code(rows, LabelCode.TRANSACTION), create_reports(rows, 600)
        batches = {
            "labelled": [rows],
            "reports": [transactions, reports],
            "only-reports": [reports],
            "retractions": [transactions, reports, change_code(reports, LabelCode.RETRACTION, 900)],
        }[kind]
        model = LocalModel(snapshot, SIZES, 0.003, None, MISSING_INDEXES)
        with np.errstate(all="raise", under="ignore"):
            for batch in filter(lambda batch: batch.row_count, batches):
                model.learn_rows(batch, NOW_S)
                model.refit_model(snapshot)
                assert np.isfinite(model.compute_weights(snapshot)).all(), traits
