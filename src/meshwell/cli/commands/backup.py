"""`meshwell backup`: copy a member's state."""

from pathlib import Path

import click

from meshwell.cli.options import config_option
from meshwell.cli.signals import abort_on_termination
from meshwell.operations import create_backup
from meshwell.operations.encrypted_backup import create_encrypted_backup


@click.command()
@click.argument("path", type=click.Path(path_type=Path))
@config_option
@click.option(
    "--encrypt-to",
    "public_keys",
    metavar="PUBLIC_KEY",
    multiple=True,
    help="Write one file, which the holder of this age key (age1...) can decrypt. Repeatable.",
)
def command(path: Path, config_path: Path, public_keys: tuple[str, ...]) -> None:
    """Copy the logs, keys and configuration to PATH, a new directory or encrypted file.

    Safe while the learner runs. The copy has every batch acknowledged before the command started.
    It contains your private key and encoded transactions: protect it like the original.
    """
    with abort_on_termination():
        if public_keys:
            manifest = create_encrypted_backup(config_path, path, public_keys, _print_warning)
        else:
            manifest = create_backup(config_path, path, _print_warning)
    click.echo(
        f"Backed up {manifest.member_id} to {path} ({manifest.ledger_record_count} ledger records)."
    )


def _print_warning(message: str) -> None:
    click.echo(f"Warning: {message}.", err=True)
