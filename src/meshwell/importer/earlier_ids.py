"""Refuses rows whose 16-byte text ids a release up to 0.4.0 has sent as UUIDs."""

import time
from uuid import UUID

import msgspec
import numpy as np

from meshwell.client import Body, Client
from meshwell.client.calls import DEFAULT_RETRY_TIMEOUT_S
from meshwell.features import ID_COLUMN, REPORT_TIME_COLUMN, InvalidInputError
from meshwell.importer.chunk import ValidRows
from meshwell.importer.parquet_table import BINARY_16_METADATA
from meshwell.importer.reader import FileReader

LOOKUP_ROW_COUNT = 128  # Of more rows, `check_reports` looks up only a sample.


def check_earlier_ids(client: Client, reader: FileReader, rows: ValidRows) -> None:
    index = reader.column_indexes[ID_COLUMN]
    if rows.file_cells.field(index).metadata != BINARY_16_METADATA:
        return
    ids = [cell.encode().ljust(16, b"\0") for cell in rows.file_cells[index].to_pylist()]
    is_text = np.array([len(data) == 16 for data in ids])
    row_indexes = np.flatnonzero(is_text & ~reader.find_featureless_rows(rows.columns))
    names = rows.columns.keys() & reader.spec.column_names
    for start in range(0, len(row_indexes), LOOKUP_ROW_COUNT):
        part = row_indexes[start : start + LOOKUP_ROW_COUNT]
        columns = {
            name: column.distinct_values[column.indexes[part]].tolist()
            for name, column in rows.columns.items()
            if name in names
        }
        columns[ID_COLUMN] = [UUID(bytes=ids[i]) for i in part]
        columns[REPORT_TIME_COLUMN] = [time.time()] * len(part)
        body = Body(msgspec.json.encode(columns))
        if client.check_reports(body, DEFAULT_RETRY_TIMEOUT_S).known_row_count:
            raise InvalidInputError(
                f"an earlier release ingested some of rows {rows.line_numbers[part[0]]} to "
                f"{rows.line_numbers[part[-1]]} with their ids as UUIDs, so they would count "
                "twice; remove the rows that were ingested before the upgrade"
            )
