"""Interleaves request processing with rounds and with other requests."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial

from meshwell.node.http_messages import Job, Request, Responder, Response, create_error_response

MAX_JOB_COUNT = 64
# With those that wait for the disk. Each holds a connection, and scores need the rest.
MAX_UNANSWERED_COUNT, MAX_UNANSWERED_EXPORT_COUNT = 384, 32
MAX_STARTED_JOB_COUNT = 4  # Between its steps, a job can hold hundreds of times its body's size.


def _run_handler(request: Request, respond: Responder) -> Job:
    yield from request.target.route.handle_request(request, respond) or ()


class JobQueue:
    """Runs one step per event loop iteration, round-robin, so that a small job is never stuck
    behind a large one. A round that is due runs before the next step.

    A job that needs a second step while too many others do is started again later. So a handler
    must have no effect before its first `yield`.
    """

    def __init__(
        self,
        run_due_round: Callable[[], None],
        convert_error: Callable[[Exception], Response],
        max_unanswered_count: int = MAX_UNANSWERED_COUNT,
    ) -> None:
        self._run_due_round, self._max_unanswered_count = run_due_round, max_unanswered_count
        self._convert_error = convert_error
        self._jobs: deque[tuple[Request, Responder, Job | None]] = deque()
        self._postponed: deque[tuple[Request, Responder]] = deque()
        self._started_count = self._unanswered_count = 0

    def schedule_request(self, request: Request, respond: Responder) -> None:
        respond = partial(self._send_response, respond)
        self._unanswered_count += 1
        if self._unanswered_count > self._max_unanswered_count:
            message = f"{self._max_unanswered_count} requests are already waiting for the disk"
            respond(create_error_response(429, "overloaded", message))
        elif not self._jobs:
            self._run_step(request, respond, None)
        elif len(self._jobs) + len(self._postponed) < MAX_JOB_COUNT:
            self._jobs.append((request, respond, None))
        else:
            message = f"{MAX_JOB_COUNT} requests are already queued"
            respond(create_error_response(429, "overloaded", message))

    def _send_response(self, respond: Responder, response: Response) -> None:
        self._unanswered_count -= 1
        respond(response)

    def _run_step(self, request: Request, respond: Responder, job: Job | None) -> None:
        self._run_due_round()
        self._started_count -= job is not None
        try:
            job = job or request.target.route.handle_request(request, respond)
            for _ in job or ():
                self._continue_job(request, respond, job)
                break
        except Exception as error:
            respond(self._convert_error(error))
        if self._postponed and self._started_count < MAX_STARTED_JOB_COUNT:
            request, respond = self._postponed.popleft()
            self._continue_job(request, respond, _run_handler(request, respond))
        if self._jobs:
            asyncio.get_running_loop().call_soon(self._run_next_step)

    def _continue_job(self, request: Request, respond: Responder, job: Job | None) -> None:
        if self._started_count < MAX_STARTED_JOB_COUNT:
            self._jobs.append((request, respond, job))
            self._started_count += 1
        else:
            self._postponed.append((request, respond))

    def _run_next_step(self) -> None:
        self._run_step(*self._jobs.popleft())
