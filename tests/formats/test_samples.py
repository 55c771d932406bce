"""This release opens the committed samples of each format, and refuses an unknown version."""

import json
import re
import shutil
import sqlite3
import statistics
from contextlib import closing
from pathlib import Path

import pytest

import meshwell
from meshwell.client import Scorer
from meshwell.config.card_signing import load_card
from meshwell.errors import MeshwellError
from meshwell.features import RowKind, load_feature_spec
from meshwell.node.handshake import HELLO_PREFIX
from meshwell.operations import audit_ledger
from meshwell.storage import BatchLog, Ledger, LocalFileSystem
from meshwell.storage.frames import CONFIRMED_FIELD_OFFSET, encode_file_header
from tests.cli.members import MemberGroup, wait_until
from tests.formats.generate import (
    CHECKPOINT_BATCHES,
    FEATURES,
    FILE_ROW_COUNT,
    FRAUD_RATES,
    LOG_BATCHES,
    PROBE_ROWS,
    SAMPLE_DIRECTORY,
    TIMED_BATCHES,
    VERSION_1_FEATURES,
    generate_rows,
    send_timed_batch,
)
from tests.operations.ledgers import read_records

BATCHES = CHECKPOINT_BATCHES + LOG_BATCHES


@pytest.fixture(params=["v1", "v2", "v3", "v3-striped", "v4", "v5", "v6"])
def sample_directory(request):
    return SAMPLE_DIRECTORY.with_name(request.param)


@pytest.fixture
def expected(sample_directory):
    return json.loads((sample_directory / "expected.json").read_text())


@pytest.fixture
def member(tmp_path, sample_directory):
    """A stopped member in a copy of the samples, on free ports. Its neighbor is absent."""
    group = MemberGroup(tmp_path)
    yield from group.copy_members(sample_directory, "member", absent_ids=["test-birch"])
    group.close()


def check_rows(member, expected):
    wait_until(lambda: member.get_status()["state"] == "isolated")
    status = member.get_status()
    row_count = FILE_ROW_COUNT + sum(batch[2] for batch in BATCHES)
    assert status["transaction_count"] == expected["transaction_count"] >= row_count
    producer = member.call_api("get_producer", "queue")
    assert (producer.next_sequence, producer.cursor) == (2, "offset-500")
    for producer_id, sequence, row_count, *options in BATCHES:
        rows = generate_rows(row_count)
        receipt = member.call_api("put_batch", producer_id, sequence, rows, *options)
        assert receipt.is_duplicate
    if "waiting_row_count" in expected:  # Once the samples are a day old, the rows are overdue.
        stored_row_count = status["waiting_row_count"] + status["skipped_row_count"]
        assert stored_row_count == sum(len(ids) for _, ids in TIMED_BATCHES)
        for kind, ids in TIMED_BATCHES:
            assert send_timed_batch(member, "other", kind, ids).duplicate_row_count == len(ids)
    return status


def compute_fraud_rate(channel):
    """Return the rate in the samples' labelled rows, of which FRAUD_RATES is the expectation."""
    row_counts = [batch[2] for batch in BATCHES]
    row_counts += [len(ids) for kind, ids in TIMED_BATCHES if kind is RowKind.LABELLED]
    rows = [row for row_count in row_counts for row in generate_rows(row_count)]
    return statistics.fmean(row["is_fraud"] for row in rows if row["channel"] == channel)


def test_learner_continues_from_the_data_directory(member, sample_directory, expected):
    member.start()
    wait_until(lambda: member.call_api("is_ready"))
    probabilities = member.call_api("score", PROBE_ROWS).probabilities
    check_rows(member, expected)
    for producer_id, sequence, row_count, _, is_local_only in BATCHES:
        if sample_directory.name < "v4" or not is_local_only:  # which later digests cover
            receipt = member.call_api("put_batch", producer_id, sequence, generate_rows(row_count))
            assert receipt.is_duplicate
    # `check_rows` resends an eighth of the rows with today's time, and refits follow at any moment.
    later_probabilities = member.call_api("score", PROBE_ROWS).probabilities
    assert later_probabilities == pytest.approx(probabilities, rel=0.15)
    if "local_probabilities" in expected:
        # Release 0.3.0 scored 0.029 for "chip": the 4 reports in the log tripled its score. Its
        # checkpoint, whose exact migration is tested in tests/local_model, was at the true rate.
        chip, online = probabilities
        if sample_directory.name < "v3-striped":  # The later writers' scores are below.
            assert chip == pytest.approx(FRAUD_RATES["chip"], abs=0.0015)
        has_all_rows = sample_directory.name >= "v4"
        online_rate = compute_fraud_rate("online") if has_all_rows else FRAUD_RATES["online"]
        assert online == pytest.approx(online_rate, rel=0.05)
        if sample_directory.name >= "v3":
            assert probabilities == pytest.approx(expected["local_probabilities"], rel=0.1)
        chip_score, online_score = member.call_api("score", PROBE_ROWS, "snapshot").probabilities
        assert online_score > 2 * chip_score  # The prior gives equal scores.
    else:  # The rates in the rows are 0.01 and 0.6, and the untrained model gives 0.003 for both.
        assert probabilities[0] < 0.1 and probabilities[1] > 0.25
    member.run("ingest", "../rows.csv")
    result = member.run("ingest", "../rows.csv", "--producer-id", "other", expected_status=1)
    assert "already ingested from 'rows.csv'" in result.stderr
    status = member.get_status()
    assert status["transaction_count"] == expected["transaction_count"]
    assert status["epsilon_spent"] == pytest.approx(expected["audit"]["epsilon_spent"])
    used_round = max(expected["last_release_round"], expected["snapshot_round"])
    assert read_records(member.config.data_directory)[-1].reserved_round > used_round
    # From version 4 on, a ledger shows that this is another boot, whose clock is not confirmed.
    is_unknown = sample_directory.name >= "v4" and status["round"] is None
    assert is_unknown or status["round"] > used_round
    assert not status["is_rollback_unresolved"]
    member.run("audit", "--anchor", expected["audit"]["anchor"])


