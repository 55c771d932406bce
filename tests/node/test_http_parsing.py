"""The connection's buffering and limits at any split, and URL decoding against urllib."""

import asyncio
import contextlib
import io
import random
import re
from collections import defaultdict
from itertools import pairwise
from types import SimpleNamespace
from urllib.parse import parse_qsl, unquote

import httptools
import pytest

from meshwell.config import Tokens
from meshwell.features import MAX_BODY_BYTES
from meshwell.native._http import split_head
from meshwell.node.http_connection import (
    BODY_TIMEOUT_S,
    HEAD_TIMEOUT_S,
    IDLE_TIMEOUT_S,
    MAX_HEAD_BYTES,
    ConnectionHooks,
    HttpConnection,
)
from meshwell.node.http_exchange import STALL_TIMEOUT_S, BodyBudget
from meshwell.node.http_messages import HttpError, Response, Route, Target
from meshwell.node.http_parsing import MAX_CHUNK_COUNT
from meshwell.node.routing import Router

BUDGET_BYTES = 1 << 20
CHUNKED_HEAD = b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
HEADER_LINES = [
    b"Host: localhost",
    b"authorization:Bearer abc ",
    b"AUTHORIZATION: \tBearer x\ty",
    b"Content-Type: text/csv; charset=\xc3\xa9",
    b"X-Empty:",
    b"X-Content-Length: 7",
]
CONNECTION_LINES = [[], [], [], [b"Connection: Keep-Alive"], [b"Connection: te , close"]]
INSERTIONS = [
    *(bytes([value]) for value in b'\r\n \t:;,="\\0519afx+-\0\x0b\x7f\xff'),
    b"\r\n",
    b"Content-Length: 2\r\n",
    b"Transfer-Encoding: chunked\r\n",
]


class Server:
    """A connection without a socket, whose only route accepts every request."""

    def __init__(self, budget=None):
        self.requests, self.statuses, self.is_closed = [], [], False
        self.budget = budget or BodyBudget(BUDGET_BYTES)
        self.route = Route(b"PUT", "", "", None, None, self._record_request)
        self.router = Router(Tokens("i" * 16, "s" * 16, "m" * 16))
        self.router.route_request = self._route_request
        self.connection = HttpConnection(
            ConnectionHooks(
                self.router.route_head,
                lambda _, status, __: self.statuses.append(status),
                lambda _: None,
                lambda _: None,
                defaultdict(lambda: self.budget),
                lambda *_: None,
            )
        )
        transport = SimpleNamespace(
            write=io.BytesIO().write,
            is_closing=lambda: False,
            pause_reading=lambda: None,
            resume_reading=lambda: None,
            close=self._close,
            can_write_eof=lambda: True,
            write_eof=self._close,
        )
        self.connection.connection_made(transport)

    async def send_parts(self, parts):
        for part in parts:
            self.connection.data_received(part)
            status_count = None
            while status_count != len(self.statuses):
                status_count = len(self.statuses)
                await asyncio.sleep(0)
        return self

    def _close(self):
        self.is_closed = True

    def _route_request(self, method, target, headers):
        return Target(self.route, [method, target, headers.get(b"authorization")], {}, "")

    def _record_request(self, request, respond):
        method, url, authorization = request.target.path_parameters
        if request.sequence:
            url = url.replace(b"/batches/0", b"/batches/%d" % request.sequence, 1)
        self.requests.append((method, url, authorization, request.body))
        respond(Response(b""))


class ReferenceParser:
    """Parses a whole stream at once, without limits."""

    def __init__(self, data):
        self.requests = []
        self._parser = httptools.HttpRequestParser(self)
        with contextlib.suppress(httptools.HttpParserError):
            self._parser.feed_data(data)

    def on_message_begin(self):
        self._target, self._headers, self._body = b"", {}, b""

    def on_url(self, url):
        self._target += url

    def on_header(self, name, value):
        self._headers[name.lower()] = value

    def on_headers_complete(self):
        self._head = self._parser.get_method(), self._target, self._headers.get(b"authorization")

    def on_body(self, body):
        self._body += body

    def on_message_complete(self):
        self.requests.append((*self._head, self._body))


