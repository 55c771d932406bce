"""`meshwell unblock`: undo `meshwell block`."""

from pathlib import Path

import click

from meshwell.cli.options import config_option
from meshwell.config import ConfigError, load_member_config
from meshwell.config.member_edits import set_member_blocked


@click.command()
@click.argument("member_id")
@config_option
def command(member_id: str, config_path: Path) -> None:
    """Accept links with the blocked member MEMBER_ID again.

    A running learner applies the change within 2 s.
    """
    if member_id not in load_member_config(config_path).blocked_members:
        raise ConfigError(f"{config_path}: {member_id!r} is not in blocked_members")
    config = set_member_blocked(config_path, member_id, is_blocked=False)
    click.echo(f"Blocked members: {', '.join(config.blocked_members) or 'none'}")
