"""The checkpoint of a full producer table leaves the GIL to the thread that runs the rounds."""

import sys
import time
from itertools import pairwise

from meshwell.core import WriteQueue
from meshwell.core.producers import MAX_PRODUCER_COUNT
from meshwell.core.records import ProducerEntry


def test_no_call_that_holds_the_gil_encodes_or_decodes_all_producers(network):
    entries = {
        f"{index:0128}": ProducerEntry(1, f"{index:01024}", bytearray(8), bytearray(10))
        for index in range(MAX_PRODUCER_COUNT)
    }
    learner, events = network.learners[0], []
    learner._logged.producers.entries.update(entries)
    learner.request_checkpoint()
    write = learner.take_write(WriteQueue.BATCH_LOG)

    def record_event(frame, event, function):
        if event.startswith("c_") and "msgpack" in function.__name__:
            events.append((event, time.thread_time()))

    sys.setprofile(record_event)
    try:
        network.stores[0].execute_write(write)
    finally:
        sys.setprofile(None)
    cpu_times_s = [end[1] - start[1] for start, end in pairwise(events) if start[0] == "c_call"]
    assert max(cpu_times_s) < 0.2 * sum(cpu_times_s)
    stored_entries = network.restart_learner(0)._logged.producers.entries
    assert list(stored_entries.items()) == list(entries.items())
