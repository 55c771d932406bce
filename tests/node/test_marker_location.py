"""A learner runs only where it can keep its start marker, wherever its member file is."""

import os
import shutil

import pytest

from meshwell.config import ConfigError, get_start_marker_path, load_member_config
from meshwell.config.member_edits import update_member_file
from meshwell.node import run_learner
from meshwell.operations.backup import MEMBER_DIRECTORY_NAME, create_backup
from meshwell_testbed.cluster import Cluster, ClusterSettings
from tests.node.support import read_events


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", ClusterSettings(declared_rates=(1500.0,))) as cluster:
        yield cluster


def run_and_kill(cluster):
    cluster.start()
    cluster.wait_until_ready()
    cluster.kill([0])


@pytest.mark.parametrize(
    ("setting", "problem"),
    [
        (None, r"mode 0700\) is read-only for user \d+"),
        ("/absent/started", "is no directory"),
        ("data/started", "lost with data_directory"),
        ("..", "is a directory"),
    ],
)
def test_start_without_a_usable_marker_is_refused(cluster, monkeypatch, setting, problem):
    config_path, has_access = cluster.members[0].config, os.access
    config = update_member_file(config_path, {"start_marker_path": setting})
    monkeypatch.setattr(  # Permissions do not restrict root.
        os,
        "access",
        lambda path, mode, **options: path != config_path.parent and has_access(path, mode),
    )
    with pytest.raises(ConfigError, match=f"start marker .*{problem}; set start_marker_path"):
        run_learner(config_path)
    assert not (config.data_directory / "ledger.log").exists()


@pytest.mark.parametrize("is_set_after_the_loss", [False, True])
def test_marker_on_another_volume_reveals_a_wipe(cluster, tmp_path, is_set_after_the_loss):
    member, marker_path = cluster.members[0], tmp_path / "started"
    if is_set_after_the_loss:
        run_and_kill(cluster)
    update_member_file(member.config, {"start_marker_path": str(marker_path)})
    if not is_set_after_the_loss:
        run_and_kill(cluster)
        assert not get_start_marker_path(member.config).exists()
    assert not read_events(member, "rollback_detected")
    shutil.rmtree(load_member_config(member.config).data_directory)
    run_and_kill(cluster)
    assert read_events(member, "rollback_detected")
    create_backup(member.config, tmp_path / "backup")
    copy_path = tmp_path / "backup" / MEMBER_DIRECTORY_NAME / ".member.toml.started"
    assert copy_path.read_bytes() == marker_path.read_bytes()
