"""Child processes of the test bed. None outlives its parent, even if the parent is killed.

A worker is a fresh interpreter in its own process group, so that a terminal's SIGINT reaches only
the parent. It reads end of file on its connection when the parent exits, and then kills its group.
Linux gives each session an equal share of CPU time, so a worker in its own session weighs as much
as all learners together. Only workers that time requests get one: their work is bounded, and on a
saturated host their wait for a core would count as the learners' latency.
"""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Coroutine, Sequence
from multiprocessing.connection import Connection
from typing import Any, Self

import uvloop

from meshwell.errors import MeshwellError
from meshwell_testbed.cores import count_usable_cores

BOOTSTRAP_CODE = "from meshwell_testbed.worker_process import run_worker; run_worker()"


class WorkerError(MeshwellError):
    """A worker process exited before it sent the expected reply."""


class WorkerProcess:
    """Runs `target(connection, *arguments)`. The first message sent is the tuple of arguments."""

    def __init__(self, target: Callable[..., None], has_own_session: bool = False) -> None:
        self._name = target.__name__
        self._connection, child_connection = multiprocessing.Pipe()
        with child_connection:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", BOOTSTRAP_CODE, str(child_connection.fileno())],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[child_connection.fileno()],
                start_new_session=has_own_session,
                process_group=None if has_own_session else 0,
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            )
        self.pid = self._process.pid
        self.send_message(target)

    def send_message(self, message: object) -> None:
        try:
            self._connection.send(message)
        except ConnectionError:
            raise self._create_exit_error() from None

    def has_message(self, timeout_s: float | None) -> bool:
        return self._connection.poll(timeout_s)

    def receive_message(self) -> Any:
        try:
            return self._connection.recv()
        except (EOFError, ConnectionError):
            raise self._create_exit_error() from None

    def close(self) -> None:
        """Kill the worker and every process that it forked."""
        if self._process.returncode is None:  # Until it is reaped, its id cannot be reused.
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, signal.SIGKILL)
            self._process.wait()
        self._connection.close()

    def _create_exit_error(self) -> WorkerError:
        return WorkerError(f"worker process {self._name} (pid {self.pid}) exited unexpectedly")


class WorkerGroup:
    """Runs `target(connection, share_of_items, *arguments)` on at most one worker per core."""

    def __init__(
        self,
        target: Callable[..., None],
        items: Sequence[object],
        items_per_worker: int,
        *arguments: object,
        has_own_sessions: bool = False,
    ) -> None:
        worker_count = min(-(-len(items) // items_per_worker), count_usable_cores())
        self._workers = [WorkerProcess(target, has_own_sessions) for _ in range(worker_count)]
        for index, worker in enumerate(self._workers):
            worker.send_message((items[index::worker_count], *arguments))
        self._pending_workers = list(self._workers)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def wait_for_replies(self, timeout_s: float | None = None) -> bool:
        """Return whether every worker has sent its reply within `timeout_s`."""
        while self._pending_workers and self._pending_workers[-1].has_message(timeout_s):
            self._pending_workers.pop().receive_message()
        return not self._pending_workers

    def broadcast_message(self, message: object) -> None:
        """Send `message` to every worker and wait for the replies."""
        for worker in self._workers:
            worker.send_message(message)
        self._pending_workers += self._workers
        self.wait_for_replies()

    def close(self) -> None:
        for worker in self._workers:
            worker.close()


def run_event_loop(
    connection: Connection,
    main: Coroutine[Any, Any, None],
    handle_message: Callable[[Any], None] = lambda message: None,
) -> None:
    """In a worker: run `main`, send None once it returns, and serve messages until killed."""

    def read_message() -> None:
        try:
            message = connection.recv()
        except (EOFError, ConnectionError):
            _kill_process_group()
        handle_message(message)

    async def serve_messages() -> None:
        asyncio.get_running_loop().add_reader(connection.fileno(), read_message)
        os.set_blocking(connection.fileno(), True)  # add_reader cleared it; recv requires it.
        await main
        connection.send(None)
        await asyncio.Event().wait()

    uvloop.run(serve_messages())


def run_worker() -> None:
    connection = Connection(int(sys.argv[1]))
    with contextlib.suppress(EOFError, ConnectionError):
        target = connection.recv()
        target(connection, *connection.recv())
    _kill_process_group()


def _kill_process_group() -> None:
    os.killpg(0, signal.SIGKILL)
