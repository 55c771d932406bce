"""Publishes a snapshot only once its parameters are durable, so no restart serves an older one."""

from typing import NamedTuple

from meshwell.arrays import Float32Array
from meshwell.core.logged_state import LoggedState
from meshwell.core.records import SnapshotRecord


class Snapshot(NamedTuple):
    round: int
    parameters: Float32Array


class SnapshotPublisher:
    def __init__(self, state: LoggedState) -> None:
        self._state = state
        self.published_round: int | None = None  # of `state.snapshot`
        self._update_count: int | None = None  # of the published or the pending parameters
        self.pending: tuple[int, SnapshotRecord] | None = None
        self.is_in_flight = False

    def publish_snapshot(
        self, round_number: int, parameters: Float32Array, summary: bytes, update_count: int
    ) -> None:
        """`update_count` changes whenever the parameters may have."""
        if self.pending is not None or round_number == self.published_round:
            return
        if update_count != self._update_count:
            self._update_count = update_count
            if len(indexes := (parameters != self._state.snapshot).nonzero()[0]):
                values = parameters[indexes].astype("<f4").tobytes()
                record = SnapshotRecord(indexes.astype("<u2").tobytes(), values, summary)
                self.pending = round_number, record
                return
        self.published_round = round_number

    def take_records(self) -> list[SnapshotRecord]:
        if self.pending is None:
            return []
        self.is_in_flight = True
        return [self.pending[1]]

    def complete_records(self, is_durable: bool) -> None:
        if self.pending is None or not self.is_in_flight:
            return
        if is_durable:
            self.published_round, record = self.pending
            self._state.apply_snapshot(record)
        else:
            self._update_count = None
        self.pending, self.is_in_flight = None, False
