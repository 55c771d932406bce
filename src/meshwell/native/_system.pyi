def create_timer() -> int:
    """Return a timerfd on the monotonic clock. `os` has these calls only from Python 3.13."""

def set_timer(descriptor: int, delay_s: float, /) -> None:
    """Make the timer unreadable now, and readable from `delay_s` on."""
