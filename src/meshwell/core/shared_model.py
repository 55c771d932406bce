"""The shared model: rejoining, mixing, the noised step and the snapshot."""

from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray, allocate_copy
from meshwell.features import EncodedBatch
from meshwell.learning import (
    DRAW_INTERVAL_ROUNDS,
    FieldSchedule,
    MemberScale,
    Mixer,
    NeighborRelease,
    Quantizer,
    Schedule,
    ScheduleSettings,
    SnapshotAverage,
    StepRule,
    compute_member_scale,
    compute_tolerances,
)
from meshwell.privacy import CURVATURE_GAIN, RandomSource, ResidualMechanism, draw_integer

ADOPTION_QUORUM = 3
# Ticks with a neighbor but no quorum before a learner continues from its own state. One without
# state waits longer, so that after a general restart it is not the one that others adopt.
ADOPTION_TIMEOUT_TICKS, STATELESS_ADOPTION_TIMEOUT_TICKS = 8, 14
MAX_ISOLATED_TICKS = 25  # after this the consensus state counts as old
MAX_SNAPSHOT_AGE_ROUNDS = 1_500  # an older snapshot is replaced on adoption, not averaged away


class ConsensusModel:
    def __init__(
        self,
        settings: ScheduleSettings,
        field_sizes: Sequence[int],
        noise_multiplier: float,
        random_source: RandomSource,
        snapshot: Float32Array | None,
    ) -> None:
        self.schedule = Schedule(settings, field_sizes)
        self.quantizer = Quantizer(field_sizes)
        self.mechanism = ResidualMechanism(
            field_sizes, self.schedule.budget_shares, noise_multiplier, random_source
        )
        self._step_rule = StepRule(field_sizes, noise_multiplier, CURVATURE_GAIN)
        self.mixer = Mixer(self.quantizer, self._step_rule.row_counts)
        # A random phase spreads the draws of learners that start together.
        self._draw_phase = draw_integer(random_source, 2) % DRAW_INTERVAL_ROUNDS
        self._random_source = random_source
        self._consensus = allocate_copy(self.schedule.create_prior())
        self.last_mixed_round: int | None = None
        if snapshot is not None:
            self._consensus[:] = snapshot
        self.snapshot = SnapshotAverage(self._consensus)
        self._release = allocate_copy(self._consensus)
        self._payload: bytes | None = None  # the encoding of `_release`, until it is mixed
        self.is_adopting, self._has_joined = True, False
        self._adoption_ticks = self._isolated_ticks = 0

    def add_rows(self, batch: EncodedBatch) -> None:
        self.mechanism.add_rows(self._consensus, batch.index_buffer, batch.label_buffer)

    def hold_state(self) -> None:
        """Run a round without a neighbor: no noise, no weight decay, no change."""
        self._isolated_ticks += 1
        if self._isolated_ticks > MAX_ISOLATED_TICKS:
            self.is_adopting, self._adoption_ticks, self._payload = True, 0, None
            self.mechanism.discard_rows()

    def merge_releases(
        self, releases: Sequence[NeighborRelease], neighbor_count: int, schedule_round: int
    ) -> None:
        """Run the receiving half of a round in which a contributor is heard."""
        self._isolated_ticks = 0
        if self.is_adopting:
            self._adopt_state(releases, neighbor_count, schedule_round)
            return
        own_increment = None if self._payload is None else self._step_rule.increment
        if self._payload is None:  # nothing was released, so the state stands in for the release
            if not releases:
                return
            self._release[:] = self._consensus
            self._payload = self._encode_release()
        time_scale_rounds = self.schedule.get_values(schedule_round).time_scale_rounds
        self.mixer.mix_releases(
            self._consensus, self._release, self._payload, releases, time_scale_rounds
        )
        self._payload = None
        self.snapshot.add_sample(self._consensus, own_increment)
        if releases:
            self.last_mixed_round = schedule_round

    def create_payload(
        self,
        values: FieldSchedule,
        get_scale: Callable[[], MemberScale],
        reserved_mu_squared: float,
    ) -> bytes:
        """Run the sending half of a round. Between draws, a release depends on no new data.

        Only a draw calls `get_scale`, which is expensive while members fail or rejoin.
        """
        rule = self._step_rule
        self._draw_phase = (self._draw_phase + 1) % DRAW_INTERVAL_ROUNDS
        if self._draw_phase == 0:
            noised = self.mechanism.draw_noised_residuals(
                rule.couplings, values.max_couplings, reserved_mu_squared
            )
            rule.apply_draw(noised, self._consensus, self.snapshot.parameters, values, get_scale())
        rule.add_increment(self._release, self._consensus)
        self._payload = self._encode_release()
        return self._payload

    def _encode_release(self) -> bytes:
        return self.quantizer.encode_parameters(self._release, draw_integer(self._random_source, 4))

    def _adopt_state(
        self, releases: Sequence[NeighborRelease], neighbor_count: int, schedule_round: int
    ) -> None:
        """Adoption bypasses the flow limit, so a minority of the neighbors never decides it."""
        self._adoption_ticks += 1
        is_current = (
            self.last_mixed_round is not None
            and abs(schedule_round - self.last_mixed_round) <= MAX_SNAPSHOT_AGE_ROUNDS
        )
        timeout_ticks = ADOPTION_TIMEOUT_TICKS if is_current else STATELESS_ADOPTION_TIMEOUT_TICKS
        has_majority = 2 * len(releases) > neighbor_count
        has_quorum = has_majority and len(releases) >= ADOPTION_QUORUM
        if not has_quorum and self._adoption_ticks < timeout_ticks:
            return
        # A checkpoint's snapshot is behind what the previous process published last.
        is_snapshot_stale = not (is_current and self._has_joined)
        self.is_adopting, self._has_joined = False, True
        if has_quorum or (has_majority and not is_current):
            self.mixer.adopt_median(self._consensus, releases)
            self.last_mixed_round = schedule_round
            if is_snapshot_stale:
                self.snapshot.restart()


