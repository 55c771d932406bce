"""The history features, and the encoding of local columns."""

import csv
import io
import json

import numpy as np
import pytest

from meshwell.features import (
    BENCHMARK_FEATURES,
    FeatureSpecError,
    InvalidInputError,
    RowEncoder,
    RowKind,
)
from meshwell.features.local_columns import list_local_columns
from meshwell.local_features.card_index import HISTORY_DTYPE
from meshwell.local_features.history import HISTORY_FEATURES, compute_history
from meshwell.local_features.rows import Layout, create_rows
from meshwell_testbed.backtest.member_model import finish_steps
from tests.local_features import twin
from tests.node.support import generate_columns

COLUMNS = list_local_columns({"risk": "number", "branch": "category"})
LAYOUT = Layout(b"", COLUMNS[1:], len(BENCHMARK_FEATURES.field_sizes))
AMOUNTS = [0, -0.0, 1, 1.772, 1.7719, 2999.99, 3000, -5, None, "$1,234.50", "(5)", 1e40, 1e-50, 17]


@pytest.mark.parametrize("covered_share", [1, 0.5, 0])
@pytest.mark.parametrize(
    ("seed", "card_count", "step_s"), [(0, 9, 1_800), (1, 1, 1_800), (2, 2, 43_200), (3, 9, 43_200)]
)
def test_native_features_equal_the_twin(seed, card_count, step_s, covered_share):
    rng, rows = np.random.default_rng(seed), np.zeros(330, HISTORY_DTYPE)
    rows["key"] = (
        rng.integers(2**40, size=card_count, dtype="u8")[rng.integers(card_count, size=330)] << 24
    )
    rows["key"] += rng.permutation(330).astype("u8")
    rows["time_s"] = 1.7e9 + step_s * rng.integers(200, size=330)  # with ties, also at each window
    rows["amount"] = rng.choice([np.nan, -4, 0, *rng.lognormal(3, 1, 20)], 330)
    rows["merchant"] = rng.integers(4, size=330)
    queries = rows[::6].copy()
    queries["time_s"][::2] += step_s  # A row is not its own history, even with a later time.
    history = [dict(zip(HISTORY_DTYPE.names, row, strict=True)) for row in rows.tolist()]
    days = 19_670 + np.flatnonzero(rng.random(120) < covered_share)
    results = compute_history(queries, rows, days, len(rows))
    for query, features in zip(queries.tolist(), results, strict=True):
        expected = twin.compute_features(
            dict(zip(HISTORY_DTYPE.names, query, strict=True)), history, days.tolist()
        )
        assert dict(zip(HISTORY_FEATURES, features, strict=True)) == pytest.approx(
            expected, rel=1e-5, abs=1e-6, nan_ok=True
        )


def format_body(columns, layout):
    rows = [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
    if layout != "csv":
        return json.dumps(rows if layout == "rows" else columns).encode(), "application/json"
    csv.writer(text := io.StringIO()).writerows([columns, *(row.values() for row in rows)])
    return text.getvalue().encode(), "text/csv"


def encode_body(columns, layout="columns", kind=RowKind.LABELLED, local_columns=COLUMNS):
    encoder = RowEncoder(BENCHMARK_FEATURES, local_columns=local_columns)
    return finish_steps(encoder.encode_body(*format_body(columns, layout), kind))


@pytest.mark.parametrize("layout", ["rows", "columns", "csv"])
@pytest.mark.parametrize("kind", [RowKind.LABELLED, None])
def test_local_columns_change_no_index(layout, kind):
    columns = generate_columns(9_000)
    columns["amount"][: len(AMOUNTS)] = AMOUNTS
    columns |= {"card_id": ["é", "0042", 42, None] * 2_250, "event_time": [1.7e9] * 9_000}
    columns |= {"risk": [0.5, None, -3] * 3_000, "branch": ["a", "A", None] * 3_000}
    batch, plain = (encode_body(columns, layout, kind, x) for x in (COLUMNS, ()))
    for name in set(batch.__struct_fields__) - {"local_codes"}:
        assert getattr(batch, name) == getattr(plain, name)
    rows = create_rows(batch, LAYOUT, bytes(32), 1.8e9)
    expected = [*AMOUNTS[:8], np.nan, 1234.5, -5, np.inf, 0, *columns["amount"][13:]]
    np.testing.assert_array_equal(rows["amount"], np.float32(expected))
    np.testing.assert_array_equal(rows["values"][:3, 1], [0.5, np.nan, -3])
    assert rows["values"][0, 0] == rows["values"][1, 0]
    assert np.isnan(rows["values"][2, 0])
    assert rows["has_card"][:4].tolist() == [True, True, True, False]
    assert rows["key"][0] >> 24 != rows["key"][1] >> 24 == rows["key"][2] >> 24


def test_rows_without_local_values_have_no_local_codes():
    columns = generate_columns(5) | {"card_id": [None] * 5}
    assert not encode_body(columns, local_columns=COLUMNS[:1]).local_codes


def test_card_hashes_depend_on_the_key():
    batch = encode_body(generate_columns(1) | {"card_id": [7], "event_time": [1.7e9]})
    assert (
        len(
            {
                create_rows(batch, LAYOUT, key, 1.8e9)["key"][0] >> 24
                for key in (b"a" * 32, b"b" * 32)
            }
        )
        == 2
    )


@pytest.mark.parametrize(("name", "value"), [("card_id", "4.11111E+15"), ("risk", "high")])
def test_invalid_local_value_is_refused(name, value):
    with pytest.raises(InvalidInputError, match=name):
        encode_body(generate_columns(1) | {name: [value]})


def test_scored_row_with_a_time_still_needs_its_hour():
    columns = generate_columns(1) | {"event_time": [1.7e9], "card_id": [7]}
    del columns["hour"], columns["is_fraud"]
    with pytest.raises(InvalidInputError, match="hour"):
        encode_body(columns, "rows", None)


@pytest.mark.parametrize("name", ["is_fraud", "Amount", "event_time", "card_id", ""])
def test_local_column_cannot_take_a_used_name(name):
    with pytest.raises(FeatureSpecError, match="local column"):
        RowEncoder(BENCHMARK_FEATURES, local_columns=list_local_columns({name: "number"}))
