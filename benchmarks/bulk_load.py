"""Measure one learner's scores and small batches while other producers send large batches.

The large batches are new rows, and then the same rows again under other producer ids. Latency
counts from when a request was due.
"""

import gc
import multiprocessing
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

from meshwell.client import ApiError, Body, encode_body
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.load import encode_columns
from meshwell_testbed.workload import StandardWorkload

WORKLOAD = StandardWorkload(3)
SCORE_INTERVAL_S, BATCH_INTERVAL_S, RETRY_INTERVAL_S = 0.01, 0.2, 0.2
DAY_S, TIMEOUT_S, SCORE_THREAD_COUNT = 86_400, 120, 16


def generate_body(batch_index, row_count, time_s, kind):
    columns = WORKLOAD.generate_batch(0, 0.0, row_count, np.random.default_rng(batch_index))
    del columns["true_probability"]
    if kind != "labelled":
        del columns["is_fraud"]
    columns["transaction_id"] = batch_index * 10**6 + np.arange(row_count) + 1
    columns["event_time"] = np.full(row_count, round(time_s, 3))
    return Body(encode_columns(columns), "application/json")


def put_until_accepted(client, producer_id, sequence, body, kind):
    while True:
        try:
            return client.put_batch(producer_id, sequence, body, kind=kind)
        except ApiError as error:
            if error.status != 429:
                raise
            time.sleep(RETRY_INTERVAL_S)


def send_bulk_load(member, prefix, bodies, producer_count, kind):
    def send_share(index):
        with member.create_client(TIMEOUT_S) as client:
            for sequence, body in enumerate(bodies[index::producer_count]):
                put_until_accepted(client, f"{prefix}-{index}", sequence, body, kind)

    with ThreadPoolExecutor(producer_count) as executor:
        list(executor.map(send_share, range(producer_count)))


def measure_latencies_ms(member, producer_id, kind, stop):
    """Send small batches in order as `producer_id`, or without one concurrent single-row scores.

    Return each request's due time and latency.
    """
    gc.disable()  # A full collection in this process would count as the learner's latency.
    client, futures = member.create_client(TIMEOUT_S), []
    columns = WORKLOAD.generate_batch(0, 0.0, 1, np.random.default_rng(0))
    del columns["true_probability"], columns["is_fraud"]
    row, start_s = encode_body(columns), time.time()

    def send_request(sequence, due_s):
        if producer_id:
            body = generate_body(int(1_000 * due_s), 300, due_s, kind)
            put_until_accepted(client, producer_id, sequence, body, kind)
        else:
            client.score(row)
        return due_s, 1_000 * (time.time() - due_s)

    with ThreadPoolExecutor(1 if producer_id else SCORE_THREAD_COUNT) as executor:
        while not stop.is_set():
            due_s = start_s + len(futures) * (BATCH_INTERVAL_S if producer_id else SCORE_INTERVAL_S)
            time.sleep(max(0, due_s - time.time()))
            futures.append(executor.submit(send_request, len(futures), due_s))
    return np.array([future.result() for future in futures])


@click.command(context_settings={"show_default": True})
@click.option("--producers", "producer_count", default=24)
@click.option("--batches", "batch_count", default=96, help="Of all producers together.")
@click.option("--rows", "row_count", default=50_000, help="Per batch.")
@click.option("--kind", type=click.Choice(["labelled", "transactions"]), default="labelled")
@click.option("--age-days", default=0.0, help="Of the large batches' rows.")
def main(producer_count, batch_count, row_count, kind, age_days):
    settings = ClusterSettings((1_500.0,) * 3, has_late_reports=kind != "labelled")
    print("| Large batches | Rows/s | Score: p50, p99, max, ms | Small batch: p50, p99, max, ms |")
    print("| --- | --- | --- | --- |")
    context = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as name,
        Cluster(Path(name), settings) as cluster,
        context.Manager() as manager,
        ProcessPoolExecutor(2, context) as executor,
    ):
        cluster.start()
        cluster.wait_until_ready()
        member, time_s = cluster.members[0], time.time() - age_days * DAY_S
        bodies = [generate_body(index, row_count, time_s, kind) for index in range(batch_count)]
        for phase in "new", "resend":
            stop = manager.Event()
            results = [
                executor.submit(measure_latencies_ms, member, producer_id, kind, stop)
                for producer_id in ("", f"live-{phase}")
            ]
            time.sleep(3)
            start_s = time.time()
            try:
                send_bulk_load(member, phase, bodies, producer_count, kind)
            finally:
                stop.set()
            rate = batch_count * row_count / (time.time() - start_s)
            tables = [item.result() for item in results]
            quantiles = [np.quantile(x[x[:, 0] >= start_s, 1], [0.5, 0.99, 1]) for x in tables]
            cells = [", ".join(f"{value:.1f}" for value in item) for item in quantiles]
            print(f"| {phase} | {rate:,.0f} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
