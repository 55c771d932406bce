"""A map in memory from id hashes to rows that expire.

Entries are in immutable runs of a bounded size, in the order of their arrival. So a checkpoint
copies none of them, and an insertion or an expiry rewrites only a few runs.
"""

from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.storage.key_segments import KeyArray
from meshwell.storage.records import UnixTime

RUN_ENTRY_COUNT = 16_384
Entries = NDArray[Any]  # with a positive `end_s`, at which each one expires


class IdRun(msgspec.Struct, frozen=True, array_like=True):
    id_hashes: bytes  # distinct, in ascending order
    entries: bytes
    min_end_s: UnixTime


class IdTable:
    def __init__(self, runs: Sequence[IdRun], dtype: np.dtype[np.void]) -> None:
        self.runs, self._dtype = list(runs), dtype  # oldest first

    def find_entries(self, id_hashes: KeyArray) -> Entries:
        """Return each id's last entry, or zeros."""
        found_entries = np.zeros(len(id_hashes), self._dtype)
        for keys, entries in map(self._decode_run, self.runs):
            indexes = keys[:-1].searchsorted(id_hashes)
            if (is_found := keys[indexes] == id_hashes).any():
                found_entries[is_found] = entries[indexes[is_found]]
        return found_entries

    def add_entries(self, id_hashes: KeyArray, entries: Entries) -> None:
        """An entry must not end before an earlier one with its id."""
        if len(entries) and self.runs and len(self.runs[-1].id_hashes) < 8 * RUN_ENTRY_COUNT:
            last_keys, last_entries = self._decode_run(self.runs.pop())
            id_hashes, entries = np.append(last_keys, id_hashes), np.append(last_entries, entries)
        for start in range(0, len(entries), RUN_ENTRY_COUNT):
            part = slice(start, start + RUN_ENTRY_COUNT)
            keys = id_hashes[part].take(order := id_hashes[part].argsort(kind="stable"))
            is_last = np.append(keys[1:] != keys[:-1], True)
            self.runs += _create_runs(keys[is_last], entries[part].take(order[is_last]))

    def take_expired_entries(self, limit_s: float) -> list[tuple[KeyArray, Entries]]:
        """Remove and return the ids and entries that end at `limit_s` or earlier."""
        expired_parts = []
        for index in reversed(range(len(self.runs))):
            if self.runs[index].min_end_s <= limit_s:
                keys, entries = self._decode_run(self.runs[index])
                is_kept = entries["end_s"] > np.float64(limit_s)
                self.runs[index : index + 1] = _create_runs(keys[is_kept], entries[is_kept])
                expired_parts.append((keys[~is_kept], entries[~is_kept]))
        return expired_parts

    def _decode_run(self, run: IdRun) -> tuple[KeyArray, Entries]:
        return np.frombuffer(run.id_hashes, "<u8"), np.frombuffer(run.entries, self._dtype)


def _create_runs(keys: KeyArray, entries: Entries) -> list[IdRun]:
    if not len(keys):
        return []
    return [IdRun(keys.tobytes(), entries.tobytes(), float(entries["end_s"].min()))]


def remove_ids(runs: Sequence[IdRun], dtype: np.dtype[np.void], id_hashes: KeyArray) -> list[IdRun]:
    kept_runs = []
    for run in runs:
        is_kept = ~np.isin(keys := np.frombuffer(run.id_hashes, "<u8"), id_hashes)
        kept_runs += _create_runs(keys[is_kept], np.frombuffer(run.entries, dtype)[is_kept])
    return kept_runs
