def create_timer() -> int:
    """Return a timerfd on the monotonic clock. `os` has these calls only from Python 3.13."""

def set_timer(descriptor: int, delay_s: float, /) -> None:
    """Make the timer unreadable now, and readable from `delay_s` on."""

def start_heartbeat(interval_s: float, max_gap_s: float, shares_files: bool, /) -> int:
    """Start a process that reads the monotonic clock every `interval_s`, and return its pid.

    It shares this process's memory, and ends with the calling thread. Run only one at a time.
    Its readings begin a new series. It shares the table of descriptors, or else keeps a copy.
    """

def read_heartbeat() -> tuple[float, float]:
    """Return the first and the last of the latest readings with no gap above `max_gap_s`."""
