"""`meshwell backtest`."""

from pathlib import Path
from typing import Any

import click
import msgspec
from rich import box, table
from rich.console import Console
from rich.progress import Progress

from meshwell.cli.finite_range import FiniteRange
from meshwell.cli.options import FILE_PATH, json_option
from meshwell.cli.read_options import add_read_options, exclude_option, label_column_option
from meshwell.cli.report_option import create_report_option
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.features import load_feature_spec
from meshwell.importer import ReadOptions, read_file
from meshwell.importer.inference import infer_feature_spec
from meshwell.testbed import backtest
from meshwell.testbed.evaluation import ALERT_RATE
from meshwell.testbed.report import Report, Table, write_report


@click.command()
@click.argument(
    "path", metavar="FILE", type=click.Path(exists=True, dir_okay=False, path_type=Path)
)
@click.option(
    "--members",
    "member_count",
    type=click.IntRange(2, 1_000),
    default=10,
    help="Split the rows at random among this many members.",
)
@click.option(
    "--epsilon", type=FiniteRange(0.01, 100), default=DEFAULT_EPSILON_CAP, help="Each member's cap."
)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(100, 100_000),
    default=1_000,
    help="Spread the rows over this many rounds.",
)
@click.option(
    "--alert-rate",
    type=FiniteRange(0, 1, min_open=True),
    default=ALERT_RATE,
    help="Report recall when this fraction of the rows raises an alert.",
)
@label_column_option
@exclude_option
@click.option(
    "--features",
    "features_path",
    type=FILE_PATH,
    help="A feature specification.  [default: inferred, as by `meshwell data infer`]",
)
@click.option("--shuffle", "is_shuffled", is_flag=True, help="The file is not in time order.")
@click.option("--seed", type=click.IntRange(0), default=0, help="Seeds the split and the noise.")
@json_option
@create_report_option("meshwell-backtest.html")
@add_read_options
def command(
    path: Path,
    alert_rate: float,
    label_column: str | None,
    excluded_columns: tuple[str, ...],
    features_path: Path | None,
    is_json: bool,
    report_path: Path,
    read_options: ReadOptions,
    **options: Any,
) -> None:
    """Compare joining an alliance with training alone, on your own labelled FILE.

    FILE is CSV, JSON Lines or Parquet, with any columns, oldest row first. Its rows are split among
    simulated members that run the real learner, and its last fifth is scored before it is trained
    on. Nothing leaves this machine.
    """
    if not path.is_file():
        raise click.UsageError(f"{path} must be a regular file, because it is read twice")
    if report_path.exists() and report_path.samefile(path):
        raise click.UsageError(f"--report would overwrite {path}")
    if features_path is None:
        features = infer_feature_spec(path, label_column, read_options, excluded_columns)
    elif label_column or excluded_columns:
        raise click.UsageError("--features already determines the label and the columns")
    else:
        features = load_feature_spec(features_path)
    batch = read_file(path, features, read_options).batch
    settings = backtest.BacktestSettings(**options)
    console = Console(stderr=True)
    # Without auto_refresh there is no thread at the time that the simulator forks.
    with Progress(
        console=console, auto_refresh=False, transient=True, disable=not console.is_terminal
    ) as progress:
        task = progress.add_task("Simulating", total=settings.round_count)
        predictions = backtest.run_backtest(
            batch, features, settings, lambda: progress.update(task, advance=1, refresh=True)
        )
    figures = backtest.compute_figures(predictions, alert_rate)
    inputs = {
        "rows": batch.row_count,
        "test_rows": len(predictions.labels),
        "test_fraud_rows": int(predictions.labels.sum()),
        "members": settings.member_count,
        "rounds": settings.round_count,
        "epsilon": settings.epsilon,
        "label_column": features.label_column,
        "fields": ", ".join(features.field_names[1:]),
    }
    verdict = backtest.describe_verdict(figures)
    results = backtest.create_table(figures, alert_rate)
    if is_json:
        click.echo(msgspec.json.encode({**inputs, "models": figures, "verdict": verdict}))
    else:
        _print_results(inputs, results, verdict)
    plots = backtest.create_plots(predictions, alert_rate)
    write_report(
        report_path, Report(f"Backtest of {path.name}", inputs, plots, [verdict], [results])
    )
    click.echo(f"Report: {report_path}", err=True)


def _print_results(inputs: dict[str, Any], results: Table, verdict: str) -> None:
    console = Console(markup=False, highlight=False, emoji=False)
    console.print(
        f"{inputs['rows']:,} rows among {inputs['members']} members at epsilon "
        f"{inputs['epsilon']:g}. Tested on the last {inputs['test_rows']:,}, of which "
        f"{inputs['test_fraud_rows']:,} are fraud.\n"
        f"Label: {inputs['label_column']!r}. Fields: {inputs['fields']!r}."
    )
    grid = table.Table(*results.headings, box=box.SIMPLE, pad_edge=False, collapse_padding=True)
    for row in results.rows:
        grid.add_row(*map(str, row))
    console.print(grid)
    console.print(verdict)
