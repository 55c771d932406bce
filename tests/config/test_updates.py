"""Which signed updates change a member's alliance, and what survives a crash."""

import itertools
import os
import random
import shutil
from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from meshwell.config import (
    ConfigError,
    ConfigWatcher,
    PeerIdentityError,
    load_alliance,
    save_alliance,
    updates,
)
from meshwell.config.alliance import Approvers
from meshwell.config.application import check_proposal, install_alliance
from meshwell.config.approval import publish_update, sign_update
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation, update_card
from meshwell.config.keys import save_private_key
from meshwell.config.member import ChangeKind
from meshwell.config.member_edits import update_member_file
from meshwell.config.model_changes import plan_change
from meshwell.config.updates import create_update, decode_update
from tests.config.approvers import (
    KEYS,
    Follower,
    add_signatures,
    create_approvers,
    create_line,
    get_public_key,
)
from tests.config.support import create_alliance, create_card, get_config_path

MEMBER_IDS = "alder", "birch", "cedar"


@pytest.fixture
def first(tmp_path):
    cards = [create_card(tmp_path, member_id) for member_id in MEMBER_IDS]
    alliance = build_alliance(cards, approvers=create_approvers(KEYS[:3]))
    for member_id in MEMBER_IDS:
        install_alliance(get_config_path(tmp_path, member_id), alliance)
    return alliance


@pytest.fixture
def config_path(tmp_path, first):
    return get_config_path(tmp_path, "alder")


@pytest.fixture
def second(first):
    return build_next_version(first, revoked_ids=["cedar"])


def build_change(root, base, kind):
    birch_path = get_config_path(root, "birch")
    options = {
        "joins": lambda: {"cards": [create_card(root, "dogwood")]},
        "departures": lambda: {"removed_ids": ["birch"]},
        "revocations": lambda: {"revoked_ids": ["birch"]},
        "addresses": lambda: {"cards": [update_card(birch_path, address="127.0.0.1:7500")]},
        "declarations": lambda: {"cards": [update_card(birch_path, declared_rate=3)]},
        "keys": lambda: {"cards": [begin_key_rotation(birch_path)]},
        "approvers": lambda: {"settings": {"approvers": create_approvers(KEYS[:2])}},
        "label_delay": lambda: {"settings": plan_change(base, 0.0, None, 3_600.0)},
    }
    return build_next_version(base, **options[kind]())


KINDS = get_args(ChangeKind)


@pytest.mark.parametrize("kind", KINDS)
def test_default_policy_applies_roster_change(tmp_path, first, config_path, kind):
    proposed, follower = build_change(tmp_path, first, kind), Follower(config_path)
    member_file = config_path.read_bytes()
    assert follower.receive_batch(create_line([first], proposed)) == []
    assert (follower.watcher.alliance, follower.watcher.error) == (proposed, None)
    assert ConfigWatcher(config_path).alliance == proposed
    assert config_path.read_bytes() == member_file


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("release", ["policy", "apply"])
def test_declined_change_is_pending_and_relayed(tmp_path, first, config_path, kind, release):
    update_member_file(config_path, {"automatic_changes": [x for x in KINDS if x != kind]})
    proposed, follower = build_change(tmp_path, first, kind), Follower(config_path)
    follower.receive_batch(line := create_line([first], proposed))
    for watcher in follower.watcher, ConfigWatcher(config_path):
        assert (watcher.alliance, watcher.newest_alliance) == (first, proposed)
        assert f"changes {kind}, which" in watcher.error
        assert watcher.is_current
        assert watcher.config.blocked_members == ()
    assert follower.store.load_batch(1) == line
    if release == "policy":
        update_member_file(config_path, {"automatic_changes": None})
    else:
        check_proposal(config_path, proposed)
        install_alliance(config_path, proposed)
    assert follower.watcher.poll_files() == []
    assert follower.watcher.alliance == proposed


def test_pending_version_delays_no_revocation_or_withdrawal_of_a_key(tmp_path, first, config_path):
    update_member_file(config_path, {"automatic_changes": ["revocations", "keys"]})
    birch_path, versions = get_config_path(tmp_path, "birch"), [first]
    versions.append(build_next_version(first, [begin_key_rotation(birch_path)]))
    install_alliance(birch_path, versions[-1])
    cards = finish_key_rotation(birch_path), create_card(tmp_path, "dogwood")
    versions.append(build_next_version(versions[-1], cards, revoked_ids=["cedar"]))
    follower = Follower(config_path)
    follower.receive_batch(b"".join(create_line([a], b) for a, b in itertools.pairwise(versions)))
    for watcher in follower.watcher, ConfigWatcher(config_path):
        assert watcher.alliance == versions[1]
        for member_id in "birch", "cedar":
            with pytest.raises(PeerIdentityError):
                watcher.tls.get_dial_address(first.get_member(member_id).slot)
    check_proposal(config_path, versions[-1])  # without the version between


