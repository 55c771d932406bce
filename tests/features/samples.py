"""A small specification, rows for it, and their serializations."""

import csv
import io
import json
import random

from meshwell.features import (
    BENCHMARK_FEATURES,
    FeatureSpec,
    Field,
    RowEncoder,
)

SPEC = FeatureSpec(
    "is_fraud",
    (
        Field(("amount",), edges=(0.0, 1.5, 10.0, 100.0, 1_000.0, 2_000.0)),
        Field(("mcc",), 509),
        Field(("merchant_id",), 20_011),
        Field(("mcc", "amount"), 700),
        Field(("device",), 16, has_missing_parameter=True),
    ),
    optional_columns=("device",),
)
ENCODER = RowEncoder(SPEC)
ROW = {"amount": 12.5, "mcc": 5411, "merchant_id": "Corner Shop", "is_fraud": 0}


def generate_rows(row_count, seed=3):
    rng = random.Random(seed)
    return [
        {
            "id": 1_000_000 * seed + index,
            "amount": round(rng.lognormvariate(4, 2.5) - 2, 2),
            "mcc": rng.randrange(1_000, 9_999),
            "merchant_id": rng.choice(
                ["Café Noir", 'A "B", C', "x}],{y", f"M{rng.randrange(999)}"]
            ),
            "is_fraud": int(rng.random() < 0.2),
        }
        for index in range(row_count)
    ]


def convert_to_columns(rows):
    return {name: [row[name] for row in rows] for name in rows[0]}


def format_csv(rows, **dialect):
    output = io.StringIO()
    csv.writer(output, **dialect).writerows([rows[0].keys(), *(row.values() for row in rows)])
    return output.getvalue()


def format_json_lines(rows):
    return "".join(json.dumps(row) + "\n" for row in rows)


def create_body(rows, body_format):
    """Return (body, content_type)."""
    if body_format == "csv":
        return format_csv(rows).encode(), "text/csv"
    document = rows if body_format == "rows" else convert_to_columns(rows)
    return json.dumps(document).encode(), "application/json"


def encode_body(body, content_type="application/json", **options):
    body = body.encode() if isinstance(body, str) else body
    return run_to_completion(ENCODER.encode_body(body, content_type, **options)).unpack_columns()


def assert_batch_matches(batch, rows):
    expected = ENCODER.encode_rows(rows)
    assert batch.indexes.tolist() == expected.indexes.tolist()
    assert batch.labels.tolist() == expected.labels.tolist()
    assert batch.id_hashes.tolist() == expected.id_hashes.tolist()
    assert batch.event_times.tobytes() == expected.event_times.tobytes()


def encode_default_field(name, values):
    """Return the parameter index of each value in one field of the default specification."""
    spec = BENCHMARK_FEATURES
    columns = {column: [None] * len(values) for column in spec.column_names} | {name: values}
    indexes = RowEncoder(spec).encode_columns(columns, kind=None).indexes
    return indexes[:, spec.field_names.index(name)].tolist()


def hash_transaction_ids(ids):
    columns = convert_to_columns([ROW] * len(ids)) | {"transaction_id": ids}
    return ENCODER.encode_columns(columns).id_hashes


def run_to_completion(steps):
    """Return the result of the generator `steps`."""
    try:
        while True:
            next(steps)
    except StopIteration as stop:
        return stop.value
