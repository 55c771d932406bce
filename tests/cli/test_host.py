"""`meshwell host` with real learners, and a stand-in for systemd."""

import contextlib
import json
import os
import re
import sys
import tempfile
from pathlib import Path

import pytest

from meshwell.client import Client
from meshwell.config import ConfigError, load_member_config, parse_address
from meshwell.config.member_edits import update_member_file
from meshwell.operations.hosting import read_member_table
from meshwell_testbed.cluster.ports import PortReservation
from tests.cli.members import run_meshwell, wait_until
from tests.node.support import generate_rows

TABLE = (
    "\ufeffmember_id, declared_rate,epsilon,feed\r\nalder,20,,\r\n birch ,2.5,2,nightly\r\n,,,\r\n"
)


@pytest.fixture
def run_host(tmp_path, monkeypatch):
    script_path = Path(__file__).with_name("fake_systemctl.py")
    (tmp_path / "systemctl").write_text(f'#!/bin/sh\nexec {sys.executable} {script_path} "$@"\n')
    (tmp_path / "systemctl").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")
    monkeypatch.setenv("MESHWELL_HOST_ROOT", str(tmp_path / "members"))
    yield lambda *arguments, **options: run_meshwell("host", *arguments, cwd=tmp_path, **options)
    if list(tmp_path.glob("*.pid")):
        run_meshwell("host", "stop", cwd=tmp_path)


def create_members(run_host, tmp_path, table):
    (tmp_path / "table.csv").write_text(table)
    run_host("create", "table.csv", "--address", "127.0.0.1:17400", "--data-root", "data")
    return {path.parent.name: path for path in sorted(tmp_path.glob("members/*/member.toml"))}


def test_create_adds_only_new_members_with_their_own_keys_and_ports(run_host, tmp_path):
    create_members(run_host, tmp_path, TABLE)
    files = {path: path.read_bytes() for path in tmp_path.glob("members/*/*.*")}
    table = "member_id,declared_rate\nash,1\nbirch,9\n"
    configs = list(map(load_member_config, create_members(run_host, tmp_path, table).values()))
    assert all(path.read_bytes() == content for path, content in files.items())
    assert [(x.member_id, x.epsilon_cap, x.share_delay_s.labelled) for x in configs] == [
        ("alder", 4, 60),
        ("ash", 4, 60),
        ("birch", 2, 5 * 86_400),
    ]
    addresses = [item for x in configs for item in (x.peer_listen_address, x.api_listen_address)]
    assert sorted(parse_address(item)[1] for item in addresses) == list(range(17_400, 17_406))
    assert len({x.key_path.read_bytes() for x in configs}) == 3
    assert len({x.data_directory for x in configs}) == len({x.tokens for x in configs}) == 3


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("../cedar,1", "id"),
        ("cedar", "declared_rate is missing"),
        ("cedar,many", "declared_rate"),
        ("cedar,-1", "declared_rate"),
        ("cedar,1,0", "epsilon_cap"),
        ("cedar,1,4,daily", "feed"),
        ("cedar,1,500,4,live", "more cells"),
        ("alder,1", "is repeated"),
    ],
)
def test_invalid_row_is_named(tmp_path, row, message):
    (tmp_path / "table.csv").write_text(TABLE + row)
    with pytest.raises(ConfigError, match=f"line 5: .*{message}"):
        read_member_table(tmp_path / "table.csv")


def test_one_cap_is_not_restored_for_members_with_different_caps(run_host, tmp_path):
    create_members(run_host, tmp_path, TABLE)
    arguments = "restore", "backups/{id}", "--epsilon", 4
    assert "alder has 4, birch has 2" in run_host("each", *arguments, expected_status=1).stderr
    result = run_host("each", "--member", "alder", *arguments, expected_status=1)
    assert "manifest.json" in result.stdout


