"""An operator's command leaves a learner that starts, on each layout of users and volumes."""

import contextlib
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import meshwell
from meshwell.config.member_edits import update_member_file
from tests.cli.members import MESHWELL, MemberGroup, run_meshwell, wait_until
from tests.node.support import generate_rows
from tests.programs import find_program, skip_outside_ci

USER_ID, GROUP_ID = 12_345, 2_000
USER_OPTIONS = [f"--reuid={USER_ID}", f"--regid={GROUP_ID}", "--clear-groups"]
USER_COMMAND = ["setpriv", *USER_OPTIONS, *MESHWELL]


def require_other_user(path=meshwell.__file__, command=USER_COMMAND):
    """Only a lack of permission skips the test. Any other failure of `command` fails it."""
    if os.geteuid():
        skip_outside_ci("only root can change its user")
    probe = [sys.executable, "-c", "import sys; open(sys.argv[1])", path]  # runs no project code
    subprocess.run(probe, cwd="/", check=True)
    if subprocess.run([find_program("setpriv"), *USER_OPTIONS, *probe], cwd="/").returncode:
        pytest.skip(f"another user cannot start {sys.executable}, or cannot read {path}")
    subprocess.run([*command, "--version"], cwd="/", check=True)


def test_only_an_unreadable_installation_is_skipped(tmp_path):
    require_other_user()
    outcomes = pytest.skip.Exception, subprocess.CalledProcessError
    (path := tmp_path / "private").touch(0o600)
    with pytest.raises(outcomes) as unreadable:
        require_other_user(path)
    with pytest.raises(outcomes) as broken:
        require_other_user(command=["false"])
    assert (unreadable.type, broken.type) == outcomes


@pytest.fixture
def group():
    require_other_user()
    with (
        tempfile.TemporaryDirectory() as name,  # Only root can enter `tmp_path`.
        contextlib.closing(MemberGroup(Path(name))) as group,
    ):
        group.root.chmod(0o755)
        yield group


def set_owner(path, user_id):
    """The learner reaches root's paths by its group, as under `fsGroup` in Kubernetes."""
    os.chown(path, user_id, GROUP_ID)
    modes = (0o700, 0o600) if user_id else (0o2770, 0o640)
    path.chmod(modes[path.is_file()])


@pytest.mark.parametrize(("file_owner", "volume_owner"), [(USER_ID, USER_ID), (USER_ID, 0), (0, 0)])
def test_learner_starts_after_each_command(group, file_owner, volume_owner):
    def check_start():
        member.start(USER_COMMAND)
        wait_until(member.get_status)

    def run_command(*arguments):
        assert "run this as" in member.run(*arguments, expected_status=1).stderr
        return run_meshwell(*arguments, cwd=member.directory, command=USER_COMMAND).stdout

    member = group.create_member("alder")
    data, marker, backups = volumes = [group.root / x for x in ("data", "marker", "backups")]
    paths = {"data_directory": str(data), "start_marker_path": f"{marker}/started"}
    update_member_file(member.config_path, paths)
    group.apply_next_version([member], member.card_path)
    for path in member.directory, *member.directory.iterdir():
        set_owner(path, file_owner)
    for volume in volumes:
        volume.mkdir(exist_ok=True)
        set_owner(volume, volume_owner)
    check_start()
    rows = [row | {"transaction_id": f"t{index}"} for index, row in enumerate(generate_rows(10))]
    member.call_api("put_batch", "feed", 0, rows)
    member.run("backup", backups / "root")
    run_meshwell("backup", backups / "user", cwd=member.directory, command=USER_COMMAND)
    member.stop()
    assert "Erased 1 " in run_command("forget", "--transaction", "t7")
    run_command("restore", backups / "user", "--epsilon", 4)
    check_start()
    member.stop()
    for path in data.glob("*.*"):
        path.unlink()
    run_command("restore", backups / "user", "--epsilon", 4)
    check_start()
    assert member.get_status()["transaction_count"] == 10
