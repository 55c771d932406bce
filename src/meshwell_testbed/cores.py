"""The number of cores by which the test bed sizes its workers."""

import os


def count_usable_cores() -> int:
    """Return the cores in this process's affinity mask. `os.cpu_count` ignores the mask."""
    return len(os.sched_getaffinity(0))
