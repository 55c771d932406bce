"""Each check accepts a correct record, and rejects that record with one defect."""

import math
import subprocess
import sys

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell_testbed import records
from meshwell_testbed.assessment import Assessment, RecoverySample, RunPlan
from meshwell_testbed.checker import MemberChecker

NOISE_MULTIPLIER = 1.5


def share_rows(codes_by_id):
    id_hashes = np.array(list(codes_by_id), "<u8").tobytes()
    return records.RowsShared(1.0, len(codes_by_id), id_hashes, bytes(codes_by_id.values()))


def send_release(round_number, **fields):
    reservation = records.Reservation(2_000, NOISE_MULTIPLIER**-2)
    release = records.ReleaseSent(1.0, round_number, round_number, 1.5, 80, 10, 4, reservation)
    return replace(release, **fields)


def poll_status(transaction_count=20, epsilon_spent=3.9):
    status = records.ObservedStatus("active", 2, transaction_count, 0, 4, 0, epsilon_spent)
    return [records.StatusRequested(1.0), records.StatusReceived(1.0, status)]


def ingest_batch(sequence, is_new=True):
    return [
        records.BatchSent(1.0, 0, sequence, 10, is_new, 1.0),
        records.RowsLearned(1.0, 10, 500 + sequence),
        records.BatchAcknowledged(1.0, 0, sequence, 0, records.Receipt(10)),
    ]


def serve_snapshot(round_number, intercept, weight_scale):
    logits = tuple(intercept + weight_scale * index for index in range(records.PROBE_ROW_COUNT))
    return records.SnapshotServed(float(round_number), round_number, logits)


def release_windows(*indexes, is_released=True):
    return records.WindowsEmptied(1.0, np.array(indexes, "<u4").tobytes(), is_released)


