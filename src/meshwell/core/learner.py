"""The learner: takes batches, frames and ticks, and returns what to write, send and publish.

After its constructor it does no I/O, and it reads no clock. One thread drives it:

1. At `next_deadline_s`, deliver the frames that have arrived, call `run_round`, send its frames,
   and make its dials. Each dial ends in `open_link` or `close_link`.
2. After any call, poll `take_write` on every queue. Execute each write with `LearnerStore`, on any
   thread, and report it to `complete_write`. A batch or a completion need only poll its own queue,
   and a completion in the batch log also `REFITS`.
"""

import sys
import weakref
from collections.abc import Callable, Generator, Sequence
from functools import partial

import msgspec

from meshwell.arrays import ByteArray, Float64Array, IndexArray
from meshwell.config import Alliance
from meshwell.core.agreed_clock import AgreedClock
from meshwell.core.ingest import BatchRequest, Ingest, Outcome, ProducerStatus, ResultCallback
from meshwell.core.logged_state import check_identity
from meshwell.core.peers import Peers
from meshwell.core.publisher import Snapshot, SnapshotPublisher
from meshwell.core.records import Checkpoint, SharingCheckpoint
from meshwell.core.recovery import get_identity, is_model_current, recover_models
from meshwell.core.report_check import ReportCheck, check_reports
from meshwell.core.round_numbers import RoundNumbers
from meshwell.core.settings import LearnerSettings
from meshwell.core.status import LearnerState, LearnerStatus, LogEvent, PauseReason
from meshwell.core.status_report import create_status
from meshwell.core.store import StoredState, Write, WriteQueue
from meshwell.core.writes import WriteScheduler
from meshwell.errors import MeshwellError
from meshwell.features import EncodedBatch, FeatureSpec, RowKind, compute_probabilities, sum_terms
from meshwell.gossip import Instant, Release, encode_release
from meshwell.learning import SharedModel
from meshwell.learning.schedule import CYCLE_ROUND_COUNT
from meshwell.local_model import LocalModel
from meshwell.privacy import (
    ALL_PRODUCERS,
    KeyArray,
    RandomSource,
    ReleaseGate,
    RoundTime,
    RowScheduler,
    SpendLedger,
    WindowMechanism,
    draw_integer,
)
from meshwell.storage import StorageError

JOIN_TIMEOUT_TICKS = 15  # without any neighbor, before the stored snapshot is published
CHECKPOINT_INTERVAL_TICKS = 600
HEALTHY_STATES = (LearnerState.JOINING, LearnerState.WAITING, LearnerState.ACTIVE)
CONTRIBUTOR_STATES = (*HEALTHY_STATES, LearnerState.ISOLATED)
ALL_QUEUES, ADMISSION_QUEUES = tuple(WriteQueue), (WriteQueue.LEDGER, WriteQueue.ROW_READS)


class RoundOutput(msgspec.Struct, frozen=True, gc=False):
    frames: list[tuple[int, bytes]]  # by slot
    dial_slots: Sequence[int]
    close_slots: Sequence[int]  # already closed in the learner, so no `close_link` follows
    events: list[LogEvent]
    write_queues: Sequence[WriteQueue] = ALL_QUEUES  # The others need not be polled.


