"""One life of a learner process: drives the real core and store as the daemon does."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from meshwell.arrays import ByteArray
from meshwell.config import Alliance
from meshwell.core import Instant, Lane, Learner, LearnerSettings, LearnerStore, Write
from meshwell.storage import CorruptionError, StorageError
from meshwell.testbed import _workload
from meshwell.testbed.simulation.checkers import DATA_DIRECTORY
from meshwell.testbed.simulation.disk import SimulatedDisk

START_MARKER_PATH = Path("/config/started")
_LANES = tuple(Lane)


def mark_image_restored(
    image: dict[Path, bytes], settings: LearnerSettings, wall_s: float
) -> dict[Path, bytes]:
    """Return `image` as `meshwell restore` leaves it. A damaged backup restores nothing."""
    disk = SimulatedDisk(random.Random(0), image)
    try:
        store = LearnerStore(disk, DATA_DIRECTORY)
    except CorruptionError:
        return mark_image_restored({}, settings, wall_s)
    store.mark_restored(settings, wall_s)
    return disk.get_durable_image()


class SeededRandomSource:
    """Reproducible noise, which gives no privacy."""

    def __init__(self, seed: int, on_draw: Callable[[int], None]) -> None:
        self._seed = seed
        self._on_draw = on_draw
        self._stream_index = self._draw_count = 0

    def select_stream(self, stream_index: int) -> None:
        """Switch to an independent stream.

        With one stream per tick, a run with a partition and its control draw the same noise.
        """
        self._stream_index, self._draw_count = 1 + stream_index % 2**32, 0

    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        _workload.fill_random_bytes(buffer, self._seed, self._stream_index, self._draw_count)
        self._draw_count += 1
        self._on_draw(len(buffer))


@dataclass
class _PendingWrite:
    write: Write
    is_executed: bool = False
    error: StorageError | None = None


class LearnerProcess:
    def __init__(
        self,
        settings: LearnerSettings,
        alliance: Alliance,
        disk: SimulatedDisk,
        random_source: SeededRandomSource,
        now: Instant,
    ) -> None:
        self.random_source = random_source
        self._store = LearnerStore(disk, DATA_DIRECTORY)
        self._store.detect_disk_loss(START_MARKER_PATH, settings, now.wall_s)
        self.learner = Learner(settings, alliance, self._store.recover(), random_source, now)
        self._pending_writes: dict[Lane, _PendingWrite] = {}

    def run_writes(self, stall_probability: float, rng: random.Random) -> None:
        """Execute and complete writes until each lane is idle or stalls."""
        for lane in _LANES:
            while self._advance_write(lane):
                if stall_probability and rng.random() < stall_probability:
                    break

    def _advance_write(self, lane: Lane) -> bool:
        """Take, execute or complete one write, and return whether there was one."""
        pending = self._pending_writes.get(lane)
        if pending is None:
            if (write := self.learner.take_write(lane)) is None:
                return False
            self._pending_writes[lane] = _PendingWrite(write)
        elif pending.is_executed:
            del self._pending_writes[lane]
            self.learner.complete_write(pending.write, pending.error)
        else:
            pending.is_executed = True
            try:
                self._store.execute(pending.write)
            except StorageError as error:
                pending.error = error
        return True
