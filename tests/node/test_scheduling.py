"""The order of request steps, and the hand-over of writes, on an event loop without sockets."""

import asyncio
import threading
import time
from types import SimpleNamespace

import pytest

from meshwell.core import Lane, Write
from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.node.api import SUBMIT_TIME_PER_ROW_S, SUBMITTED_ROWS_PER_STEP, MemberApi
from meshwell.node.disk_writer import LaneWriter
from meshwell.node.http_messages import Request, Response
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
        route = SimpleNamespace(handle_request=handle_request)
        for name, step_count in [("large", 3), ("failing", 1), *[("empty", 0)] * MAX_JOB_COUNT]:
            request = SimpleNamespace(route=route, name=name, step_count=step_count)
            queue.schedule_request(request, lambda response: statuses.append(response.status))
        await run_loop_until(lambda: len(statuses) == MAX_JOB_COUNT + 2)

    asyncio.run(run_requests())
    assert statuses == [429, 429, *[200] * (MAX_JOB_COUNT - 2), 500, 200]
    assert events[:6] == ["round", "large", "round", "large", "round", "failing"]


@pytest.mark.parametrize(("deadline_share", "is_postponed"), [(0.9, True), (1.1, False)])
def test_large_batch_is_submitted_after_a_round_that_it_would_delay(
    monkeypatch, deadline_share, is_postponed
):
    row_count, now_s, submit_times_s = SUBMITTED_ROWS_PER_STEP + 1, 0.0, []
    learner = SimpleNamespace(
        next_deadline_s=deadline_share * row_count * SUBMIT_TIME_PER_ROW_S,
        submit_batch=lambda *_: submit_times_s.append(now_s),
    )
    api = MemberApi(learner, DEFAULT_FEATURE_SPEC, lambda: None, None, None, None, None)
    route = api.create_routes()[0]
    request = Request(route, ["producer", "0"], {}, "application/json", encode_rows(row_count))
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    for step_index, _ in enumerate(route.handle_request(request, None)):
        now_s = 1.0 if step_index > 1_000 else 0.0
    assert submit_times_s == [1.0 if is_postponed else 0.0]


@pytest.mark.parametrize("error", [None, StorageError("full"), RuntimeError("defect")])
def test_writes_run_on_the_thread_and_complete_in_steps_on_the_loop(error):
    writes = [Write(Lane.BATCH_LOG, [bytes([index])]) for index in range(50)]
    pending, executed, steps, failures = writes[::-1], [], [], []

    def execute(write):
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
        store = SimpleNamespace(execute=execute)
        writer = LaneWriter(Lane.BATCH_LOG, learner, store, failures.append)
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


@pytest.mark.parametrize("lane", Lane)
def test_no_write_starts_after_the_thread_has_stopped(lane):
    """A request or a reload can still run while the event loop shuts down."""
    pending = [Write(lane, [b"record"])]

    async def start_late_write():
        learner = SimpleNamespace(take_write=lambda _: pending.pop())
        writer = LaneWriter(lane, learner, SimpleNamespace(execute=None), None)
        writer.stop_thread()
        writer.start_write()

    asyncio.run(start_late_write())
    assert len(pending) == 1
