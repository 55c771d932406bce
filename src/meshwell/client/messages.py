"""Request and response bodies of the member API."""

import json
from collections.abc import Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Any, Literal

import msgspec
import numpy as np

from meshwell.arrays import Float64Array
from meshwell.client.errors import InvalidBatchError
from meshwell.features import convert_column
from meshwell.features.columns import convert_scalar, has_rounded_integers

ModelName = Literal["local", "snapshot"]
Row = Mapping[str, Any]

_BYTES_TYPES = (bytes, bytearray, memoryview)


class Body(msgspec.Struct, frozen=True):
    """An encoded batch, such as `Body(path.read_bytes(), "text/csv")`."""

    data: bytes
    content_type: str = "application/json"


# A list of rows, a mapping from column name to values (lists or NumPy arrays), or a Body.
Batch = Sequence[Row] | Mapping[str, Any] | Body


class RowCounts(msgspec.Struct, frozen=True, kw_only=True):
    """What became of acknowledged rows. Only the scheduled ones will train the shared model."""

    scheduled_row_count: int = 0
    late_row_count: int = 0  # They were overdue on arrival, and got no later instant.
    fenced_row_count: int = 0  # No id or time, history from before joining, or `local_only`.
    duplicate_row_count: int = 0  # Their ids were known, so they train no model.
    unmatched_row_count: int = 0  # Reports and retractions that wait for their transactions.
    # Among all of these, rows whose id came earlier with other features, as when an id is reused.
    changed_row_count: int = 0

    def __add__(self, other: "RowCounts") -> "RowCounts":
        names = RowCounts.__struct_fields__
        return RowCounts(**{name: getattr(self, name) + getattr(other, name) for name in names})


class BatchReceipt(RowCounts, frozen=True):
    """The batch is durable. `is_fenced` says whether this producer's rows without a time are."""

    next_sequence: int
    is_duplicate: bool
    is_fenced: bool


class ReportCheck(msgspec.Struct, frozen=True):
    """Which of the rows' ids the learner remembers."""

    known_row_count: int  # among a sample, the reports whose transaction the learner remembers
    changed_rows: dict[int, int]  # by row index, the fingerprint of a transaction that differs


class ProducerStatus(msgspec.Struct, frozen=True):
    """`cursor` is the last one stored with an accepted batch.

    `streamed_period_s` spans the transactions with ids from all producers other than `ingest`.
    """

    next_sequence: int
    cursor: str | None
    is_fenced: bool
    streamed_period_s: tuple[float, float] | None = None


class Scores(msgspec.Struct, frozen=True):
    """Fraud probabilities in row order, and the model and the snapshot's round behind them."""

    probabilities: list[float]
    round: int | None  # None while a restarted learner cannot confirm its clock
    model_id: str = ""
    invalid_rows: dict[
        str, list[int]
    ] = {}  # by column, the row indexes that were scored without it
    model_age_s: float = 0.0  # at a replica
    # None for a member without card history or local columns. Each probability has the logit of
    # its base probability, which `model_id` determines, plus its local features' logit.
    has_local_features: list[bool] | None = None
    base_probabilities: list[float] | None = None
    local_feature_logits: list[float] | None = None


class Snapshot(msgspec.Struct, frozen=True, eq=False):
    """The published model. A row's logit is the sum of its active parameters."""

    round: int
    parameters: Float64Array
    feature_spec_hash: str
    model_id: str = ""
    age_s: float = 0.0
    omits_local_features: bool = False  # The learner's own scores have a further term.
    unused_keys: tuple[str, ...] = ()  # Of a local model: the learner's, and its local columns.


class StoredModel(msgspec.Struct, frozen=True):
    model_id: str
    model: ModelName
    time_s: float  # Unix time at which it was served


class ModelList(msgspec.Struct, frozen=True):
    pinned_model_id: str | None
    models: list[StoredModel]  # newest first


def _convert_value(value: object) -> object:
    if isinstance(value, np.datetime64):  # `tolist` would give nanoseconds.
        return str(value)
    if isinstance(value, np.ndarray | np.generic):
        if has_rounded_integers(value):
            raise ValueError(f"{value.dtype} has rounded a value; use integers, float64 or text")
        if isinstance(value, np.generic):
            return convert_scalar(value)
        return list(value) if value.ndim else value[()]
    if type(value).__name__ in ("NAType", "NaTType"):  # The missing values of pandas.
        return None
    if isinstance(value, datetime):  # msgspec refuses a subclass, such as pandas.Timestamp.
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(f"values of type {type(value).__name__} are not supported")


_ENCODER = msgspec.json.Encoder(enc_hook=_convert_value)


def encode_body(batch: Batch) -> Body:
    """Encode rows or columns as JSON, with bytes as UTF-8 text."""
    if isinstance(batch, Body):
        return batch
    try:
        if isinstance(batch, Mapping):  # Only the learner knows which columns are identifiers.
            batch = {
                name: convert_column(name, values, is_exact=True)
                if hasattr(values, "__array__")
                else values
                for name, values in batch.items()
            }
        return Body(_encode_json(batch))
    except MemoryError:
        raise
    except Exception as error:  # A column's library converts it, and has its own errors.
        raise InvalidBatchError(f"cannot encode the batch as JSON: {error}") from error


def _encode_json(batch: Sequence[Row] | Mapping[str, Any]) -> bytes:
    """msgspec writes bytes as base64 and NaN as null, and refuses a lone surrogate.

    The slower json module keeps all three, so that the learner refuses only a value that it reads.
    """
    with suppress(UnicodeEncodeError):
        if b"null" not in (data := _ENCODER.encode(batch)) and not _has_bytes(batch):
            return data
    document = msgspec.to_builtins(batch, builtin_types=_BYTES_TYPES, enc_hook=_convert_value)
    text = json.dumps(
        document,
        ensure_ascii=False,
        separators=(",", ":"),
        default=lambda value: str(value, "utf-8", "surrogateescape"),
    )
    return text.encode(errors="backslashreplace")  # A surrogate gets its JSON escape.


def _has_bytes(batch: Sequence[Row] | Mapping[str, Any]) -> bool:
    value_types: set[type] = set()
    for item in batch.values() if isinstance(batch, Mapping) else batch:
        if isinstance(item, dict | Mapping):
            value_types.update(map(type, item.values()))
        elif isinstance(item, list | tuple):
            value_types.update(map(type, item))
    return any(issubclass(value_type, _BYTES_TYPES) for value_type in value_types)
