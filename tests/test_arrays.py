import numpy as np

from meshwell.arrays import compute_median


def test_median_equals_that_of_numpy():
    rng = np.random.default_rng(0)
    for count in range(1, 40):
        values = rng.normal(size=count).round(1)
        assert compute_median(values) == np.median(values)
