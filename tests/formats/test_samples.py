"""This release opens the committed samples of each format, and refuses an unknown version."""

import json
import re
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

import meshwell
from meshwell.client import Scorer
from meshwell.config import load_member_config, update_member_file
from meshwell.config.card_signing import load_card
from meshwell.errors import MeshwellError
from meshwell.features import load_feature_spec
from meshwell.storage import BatchLog, Ledger, LocalFileSystem
from meshwell.storage.frames import CONFIRMED_FIELD_OFFSET, encode_file_header
from tests.cli.members import MemberGroup, wait_until
from tests.formats.generate import (
    CHECKPOINT_BATCHES,
    FEATURES,
    FILE_ROW_COUNT,
    LOG_BATCHES,
    PROBE_ROWS,
    SAMPLE_DIRECTORY,
    generate_rows,
)

EXPECTED = json.loads((SAMPLE_DIRECTORY / "expected.json").read_text())
BATCHES = CHECKPOINT_BATCHES + LOG_BATCHES


@pytest.fixture
def member(tmp_path):
    """A stopped member in a copy of the samples, on free ports. Its neighbor is absent."""
    group = MemberGroup(tmp_path)
    member = group.create_member("member")
    peer_address, api_address = member.config.peer_listen_address, member.config.api_listen_address
    shutil.rmtree(member.directory)
    shutil.copytree(SAMPLE_DIRECTORY, tmp_path, dirs_exist_ok=True)
    for path in tmp_path.rglob("*"):  # Git does not store these modes.
        path.chmod(0o700 if path.is_dir() else 0o600)
    changes = {
        "peer_listen_address": peer_address,
        "api_listen_address": api_address,
        "peer_address_overrides": {"test-birch": f"127.0.0.1:{group.ports.allocate_ports(1)[0]}"},
    }
    update_member_file(member.config_path, changes)
    member.config = load_member_config(member.config_path)
    yield member
    group.close()


def start_and_check_state(member):
    member.start()
    wait_until(lambda: member.get_status()["state"] == "isolated" and member.call_api("is_ready"))
    status = member.get_status()
    row_count = FILE_ROW_COUNT + sum(batch[2] for batch in BATCHES)
    assert status["transaction_count"] == EXPECTED["transaction_count"] == row_count
    assert status["round"] > EXPECTED["snapshot_round"]
    producer = member.call_api("get_producer", "queue")
    assert (producer.next_sequence, producer.cursor) == (2, "offset-500")
    for producer_id, sequence, row_count, *_ in BATCHES:
        receipt = member.call_api("put_batch", producer_id, sequence, generate_rows(row_count))
        assert receipt.is_duplicate
    # The rates in the rows are 0.01 and 0.6, and the untrained model gives 0.003 for both.
    chip_probability, online_probability = member.call_api("score", PROBE_ROWS).probabilities
    assert chip_probability < 0.1 and online_probability > 0.25
    return status


def test_learner_continues_from_the_data_directory(member):
    status = start_and_check_state(member)
    assert status["epsilon_spent"] == pytest.approx(EXPECTED["audit"]["epsilon_spent"])
    assert status["round"] > EXPECTED["last_release_round"]
    assert (status["fenced_producers"], status["is_rollback_unresolved"]) == (["fenced"], False)
    assert (
        f"Ingested 0 rows, skipped {FILE_ROW_COUNT}" in member.run("ingest", "../rows.csv").stdout
    )
    result = member.run("ingest", "../rows.csv", "--producer-id", "other", expected_status=1)
    assert "already ingested from 'rows.csv'" in result.stderr
    member.run("audit", "--anchor", EXPECTED["audit"]["anchor"])


def test_backup_restores_after_the_loss_of_the_data_directory(member):
    shutil.rmtree(member.config.data_directory)
    member.run("restore", "../backup")
    status = start_and_check_state(member)
    assert status["is_rollback_unresolved"]
    assert EXPECTED["audit"]["epsilon_spent"] <= status["epsilon_spent"] <= status["epsilon_cap"]


