"""One real learner whose neighbors are observers that record every frame."""

import asyncio
import contextlib
import itertools
import os
import socket
import struct
import tempfile
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple, Self

import msgspec

from meshwell.config import Alliance, ConfigWatcher
from meshwell.errors import MeshwellError
from meshwell.gossip import Frame, decode_frame, decode_release, encode_frame, encode_release
from meshwell.learning.payload import decode_payload, encode_payload
from meshwell.node.counters import TransportCounters
from meshwell.node.frame_stream import FrameStream
from meshwell.node.handshake import Authenticator
from meshwell.node.sockets import connect_socket, wait_until_readable
from meshwell.node.summary_exchange import split_summary
from meshwell_testbed.cluster import Cluster, ClusterSettings
from meshwell_testbed.cluster.fork_server import LearnerHook
from meshwell_testbed.worker_process import WorkerProcess, run_event_loop

LEARNER_SLOT = 0
DECLARED_RATES = (1_500.0, 1_500.0)
MAX_FRAME_BYTES = 1 << 20
REDIAL_INTERVAL_S = 0.05
POLL_INTERVAL_S = 0.02
REQUEST_TIMEOUT_S = PROGRESS_TIMEOUT_S = 60.0
SO_TIMESTAMPNS = 35  # Linux; the socket module lacks it.
_TIMESPEC = struct.Struct("ll")


class ObservationError(MeshwellError):
    """The audit could not collect the observations that it needs."""


class Observation(NamedTuple):
    arrival_s: float  # on the wall clock, which the learner shares
    data: bytes


def decode_observed_frame(data: bytes) -> Frame:
    return decode_frame(split_summary(data)[0])


class ObservedLearner:
    """Runs the learner in a temporary directory. Every other member is an observer."""

    def __init__(self, settings: ClusterSettings, learner_hook: LearnerHook | None = None) -> None:
        with contextlib.ExitStack() as resources:
            directory = resources.enter_context(tempfile.TemporaryDirectory(prefix="meshwell-"))
            self.cluster = Cluster(Path(directory), settings, learner_hook=learner_hook)
            resources.enter_context(self.cluster)
            self.member = self.cluster.members[LEARNER_SLOT]
            self.client = resources.enter_context(self.member.create_client(REQUEST_TIMEOUT_S))
            self._observers = WorkerProcess(serve_observers)
            resources.callback(self._observers.close)
            others = self.cluster.members[LEARNER_SLOT + 1 :]
            self._observers.send_message(([member.config for member in others],))
            self.start_learner()
            self._resources = resources.pop_all()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._resources.close()

    def start_learner(self) -> None:
        self.cluster.start([LEARNER_SLOT])
        self.cluster.wait_until_ready([LEARNER_SLOT])
        self.wait_for_releases(1)

    def wait_for_releases(self, release_count: int) -> None:
        """Return once the learner has made `release_count` further releases."""
        current_count = self.client.get_status()["release_count"]
        target_count = current_count + release_count
        progress_time_s = time.monotonic()
        while current_count < target_count:
            time.sleep(POLL_INTERVAL_S)
            status = self.client.get_status()
            if status["release_count"] > current_count:
                current_count, progress_time_s = status["release_count"], time.monotonic()
            elif time.monotonic() - progress_time_s > PROGRESS_TIMEOUT_S:
                raise ObservationError(
                    f"no release in {PROGRESS_TIMEOUT_S:g} s: state={status['state']}"
                )

    def take_observations(self, observer_index: int = 0) -> list[Observation]:
        """Return the frames that have arrived since the previous call."""
        self._observers.send_message(observer_index)
        observations: list[Observation] = self._observers.receive_message()
        return observations


def serve_observers(connection: Connection, config_paths: list[Path]) -> None:
    # An observer that preempted the learner on waking would delay the frame to the next one.
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    observations: list[list[Observation]] = [[] for _ in config_paths]

    def send_observations(observer_index: int) -> None:
        connection.send(observations[observer_index])
        observations[observer_index].clear()

    async def observe_on_all_links() -> None:
        recorders = [items.append for items in observations]
        await asyncio.gather(*map(_observe_learner, config_paths, recorders))

    run_event_loop(connection, observe_on_all_links(), send_observations)


async def _observe_learner(config_path: Path, record: Callable[[Observation], None]) -> None:
    watcher = ConfigWatcher(config_path)
    address = watcher.tls.get_dial_address(LEARNER_SLOT)
    authenticator = Authenticator(watcher.tls, watcher.alliance, TransportCounters())
    while True:
        with contextlib.suppress(OSError), await connect_socket(*address) as peer_socket:
            connection = await authenticator.authenticate_outbound(peer_socket, LEARNER_SLOT)
            await _answer_frames(connection.stream, watcher.alliance, record)
        await asyncio.sleep(REDIAL_INTERVAL_S)


def _read_arrival_time_s(connection: socket.socket) -> float:
    """Return the kernel's time for the next unread byte, without this process's own delay."""
    _, messages, *_ = connection.recvmsg(1, socket.CMSG_SPACE(_TIMESPEC.size), socket.MSG_PEEK)
    if not messages:  # The byte arrived before the option took effect.
        return time.time()
    seconds, nanoseconds = _TIMESPEC.unpack(messages[0][2])
    return float(seconds + nanoseconds / 1e9)


def _echo_release(data: bytes) -> bytes:
    """A learner admits rows only while a neighbor mixes. Its own sums change no average."""
    if not data or not (release := decode_release(data)).payload:
        return b""
    message = msgspec.structs.replace(decode_payload(release.payload), state=b"")
    return encode_release((release.round, release.schedule_round, encode_payload(message)))


async def _answer_frames(
    stream: FrameStream, alliance: Alliance, record: Callable[[Observation], None]
) -> None:
    """Acknowledge each frame, and echo its release."""
    sequences = itertools.count(1)
    stream.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    while True:
        await wait_until_readable(stream.socket)
        arrival_s = _read_arrival_time_s(stream.socket)
        for data in stream.read_frames(MAX_FRAME_BYTES):
            record(Observation(arrival_s, data))
            frame = decode_observed_frame(data)
            # An echo of the learner's round would let its phase correction drift without bound.
            elapsed_s = arrival_s - alliance.genesis_time_s
            reply = Frame(
                sequence=next(sequences),
                acknowledged_sequence=frame.sequence,
                schedule_round=round(elapsed_s / alliance.schedule.round_interval_s),
                wall_s=arrival_s,
                is_contributor=True,
                is_selected=True,
                release=_echo_release(frame.release),
                state=b"" if frame.needs_state else None,
            )
            stream.send_frames(encode_frame(reply))
