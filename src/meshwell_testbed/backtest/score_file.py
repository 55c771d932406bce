"""Writes each test row's scores as CSV that is safe to open in a spreadsheet."""

import csv
import os
from pathlib import Path
from typing import Any

import numpy as np

from meshwell.config.files import SECRET_MODE
from meshwell.features import EVENT_TIME_COLUMN, ID_COLUMN
from meshwell.importer.rejects import escape_cell
from meshwell_testbed.backtest.figures import list_scores
from meshwell_testbed.backtest.history import BacktestError
from meshwell_testbed.backtest.run import Predictions


def write_scores(path: Path, predictions: Predictions) -> None:
    """`row` counts the input's rows from 1. A new file is readable by its owner only."""
    history, rows = predictions.history, predictions.rows
    batch = history.transactions.select_rows(rows)
    file_rows = np.arange(history.transactions.row_count)
    file_rows = (file_rows if history.file_rows is None else history.file_rows)[rows]
    columns: dict[str, list[Any]] = {"row": (file_rows + 1).tolist()}
    if history.id_cells:
        columns[ID_COLUMN] = [escape_cell(history.id_cells[row]) for row in file_rows.tolist()]
    if history.has_times:
        times = (1_000 * batch.event_times).round().astype(np.int64).astype("datetime64[ms]")
        columns[EVENT_TIME_COLUMN] = np.datetime_as_string(times, timezone="UTC").tolist()
    columns["is_fraud"] = batch.labels.tolist()
    for name, scores in list_scores(predictions).items():
        columns[name.replace(" ", "_")] = scores.tolist()
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, SECRET_MODE)
        with open(descriptor, "w", encoding="utf-8-sig", newline="") as file:
            writer = csv.writer(file)
            writer.writerow(columns)
            writer.writerows(zip(*columns.values(), strict=True))
    except OSError as error:
        raise BacktestError(f"cannot write the scores to {path}: {error.strerror}") from error
