"""Keeps the fields of a member's local columns out of the mechanism.

Each such value is replaced by a random one, with the frequencies that the shared model expects. The
field's weights thus train toward one value, and the mean score of the true values stays calibrated.
"""

from collections.abc import Collection, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from meshwell.arrays import ByteArray, IndexArray
from meshwell.features import FeatureSpec, LabelCode
from meshwell.features.schema import compute_missing_indexes
from meshwell.privacy.mechanism import RowWeighting
from meshwell.privacy.random_source import RandomSource


class WithheldField(NamedTuple):
    field_index: int
    parameters: slice
    # Of an appended field, or 0. Earlier rows have it, so it would get reports alone.
    missing_index: int
    is_whole: bool  # If not, only `missing_index` is replaced.
    # Transactions and reports then get `missing_index`, whose weight no sum trains. Random values
    # would erase what labelled rows and other members have trained.
    is_immature: bool = False


WithheldFields = Sequence[WithheldField]


def list_withheld_fields(
    spec: FeatureSpec,
    local_columns: Collection[str],
    field_names: Collection[str] = (),
    immature_names: Collection[str] = (),
) -> WithheldFields:
    """Withhold `field_names`, and the fields, including crosses, with one of `local_columns`."""
    limits, missing_indexes = pairwise(accumulate(spec.field_sizes)), compute_missing_indexes(spec)
    fields = (
        WithheldField(
            index + 1,
            slice(*next(limits)),
            missing_indexes[index] * field.is_appended,
            field.name in field_names or any(name in local_columns for name in field.columns),
            field.name in immature_names,
        )
        for index, field in enumerate(spec.fields)
    )
    return [field for field in fields if field.is_whole or field.missing_index]


def randomize_fields(
    indexes: IndexArray,
    labels: ByteArray,
    fields: WithheldFields,
    weighting: RowWeighting,
    random_source: RandomSource,
) -> None:
    """Overwrite `fields` in each row of `indexes` with values that depend on no row's features."""
    for field_index, parameters, missing_index, is_whole, is_immature in fields:
        random_bytes = np.empty(4 * len(indexes), np.uint8)
        random_source.fill_bytes(random_bytes)
        log_shares = weighting.log_exposures[parameters] - weighting.weights[parameters]
        if missing_index:
            log_shares[missing_index - parameters.start] = -np.inf
        bounds = np.exp(log_shares - log_shares.max()).cumsum(dtype=np.float64)
        offsets = np.searchsorted(bounds[:-1] * 2**32 / bounds[-1], random_bytes.view(np.uint32))
        is_replaced = is_whole | (indexes[:, field_index] == missing_index)
        indexes[is_replaced, field_index] = parameters.start + offsets[is_replaced]
        if is_immature and not is_whole:
            indexes[labels >= LabelCode.TRANSACTION, field_index] = missing_index
