"""`meshwell host`: operate many members on one machine."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import msgspec

from meshwell.cli.options import DIRECTORY_PATH, INPUT_PATH, FiniteRange, json_option
from meshwell.errors import MeshwellError
from meshwell.operations import hosting

# Without -P, Python would import modules from the working directory.
MESHWELL_COMMAND = sys.executable, "-P", "-m", "meshwell"
STATUS_THREAD_COUNT = 32

root_option = click.option(
    "--root",
    type=DIRECTORY_PATH,
    default="/etc/meshwell-host",
    envvar="MESHWELL_HOST_ROOT",
    show_envvar=True,
    help="The parent of the member directories.",
)
members_option = click.option(
    "--member", "member_ids", metavar="ID", multiple=True, help="Only this member. Repeatable."
)


@click.group()
def command() -> None:
    """Operate many members on one machine, each with its own process and keys."""


@command.command("create")
@click.argument("table_path", metavar="TABLE", type=INPUT_PATH)
@root_option
@click.option(
    "--data-root",
    type=DIRECTORY_PATH,
    default="/var/lib/meshwell-host",
    help="The parent of the data directories.",
)
@click.option(
    "--address",
    required=True,
    metavar="HOST:PORT",
    help="The advertised host, and the first port. Each member takes two.",
)
@click.option("--api-host", default="127.0.0.1", help="The local IP address of the members' APIs.")
def create_members(
    table_path: Path, root: Path, data_root: Path, address: str, api_host: str
) -> None:
    """Create the members of a CSV file that do not exist yet. Existing ones stay unchanged.

    TABLE has the columns member_id and declared_rate. The columns epsilon, feed and report_feed
    are optional, and mean what the options of `meshwell init` mean.
    """
    members, created_count = hosting.read_member_table(table_path), 0
    for member_id in hosting.create_members(members, root, data_root, address, api_host):
        click.echo(f"Created {root / member_id}")
        created_count += 1
    click.echo(f"{created_count} members are new, and {len(members) - created_count} unchanged.")


@command.command("each", context_settings={"allow_interspersed_args": False})
@root_option
@members_option
@click.option("--jobs", "job_count", type=click.IntRange(1), default=4, help="Commands at a time.")
@click.argument("arguments", nargs=-1, required=True)
def run_for_each(
    root: Path, member_ids: tuple[str, ...], job_count: int, arguments: tuple[str, ...]
) -> None:
    """Run `meshwell ARGUMENTS` with each member's file. {id} becomes the member's id.

    \b
    Examples:
      meshwell host each alliance apply v2.json --fingerprint FINGERPRINT
      meshwell host each backup backups/monday/{id}
    """
    paths, failed_ids = hosting.list_config_paths(root, member_ids), []
    if arguments[0] == "restore":
        hosting.check_equal_caps(paths)

    def run_command(member_id: str) -> subprocess.CompletedProcess[bytes]:
        # An empty MESHWELL_API_URL keeps all members' commands from reaching one learner.
        variables = {"MESHWELL_CONFIG": str(paths[member_id]), "MESHWELL_API_URL": ""}
        return subprocess.run(
            [*MESHWELL_COMMAND, *(x.replace("{id}", member_id) for x in arguments)],
            env=os.environ | variables,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )

    with ThreadPoolExecutor(job_count) as pool:
        for member_id, result in zip(paths, pool.map(run_command, paths), strict=True):
            for line in result.stdout.decode(errors="replace").splitlines():
                click.echo(f"{member_id}: {line}")
            if result.returncode:
                failed_ids.append(member_id)
    if failed_ids:
        raise MeshwellError(f"the command failed for {', '.join(failed_ids)}")


@command.command("start")
@root_option
@members_option
def start_members(root: Path, member_ids: tuple[str, ...]) -> None:
    """Start the members' services, now and at each boot."""
    hosting.control_services(["enable", "--now"], [*hosting.list_config_paths(root, member_ids)])


@command.command("stop")
@root_option
@members_option
def stop_members(root: Path, member_ids: tuple[str, ...]) -> None:
    """Stop the members' services, until `start`."""
    hosting.control_services(["disable", "--now"], [*hosting.list_config_paths(root, member_ids)])


@command.command("restart")
@root_option
@members_option
@click.option(
    "--timeout",
    "timeout_s",
    type=FiniteRange(1),
    default=120,
    help="Seconds for each member to become ready.",
)
def restart_members(root: Path, member_ids: tuple[str, ...], timeout_s: float) -> None:
    """Restart the running members one at a time, as after an upgrade, and stop at a failure."""
    for member_id, path in hosting.list_config_paths(root, member_ids).items():
        if member_ids or hosting.is_service_active(member_id):
            hosting.restart_member(path, timeout_s)
            click.echo(f"{member_id} is ready.")
        else:
            click.echo(f"{member_id} stays stopped.")


@command.command("status")
@root_option
@members_option
@json_option
def print_status(root: Path, member_ids: tuple[str, ...], is_json: bool) -> None:
    """Print each member's state and warnings. Exits with status 1 if one cannot score."""
    paths = hosting.list_config_paths(root, member_ids)
    clients = [hosting.create_member_client(path) for path in paths.values()]
    with ThreadPoolExecutor(STATUS_THREAD_COUNT) as pool:
        results = pool.map(hosting.get_member_status, clients)
        statuses = dict(zip(paths, results, strict=True))
    if is_json:
        click.echo(msgspec.json.encode(statuses))
    else:
        for member_id, status in statuses.items():
            summary = (
                "{state} at {api_url}, round {round}, alliance version {alliance_version}, "
                "{transaction_count} rows, epsilon {epsilon_spent:.3g} of {epsilon_cap:g}"
            )
            click.echo(f"{member_id}: {summary.format(**status) if 'round' in status else 'down'}")
            for warning in status["warnings"]:
                click.echo(f"  {warning['subject']}: {warning['message']}")
    if unready_ids := [key for key, status in statuses.items() if not status["is_ready"]]:
        raise MeshwellError(f"not ready: {', '.join(unready_ids)}")
