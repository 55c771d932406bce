"""`meshwell audit`: verify the ledger and report the privacy spend."""

from contextlib import suppress
from pathlib import Path

import click
import msgspec

from meshwell.cli.options import DIRECTORY_PATH, config_option, json_option
from meshwell.config import ConfigError, get_start_marker_path, load_member_config
from meshwell.errors import MeshwellError
from meshwell.operations import audit_ledger, format_audit_report
from meshwell.operations.data_checks import check_owner
from meshwell.storage import StorageError


@click.command()
@config_option
@click.option(
    "--directory",
    type=DIRECTORY_PATH,
    help="Audit the ledger.log in this directory. BACKUP/logs verifies the whole backup.",
)
@click.option("--anchor", help="The anchor of an earlier report: verify that its records remain.")
@json_option
def command(config_path: Path, directory: Path | None, anchor: str | None, is_json: bool) -> None:
    """Verify the privacy ledger and report the recomputed spend.

    Read-only, and safe while the learner runs. Exits with status 1 if a check fails.
    """
    subject, marker_path = f"the ledger in {directory}", None
    if directory is None:
        config = load_member_config(config_path)
        directory, subject = config.data_directory, f"member {config.member_id}"
        marker_path = get_start_marker_path(config_path, config)
        with suppress(StorageError, ConfigError):  # A ledger can be audited without other files.
            check_owner(config, directory)
    result = audit_ledger(directory, anchor, marker_path)
    click.echo(msgspec.json.encode(result) if is_json else format_audit_report(result, subject))
    if result.violations:
        raise MeshwellError(f"the audit failed: {result.violations[0]}")
