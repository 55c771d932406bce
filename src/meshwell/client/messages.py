"""Request and response bodies of the member API."""

import json
from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import Any, Literal

import msgspec
import numpy as np

from meshwell.arrays import Float64Array
from meshwell.client.errors import ClientError
from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    InvalidInputError,
    convert_column,
)

ModelName = Literal["local", "snapshot"]
Row = Mapping[str, Any]

_EXACT_COLUMNS = (ID_COLUMN, EVENT_TIME_COLUMN, REPORT_TIME_COLUMN)


class Body(msgspec.Struct, frozen=True):
    """An encoded batch, such as `Body(path.read_bytes(), "text/csv")`."""

    data: bytes
    content_type: str = "application/json"


# A list of rows, a mapping from column name to values (lists or NumPy arrays), or a Body.
Batch = Sequence[Row] | Mapping[str, Any] | Body


class RowCounts(msgspec.Struct, frozen=True, kw_only=True):
    """What became of acknowledged rows. Only the scheduled ones will train the shared model."""

    scheduled_row_count: int = 0
    late_row_count: int = 0  # They arrived over `share_delay_s` after their time.
    fenced_row_count: int = 0  # No id or time, history from before joining, or `local_only`.
    duplicate_row_count: int = 0  # Their ids were known, so they train no model.

    def __add__(self, other: "RowCounts") -> "RowCounts":
        names = RowCounts.__struct_fields__
        return RowCounts(**{name: getattr(self, name) + getattr(other, name) for name in names})


class BatchReceipt(RowCounts, frozen=True):
    """The batch is durable. `is_fenced` says whether this producer's rows without a time are."""

    next_sequence: int
    is_duplicate: bool
    is_fenced: bool


class ProducerStatus(msgspec.Struct, frozen=True):
    """`cursor` is the last one stored with an accepted batch."""

    next_sequence: int
    cursor: str | None
    is_fenced: bool


class Scores(msgspec.Struct, frozen=True):
    """Fraud probabilities in row order, and the round of the snapshot behind them."""

    probabilities: list[float]
    round: int


class Snapshot(msgspec.Struct, frozen=True, eq=False):
    """The published model. A row's logit is the sum of its active parameters."""

    round: int
    parameters: Float64Array
    feature_spec_hash: str


def _convert_value(value: object) -> object:
    if isinstance(value, np.datetime64):  # `tolist` would give nanoseconds.
        return str(value)
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if type(value).__name__ in ("NAType", "NaTType"):  # The missing values of pandas.
        return None
    if isinstance(value, datetime):  # msgspec refuses a subclass, such as pandas.Timestamp.
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"values of type {type(value).__name__} are not supported")


_ENCODER = msgspec.json.Encoder(enc_hook=_convert_value)


def encode_body(batch: Batch) -> Body:
    """Encode rows or columns as JSON, keeping NaN and infinity for the learner to refuse."""
    if isinstance(batch, Body):
        return batch
    try:
        if isinstance(batch, Mapping):
            batch = {
                name: convert_column(name, values, name in _EXACT_COLUMNS)
                if hasattr(values, "__array__")
                else values
                for name, values in batch.items()
            }
        data = _ENCODER.encode(batch)
        # msgspec also writes NaN and infinity as null; json writes their names.
        if b"null" in data:
            document = msgspec.to_builtins(batch, enc_hook=_convert_value)
            data = json.dumps(document, ensure_ascii=False, separators=(",", ":")).encode()
        return Body(data)
    except (InvalidInputError, TypeError, UnicodeEncodeError) as error:
        raise ClientError(f"cannot encode the batch as JSON: {error}") from error
