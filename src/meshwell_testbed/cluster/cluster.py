"""Learner processes on one host, with real signals and real cut connections."""

import contextlib
import resource
import signal
import time
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path
from typing import Self

import msgspec
import psutil

from meshwell.config.files import SECRET_MODE, write_json_file
from meshwell.paths import is_present
from meshwell.storage import LocalFileSystem, lock_directory
from meshwell_testbed.cluster.errors import ClusterError
from meshwell_testbed.cluster.fork_server import LearnerHook, serve_forks
from meshwell_testbed.cluster.manifest import (
    ALLIANCE_FILE_NAME,
    ClusterManifest,
    ClusterSettings,
    check_same_settings,
    create_manifest,
    load_manifest,
)
from meshwell_testbed.cluster.ports import PortReservation
from meshwell_testbed.cluster.proxy import serve_proxies
from meshwell_testbed.faults import Fault, LinkFault, create_partition, select_faults
from meshwell_testbed.worker_process import WorkerGroup, WorkerProcess

LISTING_FILE_NAME = "cluster.json"
LISTING_FORMAT = "meshwell-cluster-listing/1"
POLL_INTERVAL_S = 0.02
STOP_TIMEOUT_S = 30.0
MEMBERS_PER_PROXY_WORKER = 20  # A worker gets no more CPU time than one learner on a busy host.
FILE_LIMIT = 65_536

Indexes = Iterable[int] | None


