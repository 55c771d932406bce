"""`meshwell snapshot`."""

import time
from pathlib import Path

import click

from meshwell.cli.client_options import pass_client
from meshwell.cli.options import FILE_PATH, FiniteRange
from meshwell.client import ApiError, Client, TransportError
from meshwell.client.calls import RETRYABLE_STATUSES
from meshwell.client.scorer import OlderSnapshotError, save_snapshot


@click.group()
def command() -> None:
    """Export the shared model for scoring in another process."""


@command.command("export")
@click.argument("output_path", metavar="[FILE]", type=FILE_PATH, default="snapshot.json")
@pass_client("monitor")
@click.option(
    "--interval",
    "interval_s",
    type=FiniteRange(0.1, 86_400),
    help="Keep running and export every so many seconds, also across restarts of the learner.",
)
def export_snapshot(output_path: Path, client: Client, interval_s: float | None) -> None:
    """Write the learner's snapshot and feature specification to FILE (default: snapshot.json).

    FILE is replaced atomically, and never by an older round. A `meshwell.client.Scorer` that reads
    it reloads it.
    """
    while True:
        try:
            snapshot = client.get_snapshot()
            save_snapshot(snapshot, client.get_features(), output_path)
        except (ApiError, TransportError, OlderSnapshotError) as error:
            is_permanent = isinstance(error, ApiError) and error.status not in RETRYABLE_STATUSES
            if interval_s is None or is_permanent:
                raise
            click.echo(f"Keeping {output_path}: {error}", err=True)
        else:
            click.echo(f"Wrote the snapshot of round {snapshot.round} to {output_path}.")
        if interval_s is None:
            return
        time.sleep(interval_s)
