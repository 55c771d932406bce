"""One call for each endpoint of the member API."""

import os
import ssl
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self, TypeVar
from urllib.parse import quote

import httpx
import msgspec
import numpy as np

from meshwell.client.calls import Call, retry_call, send_request
from meshwell.client.connections import ChunkedStream
from meshwell.client.errors import ApiError, ClientError, InvalidBatchError, TransportError
from meshwell.client.messages import (
    Batch,
    BatchReceipt,
    ModelList,
    ProducerStatus,
    ReportCheck,
    Scores,
    Snapshot,
    encode_body,
)
from meshwell.config import MemberConfig
from meshwell.config.validation import is_loopback_host
from meshwell.features import MAX_BODY_BYTES, FeatureSpec, RowKind

T = TypeVar("T")

DEFAULT_TIMEOUT_S = 10.0
PEM_FOOTER = "-----END CERTIFICATE-----"


class Endpoints:
    def __init__(
        self,
        api_url: str,
        *,
        ingest_token: str | None = None,
        score_token: str | None = None,
        monitor_token: str | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        ca_path: str | os.PathLike[str] | None = None,
    ) -> None:
        """Pass only the tokens of the scopes in use.

        `timeout_s` limits the wait for a free connection plus any one socket operation.
        `ca_path` is a PEM file with the learner's certificate or its issuer's. Without it, the
        system's certificate authorities are trusted.
        """
        url = _parse_url(api_url)
        self.api_url = str(url).rstrip("/")
        tokens = {"ingest": ingest_token, "score": score_token, "monitor": monitor_token}
        self._tokens = {
            scope: _check_header_value(f"{scope}_token", token)
            for scope, token in tokens.items()
            if token
        }
        self._timeouts = httpx.Timeout(timeout_s).as_dict()
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        if ca_path is not None:
            try:
                self._tls_context.load_verify_locations(ca_path)
            except OSError as error:
                raise ClientError(f"{ca_path}: no PEM certificate: {error.strerror}") from None
        elif url.scheme == "https":
            self._tls_context.load_default_certs()

    @classmethod
    def from_config(cls, config: MemberConfig, timeout_s: float = DEFAULT_TIMEOUT_S) -> Self:
        """Connect with the address, the tokens and the certificate of a member file.

        That certificate is pinned, because an authority's does not list the local address.
        """
        tokens = config.tokens.load_tokens()
        client = cls(
            config.api_url,
            ingest_token=tokens.ingest,
            score_token=tokens.score,
            monitor_token=tokens.monitor,
            timeout_s=timeout_s,
            ca_path=config.api_certificate_path,
        )
        if config.api_certificate_path is not None:
            client._tls_context = _create_pinned_context(config.api_certificate_path)
        return client

    def _put_batch(
        self,
        producer_id: str,
        sequence: int,
        batch: Batch,
        cursor: str | None = None,
        local_only: bool = False,
        kind: RowKind | str = RowKind.LABELLED,
        declaration_id: str | None = None,
    ) -> Call[BatchReceipt]:
        """Ingest a batch, without retries. With `local_only` it trains only the local model."""
        path = f"/v1/producers/{_quote_segment(producer_id)}/batches/{sequence:d}"
        query = {
            "cursor": cursor,
            "local_only": "true" if local_only else None,
            "kind": None if kind == RowKind.LABELLED else kind,
            "declaration": declaration_id,
        }
        body = yield from self._call_endpoint("PUT", path, "ingest", query, batch)
        return _decode_json(body, BatchReceipt)

    def _check_reports(self, batch: Batch, retry_timeout_s: float = 0.0) -> Call[ReportCheck]:
        """Compare fraud reports with the learner's transactions, without ingesting them."""
        call = partial(self._call_endpoint, "POST", "/v1/check-reports", "ingest", {}, batch)
        body, _ = yield from retry_call(call, retry_timeout_s)
        return _decode_json(body, ReportCheck)

    def _get_producer(self, producer_id: str) -> Call[ProducerStatus]:
        path = f"/v1/producers/{_quote_segment(producer_id)}"
        return _decode_json((yield from self._call_endpoint("GET", path, "ingest")), ProducerStatus)

    def _remove_fence(self, producer_id: str | None = None, is_history: bool = False) -> Call[None]:
        """Declare that the producer (default: every one) sends only rows never submitted before.

        The declaration lapses when the learner's process ends. With `is_history`, rows without a
        time are shared gradually, like old ones.
        """
        query = {"rows": "history" if is_history else None}
        owner = "" if producer_id is None else f"/producers/{_quote_segment(producer_id)}"
        yield from self._call_endpoint("DELETE", f"/v1{owner}/fence", "ingest", query)

    def _score(
        self, batch: Batch, model: str = "local", on_invalid: Literal["error", "missing"] = "error"
    ) -> Call[Scores]:
        """`model` is "local", "snapshot", or the `model_id` of earlier scores to reproduce."""
        query = {
            "model": None if model == "local" else model,
            "on_invalid": None if on_invalid == "error" else on_invalid,
        }
        body = yield from self._call_endpoint("POST", "/v1/score", "score", query, batch)
        return _decode_json(body, Scores)

    def _get_snapshot(self, max_age_s: int | None = None) -> Call[Snapshot]:
        """With `max_age_s`, return a model of at most that age that the history has whole."""
        query = {"encoding": "base64", "max_age_s": max_age_s}
        body = yield from self._call_endpoint("GET", "/v1/snapshot", "monitor", query)
        return _decode_json(body, Snapshot)

    def _get_local_model(self, max_age_s: int | None = None) -> Call[Snapshot]:
        """Return the local model's parameters. They have no noise: protect them like the rows."""
        query = {"encoding": "base64", "max_age_s": max_age_s}
        body = yield from self._call_endpoint("GET", "/v1/local-model", "score", query)
        return _decode_json(body, Snapshot)

    def _list_models(self, before_s: int | None = None) -> Call[ModelList]:
        """Return the last 100 complete models before that Unix time. Any token is accepted."""
        scope = next(iter(self._tokens), "monitor")
        body = yield from self._call_endpoint("GET", "/v1/models", scope, {"before_s": before_s})
        return _decode_json(body, ModelList)

    def _pin_model(self, model_id: str) -> Call[None]:
        """Score with an earlier model in place of the local one, until `unpin_model`."""
        yield from self._call_endpoint("PUT", f"/v1/pin/{_quote_segment(model_id)}", "ingest")

    def _unpin_model(self) -> Call[None]:
        yield from self._call_endpoint("DELETE", "/v1/pin", "ingest")

    def _get_features(self) -> Call[FeatureSpec]:
        """Return the alliance's feature specification. The token of any scope is accepted."""
        scope = next(iter(self._tokens), "monitor")
        return _decode_json(
            (yield from self._call_endpoint("GET", "/v1/features", scope)), FeatureSpec
        )

    def _get_local_columns(self) -> Call[dict[str, str]]:
        """Return the type of `card_id` and of each local column that the learner reads."""
        scope = next(iter(self._tokens), "monitor")
        body = yield from self._call_endpoint("GET", "/v1/local-columns", scope)
        return _decode_json(body, dict[str, str])

    def _get_status(self) -> Call[dict[str, Any]]:
        return _decode_json((yield from self._call_endpoint("GET", "/v1/status", "monitor")), dict)

    def _get_quality(
        self,
        alert_rate: float | None = None,
        maturity_s: int | None = None,
        period: str | None = None,
    ) -> Call[dict[str, Any]]:
        """Return how well the scores found the frauds; see docs/operating/quality.md."""
        query = {"alert_rate": alert_rate, "maturity_s": maturity_s, "period": period}
        return _decode_json(
            (yield from self._call_endpoint("GET", "/v1/quality", "monitor", query)), dict
        )

    def _get_metrics(self) -> Call[str]:
        """Return the metrics in the Prometheus text format."""
        return (yield from self._call_endpoint("GET", "/metrics", "monitor")).decode(
            errors="replace"
        )

    def _is_ready(self) -> Call[bool]:
        """Return False if the learner is unreachable or has no model to score with."""
        try:
            yield from self._call_endpoint("GET", "/readyz", None)
        except (ApiError, TransportError):
            return False
        return True

    def _call_endpoint(
        self,
        method: str,
        path: str,
        scope: str | None,
        query: Mapping[str, object] = {},
        batch: Batch | None = None,
    ) -> Call[bytes]:
        """Query parameters with the value None are omitted."""
        headers, content = {}, None
        if scope is not None:
            if scope not in self._tokens:
                raise ClientError(f"{method} {path} requires {scope}_token, which was not given")
            headers["Authorization"] = f"Bearer {self._tokens[scope]}"
        if batch is not None:
            body = encode_body(batch)
            if len(content := body.data) > MAX_BODY_BYTES:
                raise InvalidBatchError(
                    f"the body has {len(content)} bytes; the limit is {MAX_BODY_BYTES}"
                )
            headers["Content-Type"] = _check_header_value("content_type", body.content_type)
        pairs = [
            f"{name}={_quote_segment(value)}" for name, value in query.items() if value is not None
        ]
        url = f"{self.api_url}{path}?{'&'.join(pairs)}".removesuffix("?")
        extensions = {"timeout": self._timeouts}
        try:
            request = httpx.Request(
                method, url, headers=headers, content=content, extensions=extensions
            )
        except httpx.InvalidURL as error:
            raise ClientError(f"the producer id or the cursor is not valid: {error}") from error
        request.stream = ChunkedStream(content or b"")
        return (yield from send_request(request))


