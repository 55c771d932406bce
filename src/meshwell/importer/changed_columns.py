"""Finds the column in which fraud reports differ from their transactions' fingerprints."""

from collections.abc import Mapping

import numpy as np

from meshwell.features import FeatureSpec
from meshwell.features.schema import get_row_schema
from meshwell.importer.chunk import ConvertedColumn
from meshwell.privacy.id_memory import compute_fingerprints

MAX_VALUE_COUNT = 64  # Among many more values, one matches an 8-bit fingerprint by chance.


def find_changed_columns(
    spec: FeatureSpec, columns: Mapping[str, ConvertedColumn], fingerprints: Mapping[int, int]
) -> list[str]:
    """Return each column in which another value gives every row its entry of `fingerprints`."""
    schema, row_indexes = get_row_schema(spec, None), list(fingerprints)
    expected = np.array(list(fingerprints.values()))[:, None]
    codes = np.empty((len(schema.rules), len(row_indexes)), np.uint64)
    for index, rule in enumerate(schema.rules):
        column = columns.get(rule.name)
        codes[index] = column.codes[row_indexes] if column else rule.compute_code(None)
    names = []
    for field in spec.fields:
        if field.name not in schema.column_names or field.parameter_count > MAX_VALUE_COUNT:
            continue
        index = schema.column_names.index(field.name)
        values = [*range(field.parameter_count), schema.rules[index].compute_code(None)]
        candidates = codes.repeat(len(values), axis=1)
        candidates[index] = np.tile(np.array(values, np.uint64), len(row_indexes))
        batch = schema.create_batch(candidates, 0, candidates.shape[1])
        actual = compute_fingerprints(batch.indexes.tobytes(), batch.row_count)
        is_match = np.frombuffer(actual, np.uint8).reshape(-1, len(values)) == expected
        if is_match.any(axis=1).all():
            names.append(field.name)
    return names
