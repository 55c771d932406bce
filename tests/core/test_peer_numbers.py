"""No number in a peer's frame ends the learner, or reaches a record that a start refuses."""

import math
import random
import struct

import numpy as np
import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from meshwell.core import LearnerState, LedgerRecord, Write, WriteQueue, decode_ledger_record
from meshwell.core.records import BatchRecord
from meshwell.gossip import decode_frame, decode_release, encode_frame, encode_release
from meshwell.gossip.wire import MAX_SCHEDULE_ROUND, Ballot, Tally
from meshwell.learning.payload import decode_payload, encode_payload
from meshwell.operations.audit import audit_ledger
from meshwell.storage import BatchLog, Ledger, LocalFileSystem, StorageError
from tests.core.network import GENESIS_TIME_S, Network, create_batch

ROUND_SHIFTS = [
    sign * shift
    for shift in (2**31 * 7, 499 * 10**9, 2**44 - 10**4, 10**14, 5 * 10**18, 2**63 - 10**4)
    for sign in (1, -1)
]
WALL_TIMES_S = [sign * time_s for time_s in (0.0, 1e11, 1e12, 1e19, 1e308) for sign in (1, -1)]


class FrameEditor:
    def __init__(self, edit_frame):
        self._edit_frame = edit_frame

    def rewrite_frames(self, frames):
        return [(slot, encode_frame(self._edit_frame(decode_frame(data)))) for slot, data in frames]


def edit_sent_frames(network, slots, edit_frame):
    """Any other member's frame that is refused fails the test."""
    for slot, interface in enumerate(network._interfaces):
        interface.dishonest_slots = frozenset(slots)
        interface.attacker = FrameEditor(edit_frame) if slot in slots else None


def check_recovery(network, row_count):
    """Restart member 0 among honest neighbors."""
    previous_round = network.learners[0].published_round or 0
    learner = network.restart_learner(0)
    assert learner.get_status().transaction_count == row_count
    network.run_rounds(150)
    assert learner.get_status().state is LearnerState.ACTIVE
    assert learner.published_round > previous_round
    assert np.isfinite(learner.score_rows(create_batch(0).indexes, use_snapshot=False)).all()
    audit = audit_ledger(network.directory / "0" / "data")
    assert audit.violations == []
    assert audit.epsilon_spent == pytest.approx(4, abs=0.01)


def run_with_edited_frames(tmp_path, editors):
    network = Network(tmp_path, 4)
    network.run_rounds(30)
    for sequence, edit_frame in enumerate(editors):
        edit_sent_frames(network, (1, 2, 3), edit_frame)
        network.run_rounds(60)
        network.submit_batch(0, sequence, create_batch(sequence))
    edit_sent_frames(network, (1, 2, 3), lambda frame: frame)
    check_recovery(network, 20 * len(editors))


@pytest.mark.parametrize("shift", ROUND_SHIFTS)
def test_any_schedule_of_all_neighbors(tmp_path, shift):
    def edit_frame(frame):
        return replace(frame, schedule_round=frame.schedule_round + shift, ballot=Ballot(True))

    network = Network(tmp_path, 3)
    network.run_rounds(30)
    for slot in (1, 2):  # Their own schedules stay right.
        network.learners[slot]._clock._find_rival = lambda votes, schedules: None
    edit_sent_frames(network, (1, 2), edit_frame)
    network.run_rounds(100)
    network.submit_batch(0, 0, create_batch(0))
    edit_sent_frames(network, (1, 2), lambda frame: frame)
    check_recovery(network, 20)


@pytest.mark.parametrize("wall_s", WALL_TIMES_S[1:])
def test_any_wall_clock_of_all_neighbors(tmp_path, wall_s):
    run_with_edited_frames(tmp_path, [lambda frame: replace(frame, wall_s=wall_s)])


