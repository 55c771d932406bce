"""A loss of the data directory does not make a learner forget the rosters that it accepted."""

import shutil

import pytest

from meshwell.config import ConfigError, ConfigWatcher, get_start_marker_path
from meshwell.config.application import check_proposal, install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation
from tests.config.support import create_alliance, distribute_alliance, get_config_path


@pytest.fixture(params=["marker_file", "marker_link"])
def versions(tmp_path, request):
    """The first is applied. Two with a key rotation are copied into place before the wipe."""
    config_path, versions = get_config_path(tmp_path, "alder"), [create_alliance(tmp_path)]
    install_alliance(config_path, versions[0])
    if request.param == "marker_link":
        (tmp_path / "marker").mkdir()
        get_start_marker_path(config_path).symlink_to(tmp_path / "marker/started")
    watcher, member_paths = ConfigWatcher(config_path), set(config_path.parent.iterdir())
    watcher.config.data_directory.mkdir()
    for rotate_key in begin_key_rotation, finish_key_rotation:
        card = rotate_key(get_config_path(tmp_path, "birch"))
        versions.append(build_next_version(versions[-1], [card]))
        distribute_alliance(tmp_path, versions[-1])
        assert watcher.poll_files() == []
        watcher.save_accepted_copy()
    shutil.rmtree(watcher.config.data_directory)
    assert request.param == "marker_file" or set(config_path.parent.iterdir()) == member_paths
    return versions


def test_learner_starts_on_copied_roster_after_wipe(tmp_path, versions):
    assert ConfigWatcher(get_config_path(tmp_path, "alder")).alliance == versions[-1]


def test_next_version_can_be_applied_after_wipe(tmp_path, versions):
    card = begin_key_rotation(get_config_path(tmp_path, "cedar"))
    check_proposal(get_config_path(tmp_path, "alder"), build_next_version(versions[-1], [card]))


def test_withdrawn_key_does_not_return_after_wipe(tmp_path, versions):
    distribute_alliance(tmp_path, versions[1])
    with pytest.raises(ConfigError, match="older than the current version 3"):
        ConfigWatcher(get_config_path(tmp_path, "alder"))
