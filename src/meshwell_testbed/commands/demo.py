"""`meshwell demo`."""

import signal
import tempfile
from pathlib import Path

import click
from rich.console import Console
from rich.live import Live

from meshwell.cli.options import create_report_option
from meshwell_testbed import demo
from meshwell_testbed.report import write_report

PRINT_INTERVAL_SAMPLES = 5


@click.command()
@click.option(
    "--members",
    "member_count",
    type=click.IntRange(4, 1_000),
    help="The number of learner processes.  [default: what fits this machine, up to 200]",
)
@click.option(
    "--duration", "duration_s", type=click.IntRange(10, 1_200), default=110, help="In seconds."
)
@click.option("--seed", type=click.IntRange(0), default=0, help="The workload's seed.")
@create_report_option("meshwell-demo.html")
def command(member_count: int | None, duration_s: int, seed: int, report_path: Path) -> None:
    """Watch an alliance of real learners train on synthetic card transactions.

    Takes about two minutes, with one crash and one partition on the way. It uses loopback ports
    and a temporary directory, and leaves only the report behind.
    """
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    round_count = round(duration_s / demo.ROUND_INTERVAL_S)
    settings = demo.DemoSettings(member_count or demo.choose_member_count(), round_count, seed)
    console = Console(markup=False, highlight=False)
    console.print(f"Training the baselines and starting {settings.member_count} learners...")
    with (
        tempfile.TemporaryDirectory(prefix="meshwell-demo-") as directory,
        Live(console=console, auto_refresh=False) as live,
    ):
        printed_event_count = 0

        def show_progress(progress: demo.DemoProgress) -> None:
            nonlocal printed_event_count
            if console.is_interactive:
                live.update(demo.render_progress(progress), refresh=True)
                return
            for event in progress.events[printed_event_count:]:
                click.echo(f"Round {event.round}: {event.description}")
            printed_event_count = len(progress.events)
            if len(progress.samples) % PRINT_INTERVAL_SAMPLES == 1:
                click.echo(demo.format_progress(progress))

        result = demo.run_demo(Path(directory), settings, show_progress)
    for paragraph in demo.describe_result(result):
        console.print(f"\n{paragraph}", soft_wrap=not console.is_terminal)
    write_report(report_path, demo.create_report(result))
    click.echo(f"\nReport: {report_path}")
    if demo.count_mismatched_members(result):
        raise click.ClickException("transaction counts differ from what was sent")
