"""Measures epsilon: a neighbor guesses which canary transactions a learner has ingested.

Each canary is a transaction with parameters of its own in two fields, and is submitted with
probability 1/2. The first payload of a cycle holds the learner's own weighted sums. The attack
regresses membership on those sums, and on the sums of the canary's groups, for a share of the
canaries, and guesses the others.

Against a Gaussian mechanism with parameter `mu`, no guess is right with a probability above
`Phi(mu / 2)`. The share of right guesses therefore gives a lower bound on `mu`.
"""

import math
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from statistics import NormalDist
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray, Float32Array, Float64Array, IndexArray
from meshwell.client import Producer
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.features import (
    EVENT_TIME_COLUMN,
    ID_COLUMN,
    REPORT_TIME_COLUMN,
    FeatureSpec,
    Field,
    RowEncoder,
    RowKind,
)
from meshwell.gossip import Frame, decode_release
from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings, payload
from meshwell.learning.alarms import GroupAlarms
from meshwell.learning.averaging import FIXED_COLUMN_COUNT, PROBE_COLUMN_COUNT
from meshwell.privacy import (
    DEFAULT_DELTA,
    assign_groups,
    calibrate_noise_multiplier,
    compute_epsilon,
    compute_mu_limit,
)
from meshwell.privacy.mechanism import TRANSACTION_SIDE_NORM
from meshwell.privacy.report_spread import MAX_DELAY_SHARE, compute_report_spreads_s
from meshwell_testbed.audit.observer import (
    DECLARED_RATES,
    ObservationError,
    ObservedLearner,
    decode_observed_frame,
)
from meshwell_testbed.cluster import ClusterSettings
from meshwell_testbed.cluster.fork_server import LearnerHook

CANARY_COUNT = 16_384  # per run
FEATURE_SPEC = FeatureSpec("is_fraud", tuple(Field((name,), CANARY_COUNT) for name in "ab"))
ROUND_INTERVAL_S, SHARE_DELAY_S = 0.05, 5.0
# Known rows enter with each canary, because a learner gives no weight to a window that seems
# empty. Their number grows with the noise multiplier.
MIN_BACKGROUND_ROW_COUNT, BACKGROUND_ROWS_PER_NOISE_MULTIPLIER = 36, 24
BATCH_ROW_COUNT = 25_000
# The canaries enter slowly: until the intercept is known, it takes much of each row's norm, and
# those in one window of a group mask each other.
ENTRY_CYCLE_COUNT = 96
# The first reports reset the intercept, which discards all open windows. Known rows therefore
# precede the canaries by the intercept's longest window.
WARMUP_BATCH_COUNT, WARMUP_CYCLE_COUNT = 8, 64
ADMISSION_DELAY_S = 2 * ROUND_INTERVAL_S  # from a row's due time to the first frame with its sums
PREDICTOR_COUNT, MAX_PREDICTOR_DEVIATIONS = 4, 3.0  # of a parameter's window
CENTERING_GROUP_SIZE = 256  # Consecutive canaries enter together, and share an offset.
TRAINING_SHARE = 0.25
MAX_ATTEMPT_COUNT = 3
FALSE_ALARM_PROBABILITY = 1e-5


class MembershipSettings(msgspec.Struct, frozen=True):
    epsilon: float = DEFAULT_EPSILON_CAP
    label: int = 1
    run_count: int = 1
    release_count: int = 1_100  # observed after the canaries; the longest window has 896 rounds
    has_fraud_reports: bool = False  # A fraud is a transaction and a report, not a labelled row.


class MembershipResult(msgspec.Struct, frozen=True):
    guess_count: int
    correct_count: int
    mu_estimate: float
    mu_lower_bound: float
    mu_recorded: float
    epsilon_lower_bound: float
    epsilon_recorded: float
    is_violation: bool


class _RunResult(NamedTuple):
    is_correct: BoolArray
    epsilon_spent: float
    delta: float


