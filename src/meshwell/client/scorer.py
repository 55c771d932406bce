"""Scoring in the caller's process, from an exported snapshot file."""

import contextlib
import logging
import os
import threading
import time
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.arrays import Float64Array, IndexArray
from meshwell.client.messages import Row, Scores, Snapshot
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
from meshwell.features import Contribution, FeatureSpec, RowEncoder, find_top_contributions
from meshwell.features.columns import convert_column
from meshwell.features.scores import ScoringModel, add_values

SNAPSHOT_FORMAT = "meshwell-snapshot/1"
LOCAL_MODEL_FORMAT = "meshwell-private-local-model/2"
OLDER_LOCAL_MODEL_FORMAT = "meshwell-private-local-model/1"  # without `unused_keys` and `time_s`
MAX_PARAMETER = float(np.finfo(np.float32).max)
OMISSION_MESSAGE = (
    "has the local model without card history and local columns, which only the learner has: "
    "its scores are calibrated, but weaker"
)

_logger = logging.getLogger(__name__)


class SnapshotFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Everything that scoring needs. In `SNAPSHOT_FORMAT` it holds published values only."""

    round: int
    features: FeatureSpec
    parameters: list[Annotated[float, msgspec.Meta(ge=-MAX_PARAMETER, le=MAX_PARAMETER)]]
    model_id: str = ""  # absent up to release 0.5.0
    omits_local_features: bool = False
    unused_keys: tuple[str, ...] = ()  # of a local model, as in `Snapshot`
    time_s: float | None = None  # the Unix time at which a local model was the learner's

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
    model_id = ScoringModel(snapshot.feature_spec_hash, snapshot.parameters).id
    time_s = time.time() - snapshot.age_s
    with guard_replacement(snapshot, spec, path, is_local, msgspec.json.decode) as round_number:
        parameters = snapshot.parameters.tolist()
        content = SnapshotFile(
            round_number, spec, parameters, model_id, snapshot.omits_local_features
        )
        if is_local:
            content = replace(content, unused_keys=snapshot.unused_keys, time_s=time_s)
            write_json_file(path, content, LOCAL_MODEL_FORMAT, SECRET_MODE)
        else:
            write_json_file(path, content, SNAPSHOT_FORMAT)


@contextlib.contextmanager
def guard_replacement(
    snapshot: Snapshot,
    spec: FeatureSpec,
    path: Path,
    is_local: bool,
    decode_file: Callable[[bytes], object],
) -> Iterator[int]:
    """Lock `path`, raise unless `snapshot` may replace it, and yield the round to write.

    A learner without a round sends a pinned model with round 0, which takes the file's round.
    """
    round_number = snapshot.round
    if snapshot.feature_spec_hash != spec.compute_hash():
        raise ConfigError("the snapshot's feature specification differs from the given one")
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeError):  # No model.
            stack.enter_context(lock_file(path))
            content = read_file(path)
            if is_local and SNAPSHOT_FORMAT.encode() in content:  # as JSON or as ONNX
                raise ConfigError(
                    f"{path} holds the shared snapshot; use another file for the local model"
                )
            header = msgspec.convert(decode_file(content), _SnapshotHeader, strict=False)
            round_number = round_number or (header.round if is_local else 0)
            _check_round(path, round_number, header.round)
        yield round_number


def _check_round(path: Path, new_round: int, current_round: int) -> None:
    if new_round < current_round:
        raise OlderSnapshotError(
            f"{path}: round {new_round} is older than round {current_round}; "
            "use another file for another alliance"
        )


class _SnapshotHeader(msgspec.Struct):
    round: int


class ExportedModel(ScoringModel):
    def __init__(
        self,
        round_number: int,
        parameters: Float64Array,
        encoder: RowEncoder,
        omits_local_features: bool,
        unused_keys: tuple[str, ...],
        time_s: float,
    ) -> None:
        """The last two are as in `SnapshotFile`."""
        super().__init__(encoder.spec.compute_hash(), parameters)
        self.round, self.encoder = round_number, encoder
        self.omits_local_features = omits_local_features
        self.unused_keys, self.time_s = unused_keys, time_s

    def encode_batch(self, batch: Sequence[Row] | Mapping[str, Any]) -> IndexArray:
        if isinstance(batch, Mapping):
            return self.encoder.encode_columns(batch, kind=None).indexes
        return self.encoder.encode_rows(batch, kind=None).indexes


def select_encoder(
    spec: FeatureSpec, unused_keys: tuple[str, ...], previous: ExportedModel | None
) -> RowEncoder:
    if previous and (previous.encoder.spec, previous.unused_keys) == (spec, unused_keys):
        return previous.encoder
    return RowEncoder(spec, unused_keys=unused_keys)


def load_model(
    path: Path, unused_keys: Collection[str], previous: ExportedModel | None = None
) -> ExportedModel:
    """Read a file of `save_snapshot`. The encoder of `previous` is reused if it is equal."""
    formats = SNAPSHOT_FORMAT, LOCAL_MODEL_FORMAT, OLDER_LOCAL_MODEL_FORMAT
    content = read_json_file(path, SnapshotFile, *formats)
    keys = *unused_keys, *content.unused_keys
    model = ExportedModel(
        content.round,
        np.array(content.parameters),
        select_encoder(content.features, keys, previous),
        content.omits_local_features,
        keys,
        content.time_s or path.stat().st_mtime,
    )
    if content.model_id not in ("", model.id):
        raise ConfigError(f"{path}: the features or parameters do not match model_id")
    if model.omits_local_features:
        warnings.warn(f"{path} {OMISSION_MESSAGE}", stacklevel=1)
    return model


class Scorer:
    """Scores rows with the file that `meshwell snapshot export` writes. Thread-safe.

    It never contacts a learner. At most once per `reload_interval_s`, a call checks whether the
    file was replaced and loads it. If the new file is missing, invalid or older, the scorer logs a
    warning and keeps its model. An invalid row raises `meshwell.features.InvalidInputError`.
    A row that omits a feature may have no unknown key other than `unused_keys`. The file of a
    local model adds the learner's own, and its local columns.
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
        self._model = load_model(self._path, self._unused_keys)

    @property
    def round(self) -> int:
        """The round of the snapshot in use."""
        return self._get_model().round

    @property
    def model_id(self) -> str:
        """The id of the model in use. A reload can change it between two calls."""
        return self._get_model().id

    def score_with_id(self, batch: Sequence[Row] | Mapping[str, Any]) -> Scores:
        """Return the fraud probabilities together with the `model_id` that gave them."""
        model = self._get_model()
        scores = model.score_rows(model.encode_batch(batch)).tolist()
        flags = [False] * len(scores) if model.omits_local_features else None
        return Scores(scores, model.round, model.id, has_local_features=flags)

    def score(self, batch: Sequence[Row] | Mapping[str, Any]) -> Float64Array:
        """Return the fraud probabilities of a list of rows, or of a mapping of columns."""
        model = self._get_model()
        return model.score_rows(model.encode_batch(batch))

    def score_row(self, row: Row) -> float:
        """Return the fraud probability of one row."""
        return float(self.score([row])[0])

    def explain(
        self, batch: Sequence[Row] | Mapping[str, Any], field_count: int = 3
    ) -> list[list[Contribution]]:
        """Return, for each row, the `field_count` fields that raise its score most."""
        model = self._get_model()
        spec, indexes = model.encoder.spec, model.encode_batch(batch)
        if isinstance(batch, Mapping):
            columns = {
                x: convert_column(x, batch[x], False) for x in spec.column_names if x in batch
            }
        else:
            columns = {name: [row.get(name) for row in batch] for name in spec.column_names}
        contributions = find_top_contributions(spec, model.parameters, indexes, field_count)
        return add_values(spec, contributions, columns)

    def _get_model(self) -> ExportedModel:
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
            model = load_model(self._path, self._unused_keys, self._model)
            _check_round(self._path, model.round, self._model.round)
            self._model = model
        except (ConfigError, OSError) as error:
            _logger.warning("keeping the snapshot of round %d: %s", self._model.round, error)
            if isinstance(error, UnreadableFileError) and file_stamp is not None:
                return  # The next check reads it again.
        self._file_stamp = file_stamp
