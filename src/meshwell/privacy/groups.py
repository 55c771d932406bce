"""Assigns the parameters of the largest fields to groups, which each have a gradient sum."""

import math
from collections.abc import Sequence

import numpy as np

from meshwell.arrays import IntArray

GROUP_COUNT = 240
MIN_GROUPED_FIELD_SIZE, MIN_SHARE_OF_LARGEST_FIELD = 65, 0.25
# A row's squared norm in all its groups, relative to that in all its parameters.
GROUP_SHARE = 0.1
NO_GROUP = -1


def compute_min_grouped_size(field_sizes: Sequence[int]) -> int:
    return max(MIN_GROUPED_FIELD_SIZE, math.ceil(MIN_SHARE_OF_LARGEST_FIELD * max(field_sizes)))


def assign_groups(field_sizes: Sequence[int]) -> IntArray:
    """Return each parameter's group, and NO_GROUP for the last intercept.

    No group spans two fields. A row could otherwise add to it twice, which would raise its norm.
    """
    sizes = np.array([*field_sizes, 1])
    grouped_sizes = sizes * (sizes >= compute_min_grouped_size(field_sizes))
    counts = GROUP_COUNT * grouped_sizes // max(1, grouped_sizes.sum())
    return np.concatenate(
        [
            start + np.arange(size) % count if count else np.full(size, NO_GROUP)
            for size, count, start in zip(sizes, counts, counts.cumsum() - counts, strict=True)
        ]
    )
