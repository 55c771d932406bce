"""A PATCH for surrogate.py, whose options multiply constants by class of field.

An option is a class (M for merchants, X for mcc and its crosses, S for the rest) and a constant:
A (allocation), C (coupling), S (young coupling), V (variance) or D (drift).
MINC is the lowest coupling.
"""

import numpy as np

from meshwell.learning import fields, planning, update

options = globals()["options"]
CLASSES = {"M": slice(-2, -1), "X": slice(-5, -2), "S": slice(1, -5)}
NAMES = {"A": "allocations", "C": "couplings", "S": "single_couplings", "V": "initial_variances"}
initialize_fields, create_prior = fields.Fields.__init__, update.StateUpdater._create_prior


def create_factors(suffix):
    factors = np.ones(18, np.float32)
    for prefix, positions in CLASSES.items():
        factors[positions] = options.get(prefix + suffix, 1)
    return factors


def initialize_scaled_fields(self, field_sizes):
    initialize_fields(self, field_sizes)
    for suffix, name in NAMES.items():
        getattr(self, name)[:] *= create_factors(suffix)


def create_scaled_prior(self, windows, time_scale_cycles):
    prior = create_prior(self, windows, time_scale_cycles)
    variances = np.minimum(np.exp(self._state.log_variances[windows.indexes]), 2)
    drifts = create_factors("D")[windows.field_indexes] * (prior.variances - variances)
    return prior._replace(variances=variances + drifts)


fields.Fields.__init__, update.StateUpdater._create_prior = (
    initialize_scaled_fields,
    create_scaled_prior,
)
planning.COUPLING_SCHEDULE = planning.COUPLING_SCHEDULE._replace(
    min_coupling=options.get("MINC", 3)
)
