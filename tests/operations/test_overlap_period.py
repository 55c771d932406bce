"""The period in a superseded copy's audit covers every row that it shared beside the other."""

import calendar
import re
import time

import numpy as np
import pytest

from meshwell.features import LabelCode
from meshwell.operations import audit_ledger
from tests.core.network import Network

DELAY_S, ROW_COUNT = 40, 400


@pytest.mark.parametrize("restart_count", [0, 1])
@pytest.mark.parametrize(
    ("kind", "label"), [("labelled", LabelCode.FRAUD), ("fraud_reports", LabelCode.FRAUD_REPORT)]
)
def test_named_period_covers_the_shared_rows(tmp_path, kind, label, restart_count):
    network = Network(tmp_path, 3)
    network.restart_learner(0, delay_s=DELAY_S)
    other_start_s = network.now.wall_s
    network.run_rounds(60)
    rows = network.create_rows(range(1, ROW_COUNT + 1), np.linspace(0, 90, ROW_COUNT), label)
    rows.id_hashes[:] = np.random.default_rng(0).integers(1, 2**63, ROW_COUNT)
    network.send_rows(rows)
    network.run_rounds(5 * (DELAY_S + 15))
    network.shared_rows.clear()
    for _ in range(restart_count + 1):
        learner = network.restart_learner(0, delay_s=DELAY_S)
        network.run_rounds(150)
    learner.record_overlap(other_start_s)
    network.run_rounds(2)
    events = audit_ledger(tmp_path / "0/data").events
    (text,) = [event.description for event in events if f"of kind {kind}" in event.description]
    first_s, last_s = (
        calendar.timegm(time.strptime(match, "%Y-%m-%d %H:%M:%S"))
        for match in re.findall(r"\d{4}-\S+ [\d:]{8}", text)
    )
    shared_ids = np.array([id_hash for id_hash, _ in network.shared_rows], np.uint64)
    times_s = rows.event_times[np.isin(rows.id_hashes, shared_ids)]
    assert rows.event_times[0] < first_s <= times_s.min() <= times_s.max() < last_s + 1
