"""`meshwell forget`: erase cards and transactions."""

import sys
from pathlib import Path

import click

from meshwell.cli.options import config_option
from meshwell.errors import MeshwellError
from meshwell.operations.forget import forget_rows


@click.command()
@click.option("--card", "card_ids", metavar="ID", multiple=True, help="A card_id.")
@click.option(
    "--transaction", "transaction_ids", metavar="ID", multiple=True, help="A transaction_id."
)
@config_option
def command(card_ids: tuple[str, ...], transaction_ids: tuple[str, ...], config_path: Path) -> None:
    """Erase the stored rows and reports of cards or transactions while the learner is stopped.

    Both options can be repeated. The ID - reads one id per line from standard input, which keeps
    them out of the shell's history. If the command is interrupted, run it again.
    """
    cards, transactions = (
        [x for item in ids for x in (_read_ids() if item == "-" else [item])]
        for ids in (card_ids, transaction_ids)
    )
    if not (cards or transactions) or ("-" in card_ids and "-" in transaction_ids):
        raise click.UsageError("pass --card or --transaction, and at most one of them as -.")
    erasure = forget_rows(
        config_path, transactions, cards, lambda text: click.echo(f"Warning: {text}.", err=True)
    )
    click.echo(
        f"Erased {erasure.found_transaction_count} transactions. "
        + f"Found {erasure.found_card_count} of {len(set(cards))} cards. " * bool(cards)
        + "Backups, hashes of the ids, fitted models and released sums remain."
    )
    if cards and erasure.lost_history_row_count:
        raise MeshwellError(
            "the card history was damaged, so rows of these cards may remain, and --card can no "
            "longer find them; pass the ids of their transactions with --transaction"
        )
    if erasure.is_model_history_damaged:
        raise MeshwellError(
            "the model history is damaged, and may still have the features of these rows; delete "
            "models.sqlite* in the data directory, which ends the reproduction of earlier scores"
        )


def _read_ids() -> list[str]:
    """An id in another encoding would match no row, and the command would report success."""
    text = sys.stdin.buffer.read().decode("utf-8-sig", "replace")
    if "\0" in text or "\ufffd" in text:
        raise MeshwellError("standard input is not UTF-8; save the list of ids in that encoding")
    return list(filter(str.strip, text.splitlines()))
