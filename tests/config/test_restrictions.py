"""A column is shared only by a decision, and no replacement of the member file makes one."""

import shutil

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.config import ConfigError, ConfigWatcher, load_member_config
from meshwell.config.application import install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.card_signing import load_card
from meshwell.config.member_edits import update_member_file
from meshwell.config.restrictions import list_restriction_paths
from meshwell.features import DEFAULT_FEATURES, FeatureSpec, Field
from meshwell.features.column_policy import ColumnPolicy
from meshwell.operations import create_backup, restore_backup
from tests.config.support import create_alliance, get_config_path
from tests.operations.ledgers import append_batches, append_records, create_records

RESTRICTIONS = {
    "columns": {"distance_km": "local"},
    "blocked_members": ("birch",),
    "automatic_changes": ("revocations",),
}


@pytest.mark.parametrize("name", [*DEFAULT_FEATURES.column_names, "is_fraud"])
def test_default_name_is_shared_only_in_its_default_role(name):
    founding, policy = Field(("store",), 9), ColumnPolicy({"store": "shared", "label": "shared"})
    appended = FeatureSpec("label", (founding, Field((name, "store"), 9, is_appended=True)))
    assert policy.list_undecided_columns(appended) == [name]
    assert policy.is_sharing_paused(FeatureSpec(name, (founding,))) == (name != "is_fraud")
    local_names = policy.list_local_columns(FeatureSpec("label", (Field((name,), 9),)))
    assert local_names == [name] * (name == "is_fraud")


@pytest.fixture
def config_path(tmp_path):
    create_alliance(tmp_path)
    append_records(tmp_path / "alder/data", create_records(3))
    append_batches(tmp_path / "alder/data", [b"batch"])
    return get_config_path(tmp_path, "alder")


def restrict_member(config_path):
    """Edit the file of a running learner, and return the earlier content."""
    content, watcher = config_path.read_bytes(), ConfigWatcher(config_path)
    watcher.save_accepted_copy()
    update_member_file(config_path, RESTRICTIONS)
    watcher.poll_files()
    watcher.save_accepted_copy()
    return content, watcher


def list_local_columns(watcher):
    return watcher.config.column_policy.list_local_columns(watcher.alliance.features)


def get_restrictions(config_path):
    return {key: getattr(ConfigWatcher(config_path).config, key) for key in RESTRICTIONS}


def replace_key(config_path):
    """Follow the manual's steps for a lost key, and return the new member file."""
    alliance, directory = ConfigWatcher(config_path).alliance, config_path.parent.with_name("new")
    arguments = f"init alder --address 127.0.0.1:7400 --declared-rate 10 --directory {directory}"
    arguments += f" --data-directory {config_path.parent / 'data'}"
    CliRunner().invoke(root_command, arguments.split(), catch_exceptions=False)
    cards = [load_card(directory / "alder.card.json")]
    version = build_next_version(alliance, cards, new_key_member_ids=["alder"])
    install_alliance(directory / "member.toml", version)
    return directory / "member.toml"


@pytest.mark.parametrize("copy_index", [0, 1])
@pytest.mark.parametrize("is_damaged", [False, True])
def test_column_stays_local_until_it_is_declared_shared(config_path, copy_index, is_damaged):
    content, running = restrict_member(config_path)
    config_path.write_bytes(content)
    (path := list_restriction_paths(config_path, running.config)[copy_index]).unlink()
    if is_damaged:
        path.write_text("{")
    running.poll_files()
    for watcher in running, ConfigWatcher(config_path):
        assert list_local_columns(watcher) == ["distance_km"]
        assert "[columns] omits distance_km" in watcher.error
        watcher.save_accepted_copy()
    create_backup(config_path, backup_directory := config_path.parent.with_name("backup"))
    columns = load_member_config(backup_directory / "member/member.toml").columns
    assert columns == {"distance_km": "local"}
    update_member_file(config_path, {"columns": {"distance_km": "shared"}})
    assert (running.poll_files(), list_local_columns(running)) == ([], [])
    running.save_accepted_copy()
    config_path.write_bytes(content)
    assert list_local_columns(ConfigWatcher(config_path)) == []


@pytest.mark.parametrize("columns", [{}, {"distance_km": "shared"}])
def test_local_column_of_a_lost_process_stays_local_until_an_edit(config_path, columns):
    update_member_file(config_path, {"columns": columns})
    (running := ConfigWatcher(config_path)).add_lost_columns(frozenset(["distance_km"]))
    running.poll_files()
    running.save_accepted_copy()
    for watcher in running, ConfigWatcher(config_path):
        assert list_local_columns(watcher) == ["distance_km"]
        assert "distance_km" in watcher.error
    for decision in "local", "shared":
        update_member_file(config_path, {"columns": {"distance_km": decision}})
        assert running.poll_files() == []
    assert list_local_columns(running) == []


def test_learner_does_not_start_if_every_copy_is_damaged(config_path):
    _, watcher = restrict_member(config_path)
    for path in list_restriction_paths(config_path, watcher.config):
        path.write_text("{")
    with pytest.raises(ConfigError, match=r"check \[columns\]"):
        ConfigWatcher(config_path)


def test_new_key_keeps_the_restrictions(config_path):
    restrict_member(config_path)
    assert get_restrictions(replace_key(config_path)) == RESTRICTIONS


def test_new_key_shares_no_row_if_the_earlier_decisions_are_unknown(config_path):
    watcher = ConfigWatcher(replace_key(config_path))
    assert watcher.config.column_policy.is_sharing_paused(watcher.alliance.features)


@pytest.mark.parametrize("is_data_lost", [False, True])
def test_restore_with_the_member_file_of_the_backup_keeps_later_restrictions(
    tmp_path, config_path, is_data_lost
):
    update_member_file(config_path, {"columns": {"distance_km": "shared"}})
    create_backup(config_path, tmp_path / "backup")
    restrict_member(config_path)
    if is_data_lost:
        shutil.rmtree(config_path.parent / "data")
    shutil.copytree(tmp_path / "backup/member", config_path.parent, dirs_exist_ok=True)
    restore_backup(config_path, tmp_path / "backup", lambda: 4.0)
    assert get_restrictions(config_path) == RESTRICTIONS
