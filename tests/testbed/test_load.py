"""The feed's batches, as the load generator encodes them and the learner reads them."""

import asyncio
import json
import time
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from meshwell.features import (
    BENCHMARK_FEATURES,
    RowEncoder,
    RowKind,
    concatenate_batches,
)
from meshwell_testbed import faults, load, records
from meshwell_testbed.feed import Feed
from meshwell_testbed.http_connection import LoadResponse
from meshwell_testbed.job import JobSettings
from meshwell_testbed.load import RawRows, encode_columns
from meshwell_testbed.native._json_arrays import encode_array
from meshwell_testbed.simulation.producer import EncodedRows, SharedStream, convert_batch
from meshwell_testbed.workload import StandardWorkload
from tests.features.samples import run_to_completion

ORIGIN_S = 1.8e9 + 0.0123
ENCODER = RowEncoder(BENCHMARK_FEATURES)
ALL_FEED_FAULTS = [
    faults.ExtraRows(members=[0], start_round=3, duration_rounds=2, rate_factor=2),
    faults.ExtraRows(members=[0], start_round=4, duration_rounds=1, row_count=9),
    faults.InvertedLabels(members=[0], start_round=6, duration_rounds=2),
    faults.RepeatedReports(members=[0], start_round=5, duration_rounds=20),
    faults.Resend(members=[0], start_round=10, age_rounds=4),
]


@pytest.fixture(scope="module")
def workload():
    return StandardWorkload(2, mean_rate=200, fraud_rate=0.2)


def create_feed(rows, feed_faults=(), **fields):
    if isinstance(rows, StandardWorkload):
        rows = RawRows(rows, 0, has_canaries=False)
    feed = Feed(JobSettings(2, **fields), 0, rows, ORIGIN_S)
    feed.add_faults(feed_faults)
    return feed


def take_batches(feed, round_count):
    batches = []
    while batch := feed.get_batch(round_count - 1):
        batches.append(batch)
        feed.seek_sequence(batch.sequence + 1)
    return batches


def read_batches(batches, kind=None):
    return concatenate_batches(
        [
            run_to_completion(
                ENCODER.encode_body(encode_columns(batch.columns), "application/json", batch.kind)
            ).unpack_columns()
            for batch in batches
            if kind in (None, batch.kind)
        ]
    )


def test_each_row_has_its_own_id_and_a_time_within_the_round_before_it_is_due(workload):
    feed = create_feed(workload)
    batches = take_batches(feed, 50)
    rows = read_batches(batches)
    row_count = sum(workload.count_rows(index)[0] for index in range(50))
    assert len(set(rows.id_hashes.tolist())) == rows.row_count == row_count
    for batch in batches:
        ages_s = feed.get_due_time(batch.round) - read_batches([batch]).event_times
        assert ages_s.min() >= 0 and ages_s.max() <= 0.201


def test_each_fraud_is_reported_once_after_a_limited_log_normal_delay(workload):
    labelled = read_batches(take_batches(create_feed(workload), 200))
    feed = create_feed(workload, label_delay_s=2.0)
    batches = take_batches(feed, 261)
    reports = read_batches(batches, RowKind.FRAUD_REPORTS)
    reports = reports.select_rows(np.isin(reports.id_hashes, labelled.id_hashes))
    assert sorted(reports.id_hashes) == sorted(labelled.id_hashes[labelled.labels == 1])
    delays_s = reports.event_times - reports.transaction_times
    assert np.quantile(delays_s, [0.16, 0.5, 1]) == pytest.approx([2 / np.e, 2, 12], rel=0.15)
    transactions = read_batches(batches, RowKind.TRANSACTIONS)
    assert (transactions.indexes[: labelled.row_count] == labelled.indexes).all()
    for batch in batches:
        ages_s = feed.get_due_time(batch.round) - read_batches([batch]).event_times
        assert ages_s.min() >= -1e-6 and ages_s.max() <= 0.201


def test_missing_reports_leave_the_stated_share(workload):
    fault = faults.MissingReports(members=[0], reported_share=0.25)
    feeds = [create_feed(workload, item, label_delay_s=0.1) for item in ([fault], [])]
    counts = [read_batches(take_batches(f, 200), RowKind.FRAUD_REPORTS).row_count for f in feeds]
    assert counts[0] / counts[1] == pytest.approx(0.25, abs=0.06)


def test_held_rows_are_the_prompt_rows_six_medians_later(workload):
    prompt = take_batches(create_feed(workload), 10)
    held = take_batches(create_feed(workload, label_delay_s=1.0, is_holding_rows=True), 40)
    assert [batch.round for batch in held] == [batch.round + 30 for batch in prompt]
    assert [encode_columns(b.columns) for b in held] == [encode_columns(b.columns) for b in prompt]


def test_a_new_producer_resends_the_same_rows_in_another_order(workload):
    feed = create_feed(workload, [faults.Resend(members=[0], start_round=10, age_rounds=4)])
    batches = take_batches(feed, 11)
    assert [batch[1:3] for batch in batches[9:]] == [(0, 9), (1, 0), (1, 1), (1, 2), (1, 3)]
    original, resent = read_batches(batches[6:10]), read_batches(batches[10:13])
    assert original.id_hashes.tolist() != resent.id_hashes.tolist()
    pairs = [set(zip(rows.id_hashes, rows.event_times, strict=True)) for rows in (original, resent)]
    assert pairs[0] == pairs[1]


