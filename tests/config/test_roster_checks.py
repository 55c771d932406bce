"""A roster is checked alike whether it is applied or copied, to a running or a stopped learner."""

import errno
import shutil
import ssl
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import asdict, replace

from meshwell.config import (
    ConfigError,
    ConfigWatcher,
    RosterEntry,
    load_member_config,
    save_alliance,
)
from meshwell.config.application import check_proposal, install_alliance
from meshwell.config.building import build_next_version
from meshwell.config.card_signing import load_card, sign_card, verify_alliance
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation, update_card
from meshwell.config.key_loading import load_private_key
from meshwell.operations import create_backup
from tests.cli.members import run_meshwell
from tests.config.support import create_alliance, create_card, distribute_alliance, get_config_path
from tests.operations.ledgers import append_batches, append_records, create_records, flip_bit


@pytest.fixture
def config_path(tmp_path):
    return get_config_path(tmp_path, "alder")


@pytest.fixture
def alliance(tmp_path, config_path):
    install_alliance(config_path, alliance := create_alliance(tmp_path))
    (config_path.parent / "data").mkdir()
    return alliance


def apply_alliance(config_path, alliance, *options):
    verify_alliance(alliance)
    check_proposal(config_path, alliance, *options)
    install_alliance(config_path, alliance)


def list_invalid_successors(root, first, revoking):
    """`revoking` follows `first`, and revokes the third member."""
    (former,), (alder, birch, cedar) = revoking.former_members, first.members
    revoked_key = load_private_key(load_member_config(get_config_path(root, "cedar")).key_path)
    card = sign_card(replace(cedar.get_card(), id="elm"), [revoked_key])
    members = (*revoking.members, RosterEntry(**asdict(card), slot=3))
    other_birch = RosterEntry(**asdict(create_card(root / "other", "birch")), slot=1)
    changes = [
        {"members": first.members, "former_members": ()},
        {"members": members},
        {"members": members, "former_members": (replace(former, certificates=()),)},
        {"former_members": (replace(former, certificates=()),)},
        {"members": (alder, replace(birch, address="127.0.0.1:1"))},
        {"members": (alder, other_birch)},
    ]
    return [replace(revoking, version=3, **change) for change in changes]


@pytest.mark.parametrize("index", range(6))
@pytest.mark.parametrize("is_revocation_copied", [False, True])
def test_invalid_successor_is_refused_however_it_arrives(
    tmp_path, config_path, alliance, is_revocation_copied, index
):
    watcher, revoking = (
        ConfigWatcher(config_path),
        build_next_version(alliance, revoked_ids=["cedar"]),
    )
    if is_revocation_copied:
        save_alliance(revoking, watcher.config.alliance_path)
        assert watcher.poll_files() == []
        watcher.save_accepted_copy()
    else:
        apply_alliance(config_path, revoking)
    assert watcher.poll_files() == []
    invalid = list_invalid_successors(tmp_path, alliance, revoking)[index]
    with pytest.raises(ConfigError):
        apply_alliance(config_path, invalid, ["cedar"])
    save_alliance(invalid, watcher.config.alliance_path)
    assert watcher.poll_files() and watcher.alliance == revoking
    with pytest.raises(ConfigError):
        ConfigWatcher(config_path)
    with pytest.raises(ConfigError):
        apply_alliance(config_path, replace(invalid, version=4))
    apply_alliance(config_path, revoking)
    assert watcher.poll_files() == [] and ConfigWatcher(config_path).alliance == revoking


@pytest.mark.parametrize("index", range(1, 4))
def test_revocation_itself_cannot_drop_the_key(tmp_path, config_path, alliance, index):
    revoking = build_next_version(alliance, revoked_ids=["cedar"])
    with pytest.raises(ConfigError, match="cedar"):
        apply_alliance(config_path, list_invalid_successors(tmp_path, alliance, revoking)[index])


def test_certificates_that_differ_only_in_the_signature_have_one_key(tmp_path, alliance):
    revoking = build_next_version(alliance, revoked_ids=["cedar"])
    (former,) = revoking.former_members
    unsigned_bytes = ssl.PEM_cert_to_DER_cert(former.certificates[0])[:-64]
    former = replace(former, certificates=(ssl.DER_cert_to_PEM_cert(unsigned_bytes + bytes(64)),))
    with_key = list_invalid_successors(tmp_path, alliance, revoking)[1]
    with pytest.raises(ConfigError, match="list the same key"):
        verify_alliance(replace(with_key, former_members=(former,)))


def test_learner_restarts_after_both_versions_of_a_rotation_were_copied(
    tmp_path, config_path, alliance
):
    watcher = ConfigWatcher(config_path)
    for rotate_key in begin_key_rotation, finish_key_rotation:
        alliance = build_next_version(alliance, [rotate_key(get_config_path(tmp_path, "birch"))])
        distribute_alliance(tmp_path, alliance)
        assert watcher.poll_files() == []
        watcher.save_accepted_copy()
    assert ConfigWatcher(config_path).alliance == alliance


