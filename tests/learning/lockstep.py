"""Shared models with real mechanisms on a fixed overlay, without the learners around them."""

import numpy as np

from meshwell.learning import CYCLE_ROUND_COUNT, ScheduleSettings, SharedModel
from meshwell.privacy import WindowMechanism

FIELD_SIZES, BASE_RATE, NOISE_MULTIPLIER = (1, 6_000), 0.01, 1.0
ROWS_PER_CYCLE, CAMPAIGNS_PER_CYCLE, RING_COUNT = 3_000, 6, 3


class SeededBytes:
    def __init__(self, *seed):
        self._rng = np.random.default_rng(seed)

    def fill_bytes(self, buffer):
        buffer[:] = np.frombuffer(self._rng.bytes(len(buffer)), np.uint8)


class LockstepAlliance:
    """Campaigns of all sizes keep starting, so that many sums are near a decision's threshold."""

    def __init__(self, member_count, seed, loss_probability=0.0, skip_probability=0.0):
        self._rng, self._slots = np.random.default_rng(seed), range(member_count)
        self._loss_probability, self._skip_probability = loss_probability, skip_probability
        rings = [self._rng.permutation(member_count).tolist() for _ in range(RING_COUNT)]
        self.neighbor_slots = [
            sorted({ring[(ring.index(slot) + k) % member_count] for ring in rings for k in (-1, 1)})
            for slot in self._slots
        ]
        self._sources = [
            WindowMechanism(FIELD_SIZES, NOISE_MULTIPLIER, SeededBytes(seed, slot))
            for slot in self._slots
        ]
        schedule = ScheduleSettings(0.2, 3_000, BASE_RATE)
        self.models = [
            SharedModel(schedule, FIELD_SIZES, item, None, b"") for item in self._sources
        ]
        rates = np.full(member_count, ROWS_PER_CYCLE / (0.2 * CYCLE_ROUND_COUNT))
        for slot, model in enumerate(self.models):
            model.set_roster(rates, np.full(member_count, NOISE_MULTIPLIER), slot)
            model.reachable_count = member_count
        self._fraud_rates = np.full(FIELD_SIZES[1], BASE_RATE)
        self._round = -3 * CYCLE_ROUND_COUNT  # in which the models stop waiting for a state

    def run_cycles(self, cycle_count):
        """Return the snapshots, by (cycle, slot, parameter)."""
        snapshots = []
        for _ in range(cycle_count):
            indexes = self._rng.integers(FIELD_SIZES[1], size=CAMPAIGNS_PER_CYCLE)
            self._fraud_rates[indexes] = BASE_RATE * np.exp(self._rng.uniform(1, 4, len(indexes)))
            for _ in range(CYCLE_ROUND_COUNT):
                self.run_round()
            snapshots.append([model.parameters for model in self.models])
        return np.array(snapshots)

    def run_round(self):
        payloads = {}
        for slot, model in enumerate(self.models):
            if self._round > 0 and self._rng.random() < self._skip_probability:
                continue
            if self._round >= 0 and self._round % CYCLE_ROUND_COUNT == model.admission_step:
                self._add_rows(slot)
            payloads[slot] = model.run_round(self._round, self.neighbor_slots[slot], True)
        for slot, payload in payloads.items():
            if self.models[slot].needs_state:
                self._answer_request(slot)
            for neighbor in self.neighbor_slots[slot]:
                if self._rng.random() >= self._loss_probability:
                    self.models[neighbor].receive_payload(slot, payload, self._round)
        self._round += 1

    def _answer_request(self, slot):
        for neighbor in self.neighbor_slots[slot]:
            sender = self.models[neighbor]
            state = sender.encode_state()
            self.models[slot].receive_state(neighbor, state, self._round, sender.is_joining)

    def _add_rows(self, slot):
        offsets = (FIELD_SIZES[1] * self._rng.random(ROWS_PER_CYCLE) ** 2).astype(np.uint16)
        labels = (self._rng.random(ROWS_PER_CYCLE) < self._fraud_rates[offsets]).astype(np.uint8)
        indexes = np.column_stack([np.zeros_like(offsets), 1 + offsets])
        self._sources[slot].add_rows(self.models[slot].weighting, indexes, labels)
