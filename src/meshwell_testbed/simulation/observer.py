"""Watches one simulated member over all of its processes, and checks its record as it grows."""

import zlib
from collections import Counter
from functools import lru_cache

import msgspec
import numpy as np
from msgspec.structs import replace

from meshwell.core import Learner
from meshwell.features import FeatureSpec
from meshwell_testbed import records
from meshwell_testbed.checker import MemberChecker
from meshwell_testbed.evaluation import Holdout, encode_holdout
from meshwell_testbed.evaluation.measures import compute_log_loss
from meshwell_testbed.row_tally import RowTally
from meshwell_testbed.simulation.retention import ModelSample, ModelTrace
from meshwell_testbed.simulation.settings import SimulationSettings
from meshwell_testbed.workload import RowSource, StandardWorkload

PROBE_ROW_COUNT, HOLDOUT_ROW_COUNT = 64, 1_000


@lru_cache(maxsize=8)
def _create_holdout(
    workload: StandardWorkload, features: FeatureSpec
) -> tuple[Holdout, float, float]:
    """Return rows, and the losses of the declared base rate and of the true model on them."""
    columns = workload.generate_holdout(0.0, HOLDOUT_ROW_COUNT, np.random.default_rng(0))
    holdout = encode_holdout(columns, features)
    base_loss, true_loss = (
        compute_log_loss(np.log(rates / (1 - rates)), holdout.targets)
        for rates in (np.array([workload.declared_base_rate]), holdout.targets)
    )
    return holdout, base_loss, true_loss


class Observer:
    def __init__(self, slot: int, settings: SimulationSettings, workload: RowSource) -> None:
        self.checker = MemberChecker(slot, settings.origin_s, settings.schedule.round_interval_s)
        self.tally = RowTally()
        self.time_s = 0.0  # The true time, whatever the member's clock says.
        self.event_counts: Counter[str] = Counter()
        self.trace_checksum = 0  # Of every release and its time, to compare two runs.
        self.last_publication_s = self.last_sharing_s = settings.origin_s
        self._published_round: int | None = None
        self.round_index = self._start_round = 0
        self.model_trace: ModelTrace = []
        self._content: tuple[bytes, bool] | None = None  # The probes' scores, and if published.
        self._served = records.SnapshotServed(0.0, 0, ())
        sizes = np.array(settings.features.field_sizes)
        offsets = np.random.default_rng(0).integers(sizes, size=(PROBE_ROW_COUNT, len(sizes)))
        self._probe_indexes = (sizes.cumsum() - sizes + offsets).astype(np.uint16)
        self._holdout = None  # The other workloads have baselines, and drift away from a holdout.
        if settings.is_small and isinstance(workload, StandardWorkload):
            self._holdout = _create_holdout(workload, settings.features)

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
        elif isinstance(entry, records.ProcessStarted):
            self._start_round, self._content = self.round_index, None
            if self.event_counts["start"] == 1:  # Earlier rows are fenced.
                self.last_sharing_s = max(self.last_sharing_s, entry.time_s)

    def add_error(self, message: str) -> None:
        self.checker.add_violation("error", self.time_s, message)

    def record_status(self, learner: Learner) -> None:
        self.add_entry(records.StatusRequested(self.time_s))
        status = msgspec.convert(learner.get_status(), records.ObservedStatus, from_attributes=True)
        self.add_entry(records.StatusReceived(self.time_s, status))

    def record_snapshot(self, learner: Learner) -> None:
        is_published = learner.published_round is not None
        if not is_published:
            self.add_entry(records.SnapshotRefused(self.time_s))
        round_number = learner.published_round if is_published else learner.scoring_round
        if round_number is None and not learner.can_score:
            return
        round_number = round_number or 0
        scores = learner.score_rows(self._probe_indexes, use_snapshot=True)
        if (content := (scores.tobytes(), is_published)) != self._content:
            self._content = content
            entry = records.create_snapshot_entry(self.time_s, round_number, scores.tolist())
            self._served, share = entry, self._measure_gain_share(learner)
            self.model_trace.append(
                ModelSample(self.round_index, entry, share or 0.0, self._start_round, is_published)
            )
        if is_published:
            if round_number != self._published_round:
                self._published_round, self.last_publication_s = round_number, self.time_s
            self.add_entry(replace(self._served, time_s=self.time_s, round=round_number))

    def _measure_gain_share(self, learner: Learner) -> float | None:
        if self._holdout is None:
            return None
        holdout, base_loss, true_loss = self._holdout
        scores = learner.score_rows(holdout.indexes, use_snapshot=True)
        loss = compute_log_loss(np.log(scores / (1 - scores)), holdout.targets)
        return (base_loss - loss) / (base_loss - true_loss)
