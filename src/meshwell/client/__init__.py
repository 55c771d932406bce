"""The Python client of a learner's member API."""

from meshwell.client.asynchronous import AsyncClient, AsyncProducer
from meshwell.client.blocking import Client, Producer
from meshwell.client.errors import (
    ApiError,
    ClientError,
    InvalidBatchError,
    SequenceError,
    TransportError,
)
from meshwell.client.messages import (
    Batch,
    BatchReceipt,
    Body,
    ModelName,
    ProducerStatus,
    ReportCheck,
    Row,
    RowCounts,
    Scores,
    Snapshot,
    encode_body,
)
from meshwell.client.scorer import Scorer
from meshwell.features import RowKind

__all__ = [
    "ApiError",
    "AsyncClient",
    "AsyncProducer",
    "Batch",
    "BatchReceipt",
    "Body",
    "Client",
    "ClientError",
    "InvalidBatchError",
    "ModelName",
    "Producer",
    "ProducerStatus",
    "ReportCheck",
    "Row",
    "RowCounts",
    "RowKind",
    "Scorer",
    "Scores",
    "SequenceError",
    "Snapshot",
    "TransportError",
    "encode_body",
]
