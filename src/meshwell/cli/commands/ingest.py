"""`meshwell ingest`."""

import logging
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from urllib.parse import quote

import click
from rich.console import Console
from rich.progress import Progress

from meshwell.cli.client_options import get_api_url, pass_client
from meshwell.cli.options import FILE_PATH, check_output_path
from meshwell.cli.read_options import add_read_options, input_argument, kind_option
from meshwell.client import ApiError, Client
from meshwell.config import load_member_config
from meshwell.features import ID_COLUMN, RowKind
from meshwell.features.batch import IMPORTER_PRODUCER_ID, RESEND_PRODUCER_PREFIX
from meshwell.importer import ReadOptions, open_file_reader
from meshwell.importer.history import HISTORY_FILE_NAME, open_history
from meshwell.importer.ingest import FileIngest
from meshwell.importer.rejects import open_rejects
from meshwell.importer.summary import IngestSummary
from meshwell.paths import is_present

# Shorter than the retry timeout of a batch, so that a wrong address is reported soon.
CONNECT_TIMEOUT_S = 10.0


@click.command()
@input_argument
@kind_option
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
    help="Train only the private local model, so that nothing is shared.",
)
@click.option(
    "--unfence",
    is_flag=True,
    help="Share also old rows and rows without a time. This is your statement, logged in the "
    "ledger, that they were never shared before.",
)
@click.option(
    "--producer-id",
    help="The name under which the learner records progress.  [default: from the file]",
)
@click.option(
    "--allow-overlap",
    is_flag=True,
    help="Send rows even if they repeat a sequence of rows from a file without ids.",
)
@add_read_options
@pass_client("ingest")
def command(
    input_path: Path | None,
    kind: RowKind,
    rejects_path: Path | None,
    local_only: bool,
    unfence: bool,
    producer_id: str | None,
    allow_overlap: bool,
    read_options: ReadOptions,
    client: Client,
) -> None:
    """Send the rows of FILE to your learner.

    FILE is CSV, JSON Lines or Parquet, or - for standard input. Each row counts once, so run the
    command again after an interruption or after appending rows. A row is shared if it has a
    transaction_id and an event_time, and arrives at most 26 hours after the member's share delay.
    A fraud report needs only its transaction_id and reported_at.
    """
    input_file = input_path or Path("/dev/stdin")
    if rejects_path and is_present(rejects_path) and rejects_path.samefile(input_file):
        raise click.UsageError("--rejects would overwrite FILE; choose another path.")
    if local_only and unfence:
        raise click.UsageError("--local-only and --unfence exclude each other.")
    client.create_producer(IMPORTER_PRODUCER_ID, CONNECT_TIMEOUT_S)  # Waits for the learner.
    spec = client.get_features()
    read_options = _add_member_options(read_options, client)
    console = Console(stderr=True)
    with ExitStack() as stack:
        client_logger = logging.getLogger("meshwell.client")
        stack.callback(client_logger.setLevel, client_logger.level)
        client_logger.setLevel(logging.ERROR)  # The summary totals its warnings.
        reader = stack.enter_context(open_file_reader(input_path, spec, read_options, kind))
        has_ids = ID_COLUMN in reader.column_indexes
        history = stack.enter_context(open_history(_get_history_path(), input_path, has_ids))
        rejects, table = None, reader.table
        if rejects_path:
            rejects = stack.enter_context(
                open_rejects(rejects_path, table.delimiter, table.encoding)
            )
        progress = Progress(console=console, transient=True, disable=not console.is_terminal)
        task = stack.enter_context(progress).add_task("Reading", total=None)

        def show_progress(summary: IngestSummary) -> None:
            fraction = reader.table.get_progress()
            description = f"{summary.durable_row_count:,} rows"
            total = None if fraction is None else 1
            progress.update(task, description=description, completed=fraction, total=total)

        ingest = FileIngest(
            client, reader, history, rejects, producer_id, local_only, allow_overlap, unfence
        )
        summary = ingest.send_rows(show_progress)
    click.echo(
        f"Ingested {summary.new_row_count} rows, skipped {summary.skipped_row_count} "
        f"already ingested, rejected {summary.rejected_row_count}."
    )
    if summary.rejected_row_count and rejects_path:
        click.echo(f"The rejected rows are in {rejects_path}.")
    for note in reader.table.notes:
        click.echo(note)
    has_local_values = reader.column_indexes.keys() & dict(read_options.local_columns)
    is_resent = (producer_id or "").startswith(RESEND_PRODUCER_PREFIX)
    if summary.skipped_row_count and has_local_values and not is_resent:
        click.echo(
            "Rows that were already ingested keep their first card_id and local columns. To add or "
            f"replace those, resend whole periods with --producer-id {RESEND_PRODUCER_PREFIX}NAME."
        )
    if summary.sent_label_count:
        click.echo(
            f"{summary.sent_label_count} labels were ingested from these same rows before, so any "
            "later corrections stand. To state them again, pass a --producer-id."
        )
    has_ids = ID_COLUMN in reader.column_indexes
    if summary.duplicate_row_count and has_ids and reader.kind is RowKind.LABELLED:
        click.echo(
            f"The labels of {summary.duplicate_row_count} known rows were sent, and replace any "
            "earlier labels and corrections."
        )
    if summary.unmatched_row_count:
        click.echo(summary.describe_unmatched())
    click.echo(summary.describe_sharing(reader, local_only, unfence))
    if summary.changed_row_count:
        raise click.ClickException(summary.describe_changes())
    if summary.refused_row_count:
        raise click.ClickException(summary.describe_refusals())


def _add_member_options(options: ReadOptions, client: Client) -> ReadOptions:
    try:
        local_columns = tuple(client.get_local_columns().items())
    except ApiError as error:
        if error.status != 404:
            raise
        raise click.ClickException(
            "the learner runs an earlier release than this command; restart it with this release "
            "first. Nothing was sent."
        ) from None
    ignored_columns = tuple(options.ignored_columns)
    if get_api_url() is None:
        config_path = click.get_current_context().params["config_path"]
        ignored_columns += load_member_config(config_path).unused_keys
    return replace(options, local_columns=local_columns, ignored_columns=ignored_columns)


def _get_history_path() -> Path:
    """Return a path beside the member file, or for a remote learner one of this user's."""
    if (api_url := get_api_url()) is None:
        return Path(click.get_current_context().params["config_path"]).with_name(HISTORY_FILE_NAME)
    learner_name = quote(api_url, safe="")
    return Path(click.get_app_dir("meshwell"), learner_name, HISTORY_FILE_NAME)
