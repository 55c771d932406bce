"""One member's machine: its clock, disk, network interface, producer and learner process."""

import hashlib
import traceback
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

from meshwell.arrays import Float64Array, IndexArray
from meshwell.config import Alliance
from meshwell.core import LearnerSettings, LearnerStatus, Snapshot, get_witness_path
from meshwell.gossip import PeerProtocolError
from meshwell.privacy import DEFAULT_DELTA
from meshwell.storage import CorruptionError, StorageError
from meshwell.testbed.simulation import faults
from meshwell.testbed.simulation.adversary import Adversary
from meshwell.testbed.simulation.checkers import CANARY, DATA_DIRECTORY, Checkers, Violation
from meshwell.testbed.simulation.clock import MachineClock
from meshwell.testbed.simulation.disk import SimulatedCrash, SimulatedDisk
from meshwell.testbed.simulation.faults import Fault
from meshwell.testbed.simulation.network import Message, NetworkInterface
from meshwell.testbed.simulation.probes import ACTIVE_CHECKERS
from meshwell.testbed.simulation.process import (
    START_MARKER_PATH,
    LearnerProcess,
    SeededRandomSource,
    mark_image_restored,
)
from meshwell.testbed.simulation.producer import PRODUCER_ID, Producer, SharedStream
from meshwell.testbed.simulation.settings import BOOT_ROUND, SimulationError, SimulationSettings

RESTART_DELAY_ROUNDS = 3
STATUS_CHECK_INTERVAL_ROUNDS = 25
# Per round, while a fault on the disk is active, so that the fault also meets checkpoints.
CHECKPOINT_PROBABILITY = 0.05

FaultType = TypeVar("FaultType", bound=Fault)


@dataclass(frozen=True)
class MachineReport:
    status: LearnerStatus | None  # None while no learner runs.
    violations: list[Violation]
    violation_count: int
    event_counts: Counter[str]
    trace_checksum: int
    backlog_count: int
    last_publication_index: int
    file_sizes: dict[Path, int]
    open_file_count: int
    recovery_read_bytes: int  # What the latest start read from the disk.


