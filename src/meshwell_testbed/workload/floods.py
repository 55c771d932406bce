"""Card testing: floods of rows at one quiet or new merchant, of which a large share is fraud.

A flood replaces rows, so the members' rates stay as they are. Its rows have one amount and entry
mode. Its size is relative to the alliance's traffic.
"""

from dataclasses import dataclass
from functools import lru_cache
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import Float64Array, IntArray

START_S, DURATIONS_S = 30.0, (60.0, 300.0)
# Frauds per row of the alliance: 3 to 100 per second with 600 standard members.
FRAUD_SHARES = (3 / 900_000, 100 / 900_000)
FRAUD_PROBABILITIES = (0.1, 0.8)
FIRST_QUIET_RANK = 3_100  # From it on, a merchant has under 0.003% of the rows.
LOCAL_MEMBER_COUNTS = (2, 8)
MAX_MEMBER_ROW_SHARE = 0.02  # of one flood
TEMPLATE_COLUMNS = ("amount", "entry_mode", "mcc", "merchant_country", "merchant_region")


@dataclass(frozen=True)
class FloodParameters:
    interval_s: float = 20.0  # between starts, on average
    size_factor: float = 1.0
    new_merchant_share: float = 0.0  # of the floods, whose merchant has no other rows
    local_share: float = 0.0  # of the floods, which reach only a few members


class Flood(NamedTuple):
    start_s: float
    end_s: float
    probability: float  # of fraud
    row_shares: Float64Array  # of each member's rows
    values: dict[str, float]  # by column


class FloodSchedule:
    def __init__(
        self,
        parameters: FloodParameters,
        seed: int,
        rates: Float64Array,
        merchant_count: int,
        template_rows: dict[str, NDArray[Any]],
    ) -> None:
        self._parameters, self._seed, self._rates = parameters, seed, rates
        self._merchant_count = merchant_count
        self._templates = {name: template_rows[name] for name in TEMPLATE_COLUMNS}

    def list_floods(self, time_s: float) -> list[Flood]:
        """Return those that are active at `time_s`."""
        first, last = (
            int((time_s - START_S - age_s) // self._parameters.interval_s)
            for age_s in (DURATIONS_S[1], 0)
        )
        floods = (_draw_flood(self, index) for index in range(max(0, first), last + 1))
        return [flood for flood in floods if flood.start_s <= time_s < flood.end_s]

    def replace_rows(
        self,
        columns: dict[str, NDArray[Any]],
        members: IntArray,
        row_counts: IntArray,
        time_s: float,
    ) -> None:
        """Each flood takes an interval of `label_uniform`, which is then uniform again."""
        if not (floods := self.list_floods(time_s)):
            return
        uniforms = columns["label_uniform"]
        ends = 1 - np.cumsum([0 * members, *(flood.row_shares[members] for flood in floods)], 0)
        remainders = ends[-1].repeat(row_counts)
        rows = np.flatnonzero(uniforms >= remainders)
        row_uniforms = uniforms[rows]
        uniforms /= remainders
        row_ends = ends[:, row_counts.cumsum().searchsorted(rows, "right")]
        for flood, high, low in zip(floods, row_ends, row_ends[1:], strict=False):
            is_flood = (low <= row_uniforms) & (row_uniforms < high)
            if is_flood.any():
                flood_rows = rows[is_flood]
                uniforms[flood_rows] = (row_uniforms - low)[is_flood] / (high - low)[is_flood]
                columns["true_probability"][flood_rows] = flood.probability
                for name, value in flood.values.items():
                    columns[name][flood_rows] = value

    def draw_flood(self, index: int) -> Flood:
        parameters, rng = self._parameters, np.random.default_rng([self._seed, 30, index])
        start_s = START_S + (index + rng.random()) * parameters.interval_s
        end_s, probability = start_s + rng.uniform(*DURATIONS_S), rng.uniform(*FRAUD_PROBABILITIES)
        fraud_share = parameters.size_factor * np.exp(rng.uniform(*np.log(FRAUD_SHARES)))
        template_index = rng.integers(len(self._templates["amount"]))
        values = {name: column[template_index] for name, column in self._templates.items()}
        values["merchant_id"] = rng.integers(FIRST_QUIET_RANK, self._merchant_count)
        if rng.random() < parameters.new_merchant_share:
            values["merchant_id"] = self._merchant_count + index
        weights = self._rates / self._rates.sum()
        is_reached = np.ones(len(weights), bool)
        if rng.random() < parameters.local_share:
            members = rng.choice(len(weights), rng.integers(*LOCAL_MEMBER_COUNTS), p=weights)
            is_reached = np.isin(np.arange(len(weights)), members)
        row_share = min(fraud_share / probability / weights[is_reached].sum(), MAX_MEMBER_ROW_SHARE)
        return Flood(start_s, end_s, probability, row_share * is_reached, values)


_draw_flood = lru_cache(maxsize=256)(FloodSchedule.draw_flood)
