"""The learner's memory, as the operating system sees it."""

import ctypes
import os
import resource

PR_SET_DUMPABLE = 4

_LIBC = ctypes.CDLL(None, use_errno=True)


def disable_core_dumps() -> None:
    """A learner's memory holds raw rows, keys and sums without noise.

    The kernel ignores RLIMIT_CORE when it pipes dumps to a program, such as systemd-coredump.
    Clearing the dumpable attribute covers that case, and also denies ptrace to the same account.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if _LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_ulong(0)) != 0:
        raise OSError(f"cannot disable core dumps: {os.strerror(ctypes.get_errno())}")


def release_free_memory() -> None:
    """glibc otherwise keeps what recovery or a large request has freed below a live block."""
    if hasattr(_LIBC, "malloc_trim"):
        _LIBC.malloc_trim(ctypes.c_size_t(0))
