"""API calls without I/O, so that the blocking and the asyncio client share all their logic.

A call is a generator. It yields a request and receives the response (or has the transport's error
raised in it), or it yields a delay in seconds to sleep for.
"""

import random
import time
from collections.abc import Callable, Generator
from typing import Any, TypeVar

import httpx
import msgspec

from meshwell.client.errors import ApiError, ClientError, SequenceError, TransportError

T = TypeVar("T")
Call = Generator[httpx.Request | float, Any, T]

DEFAULT_RETRY_TIMEOUT_S = 60.0
FIRST_RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 1.0
RETRYABLE_STATUSES = (429, 502, 503, 504)  # A reverse proxy sends 502 and 504 during a restart.
# The learner closed an idle connection, or restarted, just as the request was sent.
CLOSED_CONNECTION_ERRORS = (httpx.ReadError, httpx.WriteError, httpx.RemoteProtocolError)


class _ErrorBody(msgspec.Struct):
    error: str = ""
    message: str = ""
    next_sequence: int | None = None


def send_request(request: httpx.Request) -> Call[bytes]:
    """Return the body of a 200 response. Every request of the API is safe to send twice."""
    request.extensions["sni_hostname"] = request.url.raw_host.decode().removesuffix(".")
    try:
        try:
            response: httpx.Response = yield request
        except CLOSED_CONNECTION_ERRORS:
            response = yield request
    except httpx.TransportError as error:
        origin = f"{request.url.scheme}://{request.url.netloc.decode()}"
        if "CERTIFICATE_VERIFY_FAILED" in str(error):
            raise ClientError(
                f"the certificate of {origin} is not trusted: {error}; give the learner's "
                "api_certificate_path file as ca_path or --api-certificate, use a host name "
                "that it lists, and restart the learner if that file has changed"
            ) from error
        reason = "timed out" if isinstance(error, httpx.TimeoutException) else str(error)
        raise TransportError(f"no response from {origin}: {reason or 'disconnected'}") from error
    if response.status_code != 200:
        raise _create_api_error(response)
    return response.content


def retry_call(create_call: Callable[[], Call[T]], timeout_s: float) -> Call[tuple[T, int]]:
    """Return the result and the number of retries, with exponential backoff after Retry-After."""
    deadline_s, max_delay_s, retry_count = time.monotonic() + timeout_s, FIRST_RETRY_DELAY_S, 0
    while True:
        try:
            return (yield from create_call()), retry_count
        except (ApiError, TransportError) as error:
            delay_s = max_delay_s * random.uniform(0.5, 1.0)
            if isinstance(error, ApiError):
                if error.status not in RETRYABLE_STATUSES:
                    raise
                delay_s += error.retry_after_s or 0.0
            if time.monotonic() + delay_s > deadline_s:
                raise
        yield delay_s
        max_delay_s, retry_count = min(2 * max_delay_s, MAX_RETRY_DELAY_S), retry_count + 1


def _create_api_error(response: httpx.Response) -> ApiError:
    status, retry_after = response.status_code, response.headers.get("retry-after", "")
    try:
        details = msgspec.json.decode(response.content, type=_ErrorBody)
    except (msgspec.DecodeError, UnicodeDecodeError):  # A reverse proxy has its own format.
        details = _ErrorBody(message=repr(response.content[:200]))
    message = f"HTTP {status}: {details.message}"
    is_full = details.error == "too_many_unmatched_reports"  # Resuming would not change that.
    if status == 409 and details.next_sequence is not None and not is_full:
        return SequenceError(message, status, details.error, details.next_sequence)
    retry_after_s = float(retry_after) if retry_after.isdecimal() else None
    return ApiError(message, status, details.error, retry_after_s)
