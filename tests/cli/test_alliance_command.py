import json
import shutil

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from meshwell.cli import root_command
from meshwell.config import load_alliance, save_alliance
from meshwell.features import BENCHMARK_FEATURES, FeatureSpec, Field, format_feature_spec
from tests.config.support import create_alliance
from tests.formats.previous_release import VERSION_1_DIRECTORY


def invoke_command(arguments, input_text=None):
    return CliRunner().invoke(root_command, ["alliance", *arguments.split()], input=input_text)


def test_founding_options_reach_the_file_and_later_versions(tmp_path, monkeypatch):
    create_alliance(tmp_path)
    monkeypatch.chdir(tmp_path)
    features = replace(BENCHMARK_FEATURES, fields=BENCHMARK_FEATURES.fields[:3])
    (tmp_path / "features.toml").write_text(format_feature_spec(features))
    invoke_command(
        "build alder/alder.card.json --output v1.json --features features.toml --ring-count 2 "
        "--genesis 2030-01-01T01:00+01:00 --drift-horizon 0 --base-rate 0.02 --round-interval 1 "
        "--label-delay 1h"
    )
    invoke_command("build birch/birch.card.json --base v1.json --output v2.json")
    alliance = load_alliance(tmp_path / "v2.json")
    assert (alliance.genesis_time_s, alliance.ring_count) == (1_893_456_000, 2)
    schedule = alliance.schedule
    assert (schedule.drift_horizon, schedule.base_rate, schedule.round_interval_s) == (
        None,
        0.02,
        1,
    )
    assert (alliance.features, schedule.label_delay_s) == (features, 3600)


@pytest.mark.parametrize("value", ["0", "-1", "nan", "inf"])
def test_invalid_label_delay_is_refused(tmp_path, monkeypatch, value):
    create_alliance(tmp_path)
    monkeypatch.chdir(tmp_path)
    result = invoke_command(f"build alder/alder.card.json --output v1.json --label-delay {value}")
    assert "label_delay_s = " in str(result.exception) or "expected a duration" in result.output
    assert not (tmp_path / "v1.json").exists()


def test_next_version_of_a_previous_release_alliance_has_no_new_keys(tmp_path, monkeypatch):
    """Members that have not upgraded refuse unknown keys, and must get the same fingerprint."""
    monkeypatch.chdir(tmp_path)
    shutil.copy(VERSION_1_DIRECTORY / "member/alliance.json", "v1.json")
    invoke_command("build --base v1.json --remove test-birch --output v2.json")
    first, second = (json.loads((tmp_path / f"v{index}.json").read_text()) for index in (1, 2))
    changed_keys = {key for key in first | second if first.get(key) != second.get(key)}
    assert changed_keys == {"version", "members", "former_members"}


@pytest.mark.parametrize("column", ["cc_num", "acct_num", "Last Name", "street", "ssn"])
def test_cardholder_identity_is_refused_as_a_feature(tmp_path, monkeypatch, column):
    alliance = create_alliance(tmp_path)
    monkeypatch.chdir(tmp_path)
    features = FeatureSpec("is_fraud", (Field(("channel",), 16), Field(("channel", column), 64)))
    (tmp_path / "features.toml").write_text(format_feature_spec(features))
    result = invoke_command("build alder/alder.card.json --output v1.json --features features.toml")
    assert column in str(result.exception)
    assert not (tmp_path / "v1.json").exists()

    save_alliance(replace(alliance, features=features), tmp_path / "v1.json")  # As 0.2.0 would.
    (tmp_path / "alder/alliance.json").unlink()
    result = invoke_command("apply v1.json --config alder/member.toml", "y\n")
    assert column in str(result.exception)
    assert not (tmp_path / "alder/alliance.json").exists()


def test_refused_or_declined_file_is_not_installed(tmp_path, monkeypatch):
    alliance = create_alliance(tmp_path)
    monkeypatch.chdir(tmp_path / "alder")
    features = replace(alliance.features, label_column="label")
    save_alliance(replace(alliance, version=2, features=features), tmp_path / "features.json")
    for arguments in ("apply ../features.json", "diff alliance.json ../features.json"):
        assert "maps values to parameters" in str(invoke_command(arguments, "y\n").exception)
    save_alliance(replace(alliance, members=alliance.members[:2]), tmp_path / "fork.json")
    assert "already in use" in str(invoke_command("apply ../fork.json", "y\n").exception)
    invoke_command("build --base alliance.json --remove alder --output without_alder.json")
    assert "not a member" in str(invoke_command("apply without_alder.json", "y\n").exception)
    invoke_command("build --base alliance.json --revoke birch --output v2.json")
    result = invoke_command("apply v2.json", "n\n")
    assert (result.exit_code, "- birch: revoked (slot 1)" in result.output) == (1, True)
    assert load_alliance(tmp_path / "alder/alliance.json") == alliance
