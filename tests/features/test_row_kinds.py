"""Transaction ids, times, and the kinds of row."""

import datetime
import uuid
from decimal import Decimal

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from meshwell.features import (
    FeatureSpec,
    FeatureSpecError,
    Field,
    InvalidInputError,
    LabelCode,
    RowEncoder,
    RowKind,
    concatenate_batches,
    spread_times,
)
from tests.features.samples import (
    ENCODER,
    ROW,
    convert_to_columns,
    create_body,
    encode_body,
    hash_transaction_ids,
    run_to_completion,
)

TIME = datetime.datetime(2026, 3, 1, 14, 15, tzinfo=datetime.UTC)
TIME_S = 1_772_374_500
UUID = uuid.UUID("123e4567-e89b-12d3-a456-426614174000")
FEATURES = {name: value for name, value in ROW.items() if name != "is_fraud"}
TRANSACTION = FEATURES | {"transaction_id": 123, "event_time": TIME.isoformat()}
REPORT = TRANSACTION | {"reported_at": TIME_S + 60.5}
all_formats = pytest.mark.parametrize("body_format", ["rows", "columns", "csv"])


@all_formats
@pytest.mark.parametrize(
    ("kind", "row", "label", "event_time"),
    [
        (RowKind.LABELLED, TRANSACTION | {"is_fraud": 1}, LabelCode.FRAUD, TIME_S),
        (RowKind.TRANSACTIONS, TRANSACTION, LabelCode.TRANSACTION, TIME_S),
        (RowKind.TRANSACTIONS, TRANSACTION | {"is_fraud": None}, LabelCode.TRANSACTION, TIME_S),
        (RowKind.FRAUD_REPORTS, REPORT, LabelCode.FRAUD_REPORT, TIME_S + 60.5),
        (RowKind.FRAUD_REPORTS, REPORT | {"is_fraud": 1}, LabelCode.FRAUD_REPORT, TIME_S + 60.5),
        (
            RowKind.FRAUD_REPORTS,
            REPORT | {"is_retracted": "Y"},
            LabelCode.RETRACTION,
            TIME_S + 60.5,
        ),
    ],
)
def test_kind_decides_label_code_and_times(body_format, kind, row, label, event_time):
    batch = encode_body(*create_body([row] * 2, body_format), kind=kind)
    batch = concatenate_batches([batch, batch]).select_rows(slice(3, 4))
    assert batch.indexes.tolist() == ENCODER.encode_rows([ROW]).indexes.tolist()
    assert batch.labels.tolist() == [label]
    assert batch.id_hashes.tolist() == hash_transaction_ids([123]).tolist()
    assert (batch.event_times[0], batch.transaction_times[0]) == (event_time, TIME_S)


@all_formats
@pytest.mark.parametrize(
    ("kind", "row", "message"),
    [
        (RowKind.LABELLED, TRANSACTION, "absent: 'is_fraud'"),
        (RowKind.TRANSACTIONS, TRANSACTION | {"is_fraud": 1}, "have no label"),
        (RowKind.FRAUD_REPORTS, REPORT | {"is_fraud": 0}, "is a fraud"),
        (RowKind.FRAUD_REPORTS, FEATURES, "absent: 'transaction_id', 'reported_at'"),
        (RowKind.FRAUD_REPORTS, REPORT | {"is_retracted": 2}, "'is_retracted': expected 0 or 1"),
    ],
)
def test_row_of_another_kind_is_refused(body_format, kind, row, message):
    with pytest.raises(InvalidInputError, match=message):
        encode_body(*create_body([row], body_format), kind=kind)


@all_formats
@pytest.mark.parametrize("extra", [{}, {"transaction_id": None, "event_time": "NULL"}])
def test_row_without_id_or_time(body_format, extra):
    batch = encode_body(*create_body([ROW | extra], body_format))
    assert batch.id_hashes[0] == 0 and np.isnan(batch.event_times[0])


def test_scoring_ignores_ids_and_times():
    assert ENCODER.encode_rows([ROW | {"event_time": "soon"}], kind=None).row_count == 1


@pytest.mark.parametrize(
    "ids",
    [
        [123, "123", 123.0, "123.0", "000123", " 123 ", '="0123"', "'0123", Decimal(123)],
        [1234567, "1,234,567", "1.234.567", "1234567,00", np.int32(1234567), np.float32(1234567)],
        [2**63 + 5, str(2**63 + 5), f"0{2**63 + 5}", f"{2**63 + 5}.0", np.uint64(2**63 + 5)],
        [UUID, str(UUID), str(UUID).upper(), UUID.hex, f"{{{UUID}}}"],
        ["tx-7", "TX-7", " TX-7\u200b", "'TX-7", '="TX-7"'],
    ],
)
def test_spellings_of_an_id_have_one_hash(ids):
    (id_hash,) = set(hash_transaction_ids(ids).tolist())
    assert id_hash != 0


