"""The learner: takes batches, frames and ticks, and returns what to write, send and publish.

It does no I/O and reads no clock. One thread drives it:

1. At `next_deadline_s`, deliver the frames that have arrived, call `run_round`, send its frames,
   make its dials and call `admit_rows`. Each dial
   ends in `open_link` or `close_link`.
2. After any call, poll `take_write` on both lanes. Execute each write with `LearnerStore`, on any
   thread, and report it to `complete_write`. A batch, fence or completion affects only its lane.
"""

import sys
import weakref
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from meshwell.arrays import Float32Array, Float64Array, IndexArray, allocate_copy
from meshwell.config import Alliance
from meshwell.core.admission import AdmissionQueue
from meshwell.core.batch_log_lane import BatchLogLane
from meshwell.core.ingest import BatchRequest, Ingest, ProducerStatus, ResultCallback
from meshwell.core.peers import Peers
from meshwell.core.records import Checkpoint, Identity, encode_record
from meshwell.core.recovery import check_identity, replay_log
from meshwell.core.settings import LearnerSettings
from meshwell.core.shared_model import SharedModel
from meshwell.core.spend import SpendLedger
from meshwell.core.status import Event, LearnerState, LearnerStatus
from meshwell.core.store import LEDGER_LANE, Lane, StoredState, Write
from meshwell.errors import MeshwellError
from meshwell.features import compute_probabilities
from meshwell.gossip import Instant, Release, encode_release
from meshwell.privacy import RandomSource, draw_integer
from meshwell.storage import StorageError

JOIN_TIMEOUT_TICKS = 15  # without any neighbor, before the checkpoint or the prior is published
CHECKPOINT_INTERVAL_TICKS = 600
CHECKPOINT_LOG_BYTES = 8 << 20
ACTIVE = LearnerState.ACTIVE


class RoundOutput(msgspec.Struct, frozen=True, gc=False):
    frames: list[tuple[int, bytes]]  # by slot
    dial_slots: Sequence[int]
    close_slots: Sequence[int]  # already closed in the learner, so no `close_link` follows
    events: list[Event]


class Snapshot(NamedTuple):
    round: int
    parameters: Float32Array


