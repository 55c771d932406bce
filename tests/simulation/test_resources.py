"""Nothing but the ledger grows with the length of a run."""

import gc
import os
import tracemalloc
from dataclasses import replace

from meshwell import arrays
from meshwell.core import learner, producers
from meshwell.storage import BATCH_LOG_FORMAT, LEDGER_FORMAT
from meshwell.testbed.simulation.checkers import DATA_DIRECTORY
from meshwell.testbed.simulation.faults import Crash
from tests.simulation.support import get_violations, start_simulation

PERIOD_ROUNDS = 150


def get_product_bytes():
    """Return the live memory that the product allocated, without the test bed."""
    gc.collect()
    return sum(
        statistic.size
        for statistic in tracemalloc.take_snapshot().statistics("filename")
        if (name := statistic.traceback[0].filename).startswith(os.path.dirname(arrays.__file__))
        and "testbed" not in name
    )


def test_disk_memory_and_replay_stay_flat_over_ten_periods(monkeypatch):
    """The limits are scaled down, so that one period reaches each of them."""
    monkeypatch.setattr(learner, "CHECKPOINT_INTERVAL_TICKS", 50)
    monkeypatch.setattr(producers, "DIGEST_WINDOW", 50)
    crashes = [
        Crash(members=[0], start_round=PERIOD_ROUNDS * period - 40, duration_rounds=1)
        for period in range(1, 11)
    ]
    memory_sizes, reports = [], []
    tracemalloc.start()
    try:
        with start_simulation(3, crashes) as simulation:
            for _ in range(10):
                simulation.run_rounds(PERIOD_ROUNDS)
                memory_sizes.append(get_product_bytes())
                # A retained status would count as the product's memory.
                reports.append(replace(simulation.get_reports()[0], status=None))
            assert get_violations(simulation) == []
    finally:
        tracemalloc.stop()
    ledger_path = DATA_DIRECTORY / LEDGER_FORMAT.file_name
    for report in reports:
        log_bytes = sum(size for path, size in report.file_sizes.items() if path != ledger_path)
        assert log_bytes < 1.1 * BATCH_LOG_FORMAT.growth_bytes
        assert report.recovery_read_bytes < 2 * BATCH_LOG_FORMAT.growth_bytes
        assert report.open_file_count == reports[0].open_file_count
    assert max(memory_sizes[1:]) < 1.1 * memory_sizes[0]
