"""CSV request bodies. The header and the request decide how a row is read, never another row."""

import codecs
import functools
import re
from array import array
from collections.abc import Generator
from typing import NamedTuple

from meshwell.features.batch import EarlierIdHash, PackedBatch
from meshwell.features.csv_layout import (
    DELIMITERS,
    MAX_TITLE_LINE_COUNT,
    check_title_rows,
    count_numeric_cells,
    describe_joined_rows,
    is_summary_row,
)
from meshwell.features.errors import AbsentColumnsError, InputTooLargeError, InvalidInputError
from meshwell.features.limits import MAX_COLUMN_COUNT, MAX_ROW_COUNT, check_name_lengths
from meshwell.features.rules import NATIVE_DECIMAL_MARKS
from meshwell.features.schema import STEP_BYTES, RowSchema, convert_value
from meshwell.features.spelling import DecimalMark, normalize_column_name
from meshwell.native import _encoder

MAX_SKIPPED_ROW_COUNT = 3 * MAX_ROW_COUNT

# A line under any of the delimiters. A short quoted cell can continue it.
_LINE_PATTERN = re.compile(
    rb'(?:(?<![^,;\t|\r\n])"[^"]{0,256}"|[^\r\n"]{1,64}|"){0,%d}+(?:\r\n?|\n|)'
    % (2 * MAX_COLUMN_COUNT)
)


class _Header(NamedTuple):
    """`positions` has the index in `cells` of each column of the schema that is present."""

    delimiter: str
    cells: list[str]
    positions: dict[str, int]
    number_count: int = 0  # among `cells`
    has_joined_rows: bool = False  # by stray quotation marks
    native_positions: bytes = b""  # uint16 for each column of the schema


def _decode_cells(cells: list[bytes]) -> list[str]:
    """Return the stripped cells up to the last one that is not empty."""
    texts = [cell.decode(errors="replace").strip("\ufeff\x1a").strip() for cell in cells]
    while texts and not texts[-1]:
        texts.pop()
    return texts


def _split_line(line: bytes, delimiter: str) -> list[str]:
    try:
        return _decode_cells(_encoder.read_csv_record(line, 0, delimiter)[0])
    except ValueError:  # A title, or a record with another delimiter.
        return []


@functools.lru_cache(maxsize=8)
def _parse_header(line: bytes, names: tuple[str, ...]) -> _Header:
    """Split `line` by the delimiter that reveals the most `names`, in any case and spacing."""
    keys = {name: normalize_column_name(name) for name in names}
    headers, get_key = [], functools.cache(normalize_column_name)
    for delimiter in DELIMITERS:
        cells = _split_line(line, delimiter)
        check_name_lengths(cells)
        indexes = {get_key(cell): index for index, cell in enumerate(cells)}
        positions = {name: indexes[key] for name, key in keys.items() if key in indexes}
        headers.append(_Header(delimiter, cells, positions))
    header = max(headers, key=lambda header: len(header.positions))
    cell_keys = list(map(get_key, header.cells))
    for name in header.positions:
        if cell_keys.count(keys[name]) > 1:
            raise InvalidInputError(f"column {name!r} appears twice")
    lines = header.delimiter.join(header.cells).splitlines()
    number_counts = [count_numeric_cells(line.split(header.delimiter)) for line in lines[1:]]
    cell_indexes = [header.positions.get(name, MAX_COLUMN_COUNT) for name in names]
    return header._replace(
        number_count=count_numeric_cells(header.cells),
        has_joined_rows=max(number_counts, default=0) > 1,
        native_positions=array("H", cell_indexes).tobytes(),
    )


def _find_header(schema: RowSchema, body: bytes) -> Generator[None, None, tuple[_Header, int]]:
    """Return the first line that has every required column, and its offset."""
    required_names = schema.required_names
    title_lines: list[bytes] = []
    most_positions: dict[str, int] = {}
    for match in _LINE_PATTERN.finditer(body):
        header = _parse_header(match[0], schema.column_names)
        if header.positions and required_names <= header.positions.keys():
            check_title_rows([_split_line(x, header.delimiter) for x in title_lines], header.cells)
            read_indexes = set(header.positions.values())
            schema.check_retraction_keys(
                x for i, x in enumerate(header.cells) if i not in read_indexes
            )
            if header.has_joined_rows:
                raise ValueError(match.start())
            return header, match.start()
        most_positions = max(most_positions, header.positions, key=len)
        title_lines.append(match[0])
        if len(title_lines) > MAX_TITLE_LINE_COUNT:
            break
        yield
    if most_positions:
        schema.require_columns(most_positions)
    raise AbsentColumnsError(
        f"the CSV body has no header with the columns {', '.join(sorted(required_names))}, "
        "separated by commas, semicolons, tabs or bars"
    )


def _find_line_number(body: bytes, offset: int) -> int:
    return max(body.count(b"\n", 0, offset), body.count(b"\r", 0, offset)) + 1


