"""Models and their ids, probabilities, and the fields that raise a row's score most."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
import xxhash

from meshwell.arrays import Float32Array, Float64Array, IndexArray
from meshwell.features.columns import Columns
from meshwell.features.errors import InputTooLargeError, InvalidInputError
from meshwell.features.spec import FeatureSpec
from meshwell.native import _encoder

MAX_LOGIT = 30.0
# Bounds the time for which one request holds the event loop.
MAX_CONTRIBUTION_COUNT = 5_000


def sum_terms(
    indexes: IndexArray, parameters: Float32Array, factor: float, offsets: Float32Array
) -> Float64Array:
    """Return each row's logit under the parameters `factor * parameters + offsets`."""
    logits = np.empty(len(indexes))
    _encoder.sum_terms(
        np.ascontiguousarray(indexes, np.uint16), parameters, factor, offsets, logits
    )
    return logits


def compute_probabilities(logits: Float32Array | Float64Array) -> Float64Array:
    """Native because, with cold caches, five NumPy calls are an eighth of a one-row request."""
    probabilities = logits.astype(np.float64, "C")
    _encoder.apply_sigmoid(probabilities)
    return probabilities


class ScoringModel:
    """Fixed parameters. Two models with one `id` give every row the same probability."""

    def __init__(self, feature_spec_hash: str, parameters: Float32Array | Float64Array) -> None:
        self.parameters: Float32Array = parameters.astype("<f4", copy=False)
        digest = xxhash.xxh3_128(feature_spec_hash.encode())
        digest.update(self.parameters.data)
        self.id = digest.hexdigest()

    def compute_logits(self, indexes: IndexArray) -> Float64Array:
        return sum_terms(indexes, self.parameters, 0.0, self.parameters)

    def score_rows(self, indexes: IndexArray) -> Float64Array:
        return compute_probabilities(self.compute_logits(indexes))


class Contribution(msgspec.Struct, frozen=True, gc=False):
    """One field's term in a row's logit. A positive term raises the probability of fraud."""

    field: str
    logit: float
    value: str | None = None  # as it was sent. In a cross, `*` separates its columns' values.


def add_values(
    spec: FeatureSpec, contributions: Sequence[Sequence[Contribution]], columns: Columns
) -> list[list[Contribution]]:
    """Return `contributions` with the values that their rows have in `columns`."""
    field_columns: Mapping[str, Sequence[str]] = {x.name: x.columns for x in spec.fields}

    def add_value(item: Contribution, index: int) -> Contribution:
        values = [
            columns[x][index] if x in columns else None for x in field_columns.get(item.field, ())
        ]
        texts = ["" if x is None else str(x).encode(errors="replace").decode() for x in values]
        return Contribution(item.field, item.logit, "*".join(texts) if any(texts) else None)

    return [[add_value(item, index) for item in row] for index, row in enumerate(contributions)]


def find_top_contributions(
    spec: FeatureSpec,
    parameters: Float32Array | Float64Array,
    indexes: IndexArray,
    field_count: int,
    local_terms: Float64Array | None = None,
) -> list[list[Contribution]]:
    """Return each row's `field_count` largest terms in descending order, without the bias."""
    if field_count < 1:
        raise InvalidInputError(f"the number of fields to explain is {field_count}, expected >= 1")
    field_count = min(field_count, len(spec.fields) + (local_terms is not None))
    if len(indexes) * field_count > MAX_CONTRIBUTION_COUNT:
        raise InputTooLargeError(
            f"{len(indexes)} rows with {field_count} fields each exceed the limit of "
            f"{MAX_CONTRIBUTION_COUNT} contributions per call"
        )
    field_names, terms = (*spec.field_names[1:], "local_features"), parameters[indexes[:, 1:]]
    if local_terms is not None:
        terms = np.column_stack([terms, np.nan_to_num(local_terms)])
    top_fields = np.argsort(-terms, axis=1, kind="stable")[:, :field_count]
    top_terms = np.take_along_axis(terms, top_fields, axis=1)
    return [
        [Contribution(field_names[field], term) for field, term in zip(*row, strict=True)]
        for row in zip(top_fields.tolist(), top_terms.tolist(), strict=True)
    ]
