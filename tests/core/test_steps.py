"""A large batch is applied in short steps, with the result of applying it at once."""

import os
import re
import resource
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import astuple

from meshwell.core import BatchRequest, WriteQueue
from meshwell.features import MAX_ROW_COUNT, LabelCode
from meshwell.node.disk_writer import TRAINED_ROWS_PER_STEP
from meshwell.privacy import id_memory
from tests.core.network import DELAY_S, ROUND_INTERVAL_S, Network
from tests.core.test_sharing import skip_time
from tests.programs import find_program

# Each takes about 2 ms; see journal/timed-step-test.md.
MAX_STEP_INSTRUCTION_COUNT, MAX_STEP_PAGE_FAULT_COUNT = 7_000_000, 900


def apply_batch(network, rows, step_row_count):
    """Return the result. `getppid` marks both ends of each call that the event loop would make."""
    learner, results = network.learners[0], []

    def run_step(function, *arguments):
        os.getppid()
        result = function(*arguments)
        os.getppid()
        return result

    sequence = learner.get_producer("p").next_sequence
    run_step(learner.submit_batch, BatchRequest("p", sequence, None, rows), results.append)
    for queue in 3 * list(WriteQueue):
        if write := run_step(learner.take_write, queue):
            network.stores[0].execute_write(write)
            while not run_step(learner.complete_write, write, None, step_row_count):
                pass
    return results[0]


def start_network(directory):
    network = Network(directory, 2)
    network.run_rounds(round(3 * DELAY_S / ROUND_INTERVAL_S))
    return network


@pytest.mark.parametrize("step_row_count", [1, 37, 299])
def test_steps_give_the_same_answers_and_model(tmp_path, monkeypatch, step_row_count):
    monkeypatch.setattr(id_memory, "FREEZE_ENTRY_COUNT", 200)  # Known ids have stored values.

    def apply_batches(name, max_row_count):
        network, rng, results = start_network(tmp_path / name), np.random.default_rng(7), []
        skip_time(network, 100)  # Rows from this pause are late.
        for labels in 2 * [[0, 1], [LabelCode.TRANSACTION], [LabelCode.FRAUD_REPORT, 4]]:
            offsets_s = rng.choice([np.nan, -1e4, -50, -2 * DELAY_S, 1], 300)
            rows = network.create_rows(rng.integers(900, size=300), offsets_s)
            rows.labels[:] = rng.choice(labels, 300)
            results.append(astuple(apply_batch(network, rows.pack_columns(), max_row_count)))
        state, status = network.learners[0]._logged, network.learners[0].get_status()
        model_state = state.local_model.encode_state()
        return results, status.transaction_count, status.fraud_report_count, model_state

    expected = apply_batches("whole", 300)
    assert all(map(any, list(zip(*expected[0], strict=True))[3:8]))
    assert apply_batches("steps", step_row_count) == expected


@pytest.mark.parametrize("step_row_count", [1, 37, 299, 300])
def test_each_step_has_its_own_transaction_times_before_the_first_neighbor(
    tmp_path, step_row_count
):
    network = start_network(tmp_path)
    network.kill_learner(1)
    learner = network.restart_learner(0)
    reports = network.create_rows(range(1, 301), 10, LabelCode.FRAUD_REPORT)
    reports.transaction_times = reports.event_times - np.linspace(1, 10, 300)
    assert apply_batch(network, reports, step_row_count).scheduled_row_count == 300
    times_s = [first_s for first_s, _ in learner._gate.scheduler._unconfirmed_reports.values()]
    assert times_s == reports.transaction_times.tolist()


def apply_largest_batches(directory):
    network = start_network(Path(directory))
    for first_id in range(1, 3 * MAX_ROW_COUNT, MAX_ROW_COUNT):
        rows = network.create_rows(first_id + np.arange(MAX_ROW_COUNT), 100.0).pack_columns()
        result = apply_batch(network, rows, TRAINED_ROWS_PER_STEP)
        assert result.scheduled_row_count == MAX_ROW_COUNT


def test_no_step_of_the_largest_batch_holds_the_event_loop(tmp_path, pytestconfig):
    """Callgrind counts each step's instructions, also in native code, whatever the load."""
    code = f"from {__name__} import apply_largest_batches as run; run({str(tmp_path)!r})"
    options = "--tool=callgrind", "--dump-before=getppid", "--combine-dumps=yes", "--dump-line=no"
    path = tmp_path / "counts"
    subprocess.run(
        [
            find_program("valgrind"),
            *options,
            f"--callgrind-out-file={path}",
            sys.executable,
            "-c",
            code,
        ],
        cwd=pytestconfig.rootpath,
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1", "PYTHONHASHSEED": "0"},
        check=True,
    )
    counts = list(map(int, re.findall(r"(?m)^totals: (\d+)", path.read_text())))
    assert len(counts) % 2 and len(counts) > 6 * MAX_ROW_COUNT // TRAINED_ROWS_PER_STEP
    assert max(counts[1::2]) < MAX_STEP_INSTRUCTION_COUNT


def print_page_fault_counts(directory):
    os.getppid = lambda: print(resource.getrusage(resource.RUSAGE_THREAD).ru_minflt)
    apply_largest_batches(directory)


def test_no_step_of_the_largest_batch_touches_many_new_pages(tmp_path, pytestconfig):
    """Callgrind does not count the kernel's work. A new process has the same heap in each run."""
    code = f"from {__name__} import print_page_fault_counts as run; run({str(tmp_path)!r})"
    output = subprocess.check_output([sys.executable, "-c", code], cwd=pytestconfig.rootpath)
    counts = np.diff(np.array(output.split(), int))[::2]
    assert 0 < counts.max() < MAX_STEP_PAGE_FAULT_COUNT


@pytest.mark.parametrize("step_row_count", [10_000, TRAINED_ROWS_PER_STEP])
def test_large_batch_is_refitted_at_once(tmp_path, step_row_count):
    network = start_network(tmp_path)
    schedule = network.learners[0]._logged.local_model._schedule
    schedule.start_refit(100_000)
    schedule._credit = 0.0  # as after four pauses of the feed
    rows = network.create_rows(range(1, 10_001), 100.0, LabelCode.TRANSACTION).pack_columns()
    apply_batch(network, rows, step_row_count)
    assert schedule._fitted_row_count != 100_000  # A refit has started.
