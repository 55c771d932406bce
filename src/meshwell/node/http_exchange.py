"""One request of the member API, and the memory that its body takes."""

from io import BytesIO
from time import monotonic

from msgspec import Struct, field

from meshwell.features import MAX_BODY_BYTES
from meshwell.node.http_messages import (
    HttpError,
    Request,
    RequestHead,
    Response,
    create_error_response,
)

BUFFERED_BYTES_PER_SCOPE = 2 * MAX_BODY_BYTES
# An upload is stalled if it has delivered less than PROGRESS_BYTES in STALL_TIMEOUT_S.
PROGRESS_BYTES = 64 * 1024
STALL_TIMEOUT_S = 0.5


class BodyBudget(Struct, eq=False):
    """Bounds the bodies of one queue, over all connections. Only bytes that have arrived count."""

    free_bytes: int = BUFFERED_BYTES_PER_SCOPE
    uploads: set["Exchange"] = field(default_factory=set)  # those with an incomplete body

    def refuse_excess_uploads(self, now_s: float) -> None:
        """Refuse stalled uploads first and then the newest, so that the oldest live one ends."""
        while self.free_bytes < 0:
            upload = max(
                self.uploads,
                key=lambda item: (now_s > item.progress_deadline_s, item.start_time_s),
            )
            message = "too many request bytes are in progress"
            upload.refusal = create_error_response(429, "overloaded", message)
            upload.release_body()


class Exchange(Struct, eq=False):
    """A request, from its first byte until its response is written."""

    start_time_s: float
    head: RequestHead
    keeps_alive: bool = False
    request: Request | None = None
    refusal: Response | None = None  # The rest of a refused body is read and discarded.
    declared_bytes: int = 0  # by Content-Length
    budget: BodyBudget | None = None  # None if the route takes no body.
    buffered_bytes: int = 0  # taken from `budget`
    # A body of several chunks. Joining a list of 32 MiB would take 10 ms.
    buffer: BytesIO | None = None
    received_bytes: int = 0
    progress_deadline_s: float = 0.0

    def append_chunk(self, chunk: bytes) -> None:
        budget, request, size = self.budget, self.request, len(chunk)
        if budget and request and size == self.declared_bytes and size <= budget.free_bytes:
            request.body, self.buffered_bytes = chunk, size  # the whole body, without a copy
            budget.free_bytes -= size
            return
        previous_bytes, now_s = self.received_bytes, monotonic()
        self.received_bytes += size
        if self.received_bytes > MAX_BODY_BYTES:
            raise create_body_size_error()
        if budget is None or self.refusal is not None:
            return
        if not previous_bytes or previous_bytes % PROGRESS_BYTES + size >= PROGRESS_BYTES:
            self.progress_deadline_s = now_s + STALL_TIMEOUT_S
        self.buffer = self.buffer or BytesIO()
        self.buffered_bytes += self.buffer.write(chunk)
        budget.free_bytes -= size
        budget.uploads.add(self)
        budget.refuse_excess_uploads(now_s)

    def complete_body(self) -> None:
        if self.buffer and self.budget and self.request:
            self.budget.uploads.discard(self)
            self.request.body = self.buffer.getvalue()  # This does not copy.

    def release_body(self) -> None:
        if self.budget is not None and self.request is not None:
            if self.buffer is not None:
                self.budget.uploads.discard(self)
            self.budget.free_bytes += self.buffered_bytes
            self.budget, self.buffer, self.request.body = None, None, b""


def create_body_size_error() -> HttpError:
    return HttpError(413, "too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
