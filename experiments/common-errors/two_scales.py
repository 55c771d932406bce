# ruff: noqa
# A variant for surrogate.py, which runs it from CACHE_DIRECTORY.
# Two scales, for the small and the large fields. They are not in the shared state.
import numpy as np
from meshwell.learning import rule as R, staleness as SL


def mk6():
    ctx = {"s": np.zeros(2)}
    old = SL.StalenessEstimator._compute_slope
    osn = R.InformationFilter.compute_snapshot

    def slope(self, earlier, cycle):
        m = self._fields.expand_values(self._fields.sizes > 64)
        w = self._state.weights.copy()
        for i, k in enumerate((~m, m)):
            self._state.weights[:] = w * k
            s = SL._convert_slope(old(self, earlier * k, cycle))
            ctx["s"][i] = s + 2 / 3 * max(0, ctx["s"][i] - s)
        self._state.weights[:] = w
        ctx["m"] = m
        return old(self, earlier, cycle)

    def snap(self, ws=None):
        if "m" not in ctx:
            return osn(self, ws)
        st = self.state
        sc = np.where(ctx["m"], ctx["s"][1], ctx["s"][0]).astype("f4")
        e = self.planner.estimate_mean_logit
        g = max(0.001, ctx["s"].min())
        out = osn(self, g)
        out[0] += e(g) - e(sc)
        out[1:] = (sc * st.weights)[1:-1]
        return out

    SL.StalenessEstimator._compute_slope = slope
    R.InformationFilter.compute_snapshot = snap


mk6()
