"""A scoring replica. It has a learner's model and the score token, and no rows, ledger or key."""

import asyncio
import secrets
import signal
import socket
import ssl
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from meshwell.client import Client
from meshwell.client.scorer import ExportedModel, load_model, save_snapshot, select_encoder
from meshwell.config import ConfigError, Tokens
from meshwell.errors import MeshwellError
from meshwell.node.daemon import GIL_SWITCH_INTERVAL_S, MAINTENANCE_INTERVAL_S
from meshwell.node.event_log import EventLog
from meshwell.node.http_messages import (
    HttpError,
    Job,
    Request,
    Responder,
    Route,
    create_json_response,
)
from meshwell.node.http_server import HttpServer
from meshwell.node.jobs import JobQueue
from meshwell.node.routing import Router
from meshwell.node.scoring import SCORE_QUERY_NAMES, ScoreRequest, convert_error
from meshwell.paths import is_present

POLL_INTERVAL_S, REQUEST_TIMEOUT_S = 1.0, 5.0
FEATURES_INTERVAL_S = 10.0  # Their hash omits the optional columns, which a version can change.
SAVE_INTERVAL_S = 30.0  # of an unchanged model, whose age a restart overstates by up to this


def _create_tokens(score_token: str) -> Tokens:
    return Tokens(secrets.token_hex(), score_token, secrets.token_hex())


class Replica:
    def __init__(
        self,
        create_client: Callable[[str], Client],
        read_token: Callable[[], str],
        path: Path,
        max_age_s: int,
        unused_keys: tuple[str, ...],
    ) -> None:
        """`create_client` takes the score token, and is called again after a change or an error."""
        self._create_client, self._read_token = create_client, read_token
        self._token = self._client_token = read_token()
        self._client, self._path, self._max_age_s = create_client(self._token), path, max_age_s
        self._unused_keys, self._log = unused_keys, EventLog("replica")
        self._model: ExportedModel | None = None
        self._saved_model: ExportedModel | None = None
        self._error = "the learner has not answered yet"
        self._features_time_s = -FEATURES_INTERVAL_S  # monotonic
        try:
            if is_present(path):
                self._model = load_model(path, unused_keys)
        except ConfigError as error:
            self._log.write_event("error", "model_file_ignored", cause=str(error))

    def run_server(self, listener: socket.socket, tls_context: ssl.SSLContext | None) -> None:
        """Run until SIGTERM or SIGINT."""
        router = Router(_create_tokens(self._token))
        router.add_routes(self._create_routes())
        server = HttpServer(router.route_head, lambda *_: None)

        async def serve_requests() -> None:
            task = asyncio.create_task(server.accept_connections(listener, tls_context))
            for signal_number in (signal.SIGTERM, signal.SIGINT):
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
            while not (await asyncio.wait([task], timeout=MAINTENANCE_INTERVAL_S))[0]:
                server.close_expired_connections()
                await self._reload_token(router)

        sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
        threading.Thread(target=self._follow_learner, daemon=True).start()
        uvloop.run(serve_requests())

    async def _reload_token(self, router: Router) -> None:
        """An unreadable or invalid token file leaves the previous token in force."""
        try:
            if (token := await asyncio.to_thread(self._read_token)) != self._token:
                router.apply_tokens(_create_tokens(token))
                self._token = token
        except ConfigError as error:
            self._log.write_event("error", "token_reload_failed", cause=str(error))

    def _create_routes(self) -> list[Route]:
        schedule = JobQueue(lambda: None, partial(convert_error, self._log)).schedule_request
        return [
            Route(b"POST", "/v1/score", "", "score", self._score_rows, schedule, SCORE_QUERY_NAMES),
            Route(b"GET", "/v1/status", "", "score", self._get_status, schedule),
            Route(b"GET", "/healthz", "", None, self._get_health, schedule),
            Route(b"GET", "/readyz", "", None, self._get_health, schedule),
        ]

    def _get_model(self) -> tuple[ExportedModel, float]:
        """Return the model and its age."""
        if (model := self._model) is None:
            raise HttpError(503, "not_ready", "the replica has no model yet; see its log")
        return model, max(0.0, time.time() - model.time_s)

    def _score_rows(self, request: Request, respond: Responder) -> Job:
        model, age_s = self._get_model()
        score = ScoreRequest(request, model.encoder)
        if score.model_name not in ("local", model.id):
            message = f"this replica has only the local model {model.id}; ask the learner"
            raise HttpError(404, "unknown_model", message)
        indexes = (yield from score.encode_rows()).view_indexes()
        terms = np.full(len(indexes), np.nan) if model.omits_local_features else None
        steps = score.create_response(model, indexes, terms, round=model.round, model_age_s=age_s)
        respond((yield from steps))

    def _get_status(self, _: Request, respond: Responder) -> None:
        model, age_s = self._get_model()
        status = {"model_id": model.id, "round": model.round, "model_age_s": age_s}
        respond(create_json_response(status | {"error": self._error or None}))

    def _get_health(self, request: Request, respond: Responder) -> None:
        if request.target.route.path == "/readyz":
            self._get_model()
        respond(create_json_response({}))

    def _follow_learner(self) -> None:
        while True:
            previous_error = self._error
            try:
                self._update_model()
                self._error = ""
            except (MeshwellError, OSError) as error:
                self._error = str(error)
            except Exception as error:  # The replica would keep its model, and show no error.
                self._error = f"unexpected {type(error).__name__}; see the replica's log"
                self._log.write_exception("callback_failed", error)
            if self._error and self._error != previous_error:
                self._log.write_event("warning", "update_failed", cause=self._error)
            time.sleep(POLL_INTERVAL_S)

    def _update_model(self) -> None:
        """A model that cannot be saved still scores: it may be a pin that undoes a bad one."""
        if (token := self._token) != self._client_token or self._error:  # as of a new certificate
            self._client.close()
            self._client, self._client_token = self._create_client(token), token
        request_time_s, snapshot = time.time(), self._client.get_local_model(self._max_age_s)
        spec, now_s = self._model and self._model.encoder.spec, time.monotonic()
        is_due = now_s >= self._features_time_s + FEATURES_INTERVAL_S
        if not spec or is_due or spec.compute_hash() != snapshot.feature_spec_hash:
            spec, self._features_time_s = self._client.get_features(), now_s
        keys = *self._unused_keys, *snapshot.unused_keys
        model = ExportedModel(
            snapshot.round or (self._model.round if self._model else 0),  # 0 marks a pin.
            snapshot.parameters,
            select_encoder(spec, keys, self._model),
            snapshot.omits_local_features,
            keys,
            request_time_s - snapshot.age_s,
        )
        if model.id != snapshot.model_id:
            raise MeshwellError("the learner's model does not match its model_id")
        self._model, saved = model, self._saved_model
        if (
            not (saved and is_present(self._path))
            or (saved.id, saved.encoder) != (model.id, model.encoder)
            or abs(model.time_s - saved.time_s) > SAVE_INTERVAL_S
        ):
            snapshot = msgspec.structs.replace(snapshot, age_s=time.time() - model.time_s)
            save_snapshot(snapshot, spec, self._path, is_local=True)
            self._saved_model = model
