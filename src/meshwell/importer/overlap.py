"""Detects that a file repeats rows of another, as a rolling export does, if either has no ids."""

import sqlite3
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshwell.features import EncodedBatch, FeatureSpec, concatenate_batches
from meshwell.importer.history import IngestHistory, SentBatch
from meshwell.importer.row_digests import (
    SPAN_ROW_COUNT,
    Digests,
    compute_minutes,
    compute_repeat_share,
    compute_row_digests,
    is_sampled,
    list_windows,
)

# So many rows at each end of a batch are all recorded. Of the others, only the sampled ones are.
EDGE_ROW_COUNT = 256
# A batch with ids leaves only a window for each so many rows, and its least row digests.
ID_WINDOW_INTERVAL, ID_SAMPLE_ROW_COUNT = 256, 32
MIN_EQUAL_ROW_COUNT = 8
# Equal rows must be this much more frequent between two files than within either.
MIN_REPEAT_RATIO = 4
# Without exact times, a card's daily purchase recurs between files, but not within one.
MIN_UNTIMED_SHARE = 0.5
COARSE_TIME_S = 900  # Dates and whole hours are multiples of it in every zone.


class Overlap(NamedTuple):
    """The rows around `row_index` equal some of `sent_batch`."""

    row_index: int
    sent_batch: SentBatch


def record_batch(
    history: IngestHistory,
    spec: FeatureSpec,
    producer_id: str,
    start_index: int,
    previous_batch: EncodedBatch,
    batch: EncodedBatch,
) -> int:
    """Return the record's id. `previous_batch` has the last rows before `start_index`."""
    digests = compute_row_digests(batch)
    sample = digests[is_sampled(digests)]
    repeat_count = sum(
        sent.producer_id == producer_id and sent.is_covered(start_index)
        for sent in history.find_batches(sample).values()
    )
    repeat_share = max(compute_repeat_share(digests), repeat_count / max(1, len(sample)))
    windows = [x for _, x in list_windows(spec, concatenate_batches([previous_batch, batch]))]
    kept_digests = np.concatenate(
        [*windows, sample, digests[:EDGE_ROW_COUNT], digests[-EDGE_ROW_COUNT:]]
    )
    first_digest = compute_first_digest(batch) if start_index == 0 else None
    stop_index = start_index + batch.row_count
    return history.add_batch(producer_id, stop_index, first_digest, repeat_share, kept_digests)


def record_batches_with_ids(
    history: IngestHistory, spec: FeatureSpec, producer_id: str, batches: list[EncodedBatch]
) -> None:
    """Record enough to refuse these rows if a later file repeats them without their ids."""
    kept_digests, repeat_shares = list[Digests](), list[float]()
    for batch in batches:
        starts, windows = next(list_windows(spec, batch))
        _, indexes = np.unique(starts // ID_WINDOW_INTERVAL, return_index=True)
        digests = np.sort(compute_row_digests(batch))
        kept_digests += windows[indexes], digests[:ID_SAMPLE_ROW_COUNT]
        repeat_shares.append(compute_repeat_share(digests))
    if batches:
        with suppress(sqlite3.OperationalError):  # Rows with ids do not require a writable history.
            repeat_share = float(np.mean(repeat_shares))
            history.add_batch(producer_id, 0, None, repeat_share, np.concatenate(kept_digests))


def compute_first_digest(batch: EncodedBatch) -> bytes | None:
    """Return what marks a copy of a file. Without exact times, recurring payments are alike."""
    return (
        compute_row_digests(batch)[:1].astype("<u8").tobytes() if _has_exact_times(batch) else None
    )


def list_ordered_overlaps(
    history: IngestHistory, spec: FeatureSpec, batch: EncodedBatch
) -> Iterator[Overlap]:
    for starts, digests in list_windows(spec, batch, is_lookup=True):
        for index, sent_batch in history.find_batches(digests).items():
            yield Overlap(int(starts[index]), sent_batch)


def list_repeated_windows(
    history: IngestHistory,
    spec: FeatureSpec,
    batch: EncodedBatch,
    producer_id: str,
    sent_count: int,
) -> list[int]:
    """Return the row indexes at which a window repeats an earlier one of the same file.

    Recurring payments differ only in their times. So a window of `batch` must repeat its minute
    too, and a recorded one its day, which only the partial windows around it cover.
    """

    def find_sent_starts(starts: NDArray[np.intp], digests: Digests) -> list[int]:
        return [
            int(starts[index])
            for index, sent in history.find_batches(digests).items()
            if sent.producer_id == producer_id and sent.is_covered(sent_count)
        ]

    windows = list_windows(spec, batch)
    starts, digests = next(windows)
    _, first_indexes = np.unique(digests + compute_minutes(batch)[starts], return_index=True)
    row_indexes: list[int] = np.delete(starts, first_indexes).tolist()
    if sent_starts := find_sent_starts(starts, digests):
        dated_starts = np.array([x for item in windows for x in find_sent_starts(*item)])
        row_indexes += [x for x in sent_starts if (abs(dated_starts - x) < SPAN_ROW_COUNT).any()]
    return row_indexes


def list_unordered_overlaps(history: IngestHistory, batch: EncodedBatch) -> Iterator[Overlap]:
    """Yield the rows that equal those of one earlier file more often than chance explains."""
    digests = compute_row_digests(batch)
    overlaps_by_producer = defaultdict(list)
    for row_index, sent_batch in history.find_batches(digests).items():
        overlaps_by_producer[sent_batch.producer_id].append(Overlap(row_index, sent_batch))
    is_in_sample = is_sampled(digests)
    for producer_id, overlaps in overlaps_by_producer.items():
        if len(overlaps) < MIN_EQUAL_ROW_COUNT:
            continue
        share = len(overlaps) / batch.row_count
        sampled_count = sum(is_in_sample[overlap.row_index] for overlap in overlaps)
        if sampled_count >= MIN_EQUAL_ROW_COUNT:
            share = max(share, sampled_count / is_in_sample.sum())
        chance = max(compute_repeat_share(digests), history.get_repeat_share(producer_id))
        if share > MIN_REPEAT_RATIO * chance and (
            share > MIN_UNTIMED_SHARE or _has_exact_times(batch)
        ):
            yield from overlaps


def _has_exact_times(batch: EncodedBatch) -> bool:
    return bool(np.mean(batch.event_times % COARSE_TIME_S > 0) > 0.5)
