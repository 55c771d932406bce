"""Time each data interface through a real learner that is pinned to one core.

The learner has two neighbors and keeps running rounds. Results: docs/reference/throughput.md.
"""

import csv
import io
import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click
import numpy as np
import psutil
import pyarrow
import pyarrow.parquet

from meshwell.client import Body, Scorer, encode_body
from meshwell.client.scorer import save_snapshot
from meshwell.features import BENCHMARK_FEATURES, RowEncoder
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.workload import StandardWorkload

ROW_COUNTS = (1, 300, 10_000)
FORMATS = (
    "JSON rows",
    "JSON columns",
    "CSV",
    "CSV with text codes",
    "CSV with $ and FALSE",
    "CSV with € after a decimal comma",
)
DISTINCT_BODY_COUNT = 16
# Each request replaces these, so that its rows are new and on time.
ID_PREFIX, EVENT_TIME = 987_654_321, 1_234_567_890
TEXT_COLUMNS = ("merchant_id", "entry_mode", "card_product", "device_type")


def convert_to_rows(columns):
    return [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]


def create_body(columns, body_format):
    if body_format.startswith("JSON"):
        return encode_body(columns if body_format == "JSON columns" else convert_to_rows(columns))
    if body_format == "CSV with text codes":
        columns = columns | {name: [f"Code-{x}" for x in columns[name]] for name in TEXT_COLUMNS}
    if body_format == "CSV with $ and FALSE":
        columns = columns | {"amount": [f"${amount:,.2f}" for amount in columns["amount"]]}
        columns["is_fraud"] = ["TRUE" if label else "FALSE" for label in columns["is_fraud"]]
    if body_format == "CSV with € after a decimal comma":
        columns = columns | {
            name: [f"{value:.2f}{unit}".replace(".", ",") for value in columns[name]]
            for name, unit in (("amount", " €"), ("distance_km", ""))
        }
    output = io.StringIO()
    csv.writer(output).writerows([columns, *zip(*columns.values(), strict=True)])
    mark = "comma" if "decimal comma" in body_format else "point"
    return Body(output.getvalue().encode(), f"text/csv; decimal={mark}")


def measure_latency_ms(call, arguments, duration_s):
    """Return the median time of `call` on `arguments`, which are endless."""
    samples, deadline_s = [], time.perf_counter() + duration_s
    for argument in arguments:
        start_s = time.perf_counter()
        call(argument)
        samples.append(time.perf_counter() - start_s)
        if start_s > deadline_s:
            break
    return 1_000 * float(np.median(samples))


def measure_longest_step_ms(encoder, body):
    """Return the most CPU time that encoding `body` takes between two yields."""
    times_s = [time.thread_time()]
    times_s += [time.thread_time() for _ in encoder.encode_body(body.data, body.content_type)]
    return 1_000 * np.diff([*times_s, time.thread_time()]).max()


def generate_new_bodies(bodies, id_prefixes):
    for body in itertools.cycle(bodies):
        data = body.data.replace(b"%d" % ID_PREFIX, b"%d" % next(id_prefixes))
        yield Body(data.replace(b"%d" % EVENT_TIME, b"%d" % time.time()), body.content_type)


def send_bodies(member, producer_number, bodies, duration_s):
    """Return the median latency and the number of batches."""
    with member.create_client() as client:
        producer = client.create_producer(f"benchmark-{producer_number}")
        new_bodies = generate_new_bodies(bodies, itertools.count(10**8 + producer_number * 10**5))
        return measure_latency_ms(producer.send, new_bodies, duration_s), producer.next_sequence


