"""Detects that a file repeats rows that were ingested without ids, as a rolling export does.

Two transactions can encode alike, so the unit of comparison is a window of consecutive rows. A
sample of the window digests, selected by content, is kept in an SQLite file. It only refuses
input: the learner's cursor decides which rows are sent.
"""

import os
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from meshwell.config.files import SECRET_MODE
from meshwell.errors import MeshwellError
from meshwell.features import EncodedBatch
from meshwell.paths import is_present

HISTORY_FILE_NAME = "ingest-history.sqlite"
# Covers the schema and the digests.
HISTORY_VERSION = 1
WINDOW_ROW_COUNT = 24
# A window with fewer distinct rows could recur by chance under a small feature specification.
MIN_DISTINCT_ROW_COUNT = 16
# One window in 16 is kept, so an overlap of 100 rows is found with probability 0.993.
SAMPLE_BIT_COUNT = 4
LOCK_TIMEOUT_S = 60.0
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS files (id INTEGER PRIMARY KEY, producer_id TEXT UNIQUE, name TEXT);
CREATE TABLE IF NOT EXISTS windows (digest INTEGER PRIMARY KEY, file_id INTEGER REFERENCES files);
PRAGMA user_version = {HISTORY_VERSION};
COMMIT;
"""

Windows = dict[int, int]  # The digest of each window by the index of its first row.


class HistoryError(MeshwellError):
    """The history file is unusable."""


class Overlap(NamedTuple):
    """The window that starts at `row_index` of a batch was ingested from `file_name`."""

    row_index: int
    file_name: str


class IngestHistory:
    """One thread at a time may call the methods."""

    def __init__(self, connection: sqlite3.Connection, file_name: str) -> None:
        self._connection = connection
        self._file_name = file_name

    def find_overlap(self, windows: Windows, producer_id: str) -> Overlap | None:
        """Return the first of `windows` that another producer has sent."""
        query = (
            "SELECT digest, name FROM windows JOIN files ON id = file_id "
            f"WHERE digest IN ({','.join(map(str, windows.values()))}) AND producer_id != ?"
        )
        file_names = dict(self._connection.execute(query, (producer_id,)))
        for row_index, digest in windows.items():
            if digest in file_names:
                return Overlap(row_index, file_names[digest])
        return None

    def add_windows(self, windows: Windows, producer_id: str) -> None:
        with self._connection:
            self._connection.execute(
                "INSERT OR IGNORE INTO files VALUES (NULL, ?, ?)", (producer_id, self._file_name)
            )
            if windows:
                self._connection.execute(
                    "INSERT OR IGNORE INTO windows SELECT column1, id "
                    f"FROM (VALUES {','.join(['(?)'] * len(windows))}), files "
                    "WHERE producer_id = ?",
                    (*windows.values(), producer_id),
                )


def _hash_rows(matrix: np.ndarray) -> np.ndarray:
    """Return an order-dependent uint64 hash of each row of an unsigned integer matrix."""
    hashes = np.zeros(len(matrix), np.uint64)
    for column in matrix.T:
        hashes = (hashes ^ hashes >> np.uint64(32) ^ column) * _MULTIPLIER
    return hashes


def sample_windows(batch: EncodedBatch) -> Windows:
    """Return the windows whose digest is in the sample. A digest does not cover the labels."""
    if batch.row_count < WINDOW_ROW_COUNT:
        return {}
    windows = sliding_window_view(_hash_rows(batch.indexes), WINDOW_ROW_COUNT)
    digests = _hash_rows(windows)
    starts = np.flatnonzero(digests >> np.uint64(64 - SAMPLE_BIT_COUNT) == 0)
    distinct_counts = 1 + np.count_nonzero(np.diff(np.sort(windows[starts])), axis=1)
    starts = starts[distinct_counts >= MIN_DISTINCT_ROW_COUNT]
    return dict(zip(starts.tolist(), digests[starts].tolist(), strict=True))


def _prepare_database(connection: sqlite3.Connection, path: Path) -> None:
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        connection.executescript(_SCHEMA)
    elif version != HISTORY_VERSION:
        raise HistoryError(f"{path} has format version {version}, expected {HISTORY_VERSION}")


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
def open_history(path: Path, input_path: Path | None, has_ids: bool) -> Iterator[IngestHistory]:
    """Open the history, for a run that reads `input_path` or standard input.

    Rows with ids add nothing to it, so they do not create it: the account may have no home.
    """
    file_name = input_path.name.encode(errors="replace").decode() if input_path else "-"
    if not has_ids:
        _create_file(path)
    database = path if is_present(path) else ":memory:"
    try:
        connection = sqlite3.connect(database, LOCK_TIMEOUT_S, check_same_thread=False)
        with closing(connection):
            _prepare_database(connection, path)
            yield IngestHistory(connection, file_name)
    except sqlite3.Error as error:
        raise HistoryError(f"{path}: {error}") from None
