"""The member API as HTTP/1.1 bytes, without I/O. Both clients send what this module builds."""

import ssl
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Generic, TypeVar
from urllib.parse import quote, urlsplit

import httptools
import msgspec
import numpy as np

from meshwell.client.errors import ApiError, ClientError, SequenceError, TransportError
from meshwell.client.messages import (
    Batch,
    BatchReceipt,
    Body,
    ModelName,
    ProducerStatus,
    Scores,
    Snapshot,
    encode_body,
)
from meshwell.features import MAX_BODY_BYTES

T = TypeVar("T")

MAX_RESPONSE_BYTES = 64 * 2**20


@dataclass(frozen=True)
class Request(Generic[T]):
    """Every request is idempotent, so a client may send it again after a connection error."""

    data: bytes
    decode: Callable[[bytes], T]


class _ErrorBody(msgspec.Struct):
    error: str = ""
    message: str = ""
    next_sequence: int | None = None


class Response:
    """An incremental parser of one response. The `on_` methods are httptools callbacks."""

    def __init__(self) -> None:
        self.is_complete = False
        self.is_keep_alive = False
        self._parser = httptools.HttpResponseParser(self)
        self._received_bytes = 0
        self._chunks: list[bytes] = []
        self._retry_after_s: float | None = None
        self._status = 0

    def feed(self, data: bytes) -> None:
        """Parse received bytes. Empty `data` means the end of the stream."""
        if not data:
            raise ConnectionError("the connection closed before the response was complete")
        self._received_bytes += len(data)
        if self._received_bytes > MAX_RESPONSE_BYTES:
            raise ConnectionError(f"the response exceeds {MAX_RESPONSE_BYTES} bytes")
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise ConnectionError(f"the response is not valid HTTP: {error}") from error

    def decode(self, request: Request[T]) -> T:
        status, body = self._status, b"".join(self._chunks)
        if status != 200:
            raise self._create_error(status, body)
        try:
            return request.decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise ClientError(f"the response does not match the member API: {error}") from error

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"retry-after" and value.isdigit():
            self._retry_after_s = float(value)

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        self.is_complete = True
        self.is_keep_alive = self._parser.should_keep_alive()
        self._status = self._parser.get_status_code()

    def _create_error(self, status: int, body: bytes) -> ApiError:
        try:
            details = msgspec.json.decode(body, type=_ErrorBody)
        except (msgspec.DecodeError, UnicodeDecodeError):
            # A reverse proxy answers in its own format.
            details = _ErrorBody(message=repr(body[:200]))
        message = f"HTTP {status}: {details.message}"
        if status == 409 and details.next_sequence is not None:
            return SequenceError(message, status, details.error, details.next_sequence)
        return ApiError(message, status, details.error, self._retry_after_s)


def _decode_snapshot(body: bytes) -> Snapshot:
    def convert_parameters(_: type, text: Any) -> Any:
        return np.frombuffer(msgspec.convert(text, bytes), "<f4").astype(np.float64)

    return msgspec.json.decode(body, type=Snapshot, dec_hook=convert_parameters)


_decode_receipt = msgspec.json.Decoder(BatchReceipt).decode
_decode_producer = msgspec.json.Decoder(ProducerStatus).decode
_decode_scores = msgspec.json.Decoder(Scores).decode
_decode_status = msgspec.json.Decoder(dict[str, Any]).decode
# A lone surrogate becomes invalid UTF-8, which the learner refuses with a clear message.
_quote_segment = partial(quote, safe="", errors="surrogatepass")


def _check_header_value(name: str, value: str) -> str:
    if not (value.isascii() and value.isprintable()):
        raise ClientError(f"{name} must contain only printable ASCII characters")
    return value


class Endpoint:
    """One learner's address and tokens, and the requests that can be sent to it."""

    def __init__(self, api_url: str, tokens: dict[str, str | None]) -> None:
        try:
            url = urlsplit(_check_header_value("api_url", api_url))
            self.port = url.port or (443 if url.scheme == "https" else 80)
        except ValueError as error:
            raise ClientError(f"api_url {api_url!r} is not valid: {error}") from error
        if url.scheme not in ("http", "https") or not url.hostname:
            raise ClientError(f"api_url {api_url!r} must have the form http[s]://host[:port]")
        self.api_url = api_url
        self.host = url.hostname
        self.tls_context = ssl.create_default_context() if url.scheme == "https" else None
        self.batch_size_key = (tokens.get("ingest") or "").encode(errors="replace")
        self._path_prefix = url.path.rstrip("/")
        host_header = f"Host: {url.netloc}\r\n"
        self._scope_headers: dict[str | None, str] = {None: host_header}
        for scope, token in tokens.items():
            if token is not None:
                _check_header_value(f"{scope}_token", token)
                self._scope_headers[scope] = f"{host_header}Authorization: Bearer {token}\r\n"

    def create_transport_error(self, error: OSError) -> TransportError:
        return TransportError(f"no response from {self.api_url}: {str(error) or 'timed out'}")

    def put_batch(
        self, producer_id: str, sequence: int, batch: Batch, cursor: str | None, local_only: bool
    ) -> Request[BatchReceipt]:
        query = [] if cursor is None else [f"cursor={_quote_segment(str(cursor))}"]
        if local_only:
            query.append("local_only=true")
        target = f"/v1/producers/{_quote_segment(producer_id)}/batches/{sequence:d}"
        if query:
            target += "?" + "&".join(query)
        return Request(
            self._encode_request("PUT", target, "ingest", encode_body(batch)), _decode_receipt
        )

    def get_producer(self, producer_id: str) -> Request[ProducerStatus]:
        target = f"/v1/producers/{_quote_segment(producer_id)}"
        return Request(self._encode_request("GET", target, "ingest"), _decode_producer)

    def remove_fence(self, producer_id: str | None) -> Request[bytes]:
        owner = "" if producer_id is None else f"/producers/{_quote_segment(producer_id)}"
        return Request(self._encode_request("DELETE", f"/v1{owner}/fence", "ingest"), bytes)

    def score(self, batch: Batch, model: ModelName) -> Request[Scores]:
        target = f"/v1/score?model={_quote_segment(model)}"
        return Request(
            self._encode_request("POST", target, "score", encode_body(batch)), _decode_scores
        )

    def get_snapshot(self) -> Request[Snapshot]:
        target = "/v1/snapshot?encoding=base64"
        return Request(self._encode_request("GET", target, "monitor"), _decode_snapshot)

    def get_status(self) -> Request[dict[str, Any]]:
        return Request(self._encode_request("GET", "/v1/status", "monitor"), _decode_status)

    def get_metrics(self) -> Request[str]:
        return Request(self._encode_request("GET", "/metrics", "monitor"), bytes.decode)

    def get_readiness(self) -> Request[bytes]:
        return Request(self._encode_request("GET", "/readyz", None), bytes)

    def _encode_request(
        self, method: str, target: str, scope: str | None, body: Body | None = None
    ) -> bytes:
        if scope not in self._scope_headers:
            raise ClientError(f"{method} {target} requires {scope}_token, which was not given")
        head = f"{method} {self._path_prefix}{target} HTTP/1.1\r\n{self._scope_headers[scope]}"
        if body is None:
            return f"{head}\r\n".encode()
        if len(body.data) > MAX_BODY_BYTES:
            raise ClientError(f"the body has {len(body.data)} bytes; the limit is {MAX_BODY_BYTES}")
        head += f"Content-Type: {_check_header_value('content_type', body.content_type)}\r\n"
        return f"{head}Content-Length: {len(body.data)}\r\n\r\n".encode() + body.data