def _create_pinned_context(chain_path: Path) -> ssl.SSLContext:
    """Trust the first certificate under any host name, and none of its issuers."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    certificate, footer, _ = chain_path.read_text("ascii", "ignore").partition(PEM_FOOTER)
    context.load_verify_locations(cadata=certificate + footer)
    return context


def _parse_url(api_url: str) -> httpx.URL:
    try:
        url = httpx.URL(api_url)
    except httpx.InvalidURL as error:
        raise ClientError(f"api_url {api_url!r} is not valid: {error}") from error
    if url.scheme not in ("http", "https") or not url.host or (url.port or 0) > 65_535:
        raise ClientError(f"api_url {api_url!r} must have the form http[s]://host[:port]")
    if url.scheme == "http" and not is_loopback_host(url.host):
        raise ClientError(
            f"api_url {api_url!r} would send rows and tokens unencrypted: use https, or a "
            "loopback address"
        )
    return url


def _check_header_value(name: str, value: str) -> str:
    if not (value.isascii() and value.isprintable()):
        raise ClientError(f"{name} must contain only printable ASCII characters")
    return value.strip()


def _quote_segment(value: object) -> str:
    """Dots are escaped because httpx removes the path segments `.` and `..`.

    A lone surrogate becomes invalid UTF-8, which the learner refuses with a clear message.
    """
    return quote(str(value), safe="", errors="surrogatepass").replace(".", "%2E")


def _decode_parameters(_: type, text: Any) -> Any:
    return np.frombuffer(msgspec.convert(text, bytes), "<f4").astype(np.float64)


def _decode_json(body: bytes, result_type: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=result_type, dec_hook=_decode_parameters)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ClientError(f"the response does not match the member API: {error}") from error
