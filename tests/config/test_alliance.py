import itertools
import json
import resource
import shutil

import pytest
from msgspec.structs import asdict, replace

from meshwell.config import (
    ConfigError,
    ConfigWatcher,
    PeerIdentityError,
    load_alliance,
    save_alliance,
)
from meshwell.config.application import install_alliance, load_verified_alliance
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.card_signing import load_card, sign_card
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation, update_card
from meshwell.config.keys import generate_key_files
from meshwell.config.member_edits import update_member_file
from meshwell.config.succession import check_key_continuity, check_succession
from tests.config.support import create_alliance, create_card, distribute_alliance, get_config_path


@pytest.fixture
def alliance(tmp_path):
    return create_alliance(tmp_path)


def get_slots(alliance):
    return {entry.id: entry.slot for entry in alliance.members}


def test_card_order_does_not_change_the_bytes(tmp_path, alliance):
    cards = [create_card(tmp_path, member_id) for member_id in ("elm", "dogwood", "fir")]
    path = tmp_path / "built.json"
    for build in (build_alliance, lambda ordering: build_next_version(alliance, ordering)):
        contents = set()
        for ordering in itertools.permutations(cards):
            save_alliance(build(ordering), path)
            contents.add(path.read_bytes())
        assert len(contents) == 1
        assert load_alliance(path) == build(cards)
        assert load_alliance(path).compute_fingerprint() == build(cards).compute_fingerprint()


def test_fingerprint_covers_every_field(alliance):
    changes = {
        "alliance_id": "other",
        "version": 2,
        "genesis_time_s": 1.0,
        "ring_count": 2,
        "schedule": replace(alliance.schedule, base_rate=0.5),
        "features": replace(alliance.features, label_column="label"),
        "members": alliance.members[:2],
    }
    variants = [replace(alliance, **{name: value}) for name, value in changes.items()]
    fingerprints = {variant.compute_fingerprint() for variant in [alliance, *variants]}
    assert len(fingerprints) == len(changes) + 1


@pytest.mark.parametrize(
    "change",
    [
        {"id": "other"},
        {"address": "127.0.0.1:1"},
        {"declared_rate": 11},
        {"noise_multiplier": 9},
        {"revision": 2},
        {"issue_time_s": 1},
        {"signatures": []},
    ],
)
def test_edited_card_is_refused_alone_and_in_an_alliance_file(tmp_path, alliance, change):
    card_path = tmp_path / "alder/alder.card.json"
    card_path.write_text(json.dumps(json.loads(card_path.read_text()) | change))
    with pytest.raises(ConfigError, match="signature"):
        load_card(card_path)
    path = tmp_path / "alder/alliance.json"
    document = json.loads(path.read_text())
    document["members"][0] |= change
    path.write_text(json.dumps(document))
    load_alliance(path)
    with pytest.raises(ConfigError, match="signature"):
        load_verified_alliance(path)


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected_message"),
    [
        ('"ring_count": 3', '"ring_count": 9', "ring_count = 9: expected a number from 2 to 4"),
        ('"ring_count": 3', '"rings": 9', "rings = 9: unknown key"),
        ('"slot": 1', '"slot": 0', "slot = 0: assigned to two members"),
        ('"slot": 1', '"slot": "1"', 'members[1].slot = "1": expected `int`'),
        ('"id": "birch"', '"id": "Birch"', 'members[1].id = "Birch": expected 1 to 63'),
        ('"round_interval_s": 0.2', '"round_interval_s": 0', "schedule.round_interval_s = 0: "),
        ('"size": 54', '"size": 1', "device_type"),
        ("alliance/1", "card/1", 'format = "meshwell-card/1": expected "meshwell-alliance/1"'),
        ("}\n", "", "not a meshwell-alliance/1 file"),
    ],
)
def test_invalid_file_names_key_and_value(tmp_path, alliance, old_text, new_text, expected_message):
    path = tmp_path / "alder/alliance.json"
    path.write_text(path.read_text().replace(old_text, new_text))
    with pytest.raises(ConfigError) as raised:
        load_alliance(path)
    assert str(raised.value).startswith(f"{path}: ")
    assert expected_message in str(raised.value)


def test_slots_are_permanent_and_never_reused(tmp_path, alliance):
    second = build_next_version(alliance, removed_ids=["alder"], revoked_ids=["cedar"])
    third = build_next_version(second, [create_card(tmp_path, "aspen")])
    assert get_slots(third) == {"birch": 1, "aspen": 3}
    fourth = build_next_version(third, [load_card(tmp_path / "alder/alder.card.json")])
    assert get_slots(fourth) == {"alder": 0, "birch": 1, "aspen": 3}
    assert (fourth.alliance_id, fourth.version) == (alliance.alliance_id, 4)
    with pytest.raises(ConfigError, match="slot 2 belongs to cedar"):
        check_succession(fourth, replace(fourth, version=5, former_members=()))


def test_revoked_id_and_key_cannot_return(tmp_path, alliance):
    private_key = generate_key_files(tmp_path)
    card = sign_card(replace(create_card(tmp_path, "elm"), revision=2), [private_key])
    revoked = build_next_version(build_next_version(alliance, [card]), revoked_ids=["elm"])
    for arguments in ({"cards": [card]}, {"removed_ids": ["elm"]}):
        with pytest.raises(ConfigError, match="elm is revoked"):
            build_next_version(revoked, **arguments)
    with pytest.raises(ConfigError, match="list the same key"):
        build_next_version(revoked, [sign_card(replace(card, id="fir"), [private_key])])


