"""Learners at the standard load, whose disk stalls for 20 s."""

import asyncio
import functools
import time

import numpy as np
import pytest

from meshwell.client import AsyncClient, encode_body
from meshwell.config import load_member_config
from meshwell_testbed.bench.instrumentation import delay_syncs
from tests.node.support import generate_columns, generate_rows, get_status, run_cluster

ROW_COUNT, INTERVAL_S = 300, 0.2
STALL_START_S, STALL_END_S, RECOVERED_S, END_S = 2.0, 22.0, 27.0, 30.0  # 30 s would be allowed.


def stall_disk(path, member):
    """Every sync waits until the Unix time in `path`, once that file exists."""
    delay_syncs(lambda: max(0.0, float(path.read_text()) - time.time()) if path.exists() else 0.0)


async def measure_latencies_s(send_request, start_s):
    """Latency counts from the time at which a request was due, so it includes the backlog."""
    latencies_s = {}
    for index, offset_s in enumerate(np.arange(0, END_S, INTERVAL_S)):
        await asyncio.sleep(start_s + offset_s - time.time())
        await send_request(index)
        latencies_s[offset_s] = time.time() - start_s - offset_s
    return latencies_s


async def load_member(member, start_s):
    columns, row = generate_columns(ROW_COUNT), generate_rows(1)
    async with AsyncClient.from_config(load_member_config(member.config), timeout_s=60) as client:

        def send_batch(sequence):
            ids = list(range(1 + sequence * ROW_COUNT, 1 + (sequence + 1) * ROW_COUNT))
            times = [start_s + sequence * INTERVAL_S] * ROW_COUNT
            rows = columns | {"transaction_id": ids, "event_time": times}
            return client.put_batch("p", sequence, encode_body(rows))

        return await asyncio.gather(
            measure_latencies_s(send_batch, start_s),
            measure_latencies_s(lambda _: client.score(row), start_s),
        )


async def load_members(members, path):
    start_s = time.time()
    loads = asyncio.gather(*(load_member(member, start_s) for member in members))
    await asyncio.sleep(STALL_START_S)
    path.with_suffix(".new").write_text(str(start_s + STALL_END_S))
    path.with_suffix(".new").rename(path)
    return await loads


@pytest.mark.usefixtures("export_test_modules")
def test_scores_continue_and_acknowledgements_recover(tmp_path):
    path = tmp_path / "stall-end"
    hook = functools.partial(stall_disk, path)
    with run_cluster(tmp_path / "cluster", 3, learner_hook=hook) as cluster:
        results = asyncio.run(load_members(cluster.members, path))
        statuses = [get_status(member) for member in cluster.members]
    for (batch_latencies_s, score_latencies_s), status in zip(results, statuses, strict=True):
        late_s = [value for key, value in batch_latencies_s.items() if key >= RECOVERED_S]
        assert max(batch_latencies_s.values()) > STALL_END_S - STALL_START_S - 1
        assert np.median(late_s) < INTERVAL_S / 2 and max(late_s) < 1
        assert max(score_latencies_s.values()) < 2
        assert status["transaction_count"] == len(batch_latencies_s) * ROW_COUNT
        assert status["state"] == "active"
