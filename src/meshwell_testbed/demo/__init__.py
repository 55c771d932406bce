"""A short run on real processes, with a crash, a partition and a live view."""

from meshwell_testbed.demo.run import (
    ROUND_INTERVAL_S,
    DemoProgress,
    DemoResult,
    DemoSettings,
    choose_member_count,
    run_demo,
)
from meshwell_testbed.demo.view import (
    count_mismatched_members,
    create_report,
    describe_result,
    format_progress,
    render_progress,
)

__all__ = [
    "ROUND_INTERVAL_S",
    "DemoProgress",
    "DemoResult",
    "DemoSettings",
    "choose_member_count",
    "count_mismatched_members",
    "create_report",
    "describe_result",
    "format_progress",
    "render_progress",
    "run_demo",
]
