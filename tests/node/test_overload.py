"""A learner process that is offered more rows than its core or its disk can take."""

import asyncio
import collections
import functools
import time

import pytest

from meshwell.client import ApiError, AsyncClient, encode_body
from meshwell.config import load_member_config
from meshwell_testbed.bench.instrumentation import delay_syncs
from tests.node.support import expect_rounds_on_time, generate_columns, get_status, run_cluster

ROW_COUNT = 20_000
DURATION_S = 6.0


async def send_batches(member, producer_id, body, refusals):
    """Send without pause, except after a refusal. Return the number of accepted batches."""
    sequence, end_time_s = 0, time.monotonic() + DURATION_S
    async with AsyncClient.from_config(load_member_config(member.config), timeout_s=60) as client:
        while time.monotonic() < end_time_s:
            try:
                await client.put_batch(producer_id, sequence, body)
                sequence += 1
            except ApiError as error:
                refusals[error.status, error.retry_after_s] += 1
                await asyncio.sleep(error.retry_after_s or 0)
    return sequence


def slow_down_disk(sync_delay_s, member):
    delay_syncs(lambda: sync_delay_s)


async def run_producers(member, producer_count, refusals):
    body = encode_body(generate_columns(ROW_COUNT))
    producer_ids = [f"producer-{index}" for index in range(producer_count)]
    return await asyncio.gather(
        *(send_batches(member, name, body, refusals) for name in producer_ids)
    )


@pytest.mark.usefixtures("export_test_modules")
@pytest.mark.parametrize(("producer_count", "sync_delay_s"), [(128, 0.0), (24, 0.5)])
def test_excess_is_refused_with_retry_after_and_rounds_stay_on_time(
    tmp_path, producer_count, sync_delay_s
):
    hook = functools.partial(slow_down_disk, sync_delay_s)
    refusals = collections.Counter()
    with run_cluster(tmp_path, 2, learner_hook=hook) as cluster:
        member = cluster.members[0]
        with expect_rounds_on_time(member):
            batch_counts = asyncio.run(run_producers(member, producer_count, refusals))
        status = get_status(member)
    print(f"{sum(batch_counts)} batches accepted, {refusals.total()} refused", status["transport"])
    assert set(refusals) == {(429, 1.0)}
    assert status["transaction_count"] == sum(batch_counts) * ROW_COUNT > 0
