"""A learner's local model follows the latest statement about each transaction."""

import itertools

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.core.records import BatchRecord
from meshwell.features import BENCHMARK_FEATURES, EncodedBatch, LabelCode, RowEncoder
from meshwell.local_model import LocalModel
from tests.core.network import create_batch
from tests.core.test_upgraded_states import stop_as_earlier_release

LEGITIMATE, FRAUD, TRANSACTION, REPORT, RETRACTION = LabelCode
# Each statement is a code, and for a report or retraction its delay in seconds.
CASES = {
    "0-to-1": ([LEGITIMATE, FRAUD], [FRAUD]),
    "1-to-0": ([FRAUD, LEGITIMATE], [LEGITIMATE]),
    "1-to-0-to-1": ([FRAUD, LEGITIMATE, FRAUD], [FRAUD]),
    "label-after-transaction": ([TRANSACTION, FRAUD], [FRAUD]),
    "resent-label": ([FRAUD, FRAUD], [FRAUD]),
    "report-first": ([(REPORT, 5), LEGITIMATE], [LEGITIMATE, (REPORT, 5)]),
    "resent-0": ([LEGITIMATE, (REPORT, 5), LEGITIMATE], [LEGITIMATE, (REPORT, 5)]),
    "resent-0-report-first": ([(REPORT, 5), LEGITIMATE, LEGITIMATE], [LEGITIMATE, (REPORT, 5)]),
    "resent-1": ([FRAUD, (RETRACTION, 6), FRAUD], [LEGITIMATE]),
    "report-corrected": ([FRAUD, (REPORT, 5), LEGITIMATE], [LEGITIMATE]),
    "confirmed-report-corrected": ([LEGITIMATE, (REPORT, 5), FRAUD, LEGITIMATE], [LEGITIMATE]),
    "corrected-report-resent": ([FRAUD, (REPORT, 5), LEGITIMATE, (REPORT, 5)], [LEGITIMATE]),
    "retraction-corrected": ([LEGITIMATE, (REPORT, 5), (RETRACTION, 6), FRAUD], [FRAUD]),
    "retraction": ([LEGITIMATE, (REPORT, 5), (RETRACTION, 6)], [LEGITIMATE]),
    "retraction-of-a-label": ([FRAUD, (RETRACTION, 6)], [LEGITIMATE]),
    "retraction-first": ([LEGITIMATE, (RETRACTION, 6), (REPORT, 5)], [LEGITIMATE]),
    "resent-report": ([LEGITIMATE, (REPORT, 5), (RETRACTION, 5), (REPORT, 5)], [LEGITIMATE]),
    "new-report": (
        [LEGITIMATE, (REPORT, 5), (RETRACTION, 6), (REPORT, 7)],
        [LEGITIMATE, (REPORT, 7)],
    ),
}


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("statements", "equivalent"), CASES.values(), ids=CASES)
def test_latest_statement_stands(network, statements, equivalent, is_restarted):
    rows, numbers = create_batch(0, 2_000), np.arange(2_000)
    rows = EncodedBatch(rows.indexes, rows.labels, np.uint64(numbers + 1), 1e9 + numbers)
    changed, scores = rows.select_rows(numbers % 10 == 0), []
    for slot, items in enumerate((statements, equivalent)):
        sequences = itertools.count()
        network.submit_batch(slot, next(sequences), rows.select_rows(numbers % 10 > 0))
        for item in items:
            code, delay_s = item if isinstance(item, tuple) else (item, 0)
            codes, times = np.full(changed.row_count, code, np.uint8), changed.event_times
            batch = EncodedBatch(changed.indexes, codes, changed.id_hashes, times + delay_s, times)
            network.submit_batch(slot, next(sequences), batch, is_local_only=True)
        if is_restarted:
            network.restart_learner(slot)
        else:
            network.run_rounds(24)
        scores.append(network.learners[slot].score_rows(rows.indexes, use_snapshot=False))
    np.testing.assert_allclose(*scores, rtol=0.1)


