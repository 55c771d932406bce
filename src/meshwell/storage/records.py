"""The encoding of every stored record: a version byte, then MessagePack."""

import math
from collections.abc import Callable
from functools import cache
from typing import Annotated, Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.errors import MeshwellError
from meshwell.storage.errors import StorageError

RECORD_VERSION = 6

Record = TypeVar("Record")
# The bounds leave room for arithmetic, and exclude NaN and infinity.
Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Magnitude = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
# Release 0.4.0 stored rounds and times that follow from any 64-bit schedule round of its neighbors.
RoundNumber = Annotated[int, msgspec.Meta(ge=0)]
UnixTime = Annotated[float, msgspec.Meta(ge=-1e21, le=1e21)]

_VERSION_PREFIX = bytes([RECORD_VERSION])
_encode, _get_decoder = msgspec.msgpack.Encoder().encode, cache(msgspec.msgpack.Decoder)


class RecordError(MeshwellError):
    """A record has a valid checksum but cannot be used by this learner."""


def pad_rows(
    data: bytes, dtype: np.dtype[np.void], padding: bytes, count: int = -1
) -> NDArray[Any]:
    """Decode rows that lack `padding` at the end of `indexes`. A row of zeros gets zeros."""
    if not padding:
        return np.frombuffer(data, dtype, count)
    offset = sum(dtype[index].itemsize for index in range((dtype.names or ()).index("indexes")))
    end = offset + dtype["indexes"].itemsize - len(padding)
    rows = np.frombuffer(data, (np.uint8, dtype.itemsize - len(padding)), count)
    added = np.frombuffer(padding, np.uint8) * rows[:, offset:end].any(1, keepdims=True)
    return np.frombuffer(np.hstack([rows[:, :end], added, rows[:, end:]]).tobytes(), dtype)


def encode_record(record: msgspec.Struct, decode: Callable[[bytes], object] | None = None) -> bytes:
    """Raises StorageError if the result fails `decode`, or by default the bounds of its type."""
    try:
        data = _VERSION_PREFIX + _encode(record)
        if decode is None:
            _get_decoder(type(record)).decode(memoryview(data)[1:])
        else:
            decode(data)
    except (msgspec.DecodeError, OverflowError, RecordError) as error:
        raise StorageError(f"a {type(record).__name__} would be unreadable: {error}") from error
    return data


def get_column_sizes(dtype: np.dtype[np.void]) -> bytes:
    """Return the `column_sizes` with which `pack_table` packs rows of `dtype`."""
    fields = [dtype[name] for name in dtype.names or ()]
    return b"".join(bytes([field.base.itemsize]) * math.prod(field.shape) for field in fields)


def decode_record(data: bytes, decoder: "msgspec.msgpack.Decoder[Record]") -> Record:
    """`meshwell.migrations` converts the earlier versions."""
    if data and data[0] != RECORD_VERSION:
        raise RecordError(
            f"a stored record has format version {data[0]}, "
            f"but this release reads versions 1 to {RECORD_VERSION}"
        )
    try:
        return decoder.decode(memoryview(data)[1:])
    except (msgspec.DecodeError, ValueError) as error:
        raise RecordError(f"a stored record is malformed: {error}") from error
