"""Matches a request head to a route, and checks its token and query parameters."""

import re
from collections.abc import Sequence
from functools import lru_cache
from hmac import compare_digest
from urllib.parse import unquote, unquote_plus

import msgspec

from meshwell.config import Tokens
from meshwell.features.errors import format_value
from meshwell.node.http_messages import ANY_SCOPE, HttpError, RequestHead, Route, Target
from meshwell.node.http_parsing import HeadParser

CACHED_HEAD_COUNT = 64
# Names and parameters alternate after the version, as in /v1/producers/*/batches/*.
_PARAMETER_SEGMENTS = slice(3, None, 2)
# A target in absolute form (RFC 9112, section 3.2.2) has these before its path, which may be empty.
_SCHEME_AND_AUTHORITY = re.compile(r"\Ahttps?://[^/?]+/?", re.IGNORECASE)


class Router:
    """A client's heads differ only in their sequence and length, which a template omits. So
    `route_head` is cached, until a change of the routes or tokens or the stop of the learner.
    """

    def __init__(self, tokens: Tokens) -> None:
        self._routes: dict[tuple[str, int], Route] = {}
        self._is_stopping = False
        self.route_head = lru_cache(CACHED_HEAD_COUNT)(self._route_head)
        self.apply_tokens(tokens)

    def add_routes(self, routes: Sequence[Route]) -> None:
        for route in routes:
            self._routes[route.path.replace("/*", ""), route.path.count("*")] = route
        self.route_head.cache_clear()

    def apply_tokens(self, tokens: Tokens) -> None:
        self._tokens: dict[str, bytes] = {
            scope: token.encode() for scope, token in msgspec.structs.asdict(tokens).items()
        }
        self.route_head.cache_clear()

    def refuse_requests(self) -> None:
        self._is_stopping = True
        self.route_head.cache_clear()

    def _route_head(self, template: bytes) -> RequestHead:
        head, target, refusal = HeadParser().parse_head(template), None, None
        try:
            target = self.route_request(head.method, head.url, head.headers)
        except HttpError as error:
            refusal = error.response
        path = _split_target(head.url.decode(errors="replace"))[0]
        route = target.route if target else self._match_path(path)[0]
        return RequestHead(
            target,
            refusal,
            head.method,
            head.keeps_alive,
            head.headers.get(b"expect", b"").lower() == b"100-continue",
            head.transfer_encoding,
            int(head.headers.get(b"content-length", b"").lstrip(b"0").strip() or 0),
            route.name if route else "unknown",
        )

    def route_request(self, method: bytes, url: bytes, headers: dict[bytes, bytes]) -> Target:
        if self._is_stopping:
            raise HttpError(503, "stopping", "the learner is stopping")
        try:
            path, query = _split_target(url.decode())
            route, parameters = self._match_path(path)
            if route is None or "" in parameters:
                raise HttpError(404, "not_found", "no endpoint has this path")
            if method != route.method and (method, route.method) != (b"HEAD", b"GET"):
                allowed = route.method.decode()
                message = f"this path requires the method {allowed}"
                raise HttpError(405, "method_not_allowed", message, {"Allow": allowed})
            if route.scope is not None:
                self._check_token(route.scope, headers.get(b"authorization", b""))
            if (
                b"content-encoding" in headers
                and headers[b"content-encoding"].lower() != b"identity"
            ):
                raise HttpError(415, "unsupported_media_type", "Content-Encoding is not supported")
            if "%" in path:
                parameters = [unquote(parameter, errors="strict") for parameter in parameters]
            values = _parse_query(query, route.query_names) if query else {}
            content_type = headers.get(b"content-type", b"").decode()
            return Target(route.select_variant(values) or route, parameters, values, content_type)
        except UnicodeError:
            message = "the URL and Content-Type must be UTF-8"
            raise HttpError(400, "invalid_request", message) from None

    def _match_path(self, path: str) -> tuple[Route | None, list[str]]:
        segments = path.split("/")
        parameters = segments[_PARAMETER_SEGMENTS]
        del segments[_PARAMETER_SEGMENTS]
        return self._routes.get(("/".join(segments), len(parameters))), parameters

    def _check_token(self, scope: str, authorization: bytes) -> None:
        """Accept any spelling of the scheme and of the spaces around the token."""
        scheme, _, token = authorization.partition(b" ")
        token = token.strip() if scheme.lower() == b"bearer" else b""
        if scope != ANY_SCOPE and compare_digest(token, self._tokens[scope]):
            return
        message = f"this request requires 'Authorization: Bearer' with the {scope} token"
        if any(compare_digest(token, other) for other in self._tokens.values()):
            if scope == ANY_SCOPE:
                return
            raise HttpError(403, "forbidden", message)
        raise HttpError(401, "unauthorized", message, {"WWW-Authenticate": "Bearer"})


def _split_target(target: str) -> tuple[str, str]:
    """Return the path and the query."""
    path, _, query = _SCHEME_AND_AUTHORITY.sub("/", target).partition("?")
    return path, query


def _parse_query(query: str, allowed_names: tuple[str, ...]) -> dict[str, str]:
    """Refuse unknown names: ignoring a misspelled `local_only` would release private rows."""
    parameters: dict[str, str] = {}
    for pair in query.split("&"):  # `parse_qsl` costs 35 microseconds on cold caches.
        name, _, value = pair.partition("=")
        if "%" in pair or "+" in pair:
            name, value = unquote_plus(name, errors="strict"), unquote_plus(value, errors="strict")
        if name in allowed_names and name not in parameters:
            parameters[name] = value
        elif pair:
            expected = ", ".join(allowed_names) or "none"
            message = f"unknown or repeated query parameter {format_value(name)}"
            raise HttpError(400, "invalid_request", f"{message}; expected {expected}")
    return parameters
