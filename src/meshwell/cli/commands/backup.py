"""`meshwell backup`: copy a member's state."""

from pathlib import Path

import click

from meshwell.cli.options import DIRECTORY_PATH, config_option
from meshwell.cli.signals import abort_on_termination
from meshwell.operations import create_backup


@click.command()
@click.argument("directory", type=DIRECTORY_PATH)
@config_option
def command(directory: Path, config_path: Path) -> None:
    """Copy the logs, keys and configuration to a new DIRECTORY.

    Safe while the learner runs. The copy has every batch acknowledged before the command started.
    It contains your private key and encoded transactions: protect it like the original.
    """
    with abort_on_termination():
        manifest = create_backup(
            config_path, directory, lambda message: click.echo(f"Warning: {message}.", err=True)
        )
    click.echo(
        f"Backed up {manifest.member_id} to {directory} "
        f"({manifest.ledger_record_count} ledger records)."
    )
