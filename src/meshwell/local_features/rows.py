"""The stored form of rows with local columns, and of their labels."""

from collections.abc import Iterator, Sequence
from functools import cache
from threading import get_ident

import msgspec
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, CipherContext, algorithms, modes

from meshwell.arrays import BoolArray, IntArray
from meshwell.features import PackedBatch
from meshwell.features.local_columns import LocalColumns
from meshwell.features.rules import MISSING_CODE, Codes
from meshwell.privacy.id_retention import SHORT_RETENTION_S
from meshwell.storage.key_lookup import KEY_MULTIPLIER
from meshwell.storage.transaction_segments import Rows

DAY_S, DAY_LIMIT = 86_400, 2**16
# A row's key has 40 bits of its card's keyed hash and then 22 of its id's, so that a store that is
# sorted by key yields each card's rows together. The last 2 bits are the source of this copy.
CARD_MASK, SOURCE_MASK = 2**64 - 2**24, 3
REPLACING_SOURCE, RESENT_SOURCE = 1, 2  # The first copy has 0.
UNUSED_SOURCE = 3  # Such a copy only lets an erasure of its card find its id.
MIN_RESENT_SHARE, MIN_USUAL_DAY_SHARE = 0.5, 0.1


@cache
def _create_dtype(field_count: int, value_count: int) -> np.dtype[np.void]:
    columns = ("key", "<u8"), ("time_s", "<f8"), ("day", "<u2"), ("id", "<u8")
    arrays = ("indexes", "<u2", (field_count,)), ("values", "<f4", (value_count,))
    return np.dtype([*columns, ("has_card", "?"), ("amount", "<f4"), *arrays])


class Layout(msgspec.Struct, frozen=True, array_like=True):
    """What the member file said when rows were stored. Rows under another key are not read."""

    key_digest: bytes
    columns: LocalColumns  # without the card
    field_count: int

    def create_dtype(self) -> np.dtype[np.void]:
        """`day` is that of the row's arrival. A missing number or time is NaN."""
        return _create_dtype(self.field_count, len(self.columns))

    def convert_rows(self, parts: Iterator[Rows], source: "Layout") -> Iterator[Rows]:
        """A column that `source` lacks is missing."""
        for rows in parts:
            converted = np.empty(len(rows), self.create_dtype())
            for name in set(rows.dtype.names or ()) - {"values"}:
                converted[name] = rows[name]
            values = dict(zip(source.columns, rows["values"].T, strict=True))
            for index, column in enumerate(self.columns):
                converted["values"][:, index] = values.get(column, np.nan)
            yield converted


class LocalRows(msgspec.Struct, frozen=True, array_like=True):
    layout: Layout
    data: bytes


@cache
def _create_encryptor(key: bytes, thread_id: int) -> CipherContext:
    """ECB keeps no state between whole blocks, but a context admits only one call at a time."""
    return Cipher(algorithms.AES(key), modes.ECB()).encryptor()


def compute_keyed_hashes(codes: Codes, key: bytes) -> Codes:
    """Return half of the AES encryption of each code as its own block: a pseudorandom function."""
    blocks = np.zeros(2 * len(codes), "<u8")
    blocks[::2] = codes
    return np.frombuffer(_create_encryptor(key, get_ident()).update(blocks.tobytes()), "<u8")[::2]


