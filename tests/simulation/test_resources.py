"""Nothing but the ledger, the stored ids and the stored transactions grows with a run."""

import gc
import multiprocessing
import os
import pickle
import tracemalloc
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from meshwell import arrays
from meshwell.core import checkpoints, producers
from meshwell.features import RowEncoder
from meshwell.local_model import sample
from meshwell.privacy import id_memory
from meshwell.storage import BATCH_LOG_FORMAT, LEDGER_FORMAT, ledger, transaction_store
from meshwell_testbed import checker
from meshwell_testbed.faults import Crash
from meshwell_testbed.simulation import SimulationSettings
from meshwell_testbed.simulation.process import DATA_DIRECTORY
from tests.simulation.support import start_simulation

PERIOD_ROUNDS, SAMPLES_PER_PERIOD = 150, 6
LEDGER_TAIL_BYTES = 6_144  # that a start reads
MAX_BYTES_PER_ID = 48  # 12, times the copies that merges leave until the next checkpoint
MAX_BYTES_PER_TRANSACTION = 4 * 66  # with the same copies
MAX_MEMORY_BYTES_PER_ID = 3.3  # the filters of the segments
MAX_MEMORY_BYTES_PER_SEGMENT = 4_500  # 2.1 kB of padding, and as much in objects
SEGMENT_FILE_NAMES = "segments.py", "key_store.py", "key_filters.py", "key_lookup.py", "stripes.py"
MAX_WINDOW_BYTES = 64 * 236  # the sums, hold and plan of every window of the small workload


def get_product_bytes():
    """Return the live memory that the product allocated: for segments, and for all else."""
    gc.collect()
    sizes = np.zeros(2)
    for statistic in tracemalloc.take_snapshot().statistics("filename"):
        name = statistic.traceback[0].filename
        if name.startswith(os.path.dirname(arrays.__file__) + os.sep):
            sizes[0 if name.endswith(SEGMENT_FILE_NAMES) else 1] += statistic.size
    return sizes


def run_period(simulation):
    """Return the peak memory."""
    sizes = []
    for _ in range(SAMPLES_PER_PERIOD):
        simulation.run_rounds(PERIOD_ROUNDS // SAMPLES_PER_PERIOD)
        # The traces retain round numbers.
        simulation.call_machines(lambda machine: machine._observer.model_trace.clear())
        sizes.append(get_product_bytes())
    return np.max(sizes, axis=0)


def sum_log_bytes(bytes_by_path):
    return sum(count for path, count in bytes_by_path.items() if path.match("*.log"))


def measure_periods(has_late_reports):
    """Return each period's memory and first report, and all final reports.

    The limits are scaled down for the rest of the process, so that one period reaches each of them.
    """
    monkeypatch = pytest.MonkeyPatch()
    create_settings = SimulationSettings.create_learner_settings
    monkeypatch.setattr(
        SimulationSettings,
        "create_learner_settings",
        lambda *arguments: replace(create_settings(*arguments), has_late_reports=has_late_reports),
    )
    monkeypatch.setattr(checkpoints, "CHECKPOINT_INTERVAL_TICKS", 50)
    monkeypatch.setattr(ledger, "LEDGER_FORMAT", replace(LEDGER_FORMAT, growth_bytes=1_024))
    monkeypatch.setattr(ledger, "_TAIL_BYTES", LEDGER_TAIL_BYTES)
    monkeypatch.setattr(producers, "DIGEST_WINDOW", 50)
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 200)
    monkeypatch.setattr(transaction_store, "FLUSH_ROW_COUNT", 200)
    monkeypatch.setattr(transaction_store, "FAN_IN", 4)
    for name in ("CONTROL_BYTES", "MIN_CONTROL_COUNT", "FRAUD_COUNT"):
        monkeypatch.setattr(sample, name, 50)
    monkeypatch.setattr(checker, "SNAPSHOT_HISTORY_LENGTH", 10)  # It retains round numbers.
    crashes = [
        Crash(members=[0], start_round=PERIOD_ROUNDS * period - 40, duration_rounds=1)
        for period in range(1, 11)
    ]
    memory_sizes, reports = [], []
    # The test bed caches the rows, which the product's encoder allocates.
    settings = SimulationSettings(3, workload_name="small")
    for round_index in range(10 * PERIOD_ROUNDS):
        settings.create_workload().encode_round(round_index, [], RowEncoder(settings.features))
    # Caches that are filled once per process would raise the baseline, and so hide growth.
    with start_simulation(3, crashes) as simulation:
        simulation.run_rounds(PERIOD_ROUNDS)
    tracemalloc.start()
    try:
        with start_simulation(3, crashes) as simulation:
            for _ in range(10):
                memory_sizes.append(run_period(simulation))
                # The report's own objects would count as the product's memory.
                reports.append(pickle.loads(pickle.dumps(simulation.get_reports()[0])))
            return memory_sizes, reports, simulation.get_reports()
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("has_late_reports", [False, True])
def test_disk_memory_and_replay_stay_flat_over_ten_periods(has_late_reports):
    """A new process measures, so that the caches and threads of earlier tests have no effect."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        memory_sizes, reports, final_reports = pool.submit(
            measure_periods, has_late_reports
        ).result()
    assert [violation for report in final_reports for violation in report.violations] == []
    ledger_path = DATA_DIRECTORY / LEDGER_FORMAT.file_name
    max_log_bytes = 1.1 * BATCH_LOG_FORMAT.growth_bytes + MAX_WINDOW_BYTES
    max_log_bytes += has_late_reports * 200 * MAX_BYTES_PER_TRANSACTION // 2  # unflushed rows
    max_row_bytes = MAX_BYTES_PER_ID + has_late_reports * MAX_BYTES_PER_TRANSACTION
    for report in reports:
        sizes = report.file_sizes
        id_bytes = sum(size for path, size in sizes.items() if path.match("*segment-*"))
        assert 0 < id_bytes < max_row_bytes * report.row_counts["transaction_count"]
        # The log is its checkpoint, which has the stored windows, and one step of growth.
        assert sum(sizes.values()) - sizes[ledger_path] - id_bytes < max_log_bytes
        # Recovery passes over a log twice: for its frames, and for a torn tail.
        read_bytes = sum_log_bytes(report.recovery_read_bytes)
        assert read_bytes < 2.01 * sum_log_bytes(sizes)
        # A search for the first frame is a third pass over the ledger's tail.
        assert (ledger_bytes := report.recovery_read_bytes[ledger_path]) < 3 * LEDGER_TAIL_BYTES
        first_bytes = reports[0].recovery_read_bytes
        assert read_bytes - ledger_bytes < 1.1 * (
            sum_log_bytes(first_bytes) - first_bytes[ledger_path]
        )
    # The ledger opens its renewals after the first period.
    assert {report.open_file_count for report in reports[1:]} == {reports[0].open_file_count + 1}
    id_count = sum(report.row_counts["transaction_count"] for report in final_reports)
    segment_count = sum(
        path.match("segment-*") for item in final_reports for path in item.file_sizes
    )
    segment_sizes, other_sizes = np.transpose(memory_sizes)
    assert max(other_sizes[2:]) < 1.1 * other_sizes[0]
    assert max(other_sizes[2:]) < 1.05 * other_sizes[1]  # The first period includes the cold start.
    assert (
        segment_sizes[-1]
        < MAX_MEMORY_BYTES_PER_ID * id_count + MAX_MEMORY_BYTES_PER_SEGMENT * segment_count
    )
