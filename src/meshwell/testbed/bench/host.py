"""The first two steps of a run: prepare its files, then execute one host's share of it."""

import asyncio
import contextlib
import functools
import shutil
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec
import psutil

from meshwell.testbed.bench.instrumentation import instrument_learner
from meshwell.testbed.bench.monitor import (
    monitor_members,
    record_final_states,
    score_at_members,
    select_scoring_members,
)
from meshwell.testbed.bench.settings import (
    RECORD_DIRECTORY_NAME,
    ROUND_INTERVAL_S,
    BenchSettings,
    Run,
    load_run,
    save_run,
)
from meshwell.testbed.cluster import (
    Cluster,
    ClusterError,
    ClusterSettings,
    Placement,
    load_manifest,
)
from meshwell.testbed.cores import count_usable_cores
from meshwell.testbed.faults import FaultInjector
from meshwell.testbed.load import LoadGenerator, LoadSettings
from meshwell.testbed.records import (
    LOG_FILE_NAME,
    CpuSample,
    MemorySample,
    ProcessStart,
    append_entry,
)
from meshwell.testbed.worker_process import WorkerGroup

MEMBERS_PER_MONITOR_WORKER = 125
CPU_SAMPLE_COUNT = 7
# Reading a learner's PSS takes about 10 ms, so it is read once during the load and once after it.
MEMORY_SAMPLE_INDEX = 2
LIVENESS_INTERVAL_S = 10.0

ProgressCallback = Callable[[str], None]


def create_cluster_settings(
    settings: BenchSettings,
    placement: Placement | None = None,
    genesis_delay_s: float | None = None,
) -> ClusterSettings:
    """By default, genesis leaves enough time for this host to start all learners."""
    if genesis_delay_s is None:
        genesis_delay_s = 5 + settings.member_count * (0.015 + 0.4 / count_usable_cores())
    return ClusterSettings(
        declared_rates=tuple(settings.create_workload().rates.tolist()),
        epsilon=settings.epsilon,
        noise_multiplier=settings.noise_multiplier,
        genesis_delay_s=genesis_delay_s,
        has_proxies=settings.scenario.has_proxies,
        placement=placement,
    )


def prepare_run(
    directory: Path, settings: BenchSettings, cluster_settings: ClusterSettings
) -> None:
    """Create the keys, the alliance and an empty record in `directory`."""
    with _create_run(directory, settings, cluster_settings):
        pass


def run_locally(directory: Path, settings: BenchSettings, report: ProgressCallback) -> None:
    """Prepare the run and execute it on loopback, holding its ports in between."""
    with _create_run(directory, settings, create_cluster_settings(settings)) as cluster:
        _HostRun(cluster, directory / RECORD_DIRECTORY_NAME, report).execute()


def run_host(directory: Path, host_index: int, report: ProgressCallback) -> None:
    """Execute one host's share of a prepared run. After a crash, a second call continues it."""
    manifest = load_manifest(directory)
    if manifest is None:
        raise ClusterError(f"{directory} contains no prepared run; see `meshwell bench prepare`")
    if all(member.host_index != host_index for member in manifest.members):
        raise ClusterError(f"no member of {directory} runs on host_index = {host_index}")
    record_directory = directory / RECORD_DIRECTORY_NAME
    hook = _create_learner_hook(load_run(record_directory).settings, record_directory)
    with Cluster(directory, manifest.settings, host_index, hook) as cluster:
        _HostRun(cluster, record_directory, report).execute()


def _create_run(
    directory: Path, settings: BenchSettings, cluster_settings: ClusterSettings
) -> Cluster:
    if load_manifest(directory) is not None:
        raise ClusterError(f"{directory} already contains a cluster; a run needs a new directory")
    record_directory = directory / RECORD_DIRECTORY_NAME
    hook = _create_learner_hook(settings, record_directory)
    cluster = Cluster(directory, cluster_settings, learner_hook=hook)
    member_ids = tuple(member.id for member in cluster.members)
    save_run(Run(settings, cluster.genesis_time_s, member_ids), record_directory)
    return cluster


def _create_learner_hook(
    settings: BenchSettings, record_directory: Path
) -> "functools.partial[None] | None":
    if settings.faults is None:
        return None
    return functools.partial(instrument_learner, record_directory, settings.scenario.sync_delay_s)


