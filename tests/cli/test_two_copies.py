"""Two running copies of one member, on real learner processes."""

import contextlib
import shutil

import pytest

from meshwell.config.member_edits import update_member_file
from tests.cli.members import MemberGroup, wait_for_full_mesh, wait_until


def create_copy(group, member, can_reach_original):
    copy = group.create_member("standby")
    changes = {
        key: getattr(copy.config, key) for key in ("peer_listen_address", "api_listen_address")
    }
    if not can_reach_original:
        unused_address = f"127.0.0.1:{group.ports.allocate_ports(1)[0]}"
        changes["peer_address_overrides"] = {member.id: unused_address}
    shutil.rmtree(copy.directory)
    shutil.copytree(member.directory, copy.directory, ignore=shutil.ignore_patterns("data"))
    copy.id, copy.config = member.id, update_member_file(copy.config_path, changes)
    return copy


@pytest.mark.parametrize("has_common_neighbor", [False, True])
def test_later_copy_stops_permanently(tmp_path, has_common_neighbor):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, birch = group.start_alliance("alder", "birch")
        standby = create_copy(group, birch, can_reach_original=not has_common_neighbor)
        if not has_common_neighbor:
            standby.run("block", "alder")
        standby.start()
        wait_until(lambda: standby.get_status()["state"] == "superseded")
        assert standby.stop() == 0
        assert "stopped permanently" in standby.run("audit").stdout
        wait_for_full_mesh(alder, birch)
        assert "stopped permanently" not in birch.run("audit").stdout

        birch.stop()
        standby.start()
        wait_until(lambda: standby.get_status()["state"] == "superseded")
        assert "another copy" in standby.run("doctor", expected_status=1).stdout
        status = standby.get_status()
        assert (status["release_count"], status["neighbors"]) == (0, [])

        standby.stop()
        standby.run("backup", tmp_path / "backup")
        standby.run("restore", tmp_path / "backup", "--epsilon", 4)
        update_member_file(standby.config_path, {"blocked_members": []})
        standby.start()
        wait_for_full_mesh(alder, standby)