def generate_request(rng):
    lines = rng.sample(HEADER_LINES, rng.randrange(4)) + rng.choice(CONNECTION_LINES)
    version, body = rng.choice([b"1.1"] * 5 + [b"1.0"]), b""
    parts = [rng.choice([b"x", b"0\r\n\r\n", b"GET / HTTP/1.1\r\n\r\n"]) for _ in range(3)]
    parts = parts[: rng.randrange(4)]
    if version == b"1.1" and rng.random() < 0.5:
        lines.append(rng.choice([b"Transfer-Encoding: chunked", b"transfer-encoding:CHUNKED"]))
        for part in [*parts, b""]:
            size = rng.choice([b"%x", b"%04X"]) % len(part)
            extension = rng.choice([b"", b"", b";a", b';a=b;c="d e"'])
            trailers = b"" if part else rng.choice([b"", b"Authorization: late\r\n"])
            body += size + extension + b"\r\n" + part + trailers + b"\r\n"
    elif parts:
        body = b"".join(parts)
        lines.append(rng.choice([b"Content-Length: %d", b"content-length:0%d "]) % len(body))
    rng.shuffle(lines)
    start = rng.choice([b"PUT /v1/a?b=%20", b"GET /", b"\r\nPOST /x"])
    return b"\r\n".join([start + b" HTTP/" + version, *lines, b"", body])


def split_randomly(data, rng):
    count = rng.choice([0, 1, 3, len(data) - 1])
    offsets = [0, *sorted(rng.sample(range(1, len(data)), count)), len(data)]
    return [data[start:end] for start, end in pairwise(offsets)]


def test_valid_requests_are_delivered_whole_at_any_split():
    async def compare_streams(rng):
        for _ in range(2_000):
            data = b"".join(generate_request(rng) for _ in range(3))
            server = await Server().send_parts(split_randomly(data, rng))
            assert server.requests == ReferenceParser(data).requests, data
            assert set(server.statuses) == {200}
            assert server.budget.free_bytes == BUDGET_BYTES

    asyncio.run(compare_streams(random.Random(3)))


def test_upgrade_offer_changes_nothing_at_any_split():
    async def compare_streams(rng):
        offer = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n"
        for _ in range(500):
            requests = [generate_request(rng) for _ in range(3)]
            data = b"".join(
                item.replace(b"1.1\r\n", b"1.1\r\n" + offer, b"HTTP/1.0" not in item)
                for item in requests
            )
            server = await Server().send_parts(split_randomly(data, rng))
            assert server.requests == ReferenceParser(b"".join(requests)).requests, data
            assert set(server.statuses) == {200}

    asyncio.run(compare_streams(random.Random(6)))


