"""`meshwell model`."""

from datetime import UTC, datetime

import click

from meshwell.cli.client_options import pass_client
from meshwell.client import Client


@click.group()
def command() -> None:
    """List the models that have scored, and return to one of them."""


@command.command("list")
@pass_client("monitor")
@click.option("--before", type=click.DateTime(), help="List earlier models than this UTC time.")
def list_models(client: Client, before: datetime | None) -> None:
    """Print the last 100 models that can be pinned, newest first."""
    result = client.list_models(int(before.replace(tzinfo=UTC).timestamp()) if before else None)
    for item in result.models:
        time = datetime.fromtimestamp(item.time_s, UTC)
        click.echo(f"{item.model_id}  {time:%Y-%m-%dT%H:%M:%S}  {item.model}")
    click.echo(f"Pinned: {result.pinned_model_id or 'none'}")


@command.command("pin")
@click.argument("model_id")
@pass_client("ingest")
def pin_model(client: Client, model_id: str) -> None:
    """Score with MODEL_ID in place of the local model, also after a restart.

    Replicas and exports of the local model follow. Training and snapshots continue.
    """
    client.pin_model(model_id)
    click.echo(f"The model {model_id} now scores in place of the local model.")


@command.command("unpin")
@pass_client("ingest")
def unpin_model(client: Client) -> None:
    """Score with the local model again."""
    client.unpin_model()
    click.echo("The local model now scores.")
