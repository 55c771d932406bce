"""An upgrade and appended fields can coincide."""

from msgspec.structs import replace

from meshwell.config import load_member_alliance
from meshwell.features import Field, format_feature_spec
from tests.cli.members import wait_until
from tests.formats import test_samples
from tests.formats.test_samples import PROBE_ROWS, check_rows

sample_directory = test_samples.sample_directory
expected, member = test_samples.expected, test_samples.member


def test_first_start_can_also_append_a_field(member, expected):
    spec = load_member_alliance(member.config).features
    text = format_feature_spec(replace(spec, fields=(*spec.fields, Field(("terminal",), 9))))
    (member.directory / "new.toml").write_text(text)
    options = "--base", "alliance.json", "--features", "new.toml", "--start", "2020-01-01T00:00Z"
    fingerprint = member.build_alliance("new.json", *options)
    member.run("alliance", "apply", "new.json", "--fingerprint", fingerprint)
    member.start()
    check_rows(member, expected)
    wait_until(lambda: member.call_api("is_ready"))
    chip, online = member.call_api("score", PROBE_ROWS).probabilities
    assert chip < 0.1 < 0.25 < online
    member.run("ingest", "../rows.csv")
    assert member.get_status()["transaction_count"] == expected["transaction_count"]
