"""The learner's endpoints that score with, export, list and pin models."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Generator
from typing import Any

import numpy as np

from meshwell.arrays import IndexArray
from meshwell.core import Learner
from meshwell.core.quality import encode_scores, find_evaluated_rows
from meshwell.features import PackedBatch, RowEncoder
from meshwell.features.scores import ScoringModel
from meshwell.node.api_arguments import (
    LIVE_MODEL_NAMES,
    parse_choice,
    parse_integer,
    parse_model_name,
    parse_share,
)
from meshwell.node.http_messages import (
    HttpError,
    Job,
    Request,
    Responder,
    Response,
    create_json_response,
)
from meshwell.node.quality_report import (
    DEFAULT_ALERT_RATE,
    PERIOD_LENGTHS_S,
    QualityReport,
    create_quality_report,
)
from meshwell.node.scoring import ScoreRequest, encode_numbers
from meshwell.node.served_models import ServedModels

LISTED_MODEL_COUNT = 100
# Of batches that the trees score at once. Further ones are not evaluated, so that none times out.
MAX_SCORING_BATCH_COUNT = 8


class ModelApi:
    def __init__(
        self,
        learner: Learner,
        models: ServedModels,
        encoder: RowEncoder,
        convert_error: Callable[[Exception], Response],
        unused_keys: tuple[str, ...] = (),
    ) -> None:
        """`unused_keys` are the keys that a row may have, and that an exported model ignores."""
        self._unused_keys = unused_keys
        self._learner, self._models, self._encoder = learner, models, encoder
        self._spec_hash, self._convert_error = encoder.spec.compute_hash(), convert_error
        self._tasks: set[asyncio.Task[None]] = set()  # The event loop has only weak references.
        self._scoring_batch_count = self._unevaluated_row_count = 0

    def score_rows(self, request: Request, respond: Responder) -> Job:
        score, learner = ScoreRequest(request, self._encoder), self._learner
        rows = yield from score.encode_rows()
        indexes, terms = rows.view_indexes(), None
        if (name := score.model_name) not in LIVE_MODEL_NAMES:
            self._respond_later(respond, self._reproduce_scores(score, indexes))
            return
        can_score = learner.can_score or self._models.pinned_id
        if not (can_score if name == "local" else learner.can_serve_snapshot):
            raise create_not_ready_error()
        if name == "local" and learner.local_features.is_used:
            terms = yield from learner.local_features.score_rows(rows, learner.wall_s)
            if self._models.pinned_id:  # The terms belong to the present model.
                terms[:] = math.nan
        model = self._models.get_model(name)
        response = yield from score.create_response(
            model, indexes, terms, round=learner.scoring_round
        )
        self._models.record_use(model, indexes)
        respond(response)

    def score_new_rows(self, rows: PackedBatch) -> Generator[None, None, bytes]:
        """Return `BatchRequest.scores`: what `score_rows` gives now, before the rows train."""
        learner, batch = self._learner, rows.unpack_columns()
        if not len(indexes := np.flatnonzero(find_evaluated_rows(batch, learner.wall_s))):
            return b""
        codes, row_count = np.zeros(rows.row_count, np.uint8), len(indexes)
        if self._models.pinned_id:
            logits = self._models.get_model("local").compute_logits(batch.indexes[indexes])
        elif (
            not learner.can_score
            or learner.has_failed_refit
            or self._scoring_batch_count >= MAX_SCORING_BATCH_COUNT
        ):
            self._unevaluated_row_count += row_count
            return b""
        else:
            terms = np.zeros(row_count)
            if rows.local_codes and learner.local_features.has_trees:
                self._scoring_batch_count += 1
                try:
                    steps = learner.local_features.score_arrivals(rows, learner.wall_s, indexes)
                    indexes, terms = yield from steps
                finally:
                    self._scoring_batch_count -= 1
            logits = learner.compute_logits(batch.indexes[indexes], False) + np.nan_to_num(terms)
        codes[indexes] = encode_scores(logits)
        self._unevaluated_row_count += row_count - len(indexes)
        return codes.tobytes()

    def create_quality_report(self, maturity_s: float, *options: Any) -> QualityReport:
        """`options` are the further arguments of `create_quality_report`."""
        learner = self._learner
        report = create_quality_report(learner.quality, learner.wall_s, maturity_s, *options)
        report.batch_interval = learner.evaluation_interval
        report.unevaluated_row_count = self._unevaluated_row_count
        return report

    def get_quality(self, request: Request, respond: Responder) -> None:
        target, learner = request.target, self._learner
        text = target.query.get("maturity_s")
        report = self.create_quality_report(
            learner.label_maturity_s if text is None else parse_integer("maturity_s", text),
            parse_share(target, "alert_rate", DEFAULT_ALERT_RATE),
            PERIOD_LENGTHS_S.get(parse_choice(target, "period", ("auto", *PERIOD_LENGTHS_S))),
        )
        respond(create_json_response(report))

    def get_snapshot(self, request: Request, respond: Responder) -> Job:
        can_serve = self._learner.can_serve_snapshot
        round_number = self._learner.published_round if can_serve else None
        return self._send_model(request, respond, "snapshot", round_number)

    def get_local_model(self, request: Request, respond: Responder) -> Job:
        """It has no noise, so it needs the score token, whose queries reveal it anyway."""
        round_number = self._learner.scoring_round
        if round_number is None and self._models.pinned_id:
            round_number = 0  # Replicas must follow a pin even while the learner has no round.
        return self._send_model(request, respond, "local", round_number)

    def list_models(self, request: Request, respond: Responder) -> None:
        text = request.target.query.get("before_s")
        before_s = math.inf if text is None else parse_integer("before_s", text)

        async def create_response() -> Response:
            models = await self._models.list_models(before_s, LISTED_MODEL_COUNT)
            pinned_id = self._models.pinned_id
            return create_json_response({"pinned_model_id": pinned_id, "models": models})

        self._respond_later(respond, create_response())

    def pin_model(self, request: Request, respond: Responder) -> None:
        parameters = request.target.path_parameters
        model_id = parse_model_name(parameters[0], names=()) if parameters else None

        async def create_response() -> Response:
            await self._models.pin_model(model_id)
            return create_json_response({"pinned_model_id": model_id})

        self._respond_later(respond, create_response())

    async def _reproduce_scores(self, score: ScoreRequest, indexes: IndexArray) -> Response:
        model = await self._models.load_model(score.model_name, indexes)
        return await _run_steps(score.create_response(model, indexes, round=None))

    def _send_model(
        self, request: Request, respond: Responder, name: str, round_number: int | None
    ) -> Job:
        encoding = parse_choice(request.target, "encoding", ("numbers", "base64"))
        if round_number is None:
            raise create_not_ready_error()

        def encode_model(model: ScoringModel, age_s: float) -> Generator[None, None, Response]:
            result = {"round": round_number, "model_id": model.id, "age_s": age_s}
            result["feature_spec_hash"] = self._spec_hash
            if name == "local" and self._learner.local_features.is_used:
                result["omits_local_features"] = True
            if name == "local" and self._unused_keys:
                result["unused_keys"] = self._unused_keys
            if encoding == "base64":  # msgspec encodes bytes as base64.
                result["parameters"] = model.parameters.tobytes()
            else:
                result["parameters"] = yield from encode_numbers(model.parameters.astype(float))
            return create_json_response(result)

        async def keep_model(max_age_s: int) -> Response:
            return await _run_steps(encode_model(*await self._models.keep_model(model, max_age_s)))

        model = self._models.get_model(name)
        if (text := request.target.query.get("max_age_s")) is None:
            respond((yield from encode_model(model, 0.0)))
        else:
            self._respond_later(respond, keep_model(parse_integer("max_age_s", text)))

    def _respond_later(self, respond: Responder, work: Coroutine[None, None, Response]) -> None:
        async def send_response() -> None:
            try:
                response = await work
            except Exception as error:
                response = self._convert_error(error)
            respond(response)

        self._tasks.add(task := asyncio.create_task(send_response()))
        task.add_done_callback(self._tasks.discard)


async def _run_steps(steps: Generator[None, None, Response]) -> Response:
    try:
        while True:
            next(steps)
            await asyncio.sleep(0)
    except StopIteration as stop:
        response: Response = stop.value
        return response


def create_not_ready_error() -> HttpError:
    cause = "it is starting, catching up, or waiting for a neighbor after an outage or upgrade"
    return HttpError(503, "not_ready", f"the learner has no current model yet: {cause}")
