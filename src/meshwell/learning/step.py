"""The step from noised residuals to the next releases, and the next draw's couplings."""

from collections.abc import Sequence

import numpy as np

from meshwell.arrays import Float32Array, allocate_array
from meshwell.learning import _loops
from meshwell.learning.schedule import (
    DRAW_INTERVAL_ROUNDS,
    MIN_TIME_SCALE_ROUNDS,
    FieldSchedule,
    MemberScale,
)

# The noised count says how much signal this member has on a parameter. It is measured in units of
# the alliance's noise, per time scale, and ignored below COUNT_THRESHOLD standard errors.
COUNT_THRESHOLD = 2.5
STEP_SIGNAL = 1.1  # below it the step is proportional to the signal
COUPLING_SIGNAL = 5.2  # above it the coupling grows with the signal
SIGNAL_STEP_EXPONENT = -0.17
SIGNAL_COUPLING_EXPONENT = 0.72
SAMPLING_NOISE = 1.6  # the weight of the labels' own variance beside that of the added noise
LEAD_GAIN = 0.27
LEAD_SMOOTHING_PER_COUPLING = 1.9
# A parameter that is away from its own slow average is changing, so its step and its coupling grow
# by up to these multiples. Each is half way there at the given squared distance.
STEP_BOOST = 1.3
STEP_BOOST_VARIANCE = 0.003
COUPLING_BOOST = 3.7
COUPLING_BOOST_VARIANCE = 0.008
DECAY_PER_NOISE_VARIANCE = 2.5  # weight decay balances the added noise against the prior
# In logits. No step carries a parameter beyond it. Once a backlog of rows has pushed probabilities
# to 0 or 1, the curvature vanishes and no longer limits the step. See journal/ingest-bursts.md.
MAX_STATE = 16.0
INITIAL_COUPLING = 0.02
STATE_ARRAY_COUNT = 6


class StepRule:
    """Sees noised arrays only. `step.h` has the formulas, and docs/algorithm.md the reasons."""

    def __init__(
        self, field_sizes: Sequence[int], noise_multiplier: float, curvature_gain: float
    ) -> None:
        parameter_count = sum(field_sizes)
        self.couplings = allocate_array((parameter_count,), np.float32)
        self.couplings.fill(INITIAL_COUPLING)
        # What each of the next DRAW_INTERVAL_ROUNDS releases adds to the consensus state.
        self.increment = allocate_array((parameter_count,), np.float32)
        self._noise_multiplier, self._curvature_gain = noise_multiplier, curvature_gain
        self._field_offsets = np.cumsum([0, *field_sizes], dtype=np.int64)
        self._state = allocate_array((STATE_ARRAY_COUNT, parameter_count), np.float32)
        self._draw_count = 0
        self._table_key: tuple[FieldSchedule, MemberScale] | None = None
        self._table = np.zeros(0, np.float32)

    @property
    def row_counts(self) -> Float32Array:
        """A live view of the noised estimate of this member's rows per parameter and draw."""
        counts: Float32Array = self._state[2]
        return counts

    def apply_draw(
        self,
        noised_residuals: Float32Array,
        consensus: Float32Array,
        snapshot: Float32Array,
        values: FieldSchedule,
        scale: MemberScale,
    ) -> None:
        """Update `increment` and `couplings` from residuals that were drawn at `couplings`."""
        if self._draw_count == 0:
            self._state[-1] = snapshot  # the trend
        self._draw_count += 1
        if self._table_key != (values, scale):
            self._table_key, self._table = (values, scale), self._build_table(values, scale)
        _loops.apply_draw(
            self.increment,
            self.couplings,
            self._state,
            noised_residuals,
            consensus,
            snapshot,
            self._field_offsets,
            self._table,
            max(values.curvature_smoothing, 1 / self._draw_count),
        )

    def add_increment(self, release: Float32Array, consensus: Float32Array) -> None:
        _loops.add_arrays(release, consensus, self.increment)

    def _build_table(self, values: FieldSchedule, scale: MemberScale) -> Float32Array:
        """Return one StepValues struct of `step.h` per field. Residuals are in units of rows."""
        amplitudes = np.sqrt(values.budget_shares)
        noise_variances = self._noise_multiplier**2 / values.budget_shares
        draw_count = values.time_scale_rounds / DRAW_INTERVAL_ROUNDS
        # A member's steps move its own state before they spread, and a neighbor may refuse them.
        # No member may therefore exceed the gain that is stable at the shortest time scale.
        stability_margin = values.time_scale_rounds / MIN_TIME_SCALE_ROUNDS
        max_loop_gain_scale = min(max(scale.loop_gain, 1), stability_margin)
        columns = {
            "noise_variance": noise_variances,
            "signal_per_count": values.label_variance * amplitudes * scale.signal * draw_count,
            "sampling_noise": SAMPLING_NOISE * values.label_variance / noise_variances,
            "step": values.steps * amplitudes * scale.step,
            "base_coupling": values.base_couplings * (1 + scale.early_boost * values.early_share),
            "max_coupling": values.max_couplings,
            "inverse_max_loop_gain": 1 / (values.max_loop_gains * max_loop_gain_scale),
            "coupling_per_loop_gain": 1 / (values.loop_gains_per_coupling * scale.loop_gain),
            "weight_factor": np.arange(len(amplitudes)) > 0,  # the bias is not centered on zero
            "weight_decay": values.weight_decay,
            "decay_per_variance": DECAY_PER_NOISE_VARIANCE / scale.member_count,
            "curvature_gain": self._curvature_gain,
            "count_smoothing": values.count_smoothing,
            "trend_smoothing": values.trend_smoothing,
            # A heavy member ignores the parameters that an average one would, so that its noise is
            # in proportion to its weight, which is what its neighbors allow for.
            "count_threshold": COUNT_THRESHOLD * max(scale.loop_gain, 1) ** 0.5,
            "step_signal": STEP_SIGNAL,
            "step_exponent": SIGNAL_STEP_EXPONENT,
            "coupling_signal": COUPLING_SIGNAL,
            "coupling_exponent": SIGNAL_COUPLING_EXPONENT,
            "lead_gain": LEAD_GAIN,
            "lead_smoothing_per_coupling": LEAD_SMOOTHING_PER_COUPLING,
            "step_boost": STEP_BOOST * values.boost_scales,
            "step_boost_variance": STEP_BOOST_VARIANCE,
            "coupling_boost": COUPLING_BOOST * values.boost_scales,
            "coupling_boost_variance": COUPLING_BOOST_VARIANCE,
            "increment_share": 1 / DRAW_INTERVAL_ROUNDS,
            "max_state": MAX_STATE,
        }
        table = np.empty((len(amplitudes), len(columns)), np.float32)
        for index, column in enumerate(columns.values()):
            table[:, index] = column
        return table
