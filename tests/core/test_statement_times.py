"""A report or retraction has its effect at any times that the learner accepts."""

import math

import numpy as np
import pytest

from meshwell.features.transactions import DATE_SPREAD_S, spread_times
from meshwell.privacy.ledger_record import MAX_FUTURE_S
from tests.core.network import Network
from tests.core.test_changed_kinds import list_shared_labels, send_row
from tests.core.test_report_join import (
    DAY_S,
    INDEXES,
    REPORT,
    RETRACTION,
    TRANSACTION,
    create_reports,
    create_transactions,
    send_batch,
)
from tests.core.test_resent_transactions import FRAUD_IDS, IDS, check_sample
from tests.core.test_sharing import remove_fence


@pytest.fixture
def network(tmp_path):
    network = Network(tmp_path, 2, has_transactions=False)
    network.run_rounds(60)
    return network


@pytest.mark.parametrize("is_report_first", [False, True])
@pytest.mark.parametrize("lead_s", [DAY_S - 60, DAY_S + 60, MAX_FUTURE_S - 1])
def test_report_follows_a_transaction_of_any_scheduled_lead(network, lead_s, is_report_first):
    time_s = network.now.wall_s
    rows = [(TRANSACTION, time_s + lead_s), (REPORT, time_s)]
    for row in rows[:: -1 if is_report_first else 1]:
        send_row(network, *row)
    network.run_rounds(60)
    assert not network.shared_rows
    assert network.learners[0].get_status().waiting_row_count == 2


def test_own_event_time_does_not_date_the_report_of_an_untimed_transaction(network):
    remove_fence(network, "producer")
    send_row(network, TRANSACTION, math.nan)
    assert send_row(network, REPORT, network.now.wall_s, producer_id="disputes") == (0, 0, 1, 0)
    network.run_rounds(60)
    assert list_shared_labels(network) == [TRANSACTION]


@pytest.mark.parametrize("is_retraction_first", [False, True])
@pytest.mark.parametrize("utc_offset_s", [0, -6 * 3_600, 5 * 3_600 + 45 * 60])
@pytest.mark.parametrize("offset_s", [-1e-3, 0, 2, DAY_S - 1])
def test_retraction_wins_against_a_report_that_has_only_its_date(
    network, offset_s, utc_offset_s, is_retraction_first
):
    midnight_s = (network.now.wall_s // DAY_S - 2) * DAY_S - utc_offset_s
    send_batch(network, create_transactions(IDS, midnight_s - 100 * DAY_S))
    times_s = spread_times(midnight_s, np.array(FRAUD_IDS, np.uint64), DATE_SPREAD_S)
    batches = [
        create_reports(FRAUD_IDS, times_s),
        create_reports(FRAUD_IDS, midnight_s + offset_s, RETRACTION),
    ]
    for batch in batches[:: -1 if is_retraction_first else 1]:
        send_batch(network, batch)
    check_sample(network, INDEXES, FRAUD_IDS if offset_s < 0 else [])


@pytest.mark.parametrize("is_retraction_first", [False, True])
@pytest.mark.parametrize("lead_hours", [(1, 23), (1, 25), (14, 38), (25, 38)], ids=str)
def test_retraction_wins_at_any_later_time_in_the_future(network, lead_hours, is_retraction_first):
    send_batch(network, create_transactions(IDS, time_s := network.now.wall_s))
    batches = [
        create_reports(FRAUD_IDS, time_s + 3_600 * lead_hours[0]),
        create_reports(FRAUD_IDS, time_s + 3_600 * lead_hours[1], RETRACTION),
    ]
    for batch in batches[:: -1 if is_retraction_first else 1]:
        send_batch(network, batch)
    check_sample(network, INDEXES, [])
