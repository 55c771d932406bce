# Runs at commit 626a5fe (release 0.2.0).
"""The AUC of a minute of send times under each part of the jitter. See journal/send-timing.md.

The lateness is drawn from gamma distributions with the means and deviations of a real learner.
"""

from unittest.mock import patch

import numpy as np

from meshwell.protocol import jitter
from meshwell.testbed.audit.replay import LatenessTrace, compare_replays

FRAME_COUNT, WINDOW_COUNT = 300, 3_000
# Idle, then saturated: the mean and the deviation, in milliseconds.
LATENESS_CASES = {
    "0.1.0, 300 rows": ((3.75, 0.7), (1.82, 0.94)),
    "0.1.0, 50,000 rows": ((3.56, 0.83), (4.05, 5.67)),
    "short steps, 50,000 rows": ((0.9, 0.3), (1.29, 0.82)),
}
VARIANTS = {
    "uniform": {"FEEDBACK_GAIN": 0, "MAX_MARGIN": 0, "TAPER_LENGTH": 0},
    "taper": {"FEEDBACK_GAIN": 0, "MAX_MARGIN": 0},
    "taper and drift": {"FEEDBACK_GAIN": 0},
    "feedback": {"MAX_MARGIN": 0, "TAPER_LENGTH": 0},
    "feedback and taper": {"MAX_MARGIN": 0},
    "all": {"FEEDBACK_GAIN": jitter.FEEDBACK_GAIN},
}


def draw_trace(mean_ms, deviation_ms):
    shape = (mean_ms / deviation_ms) ** 2
    lateness_s = np.random.default_rng(3).gamma(shape, mean_ms / shape / 1e3, 50_000)
    return LatenessTrace(lateness_s, lateness_s)


def print_table():
    print("| Jitter |", " | ".join(LATENESS_CASES), "|")
    for name, constants in VARIANTS.items():
        with patch.multiple(jitter, **constants):
            results = [
                compare_replays(draw_trace(*idle), draw_trace(*busy), FRAME_COUNT, WINDOW_COUNT)
                for idle, busy in LATENESS_CASES.values()
            ]
        aucs = (f"{max(result.aucs.values()):.3f}" for result in results)
        print(f"| {name} |", " | ".join(aucs), "|", flush=True)


if __name__ == "__main__":
    print_table()
