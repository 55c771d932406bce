"""`meshwell ingest`."""

import gc
import sys
from contextlib import ExitStack
from pathlib import Path

import click
from rich.console import Console
from rich.progress import Progress

from meshwell.cli.options import FILE_PATH, check_output_path, config_option
from meshwell.cli.read_options import add_read_options, input_argument
from meshwell.client import Client
from meshwell.client.ingest_file import FileIngest, IngestSummary
from meshwell.client.ingest_history import open_history
from meshwell.client.ingest_rejects import open_rejects
from meshwell.config import load_member_alliance, load_member_config
from meshwell.features import ReadOptions, open_file_reader

# Above the objects in a batch: the default makes the collector traverse rows that are in use.
GC_THRESHOLD = 50_000
# The sending thread needs the GIL back from the parser after each of its system calls.
SWITCH_INTERVAL_S = 0.0002


@click.command()
@input_argument
@config_option
@click.option(
    "--rejects",
    "rejects_path",
    type=FILE_PATH,
    callback=check_output_path,
    help="Write invalid rows to this CSV file and continue, instead of stopping at the first.",
)
@click.option(
    "--local-only",
    is_flag=True,
    help="Train only the private local model, so that nothing is shared. Use it for history.",
)
@click.option(
    "--producer-id",
    help="The name under which the learner records progress.  [default: from the first row]",
)
@click.option(
    "--allow-overlap",
    is_flag=True,
    help="Send rows even if they repeat a sequence of rows that came from another file.",
)
@add_read_options
def command(
    input_path: Path | None,
    config_path: Path,
    rejects_path: Path | None,
    local_only: bool,
    producer_id: str | None,
    allow_overlap: bool,
    read_options: ReadOptions,
) -> None:
    """Send the labelled rows of FILE to your learner.

    FILE is CSV, JSON Lines or Parquet, or - for standard input. Each row counts once: run the
    command again after an interruption, or after appending rows, and it sends only the rest.
    """
    if rejects_path and rejects_path.exists() and rejects_path.samefile(input_path or "/dev/stdin"):
        raise click.UsageError("--rejects would overwrite FILE; choose another path")
    config = load_member_config(config_path)
    spec = load_member_alliance(config).features
    gc.set_threshold(GC_THRESHOLD)
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    console = Console(stderr=True)
    with ExitStack() as stack:
        client = stack.enter_context(Client(config.api_url, ingest_token=config.tokens.ingest))
        reader = stack.enter_context(open_file_reader(input_path, spec, read_options))
        history = stack.enter_context(open_history(config_path, input_path))
        delimiter = reader.table.delimiter
        rejects = (
            stack.enter_context(open_rejects(rejects_path, delimiter)) if rejects_path else None
        )
        progress = Progress(console=console, transient=True, disable=not console.is_terminal)
        task = stack.enter_context(progress).add_task("Connecting", total=None)

        def show_progress(summary: IngestSummary) -> None:
            fraction = reader.table.get_progress()
            description = f"{summary.skipped_row_count + summary.sent_row_count:,} rows"
            total = None if fraction is None else 1
            progress.update(task, description=description, completed=fraction, total=total)

        ingest = FileIngest(
            client, reader, history, rejects, producer_id, local_only, allow_overlap
        )
        summary = ingest.send_rows(show_progress)
    click.echo(
        f"Ingested {summary.sent_row_count} rows, skipped {summary.skipped_row_count} "
        f"already ingested, rejected {summary.rejected_row_count}."
    )
    if summary.rejected_row_count and rejects_path:
        click.echo(f"The rejected rows are in {rejects_path}.")
    if summary.is_fenced and not local_only:
        click.echo(
            f"Producer {summary.producer_id} is fenced after a restore, so rows trained only the "
            "local model. See `meshwell unfence --help`."
        )
