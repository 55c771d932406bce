"""What a neighbor could infer about an added row if it saw which rows start a batch."""

import numpy as np
import pytest

from meshwell.client import Client, ClientError, Producer
from meshwell.testbed.audit.windows import compute_auc


def create_producer(token, producer_id="p"):
    """The client opens no connection until it sends."""
    return Producer(Client("http://127.0.0.1", ingest_token=token), producer_id, 1.0)


def get_boundaries(monkeypatch, token, rows):
    """Return the first row of each batch that `send_records` sends."""
    producer, boundaries = create_producer(token), []

    def record_batch(batch, *_):
        boundaries.append(batch[0])
        producer.next_sequence += 1

    monkeypatch.setattr(producer, "send", record_batch)
    producer.send_records((row, None) for row in rows)
    return boundaries


@pytest.mark.parametrize("is_size_fixed", [False, True])
def test_batch_boundaries_do_not_reveal_an_added_row(monkeypatch, is_size_fixed):
    if is_size_fixed:
        monkeypatch.setattr(Producer, "get_batch_row_count", lambda *_: 1_000)
    rows = list(range(5_000))
    first, second = (
        np.array([get_boundaries(monkeypatch, f"{name}{i}", stream)[1:4] for i in range(1_000)])
        for name, stream in (("without", rows), ("with", [*rows[:10], -1, *rows[10:]]))
    )
    aucs = [
        compute_auc(first[:, index] % modulus, second[:, index] % modulus)
        for index in range(3)
        for modulus in (2, 10, 1_000, 5_000)
    ]
    assert (max(aucs) > 0.55) == is_size_fixed


def test_sizes_repeat_only_for_the_same_token_producer_and_sequence():
    def list_sizes(*arguments):
        producer = create_producer(*arguments)
        return tuple(producer.get_batch_row_count(sequence=index) for index in range(1_000))

    assert list_sizes("a") == list_sizes("a")
    assert len({list_sizes("a"), list_sizes("b"), list_sizes("a", "q")}) == 3
    assert np.mean(list_sizes("a")) == pytest.approx(1_000, abs=20)
    assert np.std(list_sizes("a")) == pytest.approx(125, abs=15)


@pytest.mark.parametrize("max_row_count", [1, 2, 3, 50_000])
def test_sizes_are_within_the_limit(max_row_count):
    producer = create_producer("a")
    sizes = [producer.get_batch_row_count(max_row_count, index) for index in range(2_000)]
    assert 1 <= min(sizes) <= max(sizes) <= max_row_count


def test_limit_below_one_is_refused():
    with pytest.raises(ClientError, match="at least 1, not 0"):
        create_producer("a").get_batch_row_count(0)
