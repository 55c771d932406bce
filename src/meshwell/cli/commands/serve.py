"""`meshwell serve`."""

from functools import partial
from pathlib import Path

import click

from meshwell.cli.client_options import api_certificate_option, get_token
from meshwell.cli.options import FILE_PATH, INPUT_PATH, check_output_path
from meshwell.client import Client
from meshwell.node.api_tls import load_tls_context
from meshwell.node.process_memory import disable_core_dumps
from meshwell.node.sockets import create_listener, is_loopback_listener
from meshwell.replica import REQUEST_TIMEOUT_S, Replica


@click.command()
@click.argument("model_path", metavar="FILE", type=FILE_PATH, callback=check_output_path)
@click.option(
    "--api-url",
    envvar="MESHWELL_API_URL",
    show_envvar=True,
    required=True,
    help="The learner. Set MESHWELL_SCORE_TOKEN, which the replica's own clients send too.",
)
@api_certificate_option
@click.option("--listen", "address", default="127.0.0.1:7402", help="The replica's address.")
@click.option("--certificate", "certificate_path", type=INPUT_PATH, help="Its PEM chain, for TLS.")
@click.option("--key", "key_path", type=INPUT_PATH, help="The private key of --certificate.")
@click.option(
    "--max-age",
    "max_age_s",
    type=click.IntRange(0, 86_400),
    default=30,
    help="Seconds after which a newer model is due. The learner's history stores each one.",
)
@click.option(
    "--unused-key", "unused_keys", multiple=True, help="A key to ignore, beside the learner's."
)
def command(
    model_path: Path,
    api_url: str,
    ca_path: Path | None,
    address: str,
    certificate_path: Path | None,
    key_path: Path | None,
    max_age_s: int,
    unused_keys: tuple[str, ...],
) -> None:
    """Run a scoring replica that follows a learner's local or pinned model.

    It keeps the last model in FILE, and so scores through an outage of the learner and its own
    restart. FILE is as private as your rows.
    """
    disable_core_dumps()

    def create_client(token: str) -> Client:
        return Client(api_url, score_token=token, timeout_s=REQUEST_TIMEOUT_S, ca_path=ca_path)

    read_token = partial(get_token, "score")
    replica = Replica(create_client, read_token, model_path, max_age_s, unused_keys)
    with create_listener("--listen", address) as listener:
        if certificate_path is None and (key_path or not is_loopback_listener(listener)):
            raise click.UsageError("--key, or --listen off loopback, requires --certificate.")
        tls_context = load_tls_context(certificate_path, key_path) if certificate_path else None
        replica.run_server(listener, tls_context)
