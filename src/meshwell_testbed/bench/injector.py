"""Applies faults to real processes: with signals, copies of directories and proxies."""

import shutil
import threading
import time
from collections.abc import Collection, Mapping
from pathlib import Path

from meshwell_testbed import faults, records
from meshwell_testbed.bench.settings import BenchSettings, Run
from meshwell_testbed.cluster import Cluster
from meshwell_testbed.faults import Fault, select_faults
from meshwell_testbed.scenarios import SCENARIO_ALIASES, SCENARIOS


def is_supported(fault: Fault) -> bool:
    """The other faults need the simulator's clock, network or disk."""
    match fault:
        case faults.Crash():
            return not fault.is_power_loss
        case faults.Pause():
            return not fault.is_clock_suspended
        case faults.LinkFault():
            return not (fault.loss_probability or fault.duplicate_probability)
        case faults.DiskFault():
            return not (fault.is_full or fault.sync_failure_probability)
        case faults.DiskWipe():
            return not fault.is_machine_replaced
        case faults.DiskRollback():
            return not (fault.is_declared or fault.is_data_only)
        case faults.Shutdown():
            return fault.end_round is not None
    return isinstance(fault, faults.FeedFault)


def list_supported_scenarios() -> list[str]:
    return [
        name
        for name in [*SCENARIOS, *SCENARIO_ALIASES]
        if name != "random"
        and all(map(is_supported, BenchSettings(8, faults=name).create_faults()))
    ]


class FaultInjector:
    """The load generator applies feed faults, and each learner's hook its disk faults."""

    def __init__(
        self, cluster: Cluster, run: Run, writers: Mapping[int, records.EntryWriter]
    ) -> None:
        self._cluster, self._run, self._writers = cluster, run, writers
        self._faults = run.settings.create_faults()
        self._is_cancelled = threading.Event()

    def cancel_faults(self) -> None:
        self._is_cancelled.set()

    def inject_faults(self) -> None:
        link_faults: list[faults.LinkFault] = []
        for round_index in range(faults.get_heal_round(self._faults) + 1):
            delay_s = self._run.get_round_time(round_index) - time.time()
            if self._is_cancelled.wait(max(0.0, delay_s)):
                return
            active_faults = [fault for fault in self._faults if fault.is_active(round_index)]
            if link_faults != (link_faults := select_faults(active_faults, faults.LinkFault)):
                self._cluster.set_link_faults(link_faults)
            for rollback in select_faults(self._faults, faults.DiskRollback):
                if round_index == rollback.start_round - rollback.age_rounds:
                    self._save_images(rollback.members, round_index)
            for fault in self._faults:
                if round_index == fault.start_round:
                    self._begin_fault(fault)
                elif round_index == fault.end_round:
                    self._end_fault(fault, select_faults(active_faults, faults.Outage))

    def _begin_fault(self, fault: Fault) -> None:
        match fault:
            case faults.Shutdown():
                self._cluster.stop(fault.members)
            case faults.Outage():
                self._cluster.kill(fault.members)
            case faults.Pause():
                self._cluster.pause(fault.members)

    def _end_fault(self, fault: Fault, other_outages: Collection[Fault]) -> None:
        match fault:
            case faults.Outage():
                if isinstance(fault, faults.DiskWipe | faults.DiskRollback):
                    self._lose_disks(fault)
                members = set(fault.members).difference(*(item.members for item in other_outages))
                self._add_entries(members, records.ProcessStarted(time.time()))
                self._cluster.start(members)
            case faults.Pause():
                self._cluster.resume(fault.members)
        start_time_s = self._run.get_round_time(fault.start_round)
        is_process_fault = isinstance(fault, faults.Outage | faults.Pause)
        entry = records.FaultEnded(time.time(), start_time_s, is_process_fault)
        self._add_entries(fault.members, entry)

    def _save_images(self, indexes: Collection[int], image_id: int) -> None:
        self._add_entries(indexes, records.ImageSaved(time.time(), image_id))
        for index in indexes:
            directory = Path(self._cluster.members[index].directory_name)
            self._cluster.pause([index])
            shutil.copytree(directory, directory.with_suffix(f".image-{image_id}"))
            self._cluster.resume([index])

    def _lose_disks(self, fault: Fault) -> None:
        image_id = None
        if isinstance(fault, faults.DiskRollback):
            image_id = fault.start_round - fault.age_rounds
        for index in fault.members:
            member = self._cluster.members[index]
            directory = Path(member.directory_name)
            shutil.rmtree(member.data_directory if image_id is None else directory)
            if image_id is not None:
                directory.with_suffix(f".image-{image_id}").rename(directory)
        entry = records.DiskLost(
            time.time(),
            image_id,
            is_marker_lost=image_id is not None,
            may_lose_model=len(fault.members) == self._run.settings.member_count,
        )
        self._add_entries(fault.members, entry)

    def _add_entries(self, indexes: Collection[int], entry: records.Entry) -> None:
        for index in indexes:
            self._writers[index].add_entry(entry)
