"""Shared models, accounts and mechanisms without the learners around them, for tuning constants."""

import numpy as np

from meshwell.features.card_fields import append_card_columns
from meshwell.learning import CYCLE_ROUND_COUNT, SharedModel
from meshwell.privacy import NoisedSums, WindowMechanism, calibrate_noise_multiplier, card_accounts
from meshwell_testbed.simulation.process import SeededRandomSource


class CardSource:
    def __init__(self, field_sizes, noise_multiplier, seed):
        self.accounts = card_accounts.CardAccounts(field_sizes, 0)
        self.mechanism = WindowMechanism(field_sizes, noise_multiplier, SeededRandomSource(seed))
        self._factor = np.float32(card_accounts.CARD_NOISE_FACTOR)
        self.noise_multiplier = noise_multiplier * card_accounts.CARD_NOISE_FACTOR
        self.find_closable, self.discard_rows = (
            self.mechanism.find_closable,
            self.mechanism.discard_rows,
        )
        self.totals = np.zeros(4)

    def add_rows(self, weighting, indexes, labels):
        scales = self.accounts.charge_rows(weighting, indexes, labels) * self._factor
        self.totals += (
            scales[labels != 3].sum(),
            (labels != 3).sum(),
            scales[labels % 2 > 0].sum(),
            (labels % 2).sum(),
        )
        self.accounts.start_write()
        staged = self.accounts.take_durable_sums()
        self.mechanism.add_sums(staged.sums, staged.group_sums, staged.row_counts)

    def close_windows(self, indexes):
        self.accounts.record_outputs(indexes, False)
        return NoisedSums(*(x * self._factor for x in self.mechanism.close_windows(indexes)))

    def close_groups(self, groups):
        self.accounts.record_outputs(groups, True)
        return self.mechanism.close_groups(groups) * self._factor


def run_lockstep(workload, bounds, spec, schedule, epsilon, seed):
    """Return each member's snapshot at the start of each block, and figures of the run."""
    slots, multiplier = range(len(workload.rows)), calibrate_noise_multiplier(epsilon, 1e-9)
    sources = [CardSource(spec.field_sizes, multiplier, 1_000 * seed + slot) for slot in slots]
    models = [SharedModel(schedule, spec.field_sizes, x, None, b"") for x in sources]
    neighbors = [sorted({(x + k) % len(slots) for k in (-3, -2, -1, 1, 2, 3)} - {x}) for x in slots]
    for slot, model in enumerate(models):
        model.set_roster(
            workload.declared_rates, np.full(len(slots), sources[0].noise_multiplier), slot
        )
        model.reachable_count = len(slots)
    snapshots = []
    for round_number in range(-3 * CYCLE_ROUND_COUNT, workload.round_count):
        if round_number in bounds:
            snapshots.append([model.parameters.copy() for model in models])
        payloads = []
        for slot, model in enumerate(models):
            if round_number > 0 and round_number % CYCLE_ROUND_COUNT == model.admission_step:
                rounds = range(max(0, round_number - CYCLE_ROUND_COUNT), round_number)
                rows, labels = map(
                    np.concatenate,
                    zip(*(workload.select_rows(x, slot) for x in rounds), strict=True),
                )
                table = workload.rows[slot]
                columns = table.indexes.take(rows, 0), table.cards[rows], 1.0 + table.times_s[rows]
                sources[slot].add_rows(model.weighting, append_card_columns(*columns), labels)
            payloads.append(model.run_round(round_number, neighbors[slot], True))
        for slot, model in enumerate(models):
            for neighbor in neighbors[slot]:
                if model.needs_state:
                    sender = models[neighbor]
                    model.receive_state(
                        neighbor, sender.encode_state(), round_number, sender.is_joining
                    )
                models[neighbor].receive_payload(slot, payloads[slot], round_number)
    totals = sum(source.totals for source in sources)
    return snapshots, {"row_share": totals[0] / totals[1], "fraud_share": totals[2] / totals[3]}
