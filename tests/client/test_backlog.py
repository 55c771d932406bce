"""A backlog is sent in few requests, with each row once, in order, and unchanged."""

import json
import random
from collections import deque
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest

from meshwell.client import ApiError, Body, encode_body
from meshwell.client.backlog import merge_batches
from tests.client import test_client
from tests.client.test_client import NEW_PRODUCER, create_receipt

server, client, get_result = test_client.server, test_client.client, test_client.get_result


def create_backlog(batch_count):
    return deque(([{"x": index}], str(index)) for index in range(batch_count))


def list_requests(server):
    return [
        ([row["x"] for row in json.loads(body)], parse_qs(urlsplit(target).query)["cursor"][0])
        for _, target, _, body in server.requests[1:]
    ]


def list_rows(batch):
    document = json.loads(encode_body(batch).data)
    if isinstance(document, list):
        return document
    return [dict(zip(document, row, strict=True)) for row in zip(*document.values(), strict=True)]


def test_waiting_batches_merge_up_to_the_row_limit(client, server, get_result):
    server.script = [NEW_PRODUCER, *map(create_receipt, (1, 2))]
    producer, backlog = get_result(client.create_producer("p")), create_backlog(5)
    assert get_result(producer.send_backlog(backlog, 3)).late_row_count == 1 + 2
    assert list_requests(server) == [([0, 1, 2], "2"), ([3, 4], "4")]
    assert not backlog


def test_failed_request_is_repeated_without_later_batches(client, server, get_result):
    server.script = [NEW_PRODUCER, (503, {}), *map(create_receipt, (1, 2))]
    producer, backlog = get_result(client.create_producer("p", 0)), create_backlog(2)
    with pytest.raises(ApiError):
        get_result(producer.send_backlog(backlog))
    backlog.append(([{"x": 2}], "2"))
    get_result(producer.send_backlog(backlog))
    assert list_requests(server) == [([0, 1], "1"), ([0, 1], "1"), ([2], "2")]


@pytest.mark.parametrize("outage_count", [0, 1, 2])
def test_only_the_invalid_batch_is_left_to_skip(client, server, get_result, outage_count):
    async def send_batches():
        producer = await await_result(client.create_producer("p", 0))
        for _ in range(outage_count + 1):
            with pytest.raises(ApiError):
                await await_result(producer.send_backlog(backlog))
        assert backlog.popleft() == ([{"x": 1}], "1")
        await await_result(producer.send_backlog(backlog))

    async def await_result(value):
        return await value if hasattr(value, "__await__") else value

    server.script = [NEW_PRODUCER, *[(503, {})] * outage_count]
    server.script += [(400, {}), create_receipt(1), (400, {}), create_receipt(2)]
    backlog = create_backlog(4)
    get_result(send_batches())
    expected = [([0, 1, 2, 3], "3")] * (outage_count + 1) + [([0], "0"), ([1], "1"), ([2, 3], "3")]
    assert list_requests(server) == expected


def test_merging_changes_no_value():
    batches = [
        [{"x": 1}, {"y": None}],
        Body(b'[{"x": 2}]'),
        {"x": [1, "a"]},
        {"y": [2.5]},
        {"x": np.array([2**60 + 1])},
        {"x": np.array([0.5])},
        {"x": np.array([0.1], np.float32)},
        {"x": np.array(["a"])},
        {"x": np.array(["long text"])},
        {"x": np.ma.array([1, 2], mask=[True, False])},
    ]
    rng, merge_count = random.Random(0), 0
    for _ in range(1_000):
        selection = rng.choices(rng.sample(batches, 2), k=4)
        merged, count = merge_batches(selection, 5)
        assert list_rows(merged) == [row for item in selection[:count] for row in list_rows(item)]
        assert len(list_rows(merged)) <= 5
        merge_count += count > 1
    assert merge_count > 300


def test_columns_of_unequal_lengths_do_not_complete_each_other():
    batches = [{"x": [1, 2], "y": [1]}, {"x": [3], "y": [2, 3]}]
    assert merge_batches(batches, 100) == (batches[0], 1)
