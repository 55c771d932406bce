"""One member's machine: its clock, disk, network interface, producer and learner process."""

import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import msgspec

from meshwell.config import Alliance, ShareDelays
from meshwell.config.card import MAX_DECLARED_RATE
from meshwell.core import Learner, LearnerSettings, LearnerStatus, Snapshot, WriteQueue
from meshwell.storage import CorruptionError, StorageError
from meshwell.storage.key_segments import BLOCK_BYTES, BLOCK_CAPACITY
from meshwell.storage.segments import SEGMENT_PATTERN
from meshwell_testbed import attacks, faults, records
from meshwell_testbed.checker import Violation
from meshwell_testbed.faults import Fault, FaultType, select_faults
from meshwell_testbed.feed import Feed, MemberRows
from meshwell_testbed.recorder import LedgerReader, Recorder, RecordingLearner
from meshwell_testbed.simulation.adversary import Adversary
from meshwell_testbed.simulation.clock import MachineClock
from meshwell_testbed.simulation.disk import SimulatedCrash, SimulatedDisk
from meshwell_testbed.simulation.network import Message, NetworkInterface
from meshwell_testbed.simulation.observer import Observer
from meshwell_testbed.simulation.process import (
    DATA_DIRECTORY,
    START_MARKER_PATH,
    LearnerProcess,
    SeededRandomSource,
    mark_image_restored,
)
from meshwell_testbed.simulation.producer import SimulatedProducer
from meshwell_testbed.simulation.retention import ModelLoss, ModelTrace
from meshwell_testbed.simulation.settings import BOOT_ROUND, SimulationError, SimulationSettings
from meshwell_testbed.simulation.timeline import FaultTimeline
from meshwell_testbed.workload import RowSource

RESTART_DELAY_ROUNDS = 1
STATUS_INTERVAL_ROUNDS = 25
# Per round, while a fault on the disk is active, so that the fault also meets checkpoints.
CHECKPOINT_PROBABILITY = 0.05


@dataclass(frozen=True)
class MachineReport:
    status: LearnerStatus | None  # None while no learner runs.
    violations: list[Violation]
    event_counts: Counter[str]
    row_counts: Counter[str]
    trace_checksum: int
    sent_bytes: int
    backlog_rounds: int  # The age of the oldest batch without an acknowledgement.
    publication_age_s: float
    sharing_age_s: float
    file_sizes: dict[Path, int]
    open_file_count: int
    recovery_read_bytes: Counter[Path]  # What the latest start read from the disk.
    model_trace: ModelTrace


