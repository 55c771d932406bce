"""One life of a learner process: drives the real core and store as the daemon does."""

import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from meshwell.arrays import ByteArray
from meshwell.config import Alliance
from meshwell.core import Instant, Learner, LearnerSettings, LearnerStore, Write, WriteQueue
from meshwell.core.start_marker import read_start_marker
from meshwell.storage import StorageError
from meshwell_testbed.simulation.disk import SimulatedDisk

DATA_DIRECTORY = Path("/data")
START_MARKER_PATH = Path("/config/started")
_QUEUES = tuple(WriteQueue)


def mark_image_restored(
    image: dict[Path, bytes], settings: LearnerSettings, wall_s: float
) -> dict[Path, bytes]:
    """Return `image` as `meshwell restore` leaves it. Raises CorruptionError."""
    disk = SimulatedDisk(random.Random(0), image)
    store = LearnerStore(disk, DATA_DIRECTORY)
    store.mark_restored(settings, wall_s, read_start_marker(disk, START_MARKER_PATH))
    return disk.get_durable_image()


class SeededRandomSource:
    """Reproducible noise, which gives no privacy."""

    def __init__(self, seed: int) -> None:
        self._seed = seed
        self._stream_index = self._draw_count = 0

    def select_stream(self, stream_index: int) -> None:
        """Switch to an independent stream.

        With one stream per tick, a run with a partition and its control draw the same noise.
        """
        self._stream_index, self._draw_count = 1 + stream_index % 2**32, 0

    def fill_bytes(self, buffer: ByteArray | bytearray) -> None:
        generator = np.random.PCG64([self._seed, self._stream_index, self._draw_count])
        words = generator.random_raw(len(buffer) // 8 + 1)
        np.frombuffer(buffer, np.uint8)[:] = words.view(np.uint8)[: len(buffer)]
        self._draw_count += 1


@dataclass
class _PendingWrite:
    write: Write
    execution_tick: int | None  # None once it has been executed.
    completion_tick: int
    error: StorageError | None = None


class LearnerProcess:
    def __init__(
        self,
        create_learner: Callable[..., Learner],
        settings: LearnerSettings,
        alliance: Alliance,
        disk: SimulatedDisk,
        random_source: SeededRandomSource,
        now: Instant,
    ) -> None:
        self.random_source = random_source
        self.store = LearnerStore(disk, DATA_DIRECTORY)
        self.store.detect_disk_loss(START_MARKER_PATH, settings, now.wall_s)
        self.learner = create_learner(
            settings, alliance, self.store.recover_state(), random_source, now
        )
        self.store.repair_marker()
        self.queues = _QUEUES  # those whose writes are run
        self._tick = 0
        self._pending_writes: dict[WriteQueue, _PendingWrite] = {}

    def start_tick(self) -> None:
        self._tick += 1

    def run_writes(self, delay_ticks: float, rng: random.Random) -> None:
        """A new write completes after `delay_ticks` on average, and is executed by then."""
        for queue in self.queues:
            self._run_queue(queue, delay_ticks, rng)

    def _run_queue(self, queue: WriteQueue, delay_ticks: float, rng: random.Random) -> None:
        while pending := self._pending_writes.get(queue) or self._take_write(
            queue, delay_ticks, rng
        ):
            if pending.execution_tick is not None and pending.execution_tick <= self._tick:
                pending.execution_tick = None
                try:
                    self.store.execute_write(pending.write)
                except StorageError as error:
                    pending.error = error
            if pending.completion_tick > self._tick:
                break
            del self._pending_writes[queue]
            self.learner.complete_write(pending.write, pending.error)
            if pending.write.is_search:  # Its batch can now be written.
                self._run_queue(WriteQueue.BATCH_LOG, delay_ticks, rng)

    def _take_write(
        self, queue: WriteQueue, delay_ticks: float, rng: random.Random
    ) -> _PendingWrite | None:
        if (write := self.learner.take_write(queue)) is None:
            return None
        pending = self._pending_writes[queue] = _PendingWrite(write, self._tick, self._tick)
        if delay_ticks and queue is not WriteQueue.REFITS:  # which use no disk
            pending.completion_tick += int(delay_ticks + rng.random())
            pending.execution_tick = rng.randint(self._tick, pending.completion_tick)
        return pending
