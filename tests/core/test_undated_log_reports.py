"""The batch log of release 0.3.0 has no `reported_at` for a fenced report."""

import numpy as np
import pytest
from msgspec.structs import replace

from meshwell.core.records import BatchRecord
from meshwell.features import EncodedBatch, LabelCode
from meshwell.privacy.id_memory import DAY_S
from tests.core.network import create_batch

ROW_COUNT, FRAUD_RATE = 20_000, 0.03


@pytest.mark.parametrize("has_report_times", [True, False])
def test_replayed_history_scores_the_fraud_rate(network, monkeypatch, has_report_times):
    rng, indexes = np.random.default_rng(0), create_batch(0, ROW_COUNT).indexes
    times_s = network.now.wall_s - np.linspace(44, 0.01, ROW_COUNT) * DAY_S
    labels = np.full(ROW_COUNT, LabelCode.TRANSACTION, np.uint8)
    rows = EncodedBatch(indexes, labels, np.arange(1, ROW_COUNT + 1, dtype=np.uint64), times_s)
    report_times_s = times_s + 7 * DAY_S * rng.lognormal(0, 1, ROW_COUNT)
    is_reported = (rng.random(ROW_COUNT) < FRAUD_RATE) & (report_times_s < network.now.wall_s)
    reports = rows.select_rows(is_reported)
    reports.labels[:], reports.event_times = LabelCode.FRAUD_REPORT, report_times_s[is_reported]
    network.send_rows(rows)
    network.send_rows(reports)
    if not has_report_times:
        decode_rows = BatchRecord.decode_rows
        monkeypatch.setattr(
            BatchRecord,
            "decode_rows",
            lambda record, field_count: decode_rows(replace(record, report_times=b""), field_count),
        )
    scores = network.restart_learner(0).score_rows(indexes, use_snapshot=False)
    assert scores.mean() == pytest.approx(FRAUD_RATE, rel=0.15)
