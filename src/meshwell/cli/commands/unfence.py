"""`meshwell unfence`: let a producer's rows without a usable time train the shared model."""

import click

from meshwell.cli.client_options import pass_client
from meshwell.client import Client
from meshwell.errors import MeshwellError


@click.command()
@click.argument("producer_id", required=False)
@pass_client("ingest")
@click.option("--all", "is_all", is_flag=True, help="Remove the fence of every producer.")
@click.option("--history", "is_history", is_flag=True, help="Its rows without a time are old too.")
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
def command(
    producer_id: str | None, client: Client, is_all: bool, is_history: bool, is_confirmed: bool
) -> None:
    """Declare that the rows which a producer sends from now on were never submitted before.

    Rows without a transaction_id and an event_time, and history from before the member joined, are
    fenced: they train only the local model, because the learner cannot know whether it has shared
    them. After this declaration it shares them. A row that is shared twice exceeds the privacy cap.

    After a lost disk, a labelled row counts as both the transaction and its fraud report. So the
    declaration is false for a report whose labelled row was submitted before, and for the reverse.

    History is shared gradually, over a period as long as the alliance is old: at least 10 minutes,
    and by default at most 12 days. Without --history, rows without a time count as live, and are
    shared within one share delay.

    The declaration is logged in the ledger, and lapses when the learner's process ends.
    """
    if is_all == (producer_id is not None):
        raise MeshwellError("expected either PRODUCER_ID or --all")
    subject = "every producer" if producer_id is None else f"producer {producer_id!r}"
    if not is_confirmed:
        question = f"Will {subject} send only rows that were never submitted, even as another kind?"
        click.confirm(question, abort=True)
    client.remove_fence(producer_id, is_history)
    click.echo(f"Removed the fence of {subject}, until the learner restarts.")
