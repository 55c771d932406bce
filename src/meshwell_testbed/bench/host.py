"""The first two steps of a run: prepare its files, then execute one host's share of it."""

import asyncio
import contextlib
import functools
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from meshwell.core.store import RESERVED_LOG_BYTES
from meshwell.privacy import DEFAULT_DELTA
from meshwell_testbed import records
from meshwell_testbed.bench.injector import FaultInjector
from meshwell_testbed.bench.instrumentation import instrument_learner
from meshwell_testbed.bench.monitor import (
    SCORING_MEMBER_STRIDE,
    MemberMonitor,
    record_final_states,
    run_monitor_tasks,
)
from meshwell_testbed.bench.sampling import read_device_bytes, read_pss, sample_cpu, sample_steps
from meshwell_testbed.bench.settings import (
    RECORD_DIRECTORY_NAME,
    BenchSettings,
    Run,
    load_run,
    save_run,
)
from meshwell_testbed.cluster import (
    Cluster,
    ClusterError,
    ClusterSettings,
    Placement,
    load_manifest,
)
from meshwell_testbed.cores import count_usable_cores
from meshwell_testbed.faults import LinkFault, select_faults
from meshwell_testbed.load import LoadGenerator, LoadSettings
from meshwell_testbed.recorder import compute_id_stride
from meshwell_testbed.worker_process import WorkerGroup

MEMBERS_PER_MONITOR_WORKER = 125
DISK_BYTES_PER_S = 150e6  # assumed for the learners' start
CPU_SAMPLE_COUNT = 7
# Reading a learner's PSS takes about 10 ms, so it is read once during the load and once after it.
MEMORY_SAMPLE_INDEX = 2
LIVENESS_INTERVAL_S = 10.0
DRAIN_MARGIN_S = 3.0  # Two cycles between the share delay of the last rows and the final status.

ProgressCallback = Callable[[str], None]


def create_cluster_settings(
    settings: BenchSettings,
    placement: Placement | None = None,
    genesis_delay_s: float | None = None,
) -> ClusterSettings:
    """By default, genesis leaves enough time for this host to start all learners."""
    if genesis_delay_s is None:
        member_s = 0.015 + 0.8 / count_usable_cores() + RESERVED_LOG_BYTES / DISK_BYTES_PER_S
        genesis_delay_s = 7 + settings.member_count * member_s
    workload = settings.create_workload()
    return ClusterSettings(
        declared_rates=tuple(workload.declared_rates.tolist()),
        epsilon=settings.epsilon,
        noise_multiplier=settings.noise_multiplier,
        schedule=settings.create_schedule(workload.declared_base_rate),
        genesis_delay_s=genesis_delay_s,
        has_proxies=bool(select_faults(settings.create_faults(), LinkFault)),
        placement=placement,
        share_delay_s=settings.get_share_delay_s(),
        has_test_members=False,
        outbound_only_indexes=settings.list_outbound_only_slots(),
        has_late_reports=settings.label_delay_s > 0,
    )


def prepare_run(
    directory: Path, settings: BenchSettings, cluster_settings: ClusterSettings
) -> Cluster:
    """Create the keys, the alliance and an empty record in `directory`."""
    if load_manifest(directory) is not None:
        raise ClusterError(f"{directory} already contains a cluster; a run needs a new directory")
    workload = settings.create_workload()
    row_count = workload.rates.sum() * settings.round_count * workload.round_interval_s
    columns = workload.generate_holdout(0.0, records.PROBE_ROW_COUNT, np.random.default_rng(0))
    del columns["true_probability"], columns["is_fraud"]
    probe_rows = [
        {name: values.item(row) for name, values in columns.items()}
        for row in range(records.PROBE_ROW_COUNT)
    ]
    cluster = _open_cluster(directory, settings, cluster_settings, 0)
    member_ids = tuple(member.id for member in cluster.members)
    run = Run(
        settings, cluster.genesis_time_s, member_ids, probe_rows, compute_id_stride(row_count)
    )
    save_run(run, directory / RECORD_DIRECTORY_NAME)
    return cluster


def run_locally(directory: Path, settings: BenchSettings, report: ProgressCallback) -> None:
    """Prepare the run and execute it on loopback, holding its ports in between."""
    with prepare_run(directory, settings, create_cluster_settings(settings)) as cluster:
        _HostRun(cluster, directory / RECORD_DIRECTORY_NAME, report).execute_run(is_resumable=False)


def run_host(directory: Path, host_index: int, report: ProgressCallback) -> list[int]:
    """Execute or, after a crash, continue one host's share of a run. Return its members' slots."""
    manifest = load_manifest(directory)
    if manifest is None:
        raise ClusterError(f"{directory} contains no prepared run; see `meshwell bench prepare`")
    if all(member.host_index != host_index for member in manifest.members):
        raise ClusterError(f"no member of {directory} runs on host_index = {host_index}")
    record_directory = directory / RECORD_DIRECTORY_NAME
    settings = load_run(record_directory).settings
    with _open_cluster(directory, settings, manifest.settings, host_index) as cluster:
        _HostRun(cluster, record_directory, report).execute_run(is_resumable=True)
    return [member.index for member in cluster.local_members]