def test_removed_member_relays_its_removal(first, config_path):
    proposed, follower = build_next_version(first, removed_ids=["alder"]), Follower(config_path)
    follower.receive_batch(line := create_line([first], proposed))
    assert "'alder' is not a member in version 2" in follower.watcher.error
    assert (follower.watcher.alliance, follower.store.load_batch(1)) == (first, line)


def list_forgeries(first, second):
    unsigned, alliance_id = create_update([first], second), first.alliance_id
    signed = add_signatures(unsigned, alliance_id, KEYS[:2])
    one_signature = add_signatures(unsigned, alliance_id, KEYS[:1]).signatures
    other = create_update([first], build_next_version(first, revoked_ids=["birch"]))
    takeover = build_next_version(first, settings={"approvers": create_approvers(KEYS[3:])})
    return [
        unsigned,
        replace(unsigned, signatures=one_signature),
        add_signatures(unsigned, alliance_id, [KEYS[0], *KEYS[3:]]),
        add_signatures(unsigned, "another alliance", KEYS[:3]),
        replace(unsigned, signatures=dict.fromkeys(signed.signatures, *one_signature.values())),
        replace(unsigned, signatures={**one_signature, get_public_key(KEYS[1]): b""}),
        replace(
            unsigned,
            signatures=one_signature | {key.upper(): one_signature[key] for key in one_signature},
        ),
        replace(other, signatures=signed.signatures),
        replace(signed, difference=other.difference),
        replace(signed, version=3),
        add_signatures(create_update([first], takeover), alliance_id, [KEYS[0], *KEYS[3:]]),
    ]


def test_forgery_changes_nothing_and_costs_no_work_on_the_roster(
    first, second, config_path, monkeypatch
):
    forgeries, follower = list_forgeries(first, second), Follower(config_path)
    monkeypatch.setattr(updates, "_apply_difference", None)
    for forgery in forgeries:
        [error] = follower.receive_batch(forgery.encode_line() * 3)
        assert "and needs 2" in error
    assert (ConfigWatcher(config_path).newest_alliance, follower.store.load_batch(0)) == (
        first,
        b"",
    )


def test_damaged_batch_changes_nothing(first, second, config_path):
    line, follower, rng = create_line([first], second), Follower(config_path), random.Random(0)
    for _ in range(300):
        index = rng.randrange(len(line) - 1)
        suffix = rng.choice([b"", bytes([line[index] ^ 1 << rng.randrange(8)]) + line[index + 1 :]])
        # A few bits of Base64 are padding.
        assert follower.store.follow_batch(line[:index] + suffix)[0] == [first] or (
            decode_update(line[:index] + suffix) == decode_update(line)
        )
    huge_version = line.replace(b'"version":2', b'"version":%d' % 2**64, 1)
    for batch in b"[" * 100_000, b"\xff\n", b'{"version":2,"difference":"\xff"}', huge_version:
        assert "not a meshwell-update/1 file" in follower.receive_batch(batch)[0]


def test_signatures_that_a_relay_added_are_not_relayed(first, second, config_path):
    update, follower = decode_update(line := create_line([first], second)), Follower(config_path)
    padded = replace(update, signatures=update.signatures | {"padding": bytes(100_000)})
    follower.receive_batch(padded.encode_line())
    assert follower.store.load_batch(1) == line


def test_replay_or_older_file_changes_nothing(tmp_path, first, config_path):
    joined = build_change(tmp_path, first, "joins")
    revoked, follower = build_next_version(joined, revoked_ids=["dogwood"]), Follower(config_path)
    follower.receive_batch(create_line([first], joined) + create_line([joined], revoked))
    assert follower.receive_batch(create_line([first], joined)) == []
    save_alliance(joined, follower.watcher.config.alliance_path)
    assert ConfigWatcher(config_path).alliance == revoked
    with pytest.raises(ConfigError, match="older than the current version 3"):
        check_proposal(config_path, joined)


@pytest.mark.parametrize("change", ["readmission", "genesis", "card"])
def test_approvers_cannot_break_the_rules_of_succession(first, second, config_path, change):
    settings, members = {"version": 3}, []
    if change == "readmission":
        proposed, members = replace(first, version=3), [first.get_member("cedar")]
    elif change == "genesis":
        settings["genesis_time_s"] = 1.0
        proposed = replace(second, **settings)
    else:
        members = [replace(second.members[1], address="127.0.0.1:1")]
        proposed = replace(second, version=3, members=(second.members[0], *members))
    difference = {"settings": settings, "members": members, "former_members": []}
    update = updates.SignedUpdate(
        version=3,
        fingerprint=proposed.compute_fingerprint(),
        difference=msgspec.json.encode(difference).decode(),
    )
    line = add_signatures(update, first.alliance_id, KEYS[:3]).encode_line()
    follower = Follower(config_path)
    [error] = follower.receive_batch(create_line([first], second) + line)
    expected = {"readmission": "revoked permanently", "genesis": "cannot change"}
    assert expected.get(change, "invalid signature") in error
    assert follower.watcher.newest_alliance == second


