"""`meshwell init`: create a member."""

import sys
from pathlib import Path

import click

from meshwell.cli.options import DIRECTORY_PATH, FILE_PATH
from meshwell.config import (
    DEFAULT_EPSILON_CAP,
    MEMBER_FILE_NAME,
    get_card_path,
    load_member_config,
    parse_address,
)
from meshwell.config.creation import create_member
from meshwell.config.keys import compute_key_id
from meshwell.config.member import (
    DEFAULT_API_LISTEN_ADDRESS,
    FEED_SHARE_DELAYS_S,
    select_share_delays,
)
from meshwell.config.member_edits import reinstate_restrictions
from meshwell.config.restrictions import (
    Restrictions,
    list_restriction_paths,
    load_restrictions,
    save_restrictions,
)
from meshwell.features import DEFAULT_FEATURES
from meshwell.features.column_policy import DECISION_ADVICE
from meshwell.paths import is_present
from meshwell.privacy import DEFAULT_DELTA
from meshwell.storage import LEDGER_FORMAT

FEED_CHOICE = click.Choice(list(FEED_SHARE_DELAYS_S), case_sensitive=False)


@click.command()
@click.argument("member_id")
@click.option(
    "--address",
    metavar="HOST:PORT",
    help="The advertised address, to which other members connect.",
)
@click.option(
    "--outbound-only",
    is_flag=True,
    help="Instead of --address: open no port for other members, and dial all links.",
)
@click.option(
    "--declared-rate",
    required=True,
    type=float,
    help="Your typical transactions per second. It is public; an estimate is enough.",
)
@click.option(
    "--feed",
    type=FEED_CHOICE,
    help="How often transactions arrive; sets share_delay_s.  [default: ask; in a script, live]",
)
@click.option(
    "--report-feed",
    type=FEED_CHOICE,
    help="How often fraud reports arrive.  [default: ask; in a script, nightly]",
)
@click.option(
    "--directory",
    type=DIRECTORY_PATH,
    default=".",
    help="Where to write the member's files.",
)
@click.option(
    "--listen",
    metavar="HOST:PORT",
    help="The local address for other members.  [default: all interfaces, the port of --address]",
)
@click.option(
    "--api-listen",
    metavar="HOST:PORT",
    default=DEFAULT_API_LISTEN_ADDRESS,
    help="The local address of your HTTP API. Off loopback, it gets a self-signed TLS certificate.",
)
@click.option(
    "--api-host",
    "api_hosts",
    multiple=True,
    metavar="HOST",
    help="A further name or IP address for that certificate. Repeatable.",
)
@click.option(
    "--data-directory",
    type=DIRECTORY_PATH,
    help="Where the learner stores its ledger and batch log.  [default: DIRECTORY/data]",
)
@click.option(
    "--start-marker-path",
    type=FILE_PATH,
    help="A file on a writable, persistent volume, if DIRECTORY will be read-only.",
)
@click.option("--epsilon", default=DEFAULT_EPSILON_CAP, help="The lifetime privacy cap.")
@click.option("--delta", default=DEFAULT_DELTA, help="The delta of the privacy cap.")
def command(
    member_id: str,
    address: str | None,
    outbound_only: bool,
    declared_rate: float,
    feed: str | None,
    report_feed: str | None,
    directory: Path,
    listen: str | None,
    api_listen: str,
    api_hosts: tuple[str, ...],
    data_directory: Path | None,
    start_marker_path: Path | None,
    epsilon: float,
    delta: float,
) -> None:
    """Create a member's key, tokens, member file and signed card.

    MEMBER_ID is your permanent name in the alliance. Only the card leaves this machine.

    \b
    Example:
      meshwell init alder --address learner.alder.example:7400 --declared-rate 20
    """
    if outbound_only and (address, listen) != (None, None):
        raise click.UsageError("--outbound-only excludes --address and --listen")
    if not outbound_only:
        if address is None:
            raise click.UsageError("pass --address HOST:PORT, or --outbound-only")
        host, port = parse_address(address)
        listen = listen or f"{'[::]' if ':' in host else '0.0.0.0'}:{port}"
    feed = _select_feed(feed, "transactions", "live")
    report_feed = _select_feed(report_feed, "fraud reports", "nightly")
    card = create_member(
        directory,
        member_id,
        advertised_address=address or "",
        declared_rate=declared_rate,
        peer_listen_address=listen or "",
        api_listen_address=api_listen,
        epsilon_cap=epsilon,
        delta=delta,
        data_directory=data_directory,
        share_delay_s=select_share_delays(feed, report_feed),
        start_marker_path=str(start_marker_path.absolute()) if start_marker_path else None,
        api_hosts=api_hosts,
    )
    _continue_data_directory(directory / MEMBER_FILE_NAME)
    click.echo(f"Member file (private): {directory / MEMBER_FILE_NAME}")
    click.echo(f"Card (public):         {get_card_path(directory, member_id)}")
    config = load_member_config(directory / MEMBER_FILE_NAME)
    if certificate_path := config.api_certificate_path:
        click.echo(f"API certificate:       {certificate_path}")
    click.echo(f"Key id:                {compute_key_id(card.certificates[0])}")
    if local_names := load_restrictions(directory / MEMBER_FILE_NAME, config).local_columns:
        click.echo(
            f"Local columns:         {', '.join(sorted(local_names))}; list them in [columns]"
        )
    shared_names = [name for name in DEFAULT_FEATURES.column_names if name not in local_names]
    click.echo(
        f"Shared columns:        {', '.join(shared_names)}\n"
        "Any other column needs a decision, and `meshwell alliance apply` lists those; "
        f"{DECISION_ADVICE}."
    )
    click.echo("Next: exchange cards with the other members and run `meshwell alliance build`.")


def _continue_data_directory(config_path: Path) -> None:
    """After a lost key, the data directory has rows to which the earlier restrictions apply."""
    config = load_member_config(config_path)
    if not is_present(config.data_directory / LEDGER_FORMAT.file_name):
        return
    if any(map(is_present, paths := list_restriction_paths(config_path, config))):
        for message in reinstate_restrictions(config_path):
            click.echo(f"Note: {message}.")
    else:  # Releases up to 0.6.0 stored none. No row is shared without its label.
        save_restrictions(Restrictions(frozenset([DEFAULT_FEATURES.label_column])), paths[0])
        click.echo('No row is shared until you repeat your [columns], with is_fraud = "shared".')
    click.echo("Copy [local_features] from your earlier member file, to keep the card history.")


def _select_feed(feed: str | None, row_description: str, default_feed: str) -> str:
    if feed is None and sys.stdin.isatty() and sys.stdout.isatty():
        question = f"How often will the learner receive {row_description}?"
        feed = click.prompt(question, default=default_feed, type=FEED_CHOICE)
    return feed or default_feed
