"""A number has one bucket, whatever its type and the path by which it arrives."""

from contextlib import suppress
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest

from meshwell.client import InvalidBatchError
from meshwell.client.messages import encode_body
from meshwell.features import FeatureSpec, Field, RowEncoder
from meshwell.importer import ReadOptions
from meshwell.importer.reader import read_file
from tests.features.samples import format_csv, format_json_lines, run_to_completion

RNG = np.random.default_rng(0)
EDGE_TEXTS = {
    "float64": [f"{x:.2f}" for x in np.unique(RNG.integers(1, 10**9, 300)) / 100],
    "float32": [
        "0.7",
        "19.99",
        *(f"{x:.2f}" for x in np.unique(RNG.integers(2_000, 10**6, 300)) / 100),
    ],
    "float16": [f"{x:.1f}" for x in np.arange(1, 300) / 10],
}


def create_spec(edges):
    return FeatureSpec("is_fraud", (Field(("amount",), edges=tuple(edges)),), version=2)


def list_columns(array):
    """Return `array` in each container that a caller may have."""
    arrow_array, series = pa.array(array), pd.Series(array)
    columns = [array, array.astype(array.dtype.newbyteorder()), np.ma.array(array), list(array)]
    columns += [arrow_array, pa.chunked_array([arrow_array]), series]
    if array.dtype != np.float16:
        columns += [series.astype(array.dtype.name.title()), series.astype("category")]
        columns += [series.astype(pd.ArrowDtype(arrow_array.type)), arrow_array.dictionary_encode()]
    return columns


def list_buckets(spec, array, directory):
    """Yield the buckets that the scorer, the learner and the importer give `array`."""
    encoder = RowEncoder(spec)
    batches = [{"amount": column} for column in list_columns(array)]
    for batch in [*batches, [{"amount": value} for value in array]]:
        encode_batch = encoder.encode_columns if isinstance(batch, dict) else encoder.encode_rows
        yield encode_batch(batch, None).indexes[:, 1].tolist()
        with suppress(InvalidBatchError):  # The client refuses a float that may be a rounded id.
            steps = encoder.encode_body(encode_body(batch).data, "application/json", None)
            yield run_to_completion(steps).view_indexes()[:, 1].tolist()
    table = pa.table({"amount": array, "is_fraud": [0] * len(array)})
    pyarrow.parquet.write_table(table, path := directory / "rows.parquet")
    yield read_file(path, spec, ReadOptions()).batch.indexes[:, 1].tolist()


@pytest.mark.parametrize("type_name", EDGE_TEXTS)
def test_value_at_an_edge_starts_its_bucket_on_every_path(tmp_path, type_name):
    texts = EDGE_TEXTS[type_name]
    spec, expected = create_spec(map(float, texts)), list(range(2, len(texts) + 2))
    results = list(list_buckets(spec, np.array(texts, float).astype(type_name), tmp_path))
    assert len(results) >= 17
    for convert in (str, float, Decimal):
        columns = {"amount": list(map(convert, texts))}
        results.append(RowEncoder(spec).encode_columns(columns, None).indexes[:, 1].tolist())
    rows = [{"amount": float(text), "is_fraud": 0} for text in texts]
    for name, text in (("rows.csv", format_csv(rows)), ("rows.jsonl", format_json_lines(rows))):
        (path := tmp_path / name).write_text(text)
        results.append(read_file(path, spec, ReadOptions()).batch.indexes[:, 1].tolist())
    assert [index for index, result in enumerate(results) if result != expected] == []


@pytest.mark.parametrize(("type_name", "edge"), [("float32", 2e7), ("float16", 3e3)])
def test_value_beyond_the_exact_integers_has_one_bucket(tmp_path, type_name, edge):
    array = np.array([0.9 * edge, edge - 2, edge, edge + 2], type_name)
    assert len(set(map(tuple, list_buckets(create_spec([edge]), array, tmp_path)))) == 1


def test_nulls_of_a_float32_column_stay_missing():
    array, mask = np.array([19.99, 1], np.float32), np.array([False, True])
    encoder = RowEncoder(create_spec([19.99]))
    series = pd.Series(array, dtype="Float32").mask(mask)
    for column in (np.ma.array(array, mask=mask), pa.array(array, mask=mask), series):
        assert encoder.encode_columns({"amount": column}, None).indexes[:, 1].tolist() == [2, 3]
