"""Measures whether the times, sizes and headers of frames reveal one transaction.

At the start of each trial, a request with one transaction is sent with probability 1/2. Its row
enters the mechanism in the trial's last round, which is the first of a cycle. Six neighbors know
when trials start, and compare their arrival times.
"""

import contextlib
import math
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import msgspec
import numpy as np
import psutil

from meshwell.arrays import BoolArray, Float64Array
from meshwell.client import encode_body
from meshwell.features import EVENT_TIME_COLUMN, ID_COLUMN
from meshwell.learning.schedule import CYCLE_ROUND_COUNT, ScheduleSettings
from meshwell_testbed.audit.observer import (
    DECLARED_RATES,
    LEARNER_SLOT,
    REQUEST_TIMEOUT_S,
    ObservationError,
    ObservedLearner,
    decode_observed_frame,
)
from meshwell_testbed.cluster import ClusterMember, ClusterSettings
from meshwell_testbed.cluster.fork_server import LearnerHook
from meshwell_testbed.evaluation.measures import compute_auc
from meshwell_testbed.workload import StandardWorkload

OBSERVER_COUNT = 6  # the default degree
TRIAL_ROUND_COUNT = CYCLE_ROUND_COUNT
DUE_ROUND_INDEX = 3  # leaves time for the request before it, and for the watermark's lag after it
MIN_TRIAL_COUNT = 20
MIN_ALIGNED_SHARE = 0.8  # Frames that fall into the wrong trial would hide a leak.
PRODUCER_COUNT = 4  # of the saturating load, each with one request in flight
# The deviation added to each arrival time, for the paths to six institutions and their clocks.
NETWORK_JITTER_S = 50e-6
MAX_AUC = 0.52
FALSE_ALARM_PROBABILITY = 1e-5


class TrafficSettings(msgspec.Struct, frozen=True):
    is_saturated: bool = False
    trial_count: int = 100  # per run
    run_count: int = 1
    round_interval_s: float = 0.2
    batch_row_count: int = 3_000  # of the saturating load


class TrafficResult(msgspec.Struct, frozen=True):
    trial_count: int
    learner_cpu_share: float
    late_transaction_count: int  # arrived behind the watermark, so only their requests were tested
    auc: float  # of a regression on all features, for trials that it has not seen
    loopback_auc: float  # the same without NETWORK_JITTER_S
    best_feature: str
    best_feature_auc: float  # biased upward by the selection
    auc_standard_error: float
    auc_lower_bound: float
    is_violation: bool


class TrialRecord(NamedTuple):
    has_transaction: BoolArray
    # By trial, round and neighbor: arrival time in the round, size, and unacknowledged frames.
    # A missing frame is evidence too. Its values are NaN, which ranks above every number.
    frames: Float64Array
    learner_cpu_share: float
    late_transaction_count: int = 0


def audit_traffic(
    settings: TrafficSettings, learner_hook: LearnerHook | None = None
) -> TrafficResult:
    with ThreadPoolExecutor(settings.run_count) as pool:
        futures = [
            pool.submit(record_trials, settings, learner_hook) for _ in range(settings.run_count)
        ]
        return evaluate_trials([future.result() for future in futures], np.random.default_rng())


def record_trials(settings: TrafficSettings, learner_hook: LearnerHook | None) -> TrialRecord:
    interval_s, round_count = settings.round_interval_s, settings.trial_count * TRIAL_ROUND_COUNT
    cluster_settings = ClusterSettings(
        DECLARED_RATES[:1] * (1 + OBSERVER_COUNT),
        schedule=ScheduleSettings(round_interval_s=interval_s),
    )
    has_transaction = np.random.default_rng().random(settings.trial_count) < 0.5
    frames, row = np.full((round_count, OBSERVER_COUNT, 3), np.nan), _generate_columns(1)
    with contextlib.ExitStack() as resources:
        learner = resources.enter_context(ObservedLearner(cluster_settings, learner_hook))
        producer = learner.client.create_producer("audit")
        if settings.is_saturated:
            resources.enter_context(_saturate_learner(learner.member, settings.batch_row_count))
        process = psutil.Process(learner.cluster.get_pid(LEARNER_SLOT))
        process.cpu_percent()
        first_round = math.ceil((time.time() - learner.cluster.genesis_time_s) / interval_s)
        first_round += (1 - first_round) % CYCLE_ROUND_COUNT
        first_start_s = learner.cluster.genesis_time_s + first_round * interval_s
        for trial_index in np.flatnonzero(has_transaction).tolist():
            start_s = first_start_s + trial_index * TRIAL_ROUND_COUNT * interval_s
            event_time_s = start_s - cluster_settings.share_delay_s + DUE_ROUND_INDEX * interval_s
            time.sleep(max(0.0, start_s - time.time()))
            producer.send({**row, ID_COLUMN: [trial_index], EVENT_TIME_COLUMN: [event_time_s]})
        time.sleep(max(0.0, first_start_s + (round_count + 1) * interval_s - time.time()))
        for observer_index in range(OBSERVER_COUNT):
            for arrival_s, data in learner.take_observations(observer_index):
                frame = decode_observed_frame(data)
                if 0 <= (round_index := frame.schedule_round - first_round) < round_count:
                    frames[round_index, observer_index] = (
                        arrival_s - first_start_s - round_index * interval_s,
                        len(data),
                        frame.sequence - frame.acknowledged_sequence,
                    )
        cpu_share = process.cpu_percent() / 100
        late_count = learner.client.get_status()["late_row_count"]
    if (aligned_share := 1 - np.mean(np.abs(frames[..., 0]) > 2 * interval_s)) < MIN_ALIGNED_SHARE:
        raise ObservationError(
            f"{aligned_share:.0%} of the frames arrived within two rounds of their round's start, "
            f"expected {MIN_ALIGNED_SHARE:.0%}; raise the round interval"
        )
    trials = frames.reshape(settings.trial_count, TRIAL_ROUND_COUNT, OBSERVER_COUNT, -1)
    is_complete = np.isfinite(trials).all((1, 2, 3))
    if is_complete.sum() < MIN_TRIAL_COUNT:
        raise ObservationError(
            f"{is_complete.sum()} trials are complete, expected {MIN_TRIAL_COUNT}"
        )
    return TrialRecord(has_transaction, trials, cpu_share, late_count)


