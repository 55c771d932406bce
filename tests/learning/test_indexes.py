"""The kernel that reads a neighbor's parameter indexes, against NumPy."""

import numpy as np
import pytest

from meshwell.native._indexes import decode_columns


@pytest.mark.parametrize("seed", range(5))
def test_columns_are_decoded_only_if_the_indexes_increase_within_the_model(seed):
    rng, refused_count = np.random.default_rng(seed), 0
    for _ in range(200):
        parameter_count = int(rng.choice([1, 8, 65_536]))
        indexes = np.sort(rng.integers(0, min(parameter_count + 1, 65_536), rng.integers(4)))
        if rng.random() < 0.2:
            indexes = indexes[::-1]
        arguments = indexes.astype("<u2").tobytes(), parameter_count, 3, 2
        if (np.diff(indexes) > 0).all() and (indexes < parameter_count).all():
            expected = [-3, -2, -1, *indexes, parameter_count, parameter_count + 1]
            assert np.frombuffer(decode_columns(*arguments), np.int64).tolist() == expected
        else:
            refused_count += 1
            with pytest.raises(ValueError, match="must increase and be below"):
                decode_columns(*arguments)
    assert 20 < refused_count < 180


def test_half_of_an_index_is_refused():
    with pytest.raises(ValueError, match=r"data\.len"):
        decode_columns(b"\0", 8, 0, 0)
