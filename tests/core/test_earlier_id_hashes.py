"""An id that release 0.4.0 stored under another hash is recognized after the upgrade."""

import uuid

import numpy as np
import pytest

from meshwell.core import Outcome, ingest
from meshwell.features import BENCHMARK_FEATURES, RowEncoder, RowKind
from meshwell.privacy import id_memory
from tests.core.test_sharing import get_status
from tests.features.samples import create_body
from tests.features.twin import compute_fnv, mix_code

ENCODER = RowEncoder(BENCHMARK_FEATURES)
DECIMAL_UUID = uuid.UUID(int=7)
# The spelling that 0.4.0 received, the text that it hashed, and another spelling.
SPELLINGS = [
    ("zürich-17", "zürich-17", "ZÜRICH-17"),
    ("ZÜRICH-17", "zÜrich-17", "zürich-17"),
    ("straße-1", "straße-1", " straße-1 "),
    ("платёж", "платёж", "ПЛАТЁЖ"),
    (str(DECIMAL_UUID), DECIMAL_UUID.hex, DECIMAL_UUID.hex),
    (f"{{{DECIMAL_UUID}}}", DECIMAL_UUID.hex, str(DECIMAL_UUID)),
]


def encode_ids(ids, body_format="rows", kind=RowKind.LABELLED, **values):
    row = dict.fromkeys(BENCHMARK_FEATURES.column_names) | {"amount": 5} | values
    body, content_type = create_body([row | {"transaction_id": text} for text in ids], body_format)
    steps = ENCODER.encode_body(body, content_type, kind)
    while True:
        try:
            next(steps)
        except StopIteration as stop:
            return stop.value


def replace_last_hash(rows, hashed_text):
    earlier_rows = rows.unpack_columns()
    earlier_rows.id_hashes = np.array(earlier_rows.id_hashes)
    earlier_rows.id_hashes[-1] = mix_code(compute_fnv(hashed_text.encode()))
    return earlier_rows.pack_columns()


@pytest.mark.parametrize("body_format", ["rows", "columns", "csv"])
@pytest.mark.parametrize("is_in_segment", [False, True])
def test_resent_id_is_shared_and_counted_once(network, monkeypatch, body_format, is_in_segment):
    if is_in_segment:
        monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 1)
    values = {"event_time": network.now.wall_s + 20, "is_fraud": 0}
    for slot, spellings in enumerate([SPELLINGS[::2], SPELLINGS[1::2]]):
        for text, hashed_text, _ in spellings:
            rows = encode_ids([text], body_format, **values)
            assert network.send_rows(replace_last_hash(rows, hashed_text), slot=slot)[0] == 1
        network.restart_learner(slot)
        for text, _, other_text in spellings:
            rows = encode_ids([f"ñ{text}", text, other_text], body_format, **values)
            assert network.send_rows(rows, slot=slot) == (1, 0, 0, 2)
        assert network.restart_learner(slot).get_status().transaction_count == 2 * len(spellings)
    network.run_rounds(130)
    assert len(network.shared_rows) == 2 * len(SPELLINGS)


def test_retry_matches_the_digest_of_0_4_0(network, monkeypatch):
    for text, hashed_text, _ in SPELLINGS:
        rows = encode_ids(["KÖLN", text], is_fraud=0)
        old = replace_last_hash(rows, hashed_text)
        digest = ingest._hash_columns(old.indexes, old.labels, old.id_hashes)
        with monkeypatch.context() as patch:
            patch.setattr(ingest, "_compute_digest", lambda *_, digest=digest: digest)
            network.submit_batch(0, 0, old, text)
        assert network.submit_batch(0, 0, rows, text).outcome is Outcome.DUPLICATE


def test_retraction_withdraws_a_report_that_0_4_0_stored(network):
    values = dict.fromkeys(["event_time", "reported_at"], network.now.wall_s)
    report, retraction = (
        encode_ids(["zürich"], kind=RowKind.FRAUD_REPORTS, is_retracted=flag, **values)
        for flag in (False, True)
    )
    assert network.send_rows(replace_last_hash(report, "zürich")) == (1, 0, 0, 0)
    network.send_rows(retraction)
    network.run_rounds(40)
    assert (network.shared_rows, get_status(network).skipped_row_count) == ([], 1)


def test_report_check_knows_an_id_that_0_4_0_stored(network):
    network.send_rows(replace_last_hash(encode_ids(["zürich"], is_fraud=0), "zürich"))
    reports, checks = encode_ids(["zürich"], kind=RowKind.FRAUD_REPORTS, reported_at=1.8e9), []
    network.learners[0].check_reports(
        reports.unpack_columns(), checks.append, reports.earlier_id_hashes
    )
    network.execute_writes(0)
    assert checks[0].known_row_count == 1


@pytest.mark.parametrize("order", [1, -1])
def test_resend_is_a_duplicate_if_0_4_0_stored_both_spellings(network, order):
    values = {"event_time": network.now.wall_s + 20}
    kinds = {RowKind.TRANSACTIONS: {}, RowKind.FRAUD_REPORTS: {"reported_at": values["event_time"]}}
    batches = []
    for (text, hashed_text, _), kind in zip(SPELLINGS[:2][::order], kinds, strict=True):
        batches.append(encode_ids([text], kind=kind, **values, **kinds[kind]))
        assert network.send_rows(replace_last_hash(batches[-1], hashed_text)) == (1, 0, 0, 0)
    assert [network.send_rows(rows) for rows in batches] == [(0, 0, 0, 1)] * 2
