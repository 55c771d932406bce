"""Requests, responses and refusals of the member API."""

from collections.abc import Callable, Iterator, Mapping
from http import HTTPStatus

import msgspec

ANY_SCOPE = "ingest, score or monitor"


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
    scope: str | None  # A field of Tokens, ANY_SCOPE, or None for a public route.
    handle_request: Handler
    schedule_request: Callable[["Request", Responder], None]  # Runs `handle_request` in its turn.
    query_names: tuple[str, ...] = ()
    # Returns the route that replaces this one for a query, if any.
    select_variant: Callable[[dict[str, str]], "Route | None"] = lambda query: None


class Target(msgspec.Struct, frozen=True, eq=False):
    """The result of routing and authorizing a head's template. Many requests share one."""

    route: Route
    path_parameters: list[str]
    query: dict[str, str]
    content_type: str


class Request(msgspec.Struct, gc=False):
    target: Target
    sequence: int = 0  # to add to the one in `target`; see `split_head`
    body: bytes = b""


class RequestHead(msgspec.Struct, frozen=True):
    """All that follows from a head's template."""

    target: Target | None = None
    refusal: Response | None = None  # instead of `target`
    method: bytes = b""
    keeps_alive: bool = False
    expects_continue: bool = False
    transfer_encoding: bytes = b""
    body_bytes: int = 0  # to add to the length from `split_head`
    route_name: str = "unknown"  # also of a refused request


HeadRouter = Callable[[bytes], RequestHead]  # Takes a template. Raises HttpError for invalid HTTP.
