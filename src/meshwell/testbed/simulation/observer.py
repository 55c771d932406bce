"""Watches one simulated member over all of its processes, and checks its record as it grows."""

import zlib
from collections import Counter

import msgspec
import numpy as np

from meshwell.core import Learner
from meshwell.testbed import records
from meshwell.testbed.checker import MemberChecker
from meshwell.testbed.row_tally import RowTally
from meshwell.testbed.simulation.settings import SimulationSettings


class Observer:
    def __init__(self, slot: int, settings: SimulationSettings) -> None:
        self.checker = MemberChecker(slot, settings.origin_s, settings.schedule.round_interval_s)
        self.tally = RowTally()
        self.time_s = 0.0  # The true time, whatever the member's clock says.
        self.event_counts: Counter[str] = Counter()
        self.trace_checksum = 0  # Of every release and its time, to compare two runs.
        self.last_publication_s = self.last_sharing_s = settings.origin_s
        self._published_round: int | None = None
        sizes = np.array(settings.features.field_sizes)
        offsets = np.arange(records.PROBE_ROW_COUNT)[:, None] % sizes
        self._probe_indexes = (sizes.cumsum() - sizes + offsets).astype(np.uint16)

    def get_time(self) -> float:
        return self.time_s

    def add_entry(self, entry: records.Entry) -> None:
        self.checker.add_entry(entry)
        self.tally.add_entry(entry)
        if isinstance(entry, records.ReleaseSent):
            trace = repr((entry.time_s, entry.digest)).encode()
            self.trace_checksum = zlib.crc32(trace, self.trace_checksum)
        elif isinstance(entry, records.RowsShared):
            self.last_sharing_s = entry.time_s
        elif isinstance(entry, records.ProcessStarted) and self.event_counts["start"] == 1:
            self.last_sharing_s = max(self.last_sharing_s, entry.time_s)  # Earlier rows are fenced.

    def add_error(self, message: str) -> None:
        self.checker.add_violation("error", self.time_s, message)

    def record_status(self, learner: Learner) -> None:
        self.add_entry(records.StatusRequested(self.time_s))
        status = msgspec.convert(learner.get_status(), records.ObservedStatus, from_attributes=True)
        self.add_entry(records.StatusReceived(self.time_s, status))

    def record_snapshot(self, learner: Learner) -> None:
        if (round_number := learner.published_round) is None:
            self.add_entry(records.SnapshotRefused(self.time_s))
            return
        if round_number != self._published_round:
            self._published_round, self.last_publication_s = round_number, self.time_s
        scores = learner.score_rows(self._probe_indexes, use_snapshot=True).tolist()
        self.add_entry(records.create_snapshot_entry(self.time_s, round_number, scores))
