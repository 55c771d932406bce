"""Requests, responses and refusals of the member API."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from http import HTTPStatus
from types import MappingProxyType

import msgspec

_NO_QUERY: Mapping[str, str] = MappingProxyType({})


def encode_head_lines(
    status: int, content_type: str, headers: Mapping[str, str] | None = None
) -> bytes:
    """Return the status line and the headers that depend on neither the body nor the connection."""
    lines = [
        f"HTTP/1.1 {status} {HTTPStatus(status).phrase}",
        f"Content-Type: {content_type}",
        "Cache-Control: no-store",
        "X-Content-Type-Options: nosniff",
        *(f"{name}: {value}" for name, value in (headers or {}).items()),
    ]
    return "\r\n".join(lines).encode()


class Response(msgspec.Struct, frozen=True, gc=False):
    body: bytes
    status: int = 200
    head_lines: bytes = encode_head_lines(200, "application/json")


def create_json_response(value: object) -> Response:
    return Response(msgspec.json.encode(value))


def create_error_response(
    status: int,
    code: str,
    message: str,
    headers: Mapping[str, str] | None = None,
    **details: object,
) -> Response:
    body = msgspec.json.encode({"error": code, "message": message, **details})
    if status in (429, 503):
        headers = {"Retry-After": "1"}
    return Response(body, status, encode_head_lines(status, "application/json", headers))


class HttpError(Exception):
    """Ends a request with an error response."""

    def __init__(
        self, status: int, code: str, message: str, headers: Mapping[str, str] | None = None
    ) -> None:
        super().__init__(message)
        self.response = create_error_response(status, code, message, headers)


Responder = Callable[[Response], None]
Job = Iterator[None]  # Yields after about a millisecond of work.
# Calls the responder exactly once, now or later, or raises. It may leave its work to a job.
Handler = Callable[["Request", Responder], Job | None]


class Route(msgspec.Struct):
    method: bytes
    path: str  # `*` stands for a parameter.
    name: str
    scope: str | None  # A field of Tokens, or None for a public route.
    handle_request: Handler
    run_handler: Callable[[Handler, "Request", Responder], None]  # Runs it in its turn.
    query_names: tuple[str, ...] = ()
    max_body_bytes: int = 0  # Bounds the bodies in progress, over all connections.
    reserved_bytes: int = 0


class Request(msgspec.Struct, gc=False):
    """A request, from the end of its head until its response is written."""

    # From `parse_head`, in this order.
    body_offset: int = 0
    method: bytes = b""
    target: bytes = b""  # ASCII
    authorization: bytes = b""
    content_type_header: bytes = b""
    content_length: int = 0
    is_chunked: bool = False
    is_compressed: bool = False
    expects_continue: bool = False
    keeps_alive: bool = False
    # From the router.
    route: Route | None = None
    path_parameters: Sequence[str] = ()
    query: Mapping[str, str] = _NO_QUERY
    content_type: str = ""
    # From the connection.
    start_time_s: float = 0.0
    refusal: Response | None = None
    reserved_bytes: int = 0
    body: bytes = b""


RequestRouter = Callable[[Request], Route]  # Sets the router's fields, or raises HttpError.
