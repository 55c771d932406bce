"""`meshwell restore`: replace a stopped learner's state with a backup."""

from pathlib import Path

import click

from meshwell.cli.options import DIRECTORY_PATH, config_option
from meshwell.cli.signals import abort_on_termination
from meshwell.config import load_member_config
from meshwell.config.description import format_time
from meshwell.operations import BackupError, restore_backup


@click.command()
@click.argument("directory", type=DIRECTORY_PATH)
@config_option
@click.option("--epsilon", type=float, help="Your present privacy cap.  [default: ask]")
def command(directory: Path, config_path: Path, epsilon: float | None) -> None:
    """Restore the backup in DIRECTORY while the learner is stopped.

    You state your cap, because the backup does not know whether you have lowered it since. The
    recorded spend never decreases, ledgers are merged, and replaced files are moved aside.
    Producers can safely resend: rows with a time before the next start are fenced.

    On a new machine, first copy the files in DIRECTORY/member into the member directory.
    """
    with abort_on_termination():
        result = restore_backup(config_path, directory, lambda: _request_cap(epsilon))
    for message in result.warnings:
        click.echo(f"Warning: {message}.", err=True)
    click.echo(f"Restored the backup of {format_time(result.manifest.time_s)}.")
    if result.is_existing_ledger_kept:
        click.echo("Kept the existing ledger, which has records that the backup lacks.")
    if result.replaced_directory:
        click.echo(f"The previous logs are in {result.replaced_directory}.")
    click.echo(f"The cap is epsilon {load_member_config(config_path).epsilon_cap:g}.")
    click.echo(
        "If the member file is from the backup, repeat later [columns], blocks, tokens and delays."
    )
    click.echo("Next: start the learner, and let producers resend.")


def _request_cap(epsilon: float | None) -> float:
    if epsilon is not None:
        return epsilon
    try:
        return float(click.prompt("Which epsilon cap was in force before the loss?", type=float))
    except click.Abort:
        raise BackupError("nothing was restored: state the cap, or pass --epsilon") from None
