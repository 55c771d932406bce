"""A retraction withdraws its report wherever that waits."""

import pytest

from meshwell.features import LabelCode
from tests.core.test_outages import stop_learner
from tests.core.test_rollback import list_shared_ids


@pytest.mark.parametrize("retracted_count", [4, 10])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_report_retracted_during_isolation_is_not_shared(network, is_stopped, retracted_count):
    learner, neighbor_slots, ids = network.learners[0], range(1, 5), list(range(1, 11))
    for slot in neighbor_slots:
        network.kill_learner(slot)
    network.run_rounds(30)
    network.send_rows(network.create_rows(ids, label=LabelCode.FRAUD_REPORT))
    network.run_rounds(60)
    network.send_rows(network.create_rows(ids[:retracted_count], label=LabelCode.RETRACTION))
    if is_stopped:
        stop_learner(network)
        learner = network.start_learner(0)
    for slot in neighbor_slots:
        network.start_learner(slot)
    network.run_rounds(300)
    assert list_shared_ids(network) == ids[retracted_count:]
    status = learner.get_status()
    assert (status.waiting_row_count, status.skipped_row_count) == (0, retracted_count)
