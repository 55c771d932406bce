"""Bucket edges and field sizes that fit a sample of one column."""

import math
from collections import Counter
from itertools import count

import numpy as np

from meshwell.arrays import Float64Array
from meshwell.features import Field
from meshwell.features.categories import CategoryRule
from meshwell.features.spec import HASH_STRIDE
from meshwell.features.spelling import CanonicalValue

# Fraud is rare and often extreme, so the buckets get narrower towards the upper tail.
QUANTILE_LEVELS = (0.002, 0.01, *(index / 12 for index in range(1, 12)), 0.97, 0.99, 0.997, 0.999)
MIN_BUCKET_ROW_COUNT = 10  # No edge describes fewer rows.
MIN_SPLIT_GAIN = 20.0  # In nats. The best split of random labels gains about 5.
MAX_SPLIT_DEPTH = 2
PARAMETERS_PER_CATEGORY = 4
MAX_COLLISION_FREE_COUNT = 60
MIN_MODULUS = 11


def _round_edge(low: float, high: float) -> float:
    """Return the number in (low, high] with the fewest significant digits."""
    if low < 0 <= high:
        return 0.0
    candidates = (float(f"{low / 2 + high / 2:.{digit_count}g}") for digit_count in range(1, 17))
    return next((edge for edge in candidates if low < edge <= high), float(high))


def _compute_log_loss(fraud_counts: Float64Array, row_counts: Float64Array) -> Float64Array:
    counts = np.stack([fraud_counts, row_counts - fraud_counts])
    losses: Float64Array = -(counts * np.log(np.maximum(counts, 1) / row_counts)).sum(axis=0)
    return losses


def _find_thresholds(numbers: Float64Array, labels: Float64Array, depth: int) -> set[float]:
    """Return the edges at which the fraud rate along the sorted `numbers` changes most."""
    splits = np.flatnonzero(np.diff(numbers)) + 1
    splits = splits[np.minimum(splits, len(numbers) - splits) >= MIN_BUCKET_ROW_COUNT]
    if depth == 0 or len(splits) == 0:
        return set()
    fraud_counts, row_counts = np.cumsum(labels), np.arange(1.0, len(numbers) + 1)
    low_frauds, low_rows = fraud_counts[splits - 1], row_counts[splits - 1]
    gains = (
        _compute_log_loss(fraud_counts[-1:], row_counts[-1:])
        - _compute_log_loss(low_frauds, low_rows)
        - _compute_log_loss(fraud_counts[-1] - low_frauds, row_counts[-1] - low_rows)
    )
    if gains.max() < MIN_SPLIT_GAIN:
        return set()
    split = splits[gains.argmax()]
    return {
        _round_edge(numbers[split - 1], numbers[split]),
        *_find_thresholds(numbers[:split], labels[:split], depth - 1),
        *_find_thresholds(numbers[split:], labels[split:], depth - 1),
    }


def find_edges(numbers: Float64Array, labels: Float64Array) -> tuple[float, ...]:
    """Return rounded quantiles of two or more distinct `numbers`, and their fraud thresholds."""
    order = np.argsort(numbers)
    numbers, row_count = numbers[order], len(numbers)
    edges = _find_thresholds(numbers, labels[order], MAX_SPLIT_DEPTH)
    threshold_indexes = np.searchsorted(numbers, list(edges))
    for level in QUANTILE_LEVELS:
        index = int(level * row_count)
        tail_count = min(index, row_count - 1 - index)
        tolerance = min(tail_count // 5, row_count // 100)
        is_redundant = (abs(threshold_indexes - index) <= 2 * tolerance).any()
        if tail_count >= min(MIN_BUCKET_ROW_COUNT, row_count // 4) and not is_redundant:
            edges.add(_round_edge(numbers[index - tolerance], numbers[index + tolerance]))
    # Separates the smallest value from the others even if nearly every row has it.
    second_smallest = numbers[numbers > numbers[0]][0]
    edges = {edge for edge in edges if edge > numbers[0]}
    return tuple(sorted(edges or {_round_edge(numbers[0], second_smallest)}))


def estimate_category_count(counts: Counter[CanonicalValue]) -> int:
    """Add the categories that the sample lacks, by the bias-corrected Chao1 estimator."""
    frequencies = Counter(counts.values())
    return len(counts) + frequencies[1] * (frequencies[1] - 1) // (2 * frequencies[2] + 2)


def create_categorical_field(name: str, min_modulus: int) -> Field:
    """The modulus is prime, so that codes with a common factor do not collide."""
    modulus = next(
        number
        for number in count(max(min_modulus, MIN_MODULUS))
        if all(number % factor for factor in range(2, math.isqrt(number) + 1))
        and (number + 1) % HASH_STRIDE
    )
    return Field((name,), modulus + 1, has_missing_parameter=True)


def fit_categorical_field(name: str, counts: Counter[CanonicalValue], max_size: int) -> Field:
    """Size a field so that few of its categories share a parameter, with room for new ones."""
    codes = set(map(CategoryRule(name, is_required=True).compute_code, counts))
    # Consecutive integers do not collide, so they need fewer parameters than hashes do.
    span = (max(codes) - min(codes) + 1) * 3 // 2
    size = min(span, PARAMETERS_PER_CATEGORY * estimate_category_count(counts), max_size)
    field = create_categorical_field(name, size)
    while len(codes) <= MAX_COLLISION_FREE_COUNT:
        if len({code % (field.parameter_count - 1) for code in codes}) == len(codes):
            break
        field = create_categorical_field(name, field.parameter_count)
    return field
