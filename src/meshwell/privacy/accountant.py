"""The spend of the worst-placed row in one process, as `mu^2` of a Gaussian mechanism."""

import math

import numpy as np

from meshwell.arrays import Float64Array


class SpendError(RuntimeError):
    """A draw was requested beyond the durable reservation. This is a bug in the caller."""


class Accountant:
    """Tracks `mu^2 = sum_f b_f (1 - P_f^2) / z^2`, where `P_f` is the product of the drains."""

    def __init__(self, budget_shares: Float64Array, noise_multiplier: float) -> None:
        if not (np.all(budget_shares > 0) and budget_shares.sum() <= 1 + 1e-12):
            raise ValueError(f"budget_shares={budget_shares} must be positive and sum to 1")
        # Lists, because NumPy's cost per call exceeds that of a loop over the fields.
        self._field_limits: list[float] = (budget_shares / noise_multiplier**2).tolist()
        self._squared_retentions = [1.0] * len(budget_shares)
        self._last_projection = ((b"", 0), 0.0)  # Each round between two draws asks for the same.
        self.mu_squared_limit = 1 / noise_multiplier**2

    def project_spend(self, couplings: Float64Array, draw_count: int) -> float:
        """Return `mu^2` after `draw_count` more draws at `couplings`."""
        key = (couplings.tobytes(), draw_count)
        if key != self._last_projection[0]:
            spend = 0.0
            for limit, retention, coupling in zip(
                self._field_limits, self._squared_retentions, couplings.tolist(), strict=True
            ):
                spend += limit * (1 - retention * (1 - coupling) ** (2 * draw_count))
            self._last_projection = (key, spend)
        return self._last_projection[1]

    def charge_draw(self, couplings: Float64Array, reserved_mu_squared: float) -> Float64Array:
        """Record one draw and return the noise deviation of each field that it pays for."""
        spend = self.project_spend(couplings, 1)
        if not spend <= reserved_mu_squared:
            raise SpendError(f"mu^2={spend} exceeds reserved_mu_squared={reserved_mu_squared}")
        self._last_projection, deviations = ((b"", 0), 0.0), []
        for field, coupling in enumerate(couplings.tolist()):
            drained_fraction = coupling * (2 - coupling)
            self._squared_retentions[field] *= 1 - drained_fraction
            deviations.append(1 / math.sqrt(self._field_limits[field] * drained_fraction))
        return np.array(deviations)
