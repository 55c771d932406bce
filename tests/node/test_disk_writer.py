import asyncio
import functools
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from meshwell.core import Write, WriteQueue
from meshwell.node.disk_writer import QueueWriter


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
