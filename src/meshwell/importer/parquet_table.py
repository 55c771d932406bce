"""Parquet, with each value converted to the text that a CSV export would have."""

from collections.abc import Iterator
from typing import BinaryIO
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet

from meshwell.features import InputTooLargeError, InvalidInputError
from meshwell.features.columns import format_rounded_floats, widen_floats
from meshwell.features.limits import MAX_COLUMN_COUNT
from meshwell.importer.chunk import UNSUPPORTED_CELL, TableChunk
from meshwell.importer.text_input import MAX_ROW_LENGTH

CHUNK_ROW_COUNT = 40_000
CHUNK_BYTES = 2**25
READ_ROW_COUNT = 250  # The reader expands these before their size can be checked.
BUFFER_BYTES = 2**20
BINARY_16_METADATA = {b"type": b"binary(16)"}


def read_parquet_chunks(stream: BinaryIO, mark_character: str) -> Iterator[TableChunk]:
    if not stream.seekable():
        raise InvalidInputError("Parquet cannot be read from a pipe; pass the file's path")
    try:
        file = pyarrow.parquet.ParquetFile(
            stream, buffer_size=BUFFER_BYTES, pre_buffer=False, page_checksum_verification=True
        )
        if len(file.schema_arrow) > MAX_COLUMN_COUNT:
            raise InputTooLargeError(f"the file has more than {MAX_COLUMN_COUNT} columns")
        row_count = 0
        # INT96 has no zone in the schema. Spark and Hive write it in UTC.
        utc_names = {column.path for column in file.schema if column.physical_type == "INT96"}
        schema = pa.schema(
            pa.field(
                x.name,
                pa.string(),
                metadata=BINARY_16_METADATA if x.type == pa.binary(16) else None,
            )
            for x in file.schema_arrow
        )
        for batch in _read_batches(file):
            columns = [
                _format_column(column, mark_character, name in utc_names).fill_null("")
                for name, column in zip(batch.schema.names, batch, strict=True)
            ]
            row_numbers = np.arange(row_count, row_count + len(batch)) + 1
            yield TableChunk(pa.record_batch(columns, schema=schema), row_numbers)
            row_count += len(batch)
        if row_count != file.metadata.num_rows:
            raise ValueError(f"{row_count} rows, expected {file.metadata.num_rows}")
    except InputTooLargeError:
        raise
    except (pa.ArrowException, OSError, ValueError) as error:
        raise InvalidInputError(
            f"cannot read the Parquet file, which is damaged or incomplete: {error}"
        ) from None


def _read_batches(file: pyarrow.parquet.ParquetFile) -> Iterator[pa.RecordBatch]:
    """Yield batches of bounded size. The metadata does not show how far a dictionary expands."""
    batches, row_count, byte_count = [pa.RecordBatch.from_pylist([], file.schema_arrow)], 0, 0
    for batch in file.iter_batches(READ_ROW_COUNT, use_threads=False):
        if row_count >= CHUNK_ROW_COUNT or byte_count >= CHUNK_BYTES:
            yield _concatenate_batches(batches)
            batches, row_count, byte_count = [], 0, 0
        batch_bytes = batch.get_total_buffer_size()
        if batch_bytes > READ_ROW_COUNT * MAX_ROW_LENGTH:
            raise InputTooLargeError(f"a row is longer than {MAX_ROW_LENGTH} bytes")
        batches.append(batch)
        row_count, byte_count = row_count + len(batch), byte_count + batch_bytes
    yield _concatenate_batches(batches)


def _concatenate_batches(batches: list[pa.RecordBatch]) -> pa.RecordBatch:
    table = pa.Table.from_batches(batches)
    return pa.record_batch(
        [column.combine_chunks() for column in table.columns], table.schema.names
    )


def _format_column(column: pa.Array, mark_character: str, is_utc: bool) -> pa.Array:
    is_uuid = column.type == pa.uuid()
    if isinstance(column, pa.ExtensionArray):
        column = column.storage
    if isinstance(column, pa.DictionaryArray):
        column = column.dictionary_decode()
    if column.type == pa.binary(16):
        return pa.array(
            [x and _format_16_bytes(x, is_uuid) for x in column.to_pylist()], pa.string()
        )
    if pa.types.is_timestamp(column.type) and (column.type.tz or is_utc):
        # The values are UTC whatever the zone is, and Arrow does not know the zone "Z".
        utc_text = column.view(pa.timestamp(column.type.unit)).cast(pa.string())
        return pc.binary_join_element_wise(utc_text, "Z", "")
    if pa.types.is_floating(column.type):
        return pc.replace_substring(_format_floats(column), ".", mark_character)
    if pa.types.is_decimal(column.type):
        # With a fraction of zeros, a long identifier would pass for a rounded float.
        text = pc.replace_substring_regex(column.cast(pa.string()), r"^(-?\d{16,})\.0+$", r"\1")
        return pc.replace_substring(text, ".", mark_character)
    try:
        return column.cast(pa.string())
    except pa.ArrowException:
        if "binary" not in str(column.type) or column.type.num_fields:
            return pa.repeat(UNSUPPORTED_CELL, len(column))
        return pa.array([x and _decode_bytes(x) for x in column.to_pylist()], pa.string())


def _decode_bytes(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError:
        return UNSUPPORTED_CELL


def _format_16_bytes(data: bytes, is_uuid: bool) -> str:
    """Return text or a UUID. The variant byte of a standard UUID is not ASCII."""
    uuid, text = UUID(bytes=data), data.rstrip(b"\0").decode(errors="surrogateescape")
    return str(uuid) if is_uuid or uuid.version in range(1, 9) or not text.isprintable() else text


def _format_floats(column: pa.Array) -> pa.Array:
    """Write exact integers in full. Rounded ones get an exponent, which is invalid in an id."""
    numbers = column.to_numpy(zero_copy_only=False)
    type_info = np.finfo(numbers.dtype)
    is_rounded = np.abs(numbers) >= 2.0 ** (type_info.nmant + 1)
    is_integer = (numbers == np.floor(numbers)) & ~is_rounded
    integers = pa.array(numbers[is_integer].astype(np.int64)).cast(pa.string())
    rounded = format_rounded_floats(numbers[is_rounded])
    if column.type == pa.float16():  # Arrow would write its binary value.
        column = pa.array(widen_floats(numbers), mask=column.is_null().to_numpy(False))
    text = pc.replace_with_mask(column.cast(pa.string()), is_integer, integers)
    return pc.replace_with_mask(text, is_rounded, pa.array(rounded, pa.string()))