LOAD_WINDOWS = records.WindowsLoaded(1.0, 5)
RESTART = [records.ProcessStarted(1.0), records.LocalModelLoaded(1.0, 77)]
REPLAY = records.RowsLearned(1.0, 10, 501)
DISK_LOSS = records.DiskLost(1.0)
MACHINE_LOSS = records.DiskLost(1.0, is_marker_lost=True, may_lose_model=True)
ROLLBACK = [records.ImageSaved(1.0, 8), replace(MACHINE_LOSS, image_id=8)]
TIME_LOSS = records.DiskLost(1.0, is_time_lost=True)
HIGHER_NOISE = {"noise_multiplier": 3.0, "reservation": records.Reservation(2_000, 1 / 9)}
CORRECT_RECORD = [
    records.CapSet(0.0, 4.0, 1e-9),
    records.ProcessStarted(0.0),
    records.LocalModelLoaded(0.0, 1),
    records.SnapshotRefused(0.0),
    *ingest_batch(0),
    records.LocalModelSaved(1.0, 77),
    *ingest_batch(1),
    share_rows({10: 0, 11: 1, 12: 2, 13: 3}),
    records.WindowsSaved(1.0, 5, np.array([3, 4], "<u4").tobytes()),
    release_windows(3),
    send_release(1),
    send_release(2),
    *poll_status(),
    serve_snapshot(1, 0.0, 0.0),
    serve_snapshot(10, 1.0, 1.0),
    serve_snapshot(20, 2.0, 2.0),
    records.SnapshotStored(20.0, 1),
    records.SnapshotStored(20.0, 2),
]
CORRECT_ENDINGS = {
    "a report of a transaction, in either order": [share_rows({12: 3, 13: 2})],
    "rows without an id": [share_rows({0: 0}), share_rows({0: 0})],
    "an identical retransmission": [send_release(2)],
    "a batch in flight is counted": [*ingest_batch(2)[:2], *poll_status(30)],
    "a batch in flight is not counted": [ingest_batch(2)[0], *poll_status(20)],
    "an acknowledgement overtakes a status": [poll_status()[0], *ingest_batch(2), poll_status()[1]],
    "a restart": [*RESTART, REPLAY, *poll_status(), serve_snapshot(30, 2.1, 1.9)],
    "an intercept that returns": [*RESTART, serve_snapshot(30, -6.5, 2.0)],
    "a clamped intercept": [serve_snapshot(30, 3.0, 2.0), serve_snapshot(40, 2.0, 2.0)],
    "the last stored snapshot": [*RESTART, records.SnapshotLoaded(30.0, 2)],
    "a lost machine": [MACHINE_LOSS, *RESTART, *poll_status(10, 0.0), serve_snapshot(30, 1.0, 1.0)],
    "more noise on a new machine": [MACHINE_LOSS, send_release(3, **HIGHER_NOISE)],
    "no right clock": [
        TIME_LOSS,
        share_rows({12: 2}),
        send_release(1, mechanism_row_count=5),
        serve_snapshot(1, 2.0, 2.0),
    ],
    "a resend after damage": [records.IdsDamaged(1.0, 10), *ingest_batch(2, is_new=False)],
    "an isolated start": [records.DiskLost(1.0, may_lose_round=True), serve_snapshot(1, 2.0, 2.0)],
    "a window that continues": [LOAD_WINDOWS, release_windows(4)],
    "a discarded copy": [LOAD_WINDOWS, release_windows(3, is_released=False), release_windows(3)],
}
DEFECTS = [
    ("P1", "a frame contains a canary", [records.CanaryFound(1.0, "a frame")]),
    ("P1", "1 rows entered the mechanism without", [send_release(3, mechanism_row_count=5)]),
    ("P1", "follow no output", [send_release(index) for index in range(3, 104)]),
    ("P1", "follow no output", [send_release(index) for index in range(1_000, 2_000)]),
    ("P1", "with 7 fresh", [send_release(3, random_byte_count=87, noised_value_count=11)]),
    ("P1", "codes [2, 2]", [share_rows({12: 2})]),
    ("P1", "codes [2, 2]", [DISK_LOSS, *RESTART, share_rows({12: 2})]),
    ("P1", "codes [2, 0]", [share_rows({12: 0})]),
    ("P1", "codes [1, 2]", [share_rows({11: 2})]),
    ("P1", "codes [3, 3]", [share_rows({13: 3})]),
    ("P1", "codes [0, 3]", [share_rows({10: 3})]),
    ("P1", "codes [3, 1]", [share_rows({13: 1})]),
    ("P1", "a retraction entered", [share_rows({14: 4})]),
    ("P1", "1 stored windows left", [LOAD_WINDOWS, release_windows(3, 4)]),
    ("P1", "1 stored windows left", [*ROLLBACK, *2 * [LOAD_WINDOWS, release_windows(4)]]),
    ("P1", "2 windows kept", [records.SumsKept(1.0, 2)]),
    ("P2", "but has", [send_release(3, **HIGHER_NOISE)]),
    ("P2", "but has", [DISK_LOSS, send_release(3, **HIGHER_NOISE)]),
    ("P2", "epsilon_spent=0", [DISK_LOSS, *poll_status(epsilon_spent=0)]),
    ("P2", "epsilon_spent=3.8", [*ROLLBACK, *poll_status(epsilon_spent=3.8)]),
    ("P4", "and 29 sent", [records.IdsDamaged(1.0, 9), *ingest_batch(2, is_new=False)]),
    (
        "P4",
        "rows differ after a restart",
        [
            records.IdsDamaged(1.0, 10),
            ingest_batch(2, is_new=False)[0],
            *RESTART,
            records.RowsLearned(30.0, 10, 123),
        ],
    ),
    ("P2", "sent round 2001", [send_release(2_001)]),
    ("P2", "but has", [send_release(3, reservation=records.Reservation(100, 0.44))]),
    ("P2", "above epsilon_cap=1", [records.CapSet(1.0, 1.0, 1e-9), send_release(3)]),
    ("P2", "epsilon_spent=4.01", poll_status(epsilon_spent=4.01)),
    ("P2", "epsilon_spent=3.8", [*RESTART, REPLAY, *poll_status(epsilon_spent=3.8)]),
    ("P2", "is 0 after a release", [MACHINE_LOSS, send_release(3), *poll_status(epsilon_spent=0)]),
    ("P3", "new bytes for round 2", [send_release(2, digest=9)]),
    ("P3", "new bytes for round 1", [DISK_LOSS, send_release(1, digest=9)]),
    ("P4", "was refused", [records.BatchRefused(1.0, "content_conflict")]),
    ("P3", "round 1", [records.DiskLost(1.0, may_lose_round=True), send_release(1, digest=9)]),
    (
        "P4",
        "after its refusal",
        [records.BatchNotStored(1.0, 0, 2), records.PositionReported(1.0, 0, 3)],
    ),
    ("P4", "next_sequence is 1", [records.PositionReported(1.0, 0, 1)]),
    ("P4", "status's row count is 19", poll_status(19)),
    ("P4", "status's row count is 19", [*ROLLBACK, *poll_status(19)]),
    ("P4", "status's row count is 21", poll_status(21)),
    ("P4", "row count is 10", [*RESTART, *poll_status()]),
    ("P4", "row count is 20", ingest_batch(2)[::2]),
    ("P4", "row count is 30", ingest_batch(2, is_new=False)),
    ("P4", "20 rows differ", [*RESTART, replace(REPLAY, checksum=502)]),
    ("P5", "fell from 20 to 19", [serve_snapshot(19, 2.0, 2.0)]),
    ("P5", "fell from 20 to 19", [DISK_LOSS, serve_snapshot(19, 2.0, 2.0)]),
    ("P5", "two different snapshots", [serve_snapshot(20, 3.0, 3.0)]),
    ("P5", "two different snapshots", [DISK_LOSS, serve_snapshot(20, 3.0, 3.0)]),
    ("P5", "was withdrawn", [records.SnapshotRefused(30.0)]),
    ("P5", "to that of round 10", [serve_snapshot(30, 1.0, 1.0)]),
    ("P5", "to that of round 10", [DISK_LOSS, serve_snapshot(30, 1.0, 1.0)]),
    ("P5", "to that of round 20", [serve_snapshot(30, 2.0, 2.0002), serve_snapshot(40, 2.0, 2.0)]),
    ("P5", "to that of round 10", [serve_snapshot(21 + i, 2.0, 1.99 - i / 50) for i in range(39)]),
    ("P5", "that was replaced", [*RESTART, records.SnapshotLoaded(30.0, 1)]),
    ("P5", "to that of round 10", [*RESTART, serve_snapshot(30, 1.1, 1.0)]),
]


