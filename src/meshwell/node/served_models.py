"""The models with which a learner scores: the live ones, a pinned one, and their history.

The local model changes with every batch, so storing each whole would multiply the disk writes. Of
most, the history gets only the parameters that scores have read. See journal/model-history.md.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from meshwell.arrays import IndexArray
from meshwell.core import Learner
from meshwell.features import FeatureSpec
from meshwell.features.scores import ScoringModel
from meshwell.node.event_log import EventLog
from meshwell.node.http_messages import HttpError
from meshwell.node.model_history import ModelHistory, ModelRecord
from meshwell.node.rate_limit import TokenBucket
from meshwell.storage import CorruptionError, LocalFileSystem, StorageError
from meshwell.storage.errors import convert_os_errors
from meshwell.storage.record_file import PIN_FILE_NAME, read_pin, write_record_file

T = TypeVar("T")

HISTORY_FILE_NAME = "models.sqlite"
WRITE_DELAY_S = 1.0
KEEP_TIMEOUT_S = 2.0  # A replica waits for 5 s.
MAX_UNWRITTEN_BYTES, RECORD_OVERHEAD_BYTES = 16 << 20, 256
# Local models that score are stored whole at this mean interval, and this many in a burst.
COMPLETE_INTERVAL_S, COMPLETE_BURST_COUNT = 600, 16
RENEWAL_INTERVAL_S = 600  # A model that still scores is stored again, as the oldest are deleted.
FILE_SYSTEM = LocalFileSystem()


class ServedModel(ScoringModel):
    name = "local"
    read_count = 0  # of parameters, since it was last stored whole
    renewal_time_s = -math.inf  # monotonic
    live_time_s = 0.0  # monotonic; when `keep_model` last found it current


class ServedModels:
    """Scores never wait for the disk. The `async` methods do, and raise StorageError."""

    def __init__(
        self,
        learner: Learner,
        features: FeatureSpec,
        directory: Path,
        max_history_bytes: int,
        log: EventLog,
    ) -> None:
        self._learner, self._features, self._log = learner, features, log
        self._spec_hash, self._pin_path = features.compute_hash(), directory / PIN_FILE_NAME
        self._history = ModelHistory(directory / HISTORY_FILE_NAME, max_history_bytes)
        self._executor = ThreadPoolExecutor(1, "model_history")
        self._live: dict[str, tuple[int, ServedModel]] = {}  # with `Learner.change_count`
        self._kept: dict[str, ServedModel] = {}
        self._complete_budget = TokenBucket(1 / COMPLETE_INTERVAL_S, COMPLETE_BURST_COUNT)
        self._unwritten: list[ModelRecord] = []
        self._unwritten_bytes = 0
        self._write: asyncio.Task[None] | None = None
        self._delayed_write: asyncio.Task[None] | None = None
        self.error: str | None = None  # why the history lacks recent models
        self._pinned: ServedModel | None = None
        try:
            if (data := read_pin(FILE_SYSTEM, directory)) is not None:
                self._pinned = ServedModel(
                    self._spec_hash,
                    np.frombuffer(data.ljust(4 * features.parameter_count, b"\0"), "<f4"),
                )
        except CorruptionError:  # The local model may be the one that the pin replaced as bad.
            raise StorageError(
                f"{self._pin_path} is damaged; remove it, start the learner, and pin again"
            ) from None
        # Creating the file takes seven syncs, so it precedes the load. The first use retries.
        self._executor.submit(self._history.open_database)

    @property
    def pinned_id(self) -> str | None:
        return self._pinned.id if self._pinned else None

    def check_local_model(self) -> None:
        if self._learner.has_failed_refit and not self._pinned:
            message = "the local model's last refit failed; see write_failed in the learner's log"
            raise HttpError(503, "not_ready", message)

    def get_model(self, name: str) -> ServedModel:
        """Return the model that scores as "local" or "snapshot"."""
        if name == "local" and self._pinned:
            return self._pinned
        if name == "local":
            self.check_local_model()
        change_count, model = self._live.get(name, (None, None))
        if model is None or change_count != self._learner.change_count:
            new = ServedModel(self._spec_hash, self._learner.compute_parameters(name == "snapshot"))
            model = model if model and model.id == new.id else new
            model.name, self._live[name] = name, (self._learner.change_count, model)
        return model

    def record_use(self, model: ServedModel, indexes: IndexArray | None) -> None:
        """Add to the history what the scores of `indexes` need, or with None the whole model."""
        if (now_s := time.monotonic()) < model.renewal_time_s:
            return
        if self._unwritten_bytes > MAX_UNWRITTEN_BYTES:
            self.error = self.error or f"writes to {HISTORY_FILE_NAME} are too slow"
            self._log.write_event("error", "model_not_stored", model_id=model.id, cause=self.error)
            return
        model.read_count += 0 if indexes is None else indexes.size
        if (
            indexes is None
            or model.read_count > len(model.parameters)
            or (model.name == "local" and self._complete_budget.take_token())
        ):
            model.read_count, model.renewal_time_s = 0, now_s + RENEWAL_INTERVAL_S
            index_bytes, values = None, model.parameters
        else:
            index_bytes, values = indexes.tobytes(), model.parameters.take(indexes)
        record = ModelRecord(model.id, model.name, time.time(), index_bytes, values.tobytes())
        self._unwritten.append(record)
        self._unwritten_bytes += RECORD_OVERHEAD_BYTES + 6 * values.size
        if self._delayed_write is None:
            self._delayed_write = asyncio.create_task(self._write_until_stored())

    async def keep_model(self, model: ServedModel, max_age_s: float) -> tuple[ServedModel, float]:
        """Store the current `model` whole, unless a predecessor from within `max_age_s` is stored.

        Return that one of the two, and its age. Replicas must follow even if the disk fails or
        stalls, so a failure only sets `error`, and a write may end after this call.
        """
        model.live_time_s, kept = time.monotonic(), self._kept.get(model.name, model)
        if model is not self._pinned:
            model = kept if model.live_time_s - kept.live_time_s < max_age_s else model
            self._kept[model.name] = model
        self.record_use(model, None)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._write_records(), KEEP_TIMEOUT_S)
        return model, time.monotonic() - model.live_time_s

    async def load_model(self, model_id: str, indexes: IndexArray | None) -> ServedModel:
        """Return an earlier model, whole or with at least the parameters at `indexes`."""
        await self._write_records()
        count = self._features.parameter_count
        parameters = await self._run_task(self._history.read_parameters, model_id, count)
        if (is_absent := np.isnan(parameters)).all():
            raise HttpError(404, "unknown_model", f"the history has no model {model_id}")
        # Every score reads every field, so the model precedes those after its last parameter's.
        ends = np.cumsum(self._features.field_sizes)
        end = ends[ends.searchsorted(np.flatnonzero(~is_absent)[-1], "right")]
        parameters[end:], is_absent[end:] = 0, False
        model = ServedModel(self._spec_hash, parameters)
        if (is_absent if indexes is None else is_absent[indexes]).any():
            message = (
                f"the history has the model {model_id} only for the rows that it has scored; "
                "`meshwell model list` shows the complete models"
            )
            raise HttpError(409, "incomplete_model", message)
        model.id = model_id
        return model

    async def list_models(self, before_s: float, count: int) -> list[dict[str, Any]]:
        await self._write_records()
        return await self._run_task(self._history.list_models, before_s, count)

    async def pin_model(self, model_id: str | None) -> None:
        """Score durably with that model in place of the local one, or with None end that."""
        model = None if model_id is None else await self.load_model(model_id, None)
        model = model and ServedModel(self._spec_hash, model.parameters)  # The id covers the hash.
        await self._run_task(self._write_pin, model)
        self._log.write_event("info", "pin_changed", pinned_model_id=model_id)
        self._pinned = model
        self._kept.pop("local", None)

    async def close(self) -> None:
        await self._write_records()
        await self._run_task(self._history.close)

    def _write_pin(self, model: ServedModel | None) -> None:
        with convert_os_errors("write", self._pin_path):
            if model is None:
                FILE_SYSTEM.remove_file(self._pin_path)
                FILE_SYSTEM.sync_directory(self._pin_path.parent)
            else:
                write_record_file(FILE_SYSTEM, self._pin_path, model.parameters.tobytes())

    async def _write_until_stored(self) -> None:
        while self._unwritten:
            await asyncio.sleep(WRITE_DELAY_S)
            await self._write_records()
        self._delayed_write = None

    async def _write_records(self) -> None:
        """Concurrent callers share one write, which their cancellation does not interrupt."""
        for _ in range(2):  # A write in progress may lack the newest records.
            is_new = self._write is None and bool(self._unwritten)
            if is_new:
                self._write = asyncio.create_task(self._run_write())
            if self._write is not None:
                await asyncio.wait([self._write])
            if is_new:
                return

    async def _run_write(self) -> None:
        """After a failure, the records stay for the next attempt."""
        records, byte_count = self._unwritten.copy(), self._unwritten_bytes
        try:
            await self._run_task(self._history.add_records, records)
        except StorageError as error:
            self.error = str(error)
        else:
            del self._unwritten[: len(records)]
            self._unwritten_bytes, self.error = self._unwritten_bytes - byte_count, None
        finally:
            self._write = None

    async def _run_task(self, task: Callable[..., T], *arguments: object) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._executor, task, *arguments)
