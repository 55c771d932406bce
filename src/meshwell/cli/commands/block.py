"""`meshwell block`: refuse all links with a member."""

from pathlib import Path

import click

from meshwell.cli.options import config_option
from meshwell.config import load_member_config
from meshwell.config.checked_alliance import load_applied_alliance
from meshwell.config.member_edits import set_member_blocked


@click.command()
@click.argument("member_id")
@config_option
def command(member_id: str, config_path: Path) -> None:
    """Stop exchanging parameters with the member MEMBER_ID.

    This affects your learner only, which closes the link within 2 s and routes around it. To
    exclude a member from the whole alliance, use `meshwell alliance build --revoke`.
    """
    load_applied_alliance(config_path, load_member_config(config_path)).get_member(member_id)
    config = set_member_blocked(config_path, member_id, is_blocked=True)
    click.echo(f"Blocked members: {', '.join(config.blocked_members)}")
