"""How `meshwell ingest` recognizes a file without ids, and the rows of it that were sent.

The learner stores a cursor with each batch, so no state is kept beside the file. The producer id
comes from the first valid row, so that it survives renaming, appending and different options.
"""

import hashlib
import re
from collections.abc import Iterable, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec
import pyarrow as pa

from meshwell.errors import MeshwellError
from meshwell.features import EncodedBatch, concatenate_batches
from meshwell.features.spelling import MISSING_WORDS, normalize_text
from meshwell.importer.row_digests import SPAN_ROW_COUNT, WINDOW_ROW_COUNT

# Covers the cursor and the producer id under which it is stored.
CURSOR_VERSION = 2
READABLE_VERSIONS = (2, 1)
DIGEST_LENGTH = 32
# A spreadsheet that saves a file again keeps at least this many digits of a number.
SIGNIFICANT_DIGIT_COUNT = 5
INTEGER_DIGIT_COUNT = 11

DATE_PATTERN = re.compile(
    r"\d{1,4}([-/.])\w{1,3}\1\d{1,4}([ t].*)?$|\d{1,2}:\d\d"
    r"|(\w+, )?(\d{1,2} [a-z]{3,9}|[a-z]{3,9} \d{1,2}),? \d{4}\b"
)
_NUMBER_PATTERN = re.compile(r"\W*([0-9][0-9.,' ]*)(e[-+][0-9]+)?\W*")
_BOOLEAN_DIGITS = {"true": "1", "yes": "1", "false": "", "no": ""}
_MAX_CELL_LENGTH = 4_096


class ResumeError(MeshwellError):
    """The file does not continue what its producer has already sent."""


class FileCursor(NamedTuple):
    """The first `row_count` valid rows of a file.

    `record_digest` covers them as written, whatever the options. `encoding_digest` covers their
    indexes and labels, whatever the formatting. Either identifies the rows.
    """

    version: int
    row_count: int
    record_digest: str
    encoding_digest: str

    def format_text(self) -> str:
        return msgspec.json.encode(self).decode()


def parse_cursor(text: str | None, producer_id: str) -> FileCursor:
    with suppress(msgspec.DecodeError):
        items = msgspec.json.decode(text or "", type=list[int | str])
        # Version 1 has one more item after the version: the row count with the invalid rows.
        cursor = msgspec.convert(items[:1] + items[-3:], FileCursor)
        if cursor.version in READABLE_VERSIONS:
            return cursor
    raise ResumeError(f"producer {producer_id!r} is used by another program; choose another id")


class _EncodingHash:
    def __init__(self) -> None:
        self._index_hash, self._label_hash = hashlib.sha256(), hashlib.sha256()

    def add_rows(self, batch: EncodedBatch) -> None:
        self._index_hash.update(batch.indexes.astype("<u2", copy=False).tobytes())
        self._label_hash.update(batch.labels.tobytes())

    def compute_digest(self) -> str:
        digests = self._index_hash.digest() + self._label_hash.digest()
        return hashlib.sha256(digests).hexdigest()[:DIGEST_LENGTH]


class CursorTracker:
    """Computes the cursor after each batch. It does not depend on the sizes of the batches.

    `last_rows` are those with which the next batch's first windows begin.
    """

    def __init__(self, empty_batch: EncodedBatch) -> None:
        self.row_count, self.last_rows = 0, empty_batch
        self._record_hash, self._encoding_hash = hashlib.sha256(), _EncodingHash()
        self._other_hashes: dict[str, _EncodingHash] = {}

    def add_rows(self, cells: pa.RecordBatch, batch: EncodedBatch) -> None:
        self.row_count += batch.row_count
        last_rows = slice(1 - SPAN_ROW_COUNT, None)
        self.last_rows = concatenate_batches([self.last_rows, batch]).select_rows(last_rows)
        records = zip(*(column.to_pylist() for column in cells.columns), strict=True)
        self._record_hash.update(msgspec.json.Encoder().encode_lines(records))
        self._encoding_hash.add_rows(batch)

    def add_other_encodings(self, batches: Mapping[str, EncodedBatch]) -> None:
        """Let `verify_cursor` accept these encodings too, if all rows are added under one name."""
        for name, batch in batches.items():
            self._other_hashes.setdefault(name, _EncodingHash()).add_rows(batch)

    def get_cursor(self) -> FileCursor:
        return FileCursor(
            CURSOR_VERSION,
            self.row_count,
            self._record_hash.hexdigest()[:DIGEST_LENGTH],
            self._encoding_hash.compute_digest(),
        )

    def verify_cursor(self, stored: FileCursor, producer_id: str) -> None:
        """Raise ResumeError unless the rows so far are those that `stored` describes."""
        current = self.get_cursor()
        encoding_digests = [
            x.compute_digest() for x in (self._encoding_hash, *self._other_hashes.values())
        ]
        # A version 1 producer id ignores dates and long ids, so a recurring payment can match it.
        is_encoding_conclusive = stored.version > 1 or stored.row_count >= WINDOW_ROW_COUNT
        if current.record_digest == stored.record_digest or (
            stored.encoding_digest in encoding_digests and is_encoding_conclusive
        ):
            return
        difference = (
            f"this one has only {current.row_count}"
            if current.row_count < stored.row_count
            else "they have changed, or these options accept rows that are in its rejects file"
        )
        raise ResumeError(
            f"an earlier run ingested {stored.row_count} rows, without ids, from a file that "
            f"starts like this one, but {difference}. Nothing was sent. Put only rows that were "
            "never ingested in a file of their own; if all of these are new, pass a --producer-id "
            f"other than {producer_id!r}"
        )


def derive_producer_id(first_row: Iterable[str], version: int) -> str:
    """Return an id that ignores column order and how numbers, dates and letters are written."""
    texts = (normalize_text(cell[:_MAX_CELL_LENGTH]) for cell in first_row)
    tokens = sorted(filter(None, (_reduce_cell(text, version) for text in texts)))
    return f"file-{hashlib.sha256(msgspec.json.encode(tokens)).hexdigest()[:DIGEST_LENGTH]}"


def normalize_row(row: Iterable[str]) -> list[str]:
    """Return the cells as a conversion to Parquet leaves them: instants in UTC, and nulls empty."""
    return list(map(_normalize_cell, row))


def _normalize_cell(cell: str) -> str:
    with suppress(ValueError, OverflowError):
        if (time := datetime.fromisoformat(cell)).tzinfo:
            return time.astimezone(UTC).isoformat()
    return "" if normalize_text(cell[:_MAX_CELL_LENGTH]) in MISSING_WORDS else cell


def _reduce_cell(text: str, version: int) -> str:
    if DATE_PATTERN.match(text):
        # Year to minute, in any order, without the century and leading zeros.
        parts = (part[-2:].lstrip("0") for part in re.findall(r"\d+|[a-z]{3,}", text)[:5])
        return "" if version == 1 else " ".join(sorted(parts)).strip()
    if match := _NUMBER_PATTERN.fullmatch(text):
        integer = re.sub(r"[.,]0{0,2} *$", "", match[1]).strip()
        if version > 1 and integer.isdigit():
            return integer.lstrip("0")
        digits = re.sub(r"\D", "", match[1]).strip("0")
        is_exact_integer = text.isdigit() and len(text) <= INTEGER_DIGIT_COUNT
        return digits if is_exact_integer or len(digits) <= SIGNIFICANT_DIGIT_COUNT else ""
    return _BOOLEAN_DIGITS.get(text, text)