def test_forget_upgrades_the_directory_and_keeps_its_ids(member, expected):
    output = member.run("forget", "--transaction", "t301").stdout
    has_ids = "waiting_row_count" in expected
    assert output.startswith(f"Erased {int(has_ids)} transactions")
    assert member.run("forget", "--transaction", "t301").stdout.startswith("Erased 0")
    member.start()
    wait_until(lambda: member.get_status()["state"] == "isolated")
    status = member.get_status()
    assert status["transaction_count"] == expected["transaction_count"]
    assert not (status["is_rollback_unresolved"] or status["damaged_file_count"])
    for kind, ids in TIMED_BATCHES * has_ids:
        assert send_timed_batch(member, "other", kind, ids).scheduled_row_count == 0
    member.run("audit", "--anchor", expected["audit"]["anchor"])


def test_backup_restores_after_the_loss_of_the_data_directory(member, expected):
    anchor = audit_ledger(member.directory / "../backup/logs").anchor
    shutil.rmtree(member.config.data_directory)
    member.run("restore", "../backup", "--epsilon", 4)
    member.start()
    status = check_rows(member, expected)
    assert status["is_rollback_unresolved"]
    assert expected["audit"]["epsilon_spent"] <= status["epsilon_spent"] <= status["epsilon_cap"]
    result = audit_ledger(member.config.data_directory, anchor)
    assert (result.violations, result.anchor_note) == ([], "")


def test_ledger_passes_the_audit_with_the_same_figures(member, expected):
    report = json.loads(member.run("audit", "--json").stdout)
    assert report["epsilon_spent"] > 0
    for name in ("record_count", "anchor", "epsilon_spent", "epsilon_cap", "last_release_round"):
        assert report[name] == pytest.approx(expected["audit"][name])


def test_public_files_keep_their_meaning(member, sample_directory, expected):
    fingerprint = member.run("alliance", "fingerprint", "alliance.json").stdout.strip()
    assert fingerprint == expected["fingerprint"]
    assert load_card(member.directory / "test-alder.card.json").id == "test-alder"
    features = VERSION_1_FEATURES if sample_directory.name == "v1" else FEATURES
    assert load_feature_spec(sample_directory / "features.toml") == features
    scorer = Scorer(sample_directory / "snapshot.json")
    assert scorer.round == expected["snapshot_round"]
    assert scorer.score(PROBE_ROWS).tolist() == pytest.approx(expected["snapshot_probabilities"])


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
        list(log.recover_records()[1])
        log.append([bytes([99])])


def replace_checkpoint(path):
    with closing(BatchLog(LocalFileSystem(), path.parent)) as log:
        list(log.recover_records()[1])
        log.write_checkpoint(bytes([99]))


def test_unknown_ingest_history_version_is_refused(member):
    with closing(sqlite3.connect(member.directory / "ingest-history.sqlite")) as connection:
        connection.execute("PRAGMA user_version = 99")
    member.start()
    wait_until(member.get_status)
    assert " 99" in member.run("ingest", "../rows.csv", expected_status=1).stderr


@pytest.mark.parametrize(
    ("name", "set_version", "arguments"),
    [
        ("member.toml", replace_version, "run"),
        ("alliance.json", replace_version, "run"),
        ("test-alder.card.json", replace_version, "alliance build test-alder.card.json --output x"),
        ("../features.toml", replace_version, "data check ../rows.csv --features ../features.toml"),
        ("../backup/manifest.json", replace_version, "restore ../backup --epsilon 4"),
        ("data/ledger.log", replace_log_version, "run"),
        ("data/ledger.log", replace_log_version, "restore ../backup --epsilon 4"),
        ("data/batches.log", replace_log_version, "run"),
        ("data/ledger.log", append_ledger_record, "run"),
        ("data/ledger.log", append_ledger_record, "restore ../backup --epsilon 4"),
        ("data/batches.log", append_batch_record, "run"),
        ("data/batches.log", replace_checkpoint, "run"),
    ],
)
@pytest.mark.parametrize("sample_directory", [SAMPLE_DIRECTORY.name], indirect=True)
def test_unknown_version_is_refused_and_changes_no_log(member, name, set_version, arguments):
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
    page = (Path(__file__).parents[2] / "docs/reference/formats.md").read_text()
    paths = Path(meshwell.__file__).parents[1].glob("meshwell*/**/*.py")  # with the test bed
    source = "".join(path.read_text() for path in paths)
    pattern = r"meshwell-[a-z-]+/\d+"
    names = {*re.findall(pattern, source), HELLO_PREFIX.decode().strip()}
    assert set(re.findall(pattern, page)) == names
