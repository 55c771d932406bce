"""A thread that repeats a task logs an unexpected exception, and goes on."""

import threading
from contextlib import suppress
from unittest.mock import Mock

from meshwell import replica
from meshwell.node import scrubber


def test_scrubber_outlasts_an_exception(monkeypatch):
    monkeypatch.setattr(scrubber, "FIRST_SCRUB_DELAY_S", 0)
    monkeypatch.setattr(scrubber, "SCRUB_INTERVAL_S", 0.01)
    failures, store = threading.Semaphore(0), Mock(scrub_segments=Mock(side_effect=MemoryError))
    with scrubber.run_scrubber(store, Mock(write_exception=lambda *_: failures.release())):
        assert all(failures.acquire(timeout=60) for _ in range(2))


def test_replica_shows_an_exception_and_follows_again(tmp_path, monkeypatch):
    follower, errors = replica.Replica(Mock(), lambda: "token", tmp_path / "model", 1, ()), []

    def update_model():
        errors.append(follower._error)
        if len(errors) == 1:
            raise MemoryError
        if len(errors) == 3:
            raise KeyboardInterrupt

    monkeypatch.setattr(replica, "POLL_INTERVAL_S", 0)
    monkeypatch.setattr(follower, "_update_model", update_model)
    with suppress(KeyboardInterrupt):
        follower._follow_learner()
    assert errors[1:] == ["unexpected MemoryError; see the replica's log", ""]
