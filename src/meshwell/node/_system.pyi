def receive_bytes(descriptor: int, max_bytes: int, /) -> bytes:
    """Return what has arrived, up to 256 KiB. Raises OSError, also at the end of the stream."""

def create_timer() -> int:
    """Return a timerfd on the monotonic clock. `os` has these calls only from Python 3.13."""

def set_timer(descriptor: int, delay_s: float, /) -> None:
    """Make the timer unreadable now, and readable from `delay_s` on."""

def signal_and_wait(signal_descriptor: int, wait_descriptor: int, /) -> None:
    """Write to one eventfd, then read another, with one release of the GIL.

    With two calls, the thread would need the GIL in between, just as the woken thread takes it.
    """
