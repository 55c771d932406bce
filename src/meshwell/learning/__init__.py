"""The shared model's update rule, which sees noised values only."""

from meshwell.learning.schedule import CYCLE_ROUND_COUNT, ScheduleSettings, ScheduleStatus
from meshwell.learning.shared_model import SharedModel

__all__ = ["CYCLE_ROUND_COUNT", "ScheduleSettings", "ScheduleStatus", "SharedModel"]
