def split_head(data: bytes, offset: int, max_bytes: int, /) -> tuple[bytes, int, int, int]:
    """Return the template, sequence, length and end offset of the head that starts at `offset`.

    The template is the head without leading line breaks, and with "0" in place of two numbers of 1
    to 18 digits: the sequence, in a path that ends in "/batches/<sequence>", and the first
    Content-Length. A number that is not replaced is returned as 0.
    The template is empty unless an empty line ends the head within `max_bytes`.
    """
