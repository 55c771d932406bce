"""Lists the workload's fraud rows that share a parameter with one of a probe's two merchants.

One such row moves the probe's contrast by more than the probe itself.
"""

import argparse

import numpy as np
from record import ROUND_INTERVAL_S

from meshwell.features import DEFAULT_FEATURE_SPEC, RowEncoder
from meshwell.testbed.workload import StandardWorkload


def print_collisions():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("member_count", "seed", "member_index", "sequence", "start_s", "end_s"):
        parser.add_argument(name, type=int)
    options = parser.parse_args()
    workload = StandardWorkload(options.member_count, options.seed)
    encoder = RowEncoder(DEFAULT_FEATURE_SPEC)
    holdout = workload.generate_holdout(0.0, 1_000, np.random.default_rng(0))
    columns = {name: np.repeat(values[:1], 2) for name, values in holdout.items()}
    columns["merchant_id"] = np.array([10**6, 10**7]) + options.sequence
    probe, reference = encoder.encode_columns(columns).indexes
    is_distinct = probe != reference
    for number in range(*(round(s / ROUND_INTERVAL_S) for s in (options.start_s, options.end_s))):
        batch = workload.encode_member_round(options.member_index, number, encoder)
        fraud_indexes = batch.indexes[batch.labels == 1][:, is_distinct]
        for name, indexes in (("probe", probe), ("reference", reference)):
            if (fraud_indexes == indexes[is_distinct]).any():
                print(f"{number * ROUND_INTERVAL_S:.1f} s: fraud at the {name} merchant")


if __name__ == "__main__":
    print_collisions()