def create_rows(batch: PackedBatch, layout: Layout, key: bytes, arrival_s: float) -> Rows:
    """Return the rows of a request. A time over a day after `arrival_s` is missing."""
    ids, times, amounts, cards, *columns = np.frombuffer(batch.local_codes, np.uint64).reshape(
        4 + len(layout.columns), -1
    )
    rows, times_s = np.empty(batch.row_count, layout.create_dtype()), times.view(np.float64)
    rows["time_s"] = np.where(is_timed := times_s <= arrival_s + DAY_S, times_s, np.nan)
    rows["has_card"] = has_card = (cards != 0) & is_timed
    rows["day"], rows["indexes"] = min(arrival_s // DAY_S, DAY_LIMIT - 1), batch.view_indexes()
    rows["amount"] = amounts.view(np.float32)[1::2]
    for values, codes, (_, column_type) in zip(
        rows["values"].T, columns, layout.columns, strict=True
    ):
        values[:] = codes.view(np.float32)[1::2]
        if column_type == "category":  # A float32 has 24 exact bits.
            values[:] = np.where(
                codes == MISSING_CODE, np.nan, compute_keyed_hashes(codes, key) >> 40
            )
    if not ids.all():  # Its content identifies a row without an id.
        contents = np.zeros(len(rows), np.uint64)
        for codes in times, amounts, cards, *columns, *rows["indexes"].T:
            contents = (contents ^ contents >> 29 ^ codes) * np.uint64(KEY_MULTIPLIER)
        ids = np.where(ids, ids, compute_keyed_hashes(contents, key))
    owners = compute_keyed_hashes(np.where(has_card, cards, ids), key)
    rows["id"], rows["key"] = ids, owners & np.uint64(CARD_MASK) | ids >> 42 << 2
    return rows


def compute_event_days(rows: Rows) -> IntArray:
    """Rows without a time share the day 0."""
    return np.asarray(np.fmin(np.fmax(rows["time_s"] / DAY_S, 0), DAY_LIMIT - 1), np.int64)


def find_resent_rows(rows: Rows) -> BoolArray:
    return np.asarray(rows["key"] & SOURCE_MASK == RESENT_SOURCE)


def find_resent_days(original_counts: IntArray, resent_counts: IntArray) -> list[int]:
    """Return the days that were resent whole. A few resent rows may be selected by their labels.

    Originals without local values are not stored, so the median day is a second reference.
    """
    counts = np.sort(original_counts[original_counts > 0])
    min_count = MIN_USUAL_DAY_SHARE * counts[len(counts) // 2 :][:1].sum()
    is_whole = resent_counts > np.maximum(MIN_RESENT_SHARE * original_counts, min_count)
    return list(map(int, np.flatnonzero(is_whole)))


def number_transactions(ids: Rows, times_s: Rows, sources: Rows) -> IntArray:
    """Return equal numbers for the copies of one transaction, in the order of the ids.

    An id that returns from the same source over SHORT_RETENTION_S later has been reused.
    """
    order, numbers = ids.argsort(), np.zeros(len(ids), np.int64)
    if (ids[order[1:]] == ids[order[:-1]]).any():
        order = np.lexsort((sources, times_s, ids))
    is_reused = (np.diff(times_s[order]) > SHORT_RETENTION_S) & (np.diff(sources[order]) == 0)
    numbers[order[1:]] = np.cumsum((np.diff(ids[order]) != 0) | is_reused)
    return numbers


def select_copies(rows: Rows, resent_days: Sequence[int], is_by_card: bool = True) -> IntArray:
    """Return the sorted indexes of one copy of each row, whatever its label.

    It is the resent one, or else the one that the join preferred, or else the first. Resent rows
    count only on `resent_days`. If `is_by_card`, copies with different cards all stay.
    """
    sources = (rows["key"] & SOURCE_MASK).astype(np.int8)
    ids = rows["id"] ^ (rows["key"] >> 24) * np.uint64(is_by_card)
    if not sources.any() and np.diff(np.sort(ids)).all():
        return np.arange(len(rows))
    is_used = ~find_resent_rows(rows) | np.isin(compute_event_days(rows), resent_days)
    order = (-sources).argsort(kind="stable")
    order = order[is_used[order]]
    numbers = number_transactions(ids[order], rows["time_s"][order], sources[order])
    return np.sort(order[np.unique(numbers, return_index=True)[1]])


def select_latest_rows(rows: Rows, max_row_count: int) -> Rows:
    """Return each card's latest `max_row_count` rows, in their order."""
    order = np.lexsort((rows["key"], rows["time_s"], cards := rows["key"] >> 24))
    is_old = cards[order[:-max_row_count]] == cards[order[max_row_count:]]
    return np.delete(rows, order[:-max_row_count][is_old])


def has_local_values(rows: Rows) -> BoolArray:
    return np.asarray(rows["has_card"] | ~np.isnan(rows["values"]).all(1))
