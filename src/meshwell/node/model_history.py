"""The bounded history of served models, in SQLite. One thread uses it."""

import contextlib
import os
import sqlite3
import zlib
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from meshwell.arrays import Float32Array, IndexArray, IntArray
from meshwell.paths import is_present
from meshwell.storage import StorageError
from meshwell.storage.errors import convert_os_errors

FORMAT_VERSION = 1
PAGE_BYTES = 1_024  # A commit writes at least three pages.
# A record with so many indexes in one field, beside those of one card's erased rows, mixes at
# least so many other rows. It also has all indexes of many rows that it never scored.
MIN_MIXED_ROW_COUNT = 16
# More erased rows of unknown or several cards have the common indexes of any record, so they
# discount none together.
MAX_GROUP_ROW_COUNT = 1_000
COPY_SUFFIXES = ".new", ".new-journal"
# `indexes` is null in a complete model.
_SCHEMA = f"""
PRAGMA page_size = {PAGE_BYTES};
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA cache_size = -256;
BEGIN;
CREATE TABLE IF NOT EXISTS models (model_id, model, time_s, indexes, parameters, checksum);
CREATE INDEX IF NOT EXISTS models_by_id ON models (model_id);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""
_USED_PAGES_QUERY = (
    "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count"
)
_LIST_QUERY = """
SELECT model_id, model, time_s FROM models WHERE indexes IS NULL AND time_s < ?
ORDER BY rowid DESC LIMIT ?
"""


class DamagedHistoryError(StorageError):
    """The file's content is unusable, so a retry fails too."""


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


def _has_erased_row(rows: IndexArray, groups: IntArray, fields: IntArray, data: bytes) -> bool:
    """`data` has a record's indexes, `groups` each row's group or 0, and `fields` is by index."""
    indexes = np.frombuffer(data, "<u2")
    indexes = indexes[indexes < len(fields)]  # A restore may have removed an appended field.
    is_present, row_numbers = np.zeros(len(fields), bool), np.arange(len(rows))
    is_present[indexes], counts = True, np.bincount(fields[indexes], minlength=1)
    for field in counts.nonzero()[0][::-1]:  # It lacks the fields that were appended since.
        if not len(row_numbers := row_numbers[is_present[rows[row_numbers, field]]]):
            return False
    excess_count, groups = counts.max() - MIN_MIXED_ROW_COUNT, groups[row_numbers]
    return bool(excess_count < 0) or any(
        np.bincount(fields[np.setdiff1d(indexes, rows[row_numbers[groups == group]])]).max(
            initial=0
        )
        < MIN_MIXED_ROW_COUNT
        for group in np.flatnonzero(np.bincount(groups)[1:] > excess_count) + 1
    )


def _remove_files(path: Path, suffixes: Sequence[str]) -> None:
    for suffix in suffixes:
        path.with_name(path.name + suffix).unlink(missing_ok=True)


def remove_orphaned_files(path: Path) -> None:
    """If the history at `path` was deleted, remove its logs, its copy and its marker of damage."""
    if not is_present(path):
        _remove_files(path, ("-wal", "-shm", "-journal", ".damaged", *COPY_SUFFIXES))


class ModelHistory:
    """Creates its file at the first use. Every failure is a StorageError."""

    def __init__(self, path: Path, max_bytes: int) -> None:
        self._path, self._max_page_count = path, max_bytes // PAGE_BYTES
        self._database: sqlite3.Connection | None = None

    def open_database(self) -> None:
        with self._open_transaction():
            pass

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

    def erase_rows(self, cards: dict[int, set[tuple[int, ...]]], field_sizes: Sequence[int]) -> int:
        """Delete each record of few rows that has all indexes of an erased row. Return their count.

        `cards` has the erased rows by card, or under 0 if that is unknown. A copy replaces the
        file, because its free pages have deleted records. The caller syncs the directory.
        """
        if len(all_rows := set().union(*cards.values())) <= MAX_GROUP_ROW_COUNT:
            cards = {0: all_rows}
        is_group = [bool(card) or len(x) <= MAX_GROUP_ROW_COUNT for card, x in cards.items()]
        groups = (np.arange(1, len(cards) + 1) * is_group).repeat(list(map(len, cards.values())))
        fields = np.repeat(np.arange(len(field_sizes)), field_sizes)
        # The intercept, which every record has, stands for the fields that a row precedes.
        rows = np.zeros((len(groups), len(field_sizes)), np.uint16, "F")
        for number, row in enumerate(chain.from_iterable(cards.values())):
            rows[number, : len(row)] = row
        copy_path = self._path.with_name(f"{self._path.name}.new")
        with self._open_transaction() as database:
            database.create_function(
                "has_erased_row", 1, partial(_has_erased_row, rows, groups, fields)
            )
            deleted_count = database.execute(
                "DELETE FROM models WHERE indexes NOT NULL AND has_erased_row(indexes)"
            ).rowcount
            database.commit()
            _remove_files(self._path, COPY_SUFFIXES)
            copy_path.touch(0o600)
            database.execute("VACUUM INTO ?", (str(copy_path),))
        self.close()  # which removes the write-ahead log
        with convert_os_errors("replace", self._path):
            with copy_path.open("rb") as file:
                os.fsync(file.fileno())
            copy_path.replace(self._path)
        return deleted_count

    def close(self) -> None:
        database, self._database = self._database, None
        if database is not None:
            database.close()

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[sqlite3.Connection]:
        try:
            if self._database is None:
                remove_orphaned_files(self._path)
                self._path.touch(0o600)  # The local model is as private as the rows.
                self._database = sqlite3.connect(self._path, timeout=0)  # The caller retries.
                if self._database.execute("PRAGMA user_version").fetchone()[0] > FORMAT_VERSION:
                    raise sqlite3.DatabaseError("it is from a later release")
                self._database.executescript(_SCHEMA)
            with self._database:
                yield self._database
        except (sqlite3.Error, OSError, ValueError, IndexError, TypeError) as error:
            self.close()
            is_retryable = isinstance(error, sqlite3.OperationalError | OSError)
            error_type = StorageError if is_retryable else DamagedHistoryError
            raise error_type(f"cannot use the model history {self._path}: {error}") from None
