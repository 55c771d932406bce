"""Measures how well neighbors tell an idle learner from a saturated one, without the payloads.

One learner alternates between the two conditions, in the order idle, saturated, saturated, idle,
so that a drift in the machine's own load affects both alike. Its neighbors compare their times.
"""

import itertools
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import NamedTuple

import msgspec
import numpy as np

from meshwell.arrays import Float64Array
from meshwell.client import Body, encode_body
from meshwell.gossip import decode_frame
from meshwell.node.sender import compute_send_span_s
from meshwell.testbed.audit.link_gaps import OBSERVER_COUNT, extract_gap_features
from meshwell.testbed.audit.observer import (
    DECLARED_RATES,
    REQUEST_TIMEOUT_S,
    AuditError,
    Observation,
    ObservedLearner,
)
from meshwell.testbed.audit.replay import (
    GapTrace,
    LatenessTrace,
    compare_gap_replays,
    compare_replays,
    install_lateness_log,
    read_lateness_log,
)
from meshwell.testbed.audit.windows import (
    MIN_WINDOW_COUNT,
    Features,
    WindowResult,
    compare_windows,
    compute_auc_lower_bound,
)
from meshwell.testbed.cluster import ClusterMember, ClusterSettings
from meshwell.testbed.cluster.fork_server import LearnerHook
from meshwell.testbed.workload import STANDARD_SCHEDULE, StandardWorkload

SATURATION_CYCLE = (False, True, True, False)
PRODUCER_COUNT = 8  # each with one request in flight at all times
WINDOW_FRAME_COUNTS = (1, 5, 25, 300)
REPLAY_FRAME_COUNT, REPLAY_WINDOW_COUNT = 300, 4_000
MAX_AUC = 0.55
FALSE_ALARM_PROBABILITY = 1e-5


class TrafficSettings(msgspec.Struct, frozen=True):
    cycle_count: int = 1
    phase_s: float = 10.0
    batch_row_count: int = 300


class TrafficResult(msgspec.Struct, frozen=True):
    saturated_rows_per_s: float
    # Idle, then saturated: the mean, deviation and maximum of the time from deadline to arrival,
    # without the link's offset.
    lateness_ms: list[list[float]]
    windows: list[WindowResult]
    # Present with at least REPLAY_FRAME_COUNT frames per condition. The control compares the two
    # halves of the idle frames, so it shows what the machine's other work contributes.
    replay: WindowResult | None
    replay_control: WindowResult | None
    auc_lower_bound: float  # of the best feature in `windows`, for one neighbor or several
    is_violation: bool


class TrafficRecord(NamedTuple):
    saturated_rows_per_s: float
    features: tuple[Features, Features]  # idle, then saturated
    traces: list[LatenessTrace]
    gap_traces: list[GapTrace]


class _Phase(NamedTuple):
    is_saturated: bool
    start_s: float
    end_s: float


def audit_traffic(
    settings: TrafficSettings, learner_hook: LearnerHook | None = None
) -> TrafficResult:
    rows_per_s, features, traces, gap_traces = record_traffic(settings, learner_hook)
    windows = compare_windows(*features, WINDOW_FRAME_COUNTS)
    auc_lower_bound = compute_auc_lower_bound(windows, FALSE_ALARM_PROBABILITY)
    replay = control = None
    if windows[0].window_count >= REPLAY_FRAME_COUNT:
        replay = _replay_conditions(traces, gap_traces)
        halves = np.array_split(np.arange(len(traces[0].measured_s)), 2)
        control = _replay_conditions(*_split_traces(traces[0], gap_traces[0], halves))
    return TrafficResult(
        saturated_rows_per_s=rows_per_s,
        lateness_ms=[
            [
                round(1e3 * float(statistic(trace.observed_s)), 2)
                for statistic in (np.mean, np.std, np.max)
            ]
            for trace in traces
        ],
        windows=windows,
        replay=replay,
        replay_control=control,
        auc_lower_bound=auc_lower_bound,
        is_violation=auc_lower_bound > MAX_AUC,
    )


