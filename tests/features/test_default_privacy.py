"""A column is shared only if it is in the default specification, or the member declares it."""

from itertools import takewhile

import pytest
from click.testing import CliRunner

from meshwell.cli import root_command
from meshwell.config import ConfigError, ConfigWatcher, load_alliance, load_member_config
from meshwell.config.building import build_alliance
from meshwell.config.member_edits import update_member_file
from meshwell.core import LearnerSettings
from meshwell.features import BENCHMARK_FEATURES, DEFAULT_FEATURES, FeatureSpec, Field
from meshwell.operations import Severity, run_checks
from tests.config.support import create_alliance, create_card, distribute_alliance, get_config_path


def test_new_alliance_lacks_only_the_transaction_count(tmp_path):
    names = set(create_alliance(tmp_path).features.field_names)
    assert names ^ set(BENCHMARK_FEATURES.field_names) == {"txn_count_1h"}


def create_spec(column_name, label_column="is_fraud"):
    return FeatureSpec(label_column, (Field(("mcc",), 9), Field((column_name,), 9)), version=2)


def list_column_findings(config_path):
    findings = takewhile(lambda finding: finding.subject != "disk", run_checks(config_path))
    return [(item.severity, item.message) for item in findings if item.subject == "columns"]


def create_member(directory, spec):
    alliance = build_alliance([create_card(directory, "alder")], features=spec)
    distribute_alliance(directory, alliance)
    return get_config_path(directory, "alder")


def load_policy(config_path):
    return LearnerSettings.from_config(load_member_config(config_path)).column_policy


def run_command(*arguments):
    result = CliRunner().invoke(root_command, list(map(str, arguments)))
    assert result.exit_code == 0, result.output
    return result


@pytest.mark.parametrize(
    "name", ["declines_on_card", "v17", "pin_attempts", "txn_count_1h", "MCC2"]
)
def test_column_is_local_until_the_member_declares_it_whatever_its_name(tmp_path, name):
    config_path = create_member(tmp_path, spec := create_spec(name))
    assert load_policy(config_path).list_local_columns(spec) == [name]
    assert not load_policy(config_path).is_sharing_paused(spec)
    [(severity, message)] = list_column_findings(config_path)
    assert severity is Severity.WARNING and f'need a decision: "{name}"' in message
    update_member_file(config_path, {"columns": {name: "local"}})
    assert load_policy(config_path).list_local_columns(spec) == [name]
    assert list_column_findings(config_path) == [
        (Severity.OK, f"{name} trains only your local model")
    ]
    update_member_file(config_path, {"columns": {name: "shared"}})
    assert load_policy(config_path).list_local_columns(spec) == []
    assert list_column_findings(config_path) == []


@pytest.mark.parametrize("spec", [DEFAULT_FEATURES, BENCHMARK_FEATURES])
def test_member_file_of_an_earlier_release_waits_only_if_a_column_is_undecided(tmp_path, spec):
    config_path = create_member(tmp_path, spec)
    update_member_file(config_path, {"columns": None, "undecided_columns": None})
    is_undecided = spec is BENCHMARK_FEATURES
    assert load_policy(config_path).is_sharing_paused(spec) == is_undecided
    assert [x for x, _ in list_column_findings(config_path)] == [Severity.FAILURE] * is_undecided
    update_member_file(config_path, {"columns": {"txn_count_1h": "local"}})
    assert not load_policy(config_path).is_sharing_paused(spec)


def test_alliance_file_cannot_share_a_column_by_making_it_the_label(tmp_path):
    config_path = create_member(tmp_path, spec := create_spec("hour", "has_recent_decline"))
    for decision, is_paused in [(None, True), ("local", True), ("shared", False)]:
        update_member_file(config_path, {"columns": decision and {spec.label_column: decision}})
        assert load_policy(config_path).is_sharing_paused(spec) == is_paused


@pytest.mark.parametrize(
    ("name", "nearest_name"),
    [("distance", "distance_km"), ("MCC", "mcc"), ("merchant id", "merchant_id"), ("", "")],
)
def test_unknown_column_is_refused_at_a_start_and_a_reload(tmp_path, name, nearest_name):
    config_path = create_member(tmp_path, DEFAULT_FEATURES)
    update_member_file(config_path, {"columns": {"hour": "local"}})
    watcher, expected_text = ConfigWatcher(config_path), f"{name!r} (nearest: '{nearest_name}"
    update_member_file(config_path, {"columns": {name: "local"}})
    [reason] = watcher.poll_files()
    assert expected_text in reason and not watcher.is_current
    assert watcher.config.columns == {"hour": "local"}
    [finding] = run_checks(config_path)
    assert finding.severity is Severity.FAILURE and expected_text in finding.message
    result = CliRunner().invoke(root_command, ["run", "--config", str(config_path)])
    assert isinstance(result.exception, ConfigError) and expected_text in str(result.exception)
    update_member_file(config_path, {"columns": {"hour": "shared", "mcc": "local"}})
    assert watcher.poll_files() == [] and watcher.is_current


@pytest.mark.parametrize("changes", [{"columns": {"v17": True}}, {"undecided_columns": "shared"}])
def test_invalid_decision_is_refused(tmp_path, changes):
    with pytest.raises(ConfigError, match="columns"):
        update_member_file(create_member(tmp_path, DEFAULT_FEATURES), changes)


def test_init_infer_and_apply_name_the_columns_that_need_a_decision(tmp_path):
    options = "--address", "127.0.0.1:7400", "--declared-rate", 5, "--directory", tmp_path
    assert "Any other column needs a decision" in run_command("init", "alder", *options).output
    rows_path, spec_path, alliance_path = (tmp_path / x for x in ("a.csv", "a.toml", "v1.json"))
    lines = [f"{index % 3},{index * 7 % 5},{int(index % 11 == 0)}" for index in range(200)]
    rows_path.write_text("\n".join(["mcc,txn_count_1h,is_fraud", *lines]))
    result = run_command("data", "infer", rows_path)
    assert 'need a decision: "txn_count_1h". ' in result.stderr
    spec_path.write_text(result.stdout)
    options = "--features", spec_path, "--output", alliance_path
    run_command("alliance", "build", tmp_path / "alder.card.json", *options)
    fingerprint = load_alliance(alliance_path).compute_fingerprint()
    options = "--config", tmp_path / "member.toml", "--fingerprint", fingerprint
    result = run_command("alliance", "apply", alliance_path, *options)
    assert 'need a decision: "txn_count_1h". ' in result.stderr
    update_member_file(tmp_path / "member.toml", {"columns": {"txn_count": "local"}})
    result = run_command("alliance", "apply", alliance_path, *options)
    assert "'txn_count' (nearest: 'txn_count_1h')" in result.stderr
