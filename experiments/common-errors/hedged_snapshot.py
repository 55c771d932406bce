# ruff: noqa
# A variant for surrogate.py, which runs it from CACHE_DIRECTORY.
# publish the level shrunk toward the declared rate
import numpy as np
from meshwell.learning import rule as R

LV = globals().get("LV", 0.5)
HC = globals().get("HC", 0)


def mk5():
    old = R.InformationFilter.compute_snapshot

    def snap(self, ws=None):
        s = old(self, ws)
        d = s[0] + self.planner.estimate_mean_logit() - self._calibration._declared_logit
        s[0] -= d / (1 + (d / LV) ** 4) if LV else 0
        s[1:] -= HC * (s[1:] - 1).clip(0)
        return s

    R.InformationFilter.compute_snapshot = snap


mk5()
