"""Keeps the fields that one transaction changes in other rows out of the mechanism.

Each such value is replaced by a random one. All of the field's parameters thus keep training,
toward one value, and the snapshot stays calibrated for the true values with which it is scored.
"""

from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from meshwell.arrays import IndexArray
from meshwell.features import FeatureSpec
from meshwell.features.cardholders import is_velocity_column
from meshwell.privacy.random_source import RandomSource

WithheldFields = Sequence[tuple[int, range]]  # each field's index and parameter indexes


def list_velocity_fields(spec: FeatureSpec) -> WithheldFields:
    """Return the fields, including crosses, with a column that is computed from other rows."""
    pairs = zip(spec.fields, pairwise(accumulate(spec.field_sizes)), strict=True)
    return [
        (field_index, range(*limits))
        for field_index, (field, limits) in enumerate(pairs, start=1)
        if any(map(is_velocity_column, field.columns))
    ]


def randomize_fields(
    indexes: IndexArray, fields: WithheldFields, random_source: RandomSource
) -> None:
    """Overwrite `fields` in each row of `indexes` with values that depend on no row."""
    for field_index, parameters in fields:
        random_bytes = np.empty(4 * len(indexes), np.uint8)
        random_source.fill_bytes(random_bytes)
        indexes[:, field_index] = parameters.start + random_bytes.view(np.uint32) % len(parameters)
