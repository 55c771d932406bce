"""Scoring in the caller's process, from an exported snapshot file."""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from meshwell.arrays import Float64Array, IndexArray
from meshwell.client.messages import Row, Snapshot
from meshwell.config import ConfigError
from meshwell.config.files import (
    SECRET_MODE,
    UnreadableFileError,
    lock_file,
    read_file,
    read_file_stamp,
    read_json_file,
    write_json_file,
)
from meshwell.features import (
    Contribution,
    FeatureSpec,
    RowEncoder,
    compute_probabilities,
    find_top_contributions,
)

SNAPSHOT_FORMAT = "meshwell-snapshot/1"
LOCAL_MODEL_FORMAT = "meshwell-private-local-model/1"

_logger = logging.getLogger(__name__)


class SnapshotFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Everything that scoring needs. In `SNAPSHOT_FORMAT` it holds published values only."""

    round: int
    features: FeatureSpec
    parameters: list[float]

    def __post_init__(self) -> None:
        if len(self.parameters) != self.features.parameter_count:
            raise ValueError(
                f"{len(self.parameters)} parameters, expected {self.features.parameter_count}"
            )


class OlderSnapshotError(ConfigError):
    """A snapshot would replace one of a later round."""


def save_snapshot(
    snapshot: Snapshot, spec: FeatureSpec, path: Path, is_local: bool = False
) -> None:
    """Replace `path` atomically and durably, unless it holds a later round.

    A local model is readable by its owner only, and never replaces a snapshot, whose path others
    may copy from.
    """
    if snapshot.feature_spec_hash != spec.compute_hash():
        raise ConfigError("the snapshot's feature specification differs from the given one")
    content = SnapshotFile(snapshot.round, spec, snapshot.parameters.tolist())
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # No model to keep.
            stack.enter_context(lock_file(path))
            header = msgspec.json.decode(read_file(path), type=_SnapshotHeader)
            if is_local and header.format == SNAPSHOT_FORMAT:
                raise ConfigError(
                    f"{path} holds the shared snapshot; use another file for the local model"
                )
            _check_round(path, snapshot.round, header.round)
        if is_local:
            write_json_file(path, content, LOCAL_MODEL_FORMAT, SECRET_MODE)
        else:
            write_json_file(path, content, SNAPSHOT_FORMAT)


def _check_round(path: Path, new_round: int, current_round: int) -> None:
    if new_round < current_round:
        raise OlderSnapshotError(
            f"{path}: round {new_round} is older than round {current_round}; "
            "use another file for another alliance"
        )


class _SnapshotHeader(msgspec.Struct):
    round: int
    format: str = ""


@dataclass(frozen=True, slots=True)
class _Model:
    round: int
    parameters: Float64Array
    encoder: RowEncoder

    def encode_batch(self, batch: Sequence[Row] | Mapping[str, Any]) -> IndexArray:
        if isinstance(batch, Mapping):
            return self.encoder.encode_columns(batch, kind=None).indexes
        return self.encoder.encode_rows(batch, kind=None).indexes


class Scorer:
    """Scores rows with the file that `meshwell snapshot export` writes. Thread-safe.

    It never contacts a learner. At most once per `reload_interval_s`, a call checks whether the
    file was replaced and loads it. If the new file is missing, invalid or older, the scorer logs a
    warning and keeps its model. An invalid row raises `meshwell.features.InvalidInputError`.
    A row that omits a feature may have no unknown key other than `unused_keys`.
    """

    def __init__(
        self,
        path: str | os.PathLike[str],
        reload_interval_s: float = 1.0,
        unused_keys: Collection[str] = (),
    ) -> None:
        self._path, self._unused_keys = Path(path).absolute(), tuple(unused_keys)
        self._reload_interval_s = reload_interval_s
        self._reload_lock = threading.Lock()
        self._next_check_s = time.monotonic() + reload_interval_s
        # Read before the content, so that a replacement in between is seen by the next check.
        self._file_stamp = read_file_stamp(self._path)
        self._model = self._load_model(None)

    @property
    def round(self) -> int:
        """The round of the snapshot in use."""
        return self._get_model().round

    def score(self, batch: Sequence[Row] | Mapping[str, Any]) -> Float64Array:
        """Return the fraud probabilities of a list of rows, or of a mapping of columns."""
        model = self._get_model()
        return compute_probabilities(model.parameters[model.encode_batch(batch)].sum(axis=1))

    def score_row(self, row: Row) -> float:
        """Return the fraud probability of one row."""
        return float(self.score([row])[0])

    def explain(
        self, batch: Sequence[Row] | Mapping[str, Any], field_count: int = 3
    ) -> list[list[Contribution]]:
        """Return, for each row, the `field_count` fields that raise its score most."""
        model = self._get_model()
        indexes = model.encode_batch(batch)
        return find_top_contributions(model.encoder.spec, model.parameters, indexes, field_count)

    def _get_model(self) -> _Model:
        # While one thread reloads, the others score with the previous model.
        if time.monotonic() >= self._next_check_s and self._reload_lock.acquire(blocking=False):
            try:
                self._reload_if_replaced()
            finally:
                self._reload_lock.release()
        return self._model

    def _reload_if_replaced(self) -> None:
        self._next_check_s = time.monotonic() + self._reload_interval_s
        file_stamp = read_file_stamp(self._path)
        if file_stamp == self._file_stamp:
            return
        try:
            model = self._load_model(self._model.encoder)
            _check_round(self._path, model.round, self._model.round)
            self._model = model
        except ConfigError as error:
            _logger.warning("keeping the snapshot of round %d: %s", self._model.round, error)
            if isinstance(error, UnreadableFileError) and file_stamp is not None:
                return  # The next check reads it again.
        self._file_stamp = file_stamp

    def _load_model(self, encoder: RowEncoder | None) -> _Model:
        content = read_json_file(self._path, SnapshotFile, SNAPSHOT_FORMAT, LOCAL_MODEL_FORMAT)
        if encoder is None or encoder.spec != content.features:
            encoder = RowEncoder(content.features, unused_keys=self._unused_keys)
        return _Model(content.round, np.array(content.parameters), encoder)
