"""The bounded history of served models, in SQLite. One thread uses it."""

import contextlib
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from meshwell.arrays import Float32Array
from meshwell.storage import StorageError

FORMAT_VERSION = 1
PAGE_BYTES = 1_024  # A commit writes at least three pages.
# `indexes` is null in a complete model.
_SCHEMA = f"""
PRAGMA page_size = {PAGE_BYTES};
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA cache_size = -256;
CREATE TABLE IF NOT EXISTS models (model_id, model, time_s, indexes, parameters, checksum);
CREATE INDEX IF NOT EXISTS models_by_id ON models (model_id);
PRAGMA user_version = {FORMAT_VERSION};
"""
_USED_PAGES_QUERY = (
    "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"
)
_LIST_QUERY = """
SELECT model_id, model, time_s FROM models WHERE indexes IS NULL AND time_s < ?
ORDER BY rowid DESC LIMIT ?
"""


class ModelRecord(NamedTuple):
    """A complete model, or only its parameters at `indexes`."""

    model_id: str
    model: str  # "local" or "snapshot"
    time_s: float
    indexes: bytes | None  # uint16
    parameters: bytes  # float32


def _compute_checksum(model_id: str, indexes: bytes | None, parameters: bytes) -> int:
    return zlib.crc32(model_id.encode() + (indexes or b"") + parameters)


def _merge_records(records: Sequence[ModelRecord]) -> Iterator[ModelRecord]:
    """Yield one record per model, with each parameter once."""
    groups: dict[str, list[ModelRecord]] = {}
    for record in records:
        groups.setdefault(record.model_id, []).append(record)
    for group in groups.values():
        if complete := [record for record in group if record.indexes is None]:
            yield complete[0]
            continue
        indexes = np.frombuffer(b"".join(record.indexes or b"" for record in group), "<u2")
        values = np.frombuffer(b"".join(record.parameters for record in group), "<f4")
        indexes, positions = np.unique(indexes, return_index=True)
        yield group[0]._replace(indexes=indexes.tobytes(), parameters=values[positions].tobytes())


class ModelHistory:
    """Creates its file at the first use. Every failure is a StorageError."""

    def __init__(self, path: Path, max_bytes: int) -> None:
        self._path, self._max_page_count = path, max_bytes // PAGE_BYTES
        self._database: sqlite3.Connection | None = None

    def add_records(self, records: Sequence[ModelRecord]) -> None:
        """Store `records` durably, and delete the oldest ones that exceed the size limit."""
        with self._open_transaction() as database:
            for record in _merge_records(records):
                checksum = _compute_checksum(record.model_id, record.indexes, record.parameters)
                database.execute("INSERT INTO models VALUES (?,?,?,?,?,?)", (*record, checksum))
            while database.execute(_USED_PAGES_QUERY).fetchone()[0] > self._max_page_count:
                database.execute("DELETE FROM models WHERE rowid = (SELECT min(rowid) FROM models)")

    def read_parameters(self, model_id: str, parameter_count: int) -> Float32Array:
        """A parameter that is not stored is NaN."""
        parameters = np.full(parameter_count, np.nan, np.float32)
        with self._open_transaction() as database:
            query = "SELECT indexes, parameters, checksum FROM models WHERE model_id = ?"
            for indexes, values, checksum in database.execute(query, (model_id,)).fetchall():
                if checksum != _compute_checksum(model_id, indexes, values):
                    raise sqlite3.DatabaseError(f"the model {model_id} is damaged")
                whole = slice(len(values) // 4)  # Fields may have been appended since.
                selection = whole if indexes is None else np.frombuffer(indexes, "<u2")
                parameters[selection] = np.frombuffer(values, "<f4")
        return parameters

    def list_models(self, before_s: float, count: int) -> list[dict[str, Any]]:
        """Return the last `count` complete models from before that Unix time, newest first."""
        with self._open_transaction() as database:
            rows = database.execute(_LIST_QUERY, (before_s, count))
            return [dict(zip(ModelRecord._fields, row, strict=False)) for row in rows]

    def close(self) -> None:
        database, self._database = self._database, None
        if database is not None:
            database.close()

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if self._database is None:
                self._path.touch(0o600)  # The local model is as private as the rows.
                self._database = sqlite3.connect(self._path, timeout=0)  # The caller retries.
                if self._database.execute("PRAGMA user_version").fetchone()[0] > FORMAT_VERSION:
                    raise sqlite3.DatabaseError("it is from a later release")
                self._database.executescript(_SCHEMA)
            with self._database:
                yield self._database
        except (sqlite3.Error, OSError, ValueError, IndexError, TypeError) as error:
            self.close()
            raise StorageError(f"cannot use the model history {self._path}: {error}") from None
