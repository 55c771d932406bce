"""Runs the demo's cluster, load, crash and partition, and samples the learners on the way."""

import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from meshwell.arrays import Float64Array
from meshwell.client import ClientError
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell_testbed.cluster import Cluster, ClusterError, ClusterMember, ClusterSettings
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.evaluation import Evaluator, RoundEvaluation, create_evaluator
from meshwell_testbed.job import JobSettings
from meshwell_testbed.load import LoadGenerator, LoadSettings
from meshwell_testbed.workload import STANDARD_SCHEDULE

ROUND_INTERVAL_S = STANDARD_SCHEDULE.round_interval_s
LABEL_DELAY_S = 2.0  # the median time from a fraud to its report
SAMPLE_INTERVAL_ROUNDS = 10
SAMPLED_MEMBER_COUNT = 16
HOLDOUT_ROW_COUNT = 100_000
# Per member, with its load and its proxy, and as much again in reserve.
CORES_PER_MEMBER = 1 / 16
MEMORY_BYTES_PER_MEMBER = 80 * 2**20
MIN_MEMBER_COUNT, MAX_MEMBER_COUNT = 16, 200
CPU_SAMPLE_S = 0.5
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


@dataclass(frozen=True)
class DemoSettings:
    member_count: int
    round_count: int
    seed: int = 0
    epsilon: float = DEFAULT_EPSILON_CAP


@dataclass(frozen=True)
class Sample:
    """The learners that answered in one round. `statuses` is by member index."""

    round: int
    statuses: dict[int, dict[str, Any]]
    evaluation: RoundEvaluation


@dataclass(frozen=True)
class DemoEvent:
    round: int
    name: str
    description: str


@dataclass
class DemoProgress:
    """`example_member` is one that no fault affects."""

    settings: DemoSettings
    example_member: ClusterMember
    samples: list[Sample] = field(default_factory=list)
    events: list[DemoEvent] = field(default_factory=list)


@dataclass(frozen=True)
class DemoResult:
    """`final_sample` covers every member, after the last batch was acknowledged."""

    progress: DemoProgress
    final_sample: Sample
    sent_row_counts: list[int]


def choose_member_count(cgroup_directory: Path = CGROUP_DIRECTORY) -> int:
    """Return how many learners fit in the idle share of the cores and the available memory."""
    core_count = count_usable_cores() * (1 - psutil.cpu_percent(CPU_SAMPLE_S) / 100)
    memory_bytes = psutil.virtual_memory().available
    # A container's limits. The files are absent, or say "max", where there is none.
    with suppress(OSError, ValueError):
        quota, period = map(int, (cgroup_directory / "cpu.max").read_text().split())
        core_count = min(core_count, quota / period)
    with suppress(OSError, ValueError):
        memory_bytes = min(memory_bytes, int((cgroup_directory / "memory.max").read_text()))
    member_count = int(min(core_count / CORES_PER_MEMBER, memory_bytes / MEMORY_BYTES_PER_MEMBER))
    return max(MIN_MEMBER_COUNT, min(MAX_MEMBER_COUNT, member_count))


def run_demo(
    directory: Path, settings: DemoSettings, on_progress: Callable[[DemoProgress], None]
) -> DemoResult:
    job = JobSettings(
        settings.member_count, settings.round_count, settings.seed, label_delay_s=LABEL_DELAY_S
    )
    workload = job.create_workload()
    sample_rounds = range(SAMPLE_INTERVAL_ROUNDS, settings.round_count, SAMPLE_INTERVAL_ROUNDS)
    rounds = [*sample_rounds, settings.round_count]
    evaluator = create_evaluator(workload, rounds, HOLDOUT_ROW_COUNT)
    cluster_settings = ClusterSettings(
        tuple(workload.rates.tolist()),
        settings.epsilon,
        schedule=job.create_schedule(workload.declared_base_rate),
        genesis_delay_s=4 + 0.03 * settings.member_count,
        has_proxies=True,
        share_delay_s=1.0,
        has_late_reports=True,
    )
    with Cluster(directory, cluster_settings) as cluster:
        cluster.start()
        load_settings = LoadSettings(job, cluster.genesis_time_s)
        with LoadGenerator(cluster.members, load_settings) as load:
            cluster.wait_until_ready()
            progress = DemoProgress(settings, cluster.members[-1])
            _run_timeline(cluster, evaluator, sample_rounds, progress, on_progress)
            load.wait_for_replies()
        cluster.wait_until_ready()
        final_sample = _take_sample(cluster.members, evaluator, settings.round_count)
    if final_sample is None or len(final_sample.statuses) < settings.member_count:
        raise ClusterError("a learner did not answer at the end of the demo")
    row_counts = np.sum([workload.count_rows(index) for index in range(settings.round_count)], 0)
    return DemoResult(progress, final_sample, row_counts.tolist())


def _plan_faults(cluster: Cluster, round_count: int) -> list[tuple[DemoEvent, Callable[[], None]]]:
    crashed_id, island = cluster.members[0].id, range(max(2, len(cluster.members) // 4))
    steps: list[tuple[float, str, str, Callable[[], None]]] = [
        (0.25, "crash", f"{crashed_id} was killed with SIGKILL.", lambda: cluster.kill([0])),
        (0.30, "restart", f"{crashed_id} restarted from its disk.", lambda: cluster.start([0])),
        (
            0.45,
            "partition",
            f"{len(island)} members were cut off from the others.",
            lambda: cluster.partition(island),
        ),
        (0.60, "heal", "The partition ended.", cluster.heal),
    ]
    return [
        (DemoEvent(round(fraction * round_count), name, description), action)
        for fraction, name, description, action in steps
    ]


def _run_timeline(
    cluster: Cluster,
    evaluator: Evaluator,
    sample_rounds: Sequence[int],
    progress: DemoProgress,
    on_progress: Callable[[DemoProgress], None],
) -> None:
    faults = _plan_faults(cluster, progress.settings.round_count)
    sampled_members = cluster.members[:: -(-len(cluster.members) // SAMPLED_MEMBER_COUNT)]

    def wait_for_round(round_number: int) -> float:
        """Return how many rounds late the call was."""
        delay_s = cluster.genesis_time_s + round_number * ROUND_INTERVAL_S - time.time()
        time.sleep(max(0.0, delay_s))
        return -delay_s / ROUND_INTERVAL_S

    for round_number in sample_rounds:
        while faults and faults[0][0].round <= round_number:
            event, action = faults.pop(0)
            wait_for_round(event.round)
            action()
            progress.events.append(event)
        # Late snapshots would have seen more rows than the baselines that they are compared with.
        if wait_for_round(round_number) > SAMPLE_INTERVAL_ROUNDS / 2:
            continue
        cluster.check_running()
        if sample := _take_sample(sampled_members, evaluator, round_number):
            progress.samples.append(sample)
            on_progress(progress)


def _take_sample(
    members: Sequence[ClusterMember], evaluator: Evaluator, round_number: int
) -> Sample | None:
    statuses, models = {}, list[Float64Array]()
    for member in members:
        # A learner that is down or still joining is left out.
        with suppress(ClientError), member.create_client() as client:
            status, snapshot = client.get_status(), client.get_snapshot()
            statuses[member.index] = status
            models.append(snapshot.parameters)
    if not models:
        return None
    return Sample(round_number, statuses, evaluator.evaluate_round(round_number, np.stack(models)))