def create_random_editor(rng):
    """Return an edit that all neighbors apply alike, so that no median removes it."""
    shift, wall_s = rng.choice(ROUND_SHIFTS[:6]), rng.choice(WALL_TIMES_S[:4])
    information = struct.pack("<3f", *rng.choices([0, 1e-45, 1e12, 3e38], k=3))
    code, byte = rng.choice([b"\xff\x7f", b"\0\x80", b"\0\0"]), rng.choice([b"\0", b"\xff"])
    tally_round = min(max(rng.choice(ROUND_SHIFTS), -MAX_SCHEDULE_ROUND), MAX_SCHEDULE_ROUND)
    tally = Tally(tally_round, 2**64 - 1, 2**64 - 1)
    ballot = Ballot(rng.random() < 0.7, rng.choice([0, 255]), (tally,) * rng.randrange(4))
    names = "schedule_round", "wall_s", "ballot", "reachability", "state", "release", "needs_state"
    edited_names = rng.sample(names, rng.randint(2, 5))

    def edit_state(state):
        if not state:
            return state
        index_bytes = (len(state) - 24) // 8 * 2
        return (information + state[12 : 12 + index_bytes] + code * len(state))[: len(state)]

    def edit_frame(frame):
        true_round = math.floor((frame.wall_s - GENESIS_TIME_S) / 0.2 + 0.5)
        schedule_round = true_round + shift * ("schedule_round" in edited_names)
        if release := frame.release:
            if data := decode_release(release).payload:
                payload = decode_payload(data)
                codes, state = byte * len(payload.codes), edit_state(payload.state)
                data = encode_payload(replace(payload, codes=codes, state=state))
            release = encode_release((2**64 - 1, schedule_round, data))
        values = schedule_round, wall_s, ballot, byte * 64, edit_state(frame.state)
        fields = dict(zip(names, (*values, release, True), strict=True))
        return replace(frame, **{name: fields[name] for name in edited_names})

    return edit_frame


@pytest.mark.parametrize("seed", range(12))
def test_extreme_values_in_every_field(tmp_path, seed):
    rng = random.Random(seed)
    run_with_edited_frames(tmp_path, [create_random_editor(rng) for _ in range(4)])


def create_batch_record(arrival_s):
    rows = create_batch(0).pack_columns()
    columns = rows.indexes, rows.labels, rows.id_hashes, rows.event_times
    return BatchRecord("producer", 0, None, bytes(8), *columns, arrival_s=arrival_s)


@pytest.mark.parametrize(
    ("queue", "record"),
    [
        (WriteQueue.LEDGER, LedgerRecord(reserved_round=-1)),
        (WriteQueue.LEDGER, LedgerRecord(round_offset=2**64)),
        (WriteQueue.LEDGER, LedgerRecord(fence_s=math.nan)),
        (WriteQueue.LEDGER, LedgerRecord(noise_multiplier=1.0, delta=2.0)),
        (WriteQueue.BATCH_LOG, create_batch_record(math.inf)),
    ],
)
def test_record_that_a_start_would_refuse_is_not_written(network, queue, record):
    with pytest.raises(StorageError, match="would be unreadable"):
        network.stores[0].execute_write(Write(queue, [record]))
    assert network.restart_learner(0).get_status().transaction_count == 0


@pytest.mark.parametrize(
    ("ledger_fields", "arrival_s"),
    [
        ({"reserved_round": 10**14}, 2e13),
        ({"reserved_round": 5 * 10**18}, 1e18),
        ({"reserved_round": 3 * 2**62 + 29, "round_offset": 2**62}, 60.0 * 2**63),
        ({"round_offset": 2**63 + 100}, GENESIS_TIME_S),
    ],
)
def test_numbers_that_release_0_4_0_stored_from_neighbors_are_read(
    tmp_path, ledger_fields, arrival_s
):
    network = Network(tmp_path, 3)
    network.run_rounds(30)
    ledger = Ledger(LocalFileSystem(), directory := tmp_path / "0" / "data")
    record = decode_ledger_record(ledger.last_record)
    fields = {"renewed_round": record.reserved_round, **ledger_fields}
    ledger.append(b"\3" + encode(replace(record, **fields)))
    ledger.close()
    log = BatchLog(LocalFileSystem(), directory)
    log.recover_records()
    log.append([b"\3" + encode(create_batch_record(arrival_s))])
    log.close()
    check_recovery(network, 20)
