"""Which changes of the model a later version can make, and when they apply."""

import json

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from meshwell.cli import root_command
from meshwell.config import ConfigError, load_alliance, save_alliance
from meshwell.config.alliance import ModelChange
from meshwell.config.application import check_proposal, install_alliance
from meshwell.config.building import build_alliance
from meshwell.config.succession import check_succession
from meshwell.errors import MeshwellError
from meshwell.features import (
    BENCHMARK_FEATURES,
    FeatureSpec,
    Field,
    RowEncoder,
    format_feature_spec,
)
from meshwell.features.collisions import CollisionTracker
from meshwell.features.column_policy import ColumnPolicy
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
        (START_OPTION, {"fields": (*FIELDS, Field(("channel",), 65))}, "a size below 65"),
        (START_OPTION, {"fields": (*FIELDS, Field(("ssn",), 9))}, "ssn"),
        (START_OPTION, {"fields": (*FIELDS[:2], Field(FIELDS[2].columns, 99))}, "can only gain"),
    ],
)
def test_other_change_is_refused(first, build_version, options, changes, message):
    with pytest.raises(MeshwellError, match=message):
        build_version(first, options, **changes)


def encode_values(spec, name, values):
    """Return the indexes of rows that have only this column, by two paths of the encoder."""
    encoder, rows = RowEncoder(spec), [{name: value} for value in values]
    indexes = encoder.encode_rows(rows, None).indexes
    steps = encoder.encode_body(json.dumps(rows).encode(), "application/json", None)
    with pytest.raises(StopIteration) as result:
        while True:
            next(steps)
    assert result.value.value.indexes == indexes.tobytes()
    return indexes


def test_appended_codes_separate_values_and_move_none(first, build_version):
    fields = list(BENCHMARK_FEATURES.fields)
    first, index = replace(first, features=BENCHMARK_FEATURES), 7
    values = "match", "M", "mismatch", "other", 5, None
    old = encode_values(first.features, "cvv_result", values)
    assert old[0, 1 + index] == old[2, 1 + index]
    fields[index] = Field(("cvv_result",), codes=(("match", "M"), "mismatch"))
    second = build_version(first, fields=tuple(fields))
    fields[index] = Field(("cvv_result",), codes=(("match", "M"), "mismatch", 5))
    third = build_version(second, fields=tuple(fields))
    assert third.list_unstarted_fields(0) == ["cvv_result+1", "cvv_result+2"]
    new = encode_values(third.features, "cvv_result", values)
    assert np.array_equal(new[:, :-2], old)
    for spec, message_count in (first.features, 1), (second.features, 0):
        encoder = RowEncoder(spec, tracker := CollisionTracker(spec))
        encoder.encode_rows([{"cvv_result": value} for value in ("match", "mismatch")], None)
        assert len([*tracker.describe_collisions()]) == message_count
    offsets = new[:, -2:] - first.features.parameter_count
    assert offsets.T.tolist() == [[1, 1, 2, 0, 0, 3], [4, 4, 4, 4, 5, 6]]
    assert build_version(third, fields=tuple(fields[:index])).list_retired_fields()[-2:] == [
        "cvv_result+1",
        "cvv_result+2",
    ]


def test_closed_list_accepts_its_appended_codes_only(first, build_version):
    first = replace(first, features=replace(FEATURES, fields=(Field(("a",), codes=("x", "y")),)))
    second = build_version(first, fields=(Field(("a",), codes=("x", "y", "z", 0)),))
    indexes = encode_values(second.features, "a", ["x", "y", "z", 0, None])
    assert indexes[:, 1:].T.tolist() == [[1, 2, 3, 3, 3], [4, 4, 5, 6, 7]]
    with pytest.raises(MeshwellError, match="one of the codes"):
        encode_values(second.features, "a", ["w"])
    with pytest.raises(ConfigError, match="can only gain"):
        build_version(second, fields=(Field(("a",), codes=(("x", "w"), "y", "z", 0)),))


@pytest.mark.parametrize("code", ["unknown", "NA", "-", "'x", "'z", 0])
def test_appended_code_changes_no_earlier_index(first, build_version, code):
    def create_fields(*codes):
        return Field(("a",), codes=("x", "y", *codes)), Field(("a", "b"), 300)

    first = replace(first, features=replace(FEATURES, fields=create_fields()))
    second = build_version(first, fields=create_fields("z"))
    third = build_version(second, fields=create_fields("z", code))
    values = ["x", "z", None, "none", code]
    new = encode_values(third.features, "a", values)
    old = encode_values(second.features, "a", values[: 4 + (code != 0)])
    assert np.array_equal(new[: len(old), :-1], old)
    assert new[-1, -1] not in new[:-1, -1]


def test_appended_field_cannot_change_a_cross(first, build_version):
    first = replace(first, features=replace(FEATURES, fields=FIELDS[2:]))
    with pytest.raises(ConfigError, match="give it only a size"):
        build_version(first, fields=(FIELDS[2], Field(("mcc",), edges=(5.0,))))


def test_version_cannot_withdraw_a_change(first, build_version):
    second = build_version(first, fields=FIELDS[:1])
    for settings in {"changes": (ModelChange(0.0),)}, {"features": first.features}:
        with pytest.raises(ConfigError, match=r"retires the field|cannot become required"):
            check_succession(second, replace(second, version=3, **settings))


@pytest.mark.parametrize("fields", [FIELDS[:1], FIELDS[:2], (*FIELDS, Field(("channel",), 9))])
def test_signed_change_of_the_features_waits_for_the_operator(
    tmp_path, first, build_version, fields
):
    install_alliance(config_path := get_config_path(tmp_path, "alder"), first)
    second, follower = build_version(first, fields=fields), Follower(config_path)
    follower.receive_batch(create_line([first], second))
    assert (follower.watcher.alliance, follower.watcher.newest_alliance) == (first, second)
    install_alliance(config_path, second)
    errors = ["the features of version 2 need a restart"] * (len(fields) > len(FIELDS))
    assert (follower.watcher.poll_files(), follower.watcher.alliance) == (errors, second)


def test_member_file_can_name_an_appended_column_at_once(tmp_path, first, build_version):
    install_alliance(config_path := get_config_path(tmp_path, "alder"), first)
    second = build_version(first, fields=(*FIELDS, Field(("channel",), 9)))
    watcher, text = Follower(config_path).watcher, config_path.read_text()
    config_path.write_text(f'{text}channel = "category"\n')
    with pytest.raises(ConfigError, match=r"remove that from \[local_features.columns"):
        check_proposal(config_path, second)
    config_path.write_text(text.replace("\n[columns]\n", '\n[columns]\nchannel = "shared"\n'))
    install_alliance(config_path, second)
    assert watcher.poll_files() == ["the features of version 2 need a restart"]
    assert (watcher.is_current, watcher.config.columns) == (True, {"channel": "shared"})
    assert not ColumnPolicy(undecided="wait").is_sharing_paused(second.features)
