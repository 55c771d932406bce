"""Exact conversion between `mu` of a Gaussian mechanism and (epsilon, delta)."""

import math
from collections.abc import Callable
from functools import lru_cache

DEFAULT_DELTA = 1e-9
# Relative margins that keep floating-point error on the safe side of the cap.
MU_LIMIT_MARGIN = 1e-9
CALIBRATION_MARGIN = 1e-6
# The conversion's rounding error could report a lower epsilon for a higher mu. So mu is first
# rounded up to steps that are far above that error, and below MU_LIMIT_MARGIN.
MU_PRECISION_BITS = 34
# The Box-Muller transform of a 128-bit uniform gives no pair of normals longer than this.
SAMPLER_RADIUS = math.sqrt(2 * 128 * math.log(2))
MAX_TAIL_SHARE = 0.01  # of delta


def _compute_delta(epsilon: float, mu: float) -> float:
    """Return Phi(mu/2 - epsilon/mu) - e^epsilon Phi(-mu/2 - epsilon/mu)."""
    upper = math.erfc((epsilon / mu - mu / 2) / math.sqrt(2)) / 2
    lower = math.erfc((epsilon / mu + mu / 2) / math.sqrt(2)) / 2
    # `lower` underflows above an epsilon of about 700. Omitting its term overstates delta.
    return upper - math.exp(epsilon + math.log(lower)) if lower > 0 else upper


def _bracket_threshold(is_above: Callable[[float], bool]) -> tuple[float, float]:
    """Return adjacent positive values below and above the point where `is_above` turns true."""
    low, high = 0.0, 1.0
    while not is_above(high):
        low, high = high, 2 * high
    while low < (middle := (low + high) / 2) < high:
        low, high = (low, middle) if is_above(middle) else (middle, high)
    return low, high


@lru_cache(maxsize=16)
def compute_epsilon(mu: float, delta: float) -> float:
    """Return the smallest epsilon at which the mechanism is (epsilon, delta)-private."""
    mantissa, exponent = math.frexp(mu)
    mu = math.ldexp(math.ceil(mantissa * 2**MU_PRECISION_BITS), exponent - MU_PRECISION_BITS)
    if mu == 0 or _compute_delta(0.0, mu) <= delta:
        return 0.0
    return _bracket_threshold(lambda epsilon: _compute_delta(epsilon, mu) <= delta)[1]


@lru_cache(maxsize=16)
def compute_mu_limit(epsilon: float, delta: float) -> float:
    """Return the largest mu that is (epsilon, delta)-private."""
    if not (0 < epsilon < math.inf and 0 < delta < 1):
        raise ValueError(f"epsilon={epsilon} must be positive and delta={delta} within (0, 1)")
    mu = _bracket_threshold(lambda mu: _compute_delta(epsilon, mu) > delta)[0]
    return mu * (1 - MU_LIMIT_MARGIN)


def is_delta_deliverable(epsilon: float, delta: float) -> bool:
    """Return whether the sampler's missing tails add at most MAX_TAIL_SHARE to `delta`.

    A row is revealed if it shifts a pair of normals beyond SAMPLER_RADIUS, where noise cannot be.
    """
    margin = max(0.0, SAMPLER_RADIUS - compute_mu_limit(epsilon, delta))
    return math.exp(-(margin**2) / 2) <= MAX_TAIL_SHARE * delta


def calibrate_noise_multiplier(epsilon: float, delta: float) -> float:
    """Return the noise multiplier whose spend converges to just under `epsilon`."""
    return (1 + CALIBRATION_MARGIN) / compute_mu_limit(epsilon, delta)
