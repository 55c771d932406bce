"""Request bodies that are chunked or arrive in several reads, and the limits on their size."""

from io import BytesIO

from meshwell.features import MAX_BODY_BYTES
from meshwell.node._http import decode_chunks
from meshwell.node.http_messages import HttpError, Request

MAX_CHUNK_COUNT = 65_536
MAX_HEAD_BYTES = 16 * 1024  # Also bounds each chunk's size line, and the trailers.


def reserve_body_bytes(request: Request, byte_count: int) -> None:
    """Charge `byte_count` more bytes to the request's route, until `release_body`."""
    route = request.route
    if request.reserved_bytes + byte_count > MAX_BODY_BYTES:
        raise HttpError(413, "too_large", f"the body exceeds {MAX_BODY_BYTES} bytes")
    if route is None or not route.max_body_bytes:
        raise HttpError(400, "invalid_request", "this request takes no body")
    if route.reserved_bytes + byte_count > route.max_body_bytes:
        raise HttpError(429, "overloaded", "too many request bytes are in progress")
    route.reserved_bytes += byte_count
    request.reserved_bytes += byte_count


def release_body(request: Request) -> None:
    if request.route is not None:
        request.route.reserved_bytes -= request.reserved_bytes
    request.reserved_bytes, request.body = 0, b""


def create_head_size_error() -> HttpError:
    return HttpError(431, "head_too_large", f"the request head exceeds {MAX_HEAD_BYTES} bytes")


def create_syntax_error(error: ValueError) -> HttpError:
    return HttpError(400, "invalid_request", f"invalid HTTP: {error}")


class BodyReader:
    """Sets `request.body`. The body of a refused request is discarded, and so are trailers."""

    def __init__(self, request: Request) -> None:
        self.request = request
        self.is_complete = False
        self._buffer = BytesIO()  # Joining 32 MiB at the end would take 10 ms in one step.
        self._missing_bytes = request.content_length
        self._chunk_count = 0

    def read_input(self, data: bytes, offset: int) -> int:
        """Return the offset of the first unused byte: the next request's, or a partial line's."""
        if self.request.is_chunked:
            offset = self._read_chunks(data, offset)
        else:
            content = memoryview(data)[offset : offset + self._missing_bytes]
            if self.request.refusal is None:
                self._buffer.write(content)
            offset += len(content)
            self._missing_bytes -= len(content)
            self.is_complete = not self._missing_bytes
        if self.is_complete:
            self.request.body = self._buffer.getvalue()  # This does not copy.
        return offset

    def _read_chunks(self, data: bytes, offset: int) -> int:
        try:
            offset, content, self._missing_bytes, chunk_count, self.is_complete = decode_chunks(
                data, offset, self._missing_bytes, MAX_HEAD_BYTES
            )
        except ValueError as error:
            raise create_syntax_error(error) from None
        if not self.is_complete and len(data) - offset >= MAX_HEAD_BYTES:
            raise create_head_size_error()
        self._chunk_count += chunk_count
        if self._chunk_count > MAX_CHUNK_COUNT:
            raise HttpError(413, "too_large", f"the body has over {MAX_CHUNK_COUNT} chunks")
        if content:
            reserve_body_bytes(self.request, len(content))
            self._buffer.write(content)
        return offset
