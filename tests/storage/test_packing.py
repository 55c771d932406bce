"""The native bit packing, against a plain twin."""

import math
import random
import struct
from contextlib import suppress

import pytest

from meshwell.native._encoder import compute_id_hash
from meshwell.native._storage import pack_table, unpack_table


def pack_plainly(columns, sizes):
    result = struct.pack("<IH", len(columns[0]), len(sizes)) + sizes
    for values, size in zip(columns, sizes, strict=True):
        smallest = min(values)
        width = max(1, (max(values) - smallest).bit_length())
        bits = sum(value - smallest << index * width for index, value in enumerate(values))
        result += bytes([width]) + smallest.to_bytes(size, "little")
        result += bits.to_bytes((width * len(values) + 7) // 8, "little")
    return result


def create_table(rng):
    sizes, columns = bytes(rng.choices([1, 2, 4, 8], k=rng.randint(1, 5))), []
    row_count = rng.choice([1, 2, 7, 64, 65, 300])
    for size in sizes:
        width = rng.choice([rng.randint(0, 8 * size), 8 * size])
        smallest = rng.randint(0, 256**size - 2**width)
        columns.append([smallest + rng.getrandbits(width) for _ in range(row_count)])
    cells = (zip(row, sizes, strict=True) for row in zip(*columns, strict=True))
    return b"".join(n.to_bytes(size, "little") for row in cells for n, size in row), columns, sizes


def test_packing_is_lossless_and_equals_its_twin():
    for seed in range(600):
        table, columns, sizes = create_table(random.Random(seed))
        assert pack_table(table, sizes) == pack_plainly(columns, sizes)
        assert unpack_table(pack_table(table, sizes) + bytes(seed % 3)) == table
    assert pack_table(b"", b"\2") == unpack_table(b"") == b""


def test_malformed_table_is_refused_or_has_a_bounded_size():
    for seed in range(600):
        table, _, sizes = create_table(rng := random.Random(seed))
        packed = bytearray(pack_table(table, sizes))
        with pytest.raises(ValueError, match=r"requires|truncated"):
            unpack_table(bytes(packed[: rng.randrange(1, len(packed))]))
        packed[rng.randrange(min(16, len(packed)))] = rng.randrange(256)
        with suppress(ValueError):
            assert len(unpack_table(bytes(packed))) <= 64 * len(packed)


@pytest.mark.parametrize(("table", "sizes"), [(b"abc", b"\2"), (b"abc", b"\3"), (b"a", b"")])
def test_invalid_column_sizes_are_refused(table, sizes):
    with pytest.raises(ValueError, match="requires"):
        pack_table(table, sizes)


def test_counted_ids_and_milliseconds_are_short_and_any_exception_is_restored():
    for seed in range(200):
        rng, row_count = random.Random(seed), 300
        first_id, first_ms = rng.getrandbits(rng.randint(1, 62)), rng.randint(10**10, 10**14)
        rows = [
            [compute_id_hash(str(first_id + 3 * index)), (first_ms + index) / 1_000]
            for index in range(row_count)
        ]
        table = b"".join(struct.pack("<Qd", *row) for row in rows)
        assert len(packed := pack_table(table, b"\x08\x08")) < 3 * row_count
        assert unpack_table(packed) == table
        time_s = (row := rng.choice(rows))[1]
        row[0] = rng.choice([0, 1, rng.getrandbits(64)])
        row[1] = rng.choice([math.nextafter(time_s, 0), -time_s, -0.0, math.nan, math.inf, 1e300])
        table = b"".join(struct.pack("<Qd", *row) for row in rows)
        assert unpack_table(pack_table(table, b"\x08\x08")) == table