class Learner:
    def __init__(
        self,
        settings: LearnerSettings,
        alliance: Alliance,
        stored: StoredState,
        random_source: RandomSource,
        now: Instant,
        *,
        create_mechanism: Callable[..., WindowMechanism] = WindowMechanism,
        create_shared_model: Callable[..., SharedModel] = SharedModel,
        create_local_model: Callable[..., LocalModel] = LocalModel,
        on_rows_shared: Callable[[KeyArray, ByteArray], object] | None = None,
    ) -> None:
        """`on_rows_shared` gets the id hashes and labels of the rows that enter the mechanism."""
        identity = get_identity(settings, alliance)
        checkpoint, record = stored.checkpoint or Checkpoint(identity), stored.ledger_record
        check_identity(checkpoint.identity, identity)
        interval_s, field_sizes = alliance.schedule.round_interval_s, alliance.features.field_sizes
        noise_multiplier = settings.select_noise_multiplier()
        self._ledger = ledger = SpendLedger(record, noise_multiplier, interval_s)
        self._time = AgreedClock(alliance.genesis_time_s, interval_s, record.agreed_time_s, now)
        tolerance_s = self._time.tolerance_s
        self._rounds = RoundNumbers(ledger.durable, round(tolerance_s / interval_s))
        scheduler = RowScheduler(
            checkpoint.scheduler,
            ledger,
            stored.segments,
            len(field_sizes),
            tolerance_s,
            CYCLE_ROUND_COUNT * interval_s,
            random_source,
            partial(Learner._compute_time_scale_s, weakref.proxy(self)),  # no reference cycle
        )
        self._gate = ReleaseGate(
            scheduler,
            ledger,
            field_sizes,
            checkpoint.windows,
            random_source,
            create_mechanism,
            on_rows_shared,
        )
        create_model = partial(create_shared_model, alliance.schedule, field_sizes, self._gate)
        logged, model = recover_models(
            alliance, checkpoint, stored, scheduler, create_model, create_local_model
        )
        self._logged, self._shared = logged, model
        self._ingest, self._publisher = Ingest(logged, ledger), SnapshotPublisher(logged)
        self._writes = WriteScheduler(ledger, logged, self._ingest, self._publisher)
        self._peers = Peers(alliance.get_member(settings.member_id).slot, model, alliance, now)
        self._clock = self._peers.clock
        self._clock.is_wall_behind = now.wall_s < record.agreed_time_s - tolerance_s
        self.max_frame_bytes = self._peers.max_frame_bytes
        self._random_source, self._schedule = random_source, alliance.schedule
        self.is_suspended = False  # While the driver sets this, nothing is released.
        self.next_deadline_s, self._now, self._start = now.monotonic_s, now, now
        self._state = LearnerState.JOINING
        self._pause_reason: PauseReason | None = PauseReason.NOT_ACTIVE
        self._events: list[LogEvent] = []
        self._checkpoint_tick = draw_integer(random_source, 2) % CHECKPOINT_INTERVAL_TICKS
        # Refits, checkpoints and segment writes start in a step that differs between learners.
        self._background_step = self._checkpoint_tick % CYCLE_ROUND_COUNT
        self._state_update_tick = self._background_tick = 0
        # A wiped learner may reserve rounds, and then crash before it stores what it has adopted.
        is_original = 0 < record.fence_s <= alliance.genesis_time_s + tolerance_s
        has_model = is_original or bool(logged.snapshot_summary)
        self._has_current_model = has_model and is_model_current(record, alliance, now.wall_s)
        scheduler.set_late_reports(settings.has_late_reports)
        self.apply_settings(settings, alliance)
        self.request_checkpoint()  # stores the identity, and bounds replay in a restart loop
        self._gate.admit_rows(self._read_time(0), model.weighting, is_enabled=False)
        if settings.is_test_member and not record.rollback_id:
            ledger.start_unfenced()

    @property
    def schedule_round(self) -> int:
        return self._clock.schedule_round

    @property
    def published_round(self) -> int | None:
        """None until the learner has joined the network, or has found itself isolated."""
        return self._publisher.published_round

    @property
    def scoring_round(self) -> int | None:
        """The round to report with scores of the local model, or None if it must not score."""
        if self.published_round is None and self._has_current_model:
            return self._rounds.first_round  # The clock is not yet confirmed, and may be ahead.
        return self.published_round

    @property
    def is_superseded(self) -> bool:
        return self._ledger.draft.overlap_start_s != 0

    def apply_settings(self, settings: LearnerSettings, alliance: Alliance) -> None:
        """Apply a new roster, cap, delay or block list. Other settings apply at the next start."""
        if get_identity(settings, alliance) != self._logged.identity:
            raise MeshwellError("the member id, alliance id and features cannot change")
        alliance.get_member(settings.member_id)  # raises if this member was removed
        self._ledger.set_cap(settings.epsilon_cap, settings.delta)
        self._ledger.update_draft(share_delays_s=settings.list_share_delays())
        self._logged.scheduler.set_delays(settings.list_share_delays())
        noise_multiplier = self._ledger.draft.noise_multiplier
        self._peers.set_roster(alliance, settings.blocked_members, noise_multiplier)

    def record_overlap(self, overlap_start_s: float) -> None:
        """Stop releasing permanently: another copy of this member has run since that time."""
        if not self.is_superseded:
            self._ledger.update_draft(overlap_start_s=max(1.0, overlap_start_s))

    def open_link(self, slot: int) -> bool:
        return self._peers.open_link(slot)

    def close_link(self, slot: int) -> None:
        self._peers.overlay.close_link(slot, self._peers.tick)

    def receive_frame(self, slot: int, frame: bytes, now: Instant) -> None:
        """Raises PeerProtocolError, after which the caller closes the link."""
        self._peers.receive_frame(slot, frame, now)

    def run_round(self, now: Instant) -> RoundOutput:
        self._now = now
        peers, ledger, clock, shared = self._peers, self._ledger, self._clock, self._shared
        next_round = clock.schedule_round + 1
        changes = peers.start_round(now, self._publisher.published_round is None)
        schedule_round, neighbor_slots = clock.schedule_round, peers.overlay.neighbor_slots
        round_number: int | None
        step = schedule_round % CYCLE_ROUND_COUNT
        is_steady = (
            schedule_round == next_round
            and neighbor_slots
            and not (self._pause_reason or self.is_suspended or shared.is_joining)
            and ledger.is_release_allowed(self._rounds.current_round + 1)
            # Step 0 closes windows, which another process may have closed during a jump.
            and (step or not self._time.has_jumped(now, peers.list_wall_offsets_s()))
        )
        queues: tuple[WriteQueue, ...] = ADMISSION_QUEUES if step == shared.admission_step else ()
        if not is_steady or step == self._background_step:
            self._schedule_background_work()
            queues = ALL_QUEUES
        if is_steady and step != shared.admission_step:  # No row enters, so releases continue.
            round_number, is_releasing = self._rounds.take_next_round(), True
        else:
            round_number, is_releasing = self._update_state(bool(neighbor_slots))
        if is_releasing and round_number is not None:
            self._gate.start_release(round_number)
        listener_slots = peers.list_listener_slots() if shared.needs_state else ()
        payload = shared.run_round(schedule_round, neighbor_slots, is_releasing, listener_slots)
        release = b""
        if round_number is not None:
            if is_releasing:
                release = encode_release(Release(round_number, schedule_round, payload))
                self._gate.commit_release(release)
            self._publish_snapshot(round_number)
        is_contributor = self._state in CONTRIBUTOR_STATES and not self.is_suspended
        frames = peers.create_frames(release, is_contributor)
        self.next_deadline_s = clock.compute_deadline_s(
            draw_integer(self._random_source, 4) / 2**32
        )
        events, self._events = self._events, []
        if self._publisher.pending is not None:
            queues += (WriteQueue.BATCH_LOG,)
        return RoundOutput(frames, changes.dial_slots, changes.close_slots, events, queues)

    def submit_batch(self, request: BatchRequest, on_done: ResultCallback) -> None:
        """Call `on_done` exactly once, either now or from `complete_write`."""
        self._ingest.submit_batch(request, on_done, self._get_corrected_wall_s())

    def remove_fence(
        self, producer_id: str | None, on_done: ResultCallback, is_history: bool = False
    ) -> None:
        """Log that one producer's rows, or with None all rows, were never submitted before."""

        def report_outcome(is_durable: bool) -> None:
            outcome = Outcome.ACCEPTED if is_durable else Outcome.STORAGE_FAILED
            on_done(self._ingest.create_result(outcome, producer_id or ALL_PRODUCERS))

        self._logged.scheduler.unfenced_times.set_history(producer_id or ALL_PRODUCERS, is_history)
        self._ledger.request_unfence(producer_id or ALL_PRODUCERS, report_outcome)

    def get_producer(self, producer_id: str) -> ProducerStatus:
        return self._ingest.get_producer(producer_id)

    def check_reports(
        self, spec: FeatureSpec, reports: EncodedBatch
    ) -> Generator[None, None, ReportCheck]:
        return check_reports(self._logged, spec, reports)

    def request_checkpoint(self) -> None:
        """Queue a checkpoint, and a ledger record that commits to the last releases."""
        # A crash loses the rows since the last checkpoint anyway, so shorter windows are not held.
        self._store_sharing_state(min_round_count=CHECKPOINT_INTERVAL_TICKS)
        self._ledger.request_write()

    def stop_sharing(self) -> None:
        """Queue the process's last writes. No round may follow."""
        self._gate.admit_deferred_rows(self._shared.weighting)
        self._store_sharing_state(min_round_count=0)
        self._ledger.record_stop(self._rounds.last_used_round)

    def take_write(self, queue: WriteQueue) -> Write | None:
        """Return the queue's next write, unless its previous one is still in flight."""
        return self._writes.take_write(queue, self._now.wall_s)

    def complete_write(
        self, write: Write, error: StorageError | None, max_row_count: int = sys.maxsize
    ) -> bool:
        """Train on at most `max_row_count` rows. Call again until the result is True."""
        if error is not None and write.operation not in self._writes.failure_ages:
            self._add_event("error", "write_failed", queue=write.queue.value, cause=str(error))
        return self._writes.complete_write(write, error is None, max_row_count)

    def score_rows(self, indexes: IndexArray, use_snapshot: bool) -> Float64Array:
        snapshot = self._logged.snapshot
        if use_snapshot:
            return compute_probabilities(sum_terms(indexes, snapshot, 0.0, snapshot))
        logits = self._logged.local_model.compute_current_logits(snapshot, indexes)
        return compute_probabilities(logits)

    def get_local_model(self) -> Snapshot | None:
        """Return the local model's parameters, which have no noise and must stay private."""
        if (round_number := self.scoring_round) is None:
            return None
        logged = self._logged
        return Snapshot(round_number, logged.local_model.compute_weights(logged.snapshot))

    def get_snapshot(self) -> Snapshot | None:
        if self.published_round is None:
            return None
        return Snapshot(self.published_round, self._logged.snapshot.copy())

    def get_status(self) -> LearnerStatus:
        first_round = min(self._rounds.first_round, self._ledger.durable.reserved_round)
        is_unmixed = self._state is LearnerState.ACTIVE and not self._shared.is_mixing
        return create_status(
            self._logged,
            self._ledger,
            self._peers,
            state=LearnerState.ISOLATED if is_unmixed else self._state,
            pause_reason=self._pause_reason,
            round_number=self.published_round or first_round,
            schedule_round=self.schedule_round,
            wall_clock_error_s=self._clock.get_wall_error_s(self._now),
            fenced_producers=list(self._ingest.fenced_producers),
            is_batch_log_failing=bool(self._writes.failure_ages.keys() - {WriteQueue.LEDGER}),
        )

    def _compute_time_scale_s(self, kind: RowKind) -> float:
        """Transactions and reports have the same one, even if they are the alliance's first."""
        has_late_labels = (
            kind is not RowKind.LABELLED or self._shared.rule.state.intercept_index > 0
        )
        return self._schedule.compute_time_scale_s(self.schedule_round, has_late_labels)

    def _is_joining(self) -> bool:
        return self._shared.is_joining or (self.published_round is None and self._clock.is_disputed)

    def _get_corrected_wall_s(self) -> float:
        return self._now.wall_s - self._clock.get_wall_error_s(self._now)

    def _schedule_background_work(self) -> None:
        tick = self._peers.tick
        self._writes.advance_rounds(tick - self._background_tick)
        self._background_tick = tick
        if tick >= self._checkpoint_tick:
            self._checkpoint_tick += CHECKPOINT_INTERVAL_TICKS
            self._store_sharing_state(min_round_count=CHECKPOINT_INTERVAL_TICKS)

    def _update_state(self, has_neighbor: bool) -> tuple[int | None, bool]:
        """Renew the reservation and admit rows. Return the round's number, and if it releases."""
        tick = self._peers.tick
        round_count, self._state_update_tick = tick - self._state_update_tick, tick
        time = self._read_time(round_count)
        round_number = self._select_round_number(time, has_neighbor)
        is_releasing = self._authorize_release(round_number, time)
        is_enabled = self.schedule_round > 0 and not self.is_suspended
        cycle, is_deferred = self.schedule_round // CYCLE_ROUND_COUNT, self._shared.is_outdated
        self._gate.admit_rows(time, self._shared.weighting, is_enabled, cycle, is_deferred)
        return round_number, is_releasing

    def _read_time(self, round_count: int) -> RoundTime:
        now, had_time = self._now, self._time.is_agreed
        # A learner that is joining may have too few neighbors for their median to mean anything.
        votes_s = [] if self._is_joining() else self._peers.list_wall_offsets_s()
        time = self._time.read_time(now, self.schedule_round, votes_s)
        if time.is_resumed and had_time:
            self._add_event("warning", "clock_jumped", consequence="unstored sums are discarded")
        uptime_s = now.monotonic_s - self._time.start_monotonic_s
        wall_s = self._get_corrected_wall_s()
        self._ledger.advance_time(time, wall_s, now.wall_s, uptime_s, round_count)
        if (discarded_indexes := self._gate.advance_time(time)) is not None:
            self._shared.reset_windows(discarded_indexes)
        return time

    def _store_sharing_state(self, min_round_count: int) -> None:
        """Queue a checkpoint with the windows that stay open for over `min_round_count` rounds."""
        shared, time = self._shared, self._time
        round_counts = shared.count_hold_rounds(min_round_count)
        # The margin lets a window close as planned, although agreed times fluctuate.
        margin_s = CYCLE_ROUND_COUNT * time.round_interval_s + time.tolerance_s
        durations_s = round_counts * time.round_interval_s - margin_s
        windows = self._gate.store_windows(durations_s)
        window_plan = shared.encode_windows(windows.decode_indexes())
        self._writes.request_checkpoint(
            SharingCheckpoint(shared.encode_checkpoint(), windows, window_plan)
        )

    def _select_round_number(self, time: RoundTime, has_neighbor: bool) -> int | None:
        """Update the state. Return the round's number, if it is unused and durably reserved."""
        ledger, rounds = self._ledger, self._rounds
        is_searching = self.published_round is None and self._peers.tick <= JOIN_TIMEOUT_TICKS
        is_joining = self._is_joining() if has_neighbor else is_searching
        round_number = None
        if not is_joining or time.is_agreed:  # by now the neighbors have corrected a wrong clock
            uptime_s = self._now.monotonic_s - self._start.monotonic_s
            uptime_rounds, base_round = (
                int(uptime_s / self._time.round_interval_s),
                self.schedule_round,
            )
            rounds.is_confirmed |= time.is_agreed or self._peers.is_round_confirmed()
            if not rounds.is_confirmed:
                base_round = rounds.limit_unconfirmed_round(base_round, uptime_rounds)
            is_unused = rounds.advance_round(base_round, uptime_rounds)
            ledger.reserve_ahead(base_round, rounds.offset, time, has_neighbor)
            if is_unused and not is_joining and ledger.is_round_reserved(rounds.current_round):
                round_number = rounds.current_round
        if self.is_superseded:
            state = LearnerState.SUPERSEDED
        elif ledger.draft.is_exhausted:
            state = LearnerState.EXHAUSTED
        elif ledger.is_failing and not (round_number and ledger.is_release_allowed(round_number)):
            state = LearnerState.STORAGE_FAILED
        elif is_joining or (round_number is None and self.published_round is None):
            state = LearnerState.JOINING
        elif not has_neighbor:
            state = LearnerState.ISOLATED
        else:
            state = LearnerState.WAITING if self.schedule_round <= 0 else LearnerState.ACTIVE
        if state is not self._state:
            level = "info" if state in HEALTHY_STATES else "warning"
            self._add_event(level, "state_changed", state=state.value)
            self._state = state
        return round_number

    def _authorize_release(self, round_number: int | None, time: RoundTime) -> bool:
        """Return whether this round has a release, and record why no row enters it, if so."""
        if self._state is not LearnerState.ACTIVE:
            self._pause_reason = PauseReason.NOT_ACTIVE
        elif self.is_suspended:
            self._pause_reason = PauseReason.SETTINGS_UNREADABLE
        elif not self._ledger.is_release_allowed(self._rounds.current_round):
            self._pause_reason = PauseReason.LEDGER_BEHIND
        elif round_number is None:
            self._pause_reason = PauseReason.CLOCK_BEHIND_LEDGER
        else:
            self._pause_reason = None
            if time.start_s - time.time_s > self._time.tolerance_s + self._time.round_interval_s:
                self._pause_reason = PauseReason.CLOCK_DISAGREES
            elif self._logged.scheduler.is_behind_watermarks(time):
                self._pause_reason = PauseReason.CLOCK_BEHIND_LEDGER
            return True
        return False

    def _publish_snapshot(self, round_number: int) -> None:
        """After a known disk loss, wait for the model and the time of any other members."""
        if self._ledger.draft.is_state_lost:
            if self.published_round is not None:
                self._ledger.update_draft(is_state_lost=False)
            elif len(self._peers.member_ids) > 1 and (
                self._shared.is_state_lost or not self._rounds.is_confirmed
            ):
                return
        shared = self._shared
        self._publisher.publish_snapshot(
            round_number, shared.parameters, shared.summary, shared.update_count
        )

    def _add_event(self, level: str, name: str, **fields: str | int | float) -> None:
        self._events.append(LogEvent(level, name, fields))
