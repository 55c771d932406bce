"""Times the background work, and collects the part of a checkpoint that concerns sharing."""

from meshwell.core.records import SharingCheckpoint
from meshwell.core.writes import WriteScheduler
from meshwell.learning import CYCLE_ROUND_COUNT, SharedModel
from meshwell.privacy import RandomSource, ReleaseGate, draw_integer

CHECKPOINT_INTERVAL_TICKS = 600


class CheckpointScheduler:
    def __init__(
        self,
        shared: SharedModel,
        gate: ReleaseGate,
        writes: WriteScheduler,
        random_source: RandomSource,
        round_interval_s: float,
        tolerance_s: float,
    ) -> None:
        self._shared, self._gate, self._writes = shared, gate, writes
        self._round_interval_s, self._tolerance_s = round_interval_s, tolerance_s
        # The margin lets a window close as planned, although agreed times fluctuate.
        self._margin_s = CYCLE_ROUND_COUNT * round_interval_s + tolerance_s
        self._checkpoint_tick = draw_integer(random_source, 2) % CHECKPOINT_INTERVAL_TICKS
        # Refits, checkpoints and segment writes start in a step that differs between learners.
        self.background_step = self._checkpoint_tick % CYCLE_ROUND_COUNT
        writes.pacer.phase = self._checkpoint_tick / CHECKPOINT_INTERVAL_TICKS
        self._previous_tick = 0

    def schedule_background_work(self, tick: int, monotonic_s: float) -> None:
        self._writes.advance_rounds(tick - self._previous_tick, monotonic_s)
        self._previous_tick = tick
        if tick >= self._checkpoint_tick:
            # This runs once per cycle, so any other interval would be exceeded.
            cycle_count = CHECKPOINT_INTERVAL_TICKS // CYCLE_ROUND_COUNT
            self._checkpoint_tick += cycle_count * CYCLE_ROUND_COUNT
            self.request_checkpoint()

    def request_checkpoint(self, is_stopping: bool = False) -> None:
        """Only a stop holds windows that close before the next checkpoint."""
        shared = self._shared
        round_counts = shared.count_hold_rounds(0 if is_stopping else CHECKPOINT_INTERVAL_TICKS)
        durations_s = round_counts * self._round_interval_s - self._margin_s
        if is_stopping:  # A quick start keeps every window with a hold after the stop.
            durations_s = durations_s.clip(self._tolerance_s)
        windows = self._gate.store_windows(durations_s)
        window_plan = shared.encode_windows(windows.decode_indexes())
        self._writes.request_checkpoint(
            SharingCheckpoint(shared.encode_checkpoint(), windows, window_plan)
        )