def find_violations(entries):
    checker = MemberChecker(0, 0.0, 1.0)
    for entry in [*CORRECT_RECORD, *entries]:
        checker.add_entry(entry)
    return checker.find_violations()


@pytest.mark.parametrize("name", CORRECT_ENDINGS)
def test_a_correct_record_has_no_violation(name):
    assert find_violations(CORRECT_ENDINGS[name]) == []


@pytest.mark.parametrize(("promise", "expected_text", "entries"), DEFECTS)
def test_each_defect_is_one_violation(promise, expected_text, entries):
    [violation] = find_violations(entries)
    assert violation.promise == promise
    assert expected_text in violation.message


def test_entries_survive_the_file(tmp_path):
    writer = records.EntryWriter(tmp_path)
    for entry in CORRECT_RECORD:
        writer.add_entry(entry)
    writer.close()
    assert records.read_entries(tmp_path) == CORRECT_RECORD


def test_the_checker_imports_nothing_from_the_learner():
    code = "import sys, meshwell_testbed.checker; print(*sys.modules)"
    names = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert {name for name in names if name.startswith("meshwell")} == {
        "meshwell_testbed",
        "meshwell_testbed.checker",
        "meshwell_testbed.records",
    }


def test_the_recovery_bounds_apply_from_500_rounds_after_the_heal():
    samples = [
        RecoverySample(499, 0.9),
        RecoverySample(500, 0.151),
        RecoverySample(501, math.nan),
        RecoverySample(502, None),
        RecoverySample(503, 0.1, 0.879, 0.9),
        RecoverySample(504, 0.15, 0.881, 0.9),
    ]
    assessment = Assessment(RunPlan([], 100, 1_000), recovery_samples=samples)
    assert [violation.round for violation in assessment.check_recovery()] == [600, 601, 602, 603]
    assert assessment.count_recovery_rounds() == 504
