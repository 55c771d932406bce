"""The `meshwell` command."""

import importlib
import io
import os
import pkgutil
import sys
from typing import NoReturn

import click

from meshwell.cli import commands
from meshwell.cli.extensions import ExtensibleGroup
from meshwell.errors import MeshwellError

COMMAND_NAMES = frozenset(module.name for module in pkgutil.iter_modules(commands.__path__))


class LazyGroup(ExtensibleGroup):
    """Imports `commands.<name>.command` on use."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted([*COMMAND_NAMES, *super().list_commands(ctx)])

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMAND_NAMES:
            return super().get_command(ctx, cmd_name)
        command: click.Command = importlib.import_module(f"{commands.__name__}.{cmd_name}").command
        return command


@click.group(
    cls=LazyGroup,
    entry_point_group="meshwell.commands",
    context_settings={"show_default": True, "help_option_names": ["-h", "--help"]},
)
@click.version_option(package_name="meshwell")
def root_command() -> None:
    """Train one fraud model across an alliance without revealing any member's data."""


def main() -> None:
    """Run the command line. An expected failure prints one line: status 2 for usage, else 1."""
    # Importing NumPy otherwise starts one busy-waiting thread per core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    if isinstance(sys.stdout, io.TextIOWrapper):  # Its encoding may lack a value's characters.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        sys.exit(root_command(prog_name="meshwell", standalone_mode=False))
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        sys.exit(error.exit_code)
    except click.UsageError as error:
        command_path = error.ctx.command_path if error.ctx else "meshwell"
        _exit_with_error(f"{error.format_message()} See `{command_path} --help`.", error.exit_code)
    except click.Abort:
        _exit_with_error("aborted", 1)
    except OSError as error:
        _exit_with_error(f"{error.filename}: {error.strerror}" if error.filename else str(error), 1)
    except (click.ClickException, MeshwellError) as error:
        _exit_with_error(str(error), 1)


def _exit_with_error(message: str, status: int) -> NoReturn:
    click.echo(f"Error: {' '.join(line.strip() for line in message.splitlines())}", err=True)
    sys.exit(status)