def record_traffic(settings: TrafficSettings, learner_hook: LearnerHook | None) -> TrafficRecord:
    columns = StandardWorkload(1).generate_batch(
        0, 0.0, settings.batch_row_count, np.random.default_rng(0)
    )
    body = encode_body({name: columns[name] for name in columns if name != "true_probability"})
    phases, cluster_settings = [], ClusterSettings(DECLARED_RATES[:1] * (1 + OBSERVER_COUNT))
    with NamedTemporaryFile(prefix="meshwell-") as log_file:
        hook = partial(install_lateness_log, Path(log_file.name), learner_hook)
        with ObservedLearner(cluster_settings, hook) as learner:
            for is_saturated in SATURATION_CYCLE * settings.cycle_count:
                start_s = time.time()
                phases.append(_Phase(is_saturated, start_s, start_s + settings.phase_s))
                if is_saturated:
                    _saturate_learner(learner.member, body, phases[-1].end_s)
                else:
                    time.sleep(settings.phase_s)
            observations = [learner.take_observations(index) for index in range(OBSERVER_COUNT)]
            row_count = learner.client.get_status()["transaction_count"]
        features, arrivals_s = _extract_features(observations, learner.cluster.genesis_time_s)
        trace, gap_trace = read_lateness_log(Path(log_file.name), arrivals_s)
    idle, saturated = (_select_frames(arrivals_s.min(1), phases, flag) for flag in (False, True))
    return TrafficRecord(
        row_count / (len(phases) / 2 * settings.phase_s),
        (
            {name: values[idle] for name, values in features.items()},
            {name: values[saturated] for name, values in features.items()},
        ),
        *_split_traces(trace, gap_trace, [idle, saturated]),
    )


def _split_traces(
    trace: LatenessTrace, gap_trace: GapTrace, selections: list[np.ndarray]
) -> tuple[list[LatenessTrace], list[GapTrace]]:
    return (
        [LatenessTrace(*(values[selection] for values in trace)) for selection in selections],
        [GapTrace(*(values[selection] for values in gap_trace)) for selection in selections],
    )


def _replay_conditions(traces: list[LatenessTrace], gap_traces: list[GapTrace]) -> WindowResult:
    counts = REPLAY_FRAME_COUNT, REPLAY_WINDOW_COUNT
    span_s = compute_send_span_s(STANDARD_SCHEDULE.round_interval_s)
    delay_result = compare_replays(traces[0], traces[1], *counts, mean_span_s=span_s)
    gap_result = compare_gap_replays(gap_traces[0], gap_traces[1], *counts)
    return WindowResult(*counts, delay_result.aucs | gap_result.aucs)


def _saturate_learner(member: ClusterMember, body: Body, end_s: float) -> None:
    def send_batches(producer_index: int) -> None:
        with member.create_client(REQUEST_TIMEOUT_S) as client:
            producer = client.create_producer(f"load-{producer_index}")
            while time.time() < end_s:
                producer.send(body)

    with ThreadPoolExecutor(PRODUCER_COUNT) as pool:
        list(pool.map(send_batches, range(PRODUCER_COUNT)))


def _extract_features(
    observations: list[list[Observation]], genesis_time_s: float
) -> tuple[Features, Float64Array]:
    """Return the features and arrival times of each round that all neighbors saw, but the first."""
    times_by_round_s = [
        {decode_frame(data).wall_s: time_s for time_s, data in link} for link in observations
    ]
    features, rows = defaultdict(list), []
    for previous, current in itertools.pairwise(observations[0]):
        previous_frame, frame = decode_frame(previous.data), decode_frame(current.data)
        if not all(frame.wall_s in times_s for times_s in times_by_round_s):
            continue
        rows.append([times_s[frame.wall_s] for times_s in times_by_round_s])
        values = {
            "size": len(current.data),
            "delay": (current.arrival_s - genesis_time_s) % STANDARD_SCHEDULE.round_interval_s,
            "interval": current.arrival_s - previous.arrival_s,
            "timestamp_age": current.arrival_s - frame.wall_s,
            "unacknowledged_count": frame.sequence - frame.acknowledged_sequence,
            "evidence_change": frame.evidence != previous_frame.evidence,
        }
        for name, value in values.items():
            features[name].append(value)
    arrivals_s = np.reshape(rows, (-1, len(observations)))
    arrays = {name: np.array(values, np.float64) for name, values in features.items()}
    return arrays | extract_gap_features(arrivals_s, np.random.default_rng(0)), arrivals_s


def _select_frames(
    arrivals_s: Float64Array, phases: list[_Phase], is_saturated: bool
) -> np.ndarray:
    is_selected = np.zeros(len(arrivals_s), bool)
    for phase in phases:
        if phase.is_saturated == is_saturated:
            is_selected |= (phase.start_s <= arrivals_s) & (arrivals_s < phase.end_s)
    if is_selected.sum() < MIN_WINDOW_COUNT:
        raise AuditError(f"{is_selected.sum()} frames arrived with is_saturated={is_saturated}")
    return is_selected
