"""The fast paths of the load generator and the recorder against their plain twins."""

import random

import pytest

from meshwell.client import encode_body
from meshwell.testbed._search import contains_any
from meshwell.testbed.load import encode_columns
from meshwell.testbed.records import CANARY_PATTERNS, CANARY_VALUES
from meshwell.testbed.workload import StandardWorkload


def test_batches_have_the_bytes_that_the_client_would_send():
    workload = StandardWorkload(member_count=20, seed=5)
    for member_index in range(20):
        columns = workload.generate_member_round(member_index, member_index)
        for name, value in CANARY_VALUES.items():
            columns[name][0] = value
        assert encode_columns(columns) == encode_body(columns)


@pytest.mark.parametrize("pattern", CANARY_PATTERNS)
def test_a_canary_is_found_at_every_offset_and_its_prefix_is_not(pattern):
    data = random.Random(0).randbytes(200)
    for offset in range(len(data) + 1):
        for inserted in (pattern, pattern[:-1], pattern[:2]):
            for frame in (data[:offset] + inserted + data[offset:], data[:offset] + inserted):
                expected = any(item in frame for item in CANARY_PATTERNS)
                assert contains_any(frame, CANARY_PATTERNS) is expected
