"""A timerfd on the monotonic clock. `os` has these calls only from Python 3.13.

The event loop's own timers fire a whole number of milliseconds after its last event, so the time of
a send would show whether a request preceded it.
"""

import ctypes
import os
import struct
import time

_LIBC = ctypes.PyDLL(None, use_errno=True)  # These calls do not block, so they keep the GIL.
_ITIMERSPEC = struct.Struct("4l")


def create_timer() -> int:
    return _check_result(_LIBC.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC))


def set_timer(descriptor: int, delay_s: float) -> None:
    """Make the timer unreadable now, and readable from `delay_s` on."""
    delay_ns = max(1, int(delay_s * 1e9))  # 0 would disarm the timer.
    setting = _ITIMERSPEC.pack(0, 0, *divmod(delay_ns, 1_000_000_000))
    _check_result(_LIBC.timerfd_settime(descriptor, 0, setting, None))


def _check_result(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result
