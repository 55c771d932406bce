"""Replays a learner's measured lateness through its jitter, to get thousands of long windows.

An AUC of 0.55 is told from chance only with about 1,000 windows per condition. For windows of one
minute, a real learner would have to run for 33 hours.
"""

import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.core import Instant, Learner, RoundOutput
from meshwell.protocol import SendJitter
from meshwell.testbed.audit.windows import Features, WindowResult, compare_windows
from meshwell.testbed.cluster import ClusterMember
from meshwell.testbed.cluster.fork_server import LearnerHook
from meshwell.testbed.workload import STANDARD_SCHEDULE

WARM_UP_ROUND_COUNT = 25

JitterType = Callable[[float, Callable[[bytearray], None]], SendJitter]


class LatenessTrace(NamedTuple):
    """For consecutive rounds, the time from the deadline to the send."""

    measured_s: Float64Array  # by the learner
    observed_s: Float64Array  # by a neighbor


def install_lateness_log(path: Path, next_hook: LearnerHook | None, member: ClusterMember) -> None:
    """A learner hook that logs each round's wall-clock deadline and measured lateness."""
    run_round, record_lateness = Learner.run_round, SendJitter.record_lateness
    log_file, record = path.open("ab", buffering=0), np.zeros(2)

    def store_deadline(learner: Learner, now: Instant) -> RoundOutput:
        record[0] = learner.next_deadline_s + time.time() - time.monotonic()
        return run_round(learner, now)

    def log_lateness(jitter: SendJitter, lateness_s: float) -> None:
        record[1] = lateness_s
        log_file.write(record.tobytes())
        record_lateness(jitter, lateness_s)

    Learner.run_round = store_deadline  # type: ignore[assignment,method-assign]
    SendJitter.record_lateness = log_lateness  # type: ignore[assignment,method-assign]
    if next_hook is not None:
        next_hook(member)


def read_lateness_log(path: Path, arrivals_s: Float64Array) -> LatenessTrace:
    """Return the lateness of the round that sent each frame of `arrivals_s`."""
    deadlines_s, measured_s = np.fromfile(path).reshape(-1, 2).T
    indexes = np.searchsorted(deadlines_s, arrivals_s) - 1
    return LatenessTrace(measured_s[indexes], arrivals_s - deadlines_s[indexes])


def compare_replays(
    first: LatenessTrace,
    second: LatenessTrace,
    frame_count: int,
    window_count: int,
    jitter_type: JitterType = SendJitter,
) -> WindowResult:
    """Compare `window_count` independent windows of `frame_count` frames for each trace."""
    rng = np.random.default_rng(0)

    def replay_windows(trace: LatenessTrace) -> Features:
        delays_s = np.array(
            [
                _replay_window(trace, first, frame_count, jitter_type, rng)
                for _ in range(window_count)
            ]
        )
        return {"delay": delays_s[:, 1:].ravel(), "interval": np.diff(delays_s).ravel()}

    (result,) = compare_windows(replay_windows(first), replay_windows(second), (frame_count,))
    return result


def _replay_window(
    trace: LatenessTrace,
    earlier_trace: LatenessTrace,
    frame_count: int,
    jitter_type: JitterType,
    rng: np.random.Generator,
) -> Float64Array:
    """Return the delays within the round of one frame of `earlier_trace`, then of `trace`."""
    measured_s, observed_s = np.hstack(
        [
            np.take(source, rng.integers(len(source[0])) + np.arange(count), axis=1, mode="wrap")
            for source, count in ((earlier_trace, WARM_UP_ROUND_COUNT), (trace, frame_count))
        ]
    )
    random_bytes = bytearray(rng.bytes(16 * (len(measured_s) + 2)))

    def fill_bytes(buffer: bytearray) -> None:
        buffer[:] = random_bytes[-len(buffer) :]
        del random_bytes[-len(buffer) :]

    jitter = jitter_type(STANDARD_SCHEDULE.round_interval_s, fill_bytes)
    offsets_s = [jitter.draw_offset_s()]
    for lateness_s in measured_s[:-1].tolist():  # The next offset is drawn before the send.
        offsets_s.append(jitter.draw_offset_s())
        jitter.record_lateness(lateness_s)
    delays_s: Float64Array = np.add(offsets_s, observed_s)[-frame_count - 1 :]
    return delays_s
