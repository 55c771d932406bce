from meshwell.arrays import IndexArray

def pack_indexes(indexes: IndexArray | bytes, row_count: int, /) -> bytes: ...
def unpack_indexes(indexes: IndexArray, packed: bytes, row_count: int, /) -> None:
    """Fill `indexes`. Raises ValueError if `packed` does not have its shape."""
