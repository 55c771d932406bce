"""A callback with prefetching behaves like the callback itself, also while it is recorded."""

import sys
import weakref
from array import array
from types import SimpleNamespace

import numpy as np
import pytest

from meshwell.node import _prefetch, prefetch
from tests.node.support import generate_columns, generate_rows, get_status, run_cluster
from tests.waiting import wait_until

CALL_COUNT = 2 * prefetch.FIRST_INTERVAL_CALLS + 1  # includes one recording and a later call
LINE_BYTES = 64


class Counter:
    def __init__(self):
        self.total, self.step = 0, 0.5

    def add_steps(self, count, *_):
        self.total += count * self.step
        return self.total


@pytest.fixture
def prefetched(monkeypatch):
    """The lines of each prefetch."""
    calls = []
    monkeypatch.setattr(prefetch, "prefetch_lines", lambda lines: calls.append(array("Q", lines)))
    return calls


def test_each_call_runs_once_and_later_calls_prefetch_its_objects(prefetched):
    counter = Counter()
    add_steps = prefetch.add_prefetching(counter.add_steps)
    assert [add_steps(2) for _ in range(CALL_COUNT)] == list(range(1, CALL_COUNT + 1))
    assert sys.getprofile() is None
    for item in (counter, counter.step, Counter.add_steps, Counter.add_steps.__code__):
        assert id(item) // LINE_BYTES in prefetched[-1]


def test_exception_propagates_and_ends_the_recording():
    add_steps = prefetch.add_prefetching(Counter().add_steps)
    for _ in range(CALL_COUNT):
        with pytest.raises(TypeError):
            add_steps(None)
        assert sys.getprofile() is None


def test_recording_accepts_any_value_and_keeps_no_reference():
    add_steps = prefetch.add_prefetching(Counter().add_steps)
    values = ([], {}, (), "é", 10**99, sys, Counter, type, len, str.join, vars(Counter()))
    for _ in range(CALL_COUNT):
        rows = np.zeros(3)
        reference = weakref.ref(rows)
        add_steps(1, rows, memoryview(rows), weakref.proxy(Counter()), *values)
        del rows
        assert reference() is None


def record_every_call(_member):
    prefetch.random = SimpleNamespace(randrange=lambda *_: 1)


@pytest.mark.usefixtures("export_test_modules")
def test_learner_works_while_every_call_is_recorded(tmp_path):
    """Most tests of real learners end before the first recording."""
    batches = [generate_rows(1), generate_columns(300), generate_rows(10_000)]
    batches.append([row | {"amount": "12.50 EUR"} for row in generate_rows(50)])
    with run_cluster(tmp_path, 2, learner_hook=record_every_call) as cluster:
        member = cluster.members[0]
        with member.create_client() as client:
            producer = client.create_producer("recorded")
            for batch in batches:
                producer.send(batch)
                client.score(batch)
        expected_round = get_status(member)["round"] + 20
        wait_until(lambda: (get_status(member)["last_release_round"] or 0) > expected_round)
        assert get_status(member)["transaction_count"] == 10_351
        assert '"error"' not in member.log_path.read_text()


def test_line_count_is_bounded(prefetched, monkeypatch):
    monkeypatch.setattr(prefetch, "MAX_LINE_COUNT", 5)
    add_steps = prefetch.add_prefetching(Counter().add_steps)
    for _ in range(CALL_COUNT):
        add_steps(1)
    assert len(prefetched[-1]) == 5


def test_installed_profiler_is_not_replaced():
    add_steps, profile = prefetch.add_prefetching(Counter().add_steps), lambda *_: None
    sys.setprofile(profile)
    try:
        for _ in range(CALL_COUNT):
            add_steps(1)
        assert sys.getprofile() is profile
    finally:
        sys.setprofile(None)


def test_unmapped_lines_are_harmless():
    _prefetch.prefetch_lines(array("Q", [0, 1, 2**40, 2**64 - 1]).tobytes())
