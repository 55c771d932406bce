"""A learner's memory holds raw rows, keys and sums without noise, so it must not be dumped."""

import ctypes
import os
import resource

PR_SET_DUMPABLE = 4


def disable_core_dumps() -> None:
    """The kernel ignores RLIMIT_CORE when it pipes dumps to a program, such as systemd-coredump.

    Clearing the dumpable attribute covers that case, and also denies ptrace to the same account.
    """
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    if ctypes.CDLL(None, use_errno=True).prctl(PR_SET_DUMPABLE, ctypes.c_ulong(0)) != 0:
        raise OSError(f"cannot disable core dumps: {os.strerror(ctypes.get_errno())}")
