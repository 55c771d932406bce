"""`meshwell card`: issue a new revision of the member's own card."""

from pathlib import Path

import click

from meshwell.cli.options import config_option
from meshwell.config import MemberCard, get_card_path, load_member_config
from meshwell.config.api_certificate import generate_api_certificate
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation, update_card
from meshwell.config.keys import compute_key_id
from meshwell.config.member_edits import update_member_file


@click.group()
def command() -> None:
    """Change your public card: address, declared rate or key.

    A new card takes effect when members apply an alliance version that contains it.
    """


@command.command("update")
@config_option
@click.option("--address", metavar="HOST:PORT", help="The new advertised address.")
@click.option("--outbound-only", is_flag=True, help="Withdraw the address.")
@click.option("--declared-rate", type=float, help="The new rate in transactions per second.")
def update_values(
    config_path: Path, address: str | None, outbound_only: bool, declared_rate: float | None
) -> None:
    """Sign a card with a new address or rate, and the noise multiplier of your current cap."""
    if address == "" or (address and outbound_only):
        raise click.UsageError("pass either --address HOST:PORT or --outbound-only")
    address = "" if outbound_only else address
    print_card(config_path, update_card(config_path, address=address, declared_rate=declared_rate))


@command.command("rotate-key")
@config_option
@click.option("--finish", is_flag=True, help="Start using the new key and withdraw the old one.")
def rotate_key(config_path: Path, finish: bool) -> None:
    """Replace your key in two steps, without restarting any learner.

    The first step issues a card with the old and the new key. After all members have applied a
    version with that card, --finish switches your learner to the new key and issues a card
    without the old one.
    """
    print_card(config_path, (finish_key_rotation if finish else begin_key_rotation)(config_path))
    if not finish:
        click.echo("After all members have applied it: `meshwell card rotate-key --finish`.")


@command.command("api-certificate")
@click.argument("hosts", metavar="[HOST]...", nargs=-1)
@config_option
def replace_api_certificate(hosts: tuple[str, ...], config_path: Path) -> None:
    """Give your API a new self-signed TLS certificate. The card does not change.

    Each HOST is a name or IP address under which your clients reach the learner.
    """
    listen_address = load_member_config(config_path).api_listen_address
    changes = generate_api_certificate(config_path.parent, listen_address, hosts)
    config = update_member_file(config_path, changes)
    click.echo(f"Certificate (public): {config.api_certificate_path}")
    click.echo("Next: give it to each client of the API, and restart the learner.")


def print_card(config_path: Path, card: MemberCard) -> None:
    click.echo(f"Card revision {card.revision}: {get_card_path(config_path.parent, card.id)}")
    for certificate in card.certificates:
        click.echo(f"Key id: {compute_key_id(certificate)}")
    click.echo("Next: send the card to the other members for `meshwell alliance build --base`.")
