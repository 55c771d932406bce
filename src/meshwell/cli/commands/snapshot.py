"""`meshwell snapshot`."""

import time
from collections.abc import Callable
from pathlib import Path

import click

from meshwell.cli.client_options import pass_client
from meshwell.cli.options import FILE_PATH, FiniteRange
from meshwell.client import ApiError, Client, Snapshot, TransportError
from meshwell.client.calls import RETRYABLE_STATUSES
from meshwell.client.scorer import OMISSION_MESSAGE, OlderSnapshotError, save_snapshot
from meshwell.errors import MeshwellError
from meshwell.features import FeatureSpec


@click.group()
def command() -> None:
    """Export a model for scoring in another process."""


@command.command("export")
@click.argument("output_path", metavar="[FILE]", type=FILE_PATH, required=False)
@pass_client("monitor", lambda options: "score" if options["model"] == "local" else None, True)
@click.option(
    "--model",
    type=click.Choice(["snapshot", "local"]),
    default="snapshot",
    show_default=True,
    help="The local model has no noise: protect its file like your rows. With --api-url it needs "
    "MESHWELL_SCORE_TOKEN.",
)
@click.option(
    "--format",
    "file_format",
    type=click.Choice(["json", "onnx"]),
    default="json",
    help="A Scorer reads json. onnx needs `pip install onnx`.",
)
@click.option(
    "--interval",
    "interval_s",
    type=FiniteRange(0.1, 86_400),
    help="Keep running and export every so many seconds, also across restarts of the learner.",
)
def export_snapshot(
    output_path: Path | None,
    create_client: Callable[[], Client],
    model: str,
    file_format: str,
    interval_s: float | None,
) -> None:
    """Write a model and the feature specification to FILE.

    FILE is snapshot.json or private-local-model.json by default. It is replaced atomically, and
    never by an older round. A `meshwell.client.Scorer` that reads it reloads it.
    """
    is_local = model == "local"
    name = "private local model" if is_local else "snapshot"
    output_path = output_path or Path(name.replace(" ", "-") + f".{file_format}")
    save_model = save_snapshot if file_format == "json" else _import_onnx_export()
    has_exported = False  # From then on, any error may be a change of a token or of the features.
    while True:
        try:
            with create_client() as client:
                snapshot = (client.get_local_model if is_local else client.get_snapshot)(0)
                save_model(snapshot, client.get_features(), output_path, is_local)
        except MeshwellError as error:
            is_transient = isinstance(error, TransportError | OlderSnapshotError) or (
                isinstance(error, ApiError) and error.status in RETRYABLE_STATUSES
            )
            if interval_s is None or not (is_transient or has_exported):
                if isinstance(error, ApiError) and error.status == 400:
                    raise click.ClickException(
                        f"{error}. If the learner runs an earlier release than this command, "
                        "restart it with this release first."
                    ) from None
                raise
            click.echo(f"Keeping {output_path}: {error}", err=True)
        else:
            has_exported = True
            click.echo(f"Wrote the {name} of round {snapshot.round} to {output_path}.")
            if snapshot.omits_local_features:
                click.echo(f"Warning: it {OMISSION_MESSAGE}.", err=True)
        if interval_s is None:
            return
        time.sleep(interval_s)


def _import_onnx_export() -> Callable[[Snapshot, FeatureSpec, Path, bool], None]:
    try:
        from meshwell.client.onnx_export import save_onnx_model
    except ModuleNotFoundError as error:
        raise click.ClickException(f"{error}; install it with `pip install onnx`") from None
    return save_onnx_model
