"""Which changes of the model a later version can make, and when they apply."""

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from meshwell.cli import root_command
from meshwell.config import ConfigError, load_alliance, save_alliance
from meshwell.config.alliance import ModelChange
from meshwell.config.application import install_alliance
from meshwell.config.building import build_alliance
from meshwell.config.succession import check_succession
from meshwell.features import FeatureSpec, Field, format_feature_spec
from tests.config.approvers import KEYS, Follower, create_approvers, create_line
from tests.config.support import create_card, get_config_path

FIELDS = Field(("mcc",), 50), Field(("entry_mode",), 8), Field(("mcc", "entry_mode"), 100)
FEATURES = FeatureSpec("is_fraud", FIELDS, version=2)
START_OPTION, START_TIME_S = "--start 2030-01-01T00:00Z", 1_893_456_000


@pytest.fixture
def first(tmp_path):
    cards, approvers = [create_card(tmp_path, "alder")], create_approvers(KEYS[:3])
    return build_alliance(cards, features=FEATURES, approvers=approvers)


@pytest.fixture
def build_version(tmp_path, monkeypatch):
    def run_build(base, options=START_OPTION, **changes):
        save_alliance(base, tmp_path / "base.json")
        if changes:
            (tmp_path / "new.toml").write_text(format_feature_spec(replace(FEATURES, **changes)))
            options += " --features new.toml"
        arguments = f"alliance build --base base.json --output v{base.version + 1}.json {options}"
        CliRunner().invoke(root_command, arguments.split(), catch_exceptions=False)
        return load_alliance(tmp_path / f"v{base.version + 1}.json")

    monkeypatch.chdir(tmp_path)
    return run_build


def test_changes_apply_from_their_start_times(first, build_version):
    second = build_version(first, f"{START_OPTION} --label-delay 1h", fields=FIELDS[::2])
    third = build_version(second, "--start 2031-01-01T00:00Z --label-delay 2h", fields=FIELDS[:1])
    times_s = START_TIME_S - 1, START_TIME_S, 2 * START_TIME_S
    assert [third.list_retired_fields(time_s) for time_s in times_s] == [
        [],
        ["entry_mode"],
        ["entry_mode", "mcc*entry_mode"],
    ]
    assert [third.get_schedule(time_s) for time_s in times_s] == [
        first.schedule,
        *(replace(first.schedule, label_delay_s=delay_s) for delay_s in (3_600, 7_200)),
    ]
    assert third.features.compute_hash() == first.features.compute_hash()
    assert [item.features.optional_columns for item in (second, third)] == [(), ("entry_mode",)]
    with pytest.raises(ConfigError, match="retired permanently"):
        build_version(third, fields=FIELDS[:2])


@pytest.mark.parametrize(
    ("options", "changes", "message"),
    [
        ("--label-delay 1h", {}, "pass --start together"),
        ("", {"fields": FIELDS[:1]}, "pass --start together"),
        (START_OPTION, {"fields": FIELDS}, "pass --start together"),
        (f"{START_OPTION} --label-delay 1h --base-rate 0.1", {}, "cannot change"),
        (START_OPTION, {"fields": (Field(("mcc",), 51), *FIELDS[1:])}, "'mcc'"),
        (START_OPTION, {"label_column": "label"}, "cannot change"),
        (START_OPTION, {"version": 1}, "cannot change"),
    ],
)
def test_other_change_is_refused(first, build_version, options, changes, message):
    with pytest.raises(ConfigError, match=message):
        build_version(first, options, **changes)


def test_version_cannot_withdraw_a_change(first, build_version):
    second = build_version(first, fields=FIELDS[:1])
    for settings in {"changes": (ModelChange(0.0),)}, {"features": first.features}:
        with pytest.raises(ConfigError, match=r"must start with those|cannot become required"):
            check_succession(second, replace(second, version=3, **settings))


@pytest.mark.parametrize("fields", [FIELDS[:1], FIELDS[:2]])
def test_signed_change_of_the_features_waits_for_the_operator(
    tmp_path, first, build_version, fields
):
    install_alliance(config_path := get_config_path(tmp_path, "alder"), first)
    second, follower = build_version(first, fields=fields), Follower(config_path)
    follower.receive_batch(create_line([first], second))
    assert (follower.watcher.alliance, follower.watcher.newest_alliance) == (first, second)
    install_alliance(config_path, second)
    errors = ["the features of version 2 need a restart"] * (second.features != first.features)
    assert (follower.watcher.poll_files(), follower.watcher.alliance) == (errors, second)
