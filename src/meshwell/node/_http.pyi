def parse_head(
    data: bytes, offset: int, max_bytes: int, /
) -> tuple[int, bytes, bytes, bytes, bytes, int, bool, bool, bool, bool] | None:
    """Return the leading fields of `Request`, or None if no head ends within `max_bytes`.

    Empty lines at `offset` are skipped. Raises ValueError at the first malformed byte.
    """

def decode_chunks(
    data: bytes, offset: int, missing_bytes: int, max_line_bytes: int, /
) -> tuple[int, bytes, int, int, bool]:
    """Return the next offset, the content, the next `missing_bytes`, the number of chunks that
    began, and whether the body ended.

    `missing_bytes` counts the rest of the current chunk with its CRLF. The offset stays before an
    unfinished size line; the last one includes the trailers. Raises ValueError like `parse_head`.
    """