def test_ledger_passes_the_audit_with_the_same_figures(member):
    report = json.loads(member.run("audit", "--json").stdout)
    assert report["epsilon_spent"] > 0
    for name in ("record_count", "anchor", "epsilon_spent", "epsilon_cap", "last_release_round"):
        assert report[name] == pytest.approx(EXPECTED["audit"][name])


def test_public_files_keep_their_meaning(member):
    fingerprint = member.run("alliance", "fingerprint", "alliance.json").stdout.strip()
    assert fingerprint == EXPECTED["fingerprint"]
    assert load_card(member.directory / "test-alder.card.json").id == "test-alder"
    assert load_feature_spec(SAMPLE_DIRECTORY / "features.toml") == FEATURES
    scorer = Scorer(SAMPLE_DIRECTORY / "snapshot.json")
    assert scorer.round == EXPECTED["snapshot_round"]
    assert scorer.score(PROBE_ROWS).tolist() == pytest.approx(EXPECTED["snapshot_probabilities"])


def replace_version(path):
    text, count = re.subn(
        r'("meshwell-\w+/|\nversion = )\d+', r"\g<1>99", path.read_text(), count=1
    )
    assert count == 1
    path.write_text(text)


def replace_log_version(path):
    content = path.read_bytes()
    path.write_bytes(encode_file_header(content[:8], 99) + content[CONFIRMED_FIELD_OFFSET:])


def append_ledger_record(path):
    with closing(Ledger(LocalFileSystem(), path.parent)) as ledger:
        ledger.append(bytes([99]))


def append_batch_record(path):
    with closing(BatchLog(LocalFileSystem(), path.parent)) as log:
        list(log.recover()[1])
        log.append([bytes([99])])


def replace_checkpoint(path):
    with closing(BatchLog(LocalFileSystem(), path.parent)) as log:
        list(log.recover()[1])
        log.write_checkpoint(bytes([99]))


def replace_database_version(path):
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("PRAGMA user_version = 99")


@pytest.mark.parametrize(
    ("name", "set_version", "arguments"),
    [
        ("member.toml", replace_version, "run"),
        ("alliance.json", replace_version, "run"),
        ("test-alder.card.json", replace_version, "alliance build test-alder.card.json --output x"),
        ("../features.toml", replace_version, "data check ../rows.csv --features ../features.toml"),
        ("../backup/manifest.json", replace_version, "restore ../backup"),
        ("data/ledger.log", replace_log_version, "run"),
        ("data/ledger.log", replace_log_version, "restore ../backup"),
        ("data/batches.log", replace_log_version, "run"),
        ("data/ledger.log", append_ledger_record, "run"),
        ("data/ledger.log", append_ledger_record, "restore ../backup"),
        ("data/batches.log", append_batch_record, "run"),
        ("data/batches.log", replace_checkpoint, "run"),
        ("ingest-history.sqlite", replace_database_version, "ingest ../rows.csv"),
    ],
)
def test_unknown_version_is_refused_and_changes_no_log(member, name, set_version, arguments):
    Ledger(LocalFileSystem(), member.config.data_directory).close()  # Upgrades the container.
    set_version(member.directory / name)
    contents = {path: path.read_bytes() for path in member.config.data_directory.iterdir()}
    error_output = member.run(*arguments.split(), expected_status=1).stderr
    assert re.search(r"^Error: .*[ /]99\b", error_output, re.MULTILINE)
    assert {path: path.read_bytes() for path in member.config.data_directory.iterdir()} == contents


def test_unknown_snapshot_version_is_refused(tmp_path):
    path = Path(shutil.copy(SAMPLE_DIRECTORY / "snapshot.json", tmp_path))
    replace_version(path)
    with pytest.raises(MeshwellError, match="meshwell-snapshot/99"):
        Scorer(path)


def test_every_named_format_is_documented():
    page = (Path(__file__).parents[2] / "docs" / "formats.md").read_text()
    source = "".join(path.read_text() for path in Path(meshwell.__file__).parent.rglob("*.py"))
    pattern = r"meshwell-[a-z-]+/\d+"
    assert set(re.findall(pattern, page)) == set(re.findall(pattern, source))