def audit_membership(
    settings: MembershipSettings, learner_hook: LearnerHook | None = None
) -> MembershipResult:
    with ThreadPoolExecutor(settings.run_count) as pool:
        futures = [
            pool.submit(_audit_learner, settings, learner_hook) for _ in range(settings.run_count)
        ]
        runs = [future.result() for future in futures]
    is_correct = np.concatenate([run.is_correct for run in runs])
    epsilon_recorded, delta = min(run.epsilon_spent for run in runs), runs[0].delta
    guess_count, correct_count = len(is_correct), int(is_correct.sum())
    mu_lower_bound = compute_mu_bound(correct_count, guess_count, FALSE_ALARM_PROBABILITY)
    epsilon_lower_bound = compute_epsilon(mu_lower_bound, delta)
    return MembershipResult(
        guess_count=guess_count,
        correct_count=correct_count,
        mu_estimate=compute_mu_bound(correct_count, guess_count, 1.0),
        mu_lower_bound=mu_lower_bound,
        mu_recorded=compute_mu_limit(epsilon_recorded, delta),
        epsilon_lower_bound=epsilon_lower_bound,
        epsilon_recorded=epsilon_recorded,
        is_violation=epsilon_lower_bound > epsilon_recorded,
    )


def compute_mu_bound(correct_count: int, guess_count: int, error_probability: float) -> float:
    """Return a value that exceeds the true `mu` with at most `error_probability` (Hoeffding)."""
    margin = math.sqrt(math.log(1 / error_probability) / (2 * guess_count))
    accuracy = min(correct_count, guess_count - 0.5) / guess_count - margin
    return 2 * NormalDist().inv_cdf(max(0.5, accuracy))


def _audit_learner(settings: MembershipSettings, learner_hook: LearnerHook | None) -> _RunResult:
    columns, indexes = _create_canaries()
    is_member = np.random.default_rng().random(CANARY_COUNT) < 0.5
    for _ in range(MAX_ATTEMPT_COUNT):
        frames, due_times_s, status = _observe_canaries(settings, learner_hook, columns, is_member)
        # An overloaded machine drops the link, and an isolated learner discards its rows.
        if frames[-1].sequence == len(frames):
            break
    predictors = np.column_stack(
        [
            _decode_predictors(frames, indexes, due_times_s).sum(axis=1),
            _decode_group_scores(frames, indexes, due_times_s).sum(axis=1),
        ]
    )
    is_correct = _guess_membership(predictors, is_member)
    return _RunResult(is_correct, status["epsilon_spent"], status["delta"])


def _observe_canaries(
    settings: MembershipSettings,
    learner_hook: LearnerHook | None,
    columns: dict[str, NDArray[np.int64]],
    is_member: BoolArray,
) -> tuple[list[Frame], Float64Array, dict[str, Any]]:
    """Return all frames of one learner, the canaries' due times, and its final status."""
    row_counts, due_times_s = _count_rows(settings, is_member), np.zeros(CANARY_COUNT)
    cluster_settings = ClusterSettings(
        DECLARED_RATES,
        epsilon=settings.epsilon,
        schedule=ScheduleSettings(
            ROUND_INTERVAL_S, base_rate=float(row_counts[:, 1].sum() / row_counts.sum())
        ),
        features=FEATURE_SPEC,
        share_delay_s=SHARE_DELAY_S,
    )
    with ObservedLearner(cluster_settings, learner_hook) as learner:
        producer, first_id = learner.client.create_producer("audit"), 1
        for canaries, counts, cycle_count in _plan_batches(settings, row_counts):
            rows = {
                name: values[canaries].repeat(counts.sum(1)) for name, values in columns.items()
            }
            rows[ID_COLUMN] = first_id + np.arange(counts.sum())
            first_id += counts.sum()
            labels = np.tile([0, 1], len(canaries)).repeat(counts.ravel())
            event_time_s = time.time() + MAX_DELAY_SHARE * SHARE_DELAY_S
            due_times_s[canaries] = event_time_s + SHARE_DELAY_S
            rows[EVENT_TIME_COLUMN] = np.full(len(labels), event_time_s)
            _send_rows(producer, rows, labels, settings.has_fraud_reports)
            learner.wait_for_releases(int(cycle_count * CYCLE_ROUND_COUNT))
        learner.wait_for_releases(settings.release_count)
        frames = [
            decode_observed_frame(observation.data) for observation in learner.take_observations()
        ]
        return frames, due_times_s, learner.client.get_status()


