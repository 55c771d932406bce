"""Interleaves request processing with rounds and with other requests."""

import asyncio
from collections import deque
from collections.abc import Callable

from meshwell.node.http_messages import Job, Request, Responder, Response, create_error_response

MAX_JOB_COUNT = 64


class JobQueue:
    """Runs one step per event loop iteration, round-robin, so that a small job is never stuck
    behind a large one. A round that is due runs before the next step.
    """

    def __init__(
        self, run_due_round: Callable[[], None], convert_error: Callable[[Exception], Response]
    ) -> None:
        self._run_due_round = run_due_round
        self._convert_error = convert_error
        self._jobs: deque[tuple[Request, Responder, Job | None]] = deque()

    def schedule_request(self, request: Request, respond: Responder) -> None:
        if not self._jobs:
            self._run_step(request, respond, None)
        elif len(self._jobs) < MAX_JOB_COUNT:
            self._jobs.append((request, respond, None))
        else:
            message = f"{MAX_JOB_COUNT} requests are already queued"
            respond(create_error_response(429, "overloaded", message))

    def _run_step(self, request: Request, respond: Responder, job: Job | None) -> None:
        self._run_due_round()
        try:
            job = job or request.target.route.handle_request(request, respond)
            for _ in job or ():
                self._jobs.append((request, respond, job))
                break
        except Exception as error:
            respond(self._convert_error(error))
        if self._jobs:
            asyncio.get_running_loop().call_soon(self._run_next_step)

    def _run_next_step(self) -> None:
        self._run_step(*self._jobs.popleft())
