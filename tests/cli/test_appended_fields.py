"""Real learners gain a field and codes, through the commands that operators use."""

import contextlib
import signal
import time

import pytest
from msgspec.structs import replace

from meshwell.client import ClientError
from meshwell.features import DEFAULT_FEATURES, Field, format_feature_spec
from tests.cli.members import MemberGroup, wait_for_full_mesh, wait_until
from tests.features.samples import format_csv
from tests.node.support import generate_rows

START_OPTION = "--start=2020-01-01T00:00Z"


def write_features(path, *fields):
    path.write_text(format_feature_spec(replace(DEFAULT_FEATURES, fields=fields)))
    return f"--features={path}"


def test_rows_models_and_files_outlast_appended_fields(tmp_path):
    fields = (
        *DEFAULT_FEATURES.fields[:6],
        Field(("cvv_result",), 13),
        *DEFAULT_FEATURES.fields[7:],
    )
    rows = [row | {"channel": "web"} for row in generate_rows(600)]
    timed_rows = [x | {"transaction_id": i, "event_time": time.time()} for i, x in enumerate(rows)]
    (tmp_path / "first.csv").write_text(format_csv(rows[:400]))
    (tmp_path / "overlap.csv").write_text(format_csv(rows[100:]))
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        options = [write_features(tmp_path / "v1.toml", *fields)]
        alder, birch, cedar = group.start_alliance("alder", "birch", "cedar", options=options)
        alder.run("ingest", tmp_path / "first.csv")
        alder.call_api("put_batch", "feed", 0, timed_rows)
        wait_until(lambda: alder.call_api("is_ready"))
        scores = [alder.call_api("score", rows[:5], name) for name in ("snapshot", "local")]
        alder.call_api("pin_model", alder.call_api("get_local_model").model_id)
        pinned_scores = alder.call_api("score", rows).probabilities

        refined = Field(("cvv_result",), codes=("match", "mismatch"))
        fields = (*fields[:6], refined, *fields[7:], Field(("channel",), 9))
        options = START_OPTION, write_features(tmp_path / "v2.toml", *fields)
        group.apply_next_version([alder, birch], *options)
        assert "need a restart" in alder.get_status()["settings_error"]
        alder.run("backup", tmp_path / "backup")
        for member in alder, birch:
            member.stop(signal.SIGKILL)
        assert "Erased 1 " in alder.run("forget", "--transaction", 7).stdout
        for member in alder, birch:
            member.start()
        wait_for_full_mesh(alder, birch, cedar)

        wait_until(lambda: alder.call_api("is_ready"))
        status = alder.get_status()
        assert (status["transaction_count"], status["settings_error"]) == (1_000, None)
        assert status["undecided_columns"] == ["channel"]
        assert alder.call_api("get_features").field_names[-2:] == ("cvv_result+1", "channel")
        assert alder.call_api("score", rows).probabilities == pinned_scores
        for old in scores:
            assert (
                alder.call_api("score", rows[:5], old.model_id).probabilities == old.probabilities
            )
        assert alder.call_api("put_batch", "feed", 0, timed_rows).is_duplicate
        alder.run("ingest", tmp_path / "first.csv")
        alder.run("ingest", tmp_path / "overlap.csv", expected_status=1)
        assert alder.get_status()["transaction_count"] == 1_000
        alder.run("snapshot", "export", tmp_path / "snapshot.json")

        alder.stop()
        alder.run("restore", tmp_path / "backup", "--epsilon", 4)
        alder.start()
        wait_for_full_mesh(alder, birch, cedar)
        assert alder.get_status()["transaction_count"] == 1_000
        assert all("link_dropped" not in member.log_path.read_text() for member in group.members)


def test_retired_column_is_optional_without_a_restart(tmp_path):
    fields = [field for field in DEFAULT_FEATURES.fields if field.name != "device_type"]
    columns = {name: [value] for name, value in generate_rows(1)[0].items()}
    (tmp_path / "rows.csv").write_text(format_csv(generate_rows(5)).replace("device_type", "other"))
    del columns["device_type"]
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        [alder] = group.start_alliance("alder")
        with pytest.raises(ClientError, match="required columns are absent"):
            alder.call_api("put_batch", "feed", 0, columns)
        options = START_OPTION, write_features(tmp_path / "v2.toml", *fields)
        group.apply_next_version([alder], *options)
        wait_until(lambda: alder.call_api("is_ready"))
        alder.call_api("put_batch", "feed", 0, columns)
        alder.run("ingest", tmp_path / "rows.csv")
        assert len(alder.call_api("score", columns).probabilities) == 1
        status = alder.get_status()
        assert (status["transaction_count"], status["settings_error"]) == (6, None)


def test_member_that_ran_the_fields_of_another_fork_joins_after_a_restore(tmp_path):
    with contextlib.closing(MemberGroup(tmp_path)) as group:
        alder, birch = group.start_alliance("alder", "birch")
        birch.run("backup", tmp_path / "backup")
        for member in birch, alder:
            fields = *DEFAULT_FEATURES.fields, Field((f"{member.id}_code",), 9)
            options = START_OPTION, write_features(tmp_path / "v2.toml", *fields)
            group.version = 1
            group.get_alliance_path(2).unlink(missing_ok=True)
            group.apply_next_version([member], *options)
            member.stop()
            member.start()
        wait_for_full_mesh(alder, birch)
        group.apply_next_version([alder], "--label-delay=9d", START_OPTION)
        birch.stop()
        arguments = "alliance", "apply", group.get_alliance_path(3), "--accept-new-slots"
        assert "restore a backup" in birch.run(*arguments, expected_status=1).stderr
        birch.run("restore", tmp_path / "backup", "--epsilon", 4)
        birch.run(*arguments, input_text="y\n")
        birch.start()
        wait_for_full_mesh(alder, birch)
        assert birch.call_api("get_features") == alder.call_api("get_features")
