"""When the rows of an unfenced producer enter the mechanism."""

import numpy as np
import pytest

from meshwell.features import LabelCode
from tests.core.network import DELAY_S
from tests.core.test_sharing import DAY_S, list_shared_ids, remove_fence, skip_time

ROW_COUNT, SKIPPED_SHARE_TOLERANCE = 3_000, 0.04


def count_skipped_rows(network):
    return sum(counts.skipped for counts in network.learners[0].get_status().row_counts.values())


@pytest.mark.parametrize(
    ("age_s", "label", "delay_s", "expected_spread_s"),
    [
        (0, LabelCode.LEGITIMATE, 0.5, 600),
        (0, LabelCode.FRAUD_REPORT, 5 * DAY_S, 600),
        (7_200, LabelCode.TRANSACTION, 60, 7_200),
        (30 * DAY_S, LabelCode.FRAUD, 60, DAY_S),
        (30 * DAY_S, LabelCode.TRANSACTION, 60, 12 * DAY_S),
        (30 * DAY_S, LabelCode.FRAUD_REPORT, 5 * DAY_S, 12 * DAY_S),
    ],
)
def test_history_is_spread_over_the_time_scale_whatever_the_delay(
    network, age_s, label, delay_s, expected_spread_s
):
    """Rows that fall due during a jump of the clocks are skipped, which shows their times."""
    skip_time(network, age_s)
    network.learners[0].apply_settings(
        network.create_settings(0, delay_s=delay_s), network.alliance
    )
    remove_fence(network, "producer")
    rows = network.create_rows(range(1, ROW_COUNT + 1), -50 * DAY_S, label)
    assert network.send_rows(rows) == (ROW_COUNT, 0, 0, 0)
    raised_s = max(0, delay_s - DELAY_S)  # A raised delay first stops the watermark.
    for step_s, expected_share in ((raised_s, 0.25), (0, 0.5), (0, 0.75), (0, 1)):
        network.time_s += step_s + expected_spread_s / 4
        network.run_rounds(8)
        due_share = (count_skipped_rows(network) + len(network.shared_rows)) / ROW_COUNT
        assert due_share == pytest.approx(expected_share, abs=SKIPPED_SHARE_TOLERANCE)


def test_history_is_shared_once_across_a_restart(network):
    remove_fence(network, "producer")
    history = network.create_rows(range(1, ROW_COUNT + 1), -DAY_S)
    assert network.send_rows(history) == (ROW_COUNT, 0, 0, 0)
    network.run_rounds(150)
    network.restart_learner(0)
    remove_fence(network, "producer")
    assert network.send_rows(history) == (0, 0, 0, ROW_COUNT)
    network.run_rounds(150)
    ids = list_shared_ids(network)
    assert len(ids) == len(set(ids)) == pytest.approx(ROW_COUNT * 55 / 600, rel=0.25)


def test_retraction_withdraws_a_report_from_history_that_waits_for_days(network):
    skip_time(network, 30 * DAY_S)
    remove_fence(network, "producer")
    for label in (LabelCode.FRAUD_REPORT, LabelCode.RETRACTION):
        network.send_rows(network.create_rows(range(1, 101), -50 * DAY_S, label))
    skip_time(network, 11 * DAY_S)
    state, _ = network.learners[0]._logged.scheduler.create_checkpoint()
    id_hashes = b"".join(run.id_hashes for run in state.withdrawals)
    assert np.array_equal(np.frombuffer(id_hashes, np.uint64), range(1, 101))
