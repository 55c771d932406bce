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
from meshwell.gossip import SendJitter
from meshwell.node import sender
from meshwell.node._sender import draw_offsets_s
from meshwell.testbed.audit.link_gaps import OBSERVER_COUNT, extract_gap_features
from meshwell.testbed.audit.windows import Features, WindowResult, compare_windows
from meshwell.testbed.cluster import ClusterMember
from meshwell.testbed.cluster.fork_server import LearnerHook
from meshwell.testbed.workload import STANDARD_SCHEDULE

WARM_UP_ROUND_COUNT = 25
SIMILAR_GAP_COUNT = 64

JitterType = Callable[[float, Callable[[bytearray], None]], SendJitter]


class LatenessTrace(NamedTuple):
    """For consecutive rounds, the time from the deadline to the send."""

    measured_s: Float64Array  # by the learner
    observed_s: Float64Array  # by a neighbor


class GapTrace(NamedTuple):
    """For consecutive rounds, the gaps between one send and the next."""

    mean_spans_s: Float64Array  # after the learner's feedback
    gaps_s: Float64Array  # as drawn
    errors_s: Float64Array  # the observed gaps minus the drawn ones


def install_lateness_log(path: Path, next_hook: LearnerHook | None, member: ClusterMember) -> None:
    """A learner hook that logs each round's wall-clock deadline, lateness and link offsets."""
    run_round, record_lateness = Learner.run_round, SendJitter.record_lateness
    log_file, record = path.open("ab", buffering=0), np.zeros(3 + OBSERVER_COUNT)

    def store_deadline(learner: Learner, now: Instant) -> RoundOutput:
        record[0] = learner.next_deadline_s + time.time() - time.monotonic()
        return run_round(learner, now)

    def store_offsets(count: int, mean_span_s: float) -> list[float]:
        offsets_s = draw_offsets_s(count, mean_span_s)
        record[2 : 3 + count] = mean_span_s, *sorted(offsets_s)
        return offsets_s

    def log_lateness(jitter: SendJitter, lateness_s: float) -> None:
        record[1] = lateness_s
        log_file.write(record.tobytes())
        record_lateness(jitter, lateness_s)

    Learner.run_round = store_deadline  # type: ignore[assignment,method-assign]
    sender.draw_offsets_s = store_offsets  # type: ignore[attr-defined]
    SendJitter.record_lateness = log_lateness  # type: ignore[assignment,method-assign]
    if next_hook is not None:
        next_hook(member)


def read_lateness_log(path: Path, arrivals_s: Float64Array) -> tuple[LatenessTrace, GapTrace]:
    """Return the first neighbor's trace, and the trace of all links.

    `arrivals_s` has a row per round and a column per neighbor. Lateness excludes a link's offset.
    """
    records = np.fromfile(path).reshape(-1, 3 + OBSERVER_COUNT)
    records = records[np.searchsorted(records[:, 0], arrivals_s.min(1)) - 1]
    lateness_s = np.sort(arrivals_s) - records[:, :1] - records[:, 3:]
    observed_s = _order_by_link(lateness_s, arrivals_s)[:, 0]
    gap_trace = GapTrace(records[:, 2], np.diff(records[:, 3:]), np.diff(lateness_s))
    return LatenessTrace(records[:, 1], observed_s), gap_trace


def compare_gap_replays(
    first: GapTrace, second: GapTrace, frame_count: int, window_count: int
) -> WindowResult:
    """Compare windows of the gaps between links, with new offsets and measured errors.

    A thread wakes faster from a short sleep, so each gap gets the error of a similar gap.
    """
    rng = np.random.default_rng(0)

    def replay_windows(trace: GapTrace) -> Features:
        round_count = len(trace.mean_spans_s)
        start_indexes = rng.integers(round_count, size=(window_count, 1))
        indexes = (start_indexes + np.arange(frame_count)).ravel() % round_count
        offsets_s = _draw_link_offsets_s(trace.mean_spans_s[indexes])
        order, radius = trace.gaps_s.argsort(axis=None), SIMILAR_GAP_COUNT // 2
        ranks = np.searchsorted(trace.gaps_s.ravel()[order], np.diff(np.sort(offsets_s)))
        ranks = ranks.clip(radius, len(order) - radius) + rng.integers(-radius, radius, ranks.shape)
        lateness_s = np.pad(trace.errors_s.ravel()[order][ranks].cumsum(1), ((0, 0), (1, 0)))
        return extract_gap_features(offsets_s + _order_by_link(lateness_s, offsets_s), rng)

    (result,) = compare_windows(replay_windows(first), replay_windows(second), (frame_count,))
    return result


def compare_replays(
    first: LatenessTrace,
    second: LatenessTrace,
    frame_count: int,
    window_count: int,
    jitter_type: JitterType = SendJitter,
    mean_span_s: float = 0.0,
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
        offsets_s = _draw_link_offsets_s(np.full(delays_s.size, mean_span_s))
        delays_s += offsets_s[:, 0].reshape(delays_s.shape)
        return {"delay": delays_s[:, 1:].ravel(), "interval": np.diff(delays_s).ravel()}

    (result,) = compare_windows(replay_windows(first), replay_windows(second), (frame_count,))
    return result


def _draw_link_offsets_s(mean_spans_s: Float64Array) -> Float64Array:
    rows = (draw_offsets_s(OBSERVER_COUNT, span_s) for span_s in mean_spans_s.tolist())
    return np.fromiter(rows, np.dtype((np.float64, OBSERVER_COUNT)), len(mean_spans_s))


def _order_by_link(values: Float64Array, times_s: Float64Array) -> Float64Array:
    """Move each row's k-th value to the column that has the row's k-th smallest time."""
    return np.take_along_axis(values, times_s.argsort().argsort(), axis=1)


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
