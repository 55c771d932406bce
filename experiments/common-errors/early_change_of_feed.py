# ruff: noqa
# A variant for surrogate.py, which runs it from CACHE_DIRECTORY.
import math
from meshwell.learning import state as ST

SWV = globals().get("SWV", 0.03)


def f(self):
    gap = self.log_exposures.item(-1) - self.log_exposures.item(0)
    return (
        self.calibration.item(1) > 0 or self.log_variances.item(-1) < math.log(SWV)
    ) and gap > ST.CLEAR_LOG_EXPOSURE_GAP


ST.SharedState._are_labels_still_late = property(f)
