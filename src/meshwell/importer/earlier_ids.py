"""Refuses rows that an earlier run has sent under ids that this run does not send."""

import time
from collections.abc import Iterator, Mapping
from contextlib import suppress
from uuid import UUID

import msgspec

from meshwell.client import Body, Client, ReportCheck
from meshwell.client.calls import DEFAULT_RETRY_TIMEOUT_S
from meshwell.features import (
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    DecimalMark,
    InvalidInputError,
    format_value,
)
from meshwell.importer.chunk import ValidRows
from meshwell.importer.parquet_table import BINARY_16_METADATA
from meshwell.importer.reader import FileReader

LOOKUP_ROW_COUNT = 128  # Of more rows, `check_reports` looks up only a sample.
# The fingerprint of another row under a reused id is equal by chance once in 255.
MAX_ROWS_PER_ID, MAX_CHANCE_COUNT = 32, 4


def check_earlier_ids(client: Client, reader: FileReader, rows: ValidRows) -> None:
    """Releases up to 0.4.0 sent 16-byte text ids as UUIDs."""
    index = reader.column_indexes[ID_COLUMN]
    if rows.file_cells.field(index).metadata != BINARY_16_METADATA:
        return
    cells = [cell.encode().ljust(16, b"\0") for cell in rows.file_cells[index].to_pylist()]
    ids = {i: str(UUID(bytes=data)) for i, data in enumerate(cells) if len(data) == 16}
    for location, check in _look_up_ids(client, reader, rows, ids):
        if check.known_row_count:
            raise InvalidInputError(
                f"an earlier release ingested some of {location} with their ids as UUIDs, so they "
                "would count twice; remove the rows that were ingested before the upgrade"
            )


def check_ignored_ids(client: Client, reader: FileReader, rows: ValidRows) -> None:
    """Under `--column transaction_id=`, look up each unread column that could hold ids."""
    if reader.options.column_mapping.get(ID_COLUMN) != "":
        return
    for index, cells in enumerate(rows.file_cells.columns):
        if index in reader.column_indexes.values() or MAX_ROWS_PER_ID * len(cells.unique()) < len(
            cells
        ):
            continue
        ids = {}
        for row_index, cell in enumerate(cells.to_pylist()):
            with suppress(ValueError):
                if reader.rules[ID_COLUMN].parse_value(cell, DecimalMark.UNKNOWN) is not None:
                    ids[row_index] = cell
        checks = [check for _, check in _look_up_ids(client, reader, rows, ids)]
        known_count = sum(check.known_row_count for check in checks)
        equal_count = known_count - sum(len(check.changed_rows) for check in checks)
        if equal_count > min(known_count / 2, MAX_CHANCE_COUNT + known_count / MAX_ROWS_PER_ID):
            raise InvalidInputError(
                f"{equal_count} rows were ingested with their ids from column "
                f"{format_value(rows.file_cells.schema.names[index])}, so they would count twice; "
                "read those ids and pass --rejects FILE, or pass --allow-overlap if they are "
                "different transactions"
            )


def _look_up_ids(
    client: Client, reader: FileReader, rows: ValidRows, ids: Mapping[int, str]
) -> Iterator[tuple[str, ReportCheck]]:
    """Yield the location and the result of each part of `ids`, whose keys are row indexes."""
    row_indexes, names = sorted(ids), rows.columns.keys() & reader.spec.column_names
    for start in range(0, len(row_indexes), LOOKUP_ROW_COUNT):
        part = row_indexes[start : start + LOOKUP_ROW_COUNT]
        columns = {
            name: list(map(column.get_value, part))
            for name, column in rows.columns.items()
            if name in names
        }
        columns[ID_COLUMN] = [ids[index] for index in part]
        columns[REPORT_TIME_COLUMN] = [time.time()] * len(part)
        check = client.check_reports(Body(msgspec.json.encode(columns)), DEFAULT_RETRY_TIMEOUT_S)
        first, last = rows.line_numbers[[part[0], part[-1]]]
        yield f"{reader.table.location_unit}s {first} to {last}", check
