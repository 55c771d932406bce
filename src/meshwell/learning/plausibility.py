"""Whether a neighbor's state is plausible under the learner's own, which no neighbor can forge.

Both depend on noised values only. journal/false-states.md has the limits' reasons.
"""

import enum
import math

import numpy as np

from meshwell.learning.rule import InformationFilter
from meshwell.learning.state import StatePart

MAX_MEAN_LOGIT = 3.0  # No fraud model predicts more, except with such a base rate.
DEVIATION_COUNT = 4.0
MEAN_LOGIT_MARGIN = 0.5  # The intercept's variance leaves out the errors of the other weights.
# A state may undo this share of what the learner has learned, or this many of its deviations.
MAX_UNLEARNED_SHARE, MAX_UNLEARNED_DEVIATIONS = 0.5, 2.0


class Plausibility(enum.IntEnum):
    IMPOSSIBLE = 0
    WRONG_RATE = 1  # Its mean fraud rate is too far from the learner's.
    WRONG_WEIGHTS = 2  # The learner's own variances do not explain the differences.
    PLAUSIBLE = 3


def assess_part(rule: InformationFilter, part: StatePart) -> Plausibility:
    """Compare the unscaled snapshot that `part` would give with that of `rule`."""
    state, fields, own_snapshot = rule.state, rule.fields, rule.compute_snapshot(1.0)
    own_logit = own_snapshot.item(0) + rule.planner.estimate_mean_logit()
    with state.preview_part(part):
        snapshot = rule.compute_snapshot(1.0)
        logit = snapshot.item(0) + rule.planner.estimate_mean_logit()
        # With late labels, the published intercept is derived, and can hide the trained one.
        trained_shift = state.weights.item(state.intercept_index) - snapshot.item(0)
    if not logit + max(0.0, trained_shift) <= max(MAX_MEAN_LOGIT, own_logit + MEAN_LOGIT_MARGIN):
        return Plausibility.IMPOSSIBLE
    variances = np.exp(state.log_variances) + fields.expand_values(fields.drift_variances)
    max_shift = DEVIATION_COUNT * math.sqrt(variances[state.intercept_index]) + MEAN_LOGIT_MARGIN
    if abs(logit - own_logit) > max_shift:
        return Plausibility.WRONG_RATE
    # If the own model is right and the fields are independent, the other's excess log loss per
    # fraud has two terms: from a shift of the mean rate, and from the spread within each field.
    changes, shares = np.append(snapshot - own_snapshot, 0), np.exp(state.log_exposures)
    shares /= fields.expand_values(fields.sum_values(shares))
    shifts = np.log(fields.sum_values(shares * np.exp(changes.clip(-30, 30))))
    loss = (shifts - fields.sum_values(shares * changes))[1:-1].sum()
    expected_loss = fields.sum_values(shares * variances)[1:-1].sum() / 2
    if abs(shifts.sum()) > max_shift or loss > DEVIATION_COUNT * expected_loss:
        return Plausibility.WRONG_WEIGHTS
    # A better informed state keeps what this one has learned, so the slope between them is about 1.
    weights = np.append(own_snapshot, 0)
    weights -= fields.expand_values(fields.sum_values(shares * weights))
    direction = shares * weights
    deviation = math.sqrt(np.square(direction) @ variances)
    limit = max(MAX_UNLEARNED_SHARE * direction @ weights, MAX_UNLEARNED_DEVIATIONS * deviation)
    if direction @ changes < -limit:
        return Plausibility.WRONG_WEIGHTS
    return Plausibility.PLAUSIBLE
