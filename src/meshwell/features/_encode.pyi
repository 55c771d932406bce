from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import ByteArray, IndexArray

def encode_values(
    sources: tuple[object, ...],
    positions: tuple[int, ...],
    edges: tuple[bytes | None, ...],
    fields: bytes,
    reserved_codes: bytes,
    normalize: Callable[[int, int, object], object],
    absent_marker: object,
    decimal_mark: int,
    cell_text: bytes,
    row_count: int,
    indexes: IndexArray,
    labels: ByteArray,
    /,
) -> None:
    """Fill `indexes`, and `labels` (from the last source) unless it is empty.

    Per column: `sources` has its values, or whole rows if its entry in `positions` is not -1, and
    `edges` has packed float64 edges (numeric), no bytes (categorical) or None (the label).
    """

def encode_plain_body(
    body: bytes,
    csv_layout: bytes,
    plan: tuple[int, tuple[bytes, ...], bytes, tuple[bytes | None, ...], bytes, bytes],
    /,
) -> tuple[bytes, bytes] | None:
    """Return the indexes and the labels, or None if `body` is not plain.

    `plan` is (max_row_count, column names, is_optional flags, edges, fields, reserved_codes).
    """

def scan_members(
    body: bytes,
    start: int,
    min_length: int,
    max_length: int,
    key_depth: int,
    max_depth: int,
    max_key_count: int,
    /,
) -> tuple[int, int, int]:
    """Scan the members of a container from `start`, and return (status, offset, comma_count).

    With status 0, `offset` is at the first top-level comma after `min_length` bytes, else at the
    closing bracket, else at the end of `body`. Keys are checked in objects at `key_depth`.
    """

def split_lines(
    text: bytes,
    delimiter: str,
    min_number_count: int,
    spans: NDArray[np.uint32],
    marks: bytearray,
    /,
) -> bool:
    """Return whether `text` is regular lines that fill `spans[column, line] = (offset, length)`.

    `marks[column]` becomes 1 if a cell has a point, a comma or a character outside ASCII.
    """

def compute_text_code(text: str, /) -> int: ...