class SharedModel:
    """The learner's interface to the update rule. Payloads and states are opaque to the learner."""

    needs_state = False  # while true, the neighbors are asked for their `encode_state`
    max_state_bytes = 0

    def __init__(
        self,
        settings: ScheduleSettings,
        field_sizes: Sequence[int],
        noise_multiplier: float,
        random_source: RandomSource,
        snapshot: Float32Array | None,
        checkpoint: bytes,
    ) -> None:
        """`checkpoint` is from `encode_checkpoint`, or empty if only `snapshot` was stored."""
        model = ConsensusModel(settings, field_sizes, noise_multiplier, random_source, snapshot)
        if checkpoint:
            model.last_mixed_round = msgspec.msgpack.decode(checkpoint)
        self._model = model
        self.schedule, self.accountant = model.schedule, model.mechanism.accountant
        self.parameters = model.snapshot.parameters
        self.max_payload_bytes = model.quantizer.payload_bytes
        self._tick = 0
        self._payloads: dict[int, list[tuple[int, int, bytes]]] = {}  # tick, round and payload
        self._releases: dict[int, NeighborRelease] = {}

    @property
    def is_joining(self) -> bool:
        model = self._model
        return model.is_adopting or (model.snapshot.is_warming_up and bool(self._releases))

    @property
    def update_count(self) -> int:
        return self._model.snapshot.update_count

    def set_roster(
        self, declared_rates: Float64Array, noise_multipliers: Float64Array, own_slot: int
    ) -> None:
        """Both arrays are indexed by slot, and are 0 for a former member."""
        slots = np.flatnonzero(noise_multipliers)
        roster = declared_rates[slots], noise_multipliers[slots], slots.tolist().index(own_slot)
        self._scale = compute_member_scale(*roster, len(slots))
        self._tolerances = np.ones(len(declared_rates))
        self._tolerances[slots] = compute_tolerances(*roster)

    def add_rows(self, indexes: IndexArray, labels: ByteArray) -> None:
        if labels.max(initial=0) > 1:
            indexes, labels = indexes[labels <= 1], labels[labels <= 1]
        self._model.add_rows(EncodedBatch(indexes, labels))

    def discard_rows(self) -> None:
        self._model.mechanism.discard_rows()

    def receive_payload(self, slot: int, payload: bytes, schedule_round: int) -> None:
        """Take what `run_round(schedule_round)` returned at `slot`. Raises ValueError."""
        if len(payload) != self.max_payload_bytes:
            raise ValueError(f"payload has {len(payload)} bytes, not {self.max_payload_bytes}")
        previous = self._payloads.get(slot, [])[:1]
        self._payloads[slot] = [(self._tick, schedule_round, payload), *previous]

    def encode_state(self) -> bytes:
        return b""

    def receive_state(self, slot: int, data: bytes) -> None:
        raise ValueError(f"slot {slot} sent an unrequested state of {len(data)} bytes")

    def run_round(
        self, schedule_round: int, neighbor_slots: Sequence[int], is_releasing: bool
    ) -> bytes:
        """Return the payload for every neighbor, which is empty unless `is_releasing`."""
        model, self._releases = self._model, {}
        self._tick += 1
        for slot in neighbor_slots:
            for tick, sender_round, payload in self._payloads.get(slot, ()):
                age_ticks = self._tick - tick
                if age_ticks <= 3 and (age_ticks, sender_round) != (1, schedule_round):
                    self._releases[slot] = NeighborRelease(
                        slot, payload, len(neighbor_slots), 0.0, self._tolerances.item(slot)
                    )
                    break
        if not neighbor_slots:
            model.hold_state()
            return b""
        model.merge_releases(list(self._releases.values()), len(neighbor_slots), schedule_round)
        if not is_releasing:
            return b""
        values = self.schedule.get_values(schedule_round)
        mu_squared_limit = self.accountant.mu_squared_limit * (1 + 1e-9)
        return model.create_payload(values, lambda: self._scale, mu_squared_limit)

    def get_neighbor_status(self, slot: int) -> tuple[bool, bool, float]:
        """Return `is_mixed`, `is_limited` and `limited_share` of `NeighborStatus`."""
        return slot in self._releases, *self._model.mixer.limiter.get_status(slot)

    def encode_checkpoint(self) -> bytes:
        return msgspec.msgpack.encode(self._model.last_mixed_round)
