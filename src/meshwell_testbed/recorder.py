"""A learner that adds what no client can see to its member's record. It changes no result."""

import zlib
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from meshwell.arrays import ByteArray, Float32Array, Float64Array, IndexArray, IntArray
from meshwell.core import BatchRequest, Instant, Learner, RoundOutput, decode_ledger_record
from meshwell.core.ingest import ResultCallback
from meshwell.features import EncodedBatch, PackedBatch
from meshwell.gossip import decode_frame, decode_release
from meshwell.learning import SharedModel
from meshwell.local_model import LocalModel
from meshwell.local_model.formats import State
from meshwell.local_model.model import NO_ARRIVAL_S
from meshwell.privacy import RandomSource
from meshwell.privacy.mechanism import NoisedSums, RowWeighting, StoredWindows, WindowMechanism
from meshwell.storage import LEDGER_FORMAT, RENEWALS_FORMAT, CorruptionError, ReadableFile
from meshwell.storage.frames import FrameReader
from meshwell.storage.ledger import get_ledger_record, select_renewals
from meshwell.storage.log_file import LogFormat
from meshwell_testbed import records
from meshwell_testbed.canaries import FrameCanaries

MAX_RECORDED_ID_COUNT = 30_000_000  # per run, at 9 bytes each


def compute_id_stride(row_count: float) -> int:
    """Return n such that a run with `row_count` rows can record every n-th id hash."""
    return 1 + int(row_count // MAX_RECORDED_ID_COUNT)


class LedgerReader:
    """Follows the ledger and the renewals that a learner appends to."""

    def __init__(self, open_file: Callable[[str], AbstractContextManager[ReadableFile]]) -> None:
        """`open_file` takes a file's name."""
        self._open_file = open_file
        self._offset = 0
        self._reservation = records.Reservation()

    def find_reservation(self, round_number: int) -> records.Reservation:
        """Read the files again only if the last record does not cover `round_number`."""
        if round_number > self._reservation.round:
            renewals = []
            with suppress(CorruptionError, FileNotFoundError):
                renewals = [payload for _, payload in self._read_frames(RENEWALS_FORMAT, 0)]
            try:
                frames = self._read_frames(LEDGER_FORMAT, self._offset)
            except CorruptionError:
                return self._reservation
            # The last frame may be a failed append that is overwritten later, so it is read again.
            self._offset, last_payload = frames[-2:][0][0], frames[-1][1]
            payloads = [last_payload, *select_renewals(last_payload, renewals)]
            if data := get_ledger_record(payloads[-1]):
                record = decode_ledger_record(data)
                self._reservation = records.Reservation(record.reserved_round, record.mu_squared)
        return self._reservation

    def _read_frames(self, log_format: LogFormat, offset: int) -> list[tuple[int, bytes]]:
        with self._open_file(log_format.file_name) as file:
            return list(FrameReader(file, Path(log_format.file_name)).read_frames(offset))


@dataclass
class Recorder:
    """What the recording parts of one learner process share."""

    add_entry: records.AddEntry
    get_time: Callable[[], float]
    ledger: LedgerReader
    id_stride: int
    noise_multiplier: float = 0.0
    random_byte_count: int = 0
    noised_value_count: int = 0
    mechanism_row_count: int = 0
    loaded_digest: int = 0  # of the snapshot from which the shared model starts
    rule_payload: bytes = b""  # of the shared model's last round

    def record_shared_rows(self, id_hashes: NDArray[np.uint64], labels: ByteArray) -> None:
        is_sampled = id_hashes % self.id_stride == 0
        sample = id_hashes[is_sampled].astype("<u8").tobytes(), labels[is_sampled].tobytes()
        self.add_entry(records.RowsShared(self.get_time(), len(labels), *sample))

    def record_release(self, release: bytes) -> None:
        round_number = decode_release(release).round
        self.add_entry(
            records.ReleaseSent(
                self.get_time(),
                round_number,
                zlib.crc32(release),
                self.noise_multiplier,
                self.random_byte_count,
                self.noised_value_count,
                self.mechanism_row_count,
                self.ledger.find_reservation(round_number),
            )
        )


@dataclass(frozen=True)
class _CountingRandomSource:
    source: RandomSource
    recorder: Recorder

    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        self.source.fill_bytes(buffer)
        self.recorder.random_byte_count += len(buffer)


class _RecordingMechanism(WindowMechanism):
    def __init__(self, recorder: Recorder, *arguments: Any) -> None:
        field_sizes, recorder.noise_multiplier, source = arguments
        source = _CountingRandomSource(source, recorder)
        super().__init__(field_sizes, recorder.noise_multiplier, source)
        self._recorder = recorder
        self._is_saved = np.zeros(len(self._sums), bool)  # A checkpoint has some of its rows.

    def add_rows(self, weighting: RowWeighting, indexes: IndexArray, labels: ByteArray) -> None:
        self._recorder.mechanism_row_count += len(labels)
        super().add_rows(weighting, indexes, labels)

    def close_windows(self, parameter_indexes: IntArray) -> NoisedSums:
        sums = super().close_windows(parameter_indexes)
        recorder = self._recorder
        recorder.noised_value_count += sum(map(len, sums))
        self._record_emptied(parameter_indexes[self._is_saved[parameter_indexes]], is_released=True)
        if count := int(self._sums[parameter_indexes].any(axis=1).sum()):
            recorder.add_entry(records.SumsKept(recorder.get_time(), count))
        return sums

    def close_groups(self, groups: IntArray) -> Float32Array:
        sums, recorder = super().close_groups(groups), self._recorder
        recorder.noised_value_count += len(sums)
        if count := np.count_nonzero(self._group_sums[groups]):
            recorder.add_entry(records.SumsKept(recorder.get_time(), int(count)))
        return sums

    def store_windows(self, durations_s: Float64Array) -> StoredWindows:
        windows, recorder = super().store_windows(durations_s), self._recorder
        indexes = self._mark_saved(windows).astype("<u4").tobytes()
        recorder.add_entry(
            records.WindowsSaved(recorder.get_time(), _hash_windows(windows), indexes)
        )
        return windows

    def load_windows(self, windows: StoredWindows) -> None:
        super().load_windows(windows)
        self._mark_saved(windows)
        recorder = self._recorder
        recorder.add_entry(records.WindowsLoaded(recorder.get_time(), _hash_windows(windows)))

    def retain_windows(self, start_s: float) -> IntArray:
        indexes = super().retain_windows(start_s)
        self._record_discarded()
        return indexes

    def discard_rows(self, parameters: IntArray | slice = slice(None)) -> None:
        super().discard_rows(parameters)
        self._record_discarded()

    def _mark_saved(self, windows: StoredWindows) -> IntArray:
        indexes = windows.decode_indexes()
        indexes = indexes[self._sums[indexes].any(axis=1)]
        self._is_saved[indexes] = True
        return indexes

    def _record_discarded(self) -> None:
        indexes = np.flatnonzero(self._is_saved)
        self._record_emptied(indexes[~self._sums[indexes].any(axis=1)], is_released=False)

    def _record_emptied(self, indexes: IntArray, is_released: bool) -> None:
        if len(indexes):
            self._is_saved[indexes] = False
            time_s, data = self._recorder.get_time(), indexes.astype("<u4").tobytes()
            self._recorder.add_entry(records.WindowsEmptied(time_s, data, is_released))


def _hash_windows(windows: StoredWindows) -> int:
    return zlib.crc32(msgspec.msgpack.encode(windows))


class _RecordingSharedModel(SharedModel):
    def __init__(self, recorder: Recorder, *arguments: Any) -> None:
        super().__init__(*arguments)
        recorder.loaded_digest = zlib.crc32(self.parameters.data)
        self._recorder = recorder

    def run_round(self, *arguments: Any, **keywords: Any) -> bytes:
        self._recorder.rule_payload = super().run_round(*arguments, **keywords)
        return self._recorder.rule_payload


def _compute_digest(state: State) -> int:
    return zlib.crc32(msgspec.msgpack.encode(state))


def _compute_checksum(rows: EncodedBatch) -> int:
    return int(rows.indexes.sum()) + int(rows.labels.sum())


class _RecordingLocalModel(LocalModel):
    def __init__(self, recorder: Recorder, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._recorder = recorder
        digest = _compute_digest(super().create_state_reader()())
        recorder.add_entry(records.LocalModelLoaded(recorder.get_time(), digest))

    def create_state_reader(self) -> Callable[[], State]:
        read_state, recorder = super().create_state_reader(), self._recorder
        digest = _compute_digest(read_state())
        recorder.add_entry(records.LocalModelSaved(recorder.get_time(), digest))
        return read_state

    def learn_rows(self, rows: EncodedBatch | PackedBatch, arrival_s: float = NO_ARRIVAL_S) -> None:
        super().learn_rows(rows, arrival_s)
        rows = rows.unpack_columns() if isinstance(rows, PackedBatch) else rows
        checksum, recorder = _compute_checksum(rows), self._recorder
        recorder.add_entry(records.RowsLearned(recorder.get_time(), rows.row_count, checksum))


class RecordingLearner(Learner):
    """Takes a `Recorder`, followed by the arguments of `Learner`."""

    def __init__(self, recorder: Recorder, *arguments: Any) -> None:
        super().__init__(
            *arguments,
            create_mechanism=partial(_RecordingMechanism, recorder),
            create_shared_model=partial(_RecordingSharedModel, recorder),
            create_local_model=partial(_RecordingLocalModel, recorder),
            on_rows_shared=recorder.record_shared_rows,
        )
        self._recorder = recorder
        self._canaries = FrameCanaries()
        recorder.add_entry(records.SnapshotLoaded(recorder.get_time(), recorder.loaded_digest))

    def complete_write(self, *arguments: Any, **keywords: Any) -> bool:
        previous_round, recorder = self.published_round, self._recorder
        is_complete = super().complete_write(*arguments, **keywords)
        if self.published_round != previous_round and (snapshot := self.get_snapshot()):
            digest = zlib.crc32(snapshot.parameters.data)
            recorder.add_entry(records.SnapshotStored(recorder.get_time(), digest))
        return is_complete

    def submit_batch(self, request: BatchRequest, on_done: ResultCallback) -> None:
        batch = request.batch
        self._canaries.record_batch(
            batch.unpack_columns() if isinstance(batch, PackedBatch) else batch
        )
        super().submit_batch(request, on_done)

    def run_round(self, now: Instant) -> RoundOutput:
        output, recorder = super().run_round(now), self._recorder
        releases: dict[bytes, None] = {}
        other_parts = []
        for _, frame in output.frames:
            release = bytes(decode_frame(frame).release)
            releases[release] = None
            other_parts.append(frame.removesuffix(release))
        sent_bytes = b"".join([*releases, *other_parts])
        if self._canaries.has_match(sent_bytes, recorder.rule_payload):
            recorder.add_entry(records.CanaryFound(recorder.get_time(), "a frame"))
        for release in filter(None, releases):
            recorder.record_release(release)
        return output
