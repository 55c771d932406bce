"""Usage: python summarize.py RESULT_PATH..."""

import pickle
import sys
from pathlib import Path

import numpy as np

for path in sys.argv[1:]:
    result = pickle.loads(Path(path).read_bytes())
    for delay_s in sorted({key[2] for key in result}):
        losses = [value[0][:, 0] for key, value in result.items() if key[2] == delay_s]
        local, snapshot, alone, truth = np.transpose(losses)
        excesses = local / np.minimum(snapshot, alone) - 1
        print(
            f"{path}, delay {delay_s} s: {(excesses > 0.02).sum()} of {len(losses)} over 2%,",
            f"worst {excesses.max():.3f}, loss over the true model's {np.mean(local / truth):.4f}",
        )
