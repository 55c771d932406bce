"""A roster that the learner accepted must not stop its start after a loss of the data directory."""

import shutil

import pytest

from meshwell.config import ConfigError, ConfigWatcher
from meshwell.config.application import install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation
from tests.config.support import create_alliance, distribute_alliance, get_config_path


@pytest.mark.xfail(
    strict=True, raises=ConfigError, reason="only the data directory has the newer copy"
)
def test_learner_starts_on_copied_roster_after_wipe(tmp_path):
    config_path = get_config_path(tmp_path, "alder")
    install_alliance(config_path, alliance := create_alliance(tmp_path))
    watcher = ConfigWatcher(config_path)
    watcher.config.data_directory.mkdir()
    for rotate_key in begin_key_rotation, finish_key_rotation:
        alliance = build_next_version(alliance, [rotate_key(get_config_path(tmp_path, "birch"))])
        distribute_alliance(tmp_path, alliance)
        assert watcher.poll_files() == []
        watcher.save_accepted_copy()
    shutil.rmtree(watcher.config.data_directory)
    assert ConfigWatcher(config_path).alliance == alliance
