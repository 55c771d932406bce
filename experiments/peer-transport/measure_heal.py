"""Acknowledgement latency, CPU and handshakes of real learners when a partition heals.

`python measure_heal.py PYTHON SCENARIO` runs the release that PYTHON has installed. Under
`taskset` with three cores, a burst at all learners at once saturates them.
"""

import asyncio
import json
import pickle
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import sites

from meshwell.testbed.cluster import Cluster, ClusterSettings
from meshwell.testbed.cluster.manifest import Placement
from meshwell.testbed.workload import StandardWorkload

MEMBER_COUNT, START_DELAY_S, DURATION_S = 64, 25, 70
# The site of each group of members, and the times at which the partition starts and ends.
SCENARIOS = {
    "halves": ((0, 1), (10, 50)),
    "island": ((0, 1, 1, 1, 1, 1, 1, 1), (10, 50)),
    "flapping": ((0, 1), (10, 15, 20, 25, 30, 35, 40, 50)),
}


async def send_batches(member, process, body, start_s):
    """Return the latency from each request's due time, the CPU time and the opened links."""
    reader, writer = await asyncio.open_connection("127.0.0.1", member.ports.api)
    samples, link_count = [], 0
    with member.log_path.open() as log:
        for sequence in range(5 * DURATION_S):
            due_s = start_s + 0.2 * (sequence + member.index / MEMBER_COUNT)
            await asyncio.sleep(due_s - time.time())
            writer.write(
                f"PUT /v1/producers/load/batches/{sequence} HTTP/1.1\r\nHost: localhost\r\n"
                f"Authorization: Bearer {member.tokens.ingest}\r\nContent-Length: {len(body)}\r\n"
                f"Content-Type: application/json\r\n\r\n{body}".encode()
            )
            response = await reader.readuntil(b"}")
            assert b" 200 " in response, response
            latency_s = time.time() - due_s
            link_count += log.read().count("link_opened")
            samples.append((latency_s, sum(process.cpu_times()[:2]), link_count))
    return samples


def run_group(scenario, directory, index, start_s):
    hosts = tuple(sites.HOSTS[site] for site in SCENARIOS[scenario][0])
    placement = Placement(hosts, 20_000, "0.0.0.0")
    settings = ClusterSettings((1_500.0,) * MEMBER_COUNT, placement=placement)
    columns = StandardWorkload(1).generate_batch(0, 0.0, 300, np.random.default_rng(0))
    del columns["true_probability"]
    body = json.dumps({name: values.tolist() for name, values in columns.items()})

    async def send_load():
        await asyncio.sleep(start_s - 1 - time.time())
        return await asyncio.gather(
            *(
                send_batches(member, psutil.Process(cluster.get_pid(member.index)), body, start_s)
                for member in cluster.local_members
            )
        )

    while index and not (directory / "manifest.json").exists() and time.time() < start_s:
        time.sleep(0.1)
    with Cluster(directory, settings, index) as cluster:
        cluster.start()
        (directory / f"{index}.pickle").write_bytes(pickle.dumps(asyncio.run(send_load())))


def measure_heal(python, scenario):
    group_sites, switch_times_s = SCENARIOS[scenario]
    with sites.create_sites(40, 1), tempfile.TemporaryDirectory() as directory:
        start_s = time.time() + START_DELAY_S
        processes = [
            subprocess.Popen(
                sites.create_command(
                    site,
                    python,
                    __file__,
                    scenario,
                    directory,
                    index,
                    start_s,
                )
            )
            for index, site in enumerate(group_sites)
        ]
        for index, time_s in enumerate(switch_times_s):
            time.sleep(start_s + time_s - time.time())
            sites.set_partition(index % 2 == 0)
        assert {process.wait() for process in processes} == {0}
        paths = sorted(Path(directory).glob("*.pickle"))
        groups = [np.array(pickle.loads(path.read_bytes())) for path in paths]
    for name, samples in ("all", np.concatenate(groups)), ("east", groups[0]):
        for phase, first, last in ("before", 5, 50), ("during", 50, 250), ("after", 250, 300):
            latencies_s, cpu_s, link_counts = samples[:, first:last].T
            print(
                f"{scenario} {name:4} {phase:6}: "
                f"ack p99 {1e3 * np.quantile(latencies_s, 0.99):4.0f} ms, "
                f"max {1e3 * latencies_s.max():4.0f} ms; "
                f"CPU mean {5 * np.diff(cpu_s, axis=0).mean():.1%}, "
                f"worst second {(cpu_s[5:] - cpu_s[:-5]).mean(1).max():.1%}; "
                f"links opened per learner {(link_counts[-1] - link_counts[0]).mean():.1f}"
            )


if __name__ == "__main__":
    if len(sys.argv) == 3:
        measure_heal(*sys.argv[1:])
    else:
        run_group(sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4]))