def test_native_arrays_are_the_bytes_that_msgspec_writes():
    rng, limits = np.random.default_rng(0), np.iinfo(np.int64)
    integers = rng.integers(limits.min, limits.max, 20_000) >> rng.integers(0, 64, 20_000)
    supported = [
        integers,
        integers[::-3],
        integers[:0],
        integers.astype(np.int8),
        np.array([limits.min, limits.max, 0, 9, 10, 10**18]),
        np.fmod(integers, 10**15) / 1_000,
        np.fmod(integers, 10**13) / 100,
        np.array([0.0, -0.0, 0.001, 0.01, 0.1, 100.0, 999_999_999_999.999]),
    ]
    for values in supported:
        assert encode_array(values) == msgspec.json.encode(values.tolist())
    others = [0.1 + 0.2, 1e-4, 1e12, 1e300, np.nan, np.inf, True, "a", [1], np.uint64(2**63)]
    for values in (np.array([value]) for value in others):
        assert encode_array(values) is None
        assert encode_columns({"a": values}) == msgspec.json.encode({"a": values.tolist()})


@pytest.mark.parametrize("label_delay_s", [0.0, 1.0])
def test_prepared_rounds_have_the_same_batches_in_the_same_rounds(workload, label_delay_s):
    stall = faults.ProducerStall(members=[0], start_round=13, duration_rounds=3)
    feed_faults = [*ALL_FEED_FAULTS, stall]
    feeds = [create_feed(workload, feed_faults, label_delay_s=label_delay_s) for _ in range(2)]
    for end_round in range(1, 30):
        feeds[0].prepare_rounds(end_round + -end_round % 5)
        actual, expected = (encode_columns(take_batches(feed, end_round)) for feed in feeds)
        assert actual == expected


@pytest.mark.parametrize("label_delay_s", [0.0, 1.0])
def test_going_back_repeats_the_same_batches(workload, label_delay_s):
    feed = create_feed(workload, ALL_FEED_FAULTS, label_delay_s=label_delay_s)
    expected = [batch for batch in take_batches(feed, 30) if batch[1:3] >= (1, 2)]
    feed.seek_sequence(2)
    assert encode_columns(take_batches(feed, 30)) == encode_columns(expected)


@pytest.mark.parametrize("label_delay_s", [0.0, 1.0])
def test_the_simulator_submits_what_a_learner_reads_from_the_load(workload, label_delay_s):
    sources = workload, EncodedRows(SharedStream([0], workload, ENCODER), 0)
    raw_feed, feed = (create_feed(s, ALL_FEED_FAULTS, label_delay_s=label_delay_s) for s in sources)
    expected = read_batches(take_batches(raw_feed, 30))
    actual = concatenate_batches(list(map(convert_batch, take_batches(feed, 30))))
    for name in ("indexes", "labels", "event_times", "transaction_times"):
        np.testing.assert_array_equal(getattr(actual, name), getattr(expected, name))
    id_pairs = set(zip(actual.id_hashes, expected.id_hashes, strict=True))
    assert len(id_pairs) == len(set(actual.id_hashes)) == len(set(expected.id_hashes))


class ForgetfulLearner:
    """Loses its last three requests once, as after a rollback, and can end the generator."""

    def __init__(self):
        self.bodies, self.first_bodies, self.max_request_count = [], {}, 6
        self._has_lost_requests = False

    async def send_request(self, method, target, token, body):
        if method == "PUT":
            sequence = int(target.split("/")[-1].split("?")[0])
            if len(self.bodies) == 4 and not self._has_lost_requests:
                self._has_lost_requests, self.bodies = True, self.bodies[:1]
            if sequence != len(self.bodies):
                return LoadResponse(409, b"sequence_gap")
            assert self.first_bodies.setdefault(sequence, body) == body
            self.bodies.append(body)
            if len(self.bodies) == self.max_request_count:
                raise InterruptedError
        values = dict.fromkeys(records.Receipt.__struct_fields__, 0)
        return LoadResponse(200, json.dumps(values | {"next_sequence": len(self.bodies)}).encode())


def test_backlog_merges_and_is_repeated_equally_after_a_loss_and_a_resume(
    workload, tmp_path, monkeypatch
):
    learner, job = ForgetfulLearner(), JobSettings(2, 200)
    monkeypatch.setattr(load, "LoadConnection", lambda port: learner)
    member = SimpleNamespace(id="a", index=0, ports=SimpleNamespace(api=0))
    member.tokens = SimpleNamespace(ingest="")
    settings = load.LoadSettings(job, time.time() - 100, tmp_path)
    with pytest.raises(InterruptedError):
        asyncio.run(load._MemberLoad(member, workload, [], settings).send_load())
    asyncio.run(load._MemberLoad(member, workload, [], settings).send_load())
    ids = [item for body in learner.bodies for item in json.loads(body)["transaction_id"]]
    batches = take_batches(create_feed(workload), 200)
    assert ids == [item for batch in batches for item in batch.columns["transaction_id"]]
    assert 6 < len(learner.bodies) < 20
