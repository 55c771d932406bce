"""One checker per promise, for one member over all of its processes.

The checkers use the product's decoders for frames and records, and none of its decisions.
"""

import zlib

from meshwell.core import BatchResult, Learner, Outcome, Snapshot
from meshwell.features import EncodedBatch
from meshwell.gossip import decode_frame, decode_release
from meshwell.testbed.simulation.checkers.evidence import EvidenceTracker
from meshwell.testbed.simulation.checkers.ingest import IngestChecker
from meshwell.testbed.simulation.checkers.leaks import CANARY, LeakChecker
from meshwell.testbed.simulation.checkers.rounds import ReleaseChecker, SnapshotChecker
from meshwell.testbed.simulation.checkers.spend import DATA_DIRECTORY, SpendChecker
from meshwell.testbed.simulation.checkers.violations import Violation, ViolationLog
from meshwell.testbed.simulation.disk import SimulatedDisk

__all__ = ["CANARY", "DATA_DIRECTORY", "Checkers", "Violation"]


class Checkers:
    """Passes each observation to the checkers that need it."""

    def __init__(self, slot: int, parameter_count: int, disk: SimulatedDisk) -> None:
        self.log = ViolationLog(slot)
        self.leaks = LeakChecker(self.log, parameter_count)
        self.spend = SpendChecker(self.log, disk)
        self.releases = ReleaseChecker(self.log)
        self.ingest = IngestChecker(self.log)
        self.snapshots = SnapshotChecker(self.log)
        # Covers every release and the round in which it was sent, to compare two runs.
        self.trace_checksum = 0
        self.unproven_loss_count = 0
        self._evidence = EvidenceTracker()
        self._is_loss_known = False

    def observe_process_start(self) -> None:
        self.leaks.start_process()
        self.spend.start_process()
        self.snapshots.start_process()

    def observe_disk_loss(self, is_loss_known: bool) -> None:
        """With `is_loss_known`, the disk itself shows the loss, so no promise needs a neighbor."""
        self.spend.record_disk_loss()
        self.ingest.record_disk_loss()
        if not is_loss_known:
            self._evidence.record_disk_loss()
        self._is_loss_known = is_loss_known

    def observe_submission(self, sequence: int, batch: EncodedBatch) -> EncodedBatch:
        """Return the batch to submit, tagged so that its rows can be traced."""
        self.ingest.record_submission(sequence, batch)
        return self.leaks.tag_batch(sequence, batch)

    def observe_result(self, sequence: int, result: BatchResult) -> None:
        self._is_loss_known |= result.outcome is Outcome.SEQUENCE_GAP
        self.ingest.check_result(sequence, result)

    def observe_received_frame(self, frame: bytes) -> None:
        if self._evidence.has_unproven_loss:
            self._evidence.record_echo(decode_frame(frame).echo)

    def observe_snapshot(self, snapshot: Snapshot | None) -> None:
        if snapshot is not None:
            self._use_round(snapshot.round)
        self.snapshots.check_snapshot(snapshot)

    def observe_sent_frame(self, data: bytes) -> None:
        frame = decode_frame(data)
        self.leaks.check_bytes(data[: len(data) - len(frame.release)])
        if frame.release and frame.release != self.releases.last_release:
            self._check_release(frame.release)
        self._evidence.record_sent_evidence(frame.evidence)

    def check_learner(self, learner: Learner, producer_id: str) -> None:
        status = learner.get_status()
        self.spend.check_status(status)
        self.ingest.check_state(status.transaction_count, learner.get_producer(producer_id))

    def _use_round(self, round_number: int) -> None:
        """A learner that has had no proof of a lost disk starts a new history with this round."""
        if self._evidence.has_unproven_loss:
            self.unproven_loss_count += 1
            for checker in (self._evidence, self.spend, self.releases, self.snapshots):
                checker.forget_history()
            if not self._is_loss_known:
                self.leaks.forget_history()
        self._evidence.highest_round = max(self._evidence.highest_round, round_number)

    def _check_release(self, release: bytes) -> None:
        round_number = decode_release(release).round
        self._use_round(round_number)
        self.trace_checksum = zlib.crc32(release, self.trace_checksum + self.log.round_index)
        self.leaks.check_bytes(release)
        self.leaks.check_release(release)
        self.spend.check_release(round_number)
        self.releases.check_release(round_number, release)
