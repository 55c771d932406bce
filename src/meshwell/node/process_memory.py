"""The learner's memory, as the operating system sees it."""

import ctypes
import gc
import os
import resource

PR_SET_DUMPABLE = 4
M_ARENA_MAX = -8

_LIBC = ctypes.CDLL(None, use_errno=True)
_IS_GLIBC = hasattr(_LIBC, "gnu_get_libc_version")


def disable_core_dumps() -> None:
    """A learner's memory holds raw rows, keys and sums without noise.

    The kernel ignores RLIMIT_CORE when it pipes dumps to a program, such as systemd-coredump.
    Clearing the dumpable attribute covers that case, and also denies ptrace to the same account.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if _LIBC.prctl(PR_SET_DUMPABLE, ctypes.c_ulong(0)) != 0:
        raise OSError(f"cannot disable core dumps: {os.strerror(ctypes.get_errno())}")


def configure_allocation() -> None:
    """Call before any thread starts."""
    gc.freeze()  # A full collection would otherwise take 40 ms to traverse the imported modules.
    if _IS_GLIBC:  # The threads allocate under the GIL, so more arenas only retain memory.
        _LIBC.mallopt(M_ARENA_MAX, 1)


def release_free_memory() -> None:
    """glibc otherwise keeps what recovery or a large request has freed below a live block."""
    if _IS_GLIBC:
        _LIBC.malloc_trim(ctypes.c_size_t(0))