@pytest.mark.parametrize("is_reopened", [False, True])
def test_retraction_that_an_upgrade_has_lost_stands_against_earlier_reports(network, is_reopened):
    rows = network.create_rows(np.arange(1, 5_001), -np.linspace(9_000, 1_000, 5_000), TRANSACTION)
    rows.indexes[::50, -1] = rows.indexes[0, -1]
    disputed = rows.select_rows(slice(0, None, 50))

    def send_statements(code, time_s):
        codes, times = np.full(100, code, np.uint8), np.full(100, time_s)
        batch = EncodedBatch(
            disputed.indexes, codes, disputed.id_hashes, times, disputed.event_times
        )
        network.send_rows(batch, is_local_only=True)

    network.send_rows(rows, is_local_only=True)
    send_statements(REPORT, report_s := network.now.wall_s - 20)
    send_statements(RETRACTION, report_s + 10)
    model = LocalModel(
        np.zeros(BENCHMARK_FEATURES.parameter_count, np.float32),
        BENCHMARK_FEATURES.field_sizes,
        0.003,
    )
    state = msgspec.msgpack.decode(model.encode_state()) | {"version": 3}
    del state["upgrade_time_s"]
    stop_as_earlier_release(network, 0, local_model=msgspec.msgpack.encode(state))
    network.start_learner(0)
    network.run_rounds(30)
    send_statements(REPORT, network.now.wall_s - 1 if is_reopened else report_s)
    network.send_rows(rows, is_local_only=True)
    network.restart_learner(0)
    scores = network.learners[0].score_rows(rows.indexes, use_snapshot=False)
    assert (scores[::50].mean() > 10 * np.median(scores)) == is_reopened


def test_flood_among_rows_without_merchant_id_does_not_raise_their_scores(network):
    rows = network.create_rows(np.arange(1, 41_001), -np.linspace(9_000, 1_000, 41_000))
    missing_index = RowEncoder(BENCHMARK_FEATURES).encode_rows([{}], None).indexes[0, -1]
    rows.indexes[::2, -1] = rows.indexes[40_000:, -1] = missing_index
    rows.labels[::201] = rows.labels[40_000:] = FRAUD
    network.send_rows(rows, is_local_only=True)
    network.restart_learner(0)
    assert network.learners[0].score_rows(rows.indexes[:40_000:2], use_snapshot=False).mean() < 0.01


def replay_without_report_times(network, monkeypatch):
    """Restart as from a batch log of release 0.3.0."""
    decode_rows = BatchRecord.decode_rows
    with monkeypatch.context() as context:
        context.setattr(
            BatchRecord,
            "decode_rows",
            lambda record, count: decode_rows(replace(record, report_times=b""), count),
        )
        return network.restart_learner(0)


def test_replayed_reports_without_dates_allow_for_later_ones(network, monkeypatch):
    rng, ages_s = np.random.default_rng(0), np.linspace(44, 0.01, 20_000) * 86_400
    rows = network.create_rows(np.arange(1, 20_001), -ages_s, TRANSACTION)
    delays_s = 7 * 86_400 * rng.lognormal(0, 1, 20_000)
    reports = rows.select_rows(is_reported := (rng.random(20_000) < 0.03) & (delays_s < ages_s))
    reports.labels[:], reports.event_times = REPORT, reports.event_times + delays_s[is_reported]
    network.send_rows(rows)
    network.send_rows(reports)
    learner = replay_without_report_times(network, monkeypatch)
    assert 0.8 < learner.score_rows(rows.indexes, use_snapshot=False).mean() / 0.03 < 1.4


def test_replayed_retractions_without_dates_stand_against_resent_reports(network, monkeypatch):
    rows = network.create_rows(np.arange(1, 5_001), -np.linspace(9e5, 8e5, 5_000), TRANSACTION)
    rows.indexes[::50, -1] = rows.indexes[0, -1]
    reports, retractions = (rows.select_rows(np.arange(0, 5_000, 50)) for _ in range(2))
    for batch, code in ((reports, REPORT), (retractions, RETRACTION)):
        batch.labels[:], batch.event_times = code, batch.event_times + 1_000 * code
    for batch in (rows, reports, retractions):
        network.send_rows(batch)
    replay_without_report_times(network, monkeypatch)
    network.run_rounds(30)
    network.send_rows(reports)
    scores = network.restart_learner(0).score_rows(rows.indexes, use_snapshot=False)
    assert scores[::50].mean() < 2 * scores.mean()
