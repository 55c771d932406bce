"""The flows of docs/operating/membership.md and backup.md, on real learner processes."""

import contextlib
import json
import shutil
import signal

import pytest

from meshwell.client import SequenceError
from meshwell.config.member_edits import update_member_file
from meshwell.operations import audit_ledger
from tests.cli.members import MemberGroup, generate_batch, wait_for_full_mesh, wait_until


@pytest.fixture
def group(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as member_group:
        yield member_group


def test_join_rotate_and_revoke_without_restarts(group):
    alder, birch, cedar = group.start_alliance("alder", "birch", "cedar")
    cedar.build_alliance("own.json", cedar.card_path, birch.card_path, alder.card_path)
    assert (cedar.directory / "own.json").read_bytes() == group.get_alliance_path(1).read_bytes()

    # While cedar stays on version 1, it keeps its links and refuses only the new member.
    dogwood = group.create_member("dogwood")
    group.apply_next_version([alder, birch, dogwood], dogwood.card_path)
    dogwood.start()
    dogwood.wait_for_neighbors(alder, birch)
    cedar.wait_for_neighbors(alder, birch)
    output = dogwood.run("doctor", expected_status=1).stdout
    assert "failure neighbor cedar" in output
    assert "whether it has applied a version with your current card" in output
    assert "you should apply the newer one" in cedar.run("doctor").stdout
    cedar.run("alliance", "apply", group.get_alliance_path(2), input_text="y\n")
    all_members = [alder, birch, cedar, dogwood]
    wait_for_full_mesh(*all_members)

    birch.run("card", "rotate-key")
    group.apply_next_version(all_members, birch.card_path)
    birch.run("card", "rotate-key", "--finish")
    group.apply_next_version(all_members, birch.card_path)
    birch.config.key_path.unlink()  # The old key.
    wait_for_full_mesh(*all_members)

    group.apply_next_version([alder, birch, dogwood], "--revoke", "cedar")
    wait_for_full_mesh(alder, birch, dogwood)
    wait_until(lambda: cedar.get_status()["state"] == "isolated")
    result = alder.run("alliance", "apply", group.get_alliance_path(4), expected_status=1)
    assert "version 4 is older" in result.stderr
    shutil.copy(group.get_alliance_path(4), alder.config.alliance_path)
    wait_until(lambda: "version 4 is older" in alder.log_path.read_text())
    assert alder.get_status()["alliance_version"] == 5
    for member in all_members:
        assert member.log_path.read_text().count('"started"') == 1
        assert member.stop() == 0


def test_block_move_leave_and_return(group):
    alder, birch, cedar = group.start_alliance("alder", "birch", "cedar")
    report = alder.run("doctor").stdout
    assert all(
        f"ok      {name}" in report for name in ("neighbor birch", "neighbor cedar", "clock")
    )

    alder.run("block", "cedar")
    alder.wait_for_neighbors(birch)
    cedar.wait_for_neighbors(birch)
    alder.run("unblock", "cedar")
    wait_for_full_mesh(alder, birch, cedar)

    group.apply_next_version([alder, birch], "--remove", "cedar")
    wait_for_full_mesh(alder, birch)
    cedar.stop()
    cedar.process = None

    address = f"127.0.0.1:{group.ports.allocate_ports(1)[0]}"
    update_member_file(cedar.config_path, {"peer_listen_address": address})
    cedar.run("card", "update", "--address", address, "--declared-rate", 50)
    group.apply_next_version([alder, birch], cedar.card_path)
    difference = cedar.run("alliance", "diff", "alliance.json", group.get_alliance_path(3)).stdout
    assert f"-> {address}, rate 20/s -> 50/s" in difference
    cedar.run("alliance", "apply", group.get_alliance_path(3), input_text="y\n")
    assert "connection refused" in alder.run("doctor", expected_status=1).stdout
    cedar.start()
    wait_for_full_mesh(alder, birch, cedar)
    assert f"ok      neighbor cedar: {address}" in alder.run("doctor").stdout
    assert {entry["id"]: entry["slot"] for entry in alder.get_status()["neighbors"]}["cedar"] == 2


def test_own_cap_overrides_the_alliance_file(group):
    alder, birch = group.start_alliance("alder", "birch")
    spend = alder.get_status()["epsilon_spent"]
    update_member_file(alder.config_path, {"epsilon_cap": spend / 2})
    wait_until(lambda: alder.get_status()["state"] == "exhausted")
    birch.wait_for_neighbors()
    wait_until(lambda: "Cap reached" in alder.run("audit").stdout)
    assert "made under an earlier, higher cap" in alder.run("audit").stdout


@pytest.mark.parametrize("is_machine_lost", [False, True])
def test_backup_restore_and_unfence(group, is_machine_lost):
    alder, birch = group.start_alliance("alder", "birch")
    backup_directory = group.root / "backup"
    alder.call_api("put_batch", "feed", 0, generate_batch(0))
    alder.run("backup", backup_directory)
    assert "locked" in alder.run("restore", backup_directory, expected_status=1).stderr
    for sequence in (1, 2):
        alder.call_api("put_batch", "feed", sequence, generate_batch(sequence))
    backup_record_count = audit_ledger(backup_directory / "logs").record_count
    wait_until(lambda: audit_ledger(alder.config.data_directory).record_count > backup_record_count)
    before = alder.get_status()
    anchor = json.loads(alder.run("audit", "--json").stdout)["anchor"]
    alder.stop(signal.SIGKILL)

    if is_machine_lost:
        shutil.rmtree(alder.directory)
        shutil.copytree(backup_directory / "member", alder.directory)
    assert "--epsilon" in alder.run("restore", backup_directory, expected_status=1).stderr
    alder.run("restore", backup_directory, input_text="4\n")
    assert ("cannot be checked" in alder.run("audit", "--anchor", anchor).stdout) == is_machine_lost
    alder.start()
    wait_for_full_mesh(alder, birch)
    wait_until(lambda: alder.get_status()["state"] == "active")
    after = alder.get_status()
    assert after["transaction_count"] == 50
    assert before["epsilon_spent"] <= after["epsilon_spent"] <= after["epsilon_cap"] == 4
    assert after["round"] > before["round"]

    # Rows without a time stay fenced, however a producer resends them.
    with pytest.raises(SequenceError):
        alder.call_api("put_batch", "feed", 3, generate_batch(3))
    receipts = [alder.call_api("put_batch", "feed", i, generate_batch(i)) for i in (1, 2, 3)]
    assert [receipt.fenced_row_count for receipt in receipts] == [50, 50, 50]
    assert "150 of 150 recent rows of kind labelled are not shared" in alder.run("doctor").stdout

    alder.run("unfence", "other", input_text="n\n", expected_status=1)
    assert alder.call_api("get_producer", "other").is_fenced
    alder.run("unfence", "other", input_text="y\n")
    assert not alder.call_api("get_producer", "other").is_fenced
    assert alder.call_api("get_producer", "third").is_fenced
    alder.run("unfence", "--all", "--yes")
    assert not alder.call_api("get_producer", "third").is_fenced
    report = alder.run("audit").stdout
    assert "PASSED" in report
    assert "Disk restored" in report
    assert "Unfenced producer 'other'" in report and "Unfenced every producer" in report


def test_lost_key_is_replaced_only_with_each_members_consent(group):
    alder, birch = group.start_alliance("alder", "birch")
    birch.call_api("put_batch", "feed", 0, generate_batch(0))
    birch.stop()
    for path in (birch.config.key_path, birch.config_path, birch.config.alliance_path):
        path.unlink()
    birch.run_init(group.ports.allocate_ports(2))
    path, consent = group.get_alliance_path(2), ("--accept-new-key", "birch")
    fingerprint = alder.build_alliance(path, birch.card_path, "--base", "alliance.json", *consent)
    arguments = ("alliance", "apply", path, "--fingerprint", fingerprint)
    assert "not signed by its key" in alder.run(*arguments, expected_status=1).stderr
    assert "NOT SIGNED BY THE PREVIOUS KEY" in alder.run(*arguments, *consent).stdout
    birch.run(*arguments)
    birch.start()
    wait_for_full_mesh(alder, birch)
    assert birch.get_status()["transaction_count"] == 50


def test_starting_from_a_backup_without_restore_is_a_known_loss(group):
    alder, birch = group.start_alliance("alder", "birch")
    alder.run("backup", group.root / "backup")
    for member in (alder, birch):  # No neighbor remains to prove the loss.
        member.stop()
    shutil.rmtree(alder.directory)
    shutil.copytree(group.root / "backup/member", alder.directory)
    alder.start()
    wait_until(alder.get_status)
    assert alder.get_status()["is_rollback_unresolved"] and not alder.call_api("is_ready")
