"""The ribbon filter has no false negative, however its keys are distributed or divided."""

import math

import numpy as np
import pytest

from meshwell.native._filters import build_ribbon_shard, find_filter_matches
from meshwell.storage import key_filters


def find_ribbon_matches(key_filter, column_count, keys):
    return find_filter_matches([key_filter], bytes([column_count]), keys, 1)


def build_filter(monkeypatch, keys, column_count, part_count, capacity):
    monkeypatch.setattr(key_filters, "RIBBON_COLUMN_COUNTS", {math.inf: column_count})
    key_filter = memoryview(bytearray(key_filters.select_filter_size(capacity)[0]))
    writer, rng = key_filters.FilterWriter(key_filter, column_count), np.random.default_rng(1)
    for part in np.split(keys, np.sort(rng.integers(len(keys) + 1, size=part_count - 1))):
        writer.add_keys(part)
    writer.complete_filter()
    return key_filter


@pytest.mark.parametrize("part_count", [1, 7, 3_000])
@pytest.mark.parametrize("key_count", [0, 1, 100_000])
@pytest.mark.parametrize("distribution", ["uniform", "first_shard", "last_shard", "boundaries"])
def test_every_added_key_matches(monkeypatch, distribution, key_count, part_count):
    keys = np.random.default_rng(0).integers(2**64, size=key_count, dtype="u8")
    keys = {
        "uniform": keys,
        "first_shard": keys >> 8,
        "last_shard": ~(keys >> 8),
        "boundaries": (keys >> 62 << 62) + keys % 2**34 - 2**33,  # of the four shards
    }[distribution]
    key_filter = build_filter(monkeypatch, np.sort(keys), 9, part_count, 100_000)
    assert find_ribbon_matches(key_filter, 9, keys.tobytes()) == list(range(key_count))


@pytest.mark.parametrize(
    ("column_count", "max_bits", "max_share"), [(9, 10.2, 0.0028), (11, 12.4, 0.001)]
)
def test_few_other_keys_match(monkeypatch, column_count, max_bits, max_share):
    keys, others = np.random.default_rng(0).integers(2**64, size=(2, 2**21), dtype="u8")
    key_filter = build_filter(monkeypatch, np.sort(keys), column_count, 10, len(keys))
    assert 8 * len(key_filter) / len(keys) < max_bits
    matches = find_ribbon_matches(key_filter, column_count, others.tobytes())
    assert len(matches) / len(others) < max_share


@pytest.mark.parametrize(
    ("byte_count", "column_count"), [(8, 0), (16_384, 4), (20_472, 5), (69_632, 17)]
)
def test_invalid_size_is_an_error(byte_count, column_count):
    key_filter = memoryview(bytearray(byte_count))
    with pytest.raises(ValueError, match="requires"):
        build_ribbon_shard(key_filter, column_count, np.ones(1, "u8"))
    with pytest.raises(ValueError, match="requires"):
        find_ribbon_matches(key_filter, column_count, bytes(8))
