"""Conventions that hold for every command: useful help, and one line for a user's error."""

import contextlib
import re
import subprocess
import sys
from pathlib import Path

import click
import pytest
from click.testing import CliRunner

from meshwell.cli import main, root_command
from meshwell.config import load_alliance
from meshwell.config.member_edits import update_member_file
from meshwell_testbed.cluster.ports import PortReservation
from tests.config.support import create_alliance


def list_commands(command=root_command, path=()):
    yield path, command
    if isinstance(command, click.Group):
        context = click.Context(command)
        for name in command.list_commands(context):
            yield from list_commands(command.get_command(context, name), (*path, name))


COMMANDS = {" ".join(path): command for path, command in list_commands()}
LEAF_NAMES = [name for name, command in COMMANDS.items() if not isinstance(command, click.Group)]
INVALID_CONTENTS = {
    "absent": None,
    "empty": b"",
    "binary": bytes(range(255, -1, -1)),
    "nested": b"a = " + b"[" * 100_000,
    "other_json": b'{"format": [1]}',
}
# Each command that reads a file, with {} in place of that file. The other arguments are valid.
FILE_ARGUMENTS = [
    "alliance apply {}",
    "alliance apply alliance.json --config {}",
    "alliance build {} --output new.json",
    "alliance build --base {} --output new.json",
    "alliance build alder.card.json --features {} --output new.json",
    "alliance diff alliance.json {}",
    "alliance fingerprint {}",
    "audit --config {}",
    "audit --directory {}",
    "backtest {} --members 4",
    "backup new --config {}",
    "block birch --config {}",
    "card rotate-key --config {}",
    "card update --config {}",
    "data check {}",
    "doctor --config {}",
    "ingest {}",
    "ingest alliance.json --config {}",
    "restore {}",
    "restore . --config {}",
    "run --config {}",
    "forget --card 1 --config {}",
    "unblock birch --config {}",
    "unfence --all --config {}",
]
INVALID_REQUESTS = {
    "init alder --address h:1 --declared-rate 1": "already exists",
    "init Elm --address h:1 --declared-rate 1 --directory new": 'id = "Elm"',
    "init elm --address h --declared-rate 1 --directory new": 'address = "h"',
    "init elm --address 0.0.0.0:1 --declared-rate 1 --directory new": "wildcard",
    "init elm --address h:1 --declared-rate -1 --directory new": "declared_rate = -1",
    "init elm --address h:1 --declared-rate 1 --epsilon 0 --directory new": "epsilon_cap = 0",
    "init elm --address h:1 --declared-rate 1 --delta nan --directory new": "delta = NaN",
    "alliance build --output new": "at least one CARD",
    "alliance build alder.card.json --output alliance.json": "already exists",
    "alliance build alder.card.json --output new --revoke birch": "require --base",
    "alliance build alder.card.json --output new --ring-count 7": "ring_count = 7",
    "alliance build alder.card.json --output new --base-rate 2": "base_rate = 2",
    "alliance build alder.card.json --output new --genesis 2030-01-01T00:00": "--genesis",
    "alliance build alder.card.json --output new/v1.json": "cannot write",
    "alliance build --base alliance.json --output new": "nothing differs",
    "alliance build --base alliance.json --output new --revoke elm": "'elm' is not in version 1",
    "alliance build --base alliance.json --output new --ring-count 2": "cannot change",
    "alliance apply alliance.json --fingerprint 12345": "the fingerprint is",
    "alliance apply alder.card.json": 'expected "meshwell-alliance/1"',
    "audit": "contains no ledger.log",
    "audit --config absent.toml": "pass --config",
    "backup new": "has never run",
    "ingest alliance.json --rejects new/rejects.csv": "cannot write to new/rejects.csv",
    "backtest alliance.json --report new/report.html": "cannot write to new/report.html",
    "forget --transaction 1": "has no batches.log",
    "block elm": "'elm' is not a member",
    "block alder": "cannot block itself",
    "unblock birch": "not in blocked_members",
    "card update": "nothing differs",
    "card rotate-key --finish": "no key rotation is in progress",
    "unfence": "either PRODUCER_ID or --all",
    "frobnicate": "No such command",
}


