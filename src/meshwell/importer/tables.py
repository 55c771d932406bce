"""Opens a CSV, JSON Lines or Parquet file as chunks of text columns."""

import codecs
import gzip
import io
import os
import sys
import zlib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import chain
from pathlib import Path
from typing import Any

from meshwell.features import DecimalMark, InvalidInputError
from meshwell.importer.chunk import TableChunk
from meshwell.importer.csv_header import find_layout
from meshwell.importer.csv_table import read_csv_chunks
from meshwell.importer.json_table import read_json_chunks
from meshwell.importer.options import FileFormat, ReadOptions
from meshwell.importer.parquet_table import read_parquet_chunks
from meshwell.importer.rejects import is_rejects_text
from meshwell.importer.text_input import read_text_blocks, terminate_line

_ENCODINGS_BY_MARK = {
    codecs.BOM_UTF8: "utf-8",
    codecs.BOM_UTF16_LE: "utf-16",
    codecs.BOM_UTF16_BE: "utf-16",
}
_ADVICE_BY_FIRST_BYTES = {
    b"PK\x03\x04": "a spreadsheet workbook or ZIP archive; save it as CSV, or extract it",
    b"\xd0\xcf\x11\xe0": "a spreadsheet workbook; save it as CSV",
    b"ARROW1": "in the Arrow or Feather format; save it as Parquet",
    b"FEA1\0": "in the Feather format; save it as Parquet",
    b"\xff\xff\xff\xff": "an Arrow stream; save it as Parquet",
    b"BZh9": "compressed; pipe it through bzip2 -dc",
    b"\xfd7zXZ": "compressed; pipe it through xz -dc",
    b"\x28\xb5\x2f\xfd": "compressed; pipe it through zstd -dc",
}


class FileTable:
    """An open file. Reading `chunks` adds to `notes`, which are sentences for the user.

    `decimal_mark` is None if the rows have to show it. `delimiter` and `encoding` are those of its
    rejects file.
    """

    def __init__(self, file: io.BufferedReader, names: Sequence[str], options: ReadOptions) -> None:
        self._file = file
        self.notes: list[str] = []
        self.delimiter, self.encoding = ",", "utf-8"
        self.decimal_mark: DecimalMark | None = options.decimal_mark or DecimalMark.ASSUMED_POINT
        self.location_unit = "line"
        self.unread_line_warning: str | None = None
        self.has_header = True  # Otherwise each row names its own columns.
        self.chunks = self._open_chunks(names, options)

    def get_progress(self) -> float | None:
        """Return the fraction that has been read, or None for a pipe."""
        file_size = os.fstat(self._file.fileno()).st_size
        return self._file.tell() / file_size if file_size and self._file.seekable() else None

    def _open_chunks(self, names: Sequence[str], options: ReadOptions) -> Iterator[TableChunk]:
        stream: Any = self._file
        if stream.peek(2).startswith(b"\x1f\x8b"):
            stream = gzip.GzipFile(fileobj=stream)
        first_bytes = stream.peek(64)
        # Typed numbers become text with the decimal mark of the file's text cells.
        mark_character = "," if options.decimal_mark is DecimalMark.COMMA else "."
        for prefix, advice in _ADVICE_BY_FIRST_BYTES.items():
            if first_bytes.startswith(prefix):
                raise InvalidInputError(f"the file is {advice}")
        file_format: FileFormat | None = options.file_format
        if file_format == "parquet" and is_rejects_text(first_bytes.decode(errors="ignore")):
            file_format = "csv"
        if file_format == "parquet" or (not file_format and first_bytes.startswith(b"PAR1")):
            self.location_unit = "row"
            return read_parquet_chunks(stream, mark_character)
        marked_encodings = (
            x for mark, x in _ENCODINGS_BY_MARK.items() if first_bytes.startswith(mark)
        )
        encoding = next(marked_encodings, None)
        self.encoding = "utf-8" if encoding else options.encoding
        # A truncated gzip file lacks its trailer, and is refused.
        is_complete = options.is_complete or isinstance(stream, gzip.GzipFile)
        blocks = read_text_blocks(stream, encoding or options.encoding, is_complete)
        first_block = next(blocks, "")
        first_characters = "".join(first_block.split(maxsplit=1))[:2]
        if not first_characters:
            raise InvalidInputError("the file is empty")
        if first_characters == "[{":
            raise InvalidInputError(
                "the file is a JSON array; write one object per line, for example with jq -c '.[]'"
            )
        if is_rejects_text(first_block):
            file_format = "csv"
        if file_format == "jsonl" or (not file_format and first_characters[0] == "{"):
            self.has_header = False
            return read_json_chunks(chain([first_block], blocks), mark_character)
        layout = find_layout(terminate_line(first_block), names, options)
        self.delimiter, self.decimal_mark = layout.delimiter, options.decimal_mark
        first_rows = first_block.split("\n", layout.line_count)[-1]
        return read_csv_chunks(chain([first_rows], blocks), layout)


def _prefetch_chunks(
    chunks: Iterator[TableChunk], pool: ThreadPoolExecutor
) -> Iterator[TableChunk]:
    """Parse each chunk while the caller converts the previous one."""
    future = pool.submit(next, chunks, None)
    while (chunk := future.result()) is not None:
        future = pool.submit(next, chunks, None)
        yield chunk


@contextmanager
def open_table(
    path: Path | None, names: Sequence[str], options: ReadOptions
) -> Iterator[FileTable]:
    """Open `path`, or standard input if it is None. A CSV header is found by the column `names`."""
    with (
        open(path or sys.stdin.fileno(), "rb", closefd=path is not None) as file,
        ThreadPoolExecutor(1) as pool,
    ):
        try:
            table = FileTable(file, names, options)
            if file.seekable():  # A read from a pipe could block the pool's shutdown.
                table.chunks = _prefetch_chunks(table.chunks, pool)
            yield table
        except (EOFError, gzip.BadGzipFile, zlib.error) as error:
            raise InvalidInputError(f"the gzip file is damaged or incomplete: {error}") from None
