"""Keeps the fields of a member's local columns out of the mechanism.

Each such value is replaced by a random one, with the frequencies that the shared model expects. The
field's weights thus train toward one value, and the mean score of the true values stays calibrated.
"""

from collections.abc import Collection, Sequence
from itertools import accumulate, pairwise

import numpy as np

from meshwell.arrays import IndexArray
from meshwell.features import FeatureSpec
from meshwell.privacy.mechanism import RowWeighting
from meshwell.privacy.random_source import RandomSource

WithheldFields = Sequence[tuple[int, slice]]  # each field's index and parameter indexes


def list_withheld_fields(
    spec: FeatureSpec, local_columns: Collection[str], retired_fields: Collection[str] = ()
) -> WithheldFields:
    """Return `retired_fields`, and the fields, including crosses, with one of `local_columns`."""
    pairs = zip(spec.fields, pairwise(accumulate(spec.field_sizes)), strict=True)
    return [
        (field_index, slice(*limits))
        for field_index, (field, limits) in enumerate(pairs, start=1)
        if field.name in retired_fields or any(name in local_columns for name in field.columns)
    ]


def randomize_fields(
    indexes: IndexArray,
    fields: WithheldFields,
    weighting: RowWeighting,
    random_source: RandomSource,
) -> None:
    """Overwrite `fields` in each row of `indexes` with values that depend on no row."""
    for field_index, parameters in fields:
        random_bytes = np.empty(4 * len(indexes), np.uint8)
        random_source.fill_bytes(random_bytes)
        log_shares = weighting.log_exposures[parameters] - weighting.weights[parameters]
        bounds = np.exp(log_shares - log_shares.max()).cumsum(dtype=np.float64)
        offsets = np.searchsorted(bounds[:-1] * 2**32 / bounds[-1], random_bytes.view(np.uint32))
        indexes[:, field_index] = parameters.start + offsets
