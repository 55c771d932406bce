"""Merges the batches that wait for a producer, so that a backlog costs few requests."""

from collections.abc import Iterable, Mapping
from itertools import chain
from typing import Any

import numpy as np

from meshwell.client.messages import Batch, Body

BacklogItem = tuple[Batch, str | None]  # a batch, and the cursor after it


class MergedBody(Body, frozen=True, kw_only=True):
    """A request that may be durable, so its retry must be equal. A `Body` never merges."""

    parts: list[BacklogItem]


def merge_batches(batches: Iterable[Batch], max_row_count: int) -> tuple[Batch, int]:
    """Return the leading `batches` as one, and their count, which is at least 1.

    Only lists of rows merge, and columns of equal names and types: a conversion to a common type
    could round an identifier.
    """
    iterator = iter(batches)
    parts: list[Any] = [next(iterator)]
    layout, row_count = _inspect_batch(parts[0])
    for batch in iterator if layout is not None else ():
        batch_layout, batch_row_count = _inspect_batch(batch)
        if batch_layout != layout or (row_count := row_count + batch_row_count) > max_row_count:
            break
        parts.append(batch)
    if len(parts) == 1:
        return parts[0], 1
    if not isinstance(parts[0], Mapping):
        return _concatenate_values(parts), len(parts)
    columns = {name: _concatenate_values([part[name] for part in parts]) for name in parts[0]}
    return columns, len(parts)


def _inspect_batch(batch: Batch) -> tuple[object, int]:
    """Return a value that is equal for batches that can merge, or None, and the row count."""
    if isinstance(batch, list):
        return list, len(batch)
    if not isinstance(batch, Mapping):
        return None, 0
    types = {name: _get_column_type(values) for name, values in batch.items()}
    if None in types.values() or len(lengths := set(map(len, batch.values()))) != 1:
        return None, 0
    return types, lengths.pop()


def _get_column_type(values: object) -> str | None:
    if type(values) is np.ndarray and values.ndim == 1:  # A subclass may have a mask.
        return "text" if values.dtype.kind == "U" else values.dtype.str
    return "list" if isinstance(values, list) else None


def _concatenate_values(parts: list[Any]) -> Any:
    return list(chain(*parts)) if isinstance(parts[0], list) else np.concatenate(parts)
