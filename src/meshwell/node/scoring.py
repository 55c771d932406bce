"""`POST /v1/score`, as far as a learner and a replica share it, and the errors of all routes."""

from collections.abc import Generator

import msgspec
import numpy as np

from meshwell.arrays import Float64Array, IndexArray
from meshwell.features import (
    InputTooLargeError,
    InvalidInputError,
    PackedBatch,
    RowEncoder,
    UnsupportedMediaTypeError,
    compute_probabilities,
    find_top_contributions,
)
from meshwell.features.scores import ScoringModel, add_values
from meshwell.node.api_arguments import parse_choice, parse_integer, parse_model_name
from meshwell.node.event_log import EventLog
from meshwell.node.http_messages import (
    HttpError,
    Request,
    Response,
    create_error_response,
    create_json_response,
)
from meshwell.storage import StorageError

NUMBERS_PER_STEP = 8192
SCORE_QUERY_NAMES = "model", "explain", "on_invalid"


class ScoreRequest:
    def __init__(self, request: Request, encoder: RowEncoder) -> None:
        self._request, self._encoder, target = request, encoder, request.target
        self.model_name = parse_model_name(target.query.get("model", "local"))
        is_tolerant = parse_choice(target, "on_invalid", ("error", "missing")) == "missing"
        self._invalid_rows: dict[str, list[int]] | None = {} if is_tolerant else None

    def encode_rows(self) -> Generator[None, None, PackedBatch]:
        body, content_type = self._request.body, self._request.target.content_type
        return self._encoder.encode_body(body, content_type, None, self._invalid_rows)

    def create_response(
        self,
        model: ScoringModel,
        indexes: IndexArray,
        terms: Float64Array | None = None,
        **result: object,
    ) -> Generator[None, None, Response]:
        """`terms` are those of the local features, which are NaN in a row that has none."""
        result["model_id"], logits = model.id, model.compute_logits(indexes)
        if self._invalid_rows is not None:
            result["invalid_rows"] = self._invalid_rows
        if (explain := self._request.target.query.get("explain")) is not None:
            count = parse_integer("explain", explain)
            spec, request = self._encoder.spec, self._request
            contributions = find_top_contributions(spec, model.parameters, indexes, count, terms)
            values = yield from self._encoder.read_values(request.body, request.target.content_type)
            result["contributions"] = add_values(spec, contributions, values)
        if terms is not None:
            result["has_local_features"] = (~np.isnan(terms)).tolist()
            result["base_probabilities"] = yield from encode_numbers(compute_probabilities(logits))
            result["local_feature_logits"] = yield from encode_numbers(
                terms := np.nan_to_num(terms)
            )
            logits += terms
        result["probabilities"] = yield from encode_numbers(compute_probabilities(logits))
        return create_json_response(result)


def encode_numbers(values: Float64Array) -> Generator[None, None, object]:
    """Return `values` for a JSON response. A long array is encoded here, in steps."""
    if len(values) <= NUMBERS_PER_STEP:
        return values.tolist()
    parts = []
    for start in range(0, len(values), NUMBERS_PER_STEP):
        if start:
            yield
        parts.append(msgspec.json.encode(values[start : start + NUMBERS_PER_STEP].tolist())[1:-1])
    return msgspec.Raw(b"[" + b",".join(parts) + b"]")


def convert_error(log: EventLog, error: Exception) -> Response:
    if isinstance(error, HttpError):
        return error.response
    if isinstance(error, InputTooLargeError):
        return create_error_response(413, "too_large", str(error))
    if isinstance(error, UnsupportedMediaTypeError):
        return create_error_response(415, "unsupported_media_type", str(error))
    if isinstance(error, InvalidInputError):
        return create_error_response(400, "invalid_input", str(error))
    if isinstance(error, StorageError):
        return create_error_response(503, "storage_failed", str(error))
    log.write_exception("request_failed", error)
    return create_error_response(500, "internal_error", "see the learner's log")