def _open_cluster(
    directory: Path, settings: BenchSettings, cluster_settings: ClusterSettings, host_index: int
) -> Cluster:
    hook = functools.partial(instrument_learner, directory / RECORD_DIRECTORY_NAME)
    return Cluster(
        directory, cluster_settings, host_index, hook if settings.is_recording_learners else None
    )


class _HostRun:
    def __init__(self, cluster: Cluster, record_directory: Path, report: ProgressCallback) -> None:
        self._cluster, self._record_directory, self._report = cluster, record_directory, report
        self._members = cluster.local_members
        self._run = load_run(record_directory)
        self._writers = {
            member.index: records.EntryWriter(record_directory / member.id)
            for member in self._members
        }

    def execute_run(self, is_resumable: bool) -> None:
        settings = self._run.settings
        with contextlib.ExitStack() as resources:
            for writer in self._writers.values():
                resources.callback(writer.close)
            workers = [
                resources.enter_context(group) for group in self._start_workers(is_resumable)
            ]
            self._start_learners()
            injector = FaultInjector(self._cluster, self._run, self._writers)
            executor, stop = resources.enter_context(ThreadPoolExecutor(2)), threading.Event()
            faults, slots = executor.submit(injector.inject_faults), list(self._writers)
            steps = executor.submit(sample_steps, self._run, slots, self._cluster.get_pid, stop)
            resources.callback(stop.set)
            data_directory = self._members[0].data_directory.parent  # which no fault removes
            resources.callback(injector.cancel_faults)
            for index in range(CPU_SAMPLE_COUNT):
                round_number = index * settings.round_count // (CPU_SAMPLE_COUNT - 1)
                self._wait_until(self._run.get_round_time(round_number), faults)
                device_bytes = read_device_bytes(data_directory) // len(slots)
                self._record_samples(functools.partial(sample_cpu, device_bytes=device_bytes))
                if index == MEMORY_SAMPLE_INDEX:
                    self._record_memory()
                self._report(f"round {round_number} of {settings.round_count}")
            faults.result()
            for slot, entry in steps.result().items():
                self._writers[slot].add_entry(entry)
            for group in workers:
                while not group.wait_for_replies(LIVENESS_INTERVAL_S):
                    self._cluster.check_running()
            time.sleep(settings.get_share_delay_s() - settings.hold_s + DRAIN_MARGIN_S)
            self._cluster.check_running()
            self._record_memory()
            asyncio.run(record_final_states(self._members, self._run, self._record_directory))

    def _start_learners(self) -> None:
        start_time_s = time.time()
        self._add_entries(records.CapSet(start_time_s, self._run.settings.epsilon, DEFAULT_DELTA))
        self._add_entries(records.ProcessStarted(start_time_s))
        self._cluster.start()
        self._cluster.wait_until_ready()
        ready_time_s = time.time()
        self._add_entries(records.ProcessReady(ready_time_s))
        self._report(
            f"{len(self._members)} learners ready after {ready_time_s - start_time_s:.1f} s, "
            f"at genesis {ready_time_s - self._run.genesis_time_s:+.1f} s"
        )

    def _start_workers(self, is_resumable: bool) -> list[WorkerGroup]:
        run, members = self._run, self._members
        arguments = (MEMBERS_PER_MONITOR_WORKER, run, self._record_directory)
        collect = functools.partial(MemberMonitor.collect_snapshots, is_resumable=is_resumable)
        load_settings = LoadSettings(
            run.settings,
            run.genesis_time_s,
            self._record_directory,
            has_canaries=run.settings.is_recording_learners,
        )
        return [
            WorkerGroup(run_monitor_tasks, members, *arguments, MemberMonitor.poll_status, collect),
            WorkerGroup(
                run_monitor_tasks,
                [member for member in members if member.index % SCORING_MEMBER_STRIDE == 0],
                *arguments,
                MemberMonitor.send_scoring_load,
                has_own_sessions=True,
            ),
            LoadGenerator(members, load_settings),
        ]

    def _wait_until(self, time_s: float, faults: Future[None]) -> None:
        while (delay_s := time_s - time.time()) > 0:
            time.sleep(min(delay_s, LIVENESS_INTERVAL_S))
            if faults.done():
                faults.result()
                self._cluster.check_running()

    def _add_entries(self, entry: records.Entry) -> None:
        for writer in self._writers.values():
            writer.add_entry(entry)

    def _record_samples(self, create_sample: Callable[[psutil.Process], records.Entry]) -> None:
        for index, writer in self._writers.items():
            if (pid := self._cluster.get_pid(index)) is not None:
                with contextlib.suppress(psutil.Error):  # A fault may kill it meanwhile.
                    writer.add_entry(create_sample(psutil.Process(pid)))

    def _record_memory(self) -> None:
        """Each learner's PSS includes an equal share of the preloaded parent's."""
        parent = psutil.Process(self._cluster.fork_server_pid)
        parent_bytes = read_pss(parent) // len(self._members)
        self._record_samples(
            lambda process: records.MemorySampled(
                time.time(), read_pss(process) + parent_bytes, process.num_fds()
            )
        )