@pytest.mark.parametrize("is_stalled", [False, True])
@pytest.mark.parametrize("dripped_bytes", [0, 1])
def test_full_budget_refuses_a_stalled_upload_or_else_the_newest(
    monkeypatch, is_stalled, dripped_bytes
):
    budget, body = BodyBudget(BUDGET_BYTES), bytes(BUDGET_BYTES * 2 // 3)
    data = b"PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    first, second, now_s = Server(budget), Server(budget), 0.0
    monkeypatch.setattr("meshwell.node.http_exchange.monotonic", lambda: now_s)
    first.connection.data_received(data[:-10])
    now_s += STALL_TIMEOUT_S * (1.1 if is_stalled else 0.9)
    first.connection.data_received(bytes(dripped_bytes))
    second.connection.data_received(data)
    first.connection.data_received(bytes(10 - dripped_bytes))
    accepted, refused = (second, first) if is_stalled else (first, second)
    assert (accepted.statuses, accepted.requests) == ([200], [(b"PUT", b"/", None, body)])
    assert (refused.statuses, refused.requests) == ([429], [])
    assert (budget.free_bytes, budget.uploads) == (BUDGET_BYTES, set())


def test_damaged_requests_have_the_same_outcome_at_any_split():
    async def compare_streams(rng):
        refusal_count = 0
        for _ in range(8_000):
            data = bytearray(generate_request(rng) + generate_request(rng))
            for _ in range(rng.randint(1, 2)):
                index = rng.randrange(len(data))
                data[index : index + rng.randrange(2)] = rng.choice([b"", *INSERTIONS])
            data = bytes(data)
            server = await Server().send_parts([data])
            split_server = await Server().send_parts(split_randomly(data, rng))
            assert (server.requests, server.statuses) == (
                split_server.requests,
                split_server.statuses,
            ), data
            refusal_count += 400 in server.statuses
            assert server.is_closed or 400 not in server.statuses
            assert server.requests == ReferenceParser(data).requests[: len(server.requests)], data
            server.connection.connection_lost(None)
            assert server.budget.free_bytes == BUDGET_BYTES
        assert 2_000 < refusal_count < 6_000

    asyncio.run(compare_streams(random.Random(4)))


@pytest.mark.parametrize(
    ("data", "status"),
    [
        (b"PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 1\r\n\r\nx", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length : 1\r\n\r\nx", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length: +1\r\n\r\nx", 400),
        (b"PUT / HTTP/1.1\r\nA: b\nContent-Length: 1\r\n\r\nx", 400),
        (b"PUT / HTTP/1.1\r\nA: b\r\n Content-Length: 1\r\n\r\nx", 400),
        (b"PUT / HTTP/1.1\r\nContent-Length: %d\r\n\r\nx" % (2**64 + 1), 400),
        (CHUNKED_HEAD + b"1\r\nxy\r\n0\r\n\r\n", 400),
        (CHUNKED_HEAD + b"1;a\nx\r\n0\r\n\r\n", 400),
        (CHUNKED_HEAD + b"%x\r\nx\r\n0\r\n\r\n" % (2**64 + 1), 400),
        (CHUNKED_HEAD + b"%x\r\n" % 2**40 + bytes(MAX_BODY_BYTES + 1), 413),
        (CHUNKED_HEAD + b"1;" + b"a" * MAX_HEAD_BYTES, 431),
        (CHUNKED_HEAD + b"0\r\n" + b"A: b\r\n" * MAX_HEAD_BYTES + b"\r\n", 431),
        (b"GET / HTTP/1.1\r\n" + b"A: b\r\n" * MAX_HEAD_BYTES + b"\r\n", 431),
        (CHUNKED_HEAD + b"1\r\nx\r\n" * (MAX_CHUNK_COUNT + 1) + b"0\r\n\r\n", 413),
    ],
    ids=range(14),
)
@pytest.mark.parametrize("read_bytes", [1_000, 1 << 30])
def test_ambiguous_or_oversized_framing_closes_the_connection(data, status, read_bytes):
    parts = [data[start : start + read_bytes] for start in range(0, len(data), read_bytes)]
    server = asyncio.run(Server().send_parts(parts))
    assert (server.statuses, server.requests, server.is_closed) == ([status], [], True)
    assert server.budget.free_bytes == BUDGET_BYTES


@pytest.mark.parametrize(
    ("parts", "deadline_s"),
    [
        ([b"GET / HTTP/1.1\r\n\r\n", b"\r\n"], 1 + IDLE_TIMEOUT_S),
        ([b"GET / HTTP/1.1\r\n\r\n", b"G", b"E"], 2 + HEAD_TIMEOUT_S),
        ([b"GET / HTTP/1.1\r\n\r\nG", b"E"], 1 + HEAD_TIMEOUT_S),
        ([CHUNKED_HEAD[:9], CHUNKED_HEAD[9:], b"1\r\nx"], 1 + BODY_TIMEOUT_S),
    ],
)
def test_timeouts_count_from_the_first_byte_of_a_request(monkeypatch, parts, deadline_s):
    server = Server()
    for time_s, part in enumerate(parts, 1):
        monkeypatch.setattr("meshwell.node.http_connection.monotonic", lambda now=time_s: now)
        asyncio.run(server.send_parts([part]))
    assert server.connection.deadline_s == deadline_s


def create_router(scope=None):
    route = Route(b"GET", "/v1/items/*/parts/*", "", scope, None, None, ("a", "b c"))
    router = Router(Tokens("i" * 16, "s" * 16, "m" * 16))
    router.add_routes([route])
    return router


def get_refusal_status(router, target, authorization=b""):
    with pytest.raises(HttpError) as error:
        router.route_request(b"GET", target, {b"authorization": authorization})
    return error.value.response.status


def test_parameters_are_decoded_like_urllib():
    router, rng, accepted_count = create_router(), random.Random(5), 0
    pieces = ["a", "a=", "&", "=", "b+c", "b%20c=", "%61", "%", "%2F", "%c3%A9", "%ff", "+", ";"]
    for _ in range(5_000):
        segment, query = ("".join(rng.choices(pieces, k=rng.randint(1, 4))) for _ in range(2))
        target = f"/v1/items/{segment}/parts/7?{query}".encode()
        try:
            parameters = [unquote(segment, errors="strict"), "7"]
            pairs = parse_qsl(query, keep_blank_values=True, errors="strict")
            is_valid = len(dict(pairs)) == len(pairs) and set(dict(pairs)) <= {"a", "b c"}
        except UnicodeError:
            is_valid = False
        if is_valid:
            request = router.route_request(b"GET", target, {})
            assert (request.path_parameters, request.query) == (parameters, dict(pairs))
            accepted_count += 1
        else:
            assert get_refusal_status(router, target) == 400
    assert accepted_count > 300


@pytest.mark.parametrize(
    "target",
    [
        b"/v1/items//parts/7",
        b"/v1/items/x/parts",
        b"/v1/items/x/parts/7/",
        b"/v1/items/parts",
        b"*",
    ],
)
def test_similar_path_is_not_found(target):
    assert get_refusal_status(create_router(), target) == 404


@pytest.mark.parametrize("origin", [b"http://learner", b"HTTPS://[::1]:7401", b"http://a.example."])
def test_absolute_form_has_the_route_of_the_origin_form(origin):
    router, target = create_router(), b"/v1/items/x/parts/7?a=http://b/c"
    assert router.route_request(b"GET", origin + target, {}).query == {"a": "http://b/c"}
    assert router.route_request(b"GET", origin + target, {}).path_parameters == ["x", "7"]
    assert get_refusal_status(router, origin + b"?/v1/items/x/parts/7") == 404


def test_authorization_scheme_is_case_insensitive_and_the_token_is_not():
    router, target = create_router("score"), b"/v1/items/x/parts/7"
    request = router.route_request(b"GET", target, {b"authorization": b"bEARER  " + b"s" * 16})
    assert request.route.scope == "score"
    for authorization in (b"Bearer " + b"S" * 16, b"Basic " + b"s" * 16, b"s" * 16):
        assert get_refusal_status(router, target, authorization) == 401


def split_head_plainly(data, offset, max_bytes):
    match = re.compile(rb"[\r\n]*+(.*?\n\r\n)", re.DOTALL).match(data, offset, offset + max_bytes)
    if match is None:
        return b"", 0, 0, 0
    template, numbers = match[1], []
    for pattern in (
        rb"\A[!-\xff]* (?:(?!\?)[!-\xff])*/batches/(\d{1,18})[\0- ?]",
        rb"\n(?i:content-length): *(\d{1,18})\D",
    ):
        number = re.search(pattern, template)
        numbers.append(int(number[1]) if number else 0)
        if number:
            template = template[: number.start(1)] + b"0" + template[number.end(1) :]
    return template, *numbers, match.end()


def test_head_is_split_as_by_regular_expressions():
    rng, number_counts = random.Random(7), [0, 0]
    numbers = [b"", b"7", b"042", b"9" * 18, b"1" * 19, b"5x", b"5/6", b" 8"]
    for _ in range(20_000):
        url = rng.choice([b"/batches/", b"/a/batches/", b"/?c=/batches/", b"/xbatches/"])
        lines = [b"PUT %b%b%b" % (url, rng.choice(numbers), rng.choice([b"", b"?a=1", b" HTTP"]))]
        for _ in range(rng.randrange(3)):
            name = rng.choice([b"Content-Length: ", b"content-length:", b"X-Content-Length: "])
            lines.append(name + rng.choice(numbers))
        data = bytearray(b"\r\n".join([b"", *lines, b"", b"body\r\n\r\n"]))
        index = rng.randrange(len(data))
        data[index : index + rng.randrange(2)] = rng.choice([b"", *INSERTIONS])
        arguments = bytes(data), rng.randrange(4), rng.choice([rng.randrange(100), 1_000])
        result = split_head(*arguments)
        assert result == split_head_plainly(*arguments), arguments
        number_counts = [
            count + bool(x) for count, x in zip(number_counts, result[1:3], strict=True)
        ]
    assert min(number_counts) > 1_000


def test_heads_that_differ_in_sequence_and_length_are_parsed_once():
    requests = [(b"PUT", b"/batches/%d?a=1" % 7**n, None, b"x" * n * n) for n in range(20)]
    data = b"".join(
        b"PUT %b HTTP/1.1\r\nContent-Length: %d\r\n\r\n%b" % (url, len(body), body)
        for _, url, _, body in requests
    )
    server = asyncio.run(Server().send_parts([data]))
    assert server.requests == requests
    assert server.router.route_head.cache_info().misses == 1


def test_cached_head_is_authorized_again_after_a_token_change_and_a_stop():
    router = create_router("score")
    head = b"GET /v1/items/x/parts/7 HTTP/1.1\r\nAuthorization: Bearer %b\r\n\r\n" % (b"s" * 16)
    assert router.route_head(head).refusal is None
    router.apply_tokens(Tokens("i" * 16, "t" * 16, "m" * 16))
    assert (router.route_head(head).target, router.route_head(head).refusal.status) == (None, 401)
    router.apply_tokens(Tokens("i" * 16, "s" * 16, "m" * 16))
    assert router.route_head(head).refusal is None
    router.refuse_requests()
    assert (router.route_head(head).target, router.route_head(head).refusal.status) == (None, 503)


@pytest.mark.parametrize("data", [b"\x16\x03\x01\x02\x00", b"GET / HTTP/1.1\n\n", b"GET / HTTP/9"])
def test_input_that_cannot_become_a_head_is_refused_without_more_input(data):
    server = asyncio.run(Server().send_parts([data[:2], data[2:] + b".9\r\n"]))
    assert (server.statuses, server.is_closed) == ([400], True)
