"""A command that is refused changes no file."""

import os
import re
import shutil
import socket
from contextlib import ExitStack, closing

import pytest

from meshwell.config import get_start_marker_path, load_member_config, parse_address
from meshwell.config.member_edits import update_member_file
from meshwell.core.start_marker import write_start_marker
from meshwell.operations import create_backup
from meshwell.storage import lock_directory
from meshwell_testbed.cluster.ports import PortReservation
from tests.cli.members import run_meshwell
from tests.config.support import get_config_path
from tests.operations.ledgers import (
    FILE_SYSTEM,
    append_records,
    create_records,
    flip_bit,
    read_tree,
    store_identity,
)

RESTORE, BACKUP = "restore ../backup --epsilon 4", "backup ../backups/new"


@pytest.fixture
def resources(tmp_path, config_path):
    """Both members have run, and the first has spent more and made a backup."""
    with ExitStack() as stack:
        ports = stack.enter_context(closing(PortReservation())).allocate_ports(3)
        peer, api, neighbor = (f"127.0.0.1:{port}" for port in ports)
        overrides = {"alder": peer, "birch": neighbor}
        addresses = {"peer_listen_address": peer, "api_listen_address": api}
        update_member_file(config_path, {**addresses, "peer_address_overrides": overrides})
        for path, record_count in (config_path, 10), (get_config_path(tmp_path, "birch"), 2):
            records = create_records(record_count, wall_s=1_900_000_000 + record_count)
            append_records(path.parent / "data", records)
            write_start_marker(FILE_SYSTEM, get_start_marker_path(path), records[-1])
            store_identity(path)
        create_backup(config_path, tmp_path / "backup")
        yield stack


def apply_fault(config_path, fault, resources):
    config = load_member_config(config_path)
    if fault == "other_member":
        update_member_file(config_path, {"data_directory": "../birch/data"})
    elif fault == "wiped":
        shutil.rmtree(config.data_directory)
    elif fault == "shortened":
        write_start_marker(FILE_SYSTEM, get_start_marker_path(config_path), *create_records(1, 20))
    elif fault == "truncated":
        os.truncate(config.data_directory / "batches.log", 4_096)
    elif fault == "running":
        resources.enter_context(closing(lock_directory(FILE_SYSTEM, config.data_directory)))
    elif fault.endswith("_address"):
        resources.enter_context(socket.create_server(parse_address(getattr(config, fault))))
    else:
        flip_bit(config.data_directory / fault, 3)


@pytest.mark.parametrize(
    ("faults", "command", "expected_error"),
    [
        ("other_member", "run", "member_id='birch'"),
        ("other_member", RESTORE, "member_id='birch'"),
        ("other_member", BACKUP, "member_id='birch'"),
        ("other_member", "audit", "member_id='birch'"),
        ("other_member", "doctor", "failed checks: data"),
        ("other_member checkpoint.log", "run", "corrupt"),
        ("other_member checkpoint.log", RESTORE, "another member's"),
        ("wiped api_listen_address", "run", "cannot listen"),
        ("wiped peer_listen_address", "run", "cannot listen"),
        ("wiped", "restore ../backup", "state the cap"),
        ("wiped", "restore ../backup --epsilon 0", "epsilon_cap"),
        ("wiped", BACKUP, "contains no logs"),
        ("shortened", "audit", "the ledger ends before"),
        ("running", "run", "locked"),
        ("running", RESTORE, "locked"),
        ("ledger.log", "run", "corrupt"),
        ("batches.log", BACKUP, "corrupt"),
        ("ledger.log", "doctor", "failed checks: data"),
        ("batches.log", "doctor", "failed checks: data"),
        ("checkpoint.log", "doctor", "failed checks: data"),
        ("shortened truncated", "run", "corrupt"),
        ("", "restore ../backup --epsilon 5", "does not raise it"),
        ("", "block nobody", "not a member"),
        ("", "block alder", "cannot block itself"),
        ("", "card update", "nothing differs"),
        ("", "card rotate-key --finish", "no key rotation"),
        ("", "card api-certificate not/a/host", "not/a/host"),
        ("", "alliance apply alliance.json --fingerprint 0", "the fingerprint is"),
        ("", "alliance build alder.card.json --output alliance.json", "already exists"),
        ("", "init alder --address 127.0.0.1:1 --declared-rate 1", "already exists"),
    ],
)
def test_refused_command_changes_nothing(
    tmp_path, config_path, resources, faults, command, expected_error
):
    for fault in faults.split():
        apply_fault(config_path, fault, resources)
    expected_tree = read_tree(tmp_path)
    result = run_meshwell(*command.split(), cwd=config_path.parent, expected_status=1)
    assert re.search(expected_error, result.stderr)
    assert read_tree(tmp_path) == expected_tree
