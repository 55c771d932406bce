"""compare_limits.py with the product's Averager in place of its compiled copy.

It takes the same arguments. A NAME is a constant of learning.limits.
"""

import compare_limits
import numpy as np

from meshwell.features import DEFAULT_FEATURE_SPEC
from meshwell.learning import limits, payload
from meshwell.learning.averaging import AllianceSums, Averager, Codes, list_columns


class ProductNetwork(compare_limits.Network):
    def __init__(self, rates, options, case):
        super().__init__(rates, options, case)
        vars(limits).update({key: value for key, value in vars(options).items() if key.isupper()})
        member_limits = limits.MemberLimits(rates, np.ones(len(rates)))
        parameter_count = DEFAULT_FEATURE_SPEC.parameter_count
        self.averagers = [
            Averager(member_limits, slot, parameter_count) for slot in range(len(rates))
        ]

    def compute_sums(self, cycle, windows, values, variances):
        columns = list_columns(windows.indexes[:-1], windows.indexes[-1])
        durations = windows.cycle_counts * (7 / 3_000)
        sent = [
            averager.start_cycle(columns, sums, windows.amplitudes, durations)
            for averager, sums in zip(self.averagers, values, strict=True)
        ]
        for step in range(7):
            for slot in range(self.attacker_count):
                forged = payload.decode_values(sent[slot])
                self.attacker.schedule_round = 7 * cycle + step
                self.attacker.forge_values(forged[:, :-1], columns[:-1])
                sent[slot] = payload.encode_values(forged)
            codes = [Codes(columns, data) for data in sent]
            sent = [
                averager.mix_step(step, {slot: codes[slot] for slot in slots})
                for averager, slots in zip(
                    self.averagers, self.neighbors[:, 1:].tolist(), strict=True
                )
            ]
        results = zip(*(averager.get_sums() for averager in self.averagers[-7:]), strict=True)
        return AllianceSums(*(np.median(items, axis=0) for items in results))


if __name__ == "__main__":
    compare_limits.Network = ProductNetwork
    compare_limits.run_cases()