def test_second_version_with_one_number_changes_nothing_until_a_third_joins_both(
    tmp_path, first, second, monkeypatch
):
    other = build_change(tmp_path, first, "addresses")
    alder, birch = (Follower(get_config_path(tmp_path, name)) for name in MEMBER_IDS[:2])
    alder.receive_batch(create_line([first], second) + create_line([first], other))
    birch.receive_batch(create_line([first], other) + create_line([first], second))
    assert (alder.watcher.alliance, birch.watcher.alliance) == (second, other)
    third = build_change(tmp_path, second, "joins")
    alder.receive_batch(create_line([second], third))
    assert "version 3 does not follow" in birch.receive_batch(batch := alder.store.load_batch(2))[0]
    with monkeypatch.context() as patch:  # Its replay is recognized.
        patch.setattr(updates, "_apply_difference", None)
        assert "version 3 does not follow" in birch.receive_batch(batch)[0]
    fourth = build_next_version(third, [other.get_member("birch").get_card()])
    alder.receive_batch(create_line([third, other], fourth))
    assert birch.receive_batch(alder.store.load_batch(2)) == []
    assert alder.watcher.alliance == birch.watcher.alliance == fourth


def test_rotation_needs_both_sets_of_approvers_and_ends_the_old_keys(first, config_path):
    rotated = build_next_version(first, settings={"approvers": create_approvers(KEYS[3:])})
    third, follower = build_next_version(rotated, revoked_ids=["cedar"]), Follower(config_path)
    for keys in KEYS[:4], KEYS[2:]:
        assert follower.receive_batch(create_line([first], rotated, keys))
    assert follower.receive_batch(create_line([first], rotated, KEYS[1:5])) == []
    assert follower.receive_batch(create_line([rotated], third, KEYS[:3]))
    assert follower.watcher.alliance == rotated
    assert follower.receive_batch(create_line([rotated], third, KEYS[4:])) == []
    assert follower.watcher.alliance == third


def test_member_catches_up_over_many_versions_and_batches(tmp_path, first, monkeypatch):
    monkeypatch.setattr("meshwell.config.update_store.MAX_BATCH_BYTES", 5_000)
    alder, birch, cedar = (Follower(get_config_path(tmp_path, name)) for name in MEMBER_IDS)
    alliance, keys, birch_path = first, KEYS[:3], birch.watcher.config_path
    for index in range(24):
        next_keys = KEYS[3:] if index // 3 % 2 else KEYS[:3]
        card = (finish_key_rotation if index % 2 else begin_key_rotation)(birch_path)
        settings = {"approvers": create_approvers(next_keys)}
        proposed = build_next_version(alliance, [card], settings=settings)
        for follower in alder, birch:
            assert follower.receive_batch(create_line([alliance], proposed, keys + next_keys)) == []
        alliance, keys = proposed, next_keys
    batch_count = 0
    while batch := alder.store.load_batch(cedar.store.newest.version):
        assert len(batch) <= 5_000
        assert cedar.receive_batch(batch) == []
        batch_count += 1
    assert batch_count > 5
    assert cedar.watcher.alliance == birch.watcher.alliance == alliance


class Crash(BaseException):
    pass


@pytest.mark.parametrize("function_name", ["replace", "fsync"])
def test_crash_at_any_write_keeps_the_applied_version(
    tmp_path, first, second, config_path, monkeypatch, function_name
):
    update_member_file(config_path, {"automatic_changes": ["revocations"]})
    pending, function = build_change(tmp_path, second, "joins"), getattr(os, function_name)
    lines = create_line([first], second), create_line([second], pending)
    for crash_index in itertools.count():
        path = shutil.copytree(config_path.parent, tmp_path / str(crash_index)) / config_path.name
        follower, call_indexes = Follower(path), itertools.count()

        def crash_once(*arguments, call_indexes=call_indexes, crash_index=crash_index):
            if next(call_indexes) == crash_index:
                raise Crash
            function(*arguments)

        try:
            with monkeypatch.context() as patch:
                patch.setattr(os, function_name, crash_once)
                for line in lines:
                    follower.receive_batch(line)
            break
        except Crash:
            restarted = Follower(path)
        assert restarted.watcher.alliance.version >= follower.watcher.alliance.version
        assert restarted.store.newest.version >= follower.store.newest.version  # as announced
        restarted.receive_batch(b"".join(lines))
        assert restarted.watcher.newest_alliance == pending
        watcher = restarted.watcher
        assert watcher.alliance == second or watcher.config.blocked_members == ("cedar",)
    assert crash_index >= 6


