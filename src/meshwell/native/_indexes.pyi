def decode_columns(
    data: bytes, parameter_count: int, leading_count: int, trailing_count: int, /
) -> bytes:
    """Return int64 columns: negative ones, `data`'s uint16 indexes, and those after the parameters.

    Raises ValueError unless the indexes increase and are below `parameter_count`.
    """
