# ruff: noqa
# A variant for surrogate.py, which runs it from CACHE_DIRECTORY.
import numpy as np
from meshwell.learning import update as U


def mk4():
    old = U.StateUpdater._update_weights

    def up(self, prior, obs, w):
        s = self._state
        i = w.indexes[~w.is_intercept]
        w0 = s.weights[i].copy()
        ex = np.exp(s.log_exposures)
        e = (
            ex[i]
            / np.maximum(1, self._fields.sum_values(ex).clip(0, 1.5))[
                w.field_indexes[~w.is_intercept]
            ]
        )
        r = old(self, prior, obs, w)
        if self.report_memory_cycles > FFM:
            s.weights[-1] -= np.log1p(max(-0.9, float(e @ np.expm1(s.weights[i] - w0))))
        return r

    U.StateUpdater._update_weights = up


FFM = 4
mk4()