@pytest.mark.parametrize("lost_name", ["marker", "data"])
def test_version_survives_either_volume_without_a_write_to_the_member_directory(
    tmp_path, first, second, config_path, lost_name
):
    (tmp_path / "marker").mkdir()
    paths = {"data_directory": tmp_path / "data", "start_marker_path": tmp_path / "marker/started"}
    update_member_file(config_path, {key: str(path) for key, path in paths.items()})
    contents = {path: path.read_bytes() for path in config_path.parent.iterdir()}
    Follower(config_path).receive_batch(create_line([first], second))
    assert {path: path.read_bytes() for path in config_path.parent.iterdir()} == contents
    shutil.rmtree(tmp_path / lost_name)
    assert ConfigWatcher(config_path).alliance == second


def test_one_unwritable_volume_does_not_fail_a_revocation(tmp_path, first, second, config_path):
    (tmp_path / "marker").mkdir()
    update_member_file(config_path, {"start_marker_path": str(tmp_path / "marker/started")})
    follower = Follower(config_path)
    shutil.rmtree(follower.watcher.config.data_directory)
    shutil.rmtree(tmp_path / "marker")
    with pytest.raises(ConfigError, match="cannot write"):
        follower.receive_batch(create_line([first], second))
    assert follower.store.newest == first
    (tmp_path / "marker").mkdir()
    follower.receive_batch(create_line([first], second))
    assert follower.watcher.alliance == second


def test_alliance_without_approvers_takes_no_update(tmp_path):
    first, config_path = create_alliance(tmp_path), get_config_path(tmp_path, "alder")
    proposed = build_next_version(first, settings={"approvers": create_approvers(KEYS[:3])})
    [error] = Follower(config_path).receive_batch(create_line([first], proposed))
    assert "names no approvers" in error
    assert b"approvers" not in (path := tmp_path / "alder/alliance.json").read_bytes()
    install_alliance(config_path, proposed)
    assert load_alliance(path) == proposed


@pytest.mark.parametrize(
    ("keys", "threshold"),
    [
        ({}, 1),
        ({"a": "1" * 64, "b": "2" * 64}, 1),
        ({"a": "1" * 64, "b": "2" * 64}, 3),
        ({"a": "1" * 64, "b": "1" * 64}, 2),
        ({"a": "a" * 64, "b": "A" * 64}, 2),
        ({"b": "1" * 64, "a": "2" * 64}, 2),
        ({"a\n": "1" * 64}, 1),
    ],
)
def test_invalid_approvers_are_refused(keys, threshold):
    with pytest.raises(ConfigError):
        Approvers(keys, threshold)


def test_approver_signs_no_version_that_could_split_the_members(tmp_path, first, second):
    save_private_key(KEYS[0], key_path := tmp_path / "approver.pem")
    other = build_change(tmp_path, first, "addresses")
    third = build_next_version(other, revoked_ids=["cedar"])
    assert sign_update([first], second, key_path) == sign_update([first], second, key_path)
    for bases, proposed in ([first], other), ([other], third), ([first], third):
        with pytest.raises(ConfigError, match="this key has signed version 2"):
            sign_update(bases, proposed, key_path)
    sign_update([first, second, other], third, key_path)
    with pytest.raises(ConfigError, match="this key has signed version 3"):
        sign_update([first], second, key_path)
    save_private_key(KEYS[5], key_path)
    with pytest.raises(ConfigError, match="not the key of an approver"):
        sign_update([first], second, key_path)


@pytest.mark.parametrize("is_applied", [False, True])
def test_publish_merges_signatures(tmp_path, first, second, config_path, is_applied):
    paths = [tmp_path / f"{index}.json" for index in range(3)]
    other = build_change(tmp_path, first, "joins")
    for path, proposed, key in zip(paths, (second, second, other), KEYS, strict=False):
        path.write_bytes(create_line([first], proposed, [key]))
    with pytest.raises(ConfigError, match="start the learner"):
        publish_update(config_path, paths[:2])
    Follower(config_path)
    if is_applied:
        install_alliance(config_path, second)
    with pytest.raises(ConfigError, match="and needs 2"):
        publish_update(config_path, paths[:1] * 2)
    with pytest.raises(ConfigError, match="different changes"):
        publish_update(config_path, paths)
    publish_update(config_path, paths[:2])
    assert Follower(config_path).store.load_batch(1) == create_line([first], second)
