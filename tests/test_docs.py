"""Runs the examples of the README and of every page in docs/.

- A page's `sh` and `python` blocks run in order, in one `bash -e` session in a scratch directory.
  Processes that they leave running are stopped.
- Unless the page runs `meshwell init` or `meshwell cluster up`, that directory belongs to a ready
  learner of a three-member alliance. It has `member.toml` and `transactions.csv`, and `API_URL`,
  `INGEST_TOKEN`, `SCORE_TOKEN` and `MONITOR_TOKEN` are set.
- Loopback ports from 7400 to 7499 are replaced by free ones.
- A `bash` block is too slow or needs root, so only its commands and options are checked.
"""

import contextlib
import csv
import os
import re
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import click
import pytest

from meshwell.cli import root_command
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.cluster.ports import PortReservation
from tests.cli.members import generate_batch

REPOSITORY = Path(__file__).parent.parent
PAGES = {
    str(path.relative_to(REPOSITORY)): path.read_text()
    for path in [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*/*.md"))]
}
BLOCK_PATTERN = re.compile(r"^( *)```(\w*)\n(.*?)^\1```$", re.DOTALL | re.MULTILINE)
EXAMPLE_ADDRESS_PATTERN = re.compile(r"127\.0\.0\.1:74\d\d\b")
PAGE_TIMEOUT_S = 400


def get_blocks(text, *languages):
    return [
        (language, re.sub(f"(?m)^{indent}", "", code))
        for indent, language, code in BLOCK_PATTERN.findall(text)
        if language in languages
    ]


def create_script(text, ports):
    script = "".join(
        code if language == "sh" else f"python - <<'END_OF_EXAMPLE'\n{code}END_OF_EXAMPLE\n"
        for language, code in get_blocks(text, "sh", "python")
    )
    addresses = sorted(set(EXAMPLE_ADDRESS_PATTERN.findall(script)))
    free_ports = dict(zip(addresses, ports.allocate_ports(len(addresses)), strict=True))
    return EXAMPLE_ADDRESS_PATTERN.sub(lambda match: f"127.0.0.1:{free_ports[match[0]]}", script)


def write_transactions(path):
    columns = generate_batch(seed=0, row_count=20_000)
    columns.pop("true_probability", None)
    with path.open("w", newline="") as file:
        rows = zip(*(column.tolist() for column in columns.values()), strict=True)
        csv.writer(file).writerows([list(columns), *rows])


def run_script(script, directory, variables, log_path):
    """Return the exit status, after stopping every process that the script started."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with log_path.open("w") as log:
        process = subprocess.Popen(
            ["bash", "-e", "-x", "-o", "pipefail", "-c", script],
            cwd=directory,
            env=os.environ | {"PATH": path, "no_proxy": "127.0.0.1"} | variables,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        return process.wait(PAGE_TIMEOUT_S)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)


@pytest.mark.parametrize(
    "name", [name for name in PAGES if get_blocks(PAGES[name], "sh", "python")]
)
def test_examples_run(name, tmp_path):
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservation()))
        script = create_script(PAGES[name], ports)
        directory, variables = tmp_path, {}
        if not re.search("meshwell (init|cluster up)", script):
            settings = ClusterSettings(declared_rates=(100.0,) * 3, has_local_features=True)
            cluster = stack.enter_context(Cluster(tmp_path / "cluster", settings))
            cluster.start()
            cluster.wait_until_ready()
            member = cluster.members[0]
            directory = Path(member.config).parent
            variables = {"API_URL": member.api_url} | {
                f"{scope.upper()}_TOKEN": getattr(member.tokens, scope)
                for scope in ("ingest", "score", "monitor")
            }
        write_transactions(directory / "transactions.csv")
        (directory / "examples").symlink_to(REPOSITORY / "examples")
        log_path = tmp_path / "examples.log"
        assert run_script(script, directory, variables, log_path) == 0, log_path.read_text()[-4000:]


def check_command_line(arguments):
    command, remaining = root_command, iter(arguments)
    for argument in remaining:
        if argument.startswith("--"):
            parameters = command.get_params(click.Context(command))
            options = {
                name: item for item in parameters for name in item.opts + item.secondary_opts
            }
            name, separator, _ = argument.partition("=")
            assert name in options, arguments
            if not separator and not options[name].is_flag:
                next(remaining, None)
        elif isinstance(command, click.Group):
            command = command.get_command(click.Context(command), argument)
            assert command is not None, arguments
            if argument == "each":  # Its arguments are another command line.
                command = root_command


@pytest.mark.parametrize("name", PAGES)
def test_commands_and_options_exist(name):
    text = PAGES[name]
    code = "".join(code for _, code in get_blocks(text, "bash")).replace("\\\n", " ")
    inline_code = "\n".join(re.findall(r"`(meshwell [^`\n]*)`", BLOCK_PATTERN.sub("", text)))
    for arguments in re.findall(
        r"(?m)(?:^|bin/|[;&|] |-u meshwell |do )meshwell ([^\n|;&#]*)", f"{code}\n{inline_code}"
    ):
        check_command_line(shlex.split(arguments))


@pytest.mark.parametrize("name", PAGES)
def test_relative_links_resolve(name):
    targets = re.findall(r"\]\((?!\w+:)([^)#\s]+)", BLOCK_PATTERN.sub("", PAGES[name]))
    directory = (REPOSITORY / name).parent
    assert [target for target in targets if not (directory / target).exists()] == []