class _RecordChecker:
    """Judges the records that the native scan finds irregular, starting with the first."""

    def __init__(
        self, schema: RowSchema, body: bytes, header: _Header, header_width: int, is_padded: bool
    ) -> None:
        self._schema, self._body, self._header = schema, body, header
        self._header_width = header_width  # Includes trailing columns without a name.
        self._is_padded, self._skipped_row_count = is_padded, 0
        self.row_width = 0  # That of the first data row.
        self._first_id: str | None = None

    def is_data_record(self, row_index: int, offset: int, record: list[bytes]) -> bool:
        """Return False for a blank row, a repeated header or totals. Refuse a malformed row."""
        cells, header = _decode_cells(record), self._header
        # Scores are matched to rows by their order, so no record with every cell may lack one.
        is_scored = self._schema.kind is None and len(record) >= len(header.cells)
        first_id = self._first_id if len(record) < len(header.cells) else None
        if cells == header.cells or (
            not is_scored and (not cells or is_summary_row(cells, header.cells, first_id))
        ):
            self._skipped_row_count += 1
            if self._skipped_row_count > MAX_SKIPPED_ROW_COUNT:
                raise InputTooLargeError(f"more than {MAX_SKIPPED_ROW_COUNT} lines without data")
            return False
        if self._first_id is None and cells:
            self._first_id = cells[0]
        # Trailing delimiters count only if every row has them. In one row alone they can be the
        # last, empty cell after an unquoted delimiter has shifted the others.
        fits_header = len(record) >= len(header.cells) and len(cells) <= self._header_width
        lines = re.split(
            "[\r\n]", header.delimiter.join(x.decode(errors="replace") for x in record)
        )
        defect = describe_joined_rows(lines, header.delimiter, len(header.cells))
        if not fits_header or self.row_width not in (0, len(record)):
            expected_width = self.row_width if fits_header else len(header.cells)
            defect = f"{len(record)} cells, expected {expected_width}"
            defect += "; check the quotation marks" if len(lines) > 1 else ""
        elif len(record) > self._header_width and not self._is_padded:
            defect = (
                f"{len(record)} cells, expected {self._header_width}; quote the cells that contain "
                "a delimiter, or if every row ends with one, state Content-Type: text/csv; "
                "trailing=delimiters"
            )
        if defect is None:
            self.row_width = len(record)
            return True
        line_number = _find_line_number(self._body, offset)
        raise InvalidInputError(f"row {row_index + 1} (line {line_number}): {defect}")


def _convert_to_utf8(body: bytes, charset: str) -> Generator[None, None, bytes]:
    if charset == "utf-8" or body.startswith(codecs.BOM_UTF8):
        return body.removeprefix(codecs.BOM_UTF8)
    blocks = (body[start : start + STEP_BYTES] for start in range(0, len(body), STEP_BYTES))
    converted_blocks = []
    for text in codecs.iterdecode(blocks, charset):
        converted_blocks.append(text.encode())
        yield
    return b"".join(converted_blocks)


def encode_csv_body(
    schema: RowSchema, body: bytes, charset: str, decimal_mark: DecimalMark | None, is_padded: bool
) -> Generator[None, None, PackedBatch]:
    """Encode `body` in steps. `is_padded` states that rows end with extra delimiters."""
    try:
        body = yield from _convert_to_utf8(body, charset)
        return (yield from _encode_records(schema, body, decimal_mark, is_padded))
    except UnicodeError:
        raise InvalidInputError(
            f"the body is not {charset} text; send UTF-8, or state the charset in Content-Type"
        ) from None
    except ValueError as error:
        raise InvalidInputError(
            f"line {_find_line_number(body, int(error.args[0]))}: malformed CSV; "
            "check the quotation marks"
        ) from None


def _encode_records(
    schema: RowSchema, body: bytes, declared_mark: DecimalMark | None, is_padded: bool
) -> Generator[None, None, PackedBatch]:
    header, offset = yield from _find_header(schema, body)
    header_record, offset = _encoder.read_csv_record(body, offset, header.delimiter)
    if header.number_count and b"\n" not in body and b"\r" not in body:
        raise InvalidInputError(
            "the CSV body has values in its header, and no line break; with curl, pass "
            "--data-binary instead of --data"
        )
    checker = _RecordChecker(schema, body, header, len(header_record), is_padded)
    checker.is_data_record(0, offset, _encoder.read_csv_record(body, offset, header.delimiter)[0])
    decimal_mark = declared_mark or (
        DecimalMark.UNKNOWN if header.delimiter == ";" else DecimalMark.ASSUMED_POINT
    )
    earlier_id_hashes: dict[int, EarlierIdHash] = {}

    def convert_deferred(row_index: int, column_index: int, cell: bytes) -> int:
        rule = schema.rules[column_index]
        return convert_value(
            rule, row_index, cell.decode(), decimal_mark, earlier_id_hashes, schema.invalid_rows
        )

    codes, row_count = schema.allocate_codes(body), 0
    while True:
        offset, row_count = _encoder.scan_csv(
            schema.native_columns,
            codes,
            convert_deferred,
            STEP_BYTES,
            body,
            header.delimiter,
            NATIVE_DECIMAL_MARKS[decimal_mark],
            header.native_positions,
            len(header_record),
            checker.row_width,
            header.number_count,
            checker.is_data_record,
            offset,
            row_count,
        )
        if offset == len(body):
            return (yield from schema.pack_codes(codes, row_count, earlier_id_hashes))
        codes = schema.extend_codes(codes, row_count)
        yield