@pytest.fixture
def run_failing_command(tmp_path, monkeypatch, capsys):
    """Run a command in a member's directory, and return its one line of error output."""
    create_alliance(tmp_path, ["alder", "birch"])
    monkeypatch.chdir(tmp_path / "alder")

    def run_command(arguments):
        monkeypatch.setattr(sys, "argv", ["meshwell", *arguments.split()])
        with pytest.raises(SystemExit) as raised:
            main()
        error_output = capsys.readouterr().err
        assert raised.value.code in (1, 2), arguments
        assert re.fullmatch(r"Error: .{10,}\n", error_output), arguments
        assert not list((tmp_path / "alder").glob("new*")), arguments
        return error_output

    with contextlib.closing(PortReservation()) as ports:  # No command may reach a real learner.
        address = f"127.0.0.1:{ports.allocate_ports(1)[0]}"
        update_member_file(Path("member.toml"), {"api_listen_address": address})
        yield run_command


@pytest.mark.parametrize("name", COMMANDS)
def test_help_describes_the_command_and_each_parameter(name, monkeypatch, capsys):
    monkeypatch.setattr(sys, "argv", ["meshwell", *name.split(), "--help"])
    with pytest.raises(SystemExit) as raised:
        main()
    assert raised.value.code == 0
    assert f"Usage: meshwell {name}" in capsys.readouterr().out
    command = COMMANDS[name]
    assert len(command.help.split()) >= 5
    options = [parameter for parameter in command.params if isinstance(parameter, click.Option)]
    assert [option.name for option in options if not option.help] == []


def test_usage_errors_print_one_line(run_failing_command):
    for name in LEAF_NAMES:
        assert "--no-such-option" in run_failing_command(f"{name} --no-such-option")
        for parameter in COMMANDS[name].params:
            if isinstance(parameter, click.Option) and re.match("int|float", parameter.type.name):
                assert "many" in run_failing_command(f"{name} {parameter.opts[0]} many")


@pytest.mark.parametrize("kind", INVALID_CONTENTS)
def test_unusable_file_prints_one_line(run_failing_command, tmp_path, kind):
    path = tmp_path / f"{kind}.csv"
    if INVALID_CONTENTS[kind] is not None:
        path.write_bytes(INVALID_CONTENTS[kind])
    for arguments in FILE_ARGUMENTS:
        assert "No such command" not in run_failing_command(arguments.format(path))


def test_invalid_request_names_the_cause(run_failing_command):
    for arguments, expected_message in INVALID_REQUESTS.items():
        assert expected_message in run_failing_command(arguments)


def test_commands_before_the_first_alliance_file(run_failing_command):
    Path("alliance.json").unlink()
    Path("rows.csv").write_text("amount,is_fraud\n1,0\n")
    for arguments in ("run", "ingest rows.csv", "snapshot export", "backup new", "block birch"):
        assert "meshwell alliance apply" in run_failing_command(arguments)
    assert "'distance_km'" in run_failing_command("data check rows.csv")


def test_mailed_file_and_dictated_fingerprint_are_accepted(run_failing_command):
    text = Path("alliance.json").read_text()
    Path("mailed.json").write_text(text, encoding="utf-8-sig", newline="\r\n")
    fingerprint = load_alliance(Path("alliance.json")).compute_fingerprint()
    arguments = ["alliance", "apply", "mailed.json", "--fingerprint"]
    result = CliRunner().invoke(root_command, [*arguments, fingerprint.upper().replace("-", " ")])
    assert "Installed version 1" in result.output


def test_command_starts_no_blas_threads():
    code = (
        "import atexit, os, meshwell.cli;"
        "atexit.register(lambda: print(len(os.listdir('/proc/self/task'))));"
        "meshwell.cli.main()"
    )
    output = subprocess.check_output([sys.executable, "-c", code, "budget"], env={}, text=True)
    assert output.split()[-1] == "1"
