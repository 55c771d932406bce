"""A request under a used sequence gets the first receipt if it is the same, and else a conflict."""

import numpy as np
import pytest
from msgspec.structs import astuple

from meshwell.core import BatchRequest, Outcome
from meshwell.features import LabelCode
from tests.core.network import DELAY_S
from tests.core.test_sharing import skip_time


@pytest.mark.parametrize("is_written", [False, True])
@pytest.mark.parametrize(
    "change", ["indexes", "labels", "id_hashes", "event_times", "transaction_times", "local_only"]
)
def test_any_change_under_a_used_sequence_is_a_conflict(network, change, is_written):
    learner, results = network.learners[0], []
    rows, other_rows = (network.create_rows([1, 3], label=LabelCode.FRAUD_REPORT) for _ in range(2))
    if change != "local_only":
        setattr(other_rows, change, getattr(rows, change) + 1)
    learner.submit_batch(BatchRequest("feed", 0, None, rows), results.append)
    if is_written:
        network.execute_writes(0)
    request = BatchRequest("feed", 0, None, other_rows, is_local_only=change == "local_only")
    learner.submit_batch(request, results.append)
    network.execute_writes(0)
    assert [result.outcome for result in results] == [Outcome.ACCEPTED, Outcome.CONTENT_CONFLICT]


@pytest.mark.parametrize("event", ["none", "crash", "checkpoint and crash"])
def test_retry_gets_the_counts_of_the_first_receipt(network, event):
    skip_time(network, 100)
    rng, offsets_s = np.random.default_rng(0), [0, -DELAY_S - 5, -50, np.nan]
    batches = [
        network.create_rows(rng.integers(0, 100, row_count), rng.choice(offsets_s, row_count))
        for row_count in rng.integers(1, 40, 8)
    ]
    expected = [astuple(network.submit_batch(0, *item))[3:] for item in enumerate(batches)]
    assert np.sum(expected, axis=0)[:5].all()
    if "checkpoint" in event:
        network.learners[0].request_checkpoint()
        network.execute_writes(0)
    if "crash" in event:
        network.restart_learner(0)
    results = [network.submit_batch(0, *item) for item in enumerate(batches)]
    assert {result.outcome for result in results} == {Outcome.DUPLICATE}
    assert [astuple(result)[3:] for result in results] == expected
