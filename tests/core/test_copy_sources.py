"""Reviewed rows from another export lose to a whole feed, in any order and batching of its rows."""

import numpy as np
import pytest

from meshwell.core.copy_sources import ControlCounts
from meshwell.features import LabelCode
from meshwell.privacy.id_memory import DAY_S
from meshwell.storage.transaction_segments import create_transaction_dtype

ROW_COUNT, DAY_COUNT = 20_000, 20
RNG = np.random.default_rng(0)
IS_FRAUD = RNG.random(ROW_COUNT) < 0.02
IDS, REVIEWED_IDS = np.arange(ROW_COUNT), np.flatnonzero(IS_FRAUD | (RNG.random(ROW_COUNT) < 0.02))


def send_feeds(feeds, batch_row_count, is_shuffled):
    """Each feed has its ids, and whether it is labelled. Return by id the feed that stands."""
    counts, store = ControlCounts({}), np.zeros(ROW_COUNT, create_transaction_dtype(1))
    for feed_index, (ids, is_labelled) in enumerate(feeds):
        ids = np.random.default_rng(1).permutation(ids) if is_shuffled else ids
        for part in np.split(ids, range(batch_row_count, len(ids), batch_row_count)):
            rows, first_rows = np.zeros(len(part), store.dtype), store[part]
            rows["time_s"] = (20_000 + DAY_COUNT * part / ROW_COUNT) * DAY_S
            rows["day"], rows["source"], rows["indexes"] = 1, is_labelled, feed_index
            labels = np.where(is_labelled, IS_FRAUD[part], LabelCode.TRANSACTION).astype(np.uint8)
            counts.add_batch(labels, rows["time_s"], np.inf, np.flatnonzero(first_rows["day"]))
            counts.mark_rows_without_controls(rows)
            is_kept = (first_rows["day"] == 0) | counts.find_preferred_copies(rows, first_rows)
            store[part[is_kept]] = rows[is_kept]
    return store["indexes"][:, 0]


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("batch_row_count", [1, 40, 500])
@pytest.mark.parametrize("is_feed_labelled", [False, True])
def test_feed_that_comes_first_stands(is_feed_labelled, batch_row_count, is_shuffled):
    feeds = (IDS, is_feed_labelled), (REVIEWED_IDS, not is_feed_labelled)
    assert not send_feeds(feeds, batch_row_count, is_shuffled).any()


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("batch_row_count", [40, 500])
@pytest.mark.parametrize("is_feed_labelled", [False, True])
def test_feed_that_comes_second_stands(request, is_feed_labelled, batch_row_count, is_shuffled):
    if is_feed_labelled and (is_shuffled or batch_row_count == 40):
        reason = "the first labelled copies of a day precede most of its controls"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    feeds = (REVIEWED_IDS, not is_feed_labelled), (IDS, is_feed_labelled)
    assert send_feeds(feeds, batch_row_count, is_shuffled).all()


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_labels_of_a_longer_period_replace_no_transaction(is_shuffled):
    recent_ids = IDS[-ROW_COUNT // 4 :]
    assert not send_feeds([(recent_ids, False), (REVIEWED_IDS, True)], 500, is_shuffled)[
        recent_ids
    ].any()


@pytest.mark.parametrize(
    "is_feed_labelled",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it looks like a feed that is arriving"
            ),
        ),
    ],
)
def test_export_with_a_further_product_replaces_no_reviewed_row(is_feed_labelled):
    feed_ids, export_ids = IDS[IDS % 10 > 0], np.union1d(IDS[::10], REVIEWED_IDS)
    feeds = (feed_ids, is_feed_labelled), (export_ids, not is_feed_labelled)
    assert not send_feeds(feeds, 500, False)[feed_ids].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its controls are more numerous")
def test_labelled_export_with_a_larger_product_replaces_no_reviewed_row():
    feed_ids, export_ids = IDS[::3], np.union1d(IDS[IDS % 3 > 0], REVIEWED_IDS)
    assert not send_feeds([(feed_ids, False), (export_ids, True)], 5_000, False)[feed_ids].any()
