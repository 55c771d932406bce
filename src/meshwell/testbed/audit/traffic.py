"""Measures how well neighbors tell an idle learner from a saturated one, without the payloads.

One learner alternates between the two conditions, in the order idle, saturated, saturated, idle,
so that a drift in the machine's own load affects both alike. Its two neighbors compare their times.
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
from meshwell.protocol import decode_frame
from meshwell.testbed.audit.observer import (
    DECLARED_RATES,
    REQUEST_TIMEOUT_S,
    AuditError,
    Observation,
    ObservedLearner,
)
from meshwell.testbed.audit.replay import (
    LatenessTrace,
    compare_replays,
    install_lateness_log,
    read_lateness_log,
)
from meshwell.testbed.audit.windows import (
    MIN_WINDOW_COUNT,
    Features,
    WindowResult,
    compare_windows,
    compute_auc_margin,
)
from meshwell.testbed.cluster import ClusterMember, ClusterSettings
from meshwell.testbed.cluster.fork_server import LearnerHook
from meshwell.testbed.workload import STANDARD_SCHEDULE, StandardWorkload

SATURATION_CYCLE = (False, True, True, False)
PRODUCER_COUNT = 8  # each with one request in flight at all times
WINDOW_FRAME_COUNTS = (1, 5, 25, 300)
REPLAY_FRAME_COUNT, REPLAY_WINDOW_COUNT = 300, 4_000
# The deviation that is added to each link's arrival times before two links are compared.
NETWORK_JITTER_S = 1e-4
# The comparison without it, as by two neighbors on the learner's own machine.
LOOPBACK_FEATURE = "loopback_link_distance"
MAX_AUC = 0.55
FALSE_ALARM_PROBABILITY = 1e-5


class TrafficSettings(msgspec.Struct, frozen=True):
    cycle_count: int = 1
    phase_s: float = 10.0
    batch_row_count: int = 300


class TrafficResult(msgspec.Struct, frozen=True):
    saturated_rows_per_s: float
    # Idle, then saturated: the mean, deviation and maximum of the time from deadline to arrival.
    lateness_ms: list[list[float]]
    windows: list[WindowResult]
    # Present with at least REPLAY_FRAME_COUNT frames per condition. The control compares the two
    # halves of the idle frames, so it shows what the machine's other work contributes.
    replay: WindowResult | None
    replay_control: WindowResult | None
    auc_lower_bound: float  # of the best feature of one frame, for a neighbor on a network
    is_violation: bool


class TrafficRecord(NamedTuple):
    saturated_rows_per_s: float
    features: tuple[Features, Features]  # idle, then saturated
    traces: tuple[LatenessTrace, LatenessTrace]


class _Phase(NamedTuple):
    is_saturated: bool
    start_s: float
    end_s: float


def audit_traffic(
    settings: TrafficSettings, learner_hook: LearnerHook | None = None
) -> TrafficResult:
    rows_per_s, (idle, saturated), traces = record_traffic(settings, learner_hook)
    windows = compare_windows(idle, saturated, WINDOW_FRAME_COUNTS)
    frame_counts = len(idle["delay"]), len(saturated["delay"])
    margin = compute_auc_margin(*frame_counts, FALSE_ALARM_PROBABILITY / (2 * len(idle)))
    network_aucs = [auc for name, auc in windows[0].aucs.items() if name != LOOPBACK_FEATURE]
    auc_lower_bound = max(0.5, max(network_aucs) - margin)
    replay = control = None
    if min(frame_counts) >= REPLAY_FRAME_COUNT:
        counts = REPLAY_FRAME_COUNT, REPLAY_WINDOW_COUNT
        halves = [LatenessTrace(*half) for half in np.array_split(traces[0], 2, axis=1)]
        replay, control = (
            compare_replays(*traces, *counts),
            compare_replays(halves[0], halves[1], *counts),
        )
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
    phases, cluster_settings = [], ClusterSettings((*DECLARED_RATES, DECLARED_RATES[0]))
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
            observations = learner.take_observations(0), learner.take_observations(1)
            row_count = learner.client.get_status()["transaction_count"]
        features = _extract_features(*observations, learner.cluster.genesis_time_s)
        arrivals_s = features.pop("arrival_s")
        trace = read_lateness_log(Path(log_file.name), arrivals_s)
    idle, saturated = (_select_frames(arrivals_s, phases, flag) for flag in (False, True))
    return TrafficRecord(
        row_count / (len(phases) / 2 * settings.phase_s),
        (
            {name: values[idle] for name, values in features.items()},
            {name: values[saturated] for name, values in features.items()},
        ),
        (
            LatenessTrace(trace.measured_s[idle], trace.observed_s[idle]),
            LatenessTrace(trace.measured_s[saturated], trace.observed_s[saturated]),
        ),
    )


def _saturate_learner(member: ClusterMember, body: Body, end_s: float) -> None:
    def send_batches(producer_index: int) -> None:
        with member.create_client(REQUEST_TIMEOUT_S) as client:
            producer = client.create_producer(f"load-{producer_index}")
            while time.time() < end_s:
                producer.send(body)

    with ThreadPoolExecutor(PRODUCER_COUNT) as pool:
        list(pool.map(send_batches, range(PRODUCER_COUNT)))


def _extract_features(
    observations: list[Observation], other_observations: list[Observation], genesis_time_s: float
) -> Features:
    """Return one value per feature for each round that both neighbors saw, but the first."""
    other_arrivals_s = {decode_frame(data).wall_s: time_s for time_s, data in other_observations}
    features, rng = defaultdict(list), np.random.default_rng(0)
    for previous, current in itertools.pairwise(observations):
        previous_frame, frame = decode_frame(previous.data), decode_frame(current.data)
        if frame.wall_s not in other_arrivals_s:
            continue
        link_gap_s = other_arrivals_s[frame.wall_s] - current.arrival_s
        network_gap_s = link_gap_s + rng.normal(0, NETWORK_JITTER_S * 2**0.5)
        values = {
            "arrival_s": current.arrival_s,
            "size": len(current.data),
            "delay": (current.arrival_s - genesis_time_s) % STANDARD_SCHEDULE.round_interval_s,
            "interval": current.arrival_s - previous.arrival_s,
            "timestamp_age": current.arrival_s - frame.wall_s,
            "unacknowledged_count": frame.sequence - frame.acknowledged_sequence,
            "evidence_change": frame.evidence != previous_frame.evidence,
            "link_gap": network_gap_s,
            "link_distance": abs(network_gap_s),
            LOOPBACK_FEATURE: abs(link_gap_s),
        }
        for name, value in values.items():
            features[name].append(value)
    return {name: np.array(values, np.float64) for name, values in features.items()}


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
