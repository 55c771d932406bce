import numpy as np
import pytest

from meshwell.features import BENCHMARK_FEATURES
from meshwell.learning.payload import Payload, encode_indexes, encode_payload
from meshwell_testbed.canaries import PREFIX_INDEX_COUNT, FrameCanaries
from meshwell_testbed.records import CANARY_TEXT
from tests.core.network import create_batch

BATCH = create_batch(0)
BATCH.id_hashes = np.random.default_rng(0).integers(1, 2**63, BATCH.row_count).astype(np.uint64)
ROW, PREFIX = (BATCH.indexes[0, :count].tobytes() for count in (None, PREFIX_INDEX_COUNT))
# One window of each small field, and every 16th of the others, as the schedule closes them.
WINDOWS = PREFIX + encode_indexes(np.arange(200, sum(BENCHMARK_FEATURES.field_sizes), 16))


def has_match(payload, other_bytes=b"", is_from_rule=True):
    canaries, data = FrameCanaries(), encode_payload(payload)
    canaries.record_batch(BATCH)
    rule_payload = data if is_from_rule else encode_payload(Payload(b"\0"))
    return canaries.has_match(b"header" + data + other_bytes, rule_payload)


@pytest.mark.parametrize("name", ["indexes", "proposal"])
def test_windows_that_begin_like_a_row_are_no_match(name):
    assert not has_match(Payload(b"\0", **{name: WINDOWS}))


@pytest.mark.parametrize("pattern", [PREFIX, BATCH.id_hashes[:1].tobytes(), CANARY_TEXT.encode()])
def test_canary_outside_the_lists_of_windows_is_a_match(pattern):
    assert has_match(Payload(pattern, WINDOWS))
    assert has_match(Payload(b"\0", WINDOWS, pattern))
    assert has_match(Payload(b"\0", WINDOWS), pattern)


@pytest.mark.parametrize("name", ["indexes", "proposal"])
def test_row_in_a_list_of_windows_is_a_match(name):
    assert has_match(Payload(b"\0", **{name: ROW}))
    assert has_match(Payload(b"\0", **{name: WINDOWS + PREFIX}))
    assert has_match(Payload(b"\0", **{name: WINDOWS}), is_from_rule=False)


@pytest.mark.parametrize("index_count", range(PREFIX_INDEX_COUNT, BATCH.indexes.shape[1]))
def test_second_row_whose_prefix_is_a_list_of_windows_is_a_match(index_count):
    canaries, matches = FrameCanaries(), []
    for seed in (0, 0, 1):
        batch = create_batch(seed)
        batch.id_hashes = BATCH.id_hashes
        canaries.record_batch(batch)
        data = encode_payload(Payload(b"\0", proposal=batch.indexes[0, :index_count].tobytes()))
        matches.append(canaries.has_match(data, data))
    assert matches == [False, False, True]


def test_row_without_an_id_or_features_is_no_canary():
    canaries, batch = FrameCanaries(), create_batch(0)
    batch.indexes[:], batch.id_hashes[:] = 0, 0
    canaries.record_batch(batch)
    assert not canaries.has_match(bytes(64), b"")