class Cluster:
    """Creates the cluster in `directory`, or resumes it. Learners run from `start` on.

    A method given no `indexes` acts on every member of host `host_index`. `learner_hook` must be
    picklable, and runs in each learner's process before the learner does.
    """

    def __init__(
        self,
        directory: Path,
        settings: ClusterSettings,
        host_index: int = 0,
        learner_hook: LearnerHook | None = None,
    ) -> None:
        _raise_file_limit()
        self._processes: dict[int, psutil.Process] = {}
        with contextlib.ExitStack() as resources:
            manifest = _open_manifest(directory, settings, host_index, resources)
            self.members = manifest.members
            self.local_members = [item for item in self.members if item.host_index == host_index]
            self.genesis_time_s = manifest.genesis_time_s
            self.alliance_path = Path(manifest.directory_name, ALLIANCE_FILE_NAME)
            self.listing_path = Path(manifest.directory_name, LISTING_FILE_NAME)
            self._fork_server = WorkerProcess(serve_forks)
            resources.callback(self._fork_server.close)
            self._fork_server.send_message((learner_hook,))
            self.fork_server_pid = self._fork_server.pid
            self._proxies: WorkerGroup | None = None
            if settings.has_proxies:
                self._proxies = resources.enter_context(
                    WorkerGroup(serve_proxies, self.local_members, MEMBERS_PER_PROXY_WORKER)
                )
                self._proxies.wait_for_replies()
            self._resources = resources.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        with self._resources:
            self.stop()

    def start(self, indexes: Indexes = None) -> None:
        """Start those of the learners that are not running."""
        stopped = [index for index in self._select_indexes(indexes) if self.get_pid(index) is None]
        self._fork_server.send_message([self.members[index] for index in stopped])
        for index, pid in zip(stopped, self._fork_server.receive_message(), strict=True):
            try:
                self._processes[index] = psutil.Process(pid)
            except psutil.NoSuchProcess:
                raise self._create_exit_error(index) from None

    def wait_until_ready(self, indexes: Indexes = None, timeout_s: float = 180.0) -> None:
        deadline_s = time.monotonic() + timeout_s
        for index in self._select_indexes(indexes):
            while not self._is_ready(index):
                if self.get_pid(index) is None:
                    raise self._create_exit_error(index)
                if time.monotonic() > deadline_s:
                    member = self.members[index]
                    raise ClusterError(
                        f"{member.id} is not ready after {timeout_s:g} s; see {member.log_path}"
                    )
                time.sleep(POLL_INTERVAL_S)

    def write_listing(self) -> None:
        """Describe the running learners in `listing_path`, for other programs."""
        members = [
            {
                "id": member.id,
                "pid": self.get_pid(member.index),
                "api_url": member.api_url,
                "config": str(member.config),
                "data_directory": str(member.data_directory),
                "tokens": member.tokens,
            }
            for member in self.local_members
        ]
        write_json_file(self.listing_path, {"members": members}, LISTING_FORMAT, SECRET_MODE)

    def get_pid(self, index: int) -> int | None:
        process = self._processes.get(index)
        return process.pid if process is not None and process.is_running() else None

    def check_running(self) -> None:
        """Raise ClusterError if a learner has exited without a call of `stop` or `kill`."""
        for index in self._processes:
            if self.get_pid(index) is None:
                raise self._create_exit_error(index)

    def stop(self, indexes: Indexes = None) -> None:
        """Send SIGTERM, and SIGKILL to a learner that still runs after STOP_TIMEOUT_S."""
        selected = self._select_indexes(indexes)
        self._send_signal(selected, signal.SIGTERM)
        self.resume(selected)
        self._wait_for_exit(selected)
        self.kill(selected)

    def kill(self, indexes: Indexes = None) -> None:
        selected = self._select_indexes(indexes)
        self._send_signal(selected, signal.SIGKILL)
        self._wait_for_exit(selected)
        for index in selected:
            self._processes.pop(index, None)

    def pause(self, indexes: Indexes = None) -> None:
        self._send_signal(self._select_indexes(indexes), signal.SIGSTOP)

    def resume(self, indexes: Indexes = None) -> None:
        self._send_signal(self._select_indexes(indexes), signal.SIGCONT)

    def set_link_faults(self, faults: Sequence[Fault]) -> None:
        """Replace all link faults, whatever their rounds. The first that matches a link applies."""
        if self._proxies is None:
            raise ClusterError("link faults require a cluster with has_proxies = True")
        self._proxies.broadcast_message(select_faults(faults, LinkFault))

    def partition(self, side: Collection[int], is_reset: bool = False) -> None:
        """Cut `side` off from all other members: silently, unless `is_reset`."""
        others = set(range(len(self.members))).difference(side)
        self.set_link_faults(create_partition([side, others], is_reset=is_reset))

    def heal(self) -> None:
        self.set_link_faults([])

    def _select_indexes(self, indexes: Indexes) -> list[int]:
        if indexes is None:
            return [member.index for member in self.local_members]
        return list(dict.fromkeys(indexes))

    def _is_ready(self, index: int) -> bool:
        with contextlib.closing(self.members[index].create_client()) as client:
            return client.is_ready()

    def _send_signal(self, indexes: Sequence[int], signal_number: signal.Signals) -> None:
        for index in indexes:
            if index in self._processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    self._processes[index].send_signal(signal_number)

    def _wait_for_exit(self, indexes: Sequence[int]) -> None:
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        for index in indexes:
            while self.get_pid(index) is not None and time.monotonic() < deadline_s:
                time.sleep(POLL_INTERVAL_S)

    def _create_exit_error(self, index: int) -> ClusterError:
        member = self.members[index]
        log_lines = member.log_path.read_text().splitlines() if is_present(member.log_path) else []
        last_line = log_lines[-1] if log_lines else "nothing"
        return ClusterError(f"{member.id} exited; {member.log_path} ends with: {last_line}")


def _open_manifest(
    directory: Path, settings: ClusterSettings, host_index: int, resources: contextlib.ExitStack
) -> ClusterManifest:
    """Lock `directory` for this host and reserve the ports, until `resources` is closed."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    resources.callback(lock_directory(LocalFileSystem(), directory / f".host-{host_index}").close)
    reservation = resources.enter_context(contextlib.closing(PortReservation()))
    manifest = load_manifest(directory)
    if manifest is None:
        return create_manifest(directory, settings, reservation)
    check_same_settings(manifest, settings)
    if settings.placement is None:
        for member in manifest.members:
            reservation.reserve_ports(msgspec.structs.astuple(member.ports))
    return manifest


def _raise_file_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = FILE_LIMIT if hard_limit == resource.RLIM_INFINITY else min(FILE_LIMIT, hard_limit)
    if 0 <= soft_limit < limit:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
