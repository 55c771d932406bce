"""Each conversion fills `codes[column_index, row_index]`.

It calls `convert_deferred(row_index, column_index, value)` for a value that is not plain. A scan
returns after about `step_bytes` or when `codes` is full, and raises OverflowError past a limit.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from typing_extensions import Buffer

def compile_column(
    name: bytes,
    role: str,
    plain_range: tuple[float, float],
    is_closed: bool,
    edges: bytes,
    keys: bytes,
    key_codes: bytes,
    /,
) -> object:
    """Describe the plain values of a column: numbers in `plain_range`, the values in `keys`, and
    any ordinary text unless `is_closed`.

    The role "value" is "number" with the float32 in the high half of the code.
    The role "padded" is "category", but digits with a leading zero are text.
    `edges` is float64. `keys` is sorted uint64, each an integer or a `compute_text_code`.
    """

def convert_columns(
    columns: tuple[object, ...],
    codes: NDArray[np.uint64],
    convert_deferred: Callable[[int, int, Any], int],
    sources: tuple[object, ...],
    decimal_mark: int,
    /,
) -> None:
    """Convert a list, tuple, int64 array or float64 array per column."""

def convert_texts(
    column: object,
    codes: NDArray[np.uint64],
    offsets: NDArray[np.int32],
    data: object,
    decimal_mark: int,
    /,
) -> bool:
    """Convert the buffers of an Arrow string array. Text that JSON must escape is deferred.

    Return whether a text that is neither empty nor deferred is not a JSON number.
    """

def hash_rows(
    values: NDArray[Any], value_bytes: int, width: int, stride: int, hashes: NDArray[np.uint64], /
) -> None:
    """Hash in order the `width` unsigned `values` that start at each multiple of `stride`."""

def scan_json(
    columns: tuple[object, ...],
    codes: bytearray,
    convert_deferred: Callable[[int, int, bytes], int],
    step_bytes: int,
    body: bytes,
    has_rows: bool,
    find_column: Callable[[bytes], int],
    required_flags: bytes,
    check_row: Callable[[int, bytes], None],
    value_counts: Buffer,
    position: tuple[int, int, int, int],
    /,
) -> tuple[tuple[int, int, int, int], int]:
    """Return the next position, and the row count, or -1 unless every `value_counts` equals it.

    A position is (offset, row_index, column_index, key_count). The first is (offset of the opening
    bracket, 0, 0, 0), and the last has the offset `len(body)`.
    A deferred value is JSON text, or empty if a row lacks its key. `find_column` returns the index
    of a key that has an escape, or -1. `value_counts` is int64, initially -1: it receives each
    column's number of rows up to its last value. Malformed JSON raises ValueError. `check_row` gets
    the index and text of each row that lacks the key of a column with 1 in `required_flags`, or
    with 2 if the row has an unused key.
    """

def read_csv_record(body: bytes, offset: int, delimiter: str, /) -> tuple[list[bytes], int]:
    """Return the cells and the next offset. Misplaced quotes raise ValueError(str(offset))."""

def scan_csv(
    columns: tuple[object, ...],
    codes: bytearray,
    convert_deferred: Callable[[int, int, bytes], int],
    step_bytes: int,
    body: bytes,
    delimiter: str,
    decimal_mark: int,
    positions: bytes,
    header_width: int,
    row_width: int,
    header_number_count: int,
    is_data_record: Callable[[int, int, list[bytes]], bool],
    offset: int,
    row_index: int,
    /,
) -> tuple[int, int]:
    """Return the next (offset, row_index). `positions` has each column's cell index as uint16.

    `is_data_record(row_index, offset, cells)` judges a record that is not `row_width` wide, has a
    value past `header_width`, spans lines, has at most `header_number_count` numbers, or starts
    like a row of totals.
    """

def compile_layout(
    fields: tuple[tuple[int, int, bool, bytes], ...], feature_count: int, kind: str, /
) -> object:
    """A field is (size, `Field.modulus`, `Field.is_small`, uint16 column indexes).

    `kind` is a `RowKind`, or empty for scoring.
    """

def pack_codes(
    layout: object,
    codes: bytearray | NDArray[np.uint64],
    column_count: int,
    start: int,
    stop: int,
    collision_table: bytearray | NDArray[np.uint64],
    /,
) -> tuple[bytes, ...]:
    """Return the five columns of a `PackedBatch` for the rows from `start` to `stop`.

    Record the codes of the small fields in `collision_table`, unless it is empty.
    """

def allocate_bytes(size: int, /) -> bytearray:
    """The memory is not initialized, so the part that stays unused costs nothing."""

def compute_text_code(text: str, /) -> int: ...
def compute_id_hash(canonical_id: str, /) -> int: ...
def sum_terms(
    indexes: NDArray[np.uint16],
    parameters: NDArray[np.float32],
    factor: float,
    offsets: NDArray[np.float32],
    logits: NDArray[np.float64],
    /,
) -> None:
    """Set each row's logit to the sum of `factor * parameters + offsets` at its indexes."""

def apply_sigmoid(logits: NDArray[np.float64], /) -> None:
    """Clip each logit to MAX_LOGIT, and replace it with its probability."""
