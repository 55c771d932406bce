"""Skips the labelled rows with ids that an earlier run has sent from the same file.

The learner would not count them twice. But a label has no date, so a resent one would replace a
later correction. Each block of a file has its own producer, whose cursor has the number and a
digest of the block's sent rows. So a wipe or restore loses the cursor together with those rows.
"""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np

from meshwell.client import Producer
from meshwell.features import EncodedBatch
from meshwell.features.batch import CARD_COLUMN, IMPORTER_PRODUCER_ID
from meshwell.importer.chunk import ValidRows
from meshwell.importer.cursor import DIGEST_LENGTH

BLOCK_ROW_COUNT = 100_000  # So many rows may be held until their digest is known.
EMPTY_CURSOR = "0"


class LabelBatch(NamedTuple):
    """`cursor` covers the block up to the end of `rows`."""

    rows: ValidRows
    producer: Producer
    cursor: str
    is_sent: bool = False


def split_label_batches(
    chunks: Iterable[ValidRows], create_producer: Callable[[str], Producer], sharing_mode: str
) -> Iterator[LabelBatch]:
    """Yield all rows in order. A run under another `sharing_mode` finds none of them sent."""
    for _, items in groupby(_split_blocks(chunks), itemgetter(0)):
        block = map(itemgetter(1), items)
        first_rows = next(block)
        data = sharing_mode.encode() + _pack_rows(first_rows.batch.select_rows(slice(1)))
        suffix = hashlib.sha256(data).hexdigest()[:DIGEST_LENGTH]
        producer = create_producer(f"{IMPORTER_PRODUCER_ID}-{suffix}")
        yield from _compare_block(chain([first_rows], block), producer)


def _split_blocks(chunks: Iterable[ValidRows]) -> Iterator[tuple[int, ValidRows]]:
    row_count = 0
    for rows in chunks:
        while rows.batch.row_count:
            block_index, offset = divmod(row_count, BLOCK_ROW_COUNT)
            part = rows.slice_rows(0, BLOCK_ROW_COUNT - offset)
            yield block_index, part
            row_count += part.batch.row_count
            rows = rows.slice_rows(part.batch.row_count, None)


def _compare_block(block: Iterable[ValidRows], producer: Producer) -> Iterator[LabelBatch]:
    stored_cursor = producer.cursor or EMPTY_CURSOR
    stored_count = int(stored_cursor.split()[0])
    row_count, row_hash, held_batches = 0, hashlib.sha256(), list[LabelBatch]()
    for rows in block:
        split_index = max(0, stored_count - row_count)
        for part in rows.slice_rows(0, split_index), rows.slice_rows(split_index, None):
            if not part.batch.row_count:
                continue
            row_count += part.batch.row_count
            row_hash.update(_pack_rows(part.batch, _compute_card_marks(part)))
            cursor = f"{row_count} {row_hash.hexdigest()[:DIGEST_LENGTH]}"
            held_batches.append(LabelBatch(part, producer, cursor))
            if row_count >= stored_count:
                yield from (x._replace(is_sent=cursor == stored_cursor) for x in held_batches)
                held_batches = []
    yield from held_batches


def _compute_card_marks(rows: ValidRows) -> np.ndarray:
    """Return 0 for a row without a card, or else 1 or 2, by one bit of the card's hash.

    That shows an added or replaced column, and cannot identify a card after `forget`.
    """
    if (column := rows.columns.get(CARD_COLUMN)) is None:
        return np.zeros(rows.batch.row_count, np.uint8)
    return np.where(column.codes == 0, 0, 1 + column.codes % 2).astype(np.uint8)


def _pack_rows(batch: EncodedBatch, *other_columns: np.ndarray) -> bytes:
    """Return the rows one after another, so that a digest is independent of the chunk sizes."""
    times = np.nan_to_num(batch.event_times).astype("<f8")
    columns = batch.indexes.astype("<u2"), batch.labels, batch.id_hashes.astype("<u8"), times
    parts = [x.view(np.uint8).reshape(batch.row_count, -1) for x in (*columns, *other_columns)]
    return np.hstack(parts).tobytes()
