"""The counts by score equal those of a naive twin, in any order and across crashes."""

import random
from collections import Counter

import numpy as np
import pytest

from meshwell.core import BatchRequest, quality
from meshwell.core.quality import FRAUDS, ROWS, QualityCounts, QualityState, encode_scores
from meshwell.features import EncodedBatch, LabelCode
from meshwell.node.quality_report import create_quality_report
from meshwell.storage import transaction_store
from tests.core.network import GENESIS_TIME_S, Network
from tests.core.test_report_join import DAY_S, create_transactions

LEGITIMATE, FRAUD, TRANSACTION, REPORT, RETRACTION = LabelCode


def count_cells(counts, length_s):
    return {
        (start_s, kind, code): int(table[kind, code])
        for start_s, table in counts.periods[length_s].items()
        for kind, code in zip(*table.nonzero(), strict=True)
    }


@pytest.mark.parametrize("seed", range(12))
def test_each_id_counts_once_with_its_first_score_and_its_standing_label(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 20)
    rng, network = random.Random(seed), Network(tmp_path, 1, has_transactions=False)
    network.run_rounds(20)
    times_s = np.array(
        [GENESIS_TIME_S - rng.choice([0, 1, 30]) * rng.randrange(4_000) for _ in range(300)]
    )
    first_scores, labels, reports = {}, {}, {}
    for step in range(60):
        learner, results, kinds = (
            network.learners[0],
            [],
            rng.choices(range(3), k=rng.randint(1, 3)),
        )
        for index, kind in enumerate(kinds):  # These batches share a write.
            ids = rng.choices(range(1, 5 * step + 5), k=12)
            codes = rng.choices(
                [(LEGITIMATE, FRAUD), (TRANSACTION,), (REPORT, RETRACTION)][kind], k=12
            )
            rows, scores = (
                create_transactions(ids, times_s[ids]),
                rng.choices([0, 90, 91, 200], k=12),
            )
            rows.labels = np.array(codes, np.uint8)
            if kind == 2:
                rows.event_times = GENESIS_TIME_S + np.array(rng.choices(range(3), k=12)) + 0.5
            for row_id, code, score, time_s in zip(
                ids, codes, scores, rows.event_times, strict=True
            ):
                if kind == 2:
                    reports[row_id] = max(reports.get(row_id, ()), (time_s, code))
                else:
                    first_scores.setdefault(row_id, score)
                    labels.update({row_id: code} if kind == 0 else {})
            request = BatchRequest(
                f"{step}-{index}",
                0,
                None,
                rows,
                rng.random() < 0.3,
                None,
                bytes(scores * (kind < 2)),
            )
            for _ in range(rng.randint(1, 2)):
                learner.submit_batch(request, results.append)
        network.run_rounds(2)
        assert {result.outcome.value for result in results} <= {"accepted", "duplicate"}
        if rng.random() < 0.15:
            network.restart_learner(0)
            network.execute_writes(0)
    for length_s in 3_600, DAY_S:
        expected_counts = Counter()
        for row_id, score in filter(all, first_scores.items()):
            start_s = times_s[row_id] // length_s * length_s
            code = reports[row_id][1] if row_id in reports else labels.get(row_id)
            expected_counts[start_s, ROWS, score] += 1
            expected_counts[start_s, FRAUDS, score] += code in (FRAUD, REPORT)
        assert count_cells(network.learners[0].quality, length_s) == +expected_counts


def add_rows(counts, ids, time_s, labels, scores, is_new=True):
    size = len(ids)
    labels, scores = (np.broadcast_to(x, size).astype(np.uint8) for x in (labels, scores))
    rows = EncodedBatch(np.zeros((size, 1), np.uint16), labels, ids, np.full(size, float(time_s)))
    counts.add_rows(rows, labels.tobytes(), scores.tobytes() * is_new, scores.tobytes())


def test_memory_is_bounded_and_a_sample_of_frauds_stays_unbiased(monkeypatch):
    monkeypatch.setattr(quality, "MAX_STATEMENT_COUNT", 3_000)
    counts, ids = (
        QualityCounts(QualityState()),
        np.random.default_rng(0).integers(1, 2**64, 20_000, np.uint64),
    )
    for day in range(300):
        add_rows(counts, ids[:1], day * DAY_S, FRAUD, 100)
    add_rows(counts, ids, 300 * DAY_S, TRANSACTION, 100)
    for part in 2 * np.split(ids, 20):
        add_rows(counts, part, 300 * DAY_S, REPORT, 100, False)
    add_rows(counts, ids[:5_000], 300 * DAY_S, RETRACTION, 100, False)
    add_rows(counts, ids, 0, FRAUD, 100)  # Its periods have expired.
    assert {x: len(y) for x, y in counts.periods.items()} == quality.PERIOD_COUNTS
    assert sum(len(day.statements) for day in counts.days.values()) <= 3_000
    *others, last = create_quality_report(counts, 0, 0, period_s=DAY_S).periods
    assert {(x.row_count, x.fraud_count, x.fraud_weight) for x in others} == {(1, 1, 1)}
    assert (last.fraud_count, last.fraud_weight) == (pytest.approx(15_000, 0.06), 8)


@pytest.mark.parametrize(
    ("signals", "row_count", "expected_trend"),
    [
        ((1, 1, 2, 2), 20_000, "better"),
        ((2, 2, 1, 1), 20_000, "worse"),
        ((2, 2, 2, 2), 20_000, "unchanged"),
        ((2, 2, 2, 2, 0, 0), 20_000, "worse"),
        ((0, 0, 2, 2), 300, "unknown"),
    ],
)
def test_trend_needs_a_real_change_and_enough_frauds(signals, row_count, expected_trend):
    counts, rng = QualityCounts(QualityState()), np.random.default_rng(1)
    for day, signal in enumerate(signals):
        labels = rng.random(row_count) < 0.01
        scores = encode_scores(rng.normal(-5 + signal * labels))
        add_rows(counts, rng.integers(1, 2**64, row_count, np.uint64), day * DAY_S, labels, scores)
    assert create_quality_report(counts, 99 * DAY_S, DAY_S).trend == expected_trend
    assert create_quality_report(counts, DAY_S, DAY_S).recent is None


@pytest.mark.parametrize("length_s", [60, 3_600])
def test_rows_ahead_of_the_clock_displace_no_present_period(length_s):
    counts, now_s, period_count = QualityCounts(QualityState()), 100 * DAY_S, 40
    past_times_s = now_s - length_s * np.arange(period_count)
    times_s = np.append(past_times_s, now_s + np.linspace(length_s, DAY_S, 500))
    for time_s in np.random.default_rng(0).permutation(times_s):
        labels, ids = np.zeros(1, np.uint8), np.ones(1, np.uint64)
        rows = EncodedBatch(np.zeros((1, 1), np.uint16), labels, ids, np.array([time_s]))
        counts.add_rows(rows, labels.tobytes(), b"\1", b"", now_s)
    report = create_quality_report(counts, now_s, 0, period_s=length_s)
    assert [x.row_count for x in report.periods if x.start_s <= now_s] == [1] * period_count
    assert report.recent.end_s == now_s + length_s
    assert len(report.periods) <= 2 * quality.PERIOD_COUNTS[length_s]
