"""`meshwell data sample`."""

import time
from pathlib import Path

import click

from meshwell.cli.options import DIRECTORY_PATH, FiniteRange
from meshwell.config.member import DAY_S
from meshwell.features import ID_COLUMN
from meshwell_testbed.sample_files import generate_sample_files, write_sample_files

DEFAULT_END_S = 1_767_225_600  # 2026-01-01T00:00Z, so that a seed always gives the same files


@click.command("sample")
@click.argument("directory", type=DIRECTORY_PATH, default="sample")
@click.option(
    "--rows", "row_count", type=click.IntRange(1, 5_000_000), default=20_000, help="Transactions."
)
@click.option(
    "--days",
    "day_count",
    type=FiniteRange(0, 3_650, min_open=True),
    help="The period that they cover.  [default: 30; with --start-now, 1]",
)
@click.option(
    "--start-now",
    is_flag=True,
    help="Start the period now, so that a test cluster shares the rows.  [default: end with 2025]",
)
@click.option("--seed", type=click.IntRange(0), default=0, help="Selects the rows.")
def command(
    directory: Path, row_count: int, day_count: float | None, start_now: bool, seed: int
) -> None:
    """Write synthetic transactions.csv, fraud_reports.csv and labelled.csv to DIRECTORY.

    The last one is the first with a label column. Do not ingest them into a real alliance.
    """
    # A learner fences rows that are over a day ahead.
    duration_s = (day_count or (1 if start_now else 30)) * DAY_S
    start_s = int(time.time() if start_now else DEFAULT_END_S - duration_s)
    files = generate_sample_files(row_count, start_s, duration_s, seed)
    write_sample_files(directory, files)
    for name, columns in files.items():
        click.echo(f"Wrote {len(columns[ID_COLUMN])} rows to {directory / name}.")