class Machine:
    def __init__(
        self,
        slot: int,
        settings: SimulationSettings,
        alliance: Alliance,
        workload: RowSource,
        rows: MemberRows,
        adversary: Adversary | None,
        id_stride: int,
    ) -> None:
        self.slot, self.alliance = slot, alliance
        self._settings, self._id_stride = settings, id_stride
        self._rng = settings.create_rng("machine", slot)
        self.network = NetworkInterface(slot, settings, self._rng)
        self._clock = MachineClock(settings.origin_s, settings.tick_interval_s)
        self.disk = SimulatedDisk(self._rng)
        self.disk.on_operation = self._count_operation
        self._observer = observer = Observer(slot, settings, workload)
        feed = Feed(settings, slot, rows, settings.origin_s)
        self._producer = SimulatedProducer(
            feed, slot % 2 == 1, observer.add_entry, observer.get_time
        )
        self.network.on_send = partial(self._count_operation, "send")
        self.network.dishonest_slots = adversary.slots if adversary else frozenset()
        self._is_adversary = slot in self.network.dishonest_slots
        if adversary and self._is_adversary:
            self.network.attacker = adversary.create_attacker(slot, alliance)
        self.process: LearnerProcess | None = None
        self.apply_settings(settings.create_learner_settings(alliance.members[slot]))
        self._round_index = self._restart_round = BOOT_ROUND
        self._is_powered = True
        self._scheduled_faults: defaultdict[int, list[Fault]] = defaultdict(list)
        self._active_faults: list[Fault] = []
        self._image_rounds: set[int] = set()
        self._images: dict[int, dict[Path, bytes]] = {}  # By the round in which each was saved.
        self._timeline = FaultTimeline(settings, [])
        self._damaged_paths: set[Path] = set()
        self._operation_counts: Counter[Fault] = Counter()
        self._recovery_read_bytes: Counter[Path] = Counter()

    def add_faults(self, new_faults: Sequence[Fault]) -> None:
        self._producer.feed.add_faults(new_faults)
        self._timeline.faults += new_faults
        for fault in new_faults:
            if isinstance(fault, faults.Attack):
                self.network.dishonest_slots |= frozenset(fault.members)
            if self.slot in fault.members or isinstance(fault, faults.Declaration):
                self._scheduled_faults[_get_start_round(fault)].append(fault)
                if isinstance(fault, faults.DiskRollback):
                    self._image_rounds.add(_get_start_round(fault) - fault.age_rounds)

    def apply_settings(self, settings: LearnerSettings) -> None:
        """Edit the member file. No fault of the disk reverts it."""
        self.learner_settings, observer = settings, self._observer
        observer.add_entry(records.CapSet(observer.time_s, settings.epsilon_cap, settings.delta))
        if self.process is not None:
            self.process.learner.apply_settings(settings, self.alliance)

    def get_learner(self) -> Learner:
        if self.process is None:
            raise SimulationError(f"member {self.slot} has no running learner")
        return self.process.learner

    def get_snapshot(self) -> Snapshot | None:
        return self.process.learner.get_snapshot() if self.process else None

    def create_report(self) -> MachineReport:
        observer = self._observer
        if self.process is not None:
            observer.record_status(self.process.learner)
        batch = self._producer.feed.get_batch(self._round_index)
        return MachineReport(
            self.process.learner.get_status() if self.process else None,
            observer.checker.find_violations(),
            observer.event_counts.copy(),
            observer.tally.counts.copy(),
            observer.trace_checksum,
            self.network.sent_bytes,
            self._round_index - batch.round if batch else 0,
            observer.time_s - observer.last_publication_s,
            observer.time_s - observer.last_sharing_s,
            self.disk.get_file_sizes(),
            len(self.disk.open_handles),
            self._recovery_read_bytes,
            observer.model_trace.copy(),
        )

    def run_tick(self, tick: int) -> list[Message]:
        """Run one tick, and return the messages that were sent."""
        self._round_index, tick_in_round = divmod(tick, self._settings.ticks_per_round)
        self._observer.time_s = self._settings.origin_s + tick * self._settings.tick_interval_s
        self._observer.round_index = self._round_index
        self.network.start_tick(tick)
        self._producer.start_tick()
        if tick_in_round == 0:
            self._update_faults()
        pauses = self._get_faults(faults.Pause)
        self._clock.start_tick(tick, any(pause.is_clock_suspended for pause in pauses))
        try:
            if not pauses:
                self._run_process(tick)
        except SimulatedCrash:
            self._end_process()
        except Exception:
            self._observer.add_error(traceback.format_exc(limit=-3))
            self._end_process()
        if self.process is None:
            self.network.discard_messages(self._is_powered)
        return self.network.take_sent_messages()

    def _start_process(self) -> Learner:
        observer = self._observer
        self._is_powered = True
        self.disk.read_bytes.clear()
        observer.event_counts["start"] += 1
        observer.add_entry(records.ProcessStarted(observer.time_s))
        seed = self._settings.create_rng("noise", self.slot, observer.event_counts["start"])
        self.process = LearnerProcess(
            self._select_learner_type(),
            self.learner_settings,
            self.alliance,
            self.disk,
            SeededRandomSource(seed.getrandbits(64)),
            self._clock.get_instant(),
        )
        if not self._settings.has_refits:
            self.process.queues = tuple(x for x in WriteQueue if x is not WriteQueue.REFITS)
        self._recovery_read_bytes = self.disk.read_bytes.copy()
        self._producer.connect_learner(self.process.learner)
        observer.record_status(self.process.learner)
        return self.process.learner

    def _end_process(self) -> None:
        self.process = None
        self._restart_round = self._round_index + RESTART_DELAY_ROUNDS
        self.disk.open_handles.clear()
        self.network.drop_connections(self._is_powered)

    def _replace_disk(
        self, image_round: int | None, keeps_marker: bool, is_declared: bool = False
    ) -> None:
        """Load the image of `image_round`, or with None an empty one."""
        self._end_process()
        image = {} if image_round is None else self._images[image_round]
        if keeps_marker:
            image = {path: data for path, data in image.items() if path.parent == DATA_DIRECTORY}
            image |= self.disk.read_directory(START_MARKER_PATH.parent)
        has_marker = keeps_marker and START_MARKER_PATH in image
        if is_declared:
            try:
                wall_s = self._clock.get_instant().wall_s
                image = mark_image_restored(image, self.learner_settings, wall_s)
            except CorruptionError:  # A damaged backup restores nothing.
                self._replace_disk(None, keeps_marker)
                return
        self.disk.load_image(image)
        if image_round is None:  # Segment ids are used again.
            self._damaged_paths.clear()
        is_detectable = is_declared or (has_marker and image_round is None)
        timeline, slot, loss_round = self._timeline, self.slot, self._round_index
        may_lose_offset = not keeps_marker and timeline.may_lose_offset(slot, loss_round)
        entry = records.DiskLost(
            self._observer.time_s,
            image_round,
            not keeps_marker,
            timeline.is_time_lost(slot, loss_round),
            timeline.may_lose_round(slot, loss_round),
            self._settings.start_round + loss_round if may_lose_offset else None,
            may_lose_model=True,  # `check_retention` decides that, from all members' traces.
        )
        self._observer.add_entry(entry)
        self._observer.model_trace.append(ModelLoss(self._round_index, image_round, is_detectable))

    def _run_process(self, tick: int) -> None:
        if self._get_faults(faults.Outage):
            if self.process is not None:  # The other outages have already ended the process.
                self.process.learner.stop_sharing()
                self.process.run_writes(0.0, self._rng)
                self._end_process()
            return
        if self.process is None and self._round_index >= self._restart_round:
            self._start_process_or_repair_disk()
        if (process := self.process) is None:
            return
        learner = process.learner
        process.random_source.select_stream(tick)
        disk_faults = self._get_faults(faults.DiskFault)
        crash_faults = self._get_faults(faults.CrashAtOperation)
        if (disk_faults or crash_faults) and self._rng.random() < CHECKPOINT_PROBABILITY:
            learner.request_checkpoint()
        delay_ticks = sum(f.sync_delay_s for f in disk_faults) / self._settings.tick_interval_s
        process.start_tick()
        self.network.handle_messages(learner)
        while self._producer.send_batch(learner, self._round_index):
            process.run_writes(delay_ticks, self._rng)
        while self._clock.is_due(learner.next_deadline_s):
            now = self._clock.get_instant(learner.next_deadline_s)
            if self.slot % 2:  # On the other machines, a pause also freezes the heartbeat.
                learner.heartbeat_s = 0.0, now.monotonic_s
            output = self.network.run_round(learner, now)
            self._observer.event_counts.update(event.name for event in output.events)
        process.run_writes(delay_ticks, self._rng)
        self._observer.record_snapshot(learner)
        if self._round_index % STATUS_INTERVAL_ROUNDS == 0:
            self._observer.record_status(learner)

    def _select_learner_type(self) -> Callable[..., Learner]:
        if self._is_adversary:
            return Learner
        open_view, observer = self.disk.open_durable_view, self._observer
        ledger = LedgerReader(lambda name: nullcontext(open_view(DATA_DIRECTORY / name)))
        recorder = Recorder(
            observer.add_entry,
            observer.get_time,
            ledger,
            self._id_stride,
        )
        return partial(RecordingLearner, recorder)

    def _start_process_or_repair_disk(self) -> None:
        try:
            self._start_process()
        except CorruptionError as error:
            # A damaged segment or start marker must not cost the rows and the model in the logs.
            is_redundant = error.path.match(SEGMENT_PATTERN) or error.path == START_MARKER_PATH
            if not self._observer.event_counts["BitFlip"] or is_redundant:
                self._observer.add_error(str(error))
            self._observer.event_counts["corruption_detected"] += 1
            self._replace_disk(None, keeps_marker=True)
        except StorageError:
            self._end_process()

    def _record_segment_damage(self, path: Path, file_sizes: dict[Path, int]) -> None:
        """`file_sizes` is from before the damage."""
        self._observer.event_counts["segment_damaged"] += 1
        self._damaged_paths.add(path)
        pattern = f"*segment-{path.name.rpartition('-')[2]}"
        if sum(item.match(pattern) for item in self._damaged_paths) > 1:
            file_count = sum(item.match(pattern) for item in file_sizes)
            id_count = max(1, file_count - 1) * file_sizes[path] * BLOCK_CAPACITY // BLOCK_BYTES
            self._observer.event_counts["ids_lost"] += 1
            self._observer.add_entry(records.IdsDamaged(self._observer.time_s, id_count))

    def _lose_power(self) -> None:
        self._is_powered = False
        self.disk.lose_power()
        self._clock.reset_monotonic_clock()

    def _get_faults(self, fault_type: type[FaultType]) -> list[FaultType]:
        return select_faults(self._active_faults, fault_type) if self._active_faults else []

    def _count_operation(self, operation: str) -> None:
        for fault in self._get_faults(faults.CrashAtOperation):
            if fault.operation not in (operation, "any"):
                continue
            self._operation_counts[fault] += 1
            if self._operation_counts[fault] == fault.skip_count + 1:
                if fault.is_repeated:
                    self._operation_counts[fault] = self._rng.randint(0, fault.skip_count)
                if fault.is_power_loss:
                    self._lose_power()
                self._observer.event_counts[f"crash_at_{operation}"] += 1
                raise SimulatedCrash

    def _update_faults(self) -> None:
        if self._round_index in self._image_rounds:
            self._observer.add_entry(records.ImageSaved(self._observer.time_s, self._round_index))
            self._images[self._round_index] = self.disk.get_durable_image()
        new_faults = self._scheduled_faults.pop(self._round_index, [])
        if not new_faults and not self._active_faults:
            return
        for fault in new_faults:
            self._observer.event_counts[type(fault).__name__] += 1
            self._begin_fault(fault)
        self._active_faults = [
            fault
            for fault in self._active_faults + new_faults
            if fault.end_round is None or fault.end_round > self._round_index
        ]
        self.network.faults = self._get_faults(faults.LinkFault)
        if not (self._is_adversary or self._get_faults(faults.Attack)):
            self.network.attacker = None
        self._clock.faults = self._get_faults(faults.ClockFault)
        disk_faults = self._get_faults(faults.DiskFault)
        self.disk.is_full = any(fault.is_full for fault in disk_faults)
        self.disk.sync_failure_probability = sum(f.sync_failure_probability for f in disk_faults)
        self.disk.read_failure_probability = sum(f.read_failure_probability for f in disk_faults)

    def _begin_fault(self, fault: Fault) -> None:
        match fault:
            case faults.Crash():
                if fault.is_power_loss:
                    self._lose_power()
                self._end_process()
            case faults.BitFlip():
                self._lose_power()
                self._end_process()
                if (path := self.disk.flip_bit(fault.file_pattern)) and path.match(SEGMENT_PATTERN):
                    self._record_segment_damage(path, self.disk.get_file_sizes())
            case faults.SegmentDamage():
                file_sizes = self.disk.get_file_sizes()
                if path := self.disk.damage_file(SEGMENT_PATTERN, fault.is_truncation):
                    self._record_segment_damage(path, file_sizes)
            case faults.DiskWipe():
                self._replace_disk(None, keeps_marker=not fault.is_machine_replaced)
            case faults.DiskRollback():
                image_round = _get_start_round(fault) - fault.age_rounds
                self._replace_disk(
                    image_round if image_round in self._images else None,
                    fault.is_declared or fault.is_data_only,
                    fault.is_declared,
                )
            case faults.Declaration():
                self.alliance = _scale_declared_rates(self.alliance, fault)
                self.apply_settings(self.learner_settings)
            case faults.Attack():
                settings = self._settings
                adversary = attacks.create_adversary(
                    fault.name, 1, settings.member_count, settings.seed
                )
                self._end_process()  # An attacker must see each cycle from its first frame.
                self.network.attacker = adversary.create_attacker(self.slot, self.alliance)
            case faults.SettingsChange():
                self.apply_settings(_scale_settings(self.learner_settings, fault))


def _get_start_round(fault: Fault) -> int:
    return fault.start_round or BOOT_ROUND


def _scale_declared_rates(alliance: Alliance, declaration: faults.Declaration) -> Alliance:
    members = tuple(
        msgspec.structs.replace(
            entry,
            declared_rate=min(entry.declared_rate * declaration.rate_factor, MAX_DECLARED_RATE),
        )
        if entry.slot in declaration.members
        else entry
        for entry in alliance.members
    )
    return msgspec.structs.replace(alliance, version=alliance.version + 1, members=members)


def _scale_settings(settings: LearnerSettings, change: faults.SettingsChange) -> LearnerSettings:
    delays_s = msgspec.structs.astuple(settings.share_delay_s)
    return replace(
        settings,
        epsilon_cap=settings.epsilon_cap * change.cap_factor,
        noise_multiplier=settings.select_noise_multiplier() * change.noise_factor,
        share_delay_s=ShareDelays(*(delay_s * change.share_delay_factor for delay_s in delays_s)),
    )