def evaluate_trials(records: list[TrialRecord], rng: np.random.Generator) -> TrafficResult:
    labels = np.concatenate([record.has_transaction for record in records])
    features = _rank_features(records, NETWORK_JITTER_S, rng)
    aucs = {name: 0.5 + abs(compute_auc(values, labels) - 0.5) for name, values in features.items()}
    best_feature = max(aucs, key=aucs.__getitem__)
    auc = _compute_held_out_auc(features, labels)
    # Hoeffding's bound for a two-sample U-statistic, over each feature in both directions.
    error_probability = FALSE_ALARM_PROBABILITY / (2 * len(aucs) + 1)
    margin = math.sqrt(-math.log(error_probability) / (2 * min(labels.sum(), (~labels).sum())))
    auc_lower_bound = max(0.5, max(auc, aucs[best_feature]) - margin)
    return TrafficResult(
        trial_count=len(labels),
        learner_cpu_share=sum(record.learner_cpu_share for record in records) / len(records),
        late_transaction_count=sum(record.late_transaction_count for record in records),
        auc=auc,
        loopback_auc=_compute_held_out_auc(_rank_features(records, 0.0, rng), labels),
        best_feature=best_feature,
        best_feature_auc=aucs[best_feature],
        auc_standard_error=math.sqrt(1 / (3 * len(labels))),
        auc_lower_bound=auc_lower_bound,
        is_violation=auc_lower_bound > MAX_AUC,
    )


def _compute_quantiles(values: Float64Array, reference: Float64Array) -> Float64Array:
    reference = np.sort(reference)
    ranks = reference.searchsorted(values, "left") + reference.searchsorted(values, "right")
    return ranks / (2 * len(reference))


def _compute_held_out_auc(features: dict[str, Float64Array], labels: BoolArray) -> float:
    predictors = np.column_stack(list(features.values()))
    scores, folds = np.empty(len(labels)), np.arange(len(labels)) % 5
    for is_held_out in (folds == fold for fold in np.unique(folds)):
        weights = np.linalg.lstsq(predictors[~is_held_out], labels[~is_held_out] - 0.5)[0]
        scores[is_held_out] = predictors[is_held_out] @ weights
    return compute_auc(scores, labels)


def _rank_features(
    records: list[TrialRecord], jitter_s: float, rng: np.random.Generator
) -> dict[str, Float64Array]:
    """Return each feature's centered quantiles within its run."""
    runs = [
        _extract_features(record.frames, rng.normal(0, jitter_s, record.frames.shape[:-1]))
        for record in records
    ]
    return {
        name: np.concatenate([_compute_quantiles(run[name], run[name]) - 0.5 for run in runs])
        for name in runs[0]
    }


def _extract_features(frames: Float64Array, jitters_s: Float64Array) -> dict[str, Float64Array]:
    arrivals_s, sizes, unacknowledged_counts = np.moveaxis(frames, -1, 0)
    gaps_s = np.diff(np.sort(arrivals_s + jitters_s))  # free of the round's random deadline
    features = {
        "delay": arrivals_s.min(-1),
        "span": gaps_s.sum(-1),
        **{f"gap_{index}": gaps_s[..., index] for index in range(OBSERVER_COUNT - 1)},
        "size": sizes.sum(-1),
        # Sizes vary widely between cycles, but not between the later rounds of one.
        "relative_size": (sizes - np.median(sizes, 1, keepdims=True)).sum(-1),
        "unacknowledged_count": unacknowledged_counts.sum(-1),
    }
    return {
        f"round_{round_index}_{name}": values[:, round_index]
        for name, values in features.items()
        for round_index in range(TRIAL_ROUND_COUNT)
    }


def _generate_columns(row_count: int) -> dict[str, Any]:
    columns = StandardWorkload(1).generate_batch(0, 0.0, row_count, np.random.default_rng(0))
    return {name: values for name, values in columns.items() if name != "true_probability"}


@contextlib.contextmanager
def _saturate_learner(member: ClusterMember, batch_row_count: int) -> Iterator[None]:
    body, stop_requested = encode_body(_generate_columns(batch_row_count)), threading.Event()

    def send_batches(producer_index: int) -> None:
        with member.create_client(REQUEST_TIMEOUT_S) as client:
            producer = client.create_producer(f"load-{producer_index}")
            while not stop_requested.is_set():
                producer.send(body)

    with ThreadPoolExecutor(PRODUCER_COUNT) as pool:
        results = pool.map(send_batches, range(PRODUCER_COUNT))
        try:
            yield
        finally:
            stop_requested.set()
        list(results)