def test_different_ids_have_different_hashes():
    ids = [*range(-9, 50_000), *(f"t{n}" for n in range(50_000)), 2**53, 2**53 + 1, 2**64, "12e3"]
    ids += ["ch_3MxA", "ch_3Mxa", "7.1", "7.10", "1-23", "12-3"]
    assert len(set(hash_transaction_ids(ids).tolist()) - {0}) == len(ids)


def test_id_hashes_do_not_change():
    """Stored hashes keep a resent row from being shared again after an upgrade."""
    assert hash_transaction_ids([123, "tx-7"]).tolist() == [
        13032462758197477675,
        2703711445971587761,
    ]


@pytest.mark.parametrize(
    "value",
    ["1.23457E+15", "1,23457E+15", "1E+15", "1.2345679E8", "#####", "Total", 2.0**53, 1.5, True],
)
def test_damaged_id_is_refused(value):
    with pytest.raises(InvalidInputError, match="column 'transaction_id'"):
        encode_body(*create_body([ROW | {"transaction_id": value}], "rows"))


@pytest.mark.parametrize("number", [b"1.23457E+15", b"1.2345679e8"])
def test_json_number_with_an_exponent_is_not_an_id(number):
    body, _ = create_body([ROW | {"transaction_id": 999}], "rows")
    with pytest.raises(InvalidInputError, match="rounded"):
        encode_body(body.replace(b"999", number))


@pytest.mark.parametrize("column", ["transaction_id", "event_time", "merchant_id"])
@pytest.mark.parametrize("create_column", [np.asarray, pd.Series, pl.Series, pa.array])
def test_float32_column_that_has_lost_digits_is_refused(column, create_column):
    values = create_column(np.array([TIME_S], np.float32))
    with pytest.raises(InvalidInputError, match=f"'{column}' is float32"):
        ENCODER.encode_columns(convert_to_columns([ROW]) | {column: values})


@pytest.mark.parametrize(
    "values",
    [
        [TIME_S, float(TIME_S), str(TIME_S), f"{TIME_S}.000", TIME, pd.Timestamp(TIME)],
        ["2026-03-01T14:15:00Z", "2026-03-01 09:15:00.000-05:00", "2026-03-01T19:45+0530"],
        ["20260301T141500Z", "2026-03-01 14:15:00 UTC", "2026-03-01t14:15:00z"],
        ["2026-03-01 14:15:00+00", "2026-03-01 09:15:00 -0500", "2026-03-01 09:15:00.000 -05:00"],
        pd.Series([TIME]),
        pl.Series([TIME]),
        pa.array([TIME]),
    ],
)
def test_spellings_of_a_time(values):
    columns = convert_to_columns([ROW] * len(values)) | {"event_time": values}
    assert set(ENCODER.encode_columns(columns).event_times) == {TIME_S}


@pytest.mark.parametrize(
    ("value", "reason"),
    [
        *((value, "milliseconds") for value in (TIME_S * 1000, f"{TIME_S}000", TIME_S * 10**9)),
        *((value, "before 1973") for value in (0, -1, 46_082.5, 20260301)),
        *((value, "no time zone") for value in ("2026-03-01", "2026-03-01T14:15:00")),
        (TIME.replace(tzinfo=None), "no time zone"),
        ("0001-01-01T00:00:00Z", "before 1973"),
        ("2026-02-29T14:15:00Z", "ISO 8601"),
        ("03/01/2026 14:15", "ISO 8601"),
        ("1.77237E+09", "rounded"),
        (np.float32(TIME_S), "rounded"),
    ],
)
def test_invalid_time_names_the_cause(value, reason):
    with pytest.raises(InvalidInputError, match=f"column 'event_time'.*{reason}"):
        ENCODER.encode_rows([ROW | {"event_time": value}])


def test_spread_times_are_uniform_and_depend_only_on_the_id():
    hashes, times = hash_transaction_ids(range(48_000)), np.full(48_000, float(TIME_S))
    offsets = spread_times(times, hashes, 86_400) - TIME_S
    counts = np.bincount((offsets // 3_600).astype(int))
    assert len(counts) == 24 and abs(counts - 2_000).max() < 250
    assert (spread_times(times[:9], hashes[5:14], 86_400) - TIME_S == offsets[5:14]).all()


def test_version_1_feature_may_have_a_reserved_name():
    fields = (Field(("event_time",), 24),)
    body = create_body([{"event_time": 9, "row_event_time": TIME_S, "label": 0}], "rows")
    batch = run_to_completion(RowEncoder(FeatureSpec("label", fields)).encode_body(*body))
    batch = batch.unpack_columns()
    assert (batch.indexes[0, 1], batch.event_times[0]) == (10, TIME_S)
    with pytest.raises(FeatureSpecError, match="'event_time' is reserved"):
        FeatureSpec("label", fields, version=2)


@all_formats
def test_transaction_without_an_id_is_refused(body_format):
    """No report could be joined with it, so each fraud would count as legitimate."""
    body = create_body([TRANSACTION, TRANSACTION | {"transaction_id": None}], body_format)
    with pytest.raises(InvalidInputError, match=r"transaction_id.*required"):
        encode_body(*body, kind=RowKind.TRANSACTIONS)
