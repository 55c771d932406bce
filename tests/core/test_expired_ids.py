"""A row counts once after the usual retention of its id, and a reused id counts again."""

import math

import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.local_model.sample import find_frauds
from tests.core.test_report_join import (
    DAY_S,
    INDEXES,
    RETRACTION,
    TRANSACTION,
    count_reports,
    create_reports,
    create_transactions,
    restart_learner,
    send_batch,
)
from tests.core.test_resent_transactions import (
    FRAUD_IDS,
    IDS,
    OTHER_INDEXES,
    change_features,
    check_sample,
    network,
    resend_batch,
    skip_days,
    upgrade_learner,
)

__all__ = ["network"]


@pytest.mark.parametrize("lead_s", [math.nan, 200 * DAY_S])
@pytest.mark.parametrize(
    ("label", "day_count"), [(TRANSACTION, 9), (TRANSACTION, 119), (LabelCode.LEGITIMATE, 119)]
)
def test_stored_row_without_a_time_counts_once(network, label, day_count, lead_s):
    rows = create_transactions(IDS, network.now.wall_s + lead_s, label)
    send_batch(network, rows)
    restart_learner(network)
    network.run_rounds(60)
    skip_days(network, day_count)
    send_batch(network, change_features(rows))
    check_sample(network, INDEXES, [])


def test_declared_resend_without_times_keeps_the_stored_rows(network):
    send_batch(network, create_transactions(IDS, network.now.wall_s))
    skip_days(network, 10)
    resend_batch(network, change_features(create_transactions(IDS, math.nan)))
    check_sample(network, INDEXES, [])


@pytest.mark.parametrize("day_count", [9, 125])
def test_reused_id_is_another_transaction(network, day_count):
    send_batch(network, create_transactions(IDS, network.now.wall_s))
    old_fraud_ids = (
        FRAUD_IDS[::2] if day_count > 121 else []
    )  # A report prolongs its id's retention.
    send_batch(network, create_reports([*old_fraud_ids, 399], network.now.wall_s))
    skip_days(network, day_count)
    send_batch(network, change_features(create_transactions(IDS, network.now.wall_s)))
    send_batch(network, create_reports(FRAUD_IDS, network.now.wall_s))
    send_batch(network, create_reports(FRAUD_IDS[:5], network.now.wall_s + 60, RETRACTION))
    for _ in range(2):
        state = network.learners[0]._logged
        state.local_model.refit_model(state.snapshot)
        sample = state.local_model._sample
        expected_frauds = np.vstack([INDEXES[old_fraud_ids], OTHER_INDEXES[FRAUD_IDS[5:]]])
        for rows, expected in (
            (sample, np.vstack([INDEXES[IDS], OTHER_INDEXES[IDS]])),
            (sample[find_frauds(sample["code"])], expected_frauds),
        ):
            assert sorted(rows["indexes"].tolist()) == sorted(expected.tolist())
        restart_learner(network, has_checkpoint=True)


@pytest.mark.parametrize("day_count", [65, 119])
def test_cumulative_dispute_file_counts_each_report_once(network, day_count):
    send_batch(network, create_transactions(IDS, time_s := network.now.wall_s))
    send_batch(network, reports := create_reports(FRAUD_IDS, time_s + 1))
    skip_days(network, day_count)
    assert send_batch(network, reports).duplicate_row_count == len(FRAUD_IDS)
    assert count_reports(network) == (len(FRAUD_IDS), 0)


@pytest.mark.parametrize("is_report_first", [False, True])
@pytest.mark.parametrize("day_count", [30, 70])
def test_declared_resend_counts_no_report_twice(network, day_count, is_report_first):
    network.learners[0]._logged.join.compute_id_times = lambda *_: b""  # as in release 0.5.0
    batches = [
        create_transactions(IDS, time_s := network.now.wall_s),
        create_reports(FRAUD_IDS, time_s + 1),
        create_reports(FRAUD_IDS[:5], time_s + 60, RETRACTION),
    ]
    for rows in batches:
        send_batch(network, rows)
    skip_days(network, day_count)
    upgrade_learner(network)
    for rows in batches[is_report_first:] + batches[:is_report_first]:
        resend_batch(network, rows)
    assert count_reports(network) == (len(FRAUD_IDS) + 5, 0)
    check_sample(network, INDEXES, FRAUD_IDS[5:])


@pytest.mark.parametrize(("day_count", "is_matched"), [(0, True), (7, True), (9, False)])
def test_upgraded_member_without_late_reports_joins_reports_for_a_week(
    network, day_count, is_matched
):
    upgrade_learner(network)
    restart_learner(network, has_late_reports=False)
    network.run_rounds(60)
    send_batch(
        network, create_transactions(IDS, time_s := network.now.wall_s, LabelCode.LEGITIMATE)
    )
    skip_days(network, day_count)
    send_batch(network, create_reports(FRAUD_IDS, time_s + 1))
    assert count_reports(network) == (len(FRAUD_IDS), 0)[:: 1 if is_matched else -1]
    check_sample(network, INDEXES, FRAUD_IDS * is_matched)
