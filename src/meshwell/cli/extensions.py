"""Adds the commands that the distribution registers as entry points: those of the test bed."""

from typing import TYPE_CHECKING, Any

import click

if TYPE_CHECKING:
    from importlib.metadata import EntryPoints


class ExtensibleGroup(click.Group):
    """Imports a registered command on use, so that a learner loads no test bed code."""

    def __init__(self, *arguments: Any, entry_point_group: str, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._entry_point_group = entry_point_group

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted({*self.commands, *self._find_entry_points().names})

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in self.commands:
            for entry_point in self._find_entry_points().select(name=cmd_name):
                self.add_command(entry_point.load(), cmd_name)
        return self.commands.get(cmd_name)

    def _find_entry_points(self) -> "EntryPoints":
        from importlib.metadata import distribution  # Late, because no learner needs it.

        return distribution("meshwell").entry_points.select(group=self._entry_point_group)