class _HostRun:
    def __init__(self, cluster: Cluster, record_directory: Path, report: ProgressCallback) -> None:
        self._cluster, self._record_directory, self._report = cluster, record_directory, report
        self._members = cluster.local_members
        self._run = load_run(record_directory)

    def execute(self) -> None:
        self._start_learners()
        with contextlib.ExitStack() as resources:
            workers = [resources.enter_context(group) for group in self._start_workers()]
            faults = self._start_faults(resources)
            round_count = self._run.settings.round_count
            for index in range(CPU_SAMPLE_COUNT):
                round_number = index * round_count // (CPU_SAMPLE_COUNT - 1)
                self._wait_until(self._run.get_round_time(round_number), faults)
                self._record_samples(_sample_cpu)
                if index == MEMORY_SAMPLE_INDEX:
                    self._record_memory()
                self._report(f"round {round_number} of {round_count}")
            faults.result()
            for group in workers:
                while not group.wait(LIVENESS_INTERVAL_S):
                    self._cluster.check_running()
        self._cluster.check_running()
        self._record_memory()
        asyncio.run(record_final_states(self._members, self._run, self._record_directory))
        self._cluster.stop()
        for member in self._members:
            shutil.copyfile(member.log_path, self._record_directory / member.id / LOG_FILE_NAME)

    def _start_learners(self) -> None:
        start_time_s = time.time()
        self._cluster.start()
        self._cluster.wait_until_ready()
        ready_time_s = time.time()
        for member in self._members:
            append_entry(
                self._record_directory / member.id, ProcessStart(start_time_s, ready_time_s)
            )
        self._report(
            f"{len(self._members)} learners ready after {ready_time_s - start_time_s:.1f} s, "
            f"at genesis {ready_time_s - self._run.genesis_time_s:+.1f} s"
        )

    def _start_workers(self) -> list[WorkerGroup]:
        settings = self._run.settings
        load_settings = LoadSettings(
            settings.create_workload,
            self._run.genesis_time_s,
            settings.round_count,
            self._record_directory,
            has_canaries=settings.faults is not None,
            overloaded_indexes=settings.get_overloaded_indexes(),
        )
        arguments = (MEMBERS_PER_MONITOR_WORKER, self._run, self._record_directory)
        return [
            LoadGenerator(self._members, load_settings),
            WorkerGroup(monitor_members, self._members, *arguments),
            WorkerGroup(
                score_at_members,
                select_scoring_members(self._members),
                *arguments,
                has_own_sessions=True,
            ),
        ]

    def _start_faults(self, resources: contextlib.ExitStack) -> Future[None]:
        settings = self._run.settings
        duration_s = settings.round_count * ROUND_INTERVAL_S
        injector = FaultInjector(self._cluster, self._record_directory, duration_s, settings.seed)
        executor = resources.enter_context(ThreadPoolExecutor(1))
        resources.callback(injector.cancel)
        return executor.submit(settings.scenario.inject_faults or (lambda _: None), injector)

    def _wait_until(self, time_s: float, faults: Future[None]) -> None:
        while (delay_s := time_s - time.time()) > 0:
            time.sleep(min(delay_s, LIVENESS_INTERVAL_S))
            if faults.done():
                faults.result()
                self._cluster.check_running()

    def _record_samples(self, create_sample: Callable[[psutil.Process], msgspec.Struct]) -> None:
        for member in self._members:
            if (pid := self._cluster.get_pid(member.index)) is not None:
                with contextlib.suppress(psutil.Error):  # A fault may kill it meanwhile.
                    sample = create_sample(psutil.Process(pid))
                    append_entry(self._record_directory / member.id, sample)

    def _record_memory(self) -> None:
        """Each learner's PSS includes an equal share of the preloaded parent's."""
        parent = psutil.Process(self._cluster.fork_server_pid)
        parent_bytes = _read_pss(parent) // len(self._members)
        self._record_samples(
            lambda process: MemorySample(_read_pss(process) + parent_bytes, process.num_fds())
        )


def _sample_cpu(process: psutil.Process) -> CpuSample:
    return CpuSample(time.time(), process.pid, sum(process.cpu_times()[:2]))


def _read_pss(process: psutil.Process) -> int:
    return int(process.memory_full_info().pss)
