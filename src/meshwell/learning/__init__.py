"""Schedule, step, mixing and snapshot. This package sees noised arrays only."""

from meshwell.learning.defense import compute_tolerances
from meshwell.learning.mixing import Mixer, NeighborRelease
from meshwell.learning.quantization import Quantizer
from meshwell.learning.schedule import (
    DRAW_INTERVAL_ROUNDS,
    FieldSchedule,
    MemberScale,
    Schedule,
    ScheduleSettings,
    compute_member_scale,
)
from meshwell.learning.snapshot import SnapshotAverage
from meshwell.learning.step import StepRule

__all__ = [
    "DRAW_INTERVAL_ROUNDS",
    "FieldSchedule",
    "MemberScale",
    "Mixer",
    "NeighborRelease",
    "Quantizer",
    "Schedule",
    "ScheduleSettings",
    "SnapshotAverage",
    "StepRule",
    "compute_member_scale",
    "compute_tolerances",
]
