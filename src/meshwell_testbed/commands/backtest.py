"""`meshwell backtest`."""

from dataclasses import replace
from itertools import combinations, zip_longest
from pathlib import Path
from typing import Any

import click
import msgspec
from rich import box, table
from rich.console import Console

from meshwell.cli.options import (
    FILE_PATH,
    INPUT_PATH,
    FiniteRange,
    check_output_path,
    create_report_option,
    json_option,
    parse_duration,
)
from meshwell.cli.read_options import (
    add_read_options,
    exclude_option,
    label_column_option,
)
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.config.member import REPORT_SHARE_DELAYS_S
from meshwell.learning import ScheduleSettings
from meshwell.paths import is_present, is_regular_file
from meshwell_testbed.backtest import summary
from meshwell_testbed.backtest.clock import MAX_ROUND_COUNT, create_clock
from meshwell_testbed.backtest.completeness import list_warnings
from meshwell_testbed.backtest.figures import (
    compute_figures,
    describe_present_score,
    describe_verdict,
)
from meshwell_testbed.backtest.history import History, HistoryFiles, read_history
from meshwell_testbed.backtest.peers import merge_histories, read_peer
from meshwell_testbed.backtest.progress import ProgressPrinter
from meshwell_testbed.backtest.run import BacktestSettings, run_backtest
from meshwell_testbed.backtest.score_file import write_scores
from meshwell_testbed.evaluation import ALERT_RATE
from meshwell_testbed.report import Report, Table, write_report

DEFAULT_MEMBER_COUNT = 10


@click.command()
@click.argument("path", metavar="FILE", type=INPUT_PATH)
@click.argument("peer_paths", metavar="[PEER_FILE]...", type=INPUT_PATH, nargs=-1)
@click.option(
    "--fraud-reports",
    "reports_paths",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    multiple=True,
    help="The dispute file for FILE, which then has no label column. Ids and report times suffice. "
    "Repeat it for each PEER_FILE, in their order.",
)
@click.option(
    "--label-delay",
    "label_delay_s",
    metavar="DURATION",
    callback=parse_duration,
    help="When the frauds of a labelled FILE become known: 7d, 12h, or seconds.  "
    "[default: 7d, at most a tenth of the file's period]",
)
@click.option(
    "--members",
    "member_count",
    type=click.IntRange(2, 1_000),
    help="Without a PEER_FILE, split the cards at random among this many members.  "
    f"[default: {DEFAULT_MEMBER_COUNT}]",
)
@click.option(
    "--epsilon", type=FiniteRange(0.01, 100), default=DEFAULT_EPSILON_CAP, help="Each member's cap."
)
@click.option(
    "--report-feed",
    type=click.Choice(list(REPORT_SHARE_DELAYS_S)),
    default="nightly",
    help="How often fraud reports arrive. As in `meshwell init`, it sets their share delay.",
)
@click.option(
    "--drift-horizon",
    type=click.IntRange(0),
    default=ScheduleSettings().drift_horizon,
    help="The alliance's drift horizon in real rounds of 0.2 s, or 0 for none.",
)
@click.option(
    "--rounds",
    "min_round_count",
    type=click.IntRange(100, MAX_ROUND_COUNT),
    help="Simulate at least this many rounds.  [default: as many as the file's period needs]",
)
@click.option(
    "--alert-rate",
    type=FiniteRange(0, 1, min_open=True),
    default=ALERT_RATE,
    help="Report the threshold and recall at which this fraction of the rows raises an alert.",
)
@click.option(
    "--top-cards",
    "top_card_count",
    type=click.IntRange(1),
    default=100,
    help="Report precision among this many highest-scoring cards of each day.",
)
@label_column_option
@click.option("--card-column", metavar="NAME", help="[default: found by its name]")
@click.option(
    "--score-column",
    metavar="NAME",
    help="Your present score, higher for fraud.  [default: found by its name]",
)
@exclude_option
@click.option(
    "--features",
    "features_path",
    type=FILE_PATH,
    help="A feature specification.  [default: inferred, as by `meshwell data infer`]",
)
@click.option(
    "--shuffle", "is_shuffled", is_flag=True, help="Replay in random order, ignoring times."
)
@click.option("--seed", type=click.IntRange(0), default=0, help="Seeds the split and the noise.")
@click.option(
    "--scores",
    "scores_path",
    type=FILE_PATH,
    callback=check_output_path,
    help="Write every model's score for each row of the test period to this CSV file.",
)
@json_option
@create_report_option("meshwell-backtest.html")
@add_read_options
def command(
    peer_paths: tuple[Path, ...],
    reports_paths: tuple[Path, ...],
    member_count: int | None,
    report_feed: str,
    drift_horizon: int,
    min_round_count: int | None,
    epsilon: float,
    seed: int,
    alert_rate: float,
    top_card_count: int,
    scores_path: Path | None,
    is_json: bool,
    report_path: Path,
    **options: Any,
) -> None:
    """Compare joining an alliance with training alone, on your own past transactions.

    FILE is CSV, JSON Lines or Parquet, with any columns. It is replayed by time through simulated
    members that run the real learner, and its last fifth is scored before it is trained on.
    With a PEER_FILE, each file is one member, and has the columns of FILE. Nothing leaves this
    machine.
    """
    files = HistoryFiles(**options, reports_path=next(iter(reports_paths), None))
    if peer_paths and (member_count or files.is_shuffled):
        raise click.UsageError("with a PEER_FILE, --members and --shuffle do not apply")
    if reports_paths and len(reports_paths) != 1 + len(peer_paths):
        raise click.UsageError(
            f"--fraud-reports is given {len(reports_paths)} times, expected once for each of the "
            f"{1 + len(peer_paths)} files"
        )
    _check_options(files, [*peer_paths, *reports_paths], report_path, scores_path)
    member_count = 1 + len(peer_paths) if peer_paths else member_count or DEFAULT_MEMBER_COUNT
    settings = BacktestSettings(member_count, epsilon, seed, REPORT_SHARE_DELAYS_S[report_feed])
    report_progress = ProgressPrinter().report_progress
    report_progress("Reading", 0)
    history, peers = read_history(files, seed), list[History]()
    warnings = list_warnings(history, settings.report_delay_s)
    for path, reports_path in zip_longest(peer_paths, reports_paths[1:]):
        report_progress("Reading", (1 + len(peers)) / member_count)
        peers.append(read_peer(files, history, path, reports_path))
    history = merge_histories(history, peers) if peers else history
    report_progress("Reading", 1)
    clock = create_clock(history, drift_horizon or None, settings.report_delay_s)
    clock = replace(clock, round_count=max(clock.round_count, min_round_count or 0))
    predictions = run_backtest(history, settings, clock, report_progress)
    warnings += summary.describe_violations(predictions.violations)
    figures = compute_figures(predictions, alert_rate, top_card_count)
    inputs = {
        "rows": history.transactions.row_count,
        "test_rows": len(predictions.labels),
        "test_fraud_rows": int(predictions.labels.sum()),
        "members": member_count,
        "rounds": clock.round_count,
        "epsilon": epsilon,
        "label_delay_s": history.compute_median_delay_s(),
        "report_share_delay_s": settings.report_delay_s if history.reports else None,
        "horizon_s": clock.horizon_s if history.has_times else None,
        "label_column": None if files.reports_path else history.features.label_column,
        "fields": ", ".join(history.features.field_names[1:]),
    }
    verdict = " ".join(
        [describe_verdict(predictions), *describe_present_score(predictions), *warnings]
    )
    caveat = summary.PEER_CAVEAT if peers else summary.CAVEAT
    notes = [summary.describe_timing(history, clock, settings.report_delay_s), *history.notes]
    results = summary.create_table(figures, alert_rate, top_card_count)
    if is_json:
        findings = {"models": figures, "verdict": verdict, "warnings": warnings, "notes": notes}
        click.echo(msgspec.json.encode(inputs | findings))
    else:
        _print_results(inputs, notes, results, f"{verdict}\n\n{caveat}")
    if scores_path:
        write_scores(scores_path, predictions)
    plots = summary.create_plots(predictions, alert_rate)
    paragraphs = [verdict, caveat, " ".join(notes)]
    title = f"Backtest of {files.path.name}"
    write_report(
        report_path, Report(title, inputs, plots, paragraphs, [results], summary.DEFINITIONS)
    )
    click.echo(f"Report: {report_path}", err=True)
    if predictions.violations:
        raise click.ClickException(f"a simulated learner failed: {predictions.violations[0]}")