class Benchmark:
    """Each measure_ method yields (table, row, column, value)."""

    def __init__(self, member, process, directory, duration_s, seed, producer_count):
        self._member, self._process = member, process
        self._directory, self._duration_s = directory, duration_s
        self._client = member.create_client()
        self._workload, self._rng = StandardWorkload(seed=seed), np.random.default_rng(seed)
        self._producer_count, self._pool = producer_count, ProcessPoolExecutor(producer_count)
        self._producer_numbers = itertools.count()

    def generate_columns(self, row_count, first_id=ID_PREFIX * 10**5, event_time=EVENT_TIME):
        columns = self._workload.generate_batch(0, 0.0, row_count, self._rng)
        del columns["true_probability"]
        columns["transaction_id"] = first_id + np.arange(row_count)
        columns["event_time"] = np.full(row_count, event_time)
        return {name: values.tolist() for name, values in columns.items()}

    def close(self):
        self._pool.shutdown()

    def count_transactions(self):
        return self._client.get_status()["transaction_count"]

    def run_producers(self, producer_count, bodies):
        futures = [
            self._pool.submit(send_bodies, self._member, number, bodies, self._duration_s)
            for number in itertools.islice(self._producer_numbers, producer_count)
        ]
        return [future.result() for future in futures]

    def measure_requests(self):
        encoder = RowEncoder(BENCHMARK_FEATURES)
        for body_format, row_count in itertools.product(FORMATS, ROW_COUNTS):
            bodies = [
                create_body(self.generate_columns(row_count), body_format)
                for _ in range(DISTINCT_BODY_COUNT)
            ]
            first_count = self.count_transactions()
            start_s, start_cpu_s = time.perf_counter(), sum(self._process.cpu_times()[:2])
            results = self.run_producers(self._producer_count, bodies)
            elapsed_s = time.perf_counter() - start_s
            cpu_s = sum(self._process.cpu_times()[:2]) - start_cpu_s
            total = row_count * sum(batch_count for _, batch_count in results)
            if self.count_transactions() - first_count != total:
                raise RuntimeError("transaction_count differs from the acknowledged rows")
            cell = (body_format, f"{row_count:,}-row")
            yield "Durable rows/s", *cell, total / elapsed_s
            yield "Rows per CPU second", *cell, total / cpu_s
            yield "Acknowledgement, ms", *cell, self.run_producers(1, bodies)[0][0]
            yield (
                "Scoring, ms",
                *cell,
                measure_latency_ms(self._client.score, itertools.cycle(bodies), 0.5),
            )
            steps_ms = [measure_longest_step_ms(encoder, body) for body in bodies]
            yield "Longest encoding step, ms", *cell, np.median(steps_ms)

    def measure_scorer(self):
        path, snapshot = self._directory / "snapshot.json", self._client.get_snapshot()
        calls = {
            "GET /v1/snapshot, decoded": lambda _: self._client.get_snapshot(),
            "Write the snapshot file": lambda _: save_snapshot(snapshot, BENCHMARK_FEATURES, path),
            "Load it into a Scorer": lambda _: Scorer(path),
        }
        for name, call in calls.items():
            yield "Snapshot", name, "ms", measure_latency_ms(call, itertools.repeat(None), 0.5)
        scorer = Scorer(path)
        for row_count in ROW_COUNTS:
            columns = self.generate_columns(row_count)
            batches = {
                "Scorer, rows": convert_to_rows(columns),
                "Scorer, NumPy columns": {name: np.array(x) for name, x in columns.items()},
            }
            for name, batch in batches.items():
                latency_ms = measure_latency_ms(scorer.score, itertools.repeat(batch), 0.5)
                yield "Scoring, ms", name, f"{row_count:,}-row", latency_ms

    def measure_ingest_command(self, row_count):
        path = self._directory / "rows"
        command = [
            sys.executable,
            "-m",
            "meshwell",
            "ingest",
            path,
            "--config",
            self._member.config,
        ]
        for file_format in ("CSV", "JSON Lines", "Parquet"):
            first_id = 10**15 + next(self._producer_numbers) * row_count
            columns = self.generate_columns(row_count, first_id, int(time.time()) + 80_000)
            if file_format == "Parquet":
                pyarrow.parquet.write_table(pyarrow.table(columns), path)
            elif file_format == "CSV":
                path.write_bytes(create_body(columns, "CSV").data)
            else:
                path.write_bytes(
                    create_body(columns, "JSON rows").data[1:-1].replace(b"},", b"}\n")
                )
            first_count = self.count_transactions()
            for run in ("first run", "repeated run"):
                start_s = time.perf_counter()
                subprocess.run(command, check=True, capture_output=True)
                yield (
                    "Ingest command, rows/s",
                    file_format,
                    run,
                    row_count / (time.perf_counter() - start_s),
                )
            if self.count_transactions() - first_count != row_count:
                raise RuntimeError("transaction_count differs from the rows of the file")

    def measure_peers(self, python, core):
        batch = RowEncoder(BENCHMARK_FEATURES).encode_columns(self.generate_columns(200_000))
        path = self._directory / "batch.npz"
        np.savez(path, indexes=batch.indexes[:, 1:], labels=batch.labels)
        script = Path(__file__).with_name("peer_learners.py")
        output = subprocess.check_output(["taskset", "-c", str(core), python, script, path])
        for name, rate in json.loads(output).items():
            yield "Other learners", name, "rows per CPU second", rate


def format_cell(values):
    median, low, high = (
        f"{float(f'{value:.3g}'):,g}" if value < 1_000 else f"{float(f'{value:.3g}'):,.0f}"
        for value in np.percentile(values, [50, 0, 100])
    )
    return f"{median} ({low} to {high})"


def print_tables(tables):
    for title, rows in tables.items():
        columns = list(next(iter(rows.values())))
        print(f"\n| {title} | {' | '.join(columns)} |\n|{' --- |' * (1 + len(columns))}")
        for name, cells in rows.items():
            print(f"| {name} | {' | '.join(map(format_cell, cells.values()))} |")


@click.command(context_settings={"show_default": True})
@click.option("--core", default=0, help="The core for all threads of the measured learner.")
@click.option("--repeats", default=3, help="Passes over all measurements.")
@click.option("--duration", "duration_s", default=1.5, help="Seconds per ingest measurement.")
@click.option("--file-rows", default=1_000_000, help="Rows in each file for the ingest command.")
@click.option("--peer-python", help="A Python with river and vowpalwabbit, to measure them too.")
@click.option(
    "--producers", "producer_count", default=4, help="Each waits for its acknowledgement."
)
@click.option("--files-only", is_flag=True, help="Time only the ingest command, and pin nothing.")
@click.option("--seed", default=0)
def main(core, repeats, duration_s, file_rows, peer_python, producer_count, files_only, seed):
    """Print each figure as its median (and range) over the passes."""
    tables = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    settings = ClusterSettings(declared_rates=(1_500.0,) * 3)
    with tempfile.TemporaryDirectory() as name, Cluster(Path(name), settings) as cluster:
        cluster.start()
        cluster.wait_until_ready()
        process = psutil.Process(cluster.get_pid(0))
        for thread in () if files_only else process.threads():
            os.sched_setaffinity(thread.id, {core})
        benchmark = Benchmark(
            cluster.members[0], process, Path(name), duration_s, seed, producer_count
        )
        for _ in range(repeats):
            results = itertools.chain(
                () if files_only else benchmark.measure_requests(),
                benchmark.measure_peers(peer_python, core) if peer_python else (),
                () if files_only else benchmark.measure_scorer(),
                benchmark.measure_ingest_command(file_rows),
            )
            for table, row, column, value in results:
                tables[table][row][column].append(value)
        benchmark.close()
    print_tables(tables)


if __name__ == "__main__":
    main()
