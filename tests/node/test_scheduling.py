"""The order of request steps, and the hand-over of writes, on an event loop without sockets."""

import asyncio
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from meshwell.core import Write, WriteQueue
from meshwell.features import BENCHMARK_FEATURES, MAX_ROW_COUNT
from meshwell.features.scores import ScoringModel
from meshwell.node.api import MemberApi
from meshwell.node.disk_writer import QueueWriter
from meshwell.node.http_messages import Request, Response, Target
from meshwell.node.jobs import MAX_JOB_COUNT, JobQueue
from meshwell.storage import StorageError
from tests.node.support import encode_rows


async def run_loop_until(is_done):
    async with asyncio.timeout(30):
        while not is_done():
            await asyncio.sleep(0)


def test_jobs_alternate_after_due_rounds_up_to_the_queue_limit():
    events, statuses = [], []

    def handle_request(request, respond):
        for _ in range(request.step_count):
            events.append(request.name)
            yield
        if request.name == "failing":
            raise KeyError
        respond(Response(b""))

    async def run_requests():
        queue = JobQueue(lambda: events.append("round"), lambda _: Response(b"", 500))
        target = SimpleNamespace(route=SimpleNamespace(handle_request=handle_request))
        for name, step_count in [("large", 3), ("failing", 1), *[("empty", 0)] * MAX_JOB_COUNT]:
            request = SimpleNamespace(target=target, name=name, step_count=step_count)
            queue.schedule_request(request, lambda response: statuses.append(response.status))
        await run_loop_until(lambda: len(statuses) == MAX_JOB_COUNT + 2)

    asyncio.run(run_requests())
    assert statuses == [429, 429, *[200] * (MAX_JOB_COUNT - 2), 500, 200]
    assert events[:6] == ["round", "large", "round", "large", "round", "failing"]


def test_score_is_answered_between_the_steps_of_a_large_batch():
    events = []
    learner = SimpleNamespace(
        next_deadline_s=np.inf,
        scoring_round=1,
        can_score=True,
        evaluation_interval=1,
        wall_s=0.0,
        local_features=SimpleNamespace(is_used=False),
        check_room=lambda *_: None,
        has_batch=lambda *_: False,
        submit_batch=lambda *_: events.append("batch"),
    )
    writer = SimpleNamespace(start_batch_write=lambda _: None)
    model = ScoringModel("", np.zeros(BENCHMARK_FEATURES.parameter_count))
    models = SimpleNamespace(get_model=lambda _: model, record_use=lambda *_: None)
    api = MemberApi(learner, BENCHMARK_FEATURES, writer, None, lambda: None, *[None] * 3, models)
    batch_route, score_route = api.create_routes()[:2]
    batch = Request(Target(batch_route, ["producer", "0"], {}, ""), 0, encode_rows(MAX_ROW_COUNT))
    score = Request(Target(score_route, [], {}, ""), 0, encode_rows(1))

    async def send_requests():
        batch_route.schedule_request(batch, None)
        while "batch" not in events:
            score_route.schedule_request(score, lambda response: events.append(response.status))
            await asyncio.sleep(0)

    asyncio.run(send_requests())
    assert events.count(200) >= MAX_ROW_COUNT / 5_000


@pytest.mark.parametrize("error", [None, StorageError("full"), RuntimeError("defect")])
def test_writes_run_on_the_thread_and_complete_in_steps_on_the_loop(error):
    writes = [Write(WriteQueue.BATCH_LOG, [bytes([index])]) for index in range(50)]
    pending, executed, steps, failures = writes[::-1], [], [], []

    def execute_write(write):
        executed.append((write, threading.current_thread().name))
        if error is not None and write is writes[20]:
            raise error

    def complete_write(write, write_error, _):
        steps.append((write, write_error))
        return len(steps) % 3 == 0

    async def run_writes():
        learner = SimpleNamespace(
            take_write=lambda _: pending.pop() if pending else None, complete_write=complete_write
        )
        store = SimpleNamespace(execute_write=execute_write)
        writer = QueueWriter(WriteQueue.BATCH_LOG, learner, store, failures.append)
        try:
            writer.start_write()
            await run_loop_until(lambda: failures or writer.write is None)
        finally:
            writer.stop_thread()

    asyncio.run(run_writes())
    is_defect = isinstance(error, RuntimeError)
    assert failures == [error] * is_defect
    assert executed == [(write, "batch_log") for write in writes[: 21 if is_defect else None]]
    assert steps == [
        (write, error if write is writes[20] else None)
        for write in writes[: 20 if is_defect else None]
        for _ in range(3)
    ]


@pytest.mark.parametrize("queue", WriteQueue)
def test_no_write_starts_after_the_thread_has_stopped(queue):
    """A request or a reload can still run while the event loop shuts down."""
    pending = [Write(queue, [b"record"])]

    async def start_late_write():
        learner = SimpleNamespace(take_write=lambda _: pending.pop())
        writer = QueueWriter(queue, learner, SimpleNamespace(execute_write=None), None)
        writer.stop_thread()
        writer.start_write()

    asyncio.run(start_late_write())
    assert len(pending) == 1
