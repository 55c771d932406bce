"""A member reaches the newest version from any earlier one, whatever it missed or lost."""

import contextlib
import itertools
import random
import shutil

import pytest
from msgspec.structs import replace

from meshwell.config import ConfigError, ConfigWatcher, PeerIdentityError, save_alliance
from meshwell.config.application import check_proposal, install_alliance
from meshwell.config.building import build_alliance, build_next_version
from meshwell.config.card_updates import begin_key_rotation, finish_key_rotation
from meshwell.config.checked_alliance import check_replacement
from meshwell.config.model_changes import plan_change
from meshwell.features import FeatureSpec, Field
from meshwell.operations import create_backup
from tests.config.approvers import KEYS, Follower, create_approvers, create_line
from tests.config.support import create_card, get_config_path
from tests.operations.ledgers import append_batches, append_records, create_records

FOUNDING_FIELDS = tuple(Field((f"column_{index}",), 9) for index in range(12))
FEATURE_KINDS = "append", "code", "retire"
KINDS = *FEATURE_KINDS, "delay", "join", "revoke", "key"


class History:
    """Builds random versions. Of its members, alder follows them and birch rotates its keys."""

    def __init__(self, root, seed=0):
        self.root, self.rng, self.numbers = root, random.Random(seed), itertools.count()
        cards = [create_card(root, name) for name in ("alder", "birch", "cedar")]
        features = FeatureSpec("is_fraud", FOUNDING_FIELDS, version=2)
        self.first = build_alliance(cards, features=features, approvers=create_approvers(KEYS[:3]))
        for card in cards:
            install_alliance(get_config_path(root, card.id), self.first)

    def copy_member(self, version):
        """Return the member file of a copy of alder that has applied `version` by hand."""
        directory = shutil.copytree(self.root / "alder", self.root / f"copy-{next(self.numbers)}")
        install_alliance(directory / "member.toml", version)
        return directory / "member.toml"

    def change_model(self, base, fields=None, delay_s=None):
        features = fields and replace(base.features, fields=tuple(fields), optional_columns=())
        settings = plan_change(base, self.rng.uniform(1e9, 1.5e9), features, delay_s)
        return build_next_version(base, settings=settings)

    def build_version(self, base, kind):
        number, fields = next(self.numbers), list_active_fields(base)
        if kind == "append":
            return self.change_model(base, [*fields, Field((f"new_{number}",), codes=("a", "b"))])
        if kind == "code":
            fields[-1] = replace(fields[-1], codes=(*fields[-1].codes, f"code_{number}"))
            return self.change_model(base, fields)
        if kind == "retire":
            del fields[self.rng.randrange(len(fields))]
            return self.change_model(base, fields)
        if kind == "delay":
            return self.change_model(base, delay_s=100.0 + number)
        if kind == "revoke" and len(base.members) > 2:
            return build_next_version(base, revoked_ids=[base.members[-1].id])
        if kind == "key":
            install_alliance(path := get_config_path(self.root, "birch"), base)
            is_rotating = len(base.get_member("birch").certificates) > 1
            card = (finish_key_rotation if is_rotating else begin_key_rotation)(path)
            return build_next_version(base, [card])
        return build_next_version(base, [create_card(self.root, f"member-{number}")])


def list_active_fields(alliance):
    """Return the fields as a builder writes them, with the codes of their refinements."""
    fields = {}
    for field in alliance.features.fields:
        if field.name in alliance.list_retired_fields():
            continue
        if earlier := fields.get(field.columns):
            field = replace(earlier, codes=earlier.codes + field.codes)
        fields[field.columns] = replace(field, is_appended=False)
    return [*fields.values()]


def apply_by_hand(follower, version, **options):
    check_proposal(follower.watcher.config_path, version, **options)
    install_alliance(follower.watcher.config_path, version)
    follower.apply_stored_updates()


@pytest.mark.parametrize("seed", range(8))
def test_member_reaches_the_newest_version_from_each_earlier_one(tmp_path, seed):
    history = History(tmp_path, seed)
    kinds, versions = [*KINDS, *history.rng.choices(KINDS, k=2)], [history.first]
    history.rng.shuffle(kinds)
    for kind in kinds:
        versions.append(history.build_version(versions[-1], kind))
    lines = [create_line([base], version) for base, version in itertools.pairwise(versions)]

    def find_automatic_version(start):
        indexes = (x for x in range(start, len(kinds)) if kinds[x] in FEATURE_KINDS)
        return versions[next(indexes, -1)]

    for start, version in enumerate(versions[:-1]):
        follower = Follower(config_path := history.copy_member(version))
        split = history.rng.randrange(start, len(lines))
        for batch in lines[start:split], lines[split:]:
            assert follower.receive_batch(b"".join(batch)) == []
        for watcher in follower.watcher, ConfigWatcher(config_path):
            assert watcher.alliance == find_automatic_version(start)
            assert watcher.newest_alliance == versions[-1]
        if history.rng.random() < 0.5:  # It applies only the versions that need an operator.
            while (next_index := follower.watcher.alliance.version) < len(versions):
                apply_by_hand(follower, versions[next_index])
                assert follower.watcher.alliance == find_automatic_version(next_index)
        apply_by_hand(follower, versions[-1])
        assert ConfigWatcher(config_path).alliance == versions[-1]
        config_path = history.copy_member(version)  # It has received no update.
        check_proposal(config_path, versions[-1], new_key_member_ids=["birch"])


FORK_KINDS = "delay", "retire", "revoke", "append", "code", "join"


