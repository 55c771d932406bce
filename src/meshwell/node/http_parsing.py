"""The grammar of HTTP/1.1 requests, which httptools checks."""

from collections.abc import Callable

import httptools
from msgspec import Struct

from meshwell.node.http_messages import HttpError

MAX_HEAD_BYTES = 16 * 1024
MAX_CHUNK_COUNT = 65_536
HEADER_DELIMITER_BYTES = len(b": \r\n")
LAST_LINES = b"\n\r\n"  # Every chunked body ends in these bytes.


class ParsedHead(Struct):
    method: bytes
    url: bytes
    headers: dict[bytes, bytes]  # by lowercase name
    transfer_encoding: bytes
    keeps_alive: bool


def create_head_size_error() -> HttpError:
    return HttpError(431, "head_too_large", f"the request head exceeds {MAX_HEAD_BYTES} bytes")


def feed_parser(parser: httptools.HttpRequestParser, data: bytes) -> None:
    """Raises HttpError. An `Upgrade` offer, at which the parser stops, is ignored."""
    try:
        parser.feed_data(data)
    except httptools.HttpParserUpgrade:
        pass
    except httptools.HttpParserCallbackError as error:
        raise (error.__context__ or error) from None
    except httptools.HttpParserError as error:
        raise HttpError(400, "invalid_request", f"invalid HTTP: {error}") from None


class HeadParser:
    """Parses one complete head."""

    def __init__(self) -> None:
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._encodings: list[bytes] = []
        self._heads: list[ParsedHead] = []

    def parse_head(self, data: bytes) -> ParsedHead:
        self._parser = httptools.HttpRequestParser(self)
        try:
            feed_parser(self._parser, data)
        finally:
            del self._parser  # It refers to this object.
        if len(self._heads) != 1:
            raise HttpError(400, "invalid_request", "invalid HTTP: expected one request head")
        if self._heads[0].method == b"CONNECT":
            raise HttpError(400, "invalid_request", "CONNECT is not supported")
        return self._heads[0]

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        self._headers[name] = value
        if name == b"transfer-encoding" and value:
            self._encodings.append(value)

    def on_headers_complete(self) -> None:
        method, keeps_alive = self._parser.get_method(), self._parser.should_keep_alive()
        encoding = b", ".join(self._encodings)
        self._heads.append(ParsedHead(method, self._url, self._headers, encoding, keeps_alive))


class ChunkDecoder:
    """Decodes one chunked body. Trailers are ignored."""

    def __init__(self, transfer_encoding: bytes, append_chunk: Callable[[bytes], None]) -> None:
        self.is_complete = False
        self._append_chunk = append_chunk
        self._header_bytes = self._unreported_bytes = self._chunk_count = 0
        self._parser = httptools.HttpRequestParser(self)
        head = b"PUT / HTTP/1.1\r\nTransfer-Encoding: %b\r\n\r\n" % transfer_encoding
        feed_parser(self._parser, head)

    def decode_chunks(self, data: bytes, offset: int) -> int:
        """Return the offset after the body, or `len(data)`.

        The parser reports no offset, so it gets `data` in parts that end wherever a body can end.
        """
        while offset < len(data) and not self.is_complete:
            end = data.find(b"\n", offset, len(LAST_LINES) - 1) + 1  # continues the previous read
            if not end:
                index = data.find(LAST_LINES, max(offset - 1, 0))
                end = len(data) if index < 0 else index + len(LAST_LINES)
            # The parser buffers an unfinished trailer, and skips an extension, without a callback.
            self._unreported_bytes += end - offset
            feed_parser(self._parser, data[offset:end])
            if max(self._unreported_bytes, self._header_bytes) > MAX_HEAD_BYTES:
                raise create_head_size_error()
            offset = end
        return offset

    def on_chunk_header(self) -> None:
        self._chunk_count += 1

    def on_body(self, chunk: bytes) -> None:
        if self._chunk_count > MAX_CHUNK_COUNT:
            raise HttpError(413, "too_large", f"the body has over {MAX_CHUNK_COUNT} chunks")
        self._unreported_bytes = 0
        self._append_chunk(chunk)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._header_bytes += len(name) + len(value) + HEADER_DELIMITER_BYTES

    def on_message_complete(self) -> None:
        self.is_complete = True
