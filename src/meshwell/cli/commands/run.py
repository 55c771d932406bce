"""`meshwell run`."""

from pathlib import Path

import click

from meshwell.cli.options import config_option
from meshwell.node import run_learner
from meshwell.node.process_memory import disable_core_dumps


@click.command()
@config_option
def command(config_path: Path) -> None:
    """Run one member's learner in the foreground.

    Logs go to standard error as JSON lines. A replaced member file or alliance file is applied
    within 2 seconds. SIGTERM and SIGINT write a checkpoint and exit with status 0.
    """
    disable_core_dumps()
    run_learner(config_path)
