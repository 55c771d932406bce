# Runs at commit 626a5fe (release 0.2.0).
"""The AUC that the traffic audit's best statistic reaches by chance, with no lateness at all."""

import numpy as np

from meshwell.privacy import SystemRandomSource
from meshwell.protocol import SendJitter
from meshwell.testbed.audit.traffic import WINDOW_FRAME_COUNTS
from meshwell.testbed.audit.windows import compare_windows

CYCLE_COUNT, PHASE_FRAME_COUNT, TRIAL_COUNT = 31, 50, 400


def run_trial():
    jitter = SendJitter(0.2, SystemRandomSource().fill_bytes)
    is_saturated = np.tile(np.repeat([False, True, True, False], PHASE_FRAME_COUNT), CYCLE_COUNT)
    delays_s = np.array([jitter.draw_offset_s() for _ in range(len(is_saturated) + 1)])
    conditions = [
        {"delay": delays_s[1:][mask], "interval": np.diff(delays_s)[mask]}
        for mask in (~is_saturated, is_saturated)
    ]
    return [
        max(window.aucs.values()) for window in compare_windows(*conditions, WINDOW_FRAME_COUNTS)
    ]


if __name__ == "__main__":
    levels = np.percentile([run_trial() for _ in range(TRIAL_COUNT)], 95, axis=0)
    print(
        "95th percentile by frames per window:",
        dict(zip(WINDOW_FRAME_COUNTS, levels.round(3).tolist(), strict=True)),
    )