class Machine:
    def __init__(
        self,
        slot: int,
        settings: SimulationSettings,
        alliance: Alliance,
        stream: SharedStream,
        adversary: Adversary | None,
    ) -> None:
        self.slot = slot
        self._settings, self._alliance = settings, alliance
        self._rng = settings.create_rng("machine", slot)
        self.network = NetworkInterface(slot, settings.ticks_per_round, self._rng)
        interval_s = settings.schedule.round_interval_s
        self._clock = MachineClock(
            alliance.genesis_time_s + settings.start_round * interval_s,
            interval_s / settings.ticks_per_round,
        )
        self._disk = SimulatedDisk(self._rng)
        self._disk.on_operation = self._count_operation
        self._checkers = Checkers(slot, settings.features.parameter_count, self._disk)
        self._producer = Producer(slot, stream, self._checkers)
        self._dishonest_slots = adversary.slots if adversary else frozenset()
        self._attacker = None
        if adversary is not None and slot in adversary.slots:
            self._attacker = adversary.create_attacker(slot, alliance)
        member = alliance.members[slot]
        evidence_key = CANARY.encode() + hashlib.sha256(member.id.encode()).digest()
        self._learner_settings = LearnerSettings(
            member.id,
            settings.get_epsilon_cap(slot),
            DEFAULT_DELTA,
            member.noise_multiplier,
            evidence_key[:32],
        )
        self._checkers.spend.set_cap(self._learner_settings.epsilon_cap)
        self._process: LearnerProcess | None = None
        self._round_index = self._restart_round = self._power_loss_round = BOOT_ROUND
        self._is_powered = True
        self._scheduled_faults: defaultdict[int, list[Fault]] = defaultdict(list)
        self._active_faults: list[Fault] = []
        self._rollbacks: defaultdict[int, list[Fault]] = defaultdict(list)  # By backup round.
        self._backups: dict[Fault, dict[Path, bytes]] = {}
        self._operation_counts: Counter[Fault] = Counter()
        self._event_counts: Counter[str] = Counter()
        self._recovery_read_bytes = 0

    def add_faults(self, new_faults: Sequence[Fault]) -> None:
        for fault in new_faults:
            if self.slot in fault.members:
                self._scheduled_faults[fault.start_round or BOOT_ROUND].append(fault)
                if isinstance(fault, faults.DiskRollback):
                    self._rollbacks[fault.start_round - fault.age_rounds].append(fault)

    def get_snapshot(self) -> Snapshot | None:
        return self._process.learner.get_snapshot() if self._process else None

    def score_rows(self, indexes_by_slot: Sequence[IndexArray], use_snapshot: bool) -> Float64Array:
        if self._process is None:
            raise SimulationError(f"member {self.slot} has no running learner to score with")
        return self._process.learner.score(indexes_by_slot[self.slot], use_snapshot)

    def create_report(self) -> MachineReport:
        if self._process is not None:
            self._checkers.check_learner(self._process.learner, PRODUCER_ID)
        return MachineReport(
            self._process.learner.get_status() if self._process else None,
            list(self._checkers.log.violations),
            self._checkers.log.violation_count,
            self._event_counts + Counter(unproven_disk_loss=self._checkers.unproven_loss_count),
            self._checkers.trace_checksum,
            self._producer.backlog_count,
            self._checkers.snapshots.last_publication_index,
            self._disk.get_file_sizes(),
            len(self._disk.open_handles),
            self._recovery_read_bytes,
        )

    def run_tick(self, tick: int) -> list[Message]:
        """Run one tick, and return the messages that were sent."""
        self._round_index, tick_in_round = divmod(tick, self._settings.ticks_per_round)
        self._checkers.log.round_index = self._round_index
        self.network.start_tick(tick)
        token = ACTIVE_CHECKERS.set(self._checkers)
        if tick_in_round == 0:
            self._update_faults()
            if self._round_index >= 0:
                self._producer.add_stream_round(self._round_index)
        self._producer.start_tick(bool(self._get_faults(faults.ProducerStall)))
        pauses = self._get_faults(faults.Pause)
        self._clock.start_tick(tick, any(pause.is_clock_suspended for pause in pauses))
        try:
            if not pauses:
                self._run_process(tick)
        except SimulatedCrash:
            self._end_process()
        except Exception:
            self._checkers.log.add_violation("error", traceback.format_exc(limit=-3))
            self._end_process()
        if self._process is None:
            self.network.discard_messages(self._is_powered)
        ACTIVE_CHECKERS.reset(token)
        return self.network.take_sent_messages()

    def _run_process(self, tick: int) -> None:
        if self._get_faults(faults.Outage):
            if self._process is not None:  # The other outages have already ended the process.
                self._process.learner.request_checkpoint()
                self._process.run_writes(0.0, self._rng)
                self._end_process()
            return
        if self._process is None and self._round_index >= self._restart_round:
            self._start_process()
        if (process := self._process) is None:
            return
        learner = process.learner
        process.random_source.select_stream(tick)
        disk_faults = self._get_faults(faults.DiskFault)
        crash_faults = self._get_faults(faults.CrashAtOperation)
        if (disk_faults or crash_faults) and self._rng.random() < CHECKPOINT_PROBABILITY:
            learner.request_checkpoint()
        stall_probability = max((fault.stall_probability for fault in disk_faults), default=0.0)
        self.network.handle_messages(learner)
        while self._producer.send_request(learner):
            process.run_writes(stall_probability, self._rng)
        while self._clock.is_due(learner.next_deadline_s):
            self._run_round(process)
        process.run_writes(stall_probability, self._rng)
        if self._round_index % STATUS_CHECK_INTERVAL_ROUNDS == 0:
            self._checkers.check_learner(learner, PRODUCER_ID)

    def _run_round(self, process: LearnerProcess) -> None:
        learner = process.learner
        now = self._clock.get_instant(learner.next_deadline_s)
        for slot, frame in self.network.take_received_frames():
            if self._attacker is not None:
                self._attacker.observe_frame(slot, frame)
            try:
                learner.receive_frame(slot, frame, now)
                self._checkers.observe_received_frame(frame)
            except PeerProtocolError as error:
                if slot not in self._dishonest_slots:
                    self._checkers.log.add_violation("error", f"refused member {slot}: {error}")
                self.network.close_link(slot)
                learner.close_link(slot)
        output = learner.run_round(now)
        self._checkers.observe_snapshot(learner.get_snapshot())
        for event in output.events:
            self._event_counts[event.name] += 1
        for slot in output.close_slots:
            self.network.close_link(slot)
        frames = output.frames
        if self._attacker is not None:
            frames = self._attacker.rewrite_frames(self._round_index, frames)
        for slot, frame in frames:
            self._count_operation("send")
            if self._attacker is None:
                self._checkers.observe_sent_frame(frame)
            self.network.send_frame(slot, frame)
        learner.admit_rows()
        for slot in output.dial_slots:
            self.network.dial_peer(slot)

    def _start_process(self) -> None:
        self._is_powered = True
        self._disk.read_bytes = 0
        self._event_counts["start"] += 1
        self._checkers.observe_process_start()
        seed = self._settings.create_rng("noise", self.slot, self._event_counts["start"])
        source = SeededRandomSource(seed.getrandbits(64), self._checkers.leaks.add_random_bytes)
        try:
            self._process = LearnerProcess(
                self._learner_settings,
                self._alliance,
                self._disk,
                source,
                self._clock.get_instant(),
            )
        except CorruptionError as error:
            if not self._event_counts["BitFlip"]:
                self._checkers.log.add_violation("error", str(error))
            self._event_counts["corruption_detected"] += 1
            if error.path == START_MARKER_PATH:  # The operator empties it, and keeps the logs.
                self._disk.load_image(self._disk.get_durable_image() | {START_MARKER_PATH: b""})
                self._end_process()
            else:
                self._wipe_data_directory()
        except StorageError:
            self._end_process()
        else:
            self._recovery_read_bytes = self._disk.read_bytes
            self._producer.connect_learner(self._process.learner)
            self._checkers.check_learner(self._process.learner, PRODUCER_ID)

    def _end_process(self) -> None:
        self._process = None
        self._restart_round = self._round_index + RESTART_DELAY_ROUNDS
        self._disk.open_handles.clear()
        self.network.drop_connections(self._is_powered)

    def _lose_power(self) -> None:
        self._is_powered, self._power_loss_round = False, self._round_index
        self._disk.lose_power()
        self._clock.reset_monotonic_clock()

    def _wipe_data_directory(self) -> None:
        image = self._disk.read_directory(START_MARKER_PATH.parent)
        self._replace_disk(image, START_MARKER_PATH in image)

    def _roll_back_data_directory(self, fault: faults.DiskRollback) -> None:
        image = self._backups.pop(fault, {})
        image = {path: content for path, content in image.items() if path.parent == DATA_DIRECTORY}
        # The witness is not synced, and the simulated disk writes nothing back by itself.
        is_witness_current = self._power_loss_round < fault.start_round - fault.age_rounds
        image |= self._disk.read_directory(START_MARKER_PATH.parent)
        self._replace_disk(image, is_witness_current)

    def _replace_disk(self, image: dict[Path, bytes], is_loss_known: bool = False) -> None:
        self._disk.load_image(image)
        self._checkers.observe_disk_loss(is_loss_known)
        self._end_process()

    def _get_faults(self, fault_type: type[FaultType]) -> list[FaultType]:
        if not self._active_faults:
            return []
        return [fault for fault in self._active_faults if isinstance(fault, fault_type)]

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
                self._event_counts[f"crash_at_{operation}"] += 1
                raise SimulatedCrash

    def _update_faults(self) -> None:
        for fault in self._rollbacks.pop(self._round_index, []):
            self._backups[fault] = self._disk.get_durable_image()
        new_faults = self._scheduled_faults.pop(self._round_index, [])
        if not new_faults and not self._active_faults:
            return
        for fault in new_faults:
            self._event_counts[type(fault).__name__] += 1
            self._begin_fault(fault)
        self._active_faults = [
            fault
            for fault in self._active_faults + new_faults
            if fault.end_round is None or fault.end_round > self._round_index
        ]
        self.network.faults = self._get_faults(faults.LinkFault)
        self._clock.faults = self._get_faults(faults.ClockFault)
        disk_faults = self._get_faults(faults.DiskFault)
        self._disk.is_full = any(fault.is_full for fault in disk_faults)
        self._disk.sync_failure_probability = sum(f.sync_failure_probability for f in disk_faults)

    def _begin_fault(self, fault: Fault) -> None:
        match fault:
            case faults.Crash():
                if fault.is_power_loss:
                    self._lose_power()
                self._end_process()
            case faults.BitFlip():
                self._lose_power()
                self._end_process()
                self._disk.flip_bit(excluded_path=get_witness_path(START_MARKER_PATH))
            case faults.DiskWipe(is_machine_replaced=False):
                self._wipe_data_directory()
            case faults.DiskRollback(is_declared=True):
                image, wall_s = self._backups.pop(fault, {}), self._clock.get_instant().wall_s
                self._replace_disk(mark_image_restored(image, self._learner_settings, wall_s), True)
            case faults.DiskRollback(is_data_directory_only=True):
                self._roll_back_data_directory(fault)
            case faults.DiskWipe() | faults.DiskRollback():
                self._replace_disk(self._backups.pop(fault, {}))
            case faults.SettingsChange():
                current = self._learner_settings
                self._learner_settings = replace(
                    current,
                    epsilon_cap=current.epsilon_cap * fault.cap_factor,
                    noise_multiplier=(current.noise_multiplier or 0.0) * fault.noise_factor,
                )
                self._checkers.spend.set_cap(self._learner_settings.epsilon_cap)
                if self._process is not None:
                    self._process.learner.apply_settings(self._learner_settings, self._alliance)
