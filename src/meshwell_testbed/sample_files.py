"""Synthetic exports of one member, for `meshwell data sample`."""

import csv
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array
from meshwell.config.member import DAY_S
from meshwell.errors import MeshwellError
from meshwell.features import (
    BENCHMARK_FEATURES,
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    RETRACTION_COLUMN,
)
from meshwell.paths import is_present
from meshwell_testbed.workload import Columns, StandardWorkload

ID_PREFIX = "sample-"
FRAUD_RATE = 0.02  # Higher than in practice, so that a small file has enough frauds to learn from.
MEDIAN_REPORT_DELAY_S = 2 * DAY_S
MISTAKEN_REPORT_RATE = 0.001  # Of legitimate transactions. Each such report is retracted.
SCORE_LOGIT_ERROR = 2.0


def generate_sample_files(
    row_count: int, start_s: int, duration_s: float, seed: int
) -> dict[str, Columns]:
    """Return the columns of each file by its name. Reports after the period are left out."""
    rng = np.random.default_rng(seed)
    rows = StandardWorkload(3, seed, fraud_rate=FRAUD_RATE).generate_batch(0, 0.0, row_count, rng)
    times = _draw_event_times(row_count, start_s, duration_s, rng)
    odds = rows["true_probability"] / (1 - rows["true_probability"])
    odds *= rng.lognormal(0, SCORE_LOGIT_ERROR, row_count)
    transactions: Columns = {
        ID_COLUMN: np.array([f"{ID_PREFIX}{seed}-{start_s:x}-t{i}" for i in range(row_count)]),
        EVENT_TIME_COLUMN: _format_times(times),
        "card_token": np.array([f"tok_{card_id:06x}" for card_id in rows["card_id"].tolist()]),
        **{name: rows[name] for name in BENCHMARK_FEATURES.column_names},
        "hour": (times % DAY_S // 3_600).astype(int),
        "present_score": np.round(odds / (1 + odds), 5),
    }
    labels = rows[BENCHMARK_FEATURES.label_column]
    return {
        "transactions.csv": transactions,
        "fraud_reports.csv": _draw_reports(transactions, times, labels, start_s + duration_s, rng),
        "labelled.csv": {**transactions, BENCHMARK_FEATURES.label_column: labels},
    }


def _draw_event_times(
    row_count: int, start_s: int, duration_s: float, rng: np.random.Generator
) -> Float64Array:
    """Return sorted times with a daily cycle that has its minimum at 04:00 UTC."""
    candidates = start_s + duration_s * rng.random(4 * row_count)
    weights = 1.1 - np.cos(2 * np.pi * (candidates / DAY_S - 4 / 24))
    return np.sort(rng.choice(candidates, row_count, replace=False, p=weights / weights.sum()))


def _draw_reports(
    transactions: Columns,
    times: Float64Array,
    labels: NDArray[Any],
    end_s: float,
    rng: np.random.Generator,
) -> Columns:
    report_times, retraction_times = times + np.cumsum(
        MEDIAN_REPORT_DELAY_S * rng.lognormal(0, 1, (2, len(times))), axis=0
    )
    is_mistaken = (labels == 0) & (rng.random(len(times)) < MISTAKEN_REPORT_RATE)
    reported = np.flatnonzero(((labels == 1) | is_mistaken) & (report_times < end_s))
    retracted = np.flatnonzero(is_mistaken & (retraction_times < end_s))
    row_times = np.concatenate([report_times[reported], retraction_times[retracted]])
    order = np.argsort(row_times)
    row_indexes = np.concatenate([reported, retracted])[order]
    return {
        ID_COLUMN: transactions[ID_COLUMN][row_indexes],
        REPORT_TIME_COLUMN: _format_times(row_times[order]),
        RETRACTION_COLUMN: np.where(order >= len(reported), "true", "false"),
    }


def _format_times(times: Float64Array) -> NDArray[np.str_]:
    return np.datetime_as_string(times.astype(np.int64).astype("datetime64[s]"), timezone="UTC")


def write_sample_files(directory: Path, files: dict[str, Columns]) -> None:
    """Write `files` as CSV. An existing file is replaced only if it is a sample too."""
    directory.mkdir(parents=True, exist_ok=True)
    for path in (directory / name for name in files):
        if is_present(path) and not _is_sample_file(path):
            raise MeshwellError(f"{path} exists and is not a sample; choose another directory")
    for name, columns in files.items():
        with (directory / name).open("w", newline="") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(columns)
            writer.writerows(zip(*(values.tolist() for values in columns.values()), strict=True))


def _is_sample_file(path: Path) -> bool:
    with path.open("rb") as file:
        header, first_row = file.readline(1_000), file.readline(1_000)
    return header.startswith(ID_COLUMN.encode()) and (
        not first_row or first_row.startswith(ID_PREFIX.encode())
    )