class Learner:
    def __init__(
        self,
        settings: LearnerSettings,
        alliance: Alliance,
        stored: StoredState,
        random_source: RandomSource,
        now: Instant,
    ) -> None:
        self._identity = _get_identity(settings, alliance)
        check_identity(stored.checkpoint, self._identity)
        self._random_source, self._now = random_source, now
        noise_multiplier = settings.select_noise_multiplier()
        self._shared = SharedModel(
            alliance.schedule,
            alliance.features.field_sizes,
            noise_multiplier,
            random_source,
            np.frombuffer(stored.checkpoint.snapshot, "<f4") if stored.checkpoint else None,
            stored.checkpoint.shared_model if stored.checkpoint else b"",
        )
        self._published = allocate_copy(self._shared.parameters)
        self.published_round: int | None = None
        self._published_update_count = 0
        field_count = len(alliance.features.field_sizes)
        table, self._local_model = replay_log(stored, self._published, field_count)
        # A reference cycle would keep a discarded learner's arrays until the next full collection.
        learner = weakref.proxy(self)
        self._admission = AdmissionQueue()
        self._ingest = Ingest(
            table, stored.ledger_record.rollback_id, self._local_model, self._admission
        )
        self._batch_log = BatchLogLane(
            self._ingest, partial(Learner._encode_checkpoint, learner), CHECKPOINT_LOG_BYTES
        )
        accountant = self._shared.accountant
        self._ledger = SpendLedger(stored.ledger_record, accountant, noise_multiplier)
        own_slot = alliance.get_member(settings.member_id).slot
        self._peers = Peers(own_slot, self._shared, alliance, now)
        self.max_frame_bytes = self._peers.max_frame_bytes
        self._clock = self._peers.clock
        self._round = stored.ledger_record.reserved_round
        self.schedule_round = self._clock.schedule_round
        self._state, self._is_joining = LearnerState.JOINING, True
        self._events: list[Event] = []
        self._release_count = 0
        self._schedule_checkpoint()  # stores the identity, and bounds replay in a restart loop
        self._checkpoint_phase = draw_integer(random_source, 2)
        self.apply_settings(settings, alliance)
        self.next_deadline_s = now.monotonic_s

    def apply_settings(self, settings: LearnerSettings, alliance: Alliance) -> None:
        """Apply a new roster, cap or block list. Other settings apply at the next start."""
        if _get_identity(settings, alliance) != self._identity:
            raise MeshwellError("the member id, alliance id and features cannot change")
        alliance.get_member(settings.member_id)  # raises if this member was removed
        self._ledger.set_cap(settings.epsilon_cap, settings.delta)
        noise_multiplier = self._ledger.draft.noise_multiplier
        self._peers.set_roster(alliance, settings.blocked_members, noise_multiplier)

    def open_link(self, slot: int) -> bool:
        return self._peers.open_link(slot)

    def close_link(self, slot: int) -> None:
        self._peers.overlay.close_link(slot, self._peers.tick)

    def receive_frame(self, slot: int, frame: bytes, now: Instant) -> None:
        """Raises PeerProtocolError, after which the caller closes the link."""
        self._peers.receive_frame(slot, frame, now)

    def run_round(self, now: Instant) -> RoundOutput:
        self.admit_rows()
        self._now = now
        peers, ledger, clock, shared = self._peers, self._ledger, self._clock, self._shared
        changes = peers.start_round(now, self.published_round is None)
        self.schedule_round = clock.schedule_round
        self._round += 1
        neighbor_count = len(peers.overlay.neighbor_slots)
        values = shared.schedule.get_values(self.schedule_round)
        is_active = self._update_state(neighbor_count)
        is_releasing = is_active and ledger.authorize_release(self._round, values.max_couplings)
        payload = shared.run_round(self.schedule_round, peers.overlay.neighbor_slots, is_releasing)
        release, is_contributor = b"", True
        if is_releasing:
            release = self._create_release(payload)
        elif not is_active and self._state is not LearnerState.JOINING:
            is_contributor = self._state not in (
                LearnerState.EXHAUSTED,
                LearnerState.STORAGE_FAILED,
            )
            # These rows train the local model only. As one backlog, they would overshoot.
            self._admission.discard_rows()
        self._publish_snapshot()
        self._local_model.advance_round(values.time_scale_rounds)
        couplings = values.max_couplings if neighbor_count else None
        ledger.reserve_ahead(self._round, couplings, bool(release))
        if ledger.has_failed:
            ledger.retry_failed_write()
        if (peers.tick + self._checkpoint_phase) % CHECKPOINT_INTERVAL_TICKS == 0:
            self._schedule_checkpoint()
        frames = peers.create_frames(release, is_contributor)
        self.next_deadline_s = clock.compute_deadline_s(
            draw_integer(self._random_source, 4) / 2**32
        )
        events, self._events = self._events, []
        return RoundOutput(frames, changes.dial_slots, changes.close_slots, events)

    def admit_rows(self) -> None:
        """Add the rows that are due to the residuals: after the send, so as not to delay it."""
        for batch in self._admission.take_admitted(self._ledger.durable.epoch):
            self._shared.add_rows(batch.indexes, batch.labels)

    def submit_batch(self, request: BatchRequest, on_done: ResultCallback) -> None:
        """Call `on_done` exactly once, either now or from `complete_write`."""
        self._ingest.submit_batch(request, on_done)

    def remove_fence(self, producer_id: str | None, on_done: ResultCallback) -> None:
        """Record that one producer, or with None every producer, resends nothing from now on."""
        self._ingest.remove_fence(producer_id, on_done)

    def get_producer(self, producer_id: str) -> ProducerStatus:
        return self._ingest.get_producer(producer_id)

    def request_checkpoint(self) -> None:
        """Queue a checkpoint, and a ledger record that commits to the last releases."""
        self._schedule_checkpoint()
        self._ledger.request_write()

    def take_write(self, lane: Lane) -> Write | None:
        """Return the lane's next write, unless its previous one is still in flight."""
        if lane is LEDGER_LANE:
            record = self._ledger.take_record(self._now.wall_s)
            return None if record is None else Write(lane, [encode_record(record)])
        return self._batch_log.take_write()

    def complete_write(
        self, write: Write, error: StorageError | None, max_row_count: int = sys.maxsize
    ) -> bool:
        """Train on at most `max_row_count` rows. Call again until the result is True."""
        is_ledger = write.lane is LEDGER_LANE
        if error is not None and not (self._ledger if is_ledger else self._ingest).has_failed:
            self._add_event("error", "write_failed", lane=write.lane.value, cause=str(error))
        if is_ledger:
            self._ledger.complete_record(error is None)
            return True
        return self._batch_log.complete_write(write, error is None, self._published, max_row_count)

    def score(self, indexes: IndexArray, use_snapshot: bool) -> Float64Array:
        if use_snapshot:
            return compute_probabilities(self._published[indexes].sum(1, dtype=np.float64))
        return compute_probabilities(self._local_model.compute_logits(self._published, indexes))

    def get_snapshot(self) -> Snapshot | None:
        if self.published_round is None:
            return None
        return Snapshot(self.published_round, self._published.copy())

    def get_status(self) -> LearnerStatus:
        peers, ledger, table = self._peers, self._ledger, self._ingest.table
        losses = self._local_model.get_losses()
        return LearnerStatus(
            member_id=self._identity.member_id,
            state=self._state,
            round=self.published_round or min(self._round, ledger.durable.reserved_round),
            schedule_round=self.schedule_round,
            last_release_round=ledger.draft.last_release_round,
            release_count=self._release_count,
            transaction_count=table.state.transaction_count,
            epsilon_spent=ledger.compute_epsilon_spent(),
            epsilon_cap=ledger.draft.epsilon_cap,
            delta=ledger.draft.delta,
            noise_multiplier=ledger.draft.noise_multiplier,
            neighbors=peers.list_neighbors(),
            reachable_member_count=peers.reachability.count_members(),
            member_count=len(peers.member_ids),
            alliance_version=peers.alliance_version,
            feature_spec_hash=self._identity.feature_spec_hash,
            wall_clock_error_s=self._clock.get_wall_error_s(self._now),
            local_loss=losses.local if losses else None,
            snapshot_loss=losses.snapshot if losses else None,
            is_rollback_unresolved=table.is_rollback_unbounded(ledger.draft.rollback_id),
            fenced_producers=table.list_fenced_producers(ledger.draft.rollback_id),
            is_ledger_failing=ledger.has_failed,
            is_batch_log_failing=self._ingest.has_failed,
        )

    def _update_state(self, neighbor_count: int) -> bool:
        """Return whether the learner is active."""
        is_searching = self.published_round is None and self._peers.tick <= JOIN_TIMEOUT_TICKS
        is_joining = self._shared.is_joining if neighbor_count else is_searching
        if not is_joining:  # by now the neighbors have corrected a wrong clock
            self._round = max(self._round, self.schedule_round)
        if self._ledger.is_exhausted:
            state = LearnerState.EXHAUSTED
        elif self._ledger.has_failed and not self._ledger.is_round_reserved(self._round):
            state = LearnerState.STORAGE_FAILED
        elif is_joining:
            state = LearnerState.JOINING
        elif not neighbor_count:
            state = LearnerState.ISOLATED
        else:
            state = LearnerState.WAITING if self.schedule_round < 0 else ACTIVE
        self._is_joining = is_joining
        if state is not self._state:
            is_healthy = state in (LearnerState.JOINING, LearnerState.WAITING, LearnerState.ACTIVE)
            self._add_event("info" if is_healthy else "warning", "state_changed", state=state.value)
            self._state = state
        return state is ACTIVE

    def _create_release(self, payload: bytes) -> bytes:
        self._admission.close_group(self._ledger.draft.epoch + 1)
        release = encode_release(Release(self._round, self.schedule_round, payload))
        self._ledger.commit_release(self._round, release)
        self._release_count += 1
        return release

    def _publish_snapshot(self) -> None:
        if not self._is_joining and self._ledger.is_round_reserved(self._round):
            if self._published_update_count != self._shared.update_count:
                self._published[:] = self._shared.parameters
                self._published_update_count = self._shared.update_count
            self.published_round = self._round

    def _schedule_checkpoint(self) -> None:
        """Fix the state that neighbors can see after a restart. A full log must not call this.

        The age of that state would tell them when the log filled up, which depends on the rows.
        """
        self._batch_log.request_checkpoint()
        snapshot = self._published.astype("<f4", copy=False).tobytes()
        shared_model = self._shared.encode_checkpoint()
        self._visible_state = snapshot, None, dict[int, bytes](), shared_model

    def _encode_checkpoint(self) -> bytes:
        table, local_model = self._ingest.table.state, self._local_model.encode_state()
        return encode_record(Checkpoint(self._identity, table, local_model, *self._visible_state))

    def _add_event(self, level: str, name: str, **fields: str | int | float) -> None:
        self._events.append(Event(level, name, fields))


def _get_identity(settings: LearnerSettings, alliance: Alliance) -> Identity:
    return Identity(settings.member_id, alliance.alliance_id, alliance.features.compute_hash())
