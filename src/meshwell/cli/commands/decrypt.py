"""`meshwell decrypt`: turn an encrypted backup into a directory."""

from pathlib import Path

import click

from meshwell.cli.options import DIRECTORY_PATH, INPUT_PATH
from meshwell.cli.signals import abort_on_termination
from meshwell.operations.encrypted_backup import decrypt_backup


@click.command()
@click.argument("archive_path", metavar="FILE", type=INPUT_PATH)
@click.argument("directory", type=DIRECTORY_PATH)
@click.option("--identity", required=True, type=INPUT_PATH, help="The file of `age-keygen`.")
def command(archive_path: Path, directory: Path, identity: Path) -> None:
    """Decrypt and verify the FILE of `backup --encrypt-to`, into a new DIRECTORY for `restore`."""
    with abort_on_termination():
        decrypt_backup(archive_path, identity, directory)
    click.echo(f"Decrypted {archive_path} to {directory}. Delete that after the restore.")
