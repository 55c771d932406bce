"""Measures epsilon: a neighbor guesses which canary transactions a learner has ingested.

Each canary is a row with parameters of its own in two fields, and is submitted with probability
1/2. The attack does not model the update rule. It regresses membership on the released
trajectories of those parameters for a share of the canaries, and guesses the others. A fraud row
shows in where its parameters move, and a legitimate row in how much they move.

Against a Gaussian mechanism with parameter `mu`, no guess is right with a probability above
`Phi(mu / 2)`. The share of right guesses therefore gives a lower bound on `mu`.
"""

import math
from concurrent.futures import ThreadPoolExecutor
from statistics import NormalDist
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import BoolArray, Float32Array
from meshwell.config import DEFAULT_EPSILON_CAP
from meshwell.features import FeatureSpec, Field, RowEncoder
from meshwell.gossip import Frame, decode_frame, decode_release
from meshwell.learning import Quantizer, ScheduleSettings
from meshwell.privacy import compute_epsilon, compute_mu_limit
from meshwell.testbed.audit.observer import DECLARED_RATES, AuditError, ObservedLearner
from meshwell.testbed.cluster import ClusterSettings
from meshwell.testbed.cluster.fork_server import LearnerHook

CANARY_COUNT = 16_384  # per run
FEATURE_SPEC = FeatureSpec("is_fraud", tuple(Field((name,), CANARY_COUNT) for name in "ab"))
ROUND_INTERVAL_S = 0.05
# By the canaries' label, the known rows in each of their parameters, per unit of noise multiplier.
# A learner takes no step on a parameter that seems unused, and a legitimate row matters most near
# that threshold.
BACKGROUND_ROW_COUNTS = {0: 6, 1: 20}
BACKGROUND_RELEASE_COUNT = 40
SEGMENT_COUNT = 20  # A trajectory is reduced to this many means. More would overfit.
TRAINING_SHARE = 0.25
MAX_ATTEMPT_COUNT = 3
FALSE_ALARM_PROBABILITY = 1e-5


class MembershipSettings(msgspec.Struct, frozen=True):
    epsilon: float = DEFAULT_EPSILON_CAP
    label: int = 1
    run_count: int = 1
    release_count: int = 2_000  # observed after the canaries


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
        frames, status = _observe_canaries(settings, learner_hook, columns, is_member)
        # An overloaded machine drops the link, and an isolated learner discards its rows.
        if frames[-1].sequence == len(frames):
            break
    trajectories = _decode_trajectories(frames[-settings.release_count :])[indexes]
    predictors = trajectories if settings.label else np.abs(np.diff(trajectories))
    is_correct = _guess_membership(predictors.sum(axis=1), is_member)
    return _RunResult(is_correct, status["epsilon_spent"], status["delta"])


def _observe_canaries(
    settings: MembershipSettings,
    learner_hook: LearnerHook | None,
    columns: dict[str, NDArray[np.int64]],
    is_member: BoolArray,
) -> tuple[list[Frame], dict[str, Any]]:
    """Return all frames of one learner, and its final status."""
    cluster_settings = ClusterSettings(
        DECLARED_RATES,
        epsilon=settings.epsilon,
        schedule=ScheduleSettings(round_interval_s=ROUND_INTERVAL_S),
        features=FEATURE_SPEC,
    )
    with ObservedLearner(cluster_settings, learner_hook) as learner:
        producer = learner.client.create_producer("audit")
        noise_multiplier = learner.client.get_status()["noise_multiplier"]
        for _ in range(math.ceil(BACKGROUND_ROW_COUNTS[settings.label] * noise_multiplier)):
            producer.send({**columns, "is_fraud": np.zeros(CANARY_COUNT, np.int64)})
        learner.wait_for_releases(BACKGROUND_RELEASE_COUNT)
        canaries = {**columns, "is_fraud": np.full(CANARY_COUNT, settings.label)}
        producer.send({name: values[is_member] for name, values in canaries.items()})
        learner.wait_for_releases(settings.release_count)
        frames = [decode_frame(observation.data) for observation in learner.take_observations()]
        return frames, learner.client.get_status()


def _create_canaries() -> tuple[dict[str, NDArray[np.int64]], NDArray[np.uint16]]:
    """Return feature columns in which no two rows share a parameter, and those parameters."""
    codes = np.arange(32 * CANARY_COUNT)
    candidates = dict.fromkeys(FEATURE_SPEC.column_names, codes)
    indexes = RowEncoder(FEATURE_SPEC).encode_columns(candidates, kind=None).indexes
    fields = [np.unique(field, return_index=True) for field in indexes.T[1:]]
    columns = {name: codes[rows] for name, (_, rows) in zip(candidates, fields, strict=True)}
    return columns, np.stack([parameters for parameters, _ in fields], axis=1)


def _decode_trajectories(frames: list[Frame]) -> Float32Array:
    """Return each parameter's released values, averaged over consecutive segments of time."""
    quantizer = Quantizer(FEATURE_SPEC.field_sizes)
    payloads = [decode_release(frame.release).payload for frame in frames if frame.release]
    if len(payloads) < SEGMENT_COUNT:
        raise AuditError(f"{len(payloads)} releases arrived, expected {SEGMENT_COUNT} or more")
    means = [
        np.mean([quantizer.decode_parameters(payloads[index]) for index in segment], axis=0)
        for segment in np.array_split(range(len(payloads)), SEGMENT_COUNT)
    ]
    return np.stack(means, axis=1)


def _guess_membership(predictors: Float32Array, is_member: BoolArray) -> BoolArray:
    """Return whether each guess is right, for the canaries that the regression has not seen."""
    training_count = int(TRAINING_SHARE * len(is_member))
    predictors = np.column_stack([predictors, np.ones(len(predictors))])
    targets = is_member[:training_count] - 0.5
    weights = np.linalg.lstsq(predictors[:training_count], targets)[0]
    guesses = predictors[training_count:] @ weights > 0
    is_correct: BoolArray = guesses == is_member[training_count:]
    return is_correct
