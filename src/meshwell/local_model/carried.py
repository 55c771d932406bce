"""Lets the scores continue from those of another fit to the same rows, as after an upgrade."""

from collections.abc import Sequence

import msgspec
import numpy as np

from meshwell.arrays import Float32Array
from meshwell.local_model.replay import RECENT_SHARE
from meshwell.local_model.sample import MAX_FLAT_ROW_COUNT


class CarriedWeights(msgspec.Struct, frozen=True):
    """Both arrays are float32, and are from the time when there were `row_count` rows."""

    earlier_weights: bytes
    fitted_weights: bytes
    row_count: int

    def compute_share(self, row_count: int) -> float:
        """The difference ends when the new rows fill the fit's recent period."""
        period_row_count = min(RECENT_SHARE * self.row_count + 1, MAX_FLAT_ROW_COUNT)
        return max(0.0, 1 - abs(row_count - self.row_count) / period_row_count)

    def compute_differences(
        self, fitted: Float32Array, row_shares: Float32Array, field_sizes: Sequence[int]
    ) -> Float32Array:
        """Return each parameter's difference, less the distance that its `fitted` weight has moved.

        So no difference outlasts its evidence, as when a merchant's reports are retracted.
        """
        earlier, first = (
            np.frombuffer(x, "<f4") for x in (self.earlier_weights, self.fitted_weights)
        )
        terms = np.array([earlier - first, fitted - first])
        # A field's mean belongs to the level, or opposite means of two fields would not fade alike.
        means = np.add.reduceat(terms * row_shares, np.cumsum(field_sizes) - field_sizes, axis=1)
        terms -= means.repeat(field_sizes, 1)
        terms[:, 0] = means.sum(1)
        differences, changes = terms
        return np.asarray(differences - differences.clip(-abs(changes), abs(changes)))