def test_older_card_cannot_replace_a_newer_one(tmp_path, alliance):
    old_card = load_card(tmp_path / "alder/alder.card.json")
    new_card = update_card(get_config_path(tmp_path, "alder"), address="127.0.0.2:1")
    second = build_next_version(alliance, [new_card])
    assert second.get_member("alder").address == "127.0.0.2:1"
    with pytest.raises(ConfigError, match="revision 1 is older"):
        build_next_version(second, [old_card])
    with pytest.raises(ConfigError, match="two different cards"):
        build_alliance([old_card, new_card])


def test_key_without_continuity_needs_explicit_acceptance(tmp_path, alliance):
    card = create_card(tmp_path / "second", "birch")
    for base in (alliance, build_next_version(alliance, removed_ids=["birch"])):
        with pytest.raises(ConfigError, match="--accept-new-key birch"):
            build_next_version(base, [card])
    second = build_next_version(alliance, [card], new_key_member_ids=["birch"])
    assert second.get_member("birch").slot == 1
    third = build_next_version(second, removed_ids=["birch"])
    for proposed in (second, third):
        with pytest.raises(ConfigError, match="--accept-new-key birch"):
            check_key_continuity(alliance, proposed)


def test_skipped_rotation_version_is_reported(tmp_path, alliance):
    path = get_config_path(tmp_path, "alder")
    second = distribute_alliance(tmp_path, build_next_version(alliance, [begin_key_rotation(path)]))
    third = build_next_version(second, [finish_key_rotation(path)])
    with pytest.raises(ConfigError, match="apply the versions between"):
        check_key_continuity(alliance, third)


def test_changed_feature_specification_is_refused_with_the_reason(alliance):
    features = replace(alliance.features, fields=alliance.features.fields[1:])
    with pytest.raises(ConfigError, match="maps values to parameters"):
        build_next_version(alliance, settings={"features": features})


def test_older_version_is_refused_while_running_and_at_start(tmp_path, alliance):
    config_path = get_config_path(tmp_path, "alder")
    watcher = ConfigWatcher(config_path)
    assert watcher.poll_files() == []
    install_alliance(config_path, build_next_version(alliance, revoked_ids=["cedar"]))
    assert (watcher.poll_files(), watcher.alliance.version) == ([], 2)
    shutil.copy(tmp_path / "birch/alliance.json", watcher.config.alliance_path)
    assert "version 1 is older" in watcher.poll_files()[0]
    assert watcher.poll_files() == []
    assert watcher.alliance.version == 2
    with pytest.raises(ConfigError, match="version 1 is older"):
        ConfigWatcher(config_path)


@pytest.mark.parametrize(
    ("change", "expected_message"),
    [
        ({"alliance_path": "absent.json"}, "no alliance file"),
        ({"key_path": "absent.pem"}, "not a readable private key"),
        ({"api_listen_address": "127.0.0.1:9"}, "applies after a restart"),
    ],
)
def test_refused_change_does_not_delay_a_lower_cap(tmp_path, alliance, change, expected_message):
    config_path = get_config_path(tmp_path, "alder")
    watcher = ConfigWatcher(config_path)
    update_member_file(config_path, {"epsilon_cap": 1.0, **change})
    assert expected_message in watcher.poll_files()[0]
    assert (watcher.config.epsilon_cap, watcher.alliance) == (1.0, alliance)
    assert watcher.poll_files() == []


@pytest.mark.parametrize("pattern", ["member.toml", "alliance.json", "key-*", "certificate-*"])
def test_change_applies_after_a_file_was_briefly_absent(tmp_path, alliance, pattern):
    config_path = get_config_path(tmp_path, "alder")
    watcher = ConfigWatcher(config_path)
    update_member_file(config_path, {"epsilon_cap": 1.0, "blocked_members": ["birch"]})
    (path,) = config_path.parent.glob(pattern)
    path.rename(tmp_path / "moved")
    assert path.name in watcher.poll_files()[0]
    assert watcher.config.epsilon_cap == (4.0 if path == config_path else 1.0)
    assert watcher.poll_files() == []
    assert not watcher.is_current and path.name in watcher.error
    (tmp_path / "moved").rename(path)
    check_restrictions_apply(watcher)


@pytest.mark.parametrize("is_reference", [False, True])
@pytest.mark.parametrize("pattern", ["alliance.json", "key-*", "certificate-*"])
def test_absent_file_does_not_delay_a_replaced_token(tmp_path, alliance, pattern, is_reference):
    config_path, token = get_config_path(tmp_path, "alder"), "t" * 20
    watcher = ConfigWatcher(config_path)
    (token_path := tmp_path / "token").write_text(token)
    tokens = asdict(watcher.tokens) | {"ingest": f"file:{token_path}" if is_reference else token}
    update_member_file(config_path, {"tokens": tokens})
    next(config_path.parent.glob(pattern)).unlink()
    assert watcher.poll_files()
    assert (watcher.is_current, watcher.tokens.ingest) == (False, token)


def test_change_applies_after_no_descriptor_was_free(tmp_path, alliance):
    config_path = get_config_path(tmp_path, "alder")
    watcher = ConfigWatcher(config_path)
    update_member_file(config_path, {"epsilon_cap": 1.0, "blocked_members": ["birch"]})
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        (error,) = watcher.poll_files()
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert not watcher.is_current and "Too many open files" in error
    check_restrictions_apply(watcher)


def check_restrictions_apply(watcher):
    assert watcher.poll_files() == []
    assert (watcher.is_current, watcher.error, watcher.config.epsilon_cap) == (True, None, 1.0)
    with pytest.raises(PeerIdentityError, match="blocked"):
        watcher.tls.get_client_context(watcher.alliance.get_member("birch").slot)