def test_next_version_joins_two_files_that_gave_one_slot_to_different_members(
    tmp_path, config_path, alliance
):
    dogwood, elm = (create_card(tmp_path, member_id) for member_id in ("dogwood", "elm"))
    apply_alliance(config_path, build_next_version(alliance, [elm], revoked_ids=["cedar"]))
    other = build_next_version(alliance, [dogwood])
    with pytest.raises(ConfigError, match="cedar is revoked"):
        apply_alliance(config_path, build_next_version(other, [elm]), (), True)
    joined = build_next_version(other, [elm], revoked_ids=["cedar"])
    with pytest.raises(ConfigError, match="--accept-new-slots"):
        apply_alliance(config_path, joined)
    apply_alliance(config_path, joined, (), True)
    assert ConfigWatcher(config_path).alliance == joined


def test_card_from_a_backup_does_not_reinstate_a_withdrawn_key(config_path, alliance):
    card_path, contents = config_path.with_name("alder.card.json"), []
    for rotate_key in begin_key_rotation, finish_key_rotation:
        apply_alliance(
            config_path, alliance := build_next_version(alliance, [rotate_key(config_path)])
        )
        contents.append(card_path.read_bytes())
    card_path.write_bytes(contents[0])
    keys = [load_private_key(path) for path in config_path.parent.glob("key-*.pem")]
    with pytest.raises(ConfigError, match="already in use"):
        build_next_version(alliance, [sign_card(replace(load_card(card_path), revision=3), keys)])
    card = update_card(config_path, address="127.0.0.1:1")
    assert (card.revision, card.certificates) == (4, alliance.get_member("alder").certificates)


def test_removed_member_returns_after_another_has_rotated_its_key(tmp_path, config_path, alliance):
    def apply_version(card):
        nonlocal alliance
        alliance = build_next_version(alliance, [card])
        save_alliance(alliance, path := tmp_path / "birch/alliance.json")
        fingerprint = alliance.compute_fingerprint()
        run_meshwell(
            "alliance", "apply", path, "--fingerprint", fingerprint, cwd=config_path.parent
        )
        return ConfigWatcher(config_path).alliance.version

    own_card = alliance.get_member("alder").get_card()
    alliance = build_next_version(alliance, removed_ids=["alder"])
    for rotate_key in begin_key_rotation, finish_key_rotation:
        assert apply_version(rotate_key(get_config_path(tmp_path, "birch"))) == 1
    assert apply_version(own_card) == 5


def test_damaged_copy_never_refuses_the_true_file(config_path, alliance):
    path = config_path.with_name(".alliance.json.applied")
    for offset in range(0, path.stat().st_size, 37):
        flip_bit(path, offset)
        assert ConfigWatcher(config_path).alliance == alliance
        flip_bit(path, offset)


@pytest.mark.parametrize("is_data_older", [False, True])
def test_member_files_of_a_backup_start_on_the_surviving_data(
    tmp_path, config_path, alliance, is_data_older
):
    applied_path, data_directory = (
        config_path.with_name(name) for name in (".alliance.json.applied", "data")
    )
    applied_path.unlink()  # Release 0.4.0 kept no copy.
    ConfigWatcher(config_path).save_accepted_copy()
    append_records(data_directory, create_records(1))
    append_batches(data_directory, [])
    shutil.copytree(data_directory, tmp_path / "image")
    for rotate_key in begin_key_rotation, finish_key_rotation:
        alliance = build_next_version(alliance, [rotate_key(get_config_path(tmp_path, "birch"))])
        for member_id in "alder", "birch":
            apply_alliance(get_config_path(tmp_path, member_id), alliance)
    create_backup(config_path, tmp_path / "backup")
    applied_path.unlink()
    if is_data_older:
        shutil.copytree(tmp_path / "image", data_directory, dirs_exist_ok=True)
        shutil.copytree(tmp_path / "backup/member", config_path.parent, dirs_exist_ok=True)
    assert ConfigWatcher(config_path).alliance == alliance


@pytest.mark.parametrize("issue_card", [begin_key_rotation, partial(update_card, declared_rate=1)])
def test_member_that_lost_its_new_key_can_issue_a_card_without_it(
    tmp_path, config_path, alliance, issue_card
):
    restored_path = shutil.copytree(config_path.parent, tmp_path / "restored") / config_path.name
    rotating = build_next_version(alliance, [card := begin_key_rotation(config_path)])
    apply_alliance(restored_path, rotating)
    entry = build_next_version(rotating, [issue_card(restored_path)]).get_member("alder")
    assert set(entry.certificates) & set(card.certificates) == {card.certificates[0]}


def test_apply_does_not_replace_an_unreadable_file(tmp_path, config_path, alliance, monkeypatch):
    """That file may have a revocation that no checked copy has yet."""
    open_path = Path.open

    def open_or_fail(path, *arguments):
        if path == config_path.with_name("alliance.json"):
            raise OSError(errno.EIO, "Input/output error")
        return open_path(path, *arguments)

    monkeypatch.setattr(Path, "open", open_or_fail)
    with pytest.raises(ConfigError, match="Input/output error"):
        apply_alliance(config_path, alliance)
