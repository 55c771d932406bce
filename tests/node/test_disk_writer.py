import asyncio
import functools
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from meshwell.core import Write, WriteQueue
from meshwell.node import disk_writer
from meshwell.node.disk_writer import OVERLOAD_INTERVALS_S, DiskWriter, QueueWriter


@pytest.mark.parametrize("queue", WriteQueue)
def test_idle_thread_keeps_no_data_of_its_last_write(queue):
    async def run_write():
        is_complete, data = asyncio.Event(), np.zeros(10)
        reference, writes = weakref.ref(data), [Write(queue, [], task=functools.partial(len, data))]
        del data
        learner = SimpleNamespace(
            take_write=lambda queue: writes.pop() if writes else None,
            complete_write=lambda *arguments: is_complete.set() or True,
        )
        store = SimpleNamespace(execute_write=lambda write: write.task())
        writer = QueueWriter(queue, learner, store, pytest.fail)
        try:
            writer.start_write()
            await asyncio.wait_for(is_complete.wait(), 30)
            assert reference() is None
        finally:
            writer.stop_thread()

    asyncio.run(run_write())


@pytest.mark.parametrize("queue", WriteQueue)
def test_overload_spaces_out_only_batch_writes_and_refits(queue, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: now_s)
    monkeypatch.setattr(disk_writer, "time", clock)
    now_s, interval_s, writes = 0.0, OVERLOAD_INTERVALS_S.get(queue, 0.0), []

    async def run_writes():
        nonlocal now_s
        is_complete = asyncio.Event()
        learner = SimpleNamespace(
            take_write=lambda item: writes.pop() if writes and item is queue else None,
            complete_write=lambda *arguments: is_complete.set() or True,
        )
        writer = DiskWriter(learner, SimpleNamespace(execute_write=id), pytest.fail)
        try:
            for now_s, is_overloaded, is_postponed in [  # noqa: B007
                (0.0, True, False),
                (0.9 * interval_s, True, interval_s > 0),
                (1.1 * interval_s, True, False),
                (1.2 * interval_s, False, False),
            ]:
                writes[:] = [Write(queue, [])]
                is_complete.clear()
                writer.set_overloaded(is_overloaded)
                writer.start_writes()
                assert bool(writes) == is_postponed
                if not is_postponed:
                    await asyncio.wait_for(is_complete.wait(), 30)
        finally:
            writer.stop_threads()

    asyncio.run(run_writes())
