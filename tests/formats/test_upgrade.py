"""A member of release 0.2.0 keeps its models, rounds and ledger through the upgrade."""

import json
import shutil
import signal
from contextlib import closing

import pytest

from meshwell.config.member_edits import update_member_file
from tests.cli.members import MESHWELL, MemberGroup, wait_for_full_mesh, wait_until
from tests.formats.previous_release import (
    PREVIOUS_PROGRAM,
    TRAINED_DIRECTORY,
    read_scores,
    read_state,
    start_trained_alliance,
)


def start_and_check_state(member, expected, tolerance):
    """`tolerance` bounds the change of a probability. The untrained model gives 0.2."""
    update_member_file(member.config_path, {"columns": {"channel": "shared"}})
    member.start()
    state = read_state(member)
    assert state["transaction_count"] == expected["transaction_count"] > 0
    assert state["round"] > expected["round"]
    assert 3.9 < expected["epsilon_spent"] <= state["epsilon_spent"] <= 4
    for model in ("snapshot", "local"):
        assert expected[model][1] > 0.4
        assert state[model] == pytest.approx(expected[model], abs=tolerance)
    result = json.loads(member.run("audit", "--json", "--anchor", expected["anchor"]).stdout)
    assert result["anchor_note"] == ""


def check_model_stays_trained(members):
    """The fraud rates in the rows were 0.01 and 0.6."""
    wait_for_full_mesh(*members)
    for member in members:
        wait_until(lambda member=member: member.get_status()["release_count"] > 50)
        chip_score, online_score = read_scores(member, "snapshot")
        assert chip_score < 0.15 and online_score > 0.3
        member.run("audit")


def test_stopped_alliance_continues_from_its_trained_model(tmp_path):
    expected = json.loads((TRAINED_DIRECTORY / "expected.json").read_text())
    with closing(MemberGroup(tmp_path)) as group:
        members = group.copy_members(TRAINED_DIRECTORY, *expected)
        for member in members:  # Alone, so that no neighbor supplies the model.
            start_and_check_state(member, expected[member.id], tolerance=0.01)
            member.stop(signal.SIGKILL)
        for member in members:
            member.start()
        check_model_stays_trained(members)


@pytest.mark.skipif(PREVIOUS_PROGRAM is None, reason="MESHWELL_PREVIOUS is not set")
def test_running_alliance_upgrades_one_member_at_a_time(tmp_path):
    def upgrade_member(member):
        state = read_state(member)
        member.run("backup", tmp_path / f"{member.id}-backup")
        member.stop()
        member.command = MESHWELL
        start_and_check_state(member, state, tolerance=0.15)

    with closing(MemberGroup(tmp_path, [PREVIOUS_PROGRAM])) as group:
        members = start_trained_alliance(group, "alder", "birch", "cedar", "dogwood")
        alder, birch, cedar, dogwood = members
        upgrade_member(alder)
        upgrade_member(birch)
        wait_for_full_mesh(alder, birch)
        wait_for_full_mesh(cedar, dogwood)
        findings = alder.run("doctor", "--all").stdout
        assert findings.count("runs an older release (wire version 1,") == 2
        upgrade_member(cedar)
        upgrade_member(dogwood)
        check_model_stays_trained(members)

        transaction_count = birch.get_status()["transaction_count"]
        birch.stop()
        shutil.copy(tmp_path / "birch-backup/member/member.toml", birch.config_path)
        birch.start([PREVIOUS_PROGRAM])
        assert birch.process.wait() == 1
        assert "format version 2" in birch.log_path.read_text()
        shutil.rmtree(birch.config.data_directory)
        birch.run("restore", tmp_path / "birch-backup", "--epsilon", 4)
        update_member_file(birch.config_path, {"columns": {"channel": "shared"}})
        birch.start()
        check_model_stays_trained(members)
        assert birch.get_status()["transaction_count"] == transaction_count
