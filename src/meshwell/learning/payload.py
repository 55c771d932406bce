"""The bytes that a learner sends in one round of a cycle. See docs/concepts/architecture.md."""

import math
import struct
from collections.abc import Sequence
from typing import Annotated

import msgspec
import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IntArray
from meshwell.features.spec import MAX_APPENDED_PARAMETER_COUNT
from meshwell.native import _averaging
from meshwell.native._indexes import decode_columns

CHANNEL_COUNT = 3
# A code is one byte. Its values are 14% apart from about CODE_UNIT up to a million.
CODE_UNIT, CODES_PER_NEPER = 0.03, 7.0
CODE_VALUES = (CODE_UNIT * np.sinh((np.arange(256) - 128) / CODES_PER_NEPER)).astype(np.float32)
CODE_FORMAT = CODE_VALUES, CODE_UNIT, CODES_PER_NEPER
INDEX_BYTES = 2
INFORMATION_BYTES, MAX_INFORMATION = 12, 1e12
_SENT_INFORMATION, _INFORMATION = struct.Struct("<3f"), struct.Struct("3d")


class Payload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    codes: Annotated[bytes, msgspec.Meta(min_length=1)]  # (channel, column)
    indexes: bytes | None = None  # in a cycle's first round only: the parameters of its columns
    # Once per cycle: the information and a part of the state, unless the learner may be behind.
    state: bytes = b""
    proposal: bytes = b""  # the indexes of marginal windows to close in the next cycle


encode_payload = msgspec.msgpack.Encoder().encode
_decode_payload = msgspec.msgpack.Decoder(Payload).decode


def decode_payload(data: bytes) -> Payload:
    try:
        return _decode_payload(data)
    except (msgspec.DecodeError, RecursionError) as error:
        raise ValueError(f"malformed payload: {error}") from error


def encode_values(values: Float32Array) -> bytes:
    values = np.ascontiguousarray(values, np.float32)
    return _averaging.encode_values(values, CODE_UNIT, CODES_PER_NEPER)


def decode_values(codes: bytes) -> Float32Array:
    return CODE_VALUES[np.frombuffer(codes, np.uint8)].reshape(CHANNEL_COUNT, -1)


def remove_appended_indexes(data: bytes, parameter_count: int) -> bytes:
    """Remove the last indexes, if they can be of appended fields that this learner lacks."""
    if 0 <= int.from_bytes(data[-2:], "little") - parameter_count < MAX_APPENDED_PARAMETER_COUNT:
        return data[: INDEX_BYTES * np.count_nonzero(np.frombuffer(data, "<u2") < parameter_count)]
    return data


def encode_indexes(indexes: IntArray | list[int]) -> bytes:
    return np.asarray(indexes, "<u2").tobytes() if len(indexes) else b""


def decode_indexes(data: bytes, parameter_count: int) -> IntArray:
    return np.frombuffer(decode_columns(data, parameter_count, 0, 0), np.int64)


def decode_proposal(data: bytes, parameter_count: int) -> Sequence[int]:
    return memoryview(decode_columns(data, parameter_count, 0, 0)).cast("q")


def encode_information(information: Float64Array) -> bytes:
    return information.astype("<f4").tobytes()


def decode_information(data: bytes) -> Float64Array:
    """Decode the start of a state."""
    if len(data) < INFORMATION_BYTES:
        raise ValueError(f"a state has {len(data)} bytes, expected at least {INFORMATION_BYTES}")
    values = _SENT_INFORMATION.unpack_from(data)
    if not (min(values) >= 0 and (total := sum(values)) < math.inf):
        raise ValueError(f"information is {list(values)}, expected finite values of at least 0")
    if total > MAX_INFORMATION:
        values = tuple(min(value, MAX_INFORMATION) for value in values)
    return np.frombuffer(_INFORMATION.pack(*values))  # `np.array` takes several times as long.