def _check_options(
    files: HistoryFiles, other_paths: list[Path], report_path: Path, scores_path: Path | None
) -> None:
    if not is_regular_file(files.path):
        raise click.UsageError(f"{files.path} must be a regular file, because it is read twice")
    paths = [*filter(None, (files.path, *other_paths, files.features_path))]
    for path, other_path in combinations(paths, 2):
        if _is_same_file(path, other_path):
            raise click.UsageError(f"{other_path} is given twice")
    for option, output_path in (("--report", report_path), ("--scores", scores_path)):
        if output_path is not None:
            for path in paths:
                if _is_same_file(path, output_path):
                    raise click.UsageError(f"{option} would overwrite {path}")
            paths.append(output_path)
    if files.features_path and (files.label_column or files.excluded_columns):
        raise click.UsageError("--features already determines the label and the columns")
    if sum([bool(files.reports_path), bool(files.label_delay_s), files.is_shuffled]) > 1:
        raise click.UsageError("give only one of --fraud-reports, --label-delay and --shuffle")


def _is_same_file(path: Path, other_path: Path) -> bool:
    if is_present(path) and is_present(other_path):
        return path.samefile(other_path)
    return path.resolve() == other_path.resolve()


def _print_results(inputs: dict[str, Any], notes: list[str], results: Table, verdict: str) -> None:
    console = Console(markup=False, highlight=False, emoji=False)
    label = repr(inputs["label_column"]) if inputs["label_column"] else "from the fraud reports"
    console.print(
        f"{inputs['rows']:,} rows among {inputs['members']} members at epsilon "
        f"{inputs['epsilon']:g}. Tested on the last {inputs['test_rows']:,}, of which "
        f"{inputs['test_fraud_rows']:,} are fraud. {' '.join(notes)}\n"
        f"Label: {label}. Fields: {inputs['fields']!r}."
    )
    grid = table.Table(*results.headings, box=box.SIMPLE, show_edge=False, padding=0)
    for row in results.rows:
        grid.add_row(*map(str, row))
    console.print("", grid, "", verdict, sep="\n")