def _plan_batches(
    settings: MembershipSettings, row_counts: NDArray[np.int64]
) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64], float]]:
    """Yield each batch's canaries, their row counts, and the cycles until the next batch."""
    batches = np.array_split(np.arange(CANARY_COUNT), row_counts.sum() // BATCH_ROW_COUNT)
    if settings.has_fraud_reports:
        known_counts = _count_rows(settings, np.arange(CANARY_COUNT) % 2 == 0)
        for canaries in batches[-WARMUP_BATCH_COUNT:]:
            yield canaries, known_counts[canaries], WARMUP_CYCLE_COUNT / WARMUP_BATCH_COUNT
    for canaries in batches:
        yield canaries, row_counts[canaries], ENTRY_CYCLE_COUNT / len(batches)


def _count_rows(settings: MembershipSettings, is_member: BoolArray) -> NDArray[np.int64]:
    """Return the numbers of legitimate and of fraudulent rows with each canary's features."""
    noise_multiplier = calibrate_noise_multiplier(settings.epsilon, DEFAULT_DELTA)
    background_count = max(
        MIN_BACKGROUND_ROW_COUNT, round(BACKGROUND_ROWS_PER_NOISE_MULTIPLIER * noise_multiplier)
    )
    if settings.has_fraud_reports:  # A transaction adds less to a count.
        background_count = round(background_count / TRANSACTION_SIDE_NORM)
    row_counts = np.tile([background_count, 0], (CANARY_COUNT, 1))
    # Weights need a fraud rate above 0. More frauds would raise them above the learner's limits.
    row_counts[::2, 1] = settings.label == 0
    row_counts[:, settings.label] += is_member
    return row_counts


def _send_rows(
    producer: Producer, rows: dict[str, NDArray[Any]], labels: NDArray[Any], has_fraud_reports: bool
) -> None:
    """All rows are due at one time, but a fraud's transaction by its report's spread earlier."""
    if not has_fraud_reports:
        producer.send({**rows, FEATURE_SPEC.label_column: labels})
        return
    reports = {name: values[labels == 1] for name, values in rows.items()}
    id_hashes = RowEncoder(FEATURE_SPEC).encode_columns(reports, RowKind.TRANSACTIONS).id_hashes
    reports[EVENT_TIME_COLUMN] -= compute_report_spreads_s(id_hashes, SHARE_DELAY_S)
    reports[REPORT_TIME_COLUMN] = reports[EVENT_TIME_COLUMN]
    # A report's spread counts from its transaction's time, so that must be as early.
    rows[EVENT_TIME_COLUMN][labels == 1] = reports[EVENT_TIME_COLUMN]
    producer.send(rows, kind=RowKind.TRANSACTIONS)
    producer.send(reports, kind=RowKind.FRAUD_REPORTS)


def _create_canaries() -> tuple[dict[str, NDArray[np.int64]], NDArray[np.uint16]]:
    """Return feature columns in which no two rows share a parameter, and those parameters."""
    codes = np.arange(32 * CANARY_COUNT)
    candidates = dict.fromkeys(FEATURE_SPEC.column_names, codes)
    indexes = RowEncoder(FEATURE_SPEC).encode_columns(candidates, kind=None).indexes
    fields = [np.unique(field, return_index=True) for field in indexes.T[1:]]
    columns = {name: codes[rows] for name, (_, rows) in zip(candidates, fields, strict=True)}
    return columns, np.stack([parameters for parameters, _ in fields], axis=1)


def _decode_predictors(
    frames: list[Frame], indexes: IndexArray, due_times_s: Float64Array
) -> Float64Array:
    """Return, for each of `indexes`, the predictors of its first window after the due time."""
    parameter_count = FEATURE_SPEC.parameter_count
    predictors = np.zeros((parameter_count, PREDICTOR_COUNT))
    pending_times_s = np.full(parameter_count, np.inf)
    pending_times_s[indexes] = due_times_s[:, None] + ADMISSION_DELAY_S
    payloads = ((frame, decode_release(frame.release).payload) for frame in frames if frame.release)
    for frame, data in payloads:
        if not data or not (message := payload.decode_payload(data)).indexes:
            continue
        columns = payload.decode_indexes(message.indexes, parameter_count)
        values = payload.decode_values(message.codes)[:, FIXED_COLUMN_COUNT:-1]
        # A window that is relayed before it closes has only zeros.
        has_canary = (pending_times_s[columns] < frame.wall_s) & values.any(axis=0)
        if has_canary.any():
            pending_times_s[columns[has_canary]] = np.inf
            predictors[columns[has_canary]] = _compute_predictors(values[:, has_canary])
    if not predictors.any():
        raise ObservationError(f"none of {len(frames)} frames has sums of the canaries' parameters")
    return predictors[indexes]


def _compute_predictors(sums: Float32Array) -> Float64Array:
    """Standardize one payload's `sums`, because the learner's limits scale each payload."""
    scores, curvatures, variances = sums.astype(np.float64)
    # The deviation is proportional to the weight, which follows the noised count.
    deviations = np.sqrt(variances)
    # The codes round a small variance to 0, so the divisor needs an offset.
    unweighted_scores = scores / (deviations + deviations.mean() / 2 + 1e-9)
    rows = np.column_stack([scores, unweighted_scores, curvatures, deviations])
    rows = (rows - rows.mean(axis=0)) / (rows.std(axis=0) + 1e-9)
    # A weight that noise has raised gives outliers, which would dominate the regression.
    return np.asarray(rows.clip(-MAX_PREDICTOR_DEVIATIONS, MAX_PREDICTOR_DEVIATIONS))


def _decode_group_scores(
    frames: list[Frame], indexes: IndexArray, due_times_s: Float64Array
) -> Float64Array:
    """Return, for each of `indexes`, its group's first score after the canary's due time."""
    field_sizes = FEATURE_SPEC.field_sizes
    alarms, canary_groups = GroupAlarms(field_sizes), assign_groups(field_sizes)[indexes]
    is_grouped = np.zeros(FEATURE_SPEC.parameter_count, bool)
    scores = np.full(indexes.shape, np.nan)
    for frame in frames:
        data = frame.release and decode_release(frame.release).payload
        if not data or (message := payload.decode_payload(data)).indexes is None:
            continue
        cycle = frame.schedule_round // CYCLE_ROUND_COUNT
        time_scale_cycles = ScheduleSettings().compute_time_scale_cycles(cycle)
        groups, levels = alarms.start_batch(cycle, time_scale_cycles)
        sums = payload.decode_values(message.codes)[
            :, PROBE_COLUMN_COUNT:FIXED_COLUMN_COUNT
        ].ravel()
        alarms.end_batch(sums, is_grouped)
        is_open = np.isnan(scores) & (due_times_s[:, None] < frame.wall_s - ADMISSION_DELAY_S)
        for group, score in zip(groups, sums - levels, strict=False):
            scores[is_open & (canary_groups == group)] = score
    return np.where(np.isnan(scores), 0.0, scores)


def _guess_membership(predictors: Float64Array, is_member: BoolArray) -> BoolArray:
    """Return whether each guess is right, for the canaries that the regression has not seen."""
    training_count = int(TRAINING_SHARE * len(is_member))
    groups = predictors.reshape(-1, CENTERING_GROUP_SIZE, predictors.shape[1])
    predictors = (groups - groups.mean(1, keepdims=True)).reshape(predictors.shape)
    targets = is_member[:training_count] - 0.5
    weights = np.linalg.lstsq(predictors[:training_count], targets)[0]
    guesses = predictors[training_count:] @ weights > 0
    is_correct: BoolArray = guesses == is_member[training_count:]
    return is_correct
