"""`meshwell bench`: the main job on real processes."""

import contextlib
import functools
import signal
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import click
import msgspec

from meshwell.cli.options import (
    DIRECTORY_PATH,
    INPUT_PATH,
    FiniteRange,
    create_report_option,
    json_option,
)
from meshwell_testbed import bench
from meshwell_testbed.bench.injector import list_supported_scenarios
from meshwell_testbed.bench.verdict import describe_verdict
from meshwell_testbed.cluster import Placement
from meshwell_testbed.commands.job_options import create_job_options, resolve_job_options
from meshwell_testbed.report import Report, create_accuracy_plots, write_report
from meshwell_testbed.workload import WORKLOAD_NAMES

MAX_PRINTED_VIOLATIONS = 20
DEFAULTS = bench.BenchSettings()

report_progress = functools.partial(click.echo, err=True)
directory_argument = click.argument("directory", type=DIRECTORY_PATH)
report_option = create_report_option("meshwell-bench.html")


def add_settings_options(function: Callable[..., None]) -> Callable[..., None]:
    """Add the options that `BenchSettings` and the commands on several hosts have in common."""
    options = [
        create_job_options(WORKLOAD_NAMES, DEFAULTS.member_count),
        click.option(
            "--epsilon", type=float, default=DEFAULTS.epsilon, help="Each member's privacy cap."
        ),
        click.option(
            "--noise-multiplier", type=float, help="Replaces the value calibrated to the cap."
        ),
    ]
    return functools.reduce(lambda result, option: option(result), reversed(options), function)


@click.group(invoke_without_command=True)
@add_settings_options
@click.option(
    "--faults",
    type=click.Choice(list_supported_scenarios()),
    help="Inject these faults, and also check the learners' releases and the ids that they share.",
)
@click.option(
    "--directory",
    type=DIRECTORY_PATH,
    help="Keep the data, logs and record here.  [default: a temporary directory]",
)
@json_option
@report_option
@click.pass_context
def command(
    context: click.Context,
    /,
    directory: Path | None,
    is_json: bool,
    report_path: Path,
    faults: str | None,
    **settings: Any,
) -> None:
    """Run the standard workload on real learner processes, and report accuracy and cost.

    The defaults need about 32 cores and 13 minutes. The exit status is 1 if the run violated a
    promise. The subcommands split a run into its steps, for several hosts.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if context.invoked_subcommand is not None:
        for name in context.params:
            if context.get_parameter_source(name) == click.core.ParameterSource.COMMANDLINE:
                raise click.UsageError(f"options must follow `{context.invoked_subcommand}`")
        return
    with contextlib.ExitStack() as resources:
        directory = directory or Path(
            resources.enter_context(tempfile.TemporaryDirectory(prefix="meshwell-bench-"))
        )
        bench.run_locally(directory, _create_settings(settings, faults), report_progress)
        _print_result(directory, is_json, report_path)


@command.command("prepare")
@directory_argument
@add_settings_options
@click.option("--hosts", required=True, help="Comma-separated names under which peers reach them.")
@click.option(
    "--first-port", type=click.IntRange(1_024, 55_000), default=7_400, help="Uses 2 per member."
)
@click.option("--listen-host", default="0.0.0.0", help="The local address of the peer ports.")
@click.option(
    "--data-directory", type=DIRECTORY_PATH, help="Holds the learners' data on each host."
)
@click.option(
    "--start-delay",
    "delay_s",
    type=FiniteRange(0),
    default=120.0,
    help="Seconds from now until round 0.",
)
def prepare_run(
    directory: Path,
    hosts: str,
    first_port: int,
    listen_host: str,
    data_directory: Path | None,
    delay_s: float,
    **options: Any,
) -> None:
    """Create a run for several hosts. Copy DIRECTORY to the same path on each of them."""
    settings = _create_settings(options, faults="none")
    data_path = str(data_directory.absolute()) if data_directory else None
    placement = Placement(tuple(hosts.split(",")), first_port, listen_host, data_path)
    cluster_settings = bench.create_cluster_settings(settings, placement, delay_s)
    with bench.prepare_run(directory, settings, cluster_settings) as cluster:
        click.echo(f"round 0 starts at Unix time {cluster.genesis_time_s:.1f}")


@command.command("host")
@directory_argument
@click.option("--host-index", type=int, required=True, help="This host's position in --hosts.")
@click.option(
    "--summary",
    "summary_path",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    help="Afterwards, check this host's record and write a summary for `bench check` here.",
)
def run_host(directory: Path, host_index: int, summary_path: Path | None) -> None:
    """Run this host's learners, load and recorder. After a crash, run it again to continue."""
    if summary_path is not None:
        summary_path.parent.mkdir(parents=True, exist_ok=True)
    slots = bench.run_host(directory, host_index, report_progress)
    if summary_path is not None:
        summary = bench.summarize_record(directory / bench.RECORD_DIRECTORY_NAME, slots)
        bench.save_summary(summary, summary_path)
        report_progress(f"summary: {summary_path}")


@command.command("check")
@directory_argument
@click.argument("summary_paths", metavar="[SUMMARY]...", nargs=-1, type=INPUT_PATH)
@json_option
@report_option
def check_record(
    directory: Path, summary_paths: Sequence[Path], is_json: bool, report_path: Path
) -> None:
    """Evaluate the hosts' summaries or, without any, their records copied to DIRECTORY/record."""
    _print_result(directory, is_json, report_path, summary_paths)


def _create_settings(options: dict[str, Any], faults: str | None) -> bench.BenchSettings:
    return bench.BenchSettings(
        **resolve_job_options(options, DEFAULTS.member_count),
        faults=faults or "none",
        is_recording_learners=faults is not None,
    )


def _print_result(
    directory: Path, is_json: bool, report_path: Path, summary_paths: Sequence[Path] = ()
) -> None:
    report_progress("checking the record, training the baselines and evaluating the snapshots")
    record_directory = directory / bench.RECORD_DIRECTORY_NAME
    summaries = list(map(bench.load_summary, summary_paths))
    result = bench.evaluate_summaries(
        bench.load_run(record_directory), summaries or [bench.summarize_record(record_directory)]
    )
    if is_json:
        click.echo(msgspec.json.encode(result.figures))
    else:
        for name, value in result.figures.items():
            if value is not None:
                click.echo(f"{name:26} {round(value, 4) if isinstance(value, float) else value}")
    plots = create_accuracy_plots(result.evaluations) if result.evaluations else []
    notes = [describe_verdict(result.figures, result.violations)]
    notes += map(str, result.violations[:MAX_PRINTED_VIOLATIONS])
    figures = {name: value for name, value in result.figures.items() if value is not None}
    write_report(report_path, Report("meshwell bench", figures, plots, notes))
    report_progress(f"report: {report_path}")
    for violation in result.violations[:MAX_PRINTED_VIOLATIONS]:
        click.echo(violation, err=True)
    if result.violations:
        raise click.ClickException(f"the record contains {len(result.violations)} violations")
