import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from meshwell.config import get_start_marker_path, load_member_config
from meshwell.operations.backup import MEMBER_DIRECTORY_NAME, create_backup
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import read_events
from tests.programs import find_program

UNIT_PATH = Path(__file__).parents[2] / "deploy/meshwell.service"
TEMPLATE_PATH = UNIT_PATH.with_name("meshwell@.service")


@pytest.mark.parametrize("unit_path", [UNIT_PATH, TEMPLATE_PATH], ids=lambda path: path.name)
def test_systemd_accepts_the_unit_without_warnings(tmp_path, unit_path):
    path = tmp_path / unit_path.name
    path.write_text(unit_path.read_text().replace("/opt/meshwell", sys.prefix))
    arguments = [find_program("systemd-analyze"), "verify", path]
    result = subprocess.run(arguments, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert unit_path.stem not in result.stdout + result.stderr


def test_template_has_every_setting_of_the_unit_that_names_no_path():
    pattern = r"(?m)^(?!Description|StateDirectory)\w+=[^/\n]*$"
    settings = re.findall(pattern, UNIT_PATH.read_text())
    assert "MemorySwapMax=0" in settings
    assert re.findall(pattern, TEMPLATE_PATH.read_text()) == settings


def read_unit_values(key):
    return " ".join(re.findall(rf"^{key}=(.*)", UNIT_PATH.read_text(), re.MULTILINE)).split()


def test_unit_pulls_in_the_wait_for_the_clock():
    assert "systemd-time-wait-sync.service" in read_unit_values("Wants")
    assert "time-sync.target" in read_unit_values("After")


@pytest.mark.parametrize("has_marker", [False, True])
def test_learner_writes_only_the_writable_paths_and_detects_a_wipe(tmp_path, has_marker):
    """Follows the documented steps, at a first installation and at an upgrade."""
    manual = (UNIT_PATH.parents[1] / "docs/operating/operating.md").read_text()
    script = re.search(r"cd /etc/meshwell && (.*?)```", manual, re.DOTALL)[1]
    assert read_unit_values("ProtectSystem") == ["strict"]

    def convert_path(key):
        (path,) = read_unit_values(key)
        return directory / Path(path).relative_to("/etc/meshwell")

    def run_learner():
        cluster.start()
        cluster.wait_until_ready()
        cluster.kill([0])

    def list_read_only_files():
        paths = set(directory.iterdir()) - {
            convert_path("ReadWritePaths"),
            data_directory,
            member.log_path,
        }
        return {path: (path.lstat().st_ino, path.lstat().st_mtime_ns) for path in paths}

    with Cluster(tmp_path, ClusterSettings(declared_rates=(1500.0,))) as cluster:
        member = cluster.members[0]
        directory = member.config.parent
        data_directory = load_member_config(member.config).data_directory
        if has_marker:
            run_learner()
        subprocess.run(["sh", "-ec", script], cwd=directory, check=True)
        files = list_read_only_files()
        if not has_marker:
            run_learner()
        assert convert_path("AssertPathIsSymbolicLink").is_symlink()
        marker_path = get_start_marker_path(member.config)
        assert marker_path.parent == convert_path("ReadWritePaths").resolve()
        assert not read_events(member, "rollback_detected")

        create_backup(member.config, tmp_path / "backup")
        copy_path = tmp_path / "backup" / MEMBER_DIRECTORY_NAME / ".member.toml.started"
        assert copy_path.read_bytes() == marker_path.read_bytes()
        shutil.rmtree(data_directory)
        run_learner()
        assert read_events(member, "rollback_detected")
        assert list_read_only_files() == files
