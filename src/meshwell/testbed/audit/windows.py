"""Compares two conditions by statistics of windows of consecutive frames."""

import math

import msgspec
import numpy as np

from meshwell.arrays import Float64Array

MIN_WINDOW_COUNT = 10
WINDOW_STATISTICS = (np.mean, np.min, np.max, np.std, np.ptp)

Features = dict[str, Float64Array]


class WindowResult(msgspec.Struct, frozen=True):
    """By feature, the AUC of the best statistic of `frame_count` consecutive frames."""

    frame_count: int
    window_count: int  # of the condition that has fewer
    aucs: dict[str, float]


def compute_auc(first: Float64Array, second: Float64Array) -> float:
    """Return the area under the ROC curve of a threshold, in the better direction."""
    first = np.sort(first)
    ranks = np.searchsorted(first, second, "left") + np.searchsorted(first, second, "right")
    auc = float(ranks.mean()) / (2 * len(first))
    return max(auc, 1 - auc)


def compute_auc_margin(sample_count: int, error_probability: float) -> float:
    """Return the error that an AUC exceeds in one direction with at most `error_probability`.

    This is Hoeffding's bound for a two-sample U-statistic, for independent samples, of which the
    smaller condition has `sample_count`.
    """
    return math.sqrt(math.log(1 / error_probability) / (2 * sample_count))


def compare_windows(
    first: Features, second: Features, frame_counts: tuple[int, ...]
) -> list[WindowResult]:
    """Return a result for each of `frame_counts` that yields at least MIN_WINDOW_COUNT windows."""
    results = []
    min_frame_count = min(map(len, (*first.values(), *second.values())))
    for frame_count in frame_counts:
        window_count = min_frame_count // frame_count
        if window_count >= MIN_WINDOW_COUNT:
            aucs = {
                name: _compute_window_auc(first[name], second[name], frame_count) for name in first
            }
            results.append(WindowResult(frame_count, window_count, aucs))
    return results


def compute_auc_lower_bound(windows: list[WindowResult], error_probability: float) -> float:
    """Bound the best AUC of any window length, feature, statistic and direction from below."""
    # All statistics of a single frame are equal or constant.
    test_count = 2 * sum(
        len(window.aucs) * (len(WINDOW_STATISTICS) if window.frame_count > 1 else 1)
        for window in windows
    )
    probability = error_probability / test_count
    bounds = (
        max(window.aucs.values()) - compute_auc_margin(window.window_count, probability)
        for window in windows
    )
    return max(0.5, *bounds)


def _compute_window_auc(first: Float64Array, second: Float64Array, frame_count: int) -> float:
    first, second = (
        values[: len(values) - len(values) % frame_count].reshape(-1, frame_count)
        for values in (first, second)
    )
    return max(
        compute_auc(statistic(first, axis=1), statistic(second, axis=1))
        for statistic in WINDOW_STATISTICS
    )
