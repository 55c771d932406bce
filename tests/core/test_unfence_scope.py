"""An unfence covers exactly the producers that it names."""

import pytest

from meshwell.migrations import decode_ledger_record
from meshwell.privacy.ledger_record import ALL_PRODUCERS, LedgerRecord
from meshwell.storage.records import encode_record
from tests.core.network import create_batch
from tests.core.test_sharing import remove_fence


@pytest.mark.parametrize("producer_id", ["*", "o*", "%", "all", "None"])
def test_no_producer_id_unfences_another(network, producer_id):
    remove_fence(network, producer_id)
    assert network.send_rows(create_batch(0), "other") == (0, 0, 20, 0)
    assert network.send_rows(create_batch(0), producer_id) == (20, 0, 0, 0)


@pytest.mark.parametrize(
    ("version", "expected"), [(2, ALL_PRODUCERS), (3, ALL_PRODUCERS), (4, "*")]
)
def test_asterisk_in_an_older_ledger_still_means_every_producer(version, expected):
    data = bytes([version]) + encode_record(LedgerRecord(unfenced_producers=("*", "p")))[1:]
    assert decode_ledger_record(data).unfenced_producers == (expected, "p")
