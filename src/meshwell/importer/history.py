"""An SQLite file with digests of the batches that were sent.

It only refuses input, or finds a producer: the learner's cursor decides which rows are sent.
"""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, nullcontext, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshwell.config.files import SECRET_MODE
from meshwell.errors import MeshwellError
from meshwell.importer.row_digests import Digests
from meshwell.paths import is_present

HISTORY_FILE_NAME = "ingest-history.sqlite"
# Covers the schema and the digests.
HISTORY_VERSION = 2
LOCK_TIMEOUT_S = 60.0
_SCHEMA = (
    "CREATE TABLE batches (id INTEGER PRIMARY KEY, producer_id TEXT, file_name TEXT, "
    "stop_index INTEGER, first_digest BLOB, repeat_share REAL)",
    "CREATE INDEX batches_by_producer ON batches (producer_id)",
    "CREATE TABLE digests (digest INTEGER PRIMARY KEY, batch_id INTEGER REFERENCES batches)",
    f"PRAGMA user_version = {HISTORY_VERSION}",
)
_UPGRADES_BY_VERSION = {
    0: _SCHEMA,
    1: (
        *_SCHEMA,
        "INSERT INTO batches SELECT id, producer_id, name, 1, NULL, 0 FROM files",
        "INSERT INTO digests SELECT digest, file_id FROM windows",
        "DROP TABLE windows",
        "DROP TABLE files",
    ),
    HISTORY_VERSION: (),
}


class HistoryError(MeshwellError):
    """The history file is unusable."""


class SentBatch(NamedTuple):
    """`stop_index` counts the file's rows up to its end, and is None if others have replaced it."""

    producer_id: str
    file_name: str
    stop_index: int | None

    def is_covered(self, cursor_row_count: int) -> bool:
        return self.stop_index is not None and self.stop_index <= cursor_row_count


class IngestHistory:
    """One thread at a time may call the methods."""

    def __init__(self, connection: sqlite3.Connection, file_name: str) -> None:
        self._connection = connection
        self._file_name = file_name

    def has_other_producers(self, own_ids: tuple[str, str]) -> bool:
        query = "SELECT 1 FROM batches WHERE producer_id NOT IN (?, ?) LIMIT 1"
        return bool(self._connection.execute(query, own_ids).fetchall())

    def has_first_digest(self, producer_id: str, first_digest: bytes | None) -> bool:
        query = "SELECT 1 FROM batches WHERE producer_id = ? AND first_digest = ? AND stop_index"
        return bool(self._connection.execute(query, (producer_id, first_digest)).fetchall())

    def get_repeat_share(self, producer_id: str) -> float:
        """Return the share of the producer's rows that equal an earlier one of its own."""
        query = "SELECT avg(repeat_share) FROM batches WHERE producer_id = ?"
        return float(self._connection.execute(query, (producer_id,)).fetchall()[0][0])

    def find_batches(self, digests: Digests) -> dict[int, SentBatch]:
        """Map the first index of each known one of `digests` to its latest batch, in order."""
        keys = digests.view(np.int64).tolist()
        query = (
            "SELECT digest, producer_id, file_name, stop_index FROM digests "
            f"JOIN batches ON id = batch_id WHERE digest IN ({','.join(map(str, keys))})"
        )
        batches = {key: SentBatch(*values) for key, *values in self._connection.execute(query)}
        return {index: batches.pop(key) for index, key in enumerate(keys) if key in batches}

    def add_batch(
        self,
        producer_id: str,
        stop_index: int,
        first_digest: bytes | None,
        repeat_share: float,
        digests: Digests,
    ) -> int:
        with self._connection:
            batch_id = (
                self._connection.execute(
                    "INSERT INTO batches VALUES (NULL, ?, ?, ?, ?, ?)",
                    (producer_id, self._file_name, stop_index, first_digest, repeat_share),
                ).lastrowid
                or 0
            )
            values = ",".join(f"({key},{batch_id})" for key in digests.view(np.int64).tolist())
            self._connection.execute(f"INSERT OR REPLACE INTO digests VALUES {values}")
        return batch_id

    def mark_replaced_batches(self, producer_id: str, start_index: int, batch_id: int) -> None:
        """Call if the learner had only `start_index` rows before it accepted batch `batch_id`."""
        with self._connection:
            self._connection.execute(
                "UPDATE batches SET stop_index = NULL "
                "WHERE producer_id = ? AND stop_index > ? AND id < ?",
                (producer_id, start_index, batch_id),
            )


def _prepare_database(connection: sqlite3.Connection, path: Path | str) -> None:
    with connection:
        connection.execute("BEGIN IMMEDIATE")
        [(version,)] = connection.execute("PRAGMA user_version")
        if version not in _UPGRADES_BY_VERSION:
            raise HistoryError(f"{path} has format version {version}, expected {HISTORY_VERSION}")
        for statement in _UPGRADES_BY_VERSION[version]:
            connection.execute(statement)


def _create_file(path: Path) -> None:
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch(SECRET_MODE)
    except OSError as error:
        raise HistoryError(
            f"cannot write {path}, which rows without ids require: {error.strerror}"
        ) from None
    if os.geteuid() == 0:  # The member's account must still be able to write it.
        os.chown(path, path.parent.stat().st_uid, -1, follow_symlinks=False)


@contextmanager
def _open_database(path: Path | str) -> Iterator[sqlite3.Connection]:
    try:
        with closing(sqlite3.connect(path, LOCK_TIMEOUT_S, check_same_thread=False)) as connection:
            _prepare_database(connection, path)
            yield connection
    except sqlite3.Error as error:
        raise HistoryError(f"{path}: {error}") from None


@contextmanager
def open_history(path: Path, input_path: Path | None, has_ids: bool) -> Iterator[IngestHistory]:
    """Open the history, for a run that reads `input_path` or standard input.

    Rows with ids do not require it, because the account may have no home.
    """
    file_name = input_path.name.encode(errors="replace").decode() if input_path else "-"
    with suppress(HistoryError) if has_ids else nullcontext():
        _create_file(path)
        with _open_database(path):
            pass
    with _open_database(
        path if is_present(path) and path.stat().st_size else ":memory:"
    ) as connection:
        yield IngestHistory(connection, file_name)