def test_members_start_restart_and_report_their_state(run_host, tmp_path):
    def get_statuses(expected_status=0):
        return json.loads(run_host("status", "--json", expected_status=expected_status).stdout)

    def read_pids():
        return {path.stem: path.read_text() for path in tmp_path.glob("*.pid")}

    paths = create_members(run_host, tmp_path, TABLE + "cedar,5\n")
    cards = tmp_path.glob("members/*/*.card.json")
    output = run_meshwell("alliance", "build", *cards, "--output", "v1.json", cwd=tmp_path).stdout
    fingerprint = re.search(r"fingerprint: (\S+)", output)[1]
    assert "alder, birch, cedar" in run_host("each", "audit", expected_status=1).stderr
    run_host("each", "alliance", "apply", "v1.json", "--fingerprint", fingerprint)
    with contextlib.closing(PortReservation()) as ports:
        addresses = {key: [f"127.0.0.1:{x}" for x in ports.allocate_ports(2)] for key in paths}
        overrides = {key: pair[0] for key, pair in addresses.items()}
        for key, path in paths.items():
            changes = zip(
                ("peer_listen_address", "api_listen_address"), addresses[key], strict=True
            )
            update_member_file(path, dict(changes) | {"peer_address_overrides": overrides})
        run_host("start")
        for row_count, path in enumerate(paths.values(), start=1):
            with Client.from_config(load_member_config(path)) as client:
                wait_until(client.is_ready)
                client.put_batch("test", 0, generate_rows(row_count))
        pids = read_pids()
        run_host("stop", "--member", "birch")
        assert "birch stays stopped" in run_host("restart").stdout
        assert read_pids().keys() == {"alder", "cedar"}
        assert not set(pids.values()) & set(read_pids().values())
        assert "birch: down" in run_host("status", expected_status=1).stdout
        run_host("restart", "--member", "birch")
        assert [status["transaction_count"] for status in get_statuses().values()] == [1, 2, 3]
        run_host("each", "backup", "backups/{id}")
        assert {path.name for path in (tmp_path / "backups").iterdir()} == paths.keys()
        assert all((path.parent / "marker" / "started").exists() for path in paths.values())

        pids = read_pids()
        load_member_config(paths["alder"]).key_path.unlink()
        assert "alder is down" in run_host("restart", "--timeout", 2, expected_status=1).stderr
        assert read_pids()["birch"] == pids["birch"]
        assert [key for key, status in get_statuses(1).items() if not status["is_ready"]] == [
            "alder"
        ]


def test_each_imports_no_module_of_the_working_directory(run_host, tmp_path):
    create_members(run_host, tmp_path, TABLE)
    for name in ("meshwell", "click", "json"):
        (tmp_path / f"{name}.py").write_text("raise SystemExit('imported')")
    result = run_host(
        "each", "--", "--version", command=[Path(sys.executable).with_name("meshwell")]
    )
    assert "alder: meshwell, version" in result.stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change its user")
@pytest.mark.parametrize("arguments", [["status"], ["restart", "--timeout", 1]])
def test_root_reads_no_token_that_the_owner_cannot(run_host, tmp_path, monkeypatch, arguments):
    (tmp_path / "systemctl").write_text("#!/bin/sh\n")
    with tempfile.TemporaryDirectory() as name:  # Only its owner can enter `tmp_path`.
        (root := Path(name)).chmod(0o755)
        monkeypatch.setenv("MESHWELL_HOST_ROOT", str(root / "members"))
        create_members(run_host, tmp_path, "member_id,declared_rate\nalder,1")
        (secret_path := root / "secret").write_text("s" * 32)
        secret_path.chmod(0o640)
        tokens = {"ingest": "i" * 32, "score": "c" * 32, "monitor": f"file:{secret_path}"}
        update_member_file(path := root / "members/alder/member.toml", {"tokens": tokens})
        for owned_path in (root / "members", path.parent, path):
            os.chown(owned_path, 2_000, 2_000)
        result = run_host(*arguments, expected_status=1)
        assert f"{secret_path}: Permission denied" in result.stdout + result.stderr