@pytest.mark.parametrize("kinds", list(itertools.product(FORK_KINDS, repeat=2)), ids="-".join)
def test_members_of_both_forks_reach_the_version_that_joins_them(tmp_path, kinds):
    history = History(tmp_path)
    forks = [history.build_version(history.first, kind) for kind in kinds]
    retired_names = forks[1].list_retired_fields()
    fields = [x for x in list_active_fields(forks[0]) if x.name not in retired_names]
    is_retiring = fields != list_active_fields(forks[0])
    joined = history.change_model(forks[0], fields) if is_retiring else forks[0]
    cards = [create_card(tmp_path, "dogwood"), *(x.get_card() for x in forks[1].members[3:])]
    joined = build_next_version(joined, cards, revoked_ids=["cedar"])
    for fork in forks:
        follower = Follower(history.copy_member(fork))
        assert follower.receive_batch(create_line(forks, joined)) == []
        if set(kinds) <= {"delay", "revoke"}:
            assert follower.watcher.alliance == joined
        with pytest.raises(PeerIdentityError):
            follower.watcher.tls.get_dial_address(history.first.get_member("cedar").slot)
        needs_flag = fork is forks[1] and kinds[1] in ("append", "code")
        if needs_flag:
            with pytest.raises(ConfigError, match="--accept-new-slots"):
                check_proposal(follower.watcher.config_path, joined)
        may_change_slots = needs_flag or kinds[1] == "join"
        apply_by_hand(follower, follower.watcher.newest_alliance, may_change_slots=may_change_slots)
        assert ConfigWatcher(follower.watcher.config_path).alliance == joined


@pytest.mark.parametrize("times_s", list(itertools.permutations([1e9, 1.1e9, 3e9, 3.1e9], 2)))
def test_version_that_joins_forks_suspends_no_started_retirement(tmp_path, times_s):
    history = History(tmp_path)
    features = replace(history.first.features, fields=FOUNDING_FIELDS[1:])
    forks = [
        build_next_version(history.first, settings=plan_change(history.first, x, features, None))
        for x in times_s
    ]
    joined = build_next_version(forks[1], revoked_ids=["cedar"])
    follower = Follower(config_path := history.copy_member(forks[0]))
    assert follower.receive_batch(create_line(forks, joined)) == []
    assert follower.watcher.alliance == forks[0]
    with pytest.raises(PeerIdentityError):
        follower.watcher.tls.get_dial_address(history.first.get_member("cedar").slot)
    is_suspended = times_s[0] < 2e9 < times_s[1]
    refusal = pytest.raises(ConfigError, match="would share the retired field 'column_0' again")
    with refusal if is_suspended else contextlib.nullcontext():
        check_proposal(config_path, joined, may_change_slots=True)
    with refusal if is_suspended else contextlib.nullcontext():
        check_replacement(forks[0], joined)


def test_updates_of_a_former_alliance_are_neither_applied_nor_relayed(tmp_path):
    former, history = History(tmp_path / "former"), History(tmp_path / "current")
    follower = Follower(former_path := former.copy_member(former.first))
    follower.receive_batch(create_line([former.first], former.build_version(former.first, "delay")))
    config_path = history.copy_member(history.first)
    for path in former_path.parent.glob(".member.toml.started.update-*"):
        shutil.copy(path, config_path.parent)
    assert follower.store.load_batch(1)
    assert Follower(config_path).store.load_batch(1) == b""


@pytest.mark.parametrize("fault", ["older", "other alliance", "malformed", "absent"])
def test_refused_alliance_file_delays_no_signed_revocation(tmp_path, fault):
    history = History(tmp_path)
    second = history.build_version(history.first, "delay")
    follower = Follower(history.copy_member(second))
    (path := follower.watcher.config.alliance_path).unlink()
    if fault == "malformed":
        path.write_text("{")
    elif fault != "absent":
        save_alliance(history.first if fault == "older" else replace(second, alliance_id="x"), path)
    follower.receive_batch(create_line([second], third := history.build_version(second, "revoke")))
    assert follower.watcher.alliance == third
    assert str(path) in follower.watcher.error
    assert follower.watcher.is_current == (fault != "absent")


@pytest.mark.parametrize("loss", ["data directory", "marker volume", "machine", "applied by hand"])
def test_member_relays_the_versions_that_it_runs(tmp_path, loss):
    history = History(tmp_path)
    versions = [history.first]
    for kind in "join", "revoke":
        versions.append(history.build_version(versions[-1], kind))
    batch = b"".join(create_line([a], b) for a, b in itertools.pairwise(versions))
    follower = Follower(config_path := history.copy_member(history.first))
    follower.receive_batch(batch)
    data_directory = follower.watcher.config.data_directory
    if loss == "data directory":
        shutil.rmtree(data_directory)
    elif loss == "marker volume":
        for path in config_path.parent.glob(".member.toml.started*"):
            path.unlink()
    elif loss == "machine":
        append_records(data_directory, create_records(3))
        append_batches(data_directory, [b"batch"])
        create_backup(config_path, tmp_path / "backup")
        config_path = shutil.copytree(tmp_path / "backup/member", tmp_path / "new") / "member.toml"
    else:
        other = Follower(config_path := history.copy_member(versions[-1]))
        assert other.store.find_missing_versions() == range(2, 4)
        other.receive_batch(create_line([versions[0]], versions[1], KEYS[3:]))
        assert other.store.load_batch(1) == b""
        other.receive_batch(follower.store.load_batch(1, 3))
    restarted = Follower(config_path)
    assert restarted.watcher.alliance == versions[-1]
    assert restarted.store.load_batch(1) == batch
    assert not restarted.store.find_missing_versions()
